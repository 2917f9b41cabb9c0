//! `runtime`: an author's commands.

use crate::{
    arguments::NodeUrls,
    files::read_code,
    output::{Exit, Output},
};
use anyhow::{Context, bail, ensure};
use serde::Serialize;
use std::{
    fmt, fs,
    path::{Path, PathBuf},
};
use stepwise_author::{Build, Chain, Project};
use stepwise_chain::Snapshot;
use stepwise_client::Client;
use stepwise_engine::Runtimes;
use stepwise_types::{Hash, Layout, governance::Ceiling};
use stepwise_vm::Manifest;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a project for the next version of a Marrow chain
    New(Project),
    /// Compile a project to a module, with the same hash on every machine
    #[group(skip)]
    Build {
        #[command(flatten)]
        build: Build,
        /// Where to write the module [default: dist/NAME.wasm in the project]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Say what a module is, or why a chain would refuse it
    Check(Check),
}

#[derive(clap::Args)]
pub struct Check {
    /// The module
    #[arg(value_name = "FILE")]
    code: PathBuf,
    /// Also check that it can follow this snapshot or genesis folder, and try it on a sample of its records
    #[arg(long, value_name = "DIR")]
    snapshot: Option<PathBuf>,
    /// Also check that it can follow the code that this node runs. Name several to fail over
    #[arg(long, value_name = "URL", value_delimiter = ',', conflicts_with = "snapshot")]
    node: Vec<Client>,
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::New(project) => {
            let (name, dir) = (project.create()?, project.dir.display());
            let next = "There, `cargo test` and `stepwise runtime build` work already. GUIDE.md says what to change.";
            output.print(
                &serde_json::json!({"name": name, "dir": project.dir}),
                format!("made {name} in {dir}\n{next}"),
            )
        }
        Command::Build { build, out } => {
            if let Some(file) = out.as_deref().filter(|file| file.exists()) {
                let is_module = read_code(file)?.iter().zip(b"\0asm").all(|(found, magic)| found == magic);
                ensure!(is_module, "{} is not a module, so it is not overwritten", file.display());
            }
            let code = build.run()?.map_err(Exit::CheckFailed)?;
            let mut module = Module::of(&code, Path::new(""))?;
            module.file =
                out.unwrap_or_else(|| build.dir.join(format!("dist/{}.wasm", module.name.replace('/', "-"))));
            let folder = module.file.parent().unwrap_or(Path::new(""));
            let written = fs::create_dir_all(folder).and_then(|()| fs::write(&module.file, &code));
            written.with_context(|| format!("cannot write {}", module.file.display()))?;
            output.print(&module, &module)
        }
        Command::Check(check) => check.run(output).await,
    }
}

impl Check {
    async fn run(self, output: Output) -> anyhow::Result<()> {
        let code = read_code(&self.code)?;
        let mut module = Module::of(&code, &self.code)?;
        if let Some(dir) = &self.snapshot {
            module.effect = Some(effect_on_snapshot(&code, &module.manifest, dir)?);
        } else if !self.node.is_empty() {
            let nodes = NodeUrls { clients: self.node }.for_reading(None)?;
            let status = nodes.retry(|client| async move { client.status().await }).await?;
            let chain = Chain {
                layout: status.layout,
                is_migrating: status.migration.progress.phase.is_open(),
                repaired: None,
            };
            module.effect = Some(chain.effect(&module.manifest).map_err(Exit::CheckFailed)?);
        }
        output.print(&module, &module)
    }
}

fn effect_on_snapshot(code: &[u8], manifest: &Manifest, dir: &Path) -> anyhow::Result<String> {
    let snapshot = Snapshot::open(dir, Runtimes::default())?;
    let state = snapshot.state();
    let overruled = stepwise_offline::overruled(state, code)?.unwrap_or_default();
    let is_migrating = state.header().migration.phase.is_open();
    let chain = Chain { layout: state.system().layout, is_migrating, repaired: Some(overruled.repaired) };
    let effect = chain.effect(manifest).map_err(Exit::CheckFailed)?;
    let pending = state.rehearsal(code, Ceiling::default(), *state.params())?.map_err(Exit::CheckFailed)?;
    if let Some(obstacle) = pending.trial()? {
        bail!(Exit::CheckFailed(format!("validators would not report ready: {obstacle}")));
    }
    let effect =
        overruled.warning().map_or(effect.clone(), |warning| format!("{effect}\nWARNING: {warning}"));
    overruled.problem().map_or(Ok(effect), |problem| Err(Exit::CheckFailed(problem).into()))
}

/// A module that every node accepts.
#[derive(Serialize)]
struct Module {
    file: PathBuf,
    name: String,
    code_hash: Hash,
    bytes: usize,
    layout: Layout,
    converts_from: Option<Layout>,
    folds: bool,
    /// Whether the host fails its calls if they change a total, from protocol 2 on.
    totals_checked: bool,
    /// What enacting it would do to the given chain.
    effect: Option<String>,
    #[serde(skip)]
    manifest: Manifest,
}

impl Module {
    fn of(code: &[u8], file: &Path) -> Result<Self, Exit> {
        let manifest = stepwise_author::check(code).map_err(Exit::CheckFailed)?;
        let Manifest { name, layout, converts_from, folds, .. } = manifest.clone();
        let (file, code_hash, bytes) = (file.to_owned(), Hash::of(code), code.len());
        Ok(Self {
            file,
            name,
            code_hash,
            bytes,
            layout,
            converts_from,
            folds,
            totals_checked: manifest.buckets.is_some(),
            effect: None,
            manifest,
        })
    }
}

impl fmt::Display for Module {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "module  {}, {} bytes, in {}", self.name, self.bytes, self.file.display())?;
        writeln!(f, "hash    {}", self.code_hash)?;
        write!(f, "layout  {}", self.layout)?;
        if let Some(old) = self.converts_from {
            write!(
                f,
                ", converted from {old} one {} at a time",
                if self.folds { "account" } else { "record" }
            )?;
        }
        f.write_str(match self.totals_checked {
            true => "\nmoney   from protocol 2 on, a call fails if it changes a total without declaring that",
            false => "\nmoney   NOT CHECKED: a call can create money. Build it with this release's SDK",
        })?;
        self.effect.iter().try_for_each(|effect| write!(f, "\neffect  {effect}"))
    }
}
