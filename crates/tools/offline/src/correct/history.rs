//! What calls and corrections have done to the records since H. Only the blocks tell: a record that a call has
//! rewritten may have the bytes that the conversion gave it.

use super::{
    calls::{Bytes, Record},
    effects::Effects,
    reads_marks,
};
use crate::{
    Error, Findings,
    compare::description_of,
    folder::Folder,
    meter::Meter,
    migrate::reference::{self, Spill},
    remote::{Remote, Unusable},
};
use std::collections::{HashMap, HashSet};
use stepwise_chain::Snapshot;
use stepwise_engine::{Applied, Bodies, Migration, State, Traced};
use stepwise_types::{
    Block, Hash, Height,
    correction::{Correcting, call_of},
    encode,
};

/// Stands for a record's name or its body. Millions are kept.
type Digest = [u8; 16];

/// The history of one migration's records.
#[derive(Default)]
pub struct History {
    /// The body of each record that a call other than a correction's has written.
    written: HashMap<Digest, Digest>,
    /// What the last correction of each record took for its right version.
    corrected: HashMap<Digest, Digest>,
    /// The writes from this block on are left to the chain's list, so that every snapshot gives the same marks.
    listed_from: Option<Height>,
    /// The migration's corrections, in order.
    pub corrections: Vec<Authorized>,
}

/// One correction, and what its calls did.
pub struct Authorized {
    pub height: Height,
    pub progress: Correcting,
    /// As it was then. A later repair converts more.
    pub migration: Migration,
    /// The module of the last correction that finished before it.
    pub corrected_by: Option<Hash>,
    /// The mark of the one that it replaced.
    pub follows: Option<Hash>,
    /// The records that its calls marked.
    marked: HashSet<Digest>,
    /// The records that it may have left wrong.
    pub spoiled: Findings,
    /// The rewritten headers that it took for untouched, under a module that cannot say if that mattered.
    pub unjudged: Findings,
    pub effects: Effects,
}

impl Authorized {
    pub fn has_marked(&self, record: &Record) -> bool {
        self.marked.contains(&name_of(record))
    }
}

impl History {
    /// Reads the blocks from `enactment` to `end`, and gives the state after them too.
    pub fn read(
        enactment: Height,
        end: Height,
        listed_from: Option<Height>,
        (snapshot, remote): (&Snapshot, &Remote),
        scratch: &Folder,
    ) -> Result<(Self, State), Unusable> {
        let mut history = Self { listed_from, ..Self::default() };
        let state = replay(snapshot, remote, scratch, end, enactment, |before, block, applied| {
            history.follow(enactment, before, block, applied)
        })?;
        Ok((history, state))
    }

    /// Whether calls have written a record, and left it with its wrong bytes.
    pub fn is_rewritten(&self, record: &Record) -> bool {
        self.written.get(&name_of(record)) == Some(&body_of(&record.wrong))
    }

    /// The rewritten records that a call does not mark, if that changes what it would write on `state`.
    pub fn overlooked_by(&self, call: &str, state: &State) -> Result<Vec<Record>, Error> {
        let is_missed = |record: &Record| !record.written && self.is_rewritten(record);
        let missed = Vec::from_iter(Record::all_in(call).into_iter().filter(is_missed));
        if missed.is_empty() {
            return Ok(missed);
        }
        let mark = |record: Record| Record { written: record.written || is_missed(&record), ..record };
        let marked = Vec::from_iter(Record::all_in(call).into_iter().map(mark));
        Ok(if marks_change_nothing(state, call, &marked)? { Vec::new() } else { missed })
    }

    /// The module of the last correction that finished.
    pub fn corrected_by(&self) -> Option<Hash> {
        let finished = self.corrections.iter().rfind(|it| it.progress.is_finished());
        finished.map(|it| it.progress.terms.code_hash)
    }

    /// Why the records are not those of any one conversion, so that no further correction can be computed.
    pub fn flaw(&self) -> Option<String> {
        let replaced = &self.corrections[..self.corrections.len().saturating_sub(1)];
        let cut_short = replaced.iter().find(|it| it.progress.done() > 0 && !it.progress.is_finished());
        let cut_short =
            cut_short.map(|it| format!("the correction of height {} was replaced when part done", it.height));
        cut_short.or_else(|| self.corrections.iter().find_map(Authorized::problem))
    }

