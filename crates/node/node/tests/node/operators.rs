//! Disasters that stop a cluster, and the operators' steps to recover it.

use crate::cluster::{BLOCK_TIME, Cluster, Folders, Marks, keys_of, operators};
use std::{collections::BTreeMap, time::Duration};
use stepwise_consensus::{Birthmarks, Ending, Provenance, RecoveryFile, Testimony};
use stepwise_host::sim::{Choice, DiskImage, SignedVote};

/// A copy of a validator's home.
pub struct Backup {
    folders: Folders,
    image: DiskImage,
    last_vote: u64,
}

impl Cluster {
    pub fn back_up(&self, index: usize) -> Backup {
        let site = &self.sites[index];
        let last_vote = site.marks.as_ref().map_or(0, |marks| marks.last_vote());
        Backup { folders: site.folders.copy(), image: site.machine.disk_image(), last_vote }
    }

    /// Puts a home in place of a stopped validator's.
    pub fn put_back(&mut self, index: usize, backup: &Backup, provenance: Provenance) {
        let site = &mut self.sites[index];
        site.machine.restore_disk(&backup.image);
        (site.folders, site.marks) = (backup.folders.copy(), Some(Marks::new(provenance, backup.last_vote)));
        // It may repeat a vote that nobody saw.
        self.has_twins = true;
    }

    /// Gives birthmarks to nodes that have none yet.
    pub async fn mark(&mut self, nodes: &[usize]) {
        self.crash_all(nodes).await;
        for &index in nodes {
            self.sites[index].marks = Some(Marks::new(Provenance::Original, 0));
        }
        self.start_all(nodes).await;
    }

    /// Makes a stopped validator's home again from its keys, with birthmarks, and tells it where `peers` are.
    pub fn remake(&mut self, index: usize, peers: &[usize]) {
        self.wipe(index);
        let peers = self.addresses(peers.iter().copied());
        self.sites[index].settings.peers.extend(peers);
        self.sites[index].marks = Some(Marks::new(Provenance::Replacement, 0));
    }

    pub fn split(&self, groups: &[&[usize]]) {
        let machines =
            |group: &[usize]| Vec::from_iter(group.iter().map(|&index| self.sites[index].machine.clone()));
        for (index, group) in groups.iter().enumerate() {
            groups[..index].iter().for_each(|other| self.sim.partition(&machines(group), &machines(other)));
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
        let signers = BTreeMap::from_iter(nodes.iter().map(|&it| (keys_of(it).identity.public(), it)));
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

    pub async fn testimonies(&self, nodes: &[usize]) -> Option<Vec<Testimony>> {
        let mut words = Vec::new();
        for &index in nodes {
            words.push(self.node(index).testify().await.ok()?);
        }
        Some(words)
    }

    /// Drafts from what these nodes say now, and has every operator sign.
    pub async fn try_draft(&self, nodes: &[usize]) -> Option<RecoveryFile> {
        let mut file = Ending::of(&self.testimonies(nodes).await?).ok()?.draft().ok()?;
        operators().iter().for_each(|key| file.approve(key));
        Some(file)
    }

    /// The same, once the nodes have settled.
    pub async fn draft(&self, nodes: &[usize]) -> RecoveryFile {
        self.pass(10 * BLOCK_TIME).await;
        for _ in 0..100 {
            if let Some(file) = self.try_draft(nodes).await {
                return file;
            }
            self.pass(BLOCK_TIME).await;
        }
        panic!("no draft: {:#?}", self.testimonies(nodes).await);
    }
}
