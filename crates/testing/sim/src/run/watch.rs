//! What is known of one machine of a seeded run: what it holds, what it has lost, and what it may still do.

use super::{Run, World};
use crate::{
    Character, Stop,
    cluster::{Backup, Folders, Site},
    faults::Effect,
};
use std::{sync::Arc, time::Duration};
use stepwise_host::{
    Task,
    sim::{Choice, SignedVote},
};
use stepwise_node::{Halt, Health, Node, Unavailable, Wait};
use stepwise_signer::{Mark, Past, Place};
use stepwise_state::Disk;
use stepwise_timekeeper::{FaultKind, Standing};
use stepwise_types::{Hash, Height};

/// A node with more panics in a row would discard a sound vote record, and so be one more than f.
const MOST_UNDAMAGED_PANICS: u32 = 3;

/// A validator is whole again after voting for so many blocks.
const BLOCKS_TO_MEND: Height = 2;

/// An idle validator reads its witness once a second.
const NOTICE_TIME: Duration = Duration::from_secs(3);

/// The file that marks a node's disks as holding no state.
pub const INSTALLING: &str = "installing";

/// An image of a machine's disks, with the chain's height when it was taken.
#[derive(Clone)]
pub struct Image {
    backup: Arc<Backup>,
    height: Height,
}

/// A machine on which a validator has run.
pub struct LeftHome {
    image: Image,
    pub memory: Option<Mark>,
    pub fingerprint: Hash,
    home_votes: Option<usize>,
    was_impaired: bool,
}

impl LeftHome {
    /// Its own disks, and no copy.
    pub fn folders(&self) -> Folders {
        self.image.backup.folders.clone()
    }
}

pub struct Watch {
    pub number: usize,
    pub character: Character,
    /// Its condition at the last look.
    pub health: Option<Health>,
    /// The images of its disks, from the oldest.
    images: Vec<Image>,
    pub left_homes: Vec<LeftHome>,
    /// The last command that an operator started on it.
    pub(super) command: Option<Task<()>>,
    /// Whether it has lost its mark or data, and has not voted since.
    pub is_impaired: bool,
    /// The chain's height at this process's first vote since it started or was impaired.
    voting_from: Option<Height>,
    /// When it must have stopped voting, if its witness is empty.
    notice_by: Duration,
    /// How many votes its key has cast, and how many it had when this home last cast one. A restored home has cast none.
    votes: usize,
    home_votes: Option<usize>,
    /// Whether a disk is full or failing now, and whether one has been since the process started.
    pub has_failing_disk: bool,
    pub had_failing_disk: bool,
    pub had_damage: bool,
    /// The files in which a byte was flipped since the process started.
    pub flipped: Vec<String>,
    /// The staged files in which one was flipped, and that it has not halted for.
    pub rotten: std::collections::BTreeSet<String>,
    pub had_damaged_votes: bool,
    /// Whether this process has said that its vote record is damaged.
    has_found_damaged_votes: bool,
    /// Whether this process has had failing or damaged consensus storage, on which the library panics.
    pub may_panic: bool,
    /// The highest block that it is known to hold durably, and the highest sealed one that it has ever held.
    pub height: Height,
    pub sealed: Height,
    pub has_voted: bool,
    /// The height that this process must reach before it votes.
    catching_up_to: Option<Height>,
    /// The last block whose time this process has reported.
    pub(super) accounted: Height,
    pub(super) standing: Option<Standing>,
    /// How many of its key's votes were for a block.
    pub(super) backings: usize,
    halt: Option<Halt>,
    /// The processes in a row that a panic has ended.
    panics: u32,
}

impl Run {
    /// Ends the process. What it wrote without syncing stays in the page cache.
    pub async fn kill(&mut self, number: usize) {
        self.observe(number);
        self.note_fault(number, FaultKind::Outage);
        self.watches[number].health = None;
        self.cluster.kill(number).await;
        self.observe(number);
        self.world.hit_until.lock()[number] = Height::MAX;
        let watch = &mut self.watches[number];
        (watch.halt, watch.panics, watch.accounted, watch.voting_from) = (None, 0, 0, None);
        watch.check_mark(&self.cluster.sites[number]);
    }

    /// Ends the process, and loses the machine's memory and some of what it had not synced.
    pub async fn cut_power(&mut self, number: usize) {
        self.kill(number).await;
        self.cluster.crash(number).await;
        self.erase_memory(number);
    }

    pub fn erase_memory(&mut self, number: usize) {
        self.cluster.sites[number].memory.set(None);
        self.watches[number].check_mark(&self.cluster.sites[number]);
        self.forget_word(number);
    }

    /// Whether the process has ended by itself, to be started again.
    pub(super) async fn reap(&mut self, number: usize) -> bool {
        let site = &self.cluster.sites[number];
        let has_panicked = site.endpoint.node().is_some() && !site.machine.is_running();
        if !has_panicked && !site.endpoint.has_ended() {
            return false;
        }
        let in_a_row = self.watches[number].panics + 1;
        self.kill(number).await;
        if has_panicked {
            self.world.count("stops of consensus");
            let watch = &mut self.watches[number];
            watch.panics =
                if watch.had_damaged_votes { in_a_row } else { in_a_row.min(MOST_UNDAMAGED_PANICS) };
            if watch.had_damaged_votes {
                watch.lose_votes();
            }
        }
        true
    }

