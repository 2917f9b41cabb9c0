//! Plays a script of a network's own calls and queries, in order.
//!
//! What both modules know runs under both, and is compared. The whole script also runs on a third copy under the new
//! code alone, where nothing may trap or break an invariant.

use super::{
    Comparison, Invariants, answer,
    calls::{Rules, Sides, account_in, block, new_outcome},
    is_breakdown,
    modules::is_unknown,
    questions::name_of,
    shortened,
    writes::written,
};
use crate::{
    Error, Finding, Findings,
    traffic::script::{Action, Step, refusal},
};
use serde::Serialize;
use std::collections::BTreeMap;
use stepwise_engine::{State, Traced};
use stepwise_types::{Hash, Nonce, Outcome, Transaction, reason::in_words};

/// What a script's lines did under the new code.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Played {
    /// The calls and queries that ran under the old code too.
    pub compared: u64,
    /// Those that only the new code knows.
    pub added: u64,
    /// The lines that could not run, since they need a parked item or do not fit a block.
    pub skipped: Vec<u64>,
    /// How the calls of each name ended.
    pub calls: BTreeMap<String, Endings>,
    /// The lines that trapped, or that the host failed.
    #[serde(skip)]
    pub(crate) traps: Findings,
}

/// How the calls of one name ended.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Endings {
    /// The number that succeeded.
    pub succeeded: u64,
    /// The number that failed.
    pub failed: u64,
    /// Why the first of those did.
    pub first_error: Option<String>,
}

/// A member's call as a rehearsal sends it. The line's number keeps it apart from any other.
pub fn transaction(step: &Step) -> Option<Transaction> {
    let Action::Call(signer, call) = &step.action else { return None };
    let nonce = Nonce(Hash::of_parts(&[b"script", &step.line.to_be_bytes()]).0.as_chunks().0[0]);
    Some(Transaction::unsigned(*signer, 0, nonce, call.clone()))
}

/// Whether a state's code knows every name in a line.
pub fn knows(state: &State, step: &Step) -> Result<Result<(), String>, Error> {
    let error = match &step.action {
        Action::Call(_, call) | Action::OperatorsCall(call) => {
            state.runtime()?.instance()?.prepare(call)?.result.err().map(|it| it.to_string())
        }
        Action::Read(query) => answer(state, query)?.and_then(Result::err),
        Action::Settle => None,
    };
    Ok(error.filter(|error| is_unknown(error)).map_or(Ok(()), Err))
}

/// Refuses a script with a line that neither state would run, since that would compare nothing.
pub fn check(sides: [&State; 2], steps: &[Step]) -> Result<(), Error> {
    for step in steps {
        if let Action::Call(signer, _) = &step.action
            && sides[0].members().binary_search(signer).is_err()
        {
            return Err(refusal(step.line, format!("{signer} is no member in the snapshot")));
        }
        if knows(sides[0], step)?.is_err() {
            knows(sides[1], step)?
                .map_err(|error| refusal(step.line, format!("neither module knows it: {error}")))?;
        }
    }
    Ok(())
}

impl Comparison<'_> {
    /// Plays `steps` from `sides`, of which the new one has enacted its code. A line's time moves the blocks' clock.
    pub fn same_script(&mut self, rules: Rules, mut sides: Sides, steps: &[Step]) -> Result<Played, Error> {
        let (mut alone, start_ms, mut played) = (sides.states[1].clone(), sides.time_ms, Played::default());
        let shares_a_block = |one: &Step, next: &Step| {
            [one, next].iter().all(|it| matches!(it.action, Action::Call(..)))
                && one.after.as_secs() == next.after.as_secs()
        };
        for group in steps.chunk_by(shares_a_block) {
            sides.time_ms = start_ms.saturating_add(group[0].after.as_millis() as u64);
            let mut common = Vec::new();
            for step in group.iter().filter(|step| step.action != Action::Settle) {
                let is_common = knows(&sides.states[0], step)?.is_ok();
                common.extend(is_common.then_some(step));
                *if is_common { &mut played.compared } else { &mut played.added } += 1;
            }
            if !matches!(group[0].action, Action::Call(..)) {
                // Queries and the operators' calls see the time of the last block.
                for state in sides.states.iter_mut().chain([&mut alone]) {
                    *state = block(state, sides.time_ms, Vec::new())?.applied.state;
                }
            }
            let trace = played.run(&mut alone, sides.time_ms, group)?;
            let when = format!(" after line {} of the script", group[group.len() - 1].line);
            let of = Invariants {
                tree: alone.tree(),
                logic: rules.logic,
                description: rules.terms.new.as_ref(),
                when: &when,
            };
            self.invariants_of_any(of, written(&trace).keys().map(String::as_str))?;

            match common.first().map(|step| &step.action) {
                Some(Action::Call(..)) => {
                    self.same_calls(rules, &mut sides, common.into_iter().filter_map(transaction).collect())?;
                }
                Some(Action::OperatorsCall(call)) => {
                    self.same_operators_call(rules, &mut sides.states, call)?
                }
                Some(Action::Read(query)) => {
                    let [was, is] = sides.states.each_ref().map(|state| answer(state, query));
                    self.judge(&name_of(query), &account_in(query), || line_of(&group[0], query), was?, is?);
                }
                Some(Action::Settle) | None => {}
            }
        }
        Ok(played)
    }

    fn same_operators_call(&mut self, rules: Rules, sides: &mut [State; 2], call: &str) -> Result<(), Error> {
        let mut after = sides.clone();
        let [was, is] = after.each_mut().map(|state| operators_call(state, call));
        let Some(((was, old_trace), (is, new_trace))) = was?.zip(is?) else { return Ok(()) };
        if let Some((kind, reason)) = new_outcome(&was, &is) {
            if !self.count(kind, 1) {
                self.outcomes.push(Finding { account: account_in(call), item: shortened(call), reason });
            }
            return Ok(());
        }
        let before = std::mem::replace(sides, after);
        self.same_writes(rules, &before[0], sides, &written(old_trace.iter().chain(&new_trace)))
    }
}

