//! Injects one fault.

use super::{Effect, Fault, NOW};
use crate::{
    Character,
    cluster::Backup,
    run::{Run, TICK},
};
use rand::RngExt;
use std::time::Duration;
use stepwise_state::Disk;
use stepwise_types::faults;

/// Long enough for peers with a short history to prune what the machine misses.
const OUTAGE_BLOCKS: u32 = 14;

impl Run {
    /// Injects one of the scenario's faults, on `target` or on any machine, and says whether any could be.
    pub(super) async fn strike(&mut self, target: Option<usize>) -> Result<bool, String> {
        let world = self.world.clone();
        // Until it has voted, a validator has no vote record, and so is one of the f itself.
        let is_founded = self.watches[..world.scenario.founders].iter().all(|site| site.has_voted);
        let in_service = world.in_service();
        let away = Vec::from_iter(world.seated().into_iter().filter(|&site| self.is_away(site)));
        let has_margin = !world.scenario.stays_within_f || away.len() < faults(world.seated().len());
        let victims = |fault: Fault| {
            let mut sites = world.scenario.playing(fault.victims());
            let is_allowed = is_founded || fault.victims().contains(&Character::Steady);
            sites.retain(|&site| {
                is_allowed
                    && in_service.contains(&site)
                    && (has_margin || away.contains(&site))
                    && target.is_none_or(|target| target == site)
            });
            sites
        };
        let mut faults = world.scenario.faults.clone();
        let first =
            world.scenario.first_fault.filter(|it| !world.record.lock().counts.contains_key(it.name()));
        faults.retain(|&fault| !victims(fault).is_empty() && first.is_none_or(|first| first == fault));
        if faults.is_empty() {
            return Ok(false);
        }
        let fault = world.pick(&faults);
        let site = world.pick(&victims(fault));
        let time = world
            .up_to((world.block_time() * world.pick(&[1, 1, 5, 5, 25])).min(world.scenario.longest_fault));
        tracing::info!(?fault, site, ?time, "FAULT");
        world.count(fault.name());
        // A vote above view 1 follows the first certificate, with which the chain has begun.
        self.was_struck_at_founding |=
            !matches!(fault, Fault::Twins) && self.cluster.sim.votes().iter().all(|vote| vote.view == 1);
        self.inject(fault, site, time).await?;
        self.update_effects();
        Ok(true)
    }

    /// Whether a validator lies, does not vote, or has a fault on it or before it.
    fn is_away(&self, site: usize) -> bool {
        let watch = &self.watches[site];
        watch.counts_as_faulty()
            || self.is_impeded(site)
            || self.will_be_off(site)
            || !watch.health.as_ref().is_some_and(|it| it.voting)
    }

