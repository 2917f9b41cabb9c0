//! What can go wrong with a machine, its disks and its links.

use super::{BLOCK_TIME, Backup, Cluster, Folders};
use std::{collections::BTreeMap, time::Duration};
use stepwise_chain::Error;
use stepwise_engine::{MigrationRoom, State};
use stepwise_host::sim::{Choice, SignedVote};

impl Cluster {
    /// Ends the process. What it wrote without syncing stays in the page cache, and its mark in memory.
    pub async fn kill(&self, index: usize) {
        let site = &self.sites[index];
        site.endpoint.close();
        site.machine.crash().await;
    }

    /// Cuts the power, which loses unsynced writes and the machine's memory. A later start is a reboot.
    pub async fn crash(&self, index: usize) {
        self.kill(index).await;
        self.sites[index].memory.set(None);
        self.sites[index].machine.clock_memory().forget();
        for disk in self.sites[index].folders.all() {
            disk.crash(u64::from_le_bytes(self.host().random()));
        }
    }

    /// Cuts the power of each of these machines.
    pub async fn crash_all(&self, nodes: &[usize]) {
        for &index in nodes {
            self.crash(index).await;
        }
    }

    /// Cuts each one's power once its next vote to finalize has left, and before the others' votes reach it.
    pub async fn crash_after_voting(&self, nodes: &[usize]) {
        let step = Duration::from_millis(1);
        self.sim.set_delay(50 * step..=50 * step);
        let is_finalize = |vote: &SignedVote| matches!(vote.choice, Choice::Finalize(_));
        let finalizes = || self.sim.votes().into_iter().filter(is_finalize);
        let (seen, deadline) = (finalizes().map(|it| it.view).max(), self.host().elapsed() + 10 * BLOCK_TIME);
        let mut due = BTreeMap::from_iter(nodes.iter().map(|&index| (index, deadline)));
        let signers = BTreeMap::from_iter(nodes.iter().map(|&it| (self.sites[it].identity(), it)));
        while !due.is_empty() {
            self.host().sleep(5 * step).await;
            let now = self.host().elapsed();
            for vote in finalizes().filter(|vote| Some(vote.view) > seen) {
                let at = signers.get(&vote.signer).and_then(|index| due.get_mut(index));
                at.into_iter().for_each(|at| *at = (now + 20 * step).min(*at));
            }
            self.crash_all(&Vec::from_iter(due.extract_if(.., |_, at| *at <= now).map(|it| it.0))).await;
        }
    }

    /// Sets wall clocks, and has the operators accept them. Setting alone does not move a running validator's time.
    pub fn accept_clocks(&self, nodes: &[usize], offset_ms: i64) {
        for &index in nodes {
            self.sites[index].machine.move_clocks_ms(offset_ms);
        }
    }

    /// Cuts every link between these groups.
    pub fn split(&self, groups: &[&[usize]]) {
        let machines =
            |group: &[usize]| Vec::from_iter(group.iter().map(|&index| self.sites[index].machine.clone()));
        for (index, group) in groups.iter().enumerate() {
            groups[..index].iter().for_each(|other| self.sim.partition(&machines(group), &machines(other)));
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

    /// Leaves a node the free disk that readiness asks of it in `state`, and so many bytes more.
    pub fn leave_room(&self, index: usize, state: &State, more: i64) {
        let room = MigrationRoom::of(state.tree(), state.growth().expect("the state is sound")).bytes();
        let disk = &self.sites[index].folders.state;
        disk.set_capacity(Some(disk.used_bytes() + room.saturating_add_signed(more)));
    }

    /// Takes an image of a machine's disks.
    pub fn back_up(&self, index: usize) -> Backup {
        self.sites[index].backup()
    }

    /// Restores a stopped validator's disks, and loses its mark with its witness's latest record of that.
    pub fn put_back(&mut self, index: usize, backup: &Backup) {
        self.sites[index].restore(backup);
        self.sites[index].witness().set(None);
    }

    /// Restores its disks and its mark, as if it went back to a machine that it had left at that time.
    pub fn return_to(&mut self, index: usize, backup: &Backup) {
        self.sites[index].restore(backup);
        self.sites[index].witness().set(backup.mark.clone());
        self.has_twins = true;
    }

    /// Makes a stopped validator's home again from its keys, with no mark, and tells it where `peers` are.
    pub fn remake(&mut self, index: usize, peers: &[usize]) {
        self.wipe(index);
        let peers = self.addresses(peers.iter().copied());
        self.sites[index].settings.peers.extend(peers);
        self.lose_mark(index);
    }

    /// Moves a validator's home to a new machine, which is still off.
    pub async fn relocate(&mut self, index: usize) {
        self.crash(index).await;
        let (site, machine) = (&mut self.sites[index], self.sim.machine());
        machine.restore_disk(&site.machine.disk_image());
        site.settings.address = Some(machine.address().to_string());
        site.machine = machine;
    }
}