impl Played {
    /// Runs lines under the new code, and gives what they wrote.
    fn run(&mut self, state: &mut State, time_ms: u64, group: &[Step]) -> Result<Vec<Traced>, Error> {
        let first = &group[0];
        match &first.action {
            Action::Call(..) => return self.run_calls(state, time_ms, group),
            Action::OperatorsCall(call) => match operators_call(state, call)? {
                Some((outcome, trace)) => {
                    self.note(first, call, &outcome);
                    return Ok(Vec::from_iter(trace));
                }
                None => self.skipped.push(first.line),
            },
            Action::Read(query) => match answer(state, query)? {
                Some(Err(error)) => self.note_error(first, query, &error),
                Some(Ok(_)) => {}
                None => self.skipped.push(first.line),
            },
            Action::Settle => {}
        }
        Ok(Vec::new())
    }

    fn run_calls(&mut self, state: &mut State, time_ms: u64, group: &[Step]) -> Result<Vec<Traced>, Error> {
        let mut waiting = Vec::from_iter(group.iter().filter_map(|step| Some((step, transaction(step)?))));
        let mut trace = Vec::new();
        while !waiting.is_empty() {
            let ran = block(state, time_ms, waiting.iter().map(|(_, call)| call.clone()).collect())?;
            let nonces = ran.block.body.transactions.iter().map(|call| call.nonce.0);
            let receipts = BTreeMap::from_iter(nonces.zip(&ran.applied.receipts));
            if receipts.is_empty() {
                self.skipped.extend(waiting.drain(..).map(|(step, _)| step.line));
            }
            for (step, call) in waiting.extract_if(.., |(_, call)| receipts.contains_key(&call.nonce.0)) {
                self.note(step, &call.call, &receipts[&call.nonce.0].outcome);
            }
            trace.extend(ran.applied.trace);
            *state = ran.applied.state;
        }
        Ok(trace)
    }

    fn note(&mut self, step: &Step, call: &str, outcome: &Outcome) {
        let endings = self.calls.entry(name_of(call)).or_default();
        match outcome {
            Outcome::Succeeded => endings.succeeded += 1,
            Outcome::Failed(error) => {
                endings.failed += 1;
                endings.first_error.get_or_insert_with(|| in_words(error.clone()));
                self.note_error(step, call, error);
            }
        }
    }

    fn note_error(&mut self, step: &Step, request: &str, error: &str) {
        if is_breakdown(error) {
            let reason = in_words(error.to_owned());
            self.traps.push(Finding { account: account_in(request), item: line_of(step, request), reason });
        }
    }

    /// Names each call that never succeeded, since the script then shows little of it.
    pub(crate) fn warnings(&self) -> impl Iterator<Item = String> {
        self.calls.iter().filter(|(_, endings)| endings.succeeded == 0).map(|(name, endings)| {
            let error = endings.first_error.as_deref().unwrap_or_default();
            format!("no call {name:?} of the script succeeds; the first fails with {error:?}")
        })
    }

    pub(crate) fn problem(&self) -> Option<String> {
        let (count, first) = (self.skipped.len(), self.skipped.first()?);
        Some(format!(
            "lines of the script that need a parked item or do not fit a block: {count}, first line {first}"
        ))
    }
}

/// Runs a call of the operators, and gives its outcome and its writes. Nothing if it would have to wait.
fn operators_call(state: &mut State, call: &str) -> Result<Option<(Outcome, Option<Traced>)>, Error> {
    let ended = state.try_operators_call(call)?;
    if let Some(after) = state.after_operators_call(call)? {
        *state = after;
    }
    Ok(ended.map(|it| {
        it.map_or_else(|error| (Outcome::Failed(error), None), |it| (Outcome::Succeeded, Some(it)))
    }))
}

fn line_of(step: &Step, request: &str) -> String {
    format!("line {} of the script, {}", step.line, shortened(request))
}
