//! The kinds of fault.

use super::Effect;
use crate::{run::Cluster, scenario::Character, site::Backup};
use rand::RngExt;
use std::time::Duration;
use stepwise_state::Disk;

/// A kind of fault. `docs/simulation.md` lists them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    Pause,
    Outage,
    Overload,
    PowerCut,
    Blackout,
    TornCommit,
    FailedWrites,
    FullDisk,
    FailedVoteWrites,
    Rollback,
    Wipe,
    FlippedBytes,
    FlippedVoteByte,
    Partition,
    Isolation,
    OneWayCut,
    Congestion,
    Skew,
    Slowness,
    Twins,
    Restoration,
    Discard,
}

impl Fault {
    pub const ALL: [Self; 23] = [
        Self::Overload,
        Self::Pause,
        Self::Outage,
        Self::Kill,
        Self::PowerCut,
        Self::Blackout,
        Self::TornCommit,
        Self::FailedWrites,
        Self::FullDisk,
        Self::FailedVoteWrites,
        Self::Rollback,
        Self::Wipe,
        Self::FlippedBytes,
        Self::FlippedVoteByte,
        Self::Partition,
        Self::Isolation,
        Self::OneWayCut,
        Self::Congestion,
        Self::Skew,
        Self::Slowness,
        Self::Twins,
        Self::Restoration,
        Self::Discard,
    ];

    fn name(self) -> &'static str {
        match self {
            Self::Kill => "kills",
            Self::Overload => "overloads",
            Self::Pause => "paused processes",
            Self::Outage => "outages",
            Self::PowerCut => "power cuts",
            Self::Blackout => "blackouts",
            Self::TornCommit => "doomed writes",
            Self::FailedWrites => "failing disks",
            Self::FullDisk => "full disks",
            Self::FailedVoteWrites => "failing vote disks",
            Self::Rollback => "rollbacks",
            Self::Wipe => "wipes",
            Self::FlippedBytes => "damaged disks",
            Self::FlippedVoteByte => "damaged vote disks",
            Self::Partition => "partitions",
            Self::Isolation => "isolations",
            Self::OneWayCut => "one-way cuts",
            Self::Congestion => "congestions",
            Self::Skew => "skewed clocks",
            Self::Slowness => "slow machines",
            Self::Twins => "twins",
            Self::Restoration => "restored quorums",
            Self::Discard => "discarded histories",
        }
    }

    /// Whom it may hit without passing the bound of f.
    fn victims(self) -> &'static [Character] {
        use Character::{Follower, Frail, Liar, Steady, Twin};
        match self {
            Self::Rollback | Self::Wipe | Self::FlippedBytes => &[Frail, Follower],
            Self::FlippedVoteByte | Self::Restoration | Self::Discard => &[Frail],
            Self::Twins => &[Twin],
            Self::FailedVoteWrites | Self::Isolation | Self::OneWayCut | Self::Slowness => {
                &[Steady, Frail, Liar]
            }
            _ => &[Steady, Frail, Liar, Follower],
        }
    }
}

/// Long enough for peers with a short history to prune what the machine misses.
const OUTAGE_BLOCKS: u32 = 14;

const NOW: Duration = Duration::ZERO;

impl Cluster {
    /// Injects one of the scenario's faults, on `target` or on any machine, and says whether any could be.
    pub(super) async fn strike(&mut self, target: Option<usize>, backups: &[Vec<Backup>]) -> bool {
        let world = self.world.clone();
        // Until it has voted, a validator has no vote record, and so is one of the f itself.
        let is_founded = self.sites[..world.scenario.validators].iter().all(|site| site.has_voted);
        let victims = |fault: Fault| {
            let mut sites = world.scenario.playing(fault.victims());
            let is_allowed = is_founded || fault.victims().contains(&Character::Steady);
            sites.retain(|&site| is_allowed && target.is_none_or(|target| target == site));
            sites
        };
        let mut faults = world.scenario.faults.clone();
        faults.retain(|&fault| !victims(fault).is_empty());
        if faults.is_empty() {
            return false;
        }
        let fault = world.pick(&faults);
        let site = world.pick(&victims(fault));
        let time = world.up_to(world.block_time() * world.pick(&[1, 1, 5, 5, 25]));
        tracing::info!(?fault, site, ?time, "FAULT");
        world.count(fault.name());
        // A vote above view 1 follows the first certificate, with which the chain has begun.
        self.was_struck_at_founding |=
            !matches!(fault, Fault::Twins) && self.sim.votes().iter().all(|vote| vote.view == 1);
        self.inject(fault, site, time, &backups[site]).await;
        self.update_effects();
        true
    }

