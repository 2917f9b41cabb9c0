//! Runs each call of an authorized correction exactly once.
//!
//! They are calls like any other, so they see the converted ledger wherever the sweep is.

use crate::{
    Fault,
    MessageError::{self, Early, Invalid, Stale},
    State, System,
    calls::{Bodies, Calls, Logic, RecordName, Traced},
    ledger::{Halted, Ledger, Stored},
    records,
};
use stepwise_state::Tree;
use stepwise_types::{
    Height, Outcome,
    correction::{Correcting, Correction, CorrectionCall, CorrectionFailure, WINDOW},
    governance::{Action, Message},
    limits::MAX_CALL_BYTES,
    reason::{Reason, in_words},
};
use stepwise_vm::{Block, Ledger as _, PlaceRef, Runtime, Signer};

/// The depth of a tree with as many calls as can be counted.
const MAX_PROOF: usize = u64::BITS as usize;

impl System {
    /// The last correction that was authorized for the latest migration.
    pub fn latest_correction(&self) -> Option<&Correcting> {
        self.correction.as_ref().filter(|latest| self.is_about_latest_migration(&latest.terms))
    }

    /// The same, unless it is [settled](Correcting::is_settled).
    pub fn open_correction(&self) -> Option<&Correcting> {
        self.latest_correction().filter(|latest| !latest.is_settled())
    }

    /// Refuses an action after which some calls of a correction could never run, or could meet records that were
    /// rewritten after the calls were computed.
    pub(crate) fn spares_correction(&self, action: &Action) -> Result<(), String> {
        if action.gets_past_hold()
            && self.holds.all
            && self.latest_correction().is_some_and(Correcting::is_running)
        {
            return Err(Reason::CorrectionHeld.into());
        }
        let cut_short = match action {
            Action::Upgrade(upgrade) if upgrade.layout != self.layout => self.open_correction(),
            Action::Correct(terms) => {
                if let Some(pending) = self.pending.as_ref().filter(|it| it.upgrade.layout != self.layout) {
                    return Err(Reason::LayoutPending.with(&[&pending.upgrade.height]));
                }
                self.open_correction().filter(|open| open.terms.root != terms.root)
            }
            _ => None,
        };
        cut_short.map_or(Ok(()), |open| Err(Reason::CorrectionOpen.with(&[&open.done(), &open.terms.calls])))
    }

    /// Lists writes from the `next` block on, unless they are listed already.
    pub(crate) fn begin_correction(&mut self, next: Height) -> Result<(), String> {
        self.check_correctable()?;
        self.writes_listed_from.get_or_insert(next);
        Ok(())
    }

    /// Lets these calls run, and lists writes from the `next` block on until they have.
    pub(crate) fn authorize_correction(&mut self, terms: &Correction, next: Height) -> Result<(), String> {
        self.admit_correction(terms)?;
        if self.rules().lists_writes_in_correction && self.open_correction().is_some() {
            self.writes_listed_from.get_or_insert(next);
        }
        Ok(())
    }

    fn check_correctable(&self) -> Result<(), String> {
        let is_final =
            self.migration.as_ref().is_some_and(|it| !it.is_return()) && self.provisional().is_none();
        if is_final { Ok(()) } else { Err(Reason::Uncorrectable.into()) }
    }

    /// Starts a correction, or lets the latest go on if it has these calls. So none of them runs twice.
    fn admit_correction(&mut self, terms: &Correction) -> Result<(), String> {
        if !self.is_about_latest_migration(terms) {
            return Err(Reason::OtherMigration.with(&[&terms.enactment_height]));
        }
        self.check_correctable()?;
        let is_guarded = self.rules().guards_corrections;
        let is_same = |latest: &&mut Correcting| {
            latest.terms.root == terms.root
                && (!is_guarded || latest.terms.enactment_height == terms.enactment_height)
        };
        if let Some(same) = self.correction.as_mut().filter(is_same) {
            (same.is_stopped, same.failure) = (false, None);
            return Ok(());
        }
        if terms.code_hash != self.code_hash {
            return Err(Reason::OtherCode.with(&[&terms.code_hash]));
        }
        self.correction_follows = self.latest_correction().filter(|_| is_guarded).map(Correcting::mark);
        let ahead = Default::default();
        self.correction =
            Some(Correcting { terms: *terms, next: 0, ahead, is_stopped: false, failure: None });
        Ok(())
    }

