//! Runs each call of an authorized correction exactly once.
//!
//! They are calls like any other, so they see the converted ledger wherever the sweep is.

use crate::{
    Fault,
    MessageError::{self, Early, Invalid, Stale},
    State, System,
    calls::Calls,
};
use stepwise_types::{
    Outcome,
    correction::{Correcting, Correction, CorrectionCall, CorrectionFailure, WINDOW},
    limits::MAX_CALL_BYTES,
    reason::Reason,
};
use stepwise_vm::{Block, Signer};

/// The depth of a tree with as many calls as can be counted.
const MAX_PROOF: usize = u64::BITS as usize;

impl System {
    /// Starts a correction, or lets the latest go on if it has these calls. So none of them runs twice.
    pub(crate) fn authorize_correction(&mut self, terms: &Correction) -> Result<(), String> {
        if !self.is_about_latest_migration(terms) {
            return Err(Reason::OtherMigration.with(&[&terms.enactment_height]));
        }
        if let Some(same) = self.v2.correction.as_mut().filter(|latest| latest.terms.root == terms.root) {
            (same.is_stopped, same.failure) = (false, None);
            return Ok(());
        }
        if terms.code_hash != self.code_hash {
            return Err(Reason::OtherCode.with(&[&terms.code_hash]));
        }
        let ahead = Default::default();
        self.v2.correction =
            Some(Correcting { terms: *terms, next: 0, ahead, is_stopped: false, failure: None });
        Ok(())
    }

    pub(crate) fn stop_correction(&mut self) -> Result<(), String> {
        let open = self.v2.correction.as_mut().filter(|latest| !latest.is_finished());
        open.ok_or(Reason::NoCorrection)?.is_stopped = true;
        Ok(())
    }

    /// Whether the next block can hold this call.
    pub(crate) fn check_correction(&self, proven: &CorrectionCall) -> Result<(), MessageError> {
        let Some(latest) = &self.v2.correction else {
            return Err(Invalid("no correction is authorized".into()));
        };
        let is_bounded = proven.call.len() <= MAX_CALL_BYTES && proven.proof.len() <= MAX_PROOF;
        if !is_bounded || proven.index >= latest.terms.calls || proven.root() != latest.terms.root {
            Err(Invalid("the call is not one of the authorized correction".into()))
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
        let latest = self.v2.correction.as_mut().expect("the call was checked against it");
        latest.failure = failure.map(|reason| CorrectionFailure { index, code_hash: self.code_hash, reason });
        if latest.failure.is_none() {
            latest.ahead.insert(index);
        }
        while latest.ahead.remove(&latest.next) {
            latest.next += 1;
        }
    }

    fn is_about_latest_migration(&self, terms: &Correction) -> bool {
        self.migration.as_ref().is_some_and(|migration| migration.enacted_at == terms.enactment_height)
    }
}

impl State {
    /// How an operators' call would end on this state, which it leaves as it is. Nothing if it would have to wait.
    pub fn try_operators_call(&self, call: &str) -> Result<Option<Outcome>, Fault> {
        let (conversion, runtime) = (self.conversion()?, self.runtime()?);
        let block = Block { height: self.height(), time_ms: self.header().time_ms };
        let mut calls =
            Calls::new(&runtime, self.stored(conversion.as_ref()), self.system.rules(), block, u64::MAX)?;
        Ok(calls.run_alone(Signer::Operators, call)?.ok())
    }
}
