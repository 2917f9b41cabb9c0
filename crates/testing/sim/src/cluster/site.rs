//! One machine: its disks, its settings, and what stands between its node and the others.

use super::{Cluster, Endpoint, RemoteWitness, Shelf};
use crate::modules::runtimes;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use stepwise_chain::{Disks, Options};
use stepwise_consensus::{App, Keys, Links, Network};
use stepwise_host::sim::{DiskImage, Machine};
use stepwise_node::{Node, Storage};
use stepwise_signer::Mark;
use stepwise_state::{MemDisk, Store};
use stepwise_types::{Hash, PublicKey};
use stepwise_witness::Owner;

/// A node's simulated disks.
#[derive(Clone, Default)]
pub struct Folders {
    /// The small files at the top of its home.
    pub home: MemDisk,
    /// The state store.
    pub state: MemDisk,
    /// The finalized blocks.
    pub history: MemDisk,
}

impl Folders {
    /// Each of the disks.
    pub fn all(&self) -> [&MemDisk; 3] {
        [&self.home, &self.state, &self.history]
    }

    /// A copy that later writes do not reach. A clone shares the disks.
    pub fn copy(&self) -> Self {
        Self { home: self.home.copy(), state: self.state.copy(), history: self.history.copy() }
    }

    /// The disks of the chain's data.
    pub fn disks(&self) -> Disks {
        Disks { state: Arc::new(self.state.clone()), history: Arc::new(self.history.clone()) }
    }

    /// What a node with default options opens.
    pub fn storage(&self) -> Storage {
        Storage {
            home: Arc::new(self.home.clone()),
            disks: self.disks(),
            options: Options::default(),
            runtimes: runtimes(),
        }
    }
}

/// An image of all of a machine's disks. The default is an empty machine.
#[derive(Default)]
pub struct Backup {
    /// The node's own files.
    pub folders: Folders,
    /// The storage of consensus.
    pub image: DiskImage,
    /// The mark at that time, which no disk holds.
    pub(super) mark: Option<Mark>,
}

impl Backup {
    /// A home with these files, which has never voted.
    pub fn of(folders: Folders) -> Self {
        Self { folders, ..Self::default() }
    }
}

/// What a node's `config.toml` would say.
#[derive(Clone, Default)]
pub struct Settings {
    /// The sites that a follower reads from. A validator has none.
    pub upstream: Vec<usize>,
    /// How much later its answers reach a follower.
    pub distance: Duration,
    /// The most that a random delay adds to that.
    pub jitter: Duration,
    /// Where a validator looks for the others.
    pub peers: BTreeMap<PublicKey, String>,
    /// Where a validator says that it has moved to.
    pub address: Option<String>,
    /// How much history it keeps.
    pub options: Options,
    /// Whether it advertises the protocols of the release before this one.
    pub seems_older: bool,
    /// Whether it lets a chain that was founded on an earlier protocol raise itself.
    pub raises_protocol: bool,
    /// Whether the inquiries that it makes as a newcomer are lost.
    pub hears_no_assurance: bool,
    /// Whether nobody answers by themselves when it asks for `node release`.
    pub is_unattended: bool,
}

/// One machine. Changes to it apply to the next process that starts.
pub struct Site {
    /// Its clock, its address and the storage of consensus.
    pub machine: Machine,
    /// Its keys, which a follower does not use.
    pub keys: Keys,
    /// Its other disks.
    pub folders: Folders,
    /// Its memory, which outlasts a process and which a crash erases.
    pub memory: Shelf,
    /// What tells it from other machines. A clone has the same.
    pub fingerprint: Hash,
    /// The machine that holds its mark in place of that memory.
    pub remote_witness: Option<RemoteWitness>,
    /// How many processes in a row a panic has ended.
    pub failed_runs: u32,
    /// Its configuration.
    pub settings: Settings,
    /// What stands between its node and consensus.
    pub wrap: Option<Wrap>,
    /// What changes the messages that it sends to validators.
    pub tamper: Option<Tamper>,
    /// What changes the encoded answers that it gives to followers.
    pub misinform: Option<Misinform>,
    /// Where clients reach its node.
    pub endpoint: Endpoint,
}

type Wrap = Arc<dyn Fn(Node, Arc<dyn App>) -> Arc<dyn App> + Send + Sync>;
type Tamper = Arc<dyn Fn(&mut Network, &mut Links) + Send + Sync>;
pub(super) type Misinform = Arc<dyn Fn(Vec<u8>) -> Vec<u8> + Send + Sync>;

impl Cluster {
    /// An honest validator with a new key and a remote witness, which knows no peers.
    pub fn new_site(&self, machine: Machine, keys: Keys, folders: Folders) -> Site {
        let owner = Owner { chain_id: self.genesis.chain_id(), identity: keys.identity.public() };
        Site {
            fingerprint: Hash::of(machine.address().to_string().as_bytes()),
            machine,
            keys,
            folders,
            memory: Shelf::own(self.memories.path(), owner),
            remote_witness: Some(RemoteWitness::with_first_mark(Shelf::remote(self.memories.path(), owner))),
            failed_runs: 0,
            settings: Settings::default(),
            wrap: None,
            tamper: None,
            misinform: None,
            endpoint: Endpoint::default(),
        }
    }
}

impl Site {
    /// An image of its disks.
    pub fn backup(&self) -> Backup {
        Backup { folders: self.folders.copy(), image: self.machine.disk_image(), mark: self.witness().get() }
    }

    /// Replaces its disks, while no process runs.
    pub fn restore(&mut self, backup: &Backup) {
        self.machine.restore_disk(&backup.image);
        self.folders = backup.folders.copy();
    }

    /// The files of the work that it has saved, as far as no commit has used them.
    pub fn staged_files(&self) -> Vec<String> {
        let copy = Store::open_unchanged(Arc::new(self.folders.state.copy()));
        copy.map(|store| store.staged_files()).unwrap_or_default()
    }

    /// The key by which validators know it.
    pub fn identity(&self) -> PublicKey {
        self.keys.identity.public()
    }
}