    pub(crate) fn stop_correction(&mut self) -> Result<(), String> {
        match self.correction.as_mut().filter(|latest| !latest.is_finished()) {
            Some(open) => open.is_stopped = true,
            None if self.writes_listed_from.is_some() => {}
            None => return Err(Reason::NoCorrection.into()),
        }
        self.end_unneeded_list();
        Ok(())
    }

    /// A correction that is part done keeps its list, since it can only go on.
    fn end_unneeded_list(&mut self) {
        self.writes_listed_from = self.open_correction().and(self.writes_listed_from);
    }

    /// Whether the next block can hold this call.
    pub(crate) fn check_correction(&self, proven: &CorrectionCall) -> Result<(), MessageError> {
        let Some(latest) = &self.correction else {
            return Err(Invalid("no correction is authorized".into()));
        };
        let is_bounded = proven.call.len() <= MAX_CALL_BYTES && proven.proof.len() <= MAX_PROOF;
        if !is_bounded || proven.index >= latest.terms.calls || proven.root() != latest.terms.root {
            Err(Invalid("the call is not one of the authorized correction".into()))
        } else if self.correction_follows.is_some_and(|mark| proven.proof.last() != Some(&mark)) {
            Err(Invalid(
                "the correction was prepared before the one that it follows; prepare it again".into(),
            ))
        } else if latest.has_run(proven.index) {
            Err(Stale("the call has run".into()))
        } else if !self.is_about_latest_migration(&latest.terms) {
            Err(Invalid("the layout has changed since the correction was authorized".into()))
        } else if latest.is_stopped {
            Err(Invalid("the operators have stopped the correction".into()))
        } else if latest.failure.as_ref().is_some_and(|failure| failure.code_hash == self.code_hash) {
            Err(Invalid("a call of the correction fails under the running code".into()))
        } else if proven.index >= latest.next + WINDOW {
            Err(Early(format!("call {} has not run yet", latest.next)))
        } else {
            Ok(())
        }
    }

    /// Records how a checked call ended. One that fails is never passed over.
    pub(crate) fn count_correction(&mut self, index: u64, failure: Option<String>) {
        let latest = self.correction.as_mut().expect("the call was checked against it");
        latest.failure = failure.map(|reason| CorrectionFailure { index, code_hash: self.code_hash, reason });
        if latest.failure.is_none() {
            latest.ahead.insert(index);
        }
        while latest.ahead.remove(&latest.next) {
            latest.next += 1;
        }
        self.end_unneeded_list();
    }

    fn is_about_latest_migration(&self, terms: &Correction) -> bool {
        self.migration.as_ref().is_some_and(|migration| migration.enacted_at == terms.enactment_height)
    }
}

/// Each motion that authorized a correction or let one go on, with its height. It reads only the system range.
pub fn authorized_corrections(tree: &Tree) -> Result<Vec<(Height, Correction)>, Fault> {
    let mut found = Vec::new();
    for decision in records::decisions(tree) {
        let decision = decision?;
        if let (Action::Correct(terms), None) = (decision.motion.action, decision.refusal) {
            found.push((decision.height, terms));
        }
    }
    Ok(found)
}

