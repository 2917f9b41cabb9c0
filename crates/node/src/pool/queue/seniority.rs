//! Lets the oldest in first, while most members are resending what an outage kept out.
//!
//! Room that goes to whoever asks next leaves some out until they expire, although blocks carry all of the traffic.
//! A refused transaction is not checked, so only accepted ones show what waits outside.

use super::{lane::MAX_HEAD_START, size};
use crate::pool::shares::Shares;
use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};
use stepwise_types::{Height, PublicKey, Transaction, limits::PROMISED_EXPIRY};

/// A transaction is ahead if it expires under so many blocks after those that are being accepted.
const SLACK_BLOCKS: Height = 5;

/// The blocks that are remembered. Clients rest between their tries, and room comes free in lumps.
const MEMORY_BLOCKS: usize = 4;

/// What a member had accepted.
#[derive(Clone, Copy, Default)]
struct Accepted {
    count: u64,
    /// Their sum.
    expiries: u64,
}

type ByMember = BTreeMap<PublicKey, Accepted>;

/// What most members are resending.
struct Elders {
    expiry: Height,
    /// The members whose accepted transactions were old, and what the median one of them has waiting.
    members: ByMember,
    usual_load: usize,
}

#[derive(Default)]
pub struct Seniority {
    /// Since the last block.
    accepted: ByMember,
    /// Before each of the last blocks, newest first.
    earlier: VecDeque<ByMember>,
    elders: Option<Elders>,
}

impl Seniority {
    pub fn accept(&mut self, transaction: &Transaction) {
        count(&mut self.accepted, transaction);
    }

    /// Moves to a height in an overload. Each member counts once, so one's flood of old transactions decides nothing.
    ///
    /// The `queue` counts too. Behind a long one, only modest members' new transactions are accepted.
    pub fn advance<'a>(
        &mut self,
        height: Height,
        queue: impl Iterator<Item = &'a Transaction>,
        queued: &Shares,
    ) {
        self.earlier.push_front(mem::take(&mut self.accepted));
        self.earlier.truncate(MEMORY_BLOCKS);
        let mut members = ByMember::new();
        self.earlier.iter().flatten().for_each(|(key, more)| members.entry(*key).or_default().add(*more));
        queue.for_each(|transaction| count(&mut members, transaction));
        let is_old = |expiry: &Height| expiry + MAX_HEAD_START < height + PROMISED_EXPIRY;
        self.elders = median(members.values().map(Accepted::expiry)).filter(is_old).map(|expiry| {
            members.retain(|_, it| is_old(&it.expiry()));
            let usual_load = median(members.keys().map(|key| queued.held_by(key))).unwrap_or(0);
            Elders { expiry, members, usual_load }
        });
    }

    pub fn has_elders(&self) -> bool {
        self.elders.is_some()
    }

    /// By how many blocks a transaction is ahead, if its age decides. It does not for a member that has no old ones,
    /// and holds under half as much as those that have.
    pub fn lead(&self, transaction: &Transaction, queued: &Shares) -> Option<Height> {
        let Elders { expiry, members, usual_load } = self.elders.as_ref()?;
        let load = queued.held_by(&transaction.signer) + size(transaction);
        let is_in_backlog = members.contains_key(&transaction.signer) || 2 * load > *usual_load;
        is_in_backlog.then(|| (expiry + SLACK_BLOCKS).saturating_sub(transaction.expires))
    }
}

impl Accepted {
    fn add(&mut self, more: Self) {
        self.count += more.count;
        self.expiries += more.expiries;
    }

    /// The mean.
    fn expiry(&self) -> Height {
        self.expiries / self.count
    }
}

fn count(members: &mut ByMember, &Transaction { signer, expires, .. }: &Transaction) {
    members.entry(signer).or_default().add(Accepted { count: 1, expiries: expires });
}

/// Of two in the middle, it is the higher.
fn median<T: Copy + Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
