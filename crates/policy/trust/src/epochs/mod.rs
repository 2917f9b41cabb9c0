//! The chain of trust: who may seal each height, given only the genesis document.
//!
//! Each term's last block, or its operators' recovery, names the next term. A term's keys seal nothing
//! past its end. Knowledge only grows: no evidence replaces a term that is known, since former keys
//! could forge it. The one exception is a node that [gives up](Epochs::continued_by) terms of which it holds no block.

mod handover;
mod losses;

pub use handover::Handover;

use crate::{Committee, Error, Recovery, Result, Sealed, Term};
use borsh::BorshDeserialize;
use std::sync::Arc;
use stepwise_engine::State;
use stepwise_types::{Epoch, Genesis, Hash, Header, Height, Seal, encode};

/// One term, and the evidence for it.
pub struct Tenure {
    /// Its validators.
    pub committee: Committee,
    /// The epoch that it belongs to.
    pub epoch: Arc<Epoch>,
    /// What began it. The first term has the genesis document instead.
    pub handover: Option<Handover>,
}

impl Tenure {
    /// The recovery that began it, if one did.
    pub fn recovery(&self) -> Option<&Recovery> {
        Some(&self.handover.as_ref()?.recovery()?.recovery)
    }

    /// Whether it began a branch whose last kept block is this one, and the seal is an earlier term's. Such a seal
    /// cannot end the epoch: the next one signs under the branch, so its handover must show that a quorum took that.
    pub fn must_seal_again(&self, Sealed { header, seal }: &Sealed) -> bool {
        self.recovery().is_some_and(|it| it.begins_branch() && it.end() == header.height)
            && header.height >= self.committee.first_height()
            && !self.committee.verify(header, seal)
    }

    /// Whether it is an epoch's first term, or has sealed the block `shown`.
    fn has_begun(&self, shown: Option<&Sealed>) -> bool {
        self.committee.term().recoveries == 0
            || shown.is_some_and(|it| self.committee.verify(&it.header, &it.seal))
    }

    /// Whether this term began with a recovery that lists `header` among the blocks to keep.
    fn keeps(&self, header: &Header) -> bool {
        self.kept_at(header.height).is_some_and(|hash| hash == header.hash())
    }

    fn kept_at(&self, height: Height) -> Option<Hash> {
        let index = usize::try_from(height.checked_sub(self.committee.first_height())?).ok()?;
        self.recovery()?.kept.get(index).copied()
    }
}

/// The terms that are known, every one checked. It never changes, and clones are cheap.
#[derive(Clone)]
pub struct Epochs {
    tenures: Arc<[Arc<Tenure>]>,
}

impl Epochs {
    /// Trusts `genesis`, and knows of no change.
    pub fn new(genesis: &Genesis) -> Result<Self> {
        Ok(Self::starting(genesis, Committee::new(genesis).map_err(refused)?))
    }

    /// The same, for a caller that has checked the first validators' keys.
    pub fn starting(genesis: &Genesis, committee: Committee) -> Self {
        let first = Tenure { committee, epoch: Epoch::first(genesis).into(), handover: None };
        Self { tenures: [first.into()].into() }
    }

    /// The same chain, with no change known.
    pub fn first(&self) -> Self {
        Self { tenures: self.tenures[..1].into() }
    }

    /// The term that decides the block after `height`.
    pub fn after(&self, height: Height) -> &Arc<Tenure> {
        self.up_to(height.saturating_add(1)).last().expect("the first term begins at height 0")
    }

    /// The last term that is known. It may lie ahead of a node that is catching up.
    pub fn latest(&self) -> &Arc<Tenure> {
        self.after(Height::MAX)
    }

    /// The number of that term.
    pub fn term(&self) -> Term {
        self.latest().committee.term()
    }

    fn up_to(&self, height: Height) -> &[Arc<Tenure>] {
        &self.tenures[..self.tenures.partition_point(|tenure| tenure.committee.first_height() <= height)]
    }

    /// Every term, oldest first.
    pub fn tenures(&self) -> impl Iterator<Item = &Tenure> {
        self.tenures.iter().map(Arc::as_ref)
    }