impl State {
    /// Why this approval would cut a correction short or run one again. Older protocols allow both, so a node
    /// asks this before it takes a message.
    pub fn harm_to_correction(&self, message: &Message) -> Result<Option<String>, Fault> {
        let Message::Approval(approval) = message else { return Ok(None) };
        if let Err(reason) = self.system.spares_correction(&approval.motion.action) {
            return Ok(Some(in_words(reason)));
        }
        let Action::Correct(terms) = &approval.motion.action else { return Ok(None) };
        if self.system.latest_correction().is_none_or(|latest| latest.terms.root == terms.root) {
            return Ok(None);
        }
        let earlier = authorized_corrections(&self.tree)?.into_iter().find(|(_, it)| it.root == terms.root);
        Ok(earlier.map(|(height, _)| {
            format!("this correction was authorized at height {height}, and another since; prepare a new one")
        }))
    }

    /// What an operators' call would write on this state, which it leaves as it is, or why it would fail. Nothing
    /// if it would have to wait.
    pub fn try_operators_call(&self, call: &str) -> Result<Option<Result<Traced, String>>, Fault> {
        let (conversion, runtime) = (self.conversion()?, self.runtime()?);
        let block = Block { height: self.height(), time_ms: self.header().time_ms };
        let logic = Logic {
            runtime: &runtime,
            rules: self.system.rules(),
            inverse: self.inverse()?,
            definers: self.definers()?,
        };
        let mut calls = Calls::new(logic, self.stored(conversion.as_ref()), self.params(), block, u64::MAX)?;
        calls.tally.trace = Some(Vec::new());
        Ok(calls.run_alone(Signer::Operators, call)?.ok().map(|outcome| match outcome {
            Outcome::Succeeded => {
                Ok(calls.tally.trace.into_iter().flatten().next().expect("it has succeeded"))
            }
            Outcome::Failed(reason) => Err(in_words(reason)),
        }))
    }

    /// These records as a call would read them. Nothing if it would have to wait.
    pub fn bodies<'a>(
        &self,
        names: impl IntoIterator<Item = &'a RecordName>,
    ) -> Result<Option<Bodies>, Fault> {
        let conversion = self.conversion()?;
        let block = Block { height: self.height(), time_ms: self.header().time_ms };
        let (mut ledger, mut bodies) = (Ledger::new(self.stored(conversion.as_ref()), block), Bodies::new());
        for name @ (account, entry) in names {
            let place = PlaceRef { account: &String::from_utf8_lossy(account), entry: entry.as_deref() };
            let Ok(body) = ledger.get(place).map(|body| body.map(Vec::from)) else {
                return if let Halted::Fault(fault) = ledger.halted() { Err(fault) } else { Ok(None) };
            };
            bodies.insert(name.clone(), body);
        }
        Ok(Some(bodies))
    }

    /// This state with the accounts that an operators' call would leave, for queries and further trials. Nothing if
    /// the call would fail or wait.
    pub fn after_operators_call(&self, call: &str) -> Result<Option<Self>, Fault> {
        let (conversion, mut state) = (self.conversion()?, self.clone());
        let Ok(tree) = self.run_on(self.stored(conversion.as_ref()), &self.runtime()?, call)? else {
            return Ok(None);
        };
        state.tree = tree;
        Ok(Some(state))
    }

    /// `accounts`, which are wholly in the layout of `runtime`, after an operators' call in this state's block.
    pub fn run_operators_call(
        &self,
        accounts: &Tree,
        runtime: &Runtime,
        call: &str,
    ) -> Result<Result<Tree, String>, Fault> {
        self.run_on(Stored { tree: accounts, ..self.stored(None) }, runtime, call)
    }

    fn run_on(&self, stored: Stored, runtime: &Runtime, call: &str) -> Result<Result<Tree, String>, Fault> {
        let block = Block { height: self.height(), time_ms: self.header().time_ms };
        let logic = Logic {
            runtime,
            rules: self.system.rules(),
            inverse: self.inverse()?,
            definers: self.definers()?,
        };
        let mut calls = Calls::new(logic, stored, self.params(), block, u64::MAX)?;
        Ok(match calls.run_alone(Signer::Operators, call)? {
            Ok(Outcome::Succeeded) => Ok(calls.finish()?.tree),
            Ok(Outcome::Failed(reason)) => Err(in_words(reason)),
            Err(deferred) => Err(deferred.to_string()),
        })
    }
}
