//! `snapshot status`.

use crate::output::{Exit, Output};
use indicatif::{DecimalBytes, HumanCount};
use serde::Serialize;
use std::{
    fmt,
    path::{Path, PathBuf},
};
use stepwise_chain::{Archived, Snapshot};
use stepwise_engine::Runtimes;
use stepwise_offline::Meter;
use stepwise_state::Range;
use stepwise_types::{Hash, Height, Layout, Progress};

/// A snapshot's folder, with or without the flag that other commands use for it.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Folder {
    /// The snapshot or genesis folder
    #[arg(value_name = "DIR")]
    dir: Option<PathBuf>,
    /// The same, as an option
    #[arg(long, value_name = "DIR")]
    snapshot: Option<PathBuf>,
}

impl Folder {
    /// Opens the snapshot and checks every page.
    pub fn open_checked(&self) -> anyhow::Result<Snapshot> {
        let dir: &Path = self.dir.as_ref().or(self.snapshot.as_ref()).expect("clap requires one");
        let snapshot = Snapshot::open(dir, Runtimes::default())?;
        let totals = [Range::Headers, Range::Entries, Range::System]
            .map(|range| snapshot.state().tree().totals(range));
        let meter = Meter::of_bytes("checking", totals.iter().map(|totals| totals.bytes).sum());
        snapshot.check(&|bytes| meter.add(bytes))?;
        Ok(snapshot)
    }
}

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    folder: Folder,
}

impl Status {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let snapshot = self.folder.open_checked()?;
        let checked = Checked { summary: Summary::of(&snapshot), archive: snapshot.check_archive()? };
        let blocks = match checked.archive {
            None => String::new(),
            Some(Archived { first, last, is_complete: true }) => {
                format!("later blocks {first} to {last}: the whole migration\n")
            }
            Some(Archived { last, .. }) => anyhow::bail!(Exit::CheckFailed(format!(
                "the archive ends at height {last}, before the sealed end of its migration: it is cut short, or its \
                 follower has not come that far"
            ))),
        };
        let summary = &checked.summary;
        output.print(&checked, format_args!("{summary}\n{blocks}Every page matches its hash."))
    }
}

#[derive(Serialize)]
struct Checked {
    #[serde(flatten)]
    summary: Summary,
    archive: Option<Archived>,
}

/// What a snapshot holds.
#[derive(Serialize)]
pub struct Summary {
    chain_id: Hash,
    height: Height,
    time_ms: u64,
    checkpoint: Hash,
    block_hash: Hash,
    state_root: Hash,
    ledger_root: Hash,
    code_hash: Hash,
    layout: Layout,
    migration: Progress,
    /// With the one that holds the runtime's settings, if it has any.
    headers: u64,
    entries: u64,
    disk_bytes: u64,
    /// The block whose seal proves this state final.
    sealed_at: Option<Height>,
}

impl Summary {
    pub fn of(snapshot: &Snapshot) -> Self {
        let (state, header) = (snapshot.state(), snapshot.state().header());
        Self {
            chain_id: *state.chain_id(),
            height: header.height,
            time_ms: header.time_ms,
            checkpoint: snapshot.handovers().last().map_or(*state.chain_id(), |it| it.checkpoint()),
            block_hash: header.hash(),
            state_root: header.state_root(),
            ledger_root: header.ledger_root,
            code_hash: header.code_hash,
            layout: state.system().layout,
            migration: header.migration,
            headers: state.tree().totals(Range::Headers).items,
            entries: state.tree().totals(Range::Entries).items,
            disk_bytes: snapshot.store().disk_bytes() + snapshot.history().disk_bytes(),
            sealed_at: snapshot.finality().map(|sealed| sealed.header.height),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Progress { phase, total, .. } = self.migration;
        writeln!(f, "chain        {}", self.chain_id)?;
        writeln!(f, "height       {}", self.height)?;
        writeln!(f, "checkpoint   {}", crate::output::status::checkpoint(self.checkpoint, self.time_ms))?;
        writeln!(f, "block hash   {}", self.block_hash)?;
        writeln!(f, "state root   {}", self.state_root)?;
        writeln!(f, "ledger root  {}", self.ledger_root)?;
        writeln!(f, "code         {} (layout {})", self.code_hash, self.layout)?;
        match phase.is_open() {
            true => writeln!(
                f,
                "migration    {phase}, {} of {} items",
                HumanCount(self.migration.done()),
                HumanCount(total)
            )?,
            false => writeln!(f, "migration    {phase}")?,
        }
        let (headers, entries) = (HumanCount(self.headers), HumanCount(self.entries));
        writeln!(
            f,
            "content      {headers} headers, {entries} entries, {} on disk",
            DecimalBytes(self.disk_bytes)
        )?;
        match self.sealed_at {
            Some(height) => write!(f, "finality     sealed by the validators at height {height}"),
            None if self.height == 0 => write!(f, "finality     genesis"),
            None => write!(f, "finality     none: the folder holds no seal"),
        }
    }
}
