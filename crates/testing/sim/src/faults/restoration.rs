//! What people do in a disaster: they put back, or make again, the homes of a whole quorum.

use super::{Effect, NOW};
use crate::{
    Character,
    cluster::Backup,
    run::{INSTALLING, Run},
};
use std::time::Duration;
use stepwise_chain::Data;
use stepwise_state::Disk;
use stepwise_timekeeper::FaultKind;
use stepwise_types::quorum;

/// How long it waits for the images to become old.
const MOST_BLOCK_TIMES: u32 = 10;

impl Run {
    /// The quorum runs on old homes while the rest are off, and must neither vote nor serve. Then the
    /// true disks are found, since nothing else would let the chain go on.
    pub(super) async fn restore_quorum(&mut self, age: Duration) {
        let world = self.world.clone();
        self.heal();
        let (seated, are_new) = (world.seated(), world.one_in(3));
        let restored = world.some_of(quorum(seated.len()), &seated);
        let old = |&site: &usize| match are_new {
            true => Backup::of(world.founding.folders.copy()),
            false => self.cluster.back_up(site),
        };
        let images = Vec::from_iter(restored.iter().map(old));
        let height = world.latest().height();
        self.pass(age).await;
        // Images that lack no block are as good as the true disks, and the chain may go on from them.
        for _ in 0..MOST_BLOCK_TIMES {
            if world.latest().height() < height + 2 {
                self.pass(world.block_time()).await;
            }
        }

        let time = world.scenario.restored_for;
        for site in world.validators().into_iter().filter(|site| !restored.contains(site)) {
            self.switch_off(site, time + world.block_time()).await;
        }
        // The heights that these machines are known to hold stay, so that serving or voting below them is caught.
        let mut true_homes = Vec::new();
        for (&site, image) in restored.iter().zip(&images) {
            self.cut_power(site).await;
            let height = self.watches[site].height;
            true_homes.push((site, self.present_home(site), height));
            self.restore(site, image);
            self.watches[site].height = height;
        }
        self.pass(time).await;
        true_homes.retain(|(site, ..)| !self.watches[*site].has_latest_home());
        for (site, home, height) in true_homes {
            self.cut_power(site).await;
            self.return_to(site, home);
            self.watches[site].height = height;
        }
    }

    /// Every validator but one is put back to height 0, as by `snapshot restore --discard-newer`, with its
    /// vote record intact. That one holds the last block, and is away for a while.
    pub(super) async fn discard_newer(&mut self, away: Duration) {
        let (world, validators) = (self.world.clone(), self.world.validators());
        self.heal();
        for &site in &validators {
            self.cut_power(site).await;
        }
        let disks = |site: usize| self.cluster.sites[site].folders.disks();
        let reached = |site| disks(site).reached().ok().flatten().map(|it| it.header.height);
        let last = validators.iter().map(|&site| reached(site).max(disks(site).last_height())).max();
        let holds_it = |&site: &usize| {
            let held = self.stored_height(site);
            self.watches[site].character == Character::Steady && Some(held) == last && held == reached(site)
        };
        let Some(holder) = validators.iter().copied().find(holds_it) else { return };
        for number in validators.into_iter().filter(|site| *site != holder) {
            self.note_fault(number, FaultKind::Outage);
            let (site, watch) = (&mut self.cluster.sites[number], &mut self.watches[number]);
            Data::reset(&site.folders.disks()).expect("the disks were healed");
            let first = world.founding.folders.copy();
            let (old, new) = (&site.folders.history, &first.history);
            for name in old.list().expect("listing never fails").iter().filter(|name| *name != INSTALLING) {
                old.read(name).and_then(|bytes| new.replace(name, &bytes)).expect("the disks were healed");
            }
            (site.folders, watch.height) = (first, watch.height.min(watch.sealed));
        }
        self.impose(NOW..away, Effect::Off(holder));
    }
}
