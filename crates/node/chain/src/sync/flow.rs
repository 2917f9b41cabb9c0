//! How many chunks to have on their way from each peer. No clock or socket.
//!
//! A distant peer needs many, to fill the time of a round trip. A slow link needs few, or they would
//! time out in its queue. So each peer's window grows while its answers are prompt, and shrinks while they are late.

use super::peers::Peer;
use std::{collections::BTreeMap, time::Duration};

const FIRST_WINDOW: usize = 4;

/// The most chunks on their way from one peer. A server queues one and a half times as many requests from each
/// peer, which leaves room to ask for receipts.
const MAX_WINDOW: usize = 32;

/// The chunks on their way from all peers, up to a megabyte each.
pub const MAX_CHUNKS: usize = 192;

/// An answer that takes longer than this has waited in a queue. It is half of the shortest time after which a
/// second peer is asked.
const PROMPT: Duration = Duration::from_secs(1);

/// How long a peer that failed is asked only for what the others fail on.
const REST: Duration = Duration::from_secs(5);

struct Lane {
    window: usize,
    asked: usize,
    rests_until: Duration,
}

/// The holders of a lease. `now` is a steady clock.
pub struct Flow(BTreeMap<Peer, Lane>);

impl Flow {
    pub fn new(holders: &[Peer]) -> Self {
        let lane = |&peer| (peer, Lane { window: FIRST_WINDOW, asked: 0, rests_until: Duration::ZERO });
        Self(holders.iter().map(lane).collect())
    }

    /// Takes a place at the peer that uses least of its window. With nothing on its way, there always is one.
    pub fn take(&mut self, now: Duration) -> Option<Peer> {
        let asked: usize = self.0.values().map(|lane| lane.asked).sum();
        let is_open = |lane: &Lane| lane.asked < lane.window && (lane.rests_until <= now || asked == 0);
        let open = self.0.iter_mut().filter(|(_, lane)| asked < MAX_CHUNKS && is_open(lane));
        let (&peer, lane) =
            open.min_by_key(|(_, lane)| (lane.rests_until.max(now), lane.asked * MAX_WINDOW / lane.window))?;
        lane.asked += 1;
        Some(peer)
    }

    /// Gives a place back, with the time that the peer took, or none if it did not supply the chunk.
    pub fn give_back(&mut self, peer: Peer, took: Option<Duration>, now: Duration) {
        let Some(lane) = self.0.get_mut(&peer) else { return };
        lane.asked -= 1;
        match took {
            Some(time) if time <= PROMPT => lane.window = MAX_WINDOW.min(lane.window + 1),
            Some(_) => lane.window = (lane.window - 1).max(1),
            None => (lane.window, lane.rests_until) = (1, now + REST),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills every place, and answers them all with each peer's time. Gives each peer's count.
    fn round(flow: &mut Flow, times: &[Option<Duration>], now: Duration) -> Vec<usize> {
        let taken = Vec::from_iter(std::iter::from_fn(|| flow.take(now)));
        taken.iter().for_each(|&peer| flow.give_back(peer, times[peer], now));
        (0..times.len()).map(|peer| taken.iter().filter(|&&it| it == peer).count()).collect()
    }

    #[test]
    fn prompt_peers_get_more_late_ones_less_and_failing_ones_rest() {
        let (mut flow, times) = (Flow::new(&[0, 1, 2]), [Some(PROMPT), Some(2 * PROMPT), None]);
        let rounds = [0, 0, 0, 1].map(|rests| round(&mut flow, &times, rests * REST));
        assert_eq!(rounds, [[4, 4, 4], [8, 1, 0], [16, 1, 0], [32, 1, 1]]);
    }

    #[test]
    fn memory_is_bounded_and_a_download_never_waits_for_a_rest() {
        let mut many = Flow::new(&Vec::from_iter(0..12));
        let counts = [(); 3].map(|()| round(&mut many, &[Some(PROMPT); 12], Duration::ZERO));
        assert_eq!(counts[2], [MAX_CHUNKS / 12; 12]);
        let mut one = Flow::new(&[0]);
        assert_eq!([(); 2].map(|()| round(&mut one, &[None], Duration::ZERO)), [[4], [1]]);
    }
}