    async fn inject(&mut self, fault: Fault, site: usize, time: Duration) -> Result<(), String> {
        let world = self.world.clone();
        let validators = world.validators();
        match fault {
            Fault::Kill => {
                self.kill(site).await;
                self.impose(NOW..time, Effect::Off(site));
            }
            Fault::Flap => {
                let (mut from, block_time) = (NOW, world.block_time());
                self.kill(site).await;
                while from <= time + 2 * block_time {
                    let until = from + world.up_to(block_time) + 2 * TICK;
                    self.impose(from..until, Effect::Off(site));
                    from = until + world.up_to(2 * block_time);
                }
            }
            Fault::Pause => {
                self.cluster.sites[site].machine.set_paused(true);
                self.impose(NOW..time, Effect::Paused(site));
            }
            Fault::Outage => self.switch_off(site, time + OUTAGE_BLOCKS * world.block_time()).await,
            Fault::Overload => {
                self.cluster.sites[site].machine.set_work_time(world.block_time());
                self.impose(NOW..2 * time, Effect::Overloaded(site));
            }
            Fault::PowerCut => self.switch_off(site, time).await,
            Fault::Blackout => {
                for site in 0..self.watches.len() {
                    self.switch_off(site, world.up_to(time)).await;
                }
            }
            Fault::TornCommit | Fault::FailedWrites | Fault::FullDisk | Fault::FailedVoteWrites => {
                self.fail_disk(fault, site, time + 2 * world.block_time());
            }
            Fault::Rollback => {
                self.switch_off(site, time).await;
                self.roll_back(site, false);
            }
            Fault::Wipe => {
                self.switch_off(site, time).await;
                self.restore(site, &Backup::default());
            }
            Fault::FlippedBytes => self.flip_bytes(site, time).await,
            Fault::FlippedStagedByte => self.flip_staged_byte(site, time).await,
            // The module and the ledger's own growth are not in that room.
            Fault::ExactRoom => self.cluster.leave_room(site, &world.latest(), 4 << 20),
            Fault::FlippedVoteByte => self.flip_vote_byte(site, time).await,
            Fault::Partition => {
                let (side, rest): (Vec<_>, Vec<_>) = validators.iter().partition(|_| world.one_in(2));
                self.separate(NOW..time, &side, &rest);
            }
            Fault::Isolation => self.separate(NOW..time, &[site], &validators),
            Fault::OneWayCut => {
                let is_deaf = world.one_in(2);
                for other in validators.into_iter().filter(|_| !world.one_in(3)) {
                    self.impose(
                        NOW..time,
                        if is_deaf { Effect::Cut(other, site) } else { Effect::Cut(site, other) },
                    );
                }
            }
            Fault::Congestion => {
                self.cluster.sim.set_delay(Duration::from_millis(1)..=world.block_time());
                self.impose(NOW..time, Effect::Congested);
            }
            Fault::Skew => {
                const HOUR: i64 = 3_600_000;
                let offset_ms = world.pick(&[700, 30_000, HOUR, 10 * 365 * 24 * HOUR]) * world.pick(&[-1, 1]);
                // A bad time server misleads many machines alike, and they are corrected one by one.
                let is_shared = world.one_in(2);
                let others =
                    validators.into_iter().filter(|&other| other != site && is_shared && !world.one_in(4));
                for site in Vec::from_iter(others.chain([site])) {
                    self.cluster.sites[site].machine.move_clocks_ms(offset_ms);
                    self.impose(NOW..time * world.pick(&[1, 2]), Effect::Skewed(site));
                }
            }
            Fault::Slowness => {
                for site in validators.into_iter().filter(|&other| other == site || world.one_in(3)) {
                    world.slowness.lock()[site] = 5 * world.block_time();
                    self.impose(NOW..time, Effect::Slow(site));
                }
            }
            Fault::Twins => self.raise_twin(site, &validators).await,
            Fault::Restoration => self.restore_quorum(time).await,
            Fault::Discard => self.discard_newer(time).await,
            Fault::Reboots => {
                self.aim_at_a_vote(site).await;
                for site in self.several(site) {
                    self.switch_off(site, world.up_to(time)).await;
                }
            }
            Fault::Images | Fault::LostHomes => {
                self.restore_images(site, time, fault == Fault::LostHomes).await
            }
            Fault::Moves => self.move_homes(site, time).await,
            Fault::Shutdown => self.shut_down(time).await?,
            Fault::WitnessOutage | Fault::WitnessRestart => {
                self.aim_at_a_vote(site).await;
                for site in self.several(site) {
                    self.fail_witness(site, time, fault == Fault::WitnessRestart);
                }
            }
        }
        Ok(())
    }

    pub(super) async fn switch_off(&mut self, site: usize, time: Duration) {
        self.cut_power(site).await;
        self.impose(NOW..time, Effect::Off(site));
    }

    pub(super) fn separate(&mut self, span: std::ops::Range<Duration>, side: &[usize], other_side: &[usize]) {
        for (&one, &other) in side.iter().flat_map(|one| other_side.iter().map(move |other| (one, other))) {
            self.impose(span.clone(), Effect::Cut(one, other));
            self.impose(span.clone(), Effect::Cut(other, one));
        }
    }

