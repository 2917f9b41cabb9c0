//! A node's chain of trust. It only grows, outlives every state and history, and may run ahead of them.

use super::Data;
use crate::{Epochs, Error, Handover, Result};
use stepwise_consensus::{Recovery, SignedRecovery};
use stepwise_types::{Hash, Header};

impl Data {
    /// Who may seal each height, as far as this node knows.
    pub fn epochs(&self) -> Epochs {
        self.0.epochs.read().clone()
    }

    /// Checks the operators' recovery, and keeps it for good. It fails with [`Error::Conflict`] if this node
    /// knows a final block that the recovery leaves out. A repeat does nothing.
    pub fn adopt(&self, signed: SignedRecovery) -> Result<()> {
        let (epoch, latest) = (signed.recovery.epoch, self.epochs().term().epoch);
        if epoch < latest {
            return Err(Error::Refused(format!(
                "it recovers epoch {epoch}, and the chain has reached {latest}"
            )));
        }
        self.learn(&[Handover::Recovery(signed)])
    }

    /// The same for any handovers, oldest first.
    pub fn learn(&self, handovers: &[Handover]) -> Result<()> {
        let _writing = self.0.archive.lock();
        let known = self.epochs();
        let extended = known.extended(handovers)?;
        for handover in extended.handovers().filter(|handover| handover.term() > known.term()) {
            self.check_agrees(handover.last())?;
            if let Some(signed) = handover.recovery() {
                self.check_loses_nothing(&signed.recovery)?;
            }
        }
        self.keep_epochs(extended)
    }

    fn check_loses_nothing(&self, recovery: &Recovery) -> Result<()> {
        let Recovery { last, kept, may_lose_payments, .. } = recovery;
        let check = |ours: Header| {
            let theirs = kept.get((ours.height - last.height - 1) as usize).copied();
            if theirs == Some(ours.hash()) { Ok(()) } else { Err(conflict(&ours, theirs, last)) }
        };
        let later = last.height.saturating_add(1)..=self.0.history.last().unwrap_or(0);
        later.into_iter().try_for_each(|height| self.0.history.header(height)?.map_or(Ok(()), check))?;
        let discarded = self.0.discarded.lock().clone().map(|sealed| sealed.header);
        discarded.filter(|ours| ours.height > last.height && !may_lose_payments).map_or(Ok(()), check)
    }

    /// Makes `epochs` the node's own, if they go further. The caller holds the lock on changes.
    pub(super) fn keep_epochs(&self, epochs: Epochs) -> Result<()> {
        if epochs.term() > self.epochs().term() {
            epochs.save(&*self.0.disks.history)?;
            let (term, from) = (epochs.term(), epochs.latest().committee.first_height());
            tracing::info!(epoch = term.epoch, recoveries = term.recoveries, from, "learnt of a new term");
            *self.0.epochs.write() = epochs;
            self.forget_fenced();
        }
        Ok(())
    }

    /// A discarded block that a recovery has left out will never be reached again.
    pub(super) fn forget_fenced(&self) {
        let epochs = self.epochs();
        self.0.discarded.lock().take_if(|sealed| !epochs.verify(&sealed.header, &sealed.seal));
    }
}

/// The error for a final block of `ours` at whose height the chain of `evidence` has another block, or none.
pub(super) fn conflict(ours: &Header, theirs: Option<Hash>, evidence: &Header) -> Error {
    Error::Conflict { height: ours.height, ours: ours.hash(), theirs, evidence: evidence.clone().into() }
}
