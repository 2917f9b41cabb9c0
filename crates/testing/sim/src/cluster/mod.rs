//! Machines that run the real node, and everything that can be done to them.
//!
//! A scripted test calls [`simulate`] and drives the [`Cluster`] itself. A seeded run drives the same
//! cluster from a plan.

mod console;
mod faults;
mod founding;
mod governance;
mod mark_writes;
mod payments;
mod process;
mod recovery;
mod shelf;
mod site;
mod upstream;
mod waiting;
mod witness;

pub use console::Console;
pub use founding::*;
pub use mark_writes::MarkWrite;
pub use payments::transfer;
pub use process::Endpoint;
pub use shelf::Shelf;
pub use site::{Backup, Folders, Settings, Site};
pub use stepwise_witness::commands::LastWitness;
pub use witness::RemoteWitness;

use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};
use stepwise_chain::{Data, Options};
use stepwise_host::{Host, sim::Sim};
use stepwise_node::Node;
use stepwise_types::{Genesis, PublicKey, Transaction};

/// The machines of one simulated network. Each is named by its index in `sites`.
pub struct Cluster {
    /// The simulated time and links.
    pub sim: Sim,
    /// The chain's founding document.
    pub genesis: Genesis,
    /// The founders, then any followers and newcomers.
    pub sites: Vec<Site>,
    /// Every transfer that a node accepted. Each moves one cent from "a0" to "a1".
    pub accepted: Vec<Transaction>,
    /// What it takes a follower to fetch one block.
    pub fetch_time: Arc<Mutex<Duration>>,
    /// Whether node 0 leaves its followers' calls unanswered until they time out.
    pub is_silent: Arc<Mutex<bool>>,
    /// Whether upstream nodes say that they are not ready, whatever their condition.
    pub is_unready: Arc<Mutex<bool>>,
    /// A transaction that is lost whenever it is forwarded.
    pub lost: Arc<Mutex<Option<Transaction>>>,
    /// Whether old homes have been started with their old marks, and so may vote again in old views.
    pub has_twins: bool,
    /// Every write to a witness, in order.
    pub mark_writes: Arc<Mutex<Vec<MarkWrite>>>,
    /// Each node that [`Self::vouch`] was run for, and its replies to that command.
    words: Mutex<Vec<(usize, Arc<AtomicUsize>)>>,
    memories: tempfile::TempDir,
    nonce: u128,
}

impl Cluster {
    /// A network with no machines yet.
    pub fn new(sim: Sim, genesis: Genesis) -> Self {
        let (sites, accepted, fetch_time, is_silent, is_unready, lost) = Default::default();
        Self {
            sim,
            genesis,
            sites,
            accepted,
            fetch_time,
            mark_writes: Arc::default(),
            is_silent,
            is_unready,
            lost,
            has_twins: false,
            words: Mutex::default(),
            memories: shelf::root(),
            nonce: 0,
        }
    }

    /// Adds a follower of nodes 0 and 1.
    pub fn add(&mut self, folders: Folders) -> usize {
        let index = self.sites.len();
        self.sites.push(self.new_site(self.sim.machine(), keys_of(index), folders));
        self.sites[index].settings.upstream = vec![0, 1];
        index
    }

    /// The data of a node that is off.
    pub fn open(&self, index: usize) -> Data {
        Data::open(
            self.sites[index].folders.storage().disks,
            &self.genesis,
            crate::modules::runtimes(),
            Options::default(),
        )
        .unwrap()
    }

    /// Where these validators are now.
    pub fn addresses(&self, validators: impl IntoIterator<Item = usize>) -> BTreeMap<PublicKey, String> {
        let sites = validators.into_iter().map(|index| &self.sites[index]);
        sites.map(|site| (site.identity(), site.machine.address().to_string())).collect()
    }

    /// The host of the test itself, which never crashes.
    pub fn host(&self) -> &Host {
        self.sim.host()
    }

    /// A random number, drawn from the seed.
    pub fn below(&self, limit: usize) -> usize {
        (u64::from_le_bytes(self.host().random()) % limit as u64) as usize
    }

    /// Some of these nodes, in any order.
    pub fn pick(&self, count: usize, among: &[usize]) -> Vec<usize> {
        let mut rest = among.to_vec();
        (0..count).map(|_| rest.swap_remove(self.below(rest.len()))).collect()
    }

    /// The node on a machine that is running.
    pub fn node(&self, index: usize) -> Node {
        self.sites[index].endpoint.node().expect("the node runs")
    }
}
