//! What the clients, the operators, the liars and the faults share.

use super::{founding::Founding, scan::scanned};
use crate::{
    Character, Final, Record, Scenario,
    cluster::{Cluster, Endpoint},
};
use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};
use stepwise_engine::{Applied, ApplyError, State};
use stepwise_host::Host;
use stepwise_timekeeper::FaultKind;
use stepwise_trust::Recovery;
use stepwise_types::{Block, Epoch, Header, Height, PublicKey, governance::Message};
use tokio::sync::watch;

/// A validator that has lost its seat is stopped once the new roster has made this many blocks.
const HANDOVER_BLOCKS: Height = 3;

pub struct World {
    pub host: Host,
    pub scenario: Scenario,
    pub founding: Founding,
    /// The state after the latest finalized block, on a disk of its own.
    pub latest: watch::Sender<State>,
    /// When that block became final.
    pub last_block: Mutex<Duration>,
    /// A recovery by which operators have given up blocks, until its branch has a block of its own.
    pub accepted_loss: Mutex<Option<Recovery>>,
    pub endpoints: Vec<Endpoint>,
    pub addresses: Vec<String>,
    /// The least height that each machine's process may serve.
    pub least: Mutex<Vec<Height>>,
    /// The spare validators that operators have started.
    pub invited: Mutex<BTreeSet<usize>>,
    /// The former validators that they have started again for a recovery.
    pub recalled: Mutex<BTreeSet<usize>>,
    /// Held while operators vote on a motion.
    pub agenda: tokio::sync::Mutex<()>,
    identities: Vec<PublicKey>,
    /// Whether the faults are over.
    pub is_healed: AtomicBool,
    is_settling: AtomicBool,
    /// How long each machine sits on a block that it has built or executed.
    pub slowness: Mutex<Vec<Duration>>,
    /// The last height at which each machine counts as hit by a fault. It is open until the machine has caught up.
    pub hit_until: Mutex<Vec<Height>>,
    /// How many blocks leaders have built at each height.
    pub proposed: Mutex<BTreeMap<Height, u64>>,
    pub record: Mutex<Record>,
    random: Mutex<ChaCha8Rng>,
    began: Duration,
}

impl World {
    pub fn new(cluster: &Cluster, scenario: Scenario, founding: Founding, random: ChaCha8Rng) -> Self {
        let (host, sites) = (cluster.host().clone(), &cluster.sites);
        let is_late = |site: usize| site >= scenario.founders && scenario.cast[site].is_honest_validator();
        Self {
            latest: watch::Sender::new(founding.state.clone()),
            last_block: Mutex::default(),
            accepted_loss: Mutex::default(),
            endpoints: sites.iter().map(|site| site.endpoint.clone()).collect(),
            addresses: sites.iter().map(|site| site.machine.address().to_string()).collect(),
            least: Mutex::new(vec![0; sites.len()]),
            invited: Mutex::default(),
            recalled: Mutex::default(),
            agenda: tokio::sync::Mutex::default(),
            identities: sites.iter().map(|site| site.identity()).collect(),
            is_healed: AtomicBool::new(false),
            is_settling: AtomicBool::new(false),
            slowness: Mutex::new(vec![Duration::ZERO; scenario.cast.len()]),
            hit_until: Mutex::new(
                (0..sites.len()).map(|site| if is_late(site) { Height::MAX } else { 0 }).collect(),
            ),
            proposed: Mutex::default(),
            record: Mutex::new(Record::new(scenario.clone(), founding.state.clone(), founding.books.clone())),
            random: Mutex::new(random),
            began: host.elapsed(),
            host,
            scenario,
            founding,
        }
    }

    /// The time since the run began.
    pub fn now(&self) -> Duration {
        self.host.elapsed() - self.began
    }

    pub fn block_time(&self) -> Duration {
        self.latest.borrow().params().block_time()
    }

    pub fn latest(&self) -> State {
        self.latest.borrow().clone()
    }

