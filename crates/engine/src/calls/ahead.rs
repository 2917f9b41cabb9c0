//! Runs a batch's calls ahead of their turn, on all cores.
//!
//! A call is a pure function of its text, its signer, its block and the bodies that it reads. So a run ahead
//! is a [`Guess`]: those bodies, and what came of them. In the call's turn the guess is kept only if the ledger
//! has those very bodies, and otherwise the call runs again. Nothing here can change a result.
//!
//! The hints make guesses right. A call starts once the earlier calls that name any of its items have run,
//! and is given what they left. No thread ever waits: whichever ends a call's last forerunner runs it. Each
//! call runs ahead at most once, so wrong hints cost at most a second run.

use super::{Logic, prepare::Prepared};
use crate::{
    Fault,
    item::SETTINGS,
    ledger::{Ledger, Spot, Write},
};
use bytes::Bytes;
use foldhash::fast::RandomState;
use parking_lot::Mutex;
use rayon::{Scope, prelude::*};
use smallvec::SmallVec;
use std::{
    collections::HashMap,
    sync::{
        OnceLock,
        atomic::{
            AtomicU32, AtomicU64, AtomicUsize,
            Ordering::{AcqRel, Relaxed},
        },
    },
};
use stepwise_vm::{Abort, Block, Instance, Metered, Place, Stop};

/// A round starts no further call once each thread has had this much gas: about 5 ms of ordinary code. So
/// the checks of weight and time, which come in each call's turn, are never far behind.
const ROUND_GAS: u64 = 50_000_000;

/// The calls that a thread takes from the list at a time.
const STRIDE: usize = 16;

/// A thread with more runnable calls than this hands half of them on.
const MAX_BACKLOG: usize = 32;

/// The calls of one batch, and the guesses at them.
pub(super) struct Ahead {
    turns: Vec<Turn>,
    /// The calls that the next round offers, in order.
    offered: Vec<u32>,
}

struct Turn {
    items: Items,
    /// Its forerunners that have not run, and one more until it is offered.
    waits: AtomicU32,
    guess: OnceLock<Guess>,
}

type Items = SmallVec<[Item; 2]>;

/// One of the distinct items that a call names. Naming an entry names its header too.
struct Item {
    spot: Spot,
    /// Which of the call's places names it.
    place: u8,
    /// The calls before and after this one that name it.
    previous: Option<u32>,
    next: Option<u32>,
}

/// What a call did with the bodies that it would probably find.
pub(super) struct Guess {
    /// The slot and body of each item that it names.
    pub read: SmallVec<[(usize, Option<Bytes>); 2]>,
    /// Absent if it needed more than those.
    pub ran: Option<Metered<SmallVec<[Write; 2]>>>,
}

impl Ahead {
    /// Orders `calls`, whose places are all in `ledger`.
    pub fn plan(calls: &[Prepared<'_>], ledger: &Ledger<'_>) -> Self {
        let turn =
            |call| Turn { items: items(call, ledger), waits: AtomicU32::new(1), guess: OnceLock::new() };
        let mut turns: Vec<_> = calls.par_iter().with_min_len(256).map(turn).collect();
        let mut last = HashMap::with_capacity_and_hasher(2 * calls.len(), RandomState::default());
        for (index, call) in calls.iter().enumerate() {
            for position in 0..turns[index].items.len() {
                let Item { spot, place, .. } = turns[index].items[position];
                // Many calls read a setting and few write one, so waiting for each other would cost more.
                if call.places[usize::from(place)].1.account != SETTINGS
                    && let Some((previous, there)) = last.insert(spot.slot, (index as u32, position as u8))
                {
                    turns[previous as usize].items[usize::from(there)].next = Some(index as u32);
                    turns[index].items[position].previous = Some(previous);
                    *turns[index].waits.get_mut() += 1;
                }
            }
        }
        Self { turns, offered: (0..calls.len() as u32).collect() }
    }

    /// The guess at call `index`. Each must be asked for in its turn, when `ledger` has all earlier calls' writes.
    pub fn guess(
        &mut self,
        index: usize,
        calls: &[Prepared<'_>],
        logic: Logic<'_>,
        ledger: &Ledger<'_>,
    ) -> Result<&mut Guess, Fault> {
        if self.turns[index].guess.get_mut().is_none() {
            let threads = rayon::current_num_threads();
            let round = Round {
                ahead: self,
                calls,
                logic,
                ledger,
                first: index as u32,
                most_gas: ROUND_GAS * threads as u64,
                taken: AtomicUsize::new(0),
                gas: AtomicU64::new(0),
                put_off: Mutex::default(),
                fault: OnceLock::new(),
            };
            rayon::scope(|scope| (0..threads).for_each(|_| round.spawn(scope, Vec::new())));
            let Round { put_off, fault, .. } = round;
            fault.into_inner().map_or(Ok(()), Err)?;
            self.offered = put_off.into_inner();
            self.offered.sort_unstable();
        }
        Ok(self.turns[index].guess.get_mut().expect("a round runs the call whose turn it is"))
    }

    /// Frees the guesses, on all cores.
    pub fn free(self) {
        self.turns.into_par_iter().with_min_len(256).for_each(drop);
    }
}

fn items(call: &Prepared<'_>, ledger: &Ledger<'_>) -> Items {
    let mut items = Items::new();
    for (place, (key, Place { entry, .. })) in (0..).zip(&call.places) {
        for spot in ledger.spots(key, entry.as_deref()) {
            if items.iter().all(|item| item.spot != spot) {
                items.push(Item { spot, place, previous: None, next: None });
            }
        }
    }
    items
}

/// Running the offered calls, and those that they free, until the gas is spent.
struct Round<'r> {
    ahead: &'r Ahead,
    calls: &'r [Prepared<'r>],
    logic: Logic<'r>,
    ledger: &'r Ledger<'r>,
    /// The call whose turn it is. The ledger has the writes of those before it.
    first: u32,
    most_gas: u64,
    /// How many of the offered calls threads have taken.
    taken: AtomicUsize,
    gas: AtomicU64,
    put_off: Mutex<Vec<u32>>,
    fault: OnceLock<Fault>,
}

