//! One machine: its disks, and the process that runs on them.

use crate::{
    Excuse, Spent, Stop,
    liars::{self, Forger},
    modules,
    scenario::Character,
    watched::Watched,
    world::{Process, World},
};
use futures::{FutureExt, future::BoxFuture};
use rand::RngExt;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};
use stepwise_chain::{Disks, Options, Request, Response, Source, SourceError};
use stepwise_consensus::{Keys, Network, Provenance, hooks::wrap_app};
use stepwise_host::{
    Host,
    sim::{DiskImage, Machine},
};
use stepwise_node::{Halt, Health, Node, Reply, Role, Storage, Unavailable, Upstream, Validator, Work};
use stepwise_state::MemDisk;
use stepwise_types::{Height, PublicKey, Transaction, encode, governance::Message};
use tracing::Instrument;

/// A node with more panics in a row would discard a sound vote record, and so be one more than f.
const MOST_UNDAMAGED_PANICS: u32 = 3;

/// A node's simulated folders.
#[derive(Clone, Default)]
pub struct Folders {
    pub home: MemDisk,
    pub state: MemDisk,
    pub history: MemDisk,
}

impl Folders {
    pub fn all(&self) -> [&MemDisk; 3] {
        [&self.home, &self.state, &self.history]
    }

    pub fn disks(&self) -> Disks {
        Disks { state: Arc::new(self.state.clone()), history: Arc::new(self.history.clone()) }
    }

    pub fn copy(&self) -> Self {
        Self { home: self.home.copy(), state: self.state.copy(), history: self.history.copy() }
    }
}

/// All of a machine's storage at one moment. The default is a new machine.
#[derive(Default)]
pub struct Backup {
    pub folders: Folders,
    pub votes: DiskImage,
}

pub struct Site {
    pub number: usize,
    pub character: Character,
    pub keys: Option<Keys>,
    pub machine: Machine,
    pub folders: Folders,
    /// Whether a disk is full or failing now, and whether one has been since the process started.
    pub has_failing_disk: bool,
    pub had_failing_disk: bool,
    pub had_damage: bool,
    pub had_damaged_votes: bool,
    /// Whether this process has had failing or damaged consensus storage, on which the library panics.
    pub may_panic: bool,
    /// The highest block, and the highest sealed one, that it is known to hold durably.
    pub height: Height,
    pub sealed: Height,
    pub has_voted: bool,
    /// What its home knows about itself. Any other disk that is put back passes for the original.
    pub provenance: Provenance,
    /// The last block that may have been sized for staged work which it has lost.
    lost_to: Height,
    /// The chain's height when it last had no fault and was level.
    pub last_level: Height,
    /// The last block whose time this process has reported.
    accounted: Height,
    halt: Option<Halt>,
    has_ended: Arc<AtomicBool>,
    /// The processes in a row that a panic has ended.
    panics: u32,
}

impl Site {
    pub fn new(world: &World, number: usize, machine: Machine) -> Self {
        machine.set_work_time(world.scenario.work_time);
        let character = world.scenario.cast[number];
        let validator = match character {
            Character::Twin => world.scenario.playing(&[Character::Liar])[0],
            _ => number,
        };
        Self {
            number,
            character,
            keys: world.founding.validators.get(validator).cloned(),
            machine,
            folders: world.founding.folders.copy(),
            has_failing_disk: false,
            had_failing_disk: false,
            had_damage: false,
            had_damaged_votes: false,
            may_panic: false,
            height: 0,
            sealed: 0,
            has_voted: false,
            provenance: Provenance::Original,
            lost_to: 0,
            last_level: 0,
            accounted: 0,
            halt: None,
            has_ended: Arc::default(),
            panics: 0,
        }
    }

    pub fn identity(&self) -> Option<PublicKey> {
        self.keys.as_ref().map(|keys| keys.identity.public())
    }

    pub fn node(&self, world: &World) -> Option<Node> {
        world.processes.lock()[self.number].as_ref().map(|process| process.node.clone())
    }

    pub fn backup(&self) -> Backup {
        Backup { folders: self.folders.copy(), votes: self.machine.disk_image() }
    }

