//! How shards travel from their holders to the other validators.
//!
//! The library has each validator send its shard to all, although a third of them rebuild the block. The rest would arrive
//! while that runs, and take the processor from it. So in each view a validator declines the shards of all but
//! [its suppliers](super::suppliers), and asks for them after all if the block does not come in time.
//!
//! A shard is held back only from a peer that has declined it. So a lost order or an older release costs bytes, and no block.

use super::suppliers::Suppliers;
use crate::{
    network::{Inbox, Sender},
    pacer::Pacer,
    protocol::{Committee, Peer},
};
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients, Sender as _};
use commonware_runtime::IoBufs;
use parking_lot::Mutex;
use std::{
    collections::{BTreeSet, VecDeque},
    convert::Infallible,
    fmt,
    future::pending,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, SystemTime},
};
use stepwise_host::Host;
use stepwise_types::encode;
use tokio::sync::Notify;

/// A smaller shard goes to all, since it costs little more than an order.
const LARGE_BYTES: usize = 4 << 10;

/// A validator gives orders until so many views after its last large shard. That spans a few dead leaders, or its own turn.
const ORDERING_VIEWS: u64 = 8;

/// A validator keeps so many of its shards for peers that ask late.
const KEPT_SHARDS: usize = 2;

/// What a validator tells each peer when it enters a view, and again if it lacks the block.
#[derive(BorshSerialize, BorshDeserialize)]
struct Order {
    view: u64,
    wants_shard: bool,
    /// The sender's steady clock.
    sent_us: u64,
    /// That of the receiver's last order, plus the time since it came. What the receiver's clock is ahead is a round trip.
    echo_us: Option<u64>,
}

/// One of this validator's shards, and the peers that have not been sent it.
struct Held {
    view: u64,
    shard: IoBufs,
    from: BTreeSet<usize>,
}

/// A peer's last order.
#[derive(Clone, Copy, Default)]
struct Heard {
    declined_view: Option<u64>,
    /// When it was sent by that peer's clock, and when it came by ours.
    times_us: Option<(u64, u64)>,
}

#[derive(Default)]
struct Books {
    /// Absent in a small network.
    suppliers: Option<Suppliers>,
    heard: Vec<Heard>,
    held: VecDeque<Held>,
    /// The latest view, and the peers whose shards this validator has declined in it.
    declined: (u64, Vec<usize>),
    /// The same for the block that is on its way, with the time at which it will ask them.
    awaited: Option<(u64, Vec<usize>, Duration)>,
    /// The highest view whose block it has rebuilt.
    rebuilt: u64,
}

/// Gives and follows orders for shards. Peers are named by their places in the committee.
pub struct Supply {
    host: Host,
    committee: Committee,
    index: usize,
    pacer: Arc<Pacer>,
    shards: Sender,
    orders: Sender,
    books: Mutex<Books>,
    is_awaiting: Notify,
}

impl Supply {
    pub fn new(host: Host, committee: Committee, index: usize, pacer: Arc<Pacer>, ways: [Sender; 2]) -> Self {
        let ([shards, orders], size) = (ways, committee.peers().len());
        let (suppliers, heard) =
            (Suppliers::new(size, committee.faults(), index), vec![Heard::default(); size]);
        let books = Mutex::new(Books { suppliers, heard, ..Books::default() });
        Self { host, committee, index, pacer, shards, orders, books, is_awaiting: Notify::new() }
    }

    /// Gives the orders for a new view, while blocks are large.
    pub fn entered(&self, view: u64) {
        let books = &mut *self.books.lock();
        let (last, _) = std::mem::replace(&mut books.declined, (view, Vec::new()));
        let is_busy = books.held.front().is_some_and(|held| view <= held.view + ORDERING_VIEWS);
        let Some(suppliers) = books.suppliers.as_mut().filter(|_| is_busy) else { return };
        if books.rebuilt == last {
            suppliers.review(self.committee.leader_index(last));
        }
        let wanted = suppliers.choose(view, self.committee.leader_index(view));
        for (peer, is_wanted) in wanted.into_iter().enumerate().filter(|(peer, _)| *peer != self.index) {
            self.order(books, peer, view, is_wanted);
            books.declined.1.extend((!is_wanted).then_some(peer));
        }
    }

    /// Notes that a view has a proposal, whose shards are then on their way.
    pub fn proposed(&self, view: u64) {
        let books = &mut *self.books.lock();
        let is_lacking = books.rebuilt < view && self.committee.leader_index(view) != self.index;
        if is_lacking && books.declined.0 == view && !books.declined.1.is_empty() {
            let due = self.host.elapsed() + self.pacer.timeouts().shards();
            books.awaited = Some((view, std::mem::take(&mut books.declined.1), due));
            self.is_awaiting.notify_one();
        }
    }

    /// Notes that the block of a view is here.
    pub fn rebuilt(&self, view: u64) {
        let books = &mut *self.books.lock();
        books.rebuilt = books.rebuilt.max(view);
        books.awaited.take_if(|(awaited, ..)| *awaited <= view);
    }

