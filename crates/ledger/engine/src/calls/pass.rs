//! Runs calls on all cores, in one pass.
//!
//! Each call gets its *turn* at the accounts that it names once the earlier calls that name them have run. So it finds
//! there just what it would if calls ran one by one, and writes in place. The [`Tally`] follows close behind.
//!
//! No thread waits for a turn, so one that the kernel puts aside holds up only the calls that depend on its own.
//! Whoever ends a call's last forerunner runs that call, or marks it as ready for any thread.
//!
//! The pass ends before the first call that needs an account which it has not named, or that cannot enter the block as
//! it ran. That call and any later ones are undone.

use super::{
    Call, Gate, Logic, Tally,
    logic::{Done, Executor, Wanted},
};
use crate::{
    Fault,
    ledger::{Ledger, Sharing, Turn, View},
    registers::Books,
};
use parking_lot::Mutex;
use rayon::Scope;
use smallvec::SmallVec;
use std::collections::BTreeSet;
use std::sync::{
    OnceLock,
    atomic::{
        AtomicU16, AtomicU32, AtomicUsize,
        Ordering::{AcqRel, Acquire, Relaxed, Release},
    },
};
use stepwise_state::prefetch;

/// The calls of which a thread takes the ready ones at a time.
const GROUP: usize = u16::BITS as usize;

/// A thread itself goes on with a call that it has freed if that is at most so many further. The busiest accounts then
/// stay in its cache, and their calls, which no number of cores can run faster, wait for nothing else.
const NEAR: usize = 128;

/// A thread brings the tally up to date after so much gas, which is some 40 transfers or one dear call. So the checks
/// of weight and time are never far behind.
const GAS_BETWEEN_TALLIES: u64 = 1_000_000;

/// What a call counts for that besides its own gas.
const CALL_GAS: u64 = 10_000;

/// A thread that has found no more work is started again for this many ready calls.
const CALLS_PER_START: usize = 6;

/// The processor loads this many calls ahead of the tally.
const AHEAD: usize = 4;

/// For each account, one more than the latest call that names it, counted over all the passes of a block.
#[derive(Default)]
struct Latest {
    calls: Vec<u32>,
    counted: u32,
}

/// How far a pass has come.
pub(super) struct Passed {
    /// The calls that have entered the block or were left out.
    pub ended: usize,
    /// Whether the gate wants more.
    pub goes_on: bool,
}

/// One call's place among the others.
#[derive(Default)]
struct Links {
    /// The accounts at which it does not have its turn yet.
    waits: AtomicU32,
    /// The next call at each of its accounts.
    next: SmallVec<[u32; 4]>,
}

struct Pass<'p> {
    calls: &'p [Call<'p>],
    logic: &'p Logic<'p>,
    wanted: Wanted<'p>,
    sharing: &'p Sharing<'p>,
    unmet: &'p BTreeSet<Vec<u8>>,
    links: Vec<Links>,
    /// A bit for each call that has all its turns, and that no thread has taken.
    ready: Vec<AtomicU16>,
    /// Each call that has run, until the tally takes it.
    done: &'p [Mutex<Option<Done>>],
    /// No call from this one on is started.
    end: Apart<AtomicUsize>,
    /// All calls before this one are tallied.
    tallied: Apart<AtomicUsize>,
    /// How many threads have found no more work.
    idle: Apart<AtomicUsize>,
    clerk: Apart<Mutex<Clerk<'p>>>,
    fault: OnceLock<Fault>,
}

/// What takes the calls in order. Any thread may act for it.
struct Clerk<'p> {
    tally: &'p mut Tally,
    books: &'p mut Books,
    gate: &'p mut dyn Gate,
    passed: Passed,
}

/// A value on cache lines of its own, so that a change of it costs the readers of its neighbours nothing.
#[derive(Default)]
#[repr(align(128))]
struct Apart<T>(T);

/// What a block keeps from one pass to the next.
#[derive(Default)]
pub(super) struct Passes {
    latest: Latest,
    /// All are empty between passes.
    done: Vec<Mutex<Option<Done>>>,
    /// The cells of the calls that have run alone and failed for a guard. A member at its limit mostly stays there, so
    /// a pass withholds the writes of a call that guards one, and need not end at it.
    unmet: BTreeSet<Vec<u8>>,
}

