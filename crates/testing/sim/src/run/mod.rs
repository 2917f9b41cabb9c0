//! A seeded run: it keeps a cluster's machines running, except where a fault says otherwise.

mod founding;
mod healing;
mod operators;
mod scan;
mod times;
mod watch;
mod watched;
mod words;
mod world;

pub use founding::{GIANT, MARKED, MARKED_HOLD, account_id};
pub use watch::{INSTALLING, LeftHome};
pub use world::World;

use crate::{
    Character, Record, Scenario, Workload,
    cluster::{Cluster, Site},
    faults::{self, Effects, liars},
};
use founding::Founding;
use operators::Operators;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::VecDeque, sync::Arc, time::Duration};
use stepwise_host::{Task, sim::Sim};
use stepwise_timekeeper::FaultKind;
use stepwise_types::{Height, quorum};
use watch::Watch;
use watched::Watched;

/// How often the machines are looked at.
pub const TICK: Duration = Duration::from_millis(50);

pub struct Run {
    pub cluster: Cluster,
    pub world: Arc<World>,
    /// What is known of each machine.
    pub watches: Vec<Watch>,
    pub effects: Effects,
    /// Whether a fault came before the chain began, and so may have kept a validator out of its start.
    pub was_struck_at_founding: bool,
    /// The workloads that have not ended.
    workloads: Vec<(Workload, Task<()>)>,
    /// How many branches had been given up when those started.
    branches: usize,
    operators: Operators,
    /// The highest sealed height that so many honest validators have held that every quorum has one.
    well_known: Height,
    /// That height at recent ticks.
    past: VecDeque<(Duration, Height)>,
}

/// Runs the workloads under the faults, and then heals the cluster.
pub async fn play(sim: Sim, scenario: Scenario) -> Record {
    let mut run = Run::new(sim.clone(), scenario);
    run.start_workloads(|_| true);
    let stall = match faults::storm(&mut run).await {
        Ok(()) => healing::recover(&mut run).await.err(),
        Err(stall) => Some(stall),
    };
    // A node holds a reference to the world, and that cycle must be broken.
    run.world.endpoints.iter().for_each(|endpoint| endpoint.close());
    let mut record = run.world.record.lock().clone();
    record.is_past_bound = stall.is_some() && run.is_past_bound();
    (record.stall, record.double_votes, record.fingerprint) = (stall, sim.double_votes(), sim.fingerprint());
    record.mark_writes = std::mem::take(&mut run.cluster.mark_writes.lock());
    record.add_totals();
    record
}