    /// The last block on a machine's disks, if they hold a whole state.
    pub fn stored_height(&self, number: usize) -> Option<Height> {
        let folders = &self.cluster.sites[number].folders;
        folders.disks().last_height().filter(|_| folders.history.read(INSTALLING).is_err())
    }

    fn image(&self, number: usize) -> Image {
        Image { backup: Arc::new(self.cluster.back_up(number)), height: self.world.latest.borrow().height() }
    }

    pub fn take_image(&mut self, number: usize) {
        let image = self.image(number);
        self.watches[number].images.push(image);
    }

    /// Replaces all its disks, while it is off.
    pub fn restore(&mut self, number: usize, backup: &Backup) {
        self.note_fault(number, FaultKind::DataLoss);
        self.cluster.sites[number].restore(backup);
        self.watches[number].height = 0;
        self.watches[number].lose_votes();
        self.forget_word(number);
    }

    /// Restores the latest image of its disks, or any.
    pub fn roll_back(&mut self, number: usize, to_latest: bool) {
        let images = &self.watches[number].images;
        let image = images[if to_latest { images.len() - 1 } else { self.world.below(images.len()) }].clone();
        tracing::info!(site = number, height = image.height, "RESTORED AN IMAGE");
        self.world.count("images restored");
        self.restore(number, &image.backup);
    }

    /// The machine of a validator that is off, as it is now.
    pub fn present_home(&self, number: usize) -> LeftHome {
        let (memory, home_votes) = (self.cluster.sites[number].memory.get(), self.watches[number].home_votes);
        LeftHome {
            image: self.image(number),
            memory,
            fingerprint: self.cluster.sites[number].fingerprint,
            home_votes,
            was_impaired: self.watches[number].is_impaired,
        }
    }

    pub fn return_to(&mut self, number: usize, home: LeftHome) {
        self.restore(number, &home.image.backup);
        self.cluster.sites[number].memory.set(home.memory);
        self.cluster.sites[number].fingerprint = home.fingerprint;
        let (site, watch) = (&self.cluster.sites[number], &mut self.watches[number]);
        watch.home_votes = home.home_votes;
        // A mark in that machine's memory may have been superseded, even if the key has not voted since.
        watch.is_impaired = home.was_impaired || !watch.has_latest_home() || site.remote_witness.is_none();
    }

    /// Records what has changed in a node's condition.
    pub(super) fn observe(&mut self, number: usize) {
        let (world, watch) = (&self.world, &mut self.watches[number]);
        watch.health = world.endpoints[number]
            .node()
            .and_then(|node| watch.observe(world, &self.cluster.sites[number], &node));
        let votes = self.cluster.sim.count_votes(&world.identity(number));
        let has_voted = votes > watch.votes && watch.character.is_honest_validator();
        watch.count_votes(world, votes);
        watch.check_mark(&self.cluster.sites[number]);
        if has_voted {
            world.record.lock().unmarked_votes.extend(self.unmarked_vote(number));
            let mut writes = self.cluster.mark_writes.lock();
            if let Some(latest) = writes.iter_mut().rfind(|it| it.owner == world.identity(number)) {
                latest.has_voted = true;
            }
        }
        if self.watches[number].character.is_honest_validator() {
            self.note_standing(number, has_voted);
            self.watch_empty_witness(number);
        }
    }

    fn watch_empty_witness(&mut self, number: usize) {
        let is_hindered = self.is_under(Effect::Paused(number)) || self.is_under(Effect::WitnessDown(number));
        let (site, watch, now) = (&self.cluster.sites[number], &mut self.watches[number], self.world.now());
        let is_voting = watch.health.as_ref().is_some_and(|it| it.voting) && site.machine.is_running();
        if is_hindered || !is_voting || site.witness().get().is_some() {
            watch.notice_by = now + NOTICE_TIME;
        } else if now > watch.notice_by {
            self.world.record.lock().empty_witnesses.push(number);
        }
    }

    fn unmarked_vote(&self, number: usize) -> Option<(SignedVote, Place)> {
        let site = &self.cluster.sites[number];
        let Past::In(place) = site.witness().get()?.past else { return None };
        let epochs = site.endpoint.node()?.epochs().ok()?;
        let committee = Some(&epochs.latest().committee).filter(|committee| committee.id() == place.term)?;
        let is_above = |vote: &SignedVote| {
            let marked = if let Choice::Finalize(_) = vote.choice { place.finalized } else { place.voted };
            vote.term == place.term && vote.view > committee.chain_view(marked.max(place.floor))
        };
        Some((self.cluster.sim.votes_of(&site.identity()).into_iter().find(is_above)?, place))
    }
}