    /// The run's randomness. The guard must be dropped before the next call.
    pub fn random(&self) -> MutexGuard<'_, ChaCha8Rng> {
        self.random.try_lock().expect("a run has one thread")
    }

    pub fn below(&self, limit: usize) -> usize {
        self.random().random_range(0..limit)
    }

    pub fn one_in(&self, count: usize) -> bool {
        self.below(count) == 0
    }

    pub fn pick<T: Copy>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn some_of(&self, count: usize, sites: &[usize]) -> Vec<usize> {
        sites.sample(&mut *self.random(), count).copied().collect()
    }

    pub fn up_to(&self, longest: Duration) -> Duration {
        self.random().random_range(Duration::ZERO..=longest)
    }

    pub fn count(&self, event: &'static str) {
        *self.record.lock().counts.entry(event).or_default() += 1;
    }

    pub fn is_hit(&self, site: usize, height: Height) -> bool {
        height <= self.hit_until.lock()[site]
    }

    /// Waits until the chain's state is as wanted.
    pub async fn wait(&self, holds: impl FnMut(&State) -> bool) {
        drop(self.latest.subscribe().wait_for(holds).await);
    }

    /// Lets some blocks pass before operators make a change. After the faults they have a deadline, and go ahead.
    pub async fn leave_space(&self) {
        let start = self.latest().height() + self.below(self.scenario.spacing_blocks) as u64;
        self.wait(|state| state.height() >= start || self.is_healed.load(Ordering::Relaxed)).await;
    }

    /// Tells the workloads in the background to finish what they have begun.
    pub fn settle(&self) {
        self.is_settling.store(true, Ordering::Relaxed);
    }

    pub fn is_settling(&self) -> bool {
        self.is_settling.load(Ordering::Relaxed)
    }

    pub fn identity(&self, site: usize) -> PublicKey {
        self.identities[site]
    }

    fn members(&self, epoch: &Epoch) -> Vec<usize> {
        let site = |identity| self.identities.iter().position(|other| *other == identity);
        epoch.validators.iter().filter_map(|validator| site(validator.identity)).collect()
    }

    /// The validators of the next block.
    pub fn seated(&self) -> Vec<usize> {
        self.members(self.latest.borrow().epoch())
    }

    pub fn has_had_seat(&self, site: usize) -> bool {
        self.record.lock().states().any(|state| self.members(state.epoch()).contains(&site))
    }

    /// The present roster, with one that has just ended or that is locked in.
    pub fn rosters(&self) -> Vec<Vec<usize>> {
        let (latest, record) = (self.latest(), self.record.lock());
        let earlier = record.state(latest.height().saturating_sub(HANDOVER_BLOCKS)).map(State::epoch);
        let epochs = [earlier, Some(latest.epoch()), latest.system().next_epoch.as_ref()];
        epochs.into_iter().flatten().map(|epoch| self.members(epoch)).collect()
    }

    /// The validators that operators keep running: those of these rosters, and those invited or recalled.
    pub fn validators(&self) -> Vec<usize> {
        let mut sites = BTreeSet::from_iter(self.rosters().concat());
        let mut invited = self.invited.lock();
        invited.retain(|site| !sites.contains(site));
        sites.extend(invited.iter().chain(&*self.recalled.lock()));
        Vec::from_iter(sites)
    }

    /// Every machine that clients know.
    pub fn public(&self) -> Vec<usize> {
        [self.validators(), self.scenario.playing(&[Character::Follower])].concat()
    }

    /// Every machine that runs, unless a fault says otherwise.
    pub fn in_service(&self) -> Vec<usize> {
        [self.public(), self.scenario.playing(&[Character::Twin])].concat()
    }

    /// Whether a block is final, and operators have not given it up.
    pub fn is_kept(&self, header: &Header) -> bool {
        self.record.lock().header(header.height) == Some(header)
            && self.accepted_loss.lock().as_ref().is_none_or(|loss| header.height <= loss.last.height)
    }

    /// Goes back to the parent of a block that replaces some which operators gave up.
    fn follow_loss(&self, header: &Header) {
        let (mut loss, mut record) = (self.accepted_loss.lock(), self.record.lock());
        let is_new = record.header(header.height) != Some(header);
        let may_replace = |loss: &mut Recovery| is_new && header.height > loss.last.height;
        if loss.take_if(may_replace).is_some() && header.height <= record.chain.len() as Height {
            self.latest.send_replace(record.abandon_after(header.height - 1));
            // Every machine may have to go back too.
            let now = self.now();
            record.logs.iter_mut().for_each(|log| log.suffer(FaultKind::DataLoss, now..now));
        }
    }

    /// Notes a block that consensus hands to a machine as final, and runs it if it is new.
    pub fn finalized(&self, site: usize, block: &Block) {
        self.follow_loss(&block.header);
        let (parent, mut record) = (self.latest(), self.record.lock());
        record.held.push((site, block.header.clone()));
        if block.header.height != parent.height() + 1 {
            return;
        }
        match run(&parent, block) {
            Ok((applied, weight_with_next_step)) => {
                let is_disturbed =
                    self.seated().into_iter().any(|site| self.is_hit(site, block.header.height));
                let entry = scanned(&parent, block, applied.receipts, &applied.state);
                record.chain.push(Final { time: self.now(), weight_with_next_step, is_disturbed, ..entry });
                if parent.system().layout != applied.state.system().layout {
                    record.before_earlier_migration = record.before_migration.replace(parent);
                }
                for _ in block
                    .body
                    .governance
                    .iter()
                    .filter(|it| matches!(it, Message::Demand(_) | Message::Urge(_)))
                {
                    *record.counts.entry("demands").or_default() += 1;
                }
                if let calls @ 1.. = block.body.due_calls() {
                    let is_migrating = block.header.migration.phase.is_open();
                    let event =
                        if is_migrating { "scheduled calls in migrations" } else { "scheduled calls" };
                    *record.counts.entry(event).or_default() += calls;
                }
                *self.last_block.lock() = self.now();
                self.latest.send_replace(applied.state);
            }
            Err(error) => record.invalid.push(format!("block {}: {error}", block.header.height)),
        }
    }
}

/// Runs a block, and weighs its sweep with one more step if it could have had one.
fn run(parent: &State, block: &Block) -> Result<(Applied, Option<u64>), ApplyError> {
    let mut draft = parent.draft()?;
    let applied = draft.apply(block)?;
    let can_step = draft.can_step();
    draft.step()?;
    Ok((applied, can_step.then(|| draft.unstaged_weight())))
}
