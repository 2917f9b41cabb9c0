//! `stepwise demo` and `stepwise chaos`.

use super::{Interruptions, exit_on_problem, print_report};
use crate::output::{Exit, Output};
use anyhow::{Context, Result, anyhow};
use std::{env, fs, path::Path};
use stepwise_lab::{chaos, demo};

pub async fn demo(options: demo::Options, output: Output) -> Result<()> {
    let report = in_scratch(&options, "demo", async |program, dir| demo::run(&options, program, dir).await);
    print_report(&report.await?, output)
}

pub async fn chaos(options: chaos::Options, output: Output) -> Result<()> {
    let outcome =
        in_scratch(&options.job, "chaos", async |program, dir| chaos::run(&options, program, dir).await);
    let outcome = outcome.await?;
    output.print(&outcome, format_args!("\n{outcome}"))?;
    exit_on_problem(&outcome.report)?;
    outcome.void.map_or(Ok(()), |why| Err(Exit::Retryable(format!("the run is void: {why}")).into()))
}

/// Runs `job` with this program as its nodes, in a new folder that goes with it.
async fn in_scratch<T>(
    options: &demo::Options,
    name: &str,
    job: impl AsyncFnOnce(&Path, &Path) -> Result<T>,
) -> Result<T> {
    let (program, mut interruptions) = (env::current_exe()?, Interruptions::listen()?);
    let parent = options.scratch.clone().unwrap_or_else(env::temp_dir);
    let dir = parent.join(format!("stepwise-{name}-{:08x}", rand::random::<u32>()));
    fs::create_dir_all(&parent)
        .and_then(|()| fs::create_dir(&dir))
        .with_context(|| format!("cannot make a folder in {}", parent.display()))?;

    let report = tokio::select! {
        report = job(&program, &dir) => report,
        () = interruptions.next() => Err(anyhow!("interrupted")),
    };
    if options.keep {
        eprintln!("Kept {0}. To start its nodes again: stepwise devnet up --dir {0}", dir.display());
    } else if !(0..100).any(|_| fs::remove_dir_all(&dir).is_ok() || !dir.exists()) {
        // An interrupted step may add a file while the folder goes, hence the repeats.
        eprintln!("warning: cannot remove {}", dir.display());
    }
    report
}