    /// Replaces all its storage, while it is off.
    pub fn restore(&mut self, backup: &Backup) {
        self.folders = backup.folders.copy();
        self.machine.restore_disk(&backup.votes);
        (self.height, self.sealed) = (0, 0);
    }

    /// Starts a process, which may serve nothing below `least`.
    pub async fn start(&mut self, world: &Arc<World>, peers: &BTreeMap<PublicKey, String>, least: Height) {
        let span = tracing::error_span!("node", n = self.number);
        span.in_scope(|| tracing::info!(least, "starts"));
        self.may_panic = self.had_damaged_votes || self.may_panic && self.has_failing_disk;
        self.machine.allow_panics(self.may_panic);
        let host = self.machine.boot();
        let storage = Storage {
            home: Arc::new(self.folders.home.clone()),
            disks: self.folders.disks(),
            options: Options { retention: world.scenario.retention, archive: None },
            runtimes: modules::runtimes(),
        };
        let node = Node::new(host.clone(), world.founding.genesis.clone(), self.identity(), storage);
        node.model_costs(world.scenario.costs.on(self.number, world.random().random()));
        let role = self.role(world, &host, peers).await;
        self.had_failing_disk = self.has_failing_disk;
        world.processes.lock()[self.number] = Some(Process { host: host.clone(), node: node.clone(), least });
        let has_ended = self.has_ended.clone();
        let run = async move {
            node.run(role).await;
            has_ended.store(true, Ordering::Relaxed);
        };
        host.spawn("node", run.instrument(span));
    }

    async fn role(&self, world: &Arc<World>, host: &Host, peers: &BTreeMap<PublicKey, String>) -> Role {
        let Some(keys) = self.keys.clone() else {
            let upstream = |site| Arc::new(Direct { world: world.clone(), site }) as Arc<dyn Upstream>;
            return Role::Follower((0..world.scenario.validators).map(upstream).collect());
        };
        let started = Network::start(host, &keys, &world.founding.genesis, self.machine.address(), peers);
        let (network, mut links) = started.await.expect("the keys and addresses are sound");
        let mut network = network.with_provenance(self.provenance);
        let (world, site, lies) = (world.clone(), self.number, self.character == Character::Liar);
        if lies {
            liars::corrupt(&world, &mut network, &mut links);
        }
        wrap_app(&mut network, move |node| {
            let node = Arc::new(Watched { world: world.clone(), site, node });
            if lies { Arc::new(Forger { world: world.clone(), node }) } else { node }
        });
        Role::Validator(Box::new(Validator { keys, network, links, failed_runs: self.panics }))
    }

    /// Ends the process. What it wrote without syncing stays in the page cache.
    pub async fn kill(&mut self, world: &World) {
        if self.observe(world).is_some() {
            self.lose_staging(world);
        }
        world.processes.lock()[self.number] = None;
        self.machine.crash().await;
        world.hit_until.lock()[self.number] = Height::MAX;
        (self.halt, self.panics, self.accounted) = (None, 0, 0);
        self.has_ended.store(false, Ordering::Relaxed);
    }

    /// It may have reported for the block after the highest, and leaders go by a report for one more.
    pub fn lose_staging(&mut self, world: &World) {
        self.lost_to = *world.proposed.lock() + 2;
    }

    /// Ends the process, and loses some of what it had not synced.
    pub async fn cut_power(&mut self, world: &World) {
        self.kill(world).await;
        self.folders.all().iter().for_each(|disk| disk.crash(world.random().random()));
    }

    /// Whether the process has ended by itself, to be started again.
    pub async fn reap(&mut self, world: &World) -> bool {
        let has_panicked = self.node(world).is_some() && !self.machine.is_running();
        if !has_panicked && !self.has_ended.load(Ordering::Relaxed) {
            return false;
        }
        let in_a_row = self.panics + 1;
        self.kill(world).await;
        if has_panicked {
            world.count("stops of consensus");
            self.panics = if self.had_damaged_votes { in_a_row } else { in_a_row.min(MOST_UNDAMAGED_PANICS) };
        }
        true
    }

    pub fn is_halted(&self) -> bool {
        self.halt.is_some()
    }