    /// All the evidence, oldest first.
    pub fn handovers(&self) -> impl Iterator<Item = &Handover> {
        self.tenures.iter().filter_map(|tenure| tenure.handover.as_ref())
    }

    /// The same in Borsh, for a proof or a report. It has no bytes if there are none.
    pub fn encoded(&self) -> Vec<u8> {
        self.handovers().flat_map(encode).collect()
    }

    /// [`Epochs::extended`] by what [`Epochs::encoded`] gave.
    pub fn extended_by_encoded(&self, mut bytes: &[u8]) -> Result<Self> {
        let mut known = self.clone();
        while !bytes.is_empty() {
            let next = Handover::deserialize(&mut bytes).map_err(|_| refused("a handover is malformed"))?;
            known = known.extended([&next])?;
        }
        Ok(known)
    }

    /// Whether the validators of its height finalized `header`. It takes a few milliseconds.
    pub fn verify(&self, header: &Header, seal: &Seal) -> bool {
        for tenure in self.up_to(header.height).iter().rev() {
            if tenure.committee.verify(header, seal) {
                return self.contradiction(header).is_none();
            }
            // A block that a recovery kept may have been sealed in the term before, so that term is tried too.
            if !tenure.keeps(header) {
                break;
            }
        }
        false
    }

    /// Whether a seal from anybody shows that its block is final. More than f of its signers must be validators now, since
    /// retired keys can seal whatever they like. And no later recovery may have accepted the loss of its height.
    pub fn is_bound_by(&self, sealed: &Sealed) -> bool {
        if crate::legacy::branchless_loss(self).is_some() {
            return false;
        }
        for tenure in self.tenures.iter().rev() {
            if tenure.committee.sealed_with_members_of(&self.latest().committee, sealed) {
                return true;
            }
            if tenure.recovery().is_some_and(|recovery| recovery.gives_up(sealed.header.height)) {
                break;
            }
        }
        false
    }

    /// The hash of the block that a handover names in place of `header`.
    pub fn contradiction(&self, header: &Header) -> Option<Hash> {
        let last = self.after(header.height).handover.as_ref().map(Handover::last);
        let last = last.filter(|last| last.height == header.height).map(Header::hash);
        let kept = self.up_to(header.height).last().and_then(|tenure| tenure.kept_at(header.height));
        last.into_iter().chain(kept).find(|named| *named != header.hash())
    }

