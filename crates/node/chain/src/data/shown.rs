//! Sealed headers that others show to a node, and that its history lacks.
//!
//! Anybody may show one, so a seal counts only if enough validators of the latest known term made it, in that term, an
//! earlier one or a signed recovery. Even those may have retired, if the node is behind.
//! So it only keeps the node from serving, until peers have confirmed that the term has not ended.

use super::{Data, terms::conflict};
use crate::{Handover, Result, Sealed};
use stepwise_trust::{Outline, Relation, compare};
use stepwise_types::{Hash, Header, Height};

/// A sealed header that is ahead of the node's history, or conflicts with it.
#[derive(Clone)]
pub struct Dispute {
    /// The header and its seal.
    pub sealed: Sealed,
    /// The recoveries that lead to the seal's term, if the node lacks them.
    pub recoveries: Vec<Handover>,
    /// The node's own block at that height, if it has one.
    pub rival: Option<Header>,
    /// The term in which the seal was checked.
    term: Hash,
}

impl Data {
    /// Compares the history with the one that ends in `theirs`, and gives its own block at that height.
    pub(super) fn relation_to(&self, theirs: &Header) -> Result<(Relation, Option<Header>)> {
        let (last, ours) = (self.0.history.last().unwrap_or(0), self.0.history.header(theirs.height)?);
        let relation = match compare(&Outline::up_to(last).with(ours.as_ref()), &Outline::ending_in(theirs)) {
            // Whether a later block continues this history shows only once the node gets there.
            Relation::Unknown if theirs.height > last => Relation::Behind,
            relation => relation,
        };
        Ok((relation, ours))
    }

    /// Compares the history with a sealed header from anybody, and remembers one that it lacks.
    pub fn show(&self, recoveries: Vec<Handover>, sealed: Sealed) -> Result<Relation> {
        let (relation, rival) = self.relation_to(&sealed.header)?;
        if !matches!(relation, Relation::Behind | Relation::Forked) {
            return Ok(relation);
        }
        let epochs = self.epochs();
        if recoveries.iter().any(|it| it.recovery().is_none())
            || !epochs.extended(&recoveries).is_ok_and(|it| it.is_bound_by(&sealed))
        {
            return Ok(Relation::Unknown);
        }
        let new = Dispute { sealed, recoveries, rival, term: epochs.latest().committee.id() };
        let mut dispute = self.0.dispute.lock();
        self.review_dispute(&mut dispute)?;
        let gravity = |it: &Dispute| (it.rival.is_some(), it.sealed.header.height);
        if dispute.as_ref().is_none_or(|old| gravity(old) < gravity(&new)) {
            *dispute = Some(new);
        }
        Ok(relation)
    }

    /// The gravest seal that was shown and that the history still lacks.
    pub fn dispute(&self) -> Result<Option<Dispute>> {
        let mut dispute = self.0.dispute.lock();
        self.review_dispute(&mut dispute)?;
        Ok(dispute.clone())
    }

    fn review_dispute(&self, dispute: &mut Option<Dispute>) -> Result<()> {
        dispute.take_if(|it| it.term != self.epochs().latest().committee.id());
        let Some(open) = dispute else { return Ok(()) };
        match self.relation_to(&open.sealed.header)? {
            (Relation::Behind | Relation::Forked, rival) => open.rival = rival,
            _ => *dispute = None,
        }
        Ok(())
    }

    /// Believes the disputed seal, since enough peers have just shown that the chain is still in `term`. It gives the
    /// height that the seal proves final, or fails with [`crate::Error::Conflict`].
    pub fn believe_shown(&self, term: Hash) -> Result<Option<Height>> {
        match self.dispute()?.filter(|dispute| dispute.term == term) {
            Some(Dispute { sealed: Sealed { header, .. }, rival: Some(ours), .. }) => {
                Err(conflict(&ours, Some(header.hash()), &header))
            }
            dispute => Ok(dispute.map(|it| it.sealed.header.height)),
        }
    }

    /// The node's first sealed block at `height` or above, or else its last. It shows a fork at that height to others.
    pub fn sealed_from(&self, height: Height) -> Result<Option<Sealed>> {
        Ok(self.0.history.sealed_from(height.max(self.0.history.heights().start))?.or_else(|| self.sealed()))
    }
}
