//! A machine's memory, as the real witness uses it: a folder on a tmpfs.

use parking_lot::Mutex;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use stepwise_signer::{Mark, WitnessError};
use stepwise_types::PublicKey;
use stepwise_witness::{Desk, Memory, Owner, Slot, Wards};

const USABLE: &str = "/dev/shm is a tmpfs with room";

/// Where one machine keeps one validator's mark. Its clones are the same machine.
#[derive(Clone)]
pub struct Shelf {
    pub(super) folder: PathBuf,
    pub(super) memory: Memory,
    pub(super) owner: Owner,
    /// The key of a machine that is another's witness.
    pub(super) key: Option<PublicKey>,
    slot: Arc<Slot>,
    /// That witness's process, once it has been asked.
    desk: Arc<Mutex<Option<Desk>>>,
}

/// The folder for all machines of a cluster.
pub(super) fn root() -> tempfile::TempDir {
    tempfile::TempDir::with_prefix_in("stepwise-sim-", "/dev/shm").expect(USABLE)
}

impl Shelf {
    /// The empty memory of a validator's own machine.
    pub(super) fn own(root: &Path, owner: Owner) -> Self {
        let folder = tempfile::tempdir_in(root).expect(USABLE).keep();
        let memory = Memory::at(&folder).expect(USABLE);
        let slot = Arc::new(Slot::own(memory.clone(), owner));
        Self { folder, memory, owner, key: None, slot, desk: Arc::default() }
    }

    /// That of a witness which has been given the validator.
    pub(super) fn remote(root: &Path, owner: Owner) -> Self {
        let own = Self::own(root, owner);
        let key = stepwise_home::witness_key(&own.folder).expect(USABLE).public();
        Wards::of(&own.folder).admit(owner.identity).expect(USABLE);
        Self { key: Some(key), slot: Arc::new(Slot::kept_by(own.memory.clone(), key, owner)), ..own }
    }

    /// What it holds.
    pub fn get(&self) -> Option<Mark> {
        self.slot.read().expect(USABLE)
    }

    /// Replaces what it holds: with nothing as a reboot does, or with an old mark as a resumed snapshot does.
    pub fn set(&self, mark: Option<Mark>) {
        self.desk.lock().take();
        if let Some(key) = self.key.filter(|_| mark.is_none()) {
            self.memory.forget(&key).expect(USABLE);
        }
        self.slot.put(mark.as_ref()).expect(USABLE);
    }

    /// Empties it. A remote witness's disk keeps the last votes.
    pub fn reboot(&self) {
        self.desk.lock().iter().for_each(|desk| desk.store_last_votes().expect(USABLE));
        self.set(None);
    }

    /// What a remote witness replies.
    pub(super) fn answer(&self, body: &[u8], since_boot: Duration) -> Result<Vec<u8>, WitnessError> {
        let start = || Desk::new(&self.folder, self.memory.clone(), None, |_, _| false);
        ask(self.desk.lock().get_or_insert_with(start), body, since_boot)
    }
}

pub(super) fn ask(desk: &Desk, body: &[u8], since_boot: Duration) -> Result<Vec<u8>, WitnessError> {
    desk.answer_at(body, since_boot).map_err(|problem| WitnessError::Unreachable(format!("{problem:?}")))
}
