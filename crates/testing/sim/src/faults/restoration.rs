//! What people do in a disaster: they put back, or make again, the homes of a whole quorum.

use super::Effect;
use crate::{
    run::{Cluster, TICK},
    scenario::Character,
    site::{Backup, Site},
};
use rand::seq::SliceRandom;
use std::time::Duration;
use stepwise_chain::Data;
use stepwise_consensus::Provenance;
use stepwise_state::Disk;
use stepwise_types::quorum;

/// Longer than validators wait for silent ones when they cannot know that their homes are old.
const WAIT: Duration = Duration::from_secs(20);

/// Shorter than that.
const BRIEF_WAIT: Duration = Duration::from_secs(8);

/// The file that marks a node's disks as holding no state.
const INSTALLING: &str = "installing";

impl Cluster {
    /// The quorum runs on old homes while the rest are off, and must neither vote nor serve. Then the
    /// true disks are found, since nothing else would let the chain go on.
    pub(super) async fn restore_quorum(&mut self, age: Duration) {
        let world = self.world.clone();
        self.heal();
        let mut validators = Vec::from_iter(0..world.scenario.validators);
        validators.shuffle(&mut *world.random());
        let (restored, rest) = validators.split_at(quorum(validators.len()));
        let provenance = world.pick(&[Provenance::Copy, Provenance::Replacement, Provenance::Original]);
        let old = |site: usize| match provenance {
            Provenance::Replacement => Backup { folders: world.founding.folders.copy(), ..Backup::default() },
            _ => self.sites[site].backup(),
        };
        let mut disks = Vec::from_iter(restored.iter().map(|&site| old(site)));
        self.pass(age).await;

        let time = if provenance == Provenance::Original { BRIEF_WAIT } else { WAIT };
        for &site in rest {
            self.sites[site].cut_power(&world).await;
            self.impose(Duration::ZERO..time + world.block_time(), Effect::Off(site));
        }
        self.swap_disks(restored, &mut disks, provenance).await;
        self.pass(time).await;
        self.swap_disks(restored, &mut disks, Provenance::Original).await;
    }

    /// Every validator but one is put back to height 0, as by `snapshot restore --discard-newer`, with its
    /// vote record intact. That one holds the last block, and is away for a while.
    pub(super) async fn discard_newer(&mut self, away: Duration) {
        let world = self.world.clone();
        self.heal();
        let validators = &mut self.sites[..world.scenario.validators];
        for site in validators.iter_mut() {
            site.cut_power(&world).await;
        }
        let reached = |site: &Site| site.folders.disks().reached().ok().flatten().map(|it| it.header.height);
        let last = validators.iter().map(|site| reached(site).max(site.folders.disks().last_height())).max();
        let holds_it = |site: &Site| {
            let held = site.folders.disks().last_height();
            // A state sync that has not ended may show the height, but its node can serve nothing.
            let is_whole = site.folders.history.read(INSTALLING).is_err();
            site.character == Character::Steady && is_whole && Some(held) == last && held == reached(site)
        };
        let Some(holder) = validators.iter().position(holds_it) else { return };
        for site in validators.iter_mut().filter(|site| site.number != holder) {
            Data::reset(&site.folders.disks()).expect("the disks were healed");
            let first = world.founding.folders.copy();
            let (old, new) = (&site.folders.history, &first.history);
            for name in old.list().expect("listing never fails").iter().filter(|name| *name != INSTALLING) {
                old.read(name).and_then(|bytes| new.replace(name, &bytes)).expect("the disks were healed");
            }
            (site.folders, site.height) = (first, site.sealed);
        }
        self.impose(Duration::ZERO..away, Effect::Off(holder));
    }

    /// The heights that these machines are known to hold stay, so that serving or voting below them is caught.
    async fn swap_disks(&mut self, sites: &[usize], disks: &mut [Backup], provenance: Provenance) {
        for (&number, disk) in sites.iter().zip(disks) {
            let site = &mut self.sites[number];
            site.cut_power(&self.world).await;
            let (held, heights) = (site.backup(), (site.height, site.sealed));
            site.restore(&std::mem::replace(disk, held));
            (site.provenance, (site.height, site.sealed)) = (provenance, heights);
        }
    }

    async fn pass(&mut self, time: Duration) {
        let end = self.world.now() + time;
        while self.world.now() < end {
            self.tend().await;
            self.world.host.sleep(TICK).await;
        }
    }
}
