//! How fast this node stages the steps that come next.

use std::{collections::VecDeque, time::Duration};

/// What the staged steps cost, piece by piece. A node that is far ahead may have reached cheaper data than the
/// cursor has, so it goes by its oldest pieces.
#[derive(Clone, Debug, Default)]
pub struct Rate {
    /// Each piece's weight, and its wall time unless a block interrupted it. Oldest first.
    pieces: VecDeque<(u64, Option<Duration>)>,
    weight: u64,
}

impl Rate {
    /// Notes a staged piece.
    pub fn observe(&mut self, weight: u64, time: Option<Duration>) {
        self.pieces.push_back((weight, time));
        self.weight += weight;
    }

    /// Forgets the oldest pieces, but for those that make up this weight.
    pub fn keep(&mut self, weight: u64) {
        while let Some((oldest, _)) =
            self.pieces.pop_front_if(|(oldest, _)| self.weight - *oldest >= weight.max(1))
        {
            self.weight -= oldest;
        }
    }

    /// The time of the pieces that it goes by.
    pub fn timed(&self) -> Duration {
        self.pieces.iter().filter_map(|(_, time)| *time).sum()
    }

    /// The weight that it stages in this much time, if any piece shows it.
    pub fn weight_in(&self, idle: Duration) -> Option<u64> {
        let (mut weight, mut spent) = (0, Duration::ZERO);
        for (piece, time) in self.pieces.iter().filter_map(|&(weight, time)| Some((weight, time?))) {
            (weight, spent) = (weight + u128::from(piece), spent + time);
            if spent >= idle {
                break;
            }
        }
        (weight * idle.as_nanos()).checked_div(spent.as_nanos())?.try_into().ok()
    }
}