impl Round<'_> {
    fn spawn<'s>(&'s self, scope: &Scope<'s>, runnable: Vec<u32>) {
        scope.spawn(|scope| _ = self.work(scope, runnable).map_err(|fault| self.fault.set(fault)));
    }

    fn work<'s>(&'s self, scope: &Scope<'s>, mut runnable: Vec<u32>) -> Result<(), Fault> {
        let Ahead { turns, offered } = self.ahead;
        let is_freed = |index: &u32| turns[*index as usize].waits.fetch_sub(1, AcqRel) == 1;
        // Gas is added to the round's now and then, since every thread reads that count.
        let (mut instance, mut gas) = (self.logic.runtime.instance()?, 0);
        loop {
            while let Some(index) = runnable.pop() {
                let turn = &turns[index as usize];
                if index != self.first && self.gas.load(Relaxed) >= self.most_gas {
                    turn.waits.store(1, Relaxed);
                    self.put_off.lock().push(index);
                    continue;
                }
                let guess = self.run(&mut instance, index)?;
                gas += guess.ran.as_ref().map_or(stepwise_vm::gas::TRAP, |ran| ran.gas);
                if gas >= ROUND_GAS / 64 {
                    self.gas.fetch_add(std::mem::take(&mut gas), Relaxed);
                }
                turn.guess.get_or_init(|| guess);
                runnable.extend(turn.items.iter().filter_map(|item| item.next).filter(is_freed));
                if runnable.len() > MAX_BACKLOG {
                    self.spawn(scope, runnable.drain(..MAX_BACKLOG / 2).collect());
                }
            }
            let Some(rest) = offered.get(self.taken.fetch_add(STRIDE, Relaxed)..) else { return Ok(()) };
            runnable.extend(rest.iter().take(STRIDE).rev().copied().filter(is_freed));
        }
    }

    fn run(&self, instance: &mut Instance, index: u32) -> Result<Guess, Fault> {
        let (call, items) = (&self.calls[index as usize], &self.ahead.turns[index as usize].items);
        let read = |Item { spot: Spot { slot, .. }, previous, .. }: &Item| {
            let unsettled = previous.filter(|previous| *previous >= self.first);
            let guess = unsettled.and_then(|previous| self.ahead.turns[previous as usize].guess.get());
            (*slot, guess.map_or_else(|| self.ledger.body(*slot), |guess| guess.left_in(*slot)).clone())
        };
        let read: SmallVec<_> = items.iter().map(read).collect();
        if items.iter().any(|item| self.ledger.is_blocked(item.spot.slot)) {
            return Ok(Guess { read, ran: None });
        }
        let mut view = View { call, items, read: &read, block: self.ledger.block };
        let write = |view: &View<'_>, (place, body)| {
            Some(Write::new(items[view.position(&place)?].spot, place, body))
        };
        let ran = match self.logic.execute(instance, call, &mut view) {
            Ok(Metered { gas, result: Ok(writes) }) => {
                let writes = writes.into_iter().map(|written| write(&view, written)).collect::<Option<_>>();
                writes.map(|writes| Metered { gas, result: Ok(writes) })
            }
            Ok(Metered { gas, result: Err(failure) }) => Some(Metered { gas, result: Err(failure) }),
            Err(Stop::Aborted) => None,
            Err(Stop::Fault(fault)) => return Err(fault.into()),
        };
        Ok(Guess { read, ran })
    }
}

impl Guess {
    /// The body that the call leaves in one of the slots that it names.
    fn left_in(&self, slot: usize) -> &Option<Bytes> {
        let writes = self.ran.iter().flat_map(|ran| &ran.result).flatten();
        let mut bodies = (writes.map(|write| (write.spot.slot, &write.body)))
            .chain(self.read.iter().map(|(slot, body)| (*slot, body)));
        bodies.find(|(other, _)| *other == slot).expect("both calls name it").1
    }
}

/// A ledger that has only the items that a call names, and stops the call at any other.
struct View<'v> {
    call: &'v Prepared<'v>,
    items: &'v [Item],
    read: &'v [(usize, Option<Bytes>)],
    block: Block,
}

impl View<'_> {
    fn position(&self, wanted: &Place) -> Option<usize> {
        self.items.iter().position(|item| {
            let (_, Place { account, entry }) = &self.call.places[usize::from(item.place)];
            *account == wanted.account
                && entry.as_ref().filter(|_| item.spot.is_entry) == wanted.entry.as_ref()
        })
    }
}

impl stepwise_vm::Ledger for View<'_> {
    fn get(&mut self, place: &Place) -> Result<Option<Bytes>, Abort> {
        Ok(self.read[self.position(place).ok_or(Abort)?].1.clone())
    }

    fn next_entry(&mut self, _: &str, _: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        Err(Abort)
    }

    fn block(&self) -> Block {
        self.block
    }
}