impl Passes {
    /// Learns from a call that has run alone.
    pub fn note_guards(&mut self, done: &Done) {
        for cell in done.effects.guarded() {
            _ = if done.is_withheld { self.unmet.insert(cell.to_vec()) } else { self.unmet.remove(cell) };
        }
    }

    /// Runs loaded `calls`, as far as one pass gets.
    pub fn run(
        &mut self,
        calls: &[Call<'_>],
        (logic, wanted): (&Logic<'_>, Wanted<'_>),
        (ledger, tally): (&mut Ledger<'_>, &mut Tally),
        gate: &mut dyn Gate,
    ) -> Result<Passed, Fault> {
        let (links, ready) = self.latest.plan(calls, ledger.reach.len());
        self.done.resize_with(self.done.len().max(calls.len()), Mutex::default);
        let passed = ledger.sharing(|sharing, books| {
            let clerk = Clerk { tally, books, gate, passed: Passed { ended: 0, goes_on: true } };
            let pass = Pass {
                calls,
                logic,
                wanted,
                sharing,
                unmet: &self.unmet,
                links,
                ready,
                done: &self.done,
                end: Apart(calls.len().into()),
                tallied: Apart::default(),
                idle: Apart::default(),
                clerk: Apart(clerk.into()),
                fault: OnceLock::new(),
            };
            rayon::scope(|scope| (0..rayon::current_num_threads()).for_each(|_| pass.spawn(scope)));
            if pass.fault.get().is_none() {
                pass.tally()?;
            }
            pass.fault.into_inner().map_or(Ok(pass.clerk.0.into_inner().passed), Err)
        })?;
        for done in self.done[passed.ended..calls.len()].iter_mut().rev() {
            done.get_mut().take().into_iter().for_each(|mut done| done.trail.undo(&mut ledger.reach));
        }
        Ok(passed)
    }
}

impl Latest {
    /// Gives each call its turns, and marks those that have them all from the start.
    fn plan(&mut self, calls: &[Call<'_>], accounts: usize) -> (Vec<Links>, Vec<AtomicU16>) {
        let (mut links, mut ready) =
            (Vec::<Links>::with_capacity(calls.len()), vec![0; calls.len().div_ceil(GROUP)]);
        let first = self.counted + 1;
        self.calls.resize(accounts, 0);
        for (index, call) in calls.iter().enumerate() {
            let mut waits = 0;
            self.counted += 1;
            for account in &call.accounts {
                let latest = std::mem::replace(&mut self.calls[*account as usize], self.counted);
                if let Some(forerunner) = latest.checked_sub(first) {
                    links[forerunner as usize].next.push(index as u32);
                    waits += 1;
                }
            }
            ready[index / GROUP] |= u16::from(waits == 0 && call.is_expected) << (index % GROUP);
            links.push(Links { waits: waits.into(), next: SmallVec::new() });
        }
        (links, ready.into_iter().map(AtomicU16::new).collect())
    }
}

impl Pass<'_> {
    fn spawn<'s>(&'s self, scope: &Scope<'s>) {
        scope.spawn(|scope| {
            if let Err(fault) = self.work(scope) {
                self.end.0.store(0, Relaxed);
                self.fault.get_or_init(|| fault);
            }
        });
    }

    /// Runs ready calls, the earliest first, until there is none. So none that a thread marks itself is ever left over.
    fn work<'s>(&'s self, scope: &Scope<'s>) -> Result<(), Fault> {
        let (mut executor, mut view) = (self.logic.executor()?, self.sharing.view());
        let (mut gas, mut marked) = (0, 0);
        while let Some((group, mut bits)) = self.take() {
            let mut freed = None;
            while gas < GAS_BETWEEN_TALLIES
                && let Some(index) = freed.take().or_else(|| take_first(group, &mut bits))
            {
                first(group, bits).into_iter().for_each(|next| self.expect(next));
                let Some(used) = self.run(index, &mut executor, &mut view)? else { continue };
                gas += CALL_GAS + used;
                for next in self.links[index].next.iter().map(|next| *next as usize) {
                    if self.links[next].waits.fetch_sub(1, AcqRel) > 1 {
                        continue;
                    }
                    if freed.is_none() && next <= index + NEAR {
                        self.expect(next);
                        freed = Some(next);
                    } else {
                        self.mark(next);
                        marked += 1;
                    }
                }
                if marked >= CALLS_PER_START {
                    marked = 0;
                    if self.idle.0.try_update(Relaxed, Relaxed, |idle| idle.checked_sub(1)).is_ok() {
                        self.spawn(scope);
                    }
                }
            }
            if gas >= GAS_BETWEEN_TALLIES {
                // These go back, since the tally may be waiting for an earlier call that nobody has taken.
                freed.into_iter().for_each(|index| self.mark(index));
                self.ready[group].fetch_or(bits, Release);
                (gas, marked) = (0, marked + bits.count_ones() as usize);
                self.tally()?;
            }
        }
        self.idle.0.fetch_add(1, Relaxed);
        Ok(())
    }

