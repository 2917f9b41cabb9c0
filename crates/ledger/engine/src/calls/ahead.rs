//! Runs a batch's calls ahead of their turn, on all cores.
//!
//! A call is a pure function of its text, its signer, its block and the bodies that it reads. So a run ahead
//! is a [`Guess`]: the versions of those bodies, and what came of them. In the call's turn the guess is kept only if
//! the ledger has those very versions, and otherwise the call runs again. Nothing here can change a result.
//!
//! The hints make guesses right. A call starts once the earlier calls that name any of its items have run,
//! and is given what they left. No thread ever waits: whichever ends a call's last forerunner runs it. Each
//! call runs ahead at most once, so wrong hints cost at most a second run.
//!
//! The calls on the busiest account form a chain, which no number of cores can shorten. So a thread goes on with the
//! call that has the longest chain behind it, and hands the others to threads that have nothing to do.

use super::{Executor, Logic, prepare::Prepared};
use crate::{
    Fault,
    item::SETTINGS,
    ledger::{Body, Ledger, Spot, Version, Write},
    registers::Effects,
};
use bytes::Bytes;
use parking_lot::Mutex;
use rayon::Scope;
use smallvec::SmallVec;
use std::{
    borrow::Cow,
    cmp::Reverse,
    collections::BinaryHeap,
    sync::{
        OnceLock,
        atomic::{
            AtomicU32, AtomicU64, AtomicUsize,
            Ordering::{AcqRel, Relaxed},
        },
    },
};
use stepwise_state::prefetch;
use stepwise_types::postings::CallPostings;
use stepwise_vm::{Abort, Block, Failure, Metered, PlaceRef, Stop};

/// A round starts no further call once each thread has had this much gas: about 5 ms of ordinary code. So
/// the checks of weight and time, which come in each call's turn, are never far behind.
const ROUND_GAS: u64 = 50_000_000;

/// The calls that a thread takes from the list at a time.
const STRIDE: usize = 16;

/// A thread with more runnable calls than this shares them with one that is idle.
const MAX_BACKLOG: usize = 6;

/// The processor loads this many calls ahead of the one that is being settled.
const AHEAD: usize = 6;

/// The calls of one batch, and the guesses at them.
pub(super) struct Ahead {
    turns: Vec<Turn>,
    guesses: Vec<OnceLock<Guess>>,
    /// The calls that the next round offers, in order.
    offered: Vec<u32>,
    /// The version of the first call's guessed writes. The others follow.
    first_version: Version,
}

struct Turn {
    items: Items,
    /// How many earlier calls it still waits for, plus one until a round has offered it.
    waits: AtomicU32,
    /// The longest run of calls that starts with it, in which each waits for the one before.
    chain: u32,
}

/// For each slot, the last call that named it: the version of its guess, and a position among its items.
/// A block keeps it from batch to batch.
#[derive(Default)]
pub(super) struct LastUses(Vec<(Version, u8)>);

/// Calls that wait for nothing, each after its chain. The earlier of two equals goes first.
type Runnable = BinaryHeap<(u32, Reverse<u32>)>;

type Items = SmallVec<[Item; 2]>;

/// One of the distinct items that a call names. Naming an entry names its header too.
struct Item {
    spot: Spot,
    /// Which of the call's places names it.
    place: u8,
    /// The calls before and after this one that name it.
    previous: Option<Source>,
    next: Option<u32>,
}

/// What a call did with the bodies that it would probably find.
struct Guess {
    /// For each item that it names.
    uses: SmallVec<[Use; 2]>,
    /// Absent if it needed more than those.
    ran: Option<Metered<()>>,
    postings: CallPostings,
    effects: Effects,
}

/// What a call did with one item.
struct Use {
    /// The version that it read.
    read: Version,
    /// The earlier call whose guess has that body, unless the ledger had it.
    source: Option<Source>,
    /// What it wrote, if it did.
    written: Option<Option<Body>>,
}

/// A call, and a position among its items.
type Source = (u32, u8);

