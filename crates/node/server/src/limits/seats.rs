//! A listener's connections. When they run out, the caller that has the most gives up its oldest.
//!
//! Each connection starts as a stranger's. Known callers get only the ordinary seats, so a full listener always has a
//! stranger's connection to close, and a newcomer always gets the chance to say who it is.

use super::caller::{Caller, client};
use parking_lot::Mutex;
use std::{collections::BTreeMap, net::IpAddr, sync::Arc};
use tokio::sync::oneshot;

/// There is one spare seat for so many ordinary ones.
const ORDINARY_PER_SPARE: usize = 16;

/// A busy connection takes about 130 kB, so one member has no more than this even while seats are free.
const MEMBER_SEATS: usize = 2048;

pub struct Seats(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    ordinary: usize,
    last_number: u64,
    strangers: Group,
    known: Group,
}

/// Each caller's connections by age. Dropping a sender closes its connection.
#[derive(Default)]
struct Group {
    count: usize,
    callers: BTreeMap<Caller, BTreeMap<u64, oneshot::Sender<()>>>,
}

/// One connection's seat, until it is dropped.
pub struct Seat {
    table: Arc<Mutex<Table>>,
    number: u64,
    caller: Mutex<Caller>,
}

impl Seats {
    pub fn new(ordinary: usize) -> Self {
        Self(Mutex::new(Table { ordinary, ..Table::default() }).into())
    }

    /// Whether the next connection will push one out.
    pub fn is_full(&self) -> bool {
        let Table { ordinary, strangers, known, .. } = &*self.0.lock();
        strangers.count + known.count >= ordinary + ordinary.div_ceil(ORDINARY_PER_SPARE)
    }

    /// Seats a new connection. It must close when the receiver ends.
    pub fn admit(&mut self, address: IpAddr) -> (Seat, oneshot::Receiver<()>) {
        let (is_full, mut table) = (self.is_full(), self.0.lock());
        if is_full {
            table.strangers.push_out_above(0);
        }
        table.last_number += 1;
        let (caller, number) = (Caller::Stranger(client(address)), table.last_number);
        let (stay, pushed_out) = oneshot::channel();
        table.strangers.insert(caller, number, stay);
        (Seat { table: self.0.clone(), number, caller: caller.into() }, pushed_out)
    }
}

impl Seat {
    pub fn caller(&self) -> Caller {
        *self.caller.lock()
    }

    /// Notes who uses the connection, and says whether it may stay. If not, it has only a spare seat.
    pub fn claim(&self, caller: Caller) -> bool {
        let mut own = self.caller.lock();
        if matches!(caller, Caller::Stranger(_)) || !matches!(*own, Caller::Stranger(_)) {
            return true;
        }
        let Table { ordinary, strangers, known, .. } = &mut *self.table.lock();
        let wanted = known.callers.get(&caller).map_or(0, BTreeMap::len) + 1;
        let is_greedy = matches!(caller, Caller::Member(_) | Caller::Monitor) && wanted > MEMBER_SEATS;
        if is_greedy || known.count >= *ordinary && !known.push_out_above(wanted) {
            return false;
        }
        let Some(stay) = strangers.remove(*own, self.number) else { return false };
        known.insert(caller, self.number, stay);
        *own = caller;
        true
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let (caller, Table { strangers, known, .. }) = (self.caller(), &mut *self.table.lock());
        strangers.remove(caller, self.number);
        known.remove(caller, self.number);
    }
}

impl Group {
    fn insert(&mut self, caller: Caller, number: u64, stay: oneshot::Sender<()>) {
        self.callers.entry(caller).or_default().insert(number, stay);
        self.count += 1;
    }

    fn remove(&mut self, caller: Caller, number: u64) -> Option<oneshot::Sender<()>> {
        let own = self.callers.get_mut(&caller)?;
        let stay = own.remove(&number)?;
        if own.is_empty() {
            self.callers.remove(&caller);
        }
        self.count -= 1;
        Some(stay)
    }

    /// Closes the oldest connection of the caller that has the most, if that is more than `floor`.
    fn push_out_above(&mut self, floor: usize) -> bool {
        let crowds = self.callers.iter().filter(|(_, own)| own.len() > floor);
        let oldest = crowds
            .filter_map(|(caller, own)| Some((std::cmp::Reverse(own.len()), *own.keys().next()?, *caller)));
        oldest.min().is_some_and(|(_, number, caller)| self.remove(caller, number).is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::PublicKey;
    use tokio::sync::oneshot::error::TryRecvError;

    fn closed(seated: &mut [(Seat, oneshot::Receiver<()>)]) -> Vec<usize> {
        (0..seated.len()).filter(|&at| seated[at].1.try_recv() == Err(TryRecvError::Closed)).collect()
    }

    #[test]
    fn a_stranger_that_floods_pushes_out_only_its_own_connections() {
        let (mut seats, [quiet, loud]) = (Seats::new(3), [1, 2].map(|host| IpAddr::from([192, 0, 2, host])));
        let mut seated = [quiet, loud, loud, loud, loud, loud].map(|address| seats.admit(address));
        assert_eq!(closed(&mut seated), [1, 2]);
    }

    #[test]
    fn a_member_has_a_bound_even_while_seats_are_free() {
        let mut seats = Seats::new(2 * MEMBER_SEATS);
        let seated = Vec::from_iter((0..=MEMBER_SEATS).map(|_| seats.admit([192, 0, 2, 1].into())));
        let staying = seated.iter().filter(|(seat, _)| seat.claim(Caller::Member(PublicKey([1; 32]))));
        assert_eq!(staying.count(), MEMBER_SEATS);
    }

    #[test]
    fn a_member_that_has_every_seat_gives_way_until_the_shares_are_even() {
        let (mut seats, mut seated) = (Seats::new(4), Vec::new());
        let stays = [1, 1, 1, 1, 2, 2, 2].map(|member| {
            seated.push(seats.admit([192, 0, 2, 1].into()));
            seated.last().unwrap().0.claim(Caller::Member(PublicKey([member; 32])))
        });
        assert_eq!(stays, [true, true, true, true, true, true, false]);
        assert_eq!(closed(&mut seated), [0, 1]);
    }
}