impl Run {
    fn new(sim: Sim, scenario: Scenario) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(scenario.seed);
        random.set_stream(u64::MAX);
        let founding = Founding::new(&scenario, &mut random).expect("the first accounts are sound");
        let mut cluster = Cluster::new(sim, founding.genesis.clone());
        for number in 0..scenario.cast.len() {
            cluster.sites.push(site(&cluster, &scenario, &founding, number));
        }
        cluster.sim.set_delay(Duration::from_millis(1)..=scenario.longest_delay);
        let peers =
            cluster.addresses(scenario.playing(&[Character::Steady, Character::Frail, Character::Liar]));
        let world = Arc::new(World::new(&cluster, scenario, founding, random));
        for (number, site) in cluster.sites.iter_mut().enumerate() {
            site.settings.peers = peers.clone();
            let watcher = world.clone();
            site.wrap = Some(Arc::new(move |_, node| {
                Arc::new(Watched { world: watcher.clone(), site: number, node })
            }));
            if world.scenario.cast[number] == Character::Liar {
                liars::corrupt(&world, site);
            }
        }
        Self {
            watches: cluster
                .sites
                .iter()
                .enumerate()
                .map(|(number, site)| Watch::new(&world, number, site))
                .collect(),
            effects: Effects::default(),
            was_struck_at_founding: false,
            workloads: Vec::new(),
            branches: 0,
            operators: Operators::default(),
            well_known: 0,
            past: VecDeque::new(),
            cluster,
            world,
        }
    }

    fn start_workloads(&mut self, is_due: impl Fn(Workload) -> bool) {
        self.workloads.extract_if(.., |(workload, _)| is_due(*workload)).for_each(|(_, task)| task.abort());
        for &workload in self.world.scenario.workloads.iter().filter(|workload| is_due(**workload)) {
            self.workloads
                .push((workload, self.world.host.spawn("workload", workload.run(self.world.clone()))));
        }
    }

    /// The first workload that has not ended, among those in the background or the others.
    pub fn unfinished(&self, in_background: bool) -> Option<Workload> {
        self.workloads.iter().map(|(workload, _)| *workload).find(|it| it.is_background() == in_background)
    }

    /// Ends the faults that are due, starts and stops processes, and records their condition.
    pub async fn tend(&mut self) {
        self.update_effects();
        self.note_well_known();
        let in_service = self.world.in_service();
        for number in 0..self.watches.len() {
            self.follow_hits(number);
            self.note_supply(number);
            self.observe(number);
            let has_ended = self.reap(number).await;
            let should_run = in_service.contains(&number) && self.may_run(number);
            match (self.cluster.sites[number].machine.is_running(), should_run) {
                (true, false) => self.kill(number).await,
                (false, true) if has_ended => self.rest(number),
                (false, true) => self.start(number).await,
                _ => {}
            }
        }
        self.outdate();
        self.attend().await;
        self.workloads.retain_mut(|(_, task)| futures::FutureExt::now_or_never(task).is_none());
        let branches = self.world.record.lock().abandoned.len();
        if std::mem::replace(&mut self.branches, branches) != branches {
            self.start_workloads(|workload| !workload.is_background());
        }
    }

    /// Keeps the cluster running for a while.
    pub async fn pass(&mut self, time: Duration) {
        let end = self.world.now() + time;
        while self.world.now() < end {
            self.tend().await;
            self.world.host.sleep(TICK).await;
        }
    }

    /// A machine counts as hit from a fault until some blocks after it has caught up.
    fn follow_hits(&mut self, number: usize) {
        let (is_hit, latest) = (self.is_hit(number), self.world.latest.borrow().height());
        // Damage does its harm when it is found. The checker of halts demands a cause for each.
        if self.watches[number].has_found_damage() {
            self.note_fault(number, FaultKind::DataLoss);
        } else if self.watches[number].is_halted()
            || self.is_excused(number)
            || !self.cluster.sites[number].machine.is_running()
        {
            self.note_fault(number, FaultKind::Outage);
        }
        let watch = &mut self.watches[number];
        let until = &mut self.world.hit_until.lock()[number];
        if is_hit || watch.is_halted() || watch.is_kept_out_by_damaged_votes() {
            *until = Height::MAX;
        } else if *until == Height::MAX
            && watch.height >= latest
            && self.world.endpoints[number].node().is_some()
        {
            *until = latest + Height::from(stepwise_timekeeper::RETURN_BLOCKS);
        }
    }

    async fn start(&mut self, number: usize) {
        // A quorum that has lost the last seal cannot wait for its few holders, and must vote to make it again.
        let must_reach =
            self.well_known - Height::from(self.in_every_quorum(|it| it.height) < self.well_known);
        let (world, watch) = (&self.world, &mut self.watches[number]);
        let least = match watch.character {
            Character::Follower => watch.height,
            _ => watch.height.max(self.well_known),
        };
        tracing::info!(n = number, least, "starts");
        world.least.lock()[number] = least;
        watch.before_start(&mut self.cluster.sites[number], watch.height.max(must_reach));
        self.cluster.start(number).await;
        self.cluster.node(number).model_costs(world.scenario.costs.on(number, world.random().random()));
    }

    fn note_well_known(&mut self) {
        self.well_known = self.well_known.max(self.in_every_quorum(|watch| watch.sealed));
    }

    /// The highest `height` that an honest member of every quorum has.
    fn in_every_quorum(&self, height: fn(&Watch) -> Height) -> Height {
        let seated = self.world.seated();
        let honest =
            seated.iter().map(|&site| &self.watches[site]).filter(|it| it.character.is_honest_validator());
        let mut heights = Vec::from_iter(honest.map(height));
        heights.sort_unstable_by(|one, other| other.cmp(one));
        heights[seated.len() - quorum(seated.len())]
    }

    /// Raises the least height that each validator may serve.
    fn outdate(&mut self) {
        let now = self.world.now();
        self.past.push_back((now, self.well_known));
        // A node turns stale after 15 s and five block times, and its last block may have been held up for as long.
        let stale_after = (5 * self.world.block_time()).max(Duration::from_secs(15));
        let patience = 2 * stale_after + Duration::from_secs(1);
        while let Some((_, height)) = self.past.pop_front_if(|(time, _)| *time + patience < now) {
            for site in self.world.seated() {
                let least = &mut self.world.least.lock()[site];
                *least = height.max(*least);
            }
        }
    }
}

fn site(cluster: &Cluster, scenario: &Scenario, founding: &Founding, number: usize) -> Site {
    let (machine, keys) = match scenario.cast[number] {
        Character::Twin => {
            let liar = &cluster.sites[scenario.playing(&[Character::Liar])[0]];
            (cluster.sim.twin(&liar.machine), liar.keys.clone())
        }
        _ => (cluster.sim.machine(), founding.validators[number].clone()),
    };
    machine.set_work_time(scenario.work_time);
    let mut site = cluster.new_site(machine, keys, founding.folders.copy());
    site.remote_witness.take_if(|_| !scenario.has_remote_witness(number));
    site.witness().set(Some(stepwise_signer::Mark::first()));
    site.settings.options.retention = scenario.retention;
    site.settings.options.staging_bytes = scenario.staging_bytes(number);
    site.settings.is_unattended = true;
    site.settings.jitter = 2 * scenario.longest_delay;
    if scenario.cast[number] == Character::Follower {
        site.settings.upstream = scenario.playing(&[Character::Steady, Character::Frail, Character::Liar]);
    }
    site
}
