//! Whether a home's disk has the room that a migration needs, for `node ready`.

use anyhow::Context;
use indicatif::HumanBytes;
use std::thread;
use stepwise_chain::Disks;
use stepwise_engine::{Growth, MigrationRoom, Runtimes};
use stepwise_home::Home;
use stepwise_state::{Disk, OsDisk, Store};
use stepwise_types::api::NodeStatus;

/// What a home needs.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    pub room: MigrationRoom,
    /// Whether that includes what a module adds.
    pub has_growth: bool,
    /// The free space where an audit's copy goes, which may be another disk.
    pub archive_free: Option<u64>,
}

impl Need {
    /// `has_upgrade` says that one is pending or under way. Its module is then tried on the home's own state.
    pub fn of(home: &Home, has_upgrade: bool) -> anyhow::Result<Self> {
        let store =
            Store::open_read_only(Disks::existing(home.dir()).state).context("its state cannot be read")?;
        let growth = if has_upgrade { sample(home)? } else { Growth::default() };
        let room =
            MigrationRoom::of(&store.latest().0, growth).in_store(&store, home.snapshots_dir().is_some())?;
        let archive_free = home.snapshots_dir().map(|folder| OsDisk::new(folder).free_bytes()).transpose()?;
        Ok(Self { room, has_growth: has_upgrade, archive_free })
    }

    /// Whether the node has that, and the figures. Staged work gives way, or takes the place of what it has converted.
    pub fn verdict(&self, node: &NodeStatus) -> (bool, String) {
        let (room, staged) = (self.room, node.staging.as_ref().map_or(0, |it| it.bytes));
        let mut words = format!("{} free", HumanBytes(node.free_bytes));
        words.extend((staged > 0).then(|| format!(" and {} staged", HumanBytes(staged))));
        words += &format!("; a migration needs {}", HumanBytes(room.bytes()));
        let parts = [
            (room.records, "for larger records"),
            (room.registers, "for new indexes and sums"),
            (room.audit_copy, "for the audit's copy of the state"),
        ];
        let parts =
            parts.iter().filter(|it| it.0 > 0).map(|(bytes, what)| format!("{} {what}", HumanBytes(*bytes)));
        let parts = Vec::from_iter(parts).join(" and ");
        words.extend((!parts.is_empty()).then(|| format!(", with {parts}")));
        words.extend((!self.has_growth).then_some(". Once a module is uploaded, this includes what it adds"));
        if room.shared > 0 {
            words += &format!(
                ". Removing the snapshot that shares its files would spare {}",
                HumanBytes(room.shared)
            );
        }
        let has = |free: u64, needed| free.saturating_add(staged) >= needed;
        let short_archive = self.archive_free.filter(|free| !has(*free, room.bytes()));
        words.extend(
            short_archive.map(|free| format!(". The disk of `archive/` has {} free", HumanBytes(free))),
        );
        (has(node.free_bytes, room.bytes() - room.audit_copy) && short_archive.is_none(), words)
    }
}

fn sample(home: &Home) -> anyhow::Result<Growth> {
    let sample = || anyhow::Ok(Disks::peek_state(home.dir(), Runtimes::default())?.growth()?);
    let thread = thread::Builder::new().stack_size(stepwise_vm::limits::THREAD_STACK_BYTES);
    let sampled = thread::scope(|scope| thread.spawn_scoped(scope, sample).map(|it| it.join()))?;
    sampled
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        .context("the upgrade's growth cannot be told")
}