    /// Takes the ready calls of the earliest group that has any.
    #[inline]
    fn take(&self) -> Option<(usize, u16)> {
        let mut groups = self.tallied.0.load(Relaxed) / GROUP..self.end.0.load(Relaxed).div_ceil(GROUP);
        let taken = |group: usize| {
            let bits =
                if self.ready[group].load(Relaxed) == 0 { 0 } else { self.ready[group].swap(0, Acquire) };
            (bits != 0).then_some((group, bits))
        };
        let (group, bits) = groups.find_map(taken)?;
        let mut left = bits;
        while let Some(index) = take_first(group, &mut left) {
            prefetch(&self.calls[index]);
            prefetch(&self.links[index]);
        }
        Some((group, bits))
    }

    #[inline]
    fn mark(&self, index: usize) {
        self.ready[index / GROUP].fetch_or(1 << (index % GROUP), Release);
    }

    /// Has the processor start loading what a call needs.
    #[inline]
    fn expect(&self, index: usize) {
        self.sharing.expect(&self.calls[index].accounts);
        prefetch(self.calls[index].text);
    }

    /// Runs a call that has its turns, and gives its gas, unless the pass ends before it.
    #[inline]
    fn run<'v>(
        &self,
        index: usize,
        executor: &mut Executor<'_>,
        view: &mut View<'v, Turn<'v>>,
    ) -> Result<Option<u64>, Fault> {
        if index >= self.end.0.load(Relaxed) {
            return Ok(None);
        }
        prefetch(&self.done[index]);
        for next in self.links[index].next.iter().map(|next| *next as usize) {
            prefetch(&self.links[next]);
            (next <= index + NEAR).then(|| prefetch(&self.calls[next]));
        }
        let call = &self.calls[index];
        view.reach.begin(&call.accounts);
        let mut done = executor.run(call, view, self.wanted)?;
        if let Some(done) = done.as_mut().filter(|done| !self.unmet.is_empty() && done.has_succeeded())
            && done.effects.guarded().any(|cell| self.unmet.contains(cell))
        {
            done.withhold(&mut view.reach);
        }
        view.reach.end();
        let gas = done.as_ref().map(|done| done.trail.usage.gas);
        match done {
            Some(_) => *self.done[index].lock() = done,
            None => _ = self.end.0.fetch_min(index, Relaxed),
        }
        Ok(gas)
    }

    /// Tallies the calls that have run in a row, unless another thread is doing that.
    fn tally(&self) -> Result<(), Fault> {
        let Some(mut clerk) = self.clerk.0.try_lock() else { return Ok(()) };
        let Clerk { tally, books, gate, passed: Passed { ended, goes_on } } = &mut *clerk;
        while *ended < self.end.0.load(Relaxed) {
            self.done.get(*ended + AHEAD).inspect(|later| prefetch(*later));
            let (call, mut done) = (&self.calls[*ended], self.done[*ended].lock());
            let ran = match (gate.admits(tally), done.as_mut()) {
                (false, _) if !call.is_expected => Some(None),
                (true, Some(done)) => {
                    tally.enter(call, done, (books, self.sharing.stored.tree))?.ok().map(Some)
                }
                (true, None) if call.is_expected => break,
                _ => None,
            };
            if let Some(ran) = ran {
                (*done, *ended) = (None, *ended + 1);
                *goes_on = gate.ended(ran, tally);
                if *goes_on {
                    continue;
                }
            }
            self.end.0.store(0, Relaxed);
        }
        self.tallied.0.store(*ended, Relaxed);
        Ok(())
    }
}

/// The first of a group's calls that have these bits.
#[inline]
fn first(group: usize, bits: u16) -> Option<usize> {
    (bits != 0).then(|| group * GROUP + bits.trailing_zeros() as usize)
}

#[inline]
fn take_first(group: usize, bits: &mut u16) -> Option<usize> {
    first(group, *bits).inspect(|_| *bits &= *bits - 1)
}
