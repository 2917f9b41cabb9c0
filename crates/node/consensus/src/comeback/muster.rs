//! The muster counts the answers to a starting validator's roll call. It is complete once enough have come to
//! rule out that later final blocks exist than the answers show. It uses no clock, disk or socket.

use std::{collections::BTreeMap, time::Duration};
use stepwise_types::{faults, quorum};

/// How far a validator's answer can be relied on to be its latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// Its home may be old, or has lost votes.
    Doubtful,
    /// Its home looks original, as a recent disk image that was put back would too.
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
    pub fn new(validators: usize) -> Self {
        Self { validators, own: Standing::Doubtful, peers: BTreeMap::new(), quorum_at: None }
    }

    /// Completes the muster whatever the answers, because no earlier run can have voted in this term.
    pub fn waive(&mut self) {
        self.own = Standing::Checked;
    }

    /// Says whether the validator's own home can be relied on.
    pub fn set_sound(&mut self, is_sound: bool) {
        if !self.is_complete() {
            self.own = if is_sound { Standing::Restarted } else { Standing::Doubtful };
        }
    }

    pub fn own(&self) -> Standing {
        self.own
    }

    pub fn is_complete(&self) -> bool {
        self.own == Standing::Checked
    }

    /// Whether there is nobody left to wait for. The validator may then fetch blocks, but signs and serves only
    /// if the muster is complete too: those that remember nothing can answer as well as any.
    pub fn is_over(&self) -> bool {
        self.is_complete() || self.has_everyone()
    }

    pub fn note(&mut self, peer: usize, standing: Standing) {
        self.peers.insert(peer, standing);
    }

    /// A peer's standing, if it has answered.
    pub fn standing(&self, peer: usize) -> Option<Standing> {
        self.peers.get(&peer).copied()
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
        if self.has_quorum() && self.is_in_every_quorum(Standing::Checked)
            || self.is_bounded() && (self.has_everyone() || self.waited(now) >= limit)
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
    fn complete_after(own: Standing, peers: &[Standing]) -> Option<Duration> {
        let mut muster = Muster::new(7);
        muster.set_sound(own == Restarted);
        peers.iter().enumerate().for_each(|(peer, standing)| muster.note(peer, *standing));
        [Duration::ZERO, LIMIT, 1000 * LIMIT].into_iter().find(|now| {
            muster.review(*now, LIMIT);
            assert_eq!(muster.is_over(), muster.is_complete() || peers.len() == 6);
            muster.is_complete()
        })
    }

    #[test]
    fn it_takes_a_sound_member_of_every_quorum_even_if_everyone_answers() {
        let at_once = Some(Duration::ZERO);
        assert_eq!(complete_after(Restarted, &[Checked; 3]), None);
        assert_eq!(complete_after(Doubtful, &[Checked, Checked, Checked, Doubtful]), at_once);
        assert_eq!(complete_after(Doubtful, &[Doubtful; 6]), None);
        let everyone = [Restarted, Restarted, Doubtful, Doubtful, Doubtful, Doubtful];
        assert_eq!(complete_after(Doubtful, &everyone), None);
        assert_eq!(complete_after(Restarted, &everyone), at_once);
        assert_eq!(complete_after(Restarted, &[Checked, Checked, Restarted, Restarted]), Some(LIMIT));
        assert_eq!(complete_after(Restarted, &[Restarted, Restarted, Doubtful, Doubtful]), Some(LIMIT));
        assert_eq!(complete_after(Doubtful, &[Checked, Checked, Doubtful, Doubtful, Doubtful]), None);
    }
}
