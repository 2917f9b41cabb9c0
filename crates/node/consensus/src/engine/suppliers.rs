//! Chooses the peers whose shards a validator wants. No clock, no I/O.

use std::{collections::VecDeque, time::Duration};

/// The least of so many round trips gives a peer's distance.
const TRIPS: usize = 8;

/// After a block for which it had to ask everybody, a validator declines nothing for so many views.
const WARY_VIEWS: u64 = 4;

/// Differences of distance count from about this many milliseconds on.
const NEAR_MS: u128 = 24;

/// What a validator knows of one peer.
#[derive(Clone, Default)]
struct Peer {
    trips: VecDeque<Duration>,
    /// The view of its latest order. It gives none unless it has been relaying.
    heard_in: u64,
    is_wanted: bool,
    /// Whether a shard has come from it in this view, and whether one did when it was last wanted for a block.
    has_sent: bool,
    is_reliable: bool,
}

impl Peer {
    /// It grows by one when the round trip does by two fifths, so that the peers of a region are equally far.
    fn distance(&self) -> Option<u32> {
        Some((self.trips.iter().min()?.as_millis() + NEAR_MS).saturating_pow(2).ilog2())
    }
}

/// One validator's choice, view by view. Peers are named by their places in the committee.
pub struct Suppliers {
    peers: Vec<Peer>,
    index: usize,
    /// How many reliable peers it wants shards from.
    count: usize,
    wary_until: u64,
}

impl Suppliers {
    /// Nothing, if a network of this `size` has too few shards to spare. A block takes those of `faults` peers.
    pub fn new(size: usize, faults: usize, index: usize) -> Option<Self> {
        let spare = faults.div_ceil(4).max(2);
        let peers = vec![Peer::default(); size];
        (size > 2 + faults + 2 * spare).then_some(Self { peers, index, count: faults + spare, wary_until: 0 })
    }

    pub fn heard(&mut self, peer: usize, view: u64, trip: Option<Duration>) {
        let peer = &mut self.peers[peer];
        peer.heard_in = view;
        trip.into_iter().for_each(|trip| peer.trips.push_front(trip));
        peer.trips.truncate(TRIPS);
    }

    pub fn got_shard(&mut self, peer: usize) {
        self.peers[peer].has_sent = true;
    }

    /// Notes which of the wanted peers have done their part for a block. Its `leader` has none.
    pub fn review(&mut self, leader: usize) {
        for (_, peer) in self.peers.iter_mut().enumerate().filter(|(at, it)| it.is_wanted && *at != leader) {
            peer.is_reliable = peer.has_sent;
        }
    }

    /// Notes that the block of a view has not come in time.
    pub fn went_short(&mut self, view: u64) {
        self.wary_until = view + WARY_VIEWS;
    }

    /// Says for each place whether its shard is wanted in this view.
    ///
    /// It wants the nearest, until enough of them are reliable. Among equals it starts after its own place, which spreads the
    /// load. It declines no peer whose distance it lacks, since that may be a release which sends to all.
    pub fn choose(&mut self, view: u64, leader: usize) -> Vec<bool> {
        let size = self.peers.len();
        let mut order = Vec::from_iter((1..size).map(|step| (self.index + step) % size));
        order.sort_by_cached_key(|place| self.peers[*place].distance());
        let mut lacking = if leader == self.index { 0 } else { self.count };
        for place in order {
            let peer = &mut self.peers[place];
            let is_known = peer.distance().is_some();
            (peer.is_wanted, peer.has_sent) = (lacking > 0 || !is_known || view <= self.wary_until, false);
            let counts =
                is_known && peer.is_reliable && peer.heard_in >= view.saturating_sub(1) && place != leader;
            lacking = lacking.saturating_sub(counts.into());
        }
        self.peers.iter().map(|peer| peer.is_wanted).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER: usize = 59;

    /// Plays a view for a validator of the first of four regions, and gives the peers that it wants.
    fn play(suppliers: &mut Suppliers, view: u64, sends: impl Fn(usize) -> bool) -> Vec<usize> {
        let wanted = suppliers.choose(view, LEADER);
        for peer in 1..60 {
            let trip = Duration::from_millis([1, 180, 25, 80][peer / 15] + peer as u64 % 3);
            suppliers.heard(peer, view, Some(trip));
            if wanted[peer] && sends(peer) {
                suppliers.got_shard(peer);
            }
        }
        suppliers.review(LEADER);
        (0..60).filter(|peer| wanted[*peer]).collect()
    }

    fn nearest(last: usize) -> Vec<usize> {
        (1..15).chain(30..=last).collect()
    }

    fn settled() -> Suppliers {
        let mut suppliers = Suppliers::new(60, 19, 0).unwrap();
        assert_eq!(play(&mut suppliers, 1, |_| true).len(), 59);
        suppliers
    }

    #[test]
    fn it_wants_the_nearest_and_a_quarter_more_than_a_block_takes() {
        assert_eq!(play(&mut settled(), 2, |_| true), nearest(39));
        assert!(!settled().choose(2, 0).contains(&true), "a leader has the block");
        assert!(Suppliers::new(7, 2, 0).is_none() && Suppliers::new(10, 3, 0).is_some());
    }

    #[test]
    fn a_peer_that_sends_nothing_is_made_up_for_until_it_does() {
        let mut suppliers = settled();
        assert_eq!(play(&mut suppliers, 2, |peer| peer > 3), nearest(39));
        assert_eq!(play(&mut suppliers, 3, |_| true), nearest(42));
        assert_eq!(play(&mut suppliers, 4, |_| true), nearest(39));
    }

    #[test]
    fn it_declines_nothing_after_a_shortage_or_a_silence() {
        let mut suppliers = settled();
        suppliers.went_short(1);
        let counts = Vec::from_iter((2..=6).map(|view| play(&mut suppliers, view, |_| true).len()));
        assert_eq!(counts, [59, 59, 59, 59, 24]);
        assert_eq!(play(&mut suppliers, 8, |_| true).len(), 59);
    }
}