    /// Adds those of `handovers`, oldest first, that are news. It refuses any that is false, leaves a gap or
    /// contradicts a known one. Each takes about 2 ms of a core for each of its validators.
    pub fn extended<'a>(&self, handovers: impl IntoIterator<Item = &'a Handover>) -> Result<Self> {
        handovers.into_iter().try_fold(self.clone(), |known, handover| {
            let term = handover.term();
            if term > known.term() {
                let next = Arc::new(known.successor(handover)?);
                return Ok(Self { tenures: known.tenures.iter().cloned().chain([next]).collect() });
            }
            let is_rival = |ours: &Handover| ours.term() == term && !ours.agrees_with(handover);
            if known.handovers().any(is_rival) && !known.is_superseded(handover) {
                return Err(refused(format!("epoch {} is known to have had another history", term.epoch)));
            }
            Ok(known)
        })
    }

    /// The terms that these recoveries go on from, for a node whose state is at `height`. A loss gives up the terms
    /// that begin above it. A node that was put back knows of those, and holds none of their blocks.
    pub fn continued_by(&self, recoveries: &[Handover], height: Height) -> Self {
        let is_known = |recovery: &Recovery| self.tenures.iter().any(|it| it.recovery() == Some(recovery));
        let goes_back = |recovery: &Recovery| {
            recovery.begins_branch()
                && recovery.last.height.saturating_add(1) < self.latest().committee.first_height()
                && !is_known(recovery)
        };
        match recoveries.last().and_then(Handover::recovery) {
            Some(signed) if goes_back(&signed.recovery) => {
                self.reached_at(height.max(signed.recovery.last.height))
            }
            _ => self.clone(),
        }
    }

    /// The terms that a state at `height` has reached.
    pub fn reached_at(&self, height: Height) -> Self {
        Self { tenures: self.up_to(height.saturating_add(1)).into() }
    }

    /// Whether this is a recovery whose term decides no height, since a later one goes on from the same block.
    /// Validators that took two drafts with one number come together again that way.
    fn is_superseded(&self, handover: &Handover) -> bool {
        let supersedes = |ours: &Handover| ours.term() > handover.term() && ours.last() == handover.last();
        handover.recovery().is_some() && self.handovers().filter(|it| it.recovery().is_some()).any(supersedes)
    }

    /// `handovers` without the recoveries at their end whose terms have not sealed the block `shown`. The operators'
    /// signatures do not show that any validator took those, or that the chain did not go on without them.
    pub fn settled<'a>(&self, handovers: &'a [Handover], shown: Option<&Sealed>) -> Result<&'a [Handover]> {
        if !handovers.iter().any(|it| it.recovery().is_some() && it.term() > self.term()) {
            return Ok(handovers);
        }
        let extended = self.extended(handovers)?;
        let begun = extended.tenures.iter().rev().find(|tenure| tenure.has_begun(shown));
        let term = begun.map_or(self.term(), |tenure| tenure.committee.term().max(self.term()));
        Ok(&handovers[..handovers.iter().take_while(|it| it.term() <= term).count()])
    }

    /// These terms without the recoveries at their end that came after the term which sealed `last`.
    pub fn without_proposals(&self, last: Option<&Sealed>) -> Self {
        let has_begun = self.tenures.iter().rev().find(|tenure| tenure.has_begun(last));
        self.until(has_begun.map_or(self.term(), |tenure| tenure.committee.term()))
    }

    /// These terms without the recoveries at their end that came after `term`.
    pub fn until(&self, term: Term) -> Self {
        let stays = |it: &Arc<Tenure>| it.committee.term() <= term || it.committee.term().recoveries == 0;
        let last = self.tenures.iter().rposition(stays).expect("the first term is no recovery");
        Self { tenures: self.tenures[..=last].into() }
    }

    fn successor(&self, handover: &Handover) -> Result<Tenure> {
        let Tenure { committee, epoch, .. } = &**self.latest();
        let (committee, epoch) = match handover {
            Handover::Epoch { number, last, proof, ledger } => {
                let is_next = *number == epoch.number + 1
                    && last.header.height.saturating_add(1) >= committee.first_height();
                if !is_next || !self.verify(&last.header, &last.seal) || self.latest().must_seal_again(last) {
                    return Err(refused(format!(
                        "epoch {} did not hand over to epoch {number}",
                        epoch.number
                    )));
                }
                let next = handover::proven_epoch(*number, &last.header, proof, ledger)?;
                let Epoch { first_height, validators, .. } = &next;
                (committee.of_epoch(*number, *first_height, validators), next.into())
            }
            Handover::Recovery(signed) => match signed.missing(&epoch.operators) {
                0 => (committee.recovered(&signed.recovery), epoch.clone()),
                missing => {
                    return Err(refused(format!("the recovery lacks {missing} operators' signatures")));
                }
            },
        };
        Ok(Tenure { committee: committee.map_err(refused)?, epoch, handover: Some(handover.clone()) })
    }

    /// These epochs, with the `handover` after `state` if that is an epoch's last. It refuses a state whose
    /// epoch is another than the handovers give for its height.
    pub fn through(&self, state: &State, handover: Option<&Handover>) -> Result<Self> {
        let (height, number) = (state.height(), state.epoch().number);
        let epochs = self.extended(handover)?;
        match epochs.after(height).epoch.number {
            known if known == number => Ok(epochs),
            known => Err(refused(format!(
                "block {height} leads to epoch {number}, but the validators' handovers lead to epoch {known}"
            ))),
        }
    }
}

fn refused(reason: impl ToString) -> Error {
    Error(reason.to_string())
}
