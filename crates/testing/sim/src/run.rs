//! The machines of a run, kept running except where a fault says otherwise.

use crate::{faults::Effects, scenario::Character, site::Site, world::World};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use stepwise_host::sim::Sim;
use stepwise_node::Health;
use stepwise_producer::pace::RECOVERY_BLOCKS;
use stepwise_types::{Height, PublicKey, quorum};

/// How often the machines are looked at.
pub const TICK: Duration = Duration::from_millis(50);

/// No validator may serve a state that was outdated this long ago. A node turns stale after 15 s
/// without a block, and that block may itself have been held up for as long.
const OUTDATED_AFTER: Duration = Duration::from_secs(31);

pub struct Cluster {
    pub sim: Sim,
    pub world: Arc<World>,
    pub sites: Vec<Site>,
    pub effects: Effects,
    /// Each machine's condition at the last tick.
    pub health: Vec<Option<Health>>,
    /// Whether a fault came before the chain began, and so may have kept a validator out of its start.
    pub was_struck_at_founding: bool,
    addresses: BTreeMap<PublicKey, String>,
    /// For each validator that is catching up: the height to reach, and its votes so far.
    catching_up: BTreeMap<usize, (Height, usize)>,
    /// [`Self::well_known`] at recent ticks.
    past: VecDeque<(Duration, Height)>,
}

impl Cluster {
    pub fn new(sim: Sim, world: Arc<World>) -> Self {
        let mut sites: Vec<Site> = Vec::new();
        for (number, character) in world.scenario.cast.iter().enumerate() {
            let machine = match character {
                Character::Twin => sim.twin(&sites[world.scenario.playing(&[Character::Liar])[0]].machine),
                _ => sim.machine(),
            };
            sites.push(Site::new(&world, number, machine));
        }
        let addresses = sites
            .iter()
            .filter_map(|site| Some((site.identity()?, site.machine.address().to_string())))
            .collect();
        let liars = sites.iter().filter(|site| site.character == Character::Liar);
        world.record.lock().excused.extend(liars.filter_map(Site::identity));
        sim.set_delay(Duration::from_millis(1)..=world.scenario.longest_delay);
        Self {
            health: vec![None; sites.len()],
            effects: Effects::default(),
            was_struck_at_founding: false,
            catching_up: BTreeMap::new(),
            past: VecDeque::new(),
            sim,
            world,
            sites,
            addresses,
        }
    }

    /// Ends the faults that are due, starts and stops processes, and records their condition.
    pub async fn tend(&mut self) {
        self.update_effects();
        let world = self.world.clone();
        for number in 0..self.sites.len() {
            self.follow_hits(number);
            let site = &mut self.sites[number];
            self.health[number] = site.observe(&world);
            let has_ended = site.reap(&world).await;
            let is_running = site.machine.is_running();
            match (is_running, self.should_run(number)) {
                (true, false) => self.sites[number].kill(&world).await,
                (false, true) if has_ended => self.rest(number),
                (false, true) => self.start(number).await,
                _ => {}
            }
        }
        self.watch_votes();
        self.outdate();
    }

    /// A machine counts as hit from a fault until some blocks after it has caught up.
    fn follow_hits(&mut self, number: usize) {
        let (is_hit, latest) = (self.is_hit(number), self.world.latest.borrow().height());
        let site = &mut self.sites[number];
        let until = &mut self.world.hit_until.lock()[number];
        if is_hit || site.is_halted() {
            *until = Height::MAX;
        } else if *until == Height::MAX && site.height >= latest && site.node(&self.world).is_some() {
            *until = latest + RECOVERY_BLOCKS;
        }
        if *until < Height::MAX {
            site.last_level = latest;
        }
    }

    async fn start(&mut self, number: usize) {
        let site = &self.sites[number];
        let least = match site.character {
            Character::Follower => site.height,
            _ => site.height.max(self.well_known()),
        };
        if matches!(site.character, Character::Steady | Character::Frail) {
            self.catching_up.insert(number, (least, self.votes(number)));
        }
        self.health[number] = None;
        self.sites[number].start(&self.world, &self.addresses, least).await;
    }

    /// The highest sealed height that so many steady validators hold that every quorum has one.
    fn well_known(&self) -> Height {
        let validators = self.world.scenario.validators;
        let steady = self.sites.iter().filter(|site| site.character == Character::Steady);
        let mut sealed: Vec<Height> = steady.map(|site| site.sealed).collect();
        sealed.sort_unstable_by(|one, other| other.cmp(one));
        sealed[validators - quorum(validators)]
    }

    fn votes(&self, number: usize) -> usize {
        let identity = self.sites[number].identity();
        self.sim.votes().iter().filter(|vote| Some(vote.signer) == identity).count()
    }

    fn watch_votes(&mut self) {
        for (number, (least, votes)) in self.catching_up.clone() {
            let Some(health) = self.sites[number].node(&self.world).map(|node| node.health()) else {
                continue;
            };
            if health.header.is_some_and(|header| header.height >= least) {
                self.catching_up.remove(&number);
            } else if self.votes(number) > votes {
                self.catching_up.remove(&number);
                self.world.record.lock().early_votes.push((number, least));
            }
        }
    }

    /// Raises the least height that each validator may serve.
    fn outdate(&mut self) {
        let now = self.world.now();
        self.past.push_back((now, self.well_known()));
        while let Some((_, height)) = self.past.pop_front_if(|(time, _)| *time + OUTDATED_AFTER < now) {
            for process in self.world.processes.lock()[..self.world.scenario.validators].iter_mut().flatten()
            {
                process.least = process.least.max(height);
            }
        }
    }
}
