//! `stepwise load`.

use super::{Interruptions, print_report};
use crate::output::Output;
use anyhow::{Context, Result, ensure};
use std::path::PathBuf;
use stepwise_client::Client;
use stepwise_lab::{
    judge::Pause,
    load::{self, Job},
};
use tokio::sync::oneshot;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    job: Job,
    /// Send nothing, and judge this earlier record, or those of several machines as one
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["node", "dir", "script", "record"])]
    judge: Vec<PathBuf>,
    /// You had this node paused, from block FIRST until it had caught up in LAST. That excuses the block
    /// that it was at work on, and those that it replayed or skipped. Repeat it, or use commas
    #[arg(long, value_name = "URL=FIRST-LAST", value_delimiter = ',', value_parser = pause, requires = "judge")]
    paused: Vec<Pause>,
}

fn pause(text: &str) -> Result<Pause> {
    let parts = text.rsplit_once('=').and_then(|(url, blocks)| Some((url, blocks.split_once('-')?)));
    let (url, (first, last)) = parts.context("write it as http://host:7700=44-52")?;
    let pause = Pause { url: Client::new(url)?.url().to_owned(), first: first.parse()?, last: last.parse()? };
    ensure!(pause.first <= pause.last, "the pause ends before it begins");
    Ok(pause)
}

pub async fn run(arguments: Arguments, output: Output) -> Result<()> {
    if !arguments.judge.is_empty() {
        return print_report(
            &load::judge_records(
                &arguments.judge,
                &arguments.paused,
                &arguments.job.down,
                arguments.job.faults.as_deref(),
                arguments.job.own_rules,
            )?,
            output,
        );
    }
    let mut interruptions = Interruptions::listen()?;
    let ((stop, stopped), (hurry, hurried)) = (oneshot::channel(), oneshot::channel());
    let third_interruption = async {
        for told in [stop, hurry] {
            interruptions.next().await;
            let _ = told.send(());
        }
        interruptions.next().await;
    };
    let run = arguments.job.run(async { drop(stopped.await) }, async { drop(hurried.await) });
    tokio::select! {
        report = run => print_report(&report?, output),
        () = third_interruption => anyhow::bail!("interrupted"),
    }
}