    async fn inject(&mut self, fault: Fault, site: usize, time: Duration, backups: &[Backup]) {
        let world = self.world.clone();
        let validators: Vec<usize> = (0..world.scenario.validators).collect();
        match fault {
            Fault::Kill => {
                self.sites[site].kill(&world).await;
                self.impose(NOW..time, Effect::Off(site));
            }
            Fault::Pause => {
                self.sites[site].machine.set_paused(true);
                self.impose(NOW..time, Effect::Paused(site));
            }
            Fault::Outage => self.switch_off(site, time + OUTAGE_BLOCKS * world.block_time()).await,
            Fault::Overload => {
                self.sites[site].machine.set_work_time(world.block_time());
                self.impose(NOW..2 * time, Effect::Overloaded(site));
            }
            Fault::PowerCut => self.switch_off(site, time).await,
            Fault::Blackout => {
                for site in 0..self.sites.len() {
                    self.switch_off(site, world.up_to(time)).await;
                }
            }
            Fault::TornCommit | Fault::FailedWrites | Fault::FullDisk | Fault::FailedVoteWrites => {
                self.fail_disk(fault, site, time + 2 * world.block_time());
            }
            Fault::Rollback => {
                self.switch_off(site, time).await;
                self.sites[site].restore(&backups[world.below(backups.len())]);
                world.record.lock().excused.extend(self.sites[site].identity());
            }
            Fault::Wipe => {
                self.switch_off(site, time).await;
                self.sites[site].restore(&Backup::default());
            }
            Fault::FlippedBytes => self.flip_bytes(site, time).await,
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
                self.sim.set_delay(Duration::from_millis(1)..=world.block_time());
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
                    self.sites[site].machine.set_clock_offset_ms(offset_ms);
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
        }
    }

    async fn switch_off(&mut self, site: usize, time: Duration) {
        self.sites[site].cut_power(&self.world).await;
        self.impose(NOW..time, Effect::Off(site));
    }

    fn separate(&mut self, span: std::ops::Range<Duration>, side: &[usize], other_side: &[usize]) {
        for (&one, &other) in side.iter().flat_map(|one| other_side.iter().map(move |other| (one, other))) {
            self.impose(span.clone(), Effect::Cut(one, other));
            self.impose(span.clone(), Effect::Cut(other, one));
        }
    }

    fn fail_disk(&mut self, fault: Fault, number: usize, time: Duration) {
        let (world, site) = (&self.world, &mut self.sites[number]);
        let disk = world.pick(&[&site.folders.state, &site.folders.history]);
        match fault {
            Fault::FailedVoteWrites => {
                site.machine.set_disk_failing(true);
                site.may_panic = true;
            }
            Fault::FullDisk => disk.set_capacity(Some(disk.used_bytes() + world.below(20_000) as u64)),
            _ => disk.fail_after(Some(world.below(24) as u64)),
        }
        (site.has_failing_disk, site.had_failing_disk) = (true, true);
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
        let site = &mut self.sites[number];
        site.had_damage = true;
        let disk = world.pick(&[&site.folders.state, &site.folders.history]);
        let names = disk.list().expect("listing never fails");
        for _ in 0..world.pick(&[1, 4, 30]).min(4 * names.len()) {
            let name = &names[world.below(names.len())];
            let size = disk.open_read_only(name).and_then(|file| file.size()).expect("it was listed");
            // The newest bytes are the likeliest to be in use.
            let reach = world.pick(&[size, size.min(2000)]).max(1);
            disk.flip(name, size.saturating_sub(1 + world.below(reach as usize) as u64));
        }
    }

    async fn flip_vote_byte(&mut self, number: usize, time: Duration) {
        self.switch_off(number, time).await;
        let site = &mut self.sites[number];
        let mut image = site.machine.disk_image();
        image.damage(self.world.random().random());
        site.machine.restore_disk(&image);
        site.had_damaged_votes = true;
        self.world.record.lock().excused.extend(site.identity());
    }

    /// The twin starts while the original is cut off, as it must hear a quorum. Then they share the peers.
    async fn raise_twin(&mut self, twin: usize, validators: &[usize]) {
        let world = self.world.clone();
        let original = world.scenario.playing(&[Character::Liar])[0];
        let backup = self.sites[original].backup();
        self.sites[twin].kill(&world).await;
        self.sites[twin].restore(&backup);
        let alone = Duration::from_secs(7) + 4 * world.block_time();
        let end = alone + Duration::from_secs(7) + 2 * validators.len() as u32 * world.block_time();
        let (side, rest): (Vec<_>, Vec<_>) = validators.iter().partition(|_| world.one_in(2));
        self.separate(NOW..alone, &[original], validators);
        self.separate(alone..end, &[original], &side);
        self.separate(alone..end, &[twin], &rest);
        self.impose(NOW..end, Effect::Twin);
    }
}