    /// Records what has changed in the node's condition.
    pub fn observe(&mut self, world: &World) -> Option<Health> {
        let node = self.node(world)?;
        let health = node.health();
        self.has_voted |= health.voting;
        if let Some(header) = health.header.as_ref().filter(|header| header.height > self.height) {
            let history = node.history().ok()?;
            // This process did not run the block, and a download keeps no seal but the last.
            let is_downloaded = node.work(header.height).is_none()
                && header.height > 1
                && matches!(history.seal(header.height - 1), Ok(None));
            if is_downloaded {
                world.count("state syncs");
            }
            if let Ok(Some(_)) = history.seal(header.height) {
                self.sealed = header.height;
            }
            self.height = header.height;
            world.record.lock().held.push((self.number, header.clone()));
        }
        if matches!(self.character, Character::Steady | Character::Frail) {
            self.account(world, &node);
        }
        if let Some(Unavailable::Halted(halt)) = &health.unavailable
            && self.halt.replace(halt.clone()).as_ref() != Some(halt)
        {
            if let Halt::Fault { damaged: true, .. } = halt {
                (self.height, self.sealed) = (0, 0);
            }
            let Self { number: site, had_failing_disk, had_damage, .. } = *self;
            world.count("halts");
            world.record.lock().stops.push(Stop { site, halt: halt.clone(), had_failing_disk, had_damage });
        }
        Some(health)
    }

    /// Records the time of each block that the node has stored since the last look.
    fn account(&mut self, world: &World, node: &Node) {
        for height in self.accounted + 1..=self.height {
            let Some(work) = node.work(height) else { continue };
            let spent = Spent { site: self.number, height, work, excuse: self.excuse(world, height, &work) };
            self.accounted = height;
            match spent.excuse {
                Some(excuse) if spent.time() > world.scenario.params.budget() => world.count(excuse.name()),
                None if !work.sweep.is_zero() => world.count(match world.is_hit(self.number, height) {
                    true => "sweeps timed on validators after a fault",
                    false => "sweeps timed on spared validators",
                }),
                _ => {}
            }
            world.record.lock().spent.push(spent);
        }
    }

    fn excuse(&self, world: &World, height: Height, work: &Work) -> Option<Excuse> {
        let has_one_step = world.record.lock().header(height).is_some_and(|header| header.sweep_steps == 1);
        if height <= self.lost_to {
            Some(Excuse::LostStaging)
        } else {
            (height > self.last_level && has_one_step && work.recovery.is_zero())
                .then_some(Excuse::SingleStep)
        }
    }
}

/// A follower's connection to a validator.
struct Direct {
    world: Arc<World>,
    site: usize,
}

impl Direct {
    async fn call<F>(&self, request: impl FnOnce(Node) -> F) -> Result<F::Output, SourceError>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        self.world.host.sleep(self.world.up_to(2 * self.world.scenario.longest_delay)).await;
        self.world.request(self.site, request).await.ok_or_else(|| SourceError("it is off".to_owned()))
    }
}

impl Source for Direct {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        async move {
            let answer = self.call(async move |node| node.answer(request).await).await?;
            if self.world.scenario.cast[self.site] != Character::Liar {
                return Ok(answer);
            }
            let lie = liars::false_answer(&self.world, encode(&answer));
            Response::decode(&lie).map_err(|error| SourceError(error.to_string()))
        }
        .boxed()
    }

    fn name(&self) -> String {
        format!("node {}", self.site)
    }
}

impl Upstream for Direct {
    fn ready(&self) -> BoxFuture<'_, Result<(), SourceError>> {
        let serving = self.call(async |node| node.serving().map(drop));
        async { serving.await?.map_err(|error| SourceError(error.to_string())) }.boxed()
    }

    fn submit(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Result<Vec<Reply>, SourceError>> {
        self.call(async move |node| node.submit(transactions).await.into_iter().map(Reply::from).collect())
            .boxed()
    }

    fn govern(&self, message: Message) -> BoxFuture<'_, Result<(), SourceError>> {
        self.call(async move |node| drop(node.govern(message).await)).boxed()
    }
}
