//! A node's chain of trust. It outlives every state and history, and may run ahead of them. Only a recovery that has
//! sealed no block can leave it, and terms ahead of the state that the operators give up.

use super::Data;
use crate::{Epochs, Error, Handover, Result, Sealed, disks::write_record, epochs::FILE};
use stepwise_trust::{Recovery, Term};
use stepwise_types::{Hash, Header, Height};

impl Data {
    /// Who may seal each height, as far as this node knows.
    pub fn epochs(&self) -> Epochs {
        self.0.epochs.read().clone()
    }

    /// Checks recoveries that have sealed no block, and keeps them. It refuses them if they leave out a
    /// block that this node knows to be final. Otherwise `end_term` has the last word, while no block can be committed.
    pub fn adopt(&self, handovers: &[Handover], end_term: impl FnOnce() -> Result<()>) -> Result<()> {
        let _writing = self.0.archive.lock();
        let known = self.continued_by(handovers);
        let extended = known.extended(handovers)?;
        if extended.term() == known.term() {
            return Ok(());
        }
        self.check_terms_after(known.term(), &extended).map_err(|error| match error {
            Error::Conflict { height, .. } => {
                Error::Refused(format!("block {height} is final, and the recovery leaves it out"))
            }
            error => error,
        })?;
        end_term()?;
        self.replace_epochs(extended)
    }

    /// Takes the operators' word for a block of an epoch whose last one is lost. Blocks that lead to it can be fetched.
    pub fn lead_to(&self, last: Header) {
        *self.0.signed_end.lock() = Some(last);
    }

    pub(crate) fn signed_end(&self) -> Option<Header> {
        self.0.signed_end.lock().clone()
    }

    /// See [`Epochs::continued_by`].
    pub fn continued_by(&self, recoveries: &[Handover]) -> Epochs {
        self.epochs().continued_by(recoveries, self.bound_through())
    }

    /// The height up to which the node may have gone by its terms.
    pub(crate) fn bound_through(&self) -> Height {
        let without_state = if self.has_begun() { Height::MAX } else { 0 };
        self.state().map_or(without_state, |state| state.height())
    }

    /// Takes the terms of another branch in place of those after `kept`, unless they leave out one of the node's blocks.
    /// It calls `before` first.
    pub(crate) fn change_branch(
        &self,
        kept: Term,
        epochs: Epochs,
        before: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let _writing = self.0.archive.lock();
        self.check_terms_after(kept, &epochs)?;
        before()?;
        self.replace_epochs(epochs)
    }

    /// Forgets the recoveries after `term`, which [`crate::Peers::term_that_went_on`] has shown to be dead.
    pub fn withdraw_after(&self, term: Term) -> Result<()> {
        let _writing = self.0.archive.lock();
        let earlier = self.epochs().until(term);
        write_record(&*self.0.disks.history, FILE, &Vec::from_iter(earlier.handovers()))?;
        *self.0.epochs.write() = earlier;
        Ok(())
    }

    /// Checks the handovers of terms that have begun, oldest first, and keeps them for good. It fails with
    /// [`Error::Conflict`] if they leave out a block that this node knows to be final. A repeat does nothing.
    pub fn learn(&self, handovers: &[Handover]) -> Result<()> {
        let _writing = self.0.archive.lock();
        let extended = self.epochs().extended(handovers)?;
        self.check_terms(&extended)?;
        self.keep_epochs(extended)
    }

    /// Compares the history with those of these terms that are news.
    pub(super) fn check_terms(&self, extended: &Epochs) -> Result<()> {
        self.check_terms_after(self.epochs().term(), extended)
    }

    pub(crate) fn check_terms_after(&self, known: Term, extended: &Epochs) -> Result<()> {
        let news = || extended.handovers().filter(|handover| handover.term() > known);
        let is_given_up =
            |height| news().filter_map(Handover::recovery).any(|it| it.recovery.gives_up(height));
        for handover in news() {
            self.check_agrees(handover.last())?;
            if let Some(signed) = handover.recovery() {
                self.check_loses_nothing(&signed.recovery, is_given_up)?;
            }
        }
        Ok(())
    }

    fn check_loses_nothing(&self, recovery: &Recovery, is_given_up: impl Fn(Height) -> bool) -> Result<()> {
        let Recovery { last, kept, may_lose_payments, .. } = recovery;
        let check = |ours: Header| {
            let theirs = kept.get((ours.height - last.height - 1) as usize).copied();
            if theirs == Some(ours.hash()) {
                return Ok(());
            }
            if !is_given_up(ours.height) {
                return Err(conflict(&ours, theirs, &ours));
            }
            let (height, evidence) = (ours.height, last.clone().into());
            Err(Error::Conflict {
                height,
                ours: ours.hash(),
                theirs,
                is_given_up: theirs.is_none(),
                evidence,
            })
        };
        // A node whose handovers were damaged learns them again, and holds blocks of the very terms that are news.
        let known = self.epochs();
        let is_of_known_term = |it: &Sealed| known.verify(&it.header, &it.seal);
        let next = self.sealed_from(recovery.end().saturating_add(1))?;
        let through = match next.or(self.0.disks.discarded()?) {
            Some(next) if !is_of_known_term(&next) => recovery.end(),
            // Headers with no seal and no state are left from a download, and nothing shows whose term they are.
            None if self.state().is_none() => recovery.end(),
            _ => self.0.history.last().unwrap_or(0),
        };
        let later = last.height.saturating_add(1)..=through;
        later.into_iter().try_for_each(|height| self.0.history.header(height)?.map_or(Ok(()), check))?;
        let discarded = self.0.discarded.lock().clone().filter(is_of_known_term).map(|sealed| sealed.header);
        discarded.filter(|ours| ours.height > last.height && !may_lose_payments).map_or(Ok(()), check)
    }

    /// Makes `epochs` the node's own, if they go further. The caller holds the lock on changes.
    pub(super) fn keep_epochs(&self, epochs: Epochs) -> Result<()> {
        if epochs.term() > self.epochs().term() { self.replace_epochs(epochs) } else { Ok(()) }
    }

    fn replace_epochs(&self, epochs: Epochs) -> Result<()> {
        crate::epochs::save(&epochs, &*self.0.disks.history)?;
        let (term, from) = (epochs.term(), epochs.latest().committee.first_height());
        tracing::info!(epoch = term.epoch, recoveries = term.recoveries, from, "learnt of a new term");
        *self.0.epochs.write() = epochs;
        self.forget_fenced();
        self.forget_given_up()
    }

    /// The record of a block that the operators have given up would outrank those of the blocks in its place.
    pub(super) fn forget_given_up(&self) -> Result<()> {
        let epochs = self.epochs();
        let Some(Sealed { header, seal }) = self.0.disks.discarded()? else { return Ok(()) };
        if epochs.losses().last().is_some_and(|loss| loss.end() < header.height)
            && !epochs.verify(&header, &seal)
        {
            self.0.disks.history.remove(super::reached::FILE)?;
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
    let evidence = evidence.clone().into();
    Error::Conflict { height: ours.height, ours: ours.hash(), theirs, is_given_up: false, evidence }
}