    fn follow(
        &mut self,
        enactment: Height,
        before: &State,
        block: &Block,
        after: &Applied,
    ) -> Result<(), Error> {
        let latest = after.state.system().correction.as_ref();
        if let Some(latest) = latest.filter(|it| it.terms.enactment_height == enactment) {
            match self.corrections.last_mut().filter(|last| last.progress.terms == latest.terms) {
                Some(last) => last.progress = latest.clone(),
                None => self.corrections.push(Authorized {
                    height: block.header.height,
                    progress: latest.clone(),
                    migration: after.state.system().migration.clone().expect("it is the corrected one"),
                    corrected_by: self.corrected_by(),
                    follows: self.corrections.last().map(|last| last.progress.mark()),
                    marked: HashSet::new(),
                    spoiled: Findings::default(),
                    unjudged: Findings::default(),
                    effects: Effects::default(),
                }),
            }
        }
        let corrects = after.trace.iter().any(|it| it.authorized.is_some());
        let description = if corrects { description_of(&after.state)? } else { None };
        let mut earlier = Bodies::new();
        let is_listed = self.listed_from.is_some_and(|from| from <= block.header.height);
        for Traced { operators_call, authorized, writes } in &after.trace {
            let correction = authorized.as_ref().zip(operators_call.as_ref());
            correction.map(|(authorized, call)| self.check(before, authorized, call)).transpose()?;
            if let Some(((_, call), latest)) = correction.zip(self.corrections.last_mut()) {
                latest.effects.add(Effects::of(
                    call,
                    writes,
                    (before, &earlier),
                    (&after.state, description.as_ref()),
                )?);
            }
            if operators_call.is_some() {
                earlier.extend(writes.clone());
            }
            for ((account, key), body) in writes {
                let name = digest(&(account, key));
                if !is_listed && (correction.is_none() || self.written.contains_key(&name)) {
                    self.written.insert(name, digest(body));
                }
            }
        }
        Ok(())
    }

    /// Holds an `authorized` call, which has run on `state` as `call`, against what had become of its records.
    fn check(&mut self, state: &State, authorized: &str, call: &str) -> Result<(), Error> {
        let Some(mut latest) = self.corrections.pop() else { return Ok(()) };
        for record in &Record::all_in(authorized) {
            let name = name_of(record);
            if self
                .corrected
                .insert(name, body_of(&record.right))
                .is_some_and(|it| it != body_of(&record.wrong))
            {
                latest.spoiled.push(record.finding("an earlier correction of it was not taken into account"));
            }
            if record.written {
                latest.marked.insert(name);
                if !self.written.contains_key(&name) {
                    latest
                        .spoiled
                        .push(record.finding("it is marked as written, and no call had written it"));
                }
            }
        }
        let missed = self.overlooked_by(call, state)?;
        if !missed.is_empty() {
            let is_judged = reads_marks(&state.runtime()?)?;
            for record in &missed {
                // No header is ever removed, so one with equal bytes is at least the same record.
                let list = if is_judged || record.key.is_some() {
                    &mut latest.spoiled
                } else {
                    &mut latest.unjudged
                };
                list.push(record.finding("calls had rewritten it, and it was taken for untouched"));
            }
        }
        self.corrections.push(latest);
        Ok(())
    }
}

impl Authorized {
    /// A sentence about the records that it spoiled.
    pub fn problem(&self) -> Option<String> {
        self.spoiled
            .problem(&format!("records that the correction of height {} may have left wrong", self.height))
    }
}

/// Whether `call` writes the same as it would have with its records `marked`.
fn marks_change_nothing(state: &State, call: &str, marked: &[Record]) -> Result<bool, Error> {
    let writes =
        |call| Ok::<_, Error>(state.try_operators_call(call)?.and_then(Result::ok).map(|it| it.writes));
    let marked = call_of(&Vec::from_iter(marked.iter().map(Record::text)));
    let marked = writes(&marked)?;
    Ok(marked.is_some() && marked == writes(call)?)
}

fn digest(value: &impl borsh::BorshSerialize) -> Digest {
    Hash::of(&encode(value)).0.as_chunks().0[0]
}

fn name_of(record: &Record) -> Digest {
    digest(&(record.account.as_bytes(), record.key.as_ref().map(|key| &key.0)))
}

fn body_of(body: &Option<Bytes>) -> Digest {
    digest(&body.as_ref().map(|body| &body.0))
}

/// The chain's state at `height`, from an earlier snapshot and the blocks in between.
pub fn state_at(
    height: Height,
    snapshot: &Snapshot,
    connect: impl FnOnce() -> Result<Remote, Error>,
    scratch: &Folder,
) -> Result<State, Unusable> {
    if snapshot.state().height() == height {
        return Ok(snapshot.state().clone());
    }
    replay(snapshot, &connect()?, scratch, height, Height::MAX, |_, _, _| Ok(()))
}

/// Runs the blocks up to `end` on a copy of `snapshot`, and shows `each` those from height `traced` on.
fn replay(
    snapshot: &Snapshot,
    remote: &Remote,
    scratch: &Folder,
    end: Height,
    traced: Height,
    mut each: impl FnMut(&State, &Block, &Applied) -> Result<(), Error>,
) -> Result<State, Unusable> {
    remote.check_origin(snapshot)?;
    remote.follow_validators(snapshot)?;
    let (store, blocks) = (
        reference::fork(snapshot, scratch, "replay", stepwise_state::Writing::Least)?,
        end - snapshot.state().height(),
    );
    let (mut state, meter) = (snapshot.state_in(&store.store, remote.genesis())?, Meter::replaying(blocks));
    let mut spill = Spill::new(store);
    for block in remote.blocks(state.header().clone()).take(blocks as usize) {
        let (block, _) = block?;
        state = if block.header.height < traced {
            spill.run(&state, &block)?
        } else {
            let applied = spill.apply(state.draft()?.tracing(), &block, &mut |_| ())?;
            each(&state, &block, &applied)?;
            applied.state
        };
        meter.add(1);
    }
    if state.height() != end {
        let height = state.height();
        return Err(Error::Retry(format!("the node stopped serving blocks at height {height}")).into());
    }
    Ok(state)
}