/// A guess that holds.
pub(super) struct Right<'g> {
    pub gas: u64,
    pub result: Result<SmallVec<[Write<'g>; 4]>, &'g Failure>,
    pub version: Version,
    pub postings: &'g CallPostings,
    pub effects: &'g Effects,
}

impl Ahead {
    /// Orders `calls`, whose places are all in `ledger`.
    pub fn plan(calls: &[Prepared<'_>], ledger: &mut Ledger<'_>, LastUses(last): &mut LastUses) -> Self {
        let (mut turns, first_version) =
            (Vec::<Turn>::with_capacity(calls.len()), ledger.new_versions(calls.len()));
        last.resize(ledger.slots(), (0, 0));
        for (index, call) in (0..).zip(calls) {
            let (mut items, mut waits) = (Items::new(), 1);
            for (place, (number, id, entry)) in (0..).zip(call.named()) {
                for entry in [None].into_iter().chain(entry.map(Some)) {
                    let spot = ledger.spot(number, entry);
                    if items.iter().any(|item| item.spot == spot) {
                        continue;
                    }
                    // Many calls read a setting and few write one, so waiting for each other would cost more.
                    let is_ordered = id != SETTINGS.as_bytes();
                    let (version, there) = std::mem::replace(
                        &mut last[spot.slot as usize],
                        (first_version + index, items.len() as u8),
                    );
                    let previous = version.checked_sub(first_version).filter(|_| is_ordered).zip(Some(there));
                    if let Some((previous, there)) = previous {
                        turns[previous as usize].items[usize::from(there)].next = Some(index);
                        waits += 1;
                    }
                    items.push(Item { spot, place, previous, next: None });
                }
            }
            turns.push(Turn { items, waits: AtomicU32::new(waits), chain: 0 });
        }
        for index in (0..turns.len()).rev() {
            let later = turns[index].items.iter().filter_map(|item| item.next);
            turns[index].chain = 1 + later.map(|next| turns[next as usize].chain).max().unwrap_or(0);
        }
        let guesses = std::iter::repeat_with(OnceLock::new).take(calls.len()).collect();
        Self { turns, guesses, offered: (0..calls.len() as u32).collect(), first_version }
    }

    /// How many calls it orders.
    pub fn calls(&self) -> usize {
        self.turns.len()
    }

    /// The guess at call `index`, which has been [made](Self::guess), if it holds. Then `ledger` has charged for its items.
    pub fn right<'g>(
        &'g self,
        index: usize,
        call: &'g Prepared<'_>,
        ledger: &mut Ledger<'_>,
    ) -> Option<Right<'g>> {
        if let Some((turn, guess)) = self.turns.get(index + AHEAD).zip(self.guesses.get(index + AHEAD)) {
            turn.items.iter().for_each(|item| ledger.expect(item.spot.slot));
            prefetch(guess);
        }
        let (items, guess) = (&self.turns[index].items, &self.guesses[index]);
        let Guess { uses, ran, postings, effects } =
            guess.get().expect("a round runs the call whose turn it is");
        let Metered { gas, result } = ran.as_ref()?;
        if !items.iter().zip(uses).all(|(item, used)| ledger.version(item.spot.slot) == used.read) {
            return None;
        }
        items.iter().for_each(|item| ledger.charge(item.spot.slot));
        let writes = items.iter().zip(uses).filter_map(|(item, used)| {
            let body = used.written.as_ref()?.as_deref();
            let sub_key = item.spot.is_entry.then(|| item.name(call).1).flatten();
            Some(Write { spot: item.spot, sub_key, body })
        });
        let version = self.first_version + index as Version;
        Some(Right {
            gas: *gas,
            result: result.as_ref().map(|()| writes.collect()),
            version,
            postings,
            effects,
        })
    }

    /// Makes the guess at call `index` unless it is there. Each must be asked for in its turn, when `ledger` has all earlier calls' writes.
    pub fn guess(
        &mut self,
        index: usize,
        calls: &[Prepared<'_>],
        logic: &Logic<'_>,
        ledger: &Ledger<'_>,
    ) -> Result<(), Fault> {
        if self.guesses[index].get_mut().is_none() {
            let threads = rayon::current_num_threads();
            let round = Round {
                ahead: self,
                calls,
                logic,
                ledger,
                first: index as u32,
                most_gas: ROUND_GAS * threads as u64,
                taken: Apart::default(),
                idle: Apart::default(),
                gas: Apart::default(),
                put_off: Mutex::default(),
                fault: OnceLock::new(),
            };
            rayon::scope(|scope| (0..threads).for_each(|_| round.spawn(scope, Runnable::new())));
            let Round { put_off, fault, .. } = round;
            fault.into_inner().map_or(Ok(()), Err)?;
            self.offered = put_off.into_inner();
            self.offered.sort_unstable();
        }
        Ok(())
    }
}