    /// Follows the peers' orders, and asks for the shards that it has declined when a block is overdue.
    pub async fn run(&self, orders: Inbox) -> Infallible {
        loop {
            let due = self.books.lock().awaited.as_ref().map(|(.., due)| *due);
            let overdue = async {
                let Some(due) = due else { return pending().await };
                self.host.sleep(due.saturating_sub(self.host.elapsed())).await;
            };
            tokio::select! {
                biased;
                () = self.is_awaiting.notified() => {}
                () = overdue => self.ask_if_overdue(),
                (peer, order) = orders.pop() => {
                    if let Some((peer, order)) = self.place(&peer).zip(borsh::from_slice(order.as_ref()).ok()) {
                        self.follow(peer, order);
                    }
                }
            }
        }
    }

    fn ask_if_overdue(&self) {
        let books = &mut *self.books.lock();
        let Some((view, declined, _)) = books.awaited.take_if(|(.., due)| *due <= self.host.elapsed()) else {
            return;
        };
        tracing::info!(view, "a block is late, so it asks all validators for their shards");
        books.suppliers.iter_mut().for_each(|suppliers| suppliers.went_short(view));
        declined.into_iter().for_each(|peer| self.order(books, peer, view, true));
    }

    fn order(&self, books: &Books, peer: usize, view: u64, wants_shard: bool) {
        let sent_us = self.now_us();
        let echo_us = books.heard[peer].times_us.map(|(sent, came)| sent.saturating_add(sent_us - came));
        let order = encode(&Order { view, wants_shard, sent_us, echo_us });
        self.orders.clone().send(Recipients::One(self.committee.peers()[peer].clone()), order, true);
    }

    fn follow(&self, peer: usize, Order { view, wants_shard, sent_us, echo_us }: Order) {
        let (books, now_us) = (&mut *self.books.lock(), self.now_us());
        books.heard[peer] =
            Heard { declined_view: (!wants_shard).then_some(view), times_us: Some((sent_us, now_us)) };
        let trip = echo_us.and_then(|echo| now_us.checked_sub(echo)).map(Duration::from_micros);
        books.suppliers.iter_mut().for_each(|suppliers| suppliers.heard(peer, view, trip));
        for held in books.held.iter_mut().filter(|held| wants_shard && held.view >= view) {
            if held.from.remove(&peer) {
                let peer = Recipients::One(self.committee.peers()[peer].clone());
                self.shards.clone().send(peer, held.shard.clone(), true);
            }
        }
    }

    /// Keeps this validator's own shard, and gives the peers that get it now. One that is a view further has the block.
    fn hold_back(&self, shard: &IoBufs) -> Recipients<Peer> {
        let (view, _) = self.pacer.view();
        let books = &mut *self.books.lock();
        if shard.len() < LARGE_BYTES || books.suppliers.is_none() {
            return Recipients::All;
        }
        let declines =
            |peer: &usize| books.heard[*peer].declined_view.is_some_and(|it| it == view || it == view + 1);
        let (from, to): (BTreeSet<_>, _) =
            (0..books.heard.len()).filter(|it| *it != self.index).partition(declines);
        books.held.push_front(Held { view, shard: shard.clone(), from });
        books.held.truncate(KEPT_SHARDS);
        Recipients::Some(to.into_iter().map(|peer| self.committee.peers()[peer].clone()).collect())
    }

    fn place(&self, peer: &Peer) -> Option<usize> {
        self.committee.peers().position(peer)
    }

    fn now_us(&self) -> u64 {
        self.host.elapsed().as_micros() as u64
    }
}

/// The library's way out for shards.
#[derive(Clone)]
pub struct Dispatch(pub Arc<Supply>);

/// That way, with the recipients that the library has named.
pub struct Addressed<'a>(&'a Supply, Recipients<Peer>);

impl LimitedSender for Dispatch {
    type PublicKey = Peer;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, recipients: Recipients<Peer>) -> Result<Addressed<'_>, SystemTime> {
        Ok(Addressed(&self.0, recipients))
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = Peer;

    /// They depend on the shard, and the library only counts them for its log.
    fn recipients(&self) -> Vec<Peer> {
        Vec::new()
    }

    /// The library sends only a validator's own shard to all. A leader names each recipient.
    fn send(self, shard: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let (Self(supply, recipients), shard) = (self, shard.into());
        let recipients = if let Recipients::All = recipients { supply.hold_back(&shard) } else { recipients };
        supply.shards.clone().send(recipients, shard, priority);
        Unreliable::new(Feedback::Ok)
    }
}

/// The library's way in.
pub struct Receipts {
    pub inbox: Inbox,
    pub supply: Arc<Supply>,
}

impl fmt::Debug for Receipts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Receipts").finish_non_exhaustive()
    }
}

impl Receiver for Receipts {
    type Error = Infallible;
    type PublicKey = Peer;

    async fn recv(&mut self) -> Result<Message<Peer>, Infallible> {
        let (peer, shard) = self.inbox.pop().await;
        if let Some((place, suppliers)) =
            self.supply.place(&peer).zip(self.supply.books.lock().suppliers.as_mut())
        {
            suppliers.got_shard(place);
        }
        Ok((peer, shard))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inbox.capacity()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_is_pinned() {
        let order = Order { view: 1, wants_shard: true, sent_us: 2, echo_us: Some(3) };
        assert_eq!(encode(&order), b"\x01\0\0\0\0\0\0\0\x01\x02\0\0\0\0\0\0\0\x01\x03\0\0\0\0\0\0\0");
    }
}
