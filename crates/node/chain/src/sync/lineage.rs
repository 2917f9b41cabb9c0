//! Telling the blocks of an epoch that has ended from others that its validators could seal afterwards.
//!
//! A handover names the epoch's last block, and each header names its parent. Only that chain is trusted. If its
//! end is lost, the operators name an earlier block in a recovery.

use super::{Peers, peers::Miss};
use crate::{Error, Handover, Result};
use std::collections::BTreeMap;
use stepwise_trust::{Outline, Relation, compare};
use stepwise_types::{Hash, Header, Height, Seal, limits::EXPIRY_WINDOW};

/// For the last height of each ended epoch, the hashes of its headers from there backwards, as far as they are known.
pub(super) type Lineages = BTreeMap<Height, Vec<Hash>>;

/// The block to which those of an ended epoch must lead, and its seal if that is known.
pub(super) type End = (Header, Option<Seal>);

impl Peers {
    /// The last block of the epoch of `height`, if that has ended, or the one that stands in for it.
    pub(super) fn end_of_epoch(&self, height: Height) -> Option<End> {
        let end = self.epochs().handovers().find_map(|handover| match handover {
            Handover::Epoch { last, .. } if last.header.height >= height => Some(last.clone()),
            _ => None,
        })?;
        Some(match self.signed_end().filter(|it| (height..end.header.height).contains(&it.height)) {
            Some(signed) => (signed, None),
            None => (end.header, Some(end.seal)),
        })
    }

    /// The last height of the epoch of `height`, if that has ended and the peers are an archive that lacks the way there.
    pub fn untraceable_end(&self, height: Height) -> Option<Height> {
        Some(self.end_of_epoch(height)?.0.height).filter(|end| !self.may_hold(height..=*end))
    }

    pub(super) fn signed_end(&self) -> Option<Header> {
        self.data()?.signed_end()
    }

    /// Follows the parents of an epoch's `last` block down to `from`. It goes on from where an earlier call stopped.
    pub(super) async fn trace_back(&self, last: &Header, from: Height) -> Result<()> {
        let end = last.height;
        loop {
            let (top, hash) = {
                let mut lineages = self.lineages();
                // An epoch that was given up may have ended at the same height.
                lineages.retain(|at, hashes| *at >= from && (*at != end || hashes[0] == last.hash()));
                let hashes = lineages.entry(end).or_insert_with(|| vec![last.hash(), last.parent]);
                let Some(oldest) = end.checked_sub(hashes.len() as u64 - 1).filter(|it| *it > from) else {
                    return Ok(());
                };
                // A peer may hold nothing before `from`.
                let top = oldest.max(from + EXPIRY_WINDOW - 1).min(end);
                (top, hashes[(end - top) as usize])
            };
            let window = self.window_from(from, top, hash).await.map_err(|error| match error {
                Error::Pruned(_) => Error::Pruned(from),
                error => error,
            })?;
            if let Some(hashes) = self.lineages().get_mut(&end) {
                for header in window.iter().rev() {
                    if end - header.height + 1 == hashes.len() as u64 {
                        hashes.push(header.parent);
                    }
                }
            }
        }
    }

    /// Compares the histories that end in two blocks, by the parents of the `later` one.
    pub(super) async fn relate(&self, earlier: &Header, later: &Header) -> Result<Relation> {
        let Some(distance) = later.height.checked_sub(earlier.height) else { return Ok(Relation::Unknown) };
        self.trace_back(later, earlier.height).await?;
        let hashes = self.lineages().remove(&later.height).filter(|hashes| hashes[0] == later.hash());
        let traced = hashes.and_then(|hashes| hashes.get(distance as usize).copied());
        let traced = traced.ok_or(Error::Retry("other blocks were traced meanwhile".into()))?;
        Ok(compare(
            &Outline::ending_in(earlier),
            &Outline::up_to(later.height).with_hash(earlier.height, traced),
        ))
    }

    /// The part of a linked run that lies in the epoch which `last` ends, if it leads there.
    pub(super) fn leading_to(
        &self,
        (last, last_seal): &End,
        mut run: Vec<(Header, Option<Seal>)>,
    ) -> std::result::Result<Vec<(Header, Option<Seal>)>, Miss> {
        let end = last.height;
        run.retain(|(header, _)| header.height <= end);
        let (header, seal) = run.last_mut().expect("the run begins in the epoch");
        let known = self.lineages().get(&end).and_then(|it| it.get((end - header.height) as usize).copied());
        let epoch = known.into_iter().fold(Outline::up_to(end), |it, hash| it.with_hash(header.height, hash));
        match compare(&Outline::ending_in(header), &epoch) {
            Relation::Same | Relation::Behind => {
                *seal = seal.take().or_else(|| last_seal.clone());
                Ok(run)
            }
            Relation::Unknown => {
                Err(Miss::Failed("a later epoch's blocks were asked for meanwhile".to_owned()))
            }
            _ => Err(Miss::False("its blocks do not lead to the last of their epoch")),
        }
    }
}
