//! What a run leaves for the checkers.

use crate::{Books, Call, Question, Scenario};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use stepwise_engine::{Rejection, State};
use stepwise_host::sim::SignedVote;
use stepwise_node::{Halt, TransactionStatus};
use stepwise_signer::Place;
use stepwise_timekeeper::{Chain, Charge, Log, Verdict};
use stepwise_trust::Recovery;
use stepwise_types::{Block, Hash, Header, Height, Layout, PublicKey, Receipts, Transaction};

/// How often each kind of fault, lie or event occurred.
pub type Counts = BTreeMap<&'static str, u64>;

/// Everything that was observed in a run. Machines are named by number.
#[derive(Clone)]
pub struct Record {
    /// What the seed chose.
    pub scenario: Scenario,
    /// The state at height 0.
    pub first: State,
    /// The accounts at height 0.
    pub books: Books,
    /// The state before the first block of the last layout.
    pub before_migration: Option<State>,
    /// In a run that goes on to v3, the state before the first block of v2.
    pub before_earlier_migration: Option<State>,
    /// The finalized blocks from height 1, as consensus first delivered them.
    pub chain: Vec<Final>,
    /// The record as it stood each time that operators gave up blocks. This one keeps what came before those.
    pub abandoned: Vec<Record>,
    /// Whether this is one of those, whose workloads need not have ended.
    pub is_abandoned: bool,
    /// The recoveries that operators signed.
    pub drafts: Vec<Draft>,
    /// Each honest validator that called its vote record intact, with a vote to finalize that the record lacked.
    pub denied_votes: Vec<SignedVote>,
    /// Why a finalized block could not be added to `chain`.
    pub invalid: Vec<String>,
    /// Each header that a machine was handed as final, or held as its own.
    pub held: Vec<(usize, Header)>,
    /// What each client's transaction asked for.
    pub calls: BTreeMap<Hash, Call>,
    /// Those of them that are calls of envelopes.
    pub enclosed: BTreeMap<Hash, Transaction>,
    /// What nodes told clients.
    pub answers: Vec<Answer>,
    /// By machine, its faults, and for an honest validator how it stood and what it spent on blocks.
    pub logs: Vec<Log>,
    /// For each proposal, at most how many blocks its leader had yet to store, and how many others of its height came first.
    pub handicaps: BTreeMap<Hash, (u64, u64)>,
    /// The halts.
    pub stops: Vec<Stop>,
    /// Each machine that voted below the height that it had to catch up to, with that height.
    pub early_votes: Vec<(usize, Height)>,
    /// Each vote that was above its validator's mark, with that mark.
    pub unmarked_votes: Vec<(SignedVote, Place)>,
    /// Every write to a witness, in order.
    pub mark_writes: Vec<crate::cluster::MarkWrite>,
    /// The validators that went on running, and left a witness empty that they could reach.
    pub empty_witnesses: Vec<usize>,
    /// Pairs of conflicting votes.
    pub double_votes: Vec<(SignedVote, SignedVote)>,
    /// The Byzantine validators, which alone may vote twice.
    pub excused: Vec<PublicKey>,
    /// What the healed cluster failed to do in time.
    pub stall: Option<String>,
    /// Whether the chain stands still with more than f validators lying or without a vote record.
    pub is_past_bound: bool,
    /// The time from healing to the next finalized block.
    pub resumed_after: Duration,
    /// The faults, lies and events.
    pub counts: Counts,
    /// A digest of every scheduling decision.
    pub fingerprint: String,
}

/// A finalized block, run again on a state that no fault reaches.
#[derive(Clone)]
pub struct Final {
    /// The block.
    pub block: Block,
    /// When it became final.
    pub time: Duration,
    /// The state after it.
    pub state: State,
    /// Its receipts.
    pub receipts: Receipts,
    /// The items of the old layout that a scan finds after it.
    pub old_items: u64,
    /// The accounts whose headers are among them.
    pub old_accounts: BTreeSet<String>,
    /// The layout that it stores.
    pub layout: Layout,
    /// All headers and entries after it.
    pub items: u64,
    /// In a fold, at least this many of the items that it passed count against the ceiling.
    pub passed: u64,
    /// What its sweep would weigh with one more step, if the rules and the ceiling allow one.
    pub weight_with_next_step: Option<u64>,
    /// Whether any validator counted as hit by a fault when it became final.
    pub is_disturbed: bool,
}

/// A node's word to a client, other than a refusal to answer at all.
#[derive(Clone, Debug)]
pub struct Answer {
    /// Who gave it.
    pub site: usize,
    /// When.
    pub time: Duration,
    /// The height that the node served.
    pub height: Height,
    /// The least height that it was entitled to serve.
    pub least: Height,
    /// The content.
    pub said: Said,
}

/// The content of an answer.
#[derive(Clone, Debug)]
pub enum Said {
    /// The result of a read, or why it was rejected for good.
    Read(Question, Result<String, String>),
    /// A read needs an item that waits for a repair. A refusal names no height, so this is the one
    /// at which it was asked.
    Parked(Question, Height),
    /// A read needs a large account that is being converted, and was asked at this height.
    Converting(Question, Height),
    /// What became of a transaction.
    Status(Hash, TransactionStatus),
    /// A transaction was refused for good, by a node that served this height when it was sent.
    Rejected(Hash, Rejection, Height),
}

