//! What operators do to a cluster's roster and its machines.

use crate::cluster::{Cluster, Folders, Settings, keys_of};
use stepwise_chain::{Error, Retention};
use stepwise_types::{
    Height, Newcomer, Protocol, RosterChange,
    governance::{Action, ProtocolChange},
};

/// The blocks between a motion and its change, in which newcomers catch up.
const NOTICE: Height = 16;

impl Cluster {
    /// Starts validators that have no seat yet, and list `peers`.
    pub async fn newcomers(&mut self, count: usize, peers: &[usize]) -> Vec<usize> {
        let mut added = Vec::new();
        for _ in 0..count {
            let (index, peers) = (self.add(Folders::default()), self.addresses(peers.iter().copied()));
            let options = self.sites[0].settings.options.clone();
            self.sites[index].settings = Settings { peers, options, ..Settings::default() };
            self.start(index).await;
            added.push(index);
        }
        added
    }

    /// Passes a motion on node `via`, and gives the last height of the present epoch.
    pub async fn schedule(&self, via: usize, add: &[usize], remove: &[usize]) -> Height {
        self.schedule_in(NOTICE, via, add, remove).await
    }

    /// The same, with this many blocks of notice.
    pub async fn schedule_in(&self, notice: Height, via: usize, add: &[usize], remove: &[usize]) -> Height {
        let newcomer = |&index: &usize| Newcomer {
            validator: keys_of(index).validator(),
            address: self.sites[index].machine.address().to_string(),
        };
        self.reach(0, &[via]).await;
        let height = self.height(via).unwrap() + notice;
        let change = RosterChange {
            height,
            add_validators: add.iter().map(newcomer).collect(),
            remove_validators: remove.iter().map(|&index| keys_of(index).identity.public()).collect(),
            ..RosterChange::default()
        };
        self.decide_on([via; 2], Action::Roster(change)).await;
        height - 1
    }

    /// Restarts these validators as ones that do not advertise the newest protocol.
    pub async fn seem_older(&mut self, nodes: &[usize]) {
        self.crash_all(nodes).await;
        nodes.iter().for_each(|&index| self.sites[index].settings.seems_older = true);
        self.start_all(nodes).await;
    }

    /// Passes a motion for the newest protocol.
    pub async fn schedule_protocol(&self, height: Height, leave_behind: bool) {
        let terms = ProtocolChange { protocol: Protocol::newest(), height, leave_behind };
        self.decide_on([0; 2], Action::Protocol(terms)).await;
    }

    /// Waits until the change after block `last` can no longer lapse.
    pub async fn lock_in(&self, via: usize, last: Height) {
        self.reach(last - 1, &[via]).await;
        assert!(self.node(via).serving().unwrap().system().next_epoch.is_some(), "the change lapsed");
    }

    /// Changes the roster to `next`, and stops those who leave.
    pub async fn change(&self, next: &[usize], add: &[usize], remove: &[usize]) {
        let via = next.iter().chain(remove).find(|index| !add.contains(index)).unwrap();
        let last = self.schedule(*via, add, remove).await;
        self.lock_in(*via, last).await;
        self.reach(last + 2, next).await;
        self.crash_all(remove).await;
    }

    /// Moves a validator's home to a new machine, which is still off.
    pub async fn relocate(&mut self, index: usize) {
        self.crash(index).await;
        let (site, machine) = (&mut self.sites[index], self.sim.machine());
        machine.restore_disk(&site.machine.disk_image());
        site.settings.address = Some(machine.address().to_string());
        site.machine = machine;
    }

    pub async fn crash_all(&self, nodes: &[usize]) {
        for &index in nodes {
            self.crash(index).await;
        }
    }

    pub async fn start_all(&self, nodes: &[usize]) {
        for &index in nodes {
            self.start(index).await;
        }
    }

    /// Gives a validator empty disks, while it is off.
    pub fn wipe(&mut self, index: usize) {
        self.sites[index].machine.wipe_disk();
        self.sites[index].folders = Folders::default();
    }

    /// Halts a node as a flipped bit in its state does.
    pub fn damage(&self, index: usize) {
        let state = &self.sites[index].folders.state;
        for name in stepwise_state::Disk::list(state).unwrap() {
            (0..).step_by(97).take_while(|&offset| state.flip(&name, offset)).for_each(drop);
        }
        self.node(index).fault(Error::Damaged("a page is damaged".to_owned()));
    }

    /// Has the founders, and all who join later, keep as few blocks as they can.
    pub async fn keep_little_history(&mut self) {
        let founders = Vec::from_iter(0..self.sites.len());
        self.crash_all(&founders).await;
        for site in &mut self.sites {
            site.settings.options.retention = Retention { max_bytes: 0, ..Retention::default() };
        }
        self.start_all(&founders).await;
        self.all_vote(&founders).await;
    }

    /// Makes about this many blocks, each with payments, on the founders.
    pub async fn grow(&mut self, blocks: u64) {
        for _ in 0..blocks.div_ceil(10) {
            self.traffic(10, &[0, 1, 2, 3]).await;
        }
    }

    /// The last block that a node holds, whether or not it serves.
    pub fn held(&self, index: usize) -> Height {
        *self.node(index).heights().borrow()
    }

    /// Waits until these validators have made more blocks, and each votes and could be needed.
    pub async fn all_vote(&self, nodes: &[usize]) {
        self.reach(0, nodes).await;
        self.reach(nodes.iter().map(|&index| self.held(index)).max().unwrap() + 2, nodes).await;
        let votes = |&index: &usize| self.node(index).health().voting && !self.node(index).is_rejoining();
        self.until(&format!("saw {nodes:?} vote"), || nodes.iter().all(votes)).await;
    }
}