    fn fail_disk(&mut self, fault: Fault, number: usize, time: Duration) {
        let (world, site, watch) = (&self.world, &self.cluster.sites[number], &mut self.watches[number]);
        let disk = world.pick(&[&site.folders.state, &site.folders.history]);
        match fault {
            Fault::FailedVoteWrites => {
                site.machine.set_disk_failing(true);
                watch.may_panic = true;
            }
            Fault::FullDisk => disk.set_capacity(Some(disk.used_bytes() + world.below(20_000) as u64)),
            _ => disk.fail_after(Some(world.below(24) as u64)),
        }
        (watch.has_failing_disk, watch.had_failing_disk) = (true, true);
        if fault == Fault::TornCommit || world.one_in(2) {
            site.folders.home.fail_after(Some(0));
        }
        if fault == Fault::TornCommit {
            self.impose(NOW..time, Effect::Doomed(number));
        }
        self.impose(NOW..time, Effect::FailingDisk(number));
    }

    async fn flip_bytes(&mut self, number: usize, time: Duration) {
        let world = self.world.clone();
        // A running node may never read the byte again, so it is often restarted too.
        if world.one_in(2) {
            self.switch_off(number, time).await;
        }
        let (site, watch) = (&self.cluster.sites[number], &mut self.watches[number]);
        watch.had_damage = true;
        watch.impair();
        let disk = world.pick(&[&site.folders.state, &site.folders.history]);
        let names = disk.list().expect("listing never fails");
        for _ in 0..world.pick(&[1, 4, 30]).min(4 * names.len()) {
            let name = &names[world.below(names.len())];
            let size = disk.open_read_only(name).and_then(|file| file.size()).expect("it was listed");
            // The newest bytes are the likeliest to be in use.
            let reach = world.pick(&[size, size.min(2000)]).max(1);
            if disk.flip(name, size.saturating_sub(1 + world.below(reach as usize) as u64)) {
                watch.flipped.push(name.clone());
            }
        }
    }

    /// It is no damage to the state, so it excuses one halt for that file, and no other.
    async fn flip_staged_byte(&mut self, number: usize, time: Duration) {
        let (world, names) = (self.world.clone(), self.cluster.sites[number].staged_files());
        if names.is_empty() {
            return;
        }
        let (disk, name) = (&self.cluster.sites[number].folders.state, &names[world.below(names.len())]);
        let size = disk.open_read_only(name).and_then(|file| file.size()).unwrap_or(0);
        if disk.flip(name, world.below(size.max(1) as usize) as u64) {
            world.count("damaged staged files");
            self.watches[number].rotten.insert(name.clone());
        }
        if world.one_in(2) {
            self.kill(number).await;
            self.impose(NOW..time, Effect::Off(number));
        }
    }

    async fn flip_vote_byte(&mut self, number: usize, time: Duration) {
        self.switch_off(number, time).await;
        let (site, watch) = (&self.cluster.sites[number], &mut self.watches[number]);
        let mut image = site.machine.disk_image();
        image.damage(self.world.random().random());
        site.machine.restore_disk(&image);
        watch.had_damaged_votes = true;
        watch.lose_votes();
    }

    /// The twin starts while the original is cut off, as it must hear a quorum. Then they share the peers.
    async fn raise_twin(&mut self, twin: usize, validators: &[usize]) {
        let world = self.world.clone();
        let original = world.scenario.playing(&[Character::Liar])[0];
        let (backup, mark) = (self.cluster.back_up(original), self.cluster.sites[original].witness().get());
        self.kill(twin).await;
        self.restore(twin, &backup);
        self.cluster.sites[twin].memory.set(mark);
        let alone = Duration::from_secs(7) + 4 * world.block_time();
        let end = alone + Duration::from_secs(7) + 2 * validators.len() as u32 * world.block_time();
        let (side, rest): (Vec<_>, Vec<_>) = validators.iter().partition(|_| world.one_in(2));
        self.separate(NOW..alone, &[original], validators);
        self.separate(alone..end, &[original], &side);
        self.separate(alone..end, &[twin], &rest);
        self.impose(NOW..end, Effect::Twin);
    }
}