impl Watch {
    pub fn new(world: &World, number: usize, site: &Site) -> Self {
        Self {
            number,
            character: world.scenario.cast[number],
            health: None,
            images: vec![Image { backup: Arc::new(site.backup()), height: 0 }],
            left_homes: Vec::new(),
            command: None,
            is_impaired: false,
            voting_from: None,
            notice_by: NOTICE_TIME,
            votes: 0,
            home_votes: Some(0),
            has_failing_disk: false,
            had_failing_disk: false,
            had_damage: false,
            flipped: Vec::new(),
            rotten: Default::default(),
            had_damaged_votes: false,
            has_found_damaged_votes: false,
            may_panic: false,
            height: 0,
            sealed: 0,
            has_voted: false,
            catching_up_to: None,
            backings: 0,
            standing: None,
            accounted: 0,
            halt: None,
            panics: 0,
        }
    }

    /// Prepares for a process that must not vote below `least`.
    pub fn before_start(&mut self, site: &mut Site, least: Height) {
        self.flipped.clear();
        self.has_found_damaged_votes = false;
        self.may_panic = self.had_damaged_votes || self.may_panic && self.has_failing_disk;
        site.machine.allow_panics(self.may_panic);
        site.failed_runs = self.panics;
        self.had_failing_disk = self.has_failing_disk;
        self.catching_up_to = self.character.is_honest_validator().then_some(least);
    }

    pub fn is_halted(&self) -> bool {
        self.halt.is_some()
    }

    /// Whether its damaged consensus storage has ended the last process or was found by this one, which has not voted yet.
    pub fn is_kept_out_by_damaged_votes(&self) -> bool {
        self.had_damaged_votes
            && (self.panics > 0 || self.has_found_damaged_votes)
            && self.voting_from.is_none()
    }

    /// Whether it has halted because it found its data damaged.
    pub fn has_found_damage(&self) -> bool {
        matches!(self.halt, Some(Halt::Fault { damaged: true, .. }))
    }

    /// Whether it is one of the f that a chain can do without.
    pub fn counts_as_faulty(&self) -> bool {
        self.is_impaired || self.character == Character::Liar
    }

    /// The same, if it found all the damage that it has had.
    pub fn may_be_faulty(&self) -> bool {
        self.counts_as_faulty() || self.had_damage || self.had_damaged_votes
    }

    /// Whether this home cast its key's last vote, and has not been restored or damaged since.
    pub fn has_latest_home(&self) -> bool {
        self.home_votes == Some(self.votes)
    }

    pub fn impair(&mut self) {
        (self.is_impaired, self.voting_from) = (true, None);
    }

    /// Notes that its vote record is no longer whole.
    pub fn lose_votes(&mut self) {
        self.home_votes = None;
        self.impair();
    }

    /// Lowers what it must hold, and deletes the copies of its disks that may hold more.
    pub fn give_up_blocks_after(&mut self, base: Height) {
        (self.height, self.sealed) = (self.height.min(base), self.sealed.min(base));
        self.catching_up_to = self.catching_up_to.map(|least| least.min(base));
        self.images.retain(|image| image.height <= base);
        self.left_homes.retain(|home| home.image.height <= base);
    }

    fn check_mark(&mut self, site: &Site) {
        if !self.is_impaired && !site.has_mark() {
            self.impair();
        }
    }

    fn count_votes(&mut self, world: &World, votes: usize) {
        let shown = self.health.as_ref().and_then(|health| Some(health.header.as_ref()?.height));
        self.catching_up_to.take_if(|least| shown >= Some(*least));
        if std::mem::replace(&mut self.votes, votes) == votes {
            return;
        }
        self.home_votes = Some(votes);
        let Some(health) = &self.health else { return };
        world.record.lock().early_votes.extend(self.catching_up_to.take().map(|least| (self.number, least)));
        let from = *self.voting_from.get_or_insert(world.latest.borrow().height());
        if health.voting && self.height >= from + BLOCKS_TO_MEND {
            self.is_impaired = false;
        }
    }

    fn observe(&mut self, world: &World, site: &Site, node: &Node) -> Option<Health> {
        let health = node.health();
        self.has_voted |= health.voting;
        if self.had_damaged_votes
            && matches!(health.unavailable, Some(Unavailable::Waiting(Wait::Damaged, _)))
        {
            self.has_found_damaged_votes = true;
            self.lose_votes();
        }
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
                self.sealed = self.sealed.max(header.height);
            }
            self.height = header.height;
            world.record.lock().held.push((self.number, header.clone()));
        }
        if let Some(Unavailable::Halted(halt)) = &health.unavailable
            && self.halt.replace(halt.clone()).as_ref() != Some(halt)
        {
            if let Halt::Fault { damaged: true, .. } = halt {
                self.height = 0;
                self.impair();
            }
            let Self { number, had_failing_disk, had_damage, .. } = *self;
            world.count("halts");
            let is_cause =
                |file: &String| matches!(halt, Halt::Fault { reason, .. } if reason.contains(file));
            let rotten = Vec::from_iter(self.rotten.extract_if(.., is_cause));
            world.record.lock().stops.push(Stop {
                site: number,
                halt: halt.clone(),
                had_failing_disk,
                had_damage,
                flipped: [self.flipped.clone(), rotten].concat(),
                has_empty_witness: !site.has_mark(),
            });
        }
        Some(health)
    }
}
