//! A bounded amount, such as a lane's requests or bytes, of which no member or stranger can take all.

use super::Caller;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// One part in so many is for operators alone.
const OPERATORS_PART: usize = 8;

/// Another is for callers that hold nothing yet, so that those who flood the room together leave some to the rest.
const NEWCOMERS_PART: usize = 8;

/// A member that holds nothing gets one part in so many, or one, even beside a full room. Certificates bound the members.
const LEAST_PART: usize = 1024;

/// A caller, and perhaps one kind of its requests.
type Holder = (Caller, Option<usize>);

#[derive(Clone)]
pub struct Room {
    size: usize,
    holdings: Arc<Mutex<Holdings>>,
}

struct Holdings {
    free: usize,
    held: BTreeMap<Holder, usize>,
}

/// Some of a room, until it is dropped.
pub struct Taken {
    holdings: Arc<Mutex<Holdings>>,
    holder: Holder,
    amount: usize,
    /// Whether it came on top of the room.
    is_beside: bool,
}

impl Room {
    pub fn new(size: usize) -> Self {
        Self { size, holdings: Mutex::new(Holdings { free: size, held: BTreeMap::new() }).into() }
    }

    /// Takes `amount` for the current caller. Only an operator gets more once it holds as much as is free.
    pub fn take(&self, amount: usize) -> Option<Taken> {
        let caller = Caller::current();
        self.take_if((caller, None), amount, |held, free| {
            let kept = self.size / OPERATORS_PART + if held == 0 { 0 } else { self.size / NEWCOMERS_PART };
            matches!(caller, Caller::Operator(_)) || held < free && free - amount >= kept
        })
        .or_else(|| self.take_least(caller, amount))
    }

    /// Takes one for a `kind` of the current caller's requests, unless that kind holds as much as is free.
    pub fn take_for(&self, kind: usize) -> Option<Taken> {
        self.take_if((Caller::current(), Some(kind)), 1, |held, free| held < free)
    }

    fn take_least(&self, caller: Caller, amount: usize) -> Option<Taken> {
        let (holder, held) = ((caller, None), &mut self.holdings.lock().held);
        let is_due = matches!(caller, Caller::Member(_)) && amount <= (self.size / LEAST_PART).max(1);
        (is_due && !held.contains_key(&holder)).then(|| {
            held.insert(holder, amount);
            Taken { holdings: self.holdings.clone(), holder, amount, is_beside: true }
        })
    }

    fn take_if(
        &self,
        holder: Holder,
        amount: usize,
        is_fair: impl Fn(usize, usize) -> bool,
    ) -> Option<Taken> {
        let Holdings { free, held } = &mut *self.holdings.lock();
        if amount > *free || !is_fair(held.get(&holder).copied().unwrap_or(0), *free) {
            return None;
        }
        *free -= amount;
        *held.entry(holder).or_default() += amount;
        Some(Taken { holdings: self.holdings.clone(), holder, amount, is_beside: false })
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        let Holdings { free, held } = &mut *self.holdings.lock();
        *free += if self.is_beside { 0 } else { self.amount };
        let own = held.entry(self.holder).or_default();
        *own -= self.amount;
        if *own == 0 {
            held.remove(&self.holder);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::iter::from_fn;
    use stepwise_types::PublicKey;

    #[tokio::test]
    async fn each_member_leaves_room_for_the_next_and_all_leave_some_for_operators() {
        let (room, mut taken) = (Room::new(64), Vec::new());
        let fill = async || Vec::from_iter(from_fn(|| room.take(1)));
        for member in 0..100 {
            taken.push(Caller::Member(PublicKey([member; 32])).asks(fill()).await);
        }
        taken.push(fill().await);
        assert_eq!(
            Vec::from_iter(taken.drain(..).map(|it| it.len())),
            [&[32, 16][..], &[1; 98], &[8]].concat()
        );
        assert_eq!(fill().await.len(), 64);
        assert!(room.holdings.lock().held.is_empty());
    }
}
