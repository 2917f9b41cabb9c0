//! The muster counts the answers to a starting validator's roll call. It is complete once enough have come to
//! rule out that a silent validator holds later final blocks. It uses no clock, disk or socket.

use std::{collections::BTreeMap, time::Duration};
use stepwise_types::{faults, quorum};

/// What a validator's home knows about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Provenance {
    /// Its files are the ones that the validator wrote, or its keys have never been in another home.
    #[default]
    Original,
    /// It bears no mark either way.
    Unmarked,
    /// It was copied, so it may be a backup.
    Copy,
    /// Its keys have served on this chain, with a vote record that it no longer has.
    Replacement,
}

/// How far a validator's answer can be relied on to be its latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// Its home is a copy or a replacement.
    Doubtful,
    /// Its home looks original, as a whole disk image that was put back would too.
    Restarted,
    /// Its own muster is complete.
    Checked,
}

/// The standings of those that have answered this run's roll call.
pub struct Muster {
    validators: usize,
    own: Standing,
    peers: BTreeMap<usize, Standing>,
    /// When a quorum had first answered.
    quorum_at: Option<Duration>,
}

impl Muster {
    pub fn new(validators: usize, provenance: Provenance, has_record: bool) -> Self {
        let own = match (provenance, has_record) {
            (Provenance::Copy, _) | (Provenance::Unmarked | Provenance::Replacement, false) => {
                Standing::Doubtful
            }
            _ => Standing::Restarted,
        };
        Self { validators, own, peers: BTreeMap::new(), quorum_at: None }
    }

    /// Completes the muster without any answers, because this process completed it in the term before.
    pub fn waive(&mut self) {
        self.own = Standing::Checked;
    }

    pub fn own(&self) -> Standing {
        self.own
    }

    pub fn is_complete(&self) -> bool {
        self.own == Standing::Checked
    }

    pub fn note(&mut self, peer: usize, standing: Standing) {
        self.peers.insert(peer, standing);
    }

    pub fn has_answered(&self, peer: usize) -> bool {
        self.peers.contains_key(&peer)
    }

    pub fn has_quorum(&self) -> bool {
        self.count(Standing::Doubtful) >= quorum(self.validators)
    }

    pub fn has_everyone(&self) -> bool {
        self.count(Standing::Doubtful) == self.validators
    }

    /// The time since a quorum had answered.
    pub fn waited(&self, now: Duration) -> Duration {
        self.quorum_at.map_or(Duration::ZERO, |at| now.saturating_sub(at))
    }

    /// Whether it would be complete after a wait, with no further answer.
    pub fn is_bounded(&self) -> bool {
        self.has_quorum() && self.is_in_every_quorum(Standing::Restarted)
    }

    /// Completes the muster if it can be, given how long to wait for silent validators.
    pub fn review(&mut self, now: Duration, limit: Duration) {
        self.quorum_at = self.quorum_at.or(self.has_quorum().then_some(now));
        if self.has_everyone()
            || self.has_quorum() && self.is_in_every_quorum(Standing::Checked)
            || self.is_bounded() && self.waited(now) >= limit
        {
            self.own = Standing::Checked;
        }
    }

    fn is_in_every_quorum(&self, least: Standing) -> bool {
        self.count(least) > faults(self.validators)
    }

    fn count(&self, least: Standing) -> usize {
        self.peers.values().chain([&self.own]).filter(|standing| **standing >= least).count()
    }
}

#[cfg(test)]
mod tests {
    use super::{Standing::*, *};

    const LIMIT: Duration = Duration::from_secs(15);

    /// How long one of seven validators waits for its muster, given these answers: not at all, until the limit,
    /// or for ever (`None`).
    fn complete_after(provenance: Provenance, peers: &[Standing]) -> Option<Duration> {
        let mut muster = Muster::new(7, provenance, true);
        peers.iter().enumerate().for_each(|(peer, standing)| muster.note(peer, *standing));
        [Duration::ZERO, LIMIT, 1000 * LIMIT].into_iter().find(|now| {
            muster.review(*now, LIMIT);
            muster.is_complete()
        })
    }

    #[test]
    fn it_takes_everyone_or_a_sound_member_of_every_quorum() {
        use Provenance::{Copy, Original};
        let at_once = Some(Duration::ZERO);
        assert_eq!(complete_after(Original, &[Checked; 3]), None);
        assert_eq!(complete_after(Copy, &[Checked, Checked, Checked, Doubtful]), at_once);
        assert_eq!(complete_after(Copy, &[Doubtful; 6]), at_once);
        assert_eq!(complete_after(Original, &[Checked, Checked, Restarted, Restarted]), Some(LIMIT));
        assert_eq!(complete_after(Original, &[Restarted, Restarted, Doubtful, Doubtful]), Some(LIMIT));
        assert_eq!(complete_after(Copy, &[Checked, Checked, Doubtful, Doubtful, Doubtful]), None);
    }
}
