//! The motions of scripted tests: upgrades, protocols and changes of roster.

use super::{Cluster, Folders, Settings, operators};
use crate::modules::V2;
use stepwise_chain::Retention;
use stepwise_types::{
    Hash, Height, Newcomer, Protocol, RosterChange,
    governance::{Action, Ceiling, Message, Motion, ProtocolChange, Upgrade},
};

/// The blocks between a motion and its change, in which newcomers catch up.
const NOTICE: Height = 16;

impl Cluster {
    /// Passes a motion, and waits until node 0 has it.
    pub async fn decide(&self, action: Action) {
        self.decide_on([0, 1], action).await;
    }

    /// The same, where each operator goes to one of these nodes.
    pub async fn decide_on(&self, nodes: [usize; 2], action: Action) {
        let decided = || self.node(nodes[0]).serving().unwrap().system().ballots.sequence;
        let (sequence, expires) = (decided(), self.height(nodes[0]).unwrap() + 9);
        let motion = Motion { chain_id: self.genesis.chain_id(), sequence, expires, action };
        let branch = self.node(nodes[0]).present_branch();
        for (index, key) in nodes.into_iter().zip(&operators()) {
            self.node(index).govern(Message::Approval(motion.approve_on(branch, key))).await.unwrap();
        }
        self.until("decided", || decided() > sequence).await;
    }

    /// Has the operators upgrade to v2, and gives the enactment height.
    pub async fn upgrade(&self) -> Height {
        self.authorize(V2.sound, false).await
    }

    /// The same with no ceiling on the sweep.
    pub async fn upgrade_at_full_pace(&self) -> Height {
        self.authorize_with(V2.sound, false, Ceiling::default(), 9).await
    }

    /// The same, so many blocks from now.
    pub async fn upgrade_in(&self, blocks: Height) -> Height {
        self.authorize_with(V2.sound, false, Ceiling::default(), blocks).await
    }

    /// Authorizes and uploads code that sweeps fifty items a block, and gives the enactment height.
    pub async fn authorize(&self, code: &[u8], skip_trial: bool) -> Height {
        self.authorize_with(code, skip_trial, Ceiling { steps: None, items: Some(50) }, 9).await
    }

    async fn authorize_with(
        &self,
        code: &[u8],
        skip_trial: bool,
        ceiling: Ceiling,
        blocks: Height,
    ) -> Height {
        let (node, height) = (self.node(0), self.height(0).unwrap() + blocks);
        let action =
            Action::Upgrade(Upgrade { ceiling, skip_trial, ..Upgrade::new(Hash::of(code), height, 2) });
        self.decide(action).await;
        node.govern(Message::Upload(code.to_vec())).await.unwrap();
        height
    }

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
            validator: self.sites[index].keys.validator(),
            address: self.sites[index].machine.address().to_string(),
        };
        self.reach(0, &[via]).await;
        let height = self.height(via).unwrap() + notice;
        let change = RosterChange {
            height,
            add_validators: add.iter().map(newcomer).collect(),
            remove_validators: remove.iter().map(|&index| self.sites[index].identity()).collect(),
            ..RosterChange::default()
        };
        self.decide_on([via; 2], Action::Roster(change)).await;
        height - 1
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

    /// Restarts these validators as ones that do not advertise the newest protocol.
    pub async fn seem_older(&mut self, nodes: &[usize]) {
        self.crash_all(nodes).await;
        nodes.iter().for_each(|&index| self.sites[index].settings.seems_older = true);
        self.start_all(nodes).await;
    }

    /// Restarts these validators one by one, as ones that have the newest protocol and let the chain raise itself.
    pub async fn update(&mut self, nodes: &[usize]) {
        for &index in nodes {
            self.crash(index).await;
            let settings = &mut self.sites[index].settings;
            (settings.seems_older, settings.raises_protocol) = (false, true);
            self.start(index).await;
            self.all_vote(&[index]).await;
        }
    }

    /// Passes a motion for the newest protocol.
    pub async fn schedule_protocol(&self, height: Height, leave_behind: bool) {
        let terms = ProtocolChange { protocol: Protocol::newest(), height, leave_behind };
        self.decide_on([0; 2], Action::Protocol(terms)).await;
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
}