impl Item {
    /// Its account's id, and its sub-key.
    fn name<'c>(&self, call: &'c Prepared<'_>) -> Name<'c> {
        let (id, entry) = call.places.names().nth(self.place.into()).expect("the call names it");
        (id, entry.filter(|_| self.spot.is_entry))
    }
}

/// Running the offered calls, and those that they free, until the gas is spent.
struct Round<'r> {
    ahead: &'r Ahead,
    calls: &'r [Prepared<'r>],
    logic: &'r Logic<'r>,
    ledger: &'r Ledger<'r>,
    /// The call whose turn it is. The ledger has the writes of those before it.
    first: u32,
    most_gas: u64,
    /// How many of the offered calls threads have taken.
    taken: Apart<AtomicUsize>,
    /// How many threads have found no more work.
    idle: Apart<AtomicUsize>,
    gas: Apart<AtomicU64>,
    put_off: Mutex<Vec<u32>>,
    fault: OnceLock<Fault>,
}

/// A counter on cache lines of its own, so that a change of it costs the readers of its neighbours nothing.
#[derive(Default)]
#[repr(align(128))]
struct Apart<T>(T);

impl Round<'_> {
    fn spawn<'s>(&'s self, scope: &Scope<'s>, runnable: Runnable) {
        scope.spawn(|scope| _ = self.work(scope, runnable).map_err(|fault| self.fault.set(fault)));
    }

    fn work<'s>(&'s self, scope: &Scope<'s>, mut runnable: Runnable) -> Result<(), Fault> {
        let Ahead { turns, guesses, offered, .. } = self.ahead;
        // Gas is added to the round's now and then, since every thread reads that count.
        let (mut executor, mut gas) = (self.logic.executor()?, 0);
        loop {
            while let Some((chain, Reverse(index))) = runnable.pop() {
                let turn = &turns[index as usize];
                if index != self.first && self.gas.0.load(Relaxed) >= self.most_gas {
                    turn.waits.store(1, Relaxed);
                    self.put_off.lock().push(index);
                    continue;
                }
                if runnable.len() > MAX_BACKLOG
                    && self.idle.0.try_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok()
                {
                    let mut kept = runnable.into_vec();
                    self.spawn(scope, kept.split_off((kept.len() / 2).saturating_sub(chain as usize)).into());
                    runnable = kept.into();
                }
                let next = || turn.items.iter().filter_map(|item| item.next);
                next().for_each(|next| prefetch(&turns[next as usize]));
                prefetch(&guesses[index as usize]);
                let guess = self.run(&mut executor, index)?;
                gas += guess.ran.as_ref().map_or(stepwise_vm::gas::TRAP, |ran| ran.gas);
                if gas >= ROUND_GAS / 64 {
                    self.gas.0.fetch_add(std::mem::take(&mut gas), Relaxed);
                }
                guesses[index as usize].get_or_init(|| guess);
                next().for_each(|next| self.free(next, &mut runnable));
            }
            let Some(rest) = offered.get(self.taken.0.fetch_add(STRIDE, Relaxed)..) else {
                self.gas.0.fetch_add(gas, Relaxed);
                self.idle.0.fetch_add(1, Relaxed);
                return Ok(());
            };
            rest.iter().take(STRIDE).for_each(|index| prefetch(&turns[*index as usize]));
            rest.iter().take(STRIDE).for_each(|index| self.free(*index, &mut runnable));
        }
    }

    /// Ends one of a call's waits. After the last it is runnable.
    #[inline]
    fn free(&self, index: u32, runnable: &mut Runnable) {
        let Turn { items, waits, chain } = &self.ahead.turns[index as usize];
        if waits.fetch_sub(1, AcqRel) == 1 {
            prefetch(&self.calls[index as usize]);
            items.iter().for_each(|item| self.ledger.expect(item.spot.slot));
            runnable.push((*chain, Reverse(index)));
        }
    }

    fn run(&self, executor: &mut Executor<'_>, index: u32) -> Result<Guess, Fault> {
        let (call, items) = (&self.calls[index as usize], &self.ahead.turns[index as usize].items);
        prefetch(call.call);
        let mut uses: SmallVec<[Use; 2]> = items.iter().map(|item| self.start(item)).collect();
        if items.iter().any(|item| self.ledger.is_blocked(item.spot.slot)) {
            return Ok(Guess {
                uses,
                ran: None,
                postings: CallPostings::default(),
                effects: Effects::default(),
            });
        }
        let seen = |(item, used): (&Item, &Use)| {
            let guessed = used.source.and_then(|source| self.used(source).written.as_ref());
            (item.name(call), guessed.map_or_else(|| self.ledger.body(item.spot.slot), Option::as_deref))
        };
        let mut view = View { items: items.iter().zip(&uses).map(seen).collect(), block: self.ledger.block };
        let (mut postings, mut effects) = Default::default();
        let ran = match executor.execute(call, &mut view, &mut effects) {
            Ok(Metered { gas, result }) => {
                postings = call.postings(&result);
                let mut writes = result.iter().flat_map(|writes| writes.iter());
                let is_named = writes.all(|(place, body)| {
                    let position = view.position(place);
                    position.map(|at| uses[at].written = Some(body.map(Body::from_slice))).is_some()
                });
                drop(writes);
                is_named.then_some(Metered { gas, result: result.map(drop) })
            }
            Err(Stop::Aborted) => None,
            Err(Stop::Fault(fault)) => return Err(fault.into()),
        };
        Ok(Guess { uses, ran, postings, effects })
    }

    /// The item as the earlier calls will probably leave it.
    fn start(&self, item: &Item) -> Use {
        let unsettled = item.previous.filter(|(previous, _)| *previous >= self.first);
        let source = unsettled.and_then(|previous| {
            let Use { source, written, .. } = self.used(previous);
            if written.is_some() { Some(previous) } else { source.filter(|(call, _)| *call >= self.first) }
        });
        let guessed = |(call, _)| self.ahead.first_version + call;
        Use {
            read: source.map_or_else(|| self.ledger.version(item.spot.slot), guessed),
            source,
            written: None,
        }
    }

    fn used(&self, (call, position): Source) -> &Use {
        let guess = self.ahead.guesses[call as usize].get().expect("a call starts after its forerunners");
        &guess.uses[usize::from(position)]
    }
}

/// An account's id and a sub-key.
type Name<'n> = (&'n [u8], Option<&'n [u8]>);

/// An item's name and body.
type Seen<'v> = (Name<'v>, Option<&'v [u8]>);

/// A ledger that has only the items that a call names, and stops the call at any other.
struct View<'v> {
    items: SmallVec<[Seen<'v>; 4]>,
    block: Block,
}

impl View<'_> {
    fn position(&self, wanted: PlaceRef<'_>) -> Option<usize> {
        self.items.iter().position(|(name, _)| *name == (wanted.account.as_bytes(), wanted.entry))
    }
}

impl stepwise_vm::Ledger for View<'_> {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        Ok(self.items[self.position(place).ok_or(Abort)?].1.map(Cow::Borrowed))
    }

    fn next_entry(&mut self, _: &str, _: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        Err(Abort)
    }

    fn block(&self) -> Block {
        self.block
    }
}