/// A halt, and what had been done to the machine's disks.
#[derive(Clone, Debug)]
pub struct Stop {
    /// Who halted.
    pub site: usize,
    /// Why.
    pub halt: Halt,
    /// Whether a disk of it was full or failing since the process started.
    pub had_failing_disk: bool,
    /// Whether a stored byte of it has been flipped.
    pub had_damage: bool,
    /// The files in which one was flipped since the process started.
    pub flipped: Vec<String>,
    /// Whether its witness held no mark.
    pub has_empty_witness: bool,
}

/// A recovery that operators signed, and what was true then.
#[derive(Clone, Debug)]
pub struct Draft {
    /// What they signed.
    pub recovery: Recovery,
    /// Whether they were told that final payments may be lost.
    pub admits_loss: bool,
    /// Whether they had accepted a loss since the last block.
    pub follows_loss: bool,
    /// The last block that was final anywhere.
    pub last_final: Header,
}

impl Record {
    pub(crate) fn new(scenario: Scenario, first: State, books: Books) -> Self {
        Self {
            logs: vec![Log::downloading_for(scenario.longest_download()); scenario.cast.len()],
            scenario,
            first,
            books,
            before_migration: None,
            before_earlier_migration: None,
            chain: Vec::new(),
            abandoned: Vec::new(),
            is_abandoned: false,
            drafts: Vec::new(),
            denied_votes: Vec::new(),
            invalid: Vec::new(),
            held: Vec::new(),
            calls: BTreeMap::new(),
            enclosed: BTreeMap::new(),
            answers: Vec::new(),
            handicaps: BTreeMap::new(),
            stops: Vec::new(),
            early_votes: Vec::new(),
            unmarked_votes: Vec::new(),
            mark_writes: Vec::new(),
            empty_witnesses: Vec::new(),
            double_votes: Vec::new(),
            excused: Vec::new(),
            stall: None,
            is_past_bound: false,
            resumed_after: Duration::ZERO,
            counts: Counts::new(),
            fingerprint: String::new(),
        }
    }

    /// Sets the record aside, and keeps of it only what is known up to a height. It gives the state there.
    pub(crate) fn abandon_after(&mut self, height: Height) -> State {
        self.abandoned.push(Self { abandoned: Vec::new(), is_abandoned: true, ..self.clone() });
        *self.counts.entry("final blocks given up").or_default() += self.chain.len() as u64 - height;
        self.chain.truncate(height as usize);
        self.logs.fill(Log::downloading_for(self.scenario.longest_download()));
        self.held.retain(|(_, header)| header.height <= height);
        self.answers.retain(|answer| answer.height <= height);
        while self.before_migration.as_ref().is_some_and(|before| before.height() >= height) {
            self.before_migration = self.before_earlier_migration.take();
        }
        self.state(height).expect("the chain has reached that height").clone()
    }

    pub(crate) fn add_totals(&mut self) {
        let transactions = self.chain.iter().map(|block| block.receipts.len()).sum();
        let paced = self.chain.iter().filter(|block| block.weight_with_next_step.is_some()).count();
        let verdicts = Vec::from_iter(self.verdicts().map(|(_, verdict)| verdict));
        let waits = verdicts.iter().flat_map(|it| &it.blocks).filter(|it| it.charge == Charge::CatchingUp);
        let returns = verdicts.iter().flat_map(|it| &it.absences).filter(|it| it.caught_up.is_some());
        let totals = [
            ("absences", returns.count()),
            ("blocks over the budget by a wait in catching up", waits.count()),
            ("sweeps held by the pace", paced),
            ("blocks", self.chain.len()),
            ("stalls excused as past f", usize::from(self.is_past_bound)),
            ("transactions", transactions),
            ("double votes", self.double_votes.len()),
        ];
        let payments = crate::check::Payments::of(self).ok().filter(|_| !self.enclosed.is_empty());
        let of_payments = payments.map(|payments| payments.counts(self)).into_iter().flatten();
        self.counts.extend(totals.into_iter().chain(of_payments).map(|(name, count)| (name, count as u64)));
    }

    /// The timekeeper's verdict on each honest validator.
    pub fn verdicts(&self) -> impl Iterator<Item = (usize, Verdict)> {
        let chain =
            Chain::new(&self.scenario.params, (1..).zip(self.chain.iter().map(|it| it.time)).collect());
        let chain =
            chain.with_block_times(&self.states().last().unwrap_or(&self.first).system().timing.enacted);
        let honest = (0..self.logs.len()).filter(|&site| self.scenario.cast[site].is_honest_validator());
        honest.map(move |site| (site, stepwise_timekeeper::judge(&chain, &self.logs[site])))
    }

    /// The state at each height, from 0.
    pub fn states(&self) -> impl Iterator<Item = &State> {
        [&self.first].into_iter().chain(self.chain.iter().map(|entry| &entry.state))
    }

    pub(crate) fn state(&self, height: Height) -> Option<&State> {
        self.states().nth(height as usize)
    }

    /// The finalized header at a height.
    pub fn header(&self, height: Height) -> Option<&Header> {
        match height.checked_sub(1) {
            None => Some(self.first.header()),
            Some(index) => self.chain.get(index as usize).map(|entry| &entry.block.header),
        }
    }
}
