//! What the pool knows of each member, and what it charges for the member's calls.
//!
//! Only running a call shows its weight. So a waiting call is charged the weight that its bytes show, its *face*, times
//! its member's *price*: what that member's calls have lately weighed for their face.

use foldhash::fast::RandomState;
use std::{
    collections::HashMap,
    ops::{Index, IndexMut},
};
use stepwise_types::PublicKey;

/// The price of calls that weigh their face.
const PAR: u64 = 256;

/// No block holds a dearer call, and the bound keeps sums of charges from overflowing.
const HIGHEST_PRICE: u64 = PAR << 16;

/// A price rises at once, and falls by one in so many parts in each block. So it does not pay to alternate.
const PRICE_BLOCKS: u64 = 4;

/// A member's place in the table.
pub type Seat = usize;

#[derive(Clone, Default)]
pub struct Member {
    pub key: PublicKey,
    /// The weight of its calls in recent calm blocks, of which older ones count for less and less.
    pub history: u64,
    /// The weight that its history entitles it to in a block.
    pub share: u64,
    /// The same in a block of the size that leaders have lately built.
    pub held_share: u64,
    /// The price that blocks have shown.
    ran: Option<u64>,
    /// The price that trials of its waiting calls have shown.
    pub tried: Option<u64>,
    /// The rest is about the calls that clients sent to this node.
    pub count: u64,
    pub accepted: u64,
    pub bytes: u64,
    /// The face of those that wait only for their turn.
    pub face: u64,
    /// The face of the accepted ones that wait only for their turn.
    pub accepted_face: u64,
    /// The face of the accepted ones that wait for a release, after which they need their places.
    pub held_face: u64,
    /// The numbers of those that are only queued, and of some that have left since the last block.
    pub queued: Vec<u64>,
    /// The longest that one had waited after the last block.
    pub waited: u64,
    /// The faces of all that have ever come, and of those that had left again by the last block.
    pub came: u64,
    pub left: u64,
    /// The weight that the last block took.
    pub carried: u64,
}

impl Member {
    fn price(&self) -> u64 {
        self.ran.unwrap_or(PAR).max(self.tried.unwrap_or(0))
    }

    /// What its calls of this face are taken to weigh.
    pub fn charge(&self, face: u64) -> u64 {
        face.saturating_mul(self.price()) / PAR
    }

    /// What they take of a reservation, which never counts on a call being light.
    pub fn booking(&self, face: u64) -> u64 {
        self.charge(face).max(face)
    }

    /// Takes in what its calls in a block weighed, if it had any.
    pub fn note_block(&mut self, face: u64, weight: u64) {
        let before = self.ran.unwrap_or(PAR);
        let shown = if face == 0 { before.min(PAR) } else { price_of(face, weight) };
        self.ran = Some(shown + before.saturating_sub(shown) * (PRICE_BLOCKS - 1) / PRICE_BLOCKS);
    }

    /// Takes in what a waiting call weighed in a trial.
    pub fn note_trial(&mut self, face: u64, weight: u64) {
        let shown = price_of(face, weight);
        self.tried = Some(self.tried.map_or(shown, |before| (3 * before + shown) / 4));
    }
}

fn price_of(face: u64, weight: u64) -> u64 {
    (weight.saturating_mul(PAR) / face).clamp(1, HIGHEST_PRICE)
}

/// Every member that has had a call here or in a block, in the order in which they came.
#[derive(Default)]
pub struct Members {
    pub all: Vec<Member>,
    /// Never iterated.
    seats: HashMap<PublicKey, Seat, RandomState>,
    /// Stands for every other member.
    pub stranger: Member,
}

impl Members {
    pub fn get(&self, key: &PublicKey) -> &Member {
        self.seats.get(key).map_or(&self.stranger, |seat| &self.all[*seat])
    }

    pub fn seat(&mut self, key: &PublicKey) -> Seat {
        *self.seats.entry(*key).or_insert_with(|| {
            self.all.push(Member { key: *key, ..self.stranger.clone() });
            self.all.len() - 1
        })
    }

    /// A number for each member, by seat.
    pub fn tally(&self) -> Vec<u64> {
        vec![0; self.all.len()]
    }
}

impl Index<Seat> for Members {
    type Output = Member;

    fn index(&self, seat: Seat) -> &Member {
        &self.all[seat]
    }
}

impl IndexMut<Seat> for Members {
    fn index_mut(&mut self, seat: Seat) -> &mut Member {
        &mut self.all[seat]
    }
}
