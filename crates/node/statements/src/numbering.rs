//! Numbers a block's calls as a member's feed does. An index among all conversions would tell which foreign accounts gave money.

use crate::{
    Bookmark, Index, NodeChain, Result, refuse,
    store::{Place, RunId},
};
use std::{
    collections::HashMap,
    time::{Duration, Instant},
};
use stepwise_types::{
    Hash, Height, PublicKey,
    api::{CallOrigin, Cause, PeriodCalls, RanCall},
    correction::Correcting,
};

/// A request counts a block's conversions for this long, and leaves the rest to the next.
const STINT: Duration = Duration::from_secs(2);

/// The conversions with which a block begins, as far as they are counted.
#[derive(Default)]
pub(crate) struct Conversions {
    /// Their indexes, in order.
    by_owner: HashMap<PublicKey, Vec<u32>>,
    count: u32,
    is_whole: bool,
    /// The code and the correction under which they were counted. A return or a correction changes owners in retrospect.
    basis: (Hash, Option<Correcting>),
}

/// Knows whose an account was.
pub trait PastOwners {
    /// Its owner in a block, and the one that a return would make it.
    fn of(&mut self, height: Height, account: &str) -> Result<[Option<PublicKey>; 2]>;
}

/// Translates between the index's places and those of one reader.
pub struct Numbering<'a> {
    /// The index that answers.
    pub index: &'a Index,
    /// The chain that it follows.
    pub chain: &'a NodeChain,
    /// The reader, unless it may see everything.
    pub member: Option<PublicKey>,
}

impl Numbering<'_> {
    /// A page as the reader gets it.
    pub fn shown(&self, mut page: PeriodCalls, owners: &mut dyn PastOwners) -> Result<PeriodCalls> {
        let upgrades = self.upgrades()?;
        let blocks = page.calls.chunk_by_mut(|one, next| one.height == next.height);
        for calls in blocks.filter(|calls| upgrades.contains(&calls[0].height)) {
            self.in_upgrade(calls[0].height, owners, |own, all| {
                calls.iter_mut().try_for_each(|call| {
                    call.index = own_index(own, all, call.index as u32)? as usize;
                    Some(())
                })
            })?;
        }
        let next = self.translated(page.next, true, owners, own_index)?;
        Ok(PeriodCalls { next, ..page })
    }

    /// The `after` that the index understands, for the `next` that the reader got.
    pub fn stored(&self, after: Option<String>, owners: &mut dyn PastOwners) -> Result<Option<String>> {
        self.translated(after, false, owners, stored_index)
    }

    fn translated(
        &self,
        bookmark: Option<String>,
        to_members: bool,
        owners: &mut dyn PastOwners,
        translate: fn(&[u32], u32, u32) -> Option<u32>,
    ) -> Result<Option<String>> {
        let Some(mut bookmark) = bookmark.map(|text| text.parse::<Bookmark>()).transpose()? else {
            return Ok(None);
        };
        let Place(height, index) = bookmark.next;
        if bookmark.is_members != to_members
            && self.upgrades()?.contains(&height)
            && let Some(index) = self.in_upgrade(height, owners, |own, all| translate(own, all, index))?
        {
            (bookmark.next.1, bookmark.is_members) = (index, to_members);
        }
        if bookmark.is_members && !to_members {
            return refuse(Cause::Malformed, "this `after` needs the certificate of the member that got it");
        }
        Ok(Some(bookmark.to_string()))
    }

    fn upgrades(&self) -> Result<Vec<Height>> {
        Ok(self.index.runs()?.into_iter().flat_map(|run| run.upgrades).collect())
    }

    /// For a member and the block of an upgrade, runs `work` on the indexes of its own conversions and the number of all.
    /// That fails if an account has changed hands since they were counted.
    fn in_upgrade<T>(
        &self,
        height: Height,
        owners: &mut dyn PastOwners,
        work: impl FnOnce(&[u32], u32) -> Option<T>,
    ) -> Result<Option<T>> {
        let Some(member) = self.member else { return Ok(None) };
        let run = self.index.coverage(self.chain)?.of(height..=height)?[0].0.id;
        let (block, mut counted) = (self.index.stamp(run, height)?.hash, self.index.conversions.lock());
        let conversions = counted.entry(block).or_default();
        let system = self.chain.state.system();
        let basis = (system.code_hash, system.correction.clone());
        if conversions.basis != basis {
            *conversions = Conversions { basis, ..Conversions::default() };
        }
        if !conversions.is_whole {
            self.count(run, height, owners, conversions)?;
        }
        let done @ Some(_) =
            work(conversions.by_owner.get(&member).map_or(&[], |own| own), conversions.count)
        else {
            counted.remove(&block);
            return still_counting(height);
        };
        Ok(done)
    }

    fn count(
        &self,
        run: RunId,
        height: Height,
        owners: &mut dyn PastOwners,
        conversions: &mut Conversions,
    ) -> Result<()> {
        let began = Instant::now();
        let [first, last] =
            [conversions.count, u32::MAX].map(|index| Place(height, index).under(&run.prefix()));
        for chunk in self.index.calls.range(first..=last) {
            let calls: Vec<RanCall> = borsh::from_slice(&chunk.into_inner()?.1)?;
            let given = calls.iter().take_while(|call| call.origin == CallOrigin::Conversion).map(|call| {
                let mut postings = call.postings.iter().flat_map(|it| it.iter(&call.call).flatten());
                postings.next().map_or(Ok([None; 2]), |posting| owners.of(height, posting.account))
            });
            let given = given.collect::<Result<Vec<_>>>()?;
            for [now, returned] in &given {
                now.iter().chain(returned.iter().filter(|_| returned != now)).for_each(|owner| {
                    conversions.by_owner.entry(*owner).or_default().push(conversions.count)
                });
                conversions.count += 1;
            }
            if given.len() < calls.len() {
                break;
            } else if began.elapsed() > STINT {
                return still_counting(height);
            }
        }
        conversions.is_whole = true;
        Ok(())
    }
}

fn still_counting<T>(height: Height) -> Result<T> {
    refuse(Cause::NotYet, format!("it is looking for the member's accounts in the upgrade of block {height}"))
}

fn own_index(own: &[u32], all: u32, stored: u32) -> Option<u32> {
    match stored.checked_sub(all) {
        Some(past) => Some(own.len() as u32 + past),
        None => own.binary_search(&stored).ok().map(|rank| rank as u32),
    }
}

fn stored_index(own: &[u32], all: u32, index: u32) -> Option<u32> {
    own.get(index as usize).copied().or_else(|| Some(all.saturating_add(index - own.len() as u32)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_members_indexes_have_no_gaps_and_lead_back_to_their_calls() {
        let (own, all) = ([2, 7], 9);
        for (index, stored) in (0..).zip([2, 7, 9, 10]) {
            assert_eq!(
                (own_index(&own, all, stored), stored_index(&own, all, index)),
                (Some(index), Some(stored))
            );
        }
        assert_eq!(own_index(&own, all, 3), None);
    }
}
