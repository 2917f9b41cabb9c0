//! Keeps the mark that a process wants in step with the one that its witness holds.

use crate::{Mark, Past};

/// A compare and swap that the witness is to make.
#[derive(Clone, Debug)]
pub struct Write {
    /// What it was last known to hold.
    pub expected: Option<Mark>,
    /// What it is to hold.
    pub new: Mark,
    revision: u64,
}

/// Why a witness stores nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// It does not answer, for this reason.
    Unreachable(String),
    /// Another process has written to it.
    Superseded,
    /// It has lost the mark on which this process relied.
    Lost,
}

impl Trouble {
    /// Whether the run must end, so that no vote leaves which the witness has not stored.
    pub fn ends_run(&self) -> bool {
        !matches!(self, Self::Unreachable(_))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Unread,
    Read,
    /// The witness has taken a write of this process, which fences off any earlier one.
    Claimed,
}

#[derive(Default)]
pub struct Custody {
    phase: Phase,
    held: Option<Mark>,
    wanted: Option<Mark>,
    /// The token of the last write, which may have happened without an answer.
    attempted: Option<[u8; 16]>,
    /// Counts the reasons to write. The witness has seen those up to `stored`.
    revision: u64,
    stored: u64,
    /// The revision of the last vote.
    voted: u64,
    trouble: Option<Trouble>,
}

fn says_nothing(mark: &Mark) -> bool {
    mark.past == Past::Unknown
}

impl Custody {
    /// Whether the witness has said what it holds, and still answers.
    pub fn is_usable(&self) -> bool {
        self.phase != Phase::Unread && self.trouble.is_none()
    }

    pub fn trouble(&self) -> Option<&Trouble> {
        self.trouble.as_ref()
    }

    fn has_ended(&self) -> bool {
        self.trouble().is_some_and(Trouble::ends_run)
    }

    pub fn wanted(&self) -> Option<&Mark> {
        self.wanted.as_ref()
    }

    /// The mark that the witness holds for this process.
    pub fn claimed(&self) -> Option<&Mark> {
        self.held.as_ref().filter(|_| self.phase == Phase::Claimed && self.trouble.is_none())
    }

    /// Asks for a write that begins after this call, and gives its revision.
    pub fn touch(&mut self) -> u64 {
        self.revision += u64::from(self.wanted.is_some());
        self.revision
    }

    pub fn want(&mut self, past: Past, number: u32) {
        let is_same = |mark: &Mark| (mark.past, mark.number, mark.is_vouched) == (past, number, false);
        if !self.wanted.as_ref().is_some_and(is_same) {
            self.wanted = Some(Mark::new(past, number));
            self.touch();
        }
    }

    /// Every vote is written, even one that raises no view, since the write also shows that no other process has run.
    pub fn vote(&mut self, past: Past) {
        self.wanted.as_mut().expect("a vote needs a mark").past = past;
        self.voted = self.touch();
    }

    pub fn has_stored(&self, revision: u64) -> bool {
        self.stored >= revision
    }

    pub fn has_stored_votes(&self) -> bool {
        self.has_stored(self.voted)
    }

    pub fn next_write(&mut self, complete: impl FnOnce(Mark) -> Mark) -> Option<Write> {
        let is_due = self.stored < self.revision && !self.has_ended();
        let new = complete(self.wanted.as_ref().filter(|_| is_due)?.clone());
        let earlier = self.attempted.unwrap_or(new.token);
        let new = new.written_by(&earlier);
        self.attempted = Some(new.token);
        Some(Write { expected: self.held.clone(), new, revision: self.revision })
    }

    /// The mark that the witness holds, if this process has neither claimed it nor a reason to change it.
    pub fn untouched(&self) -> Option<&Mark> {
        self.held.as_ref().filter(|_| self.phase != Phase::Claimed && self.held == self.wanted)
    }

    /// Drops the writes that would only claim that mark.
    pub fn leave_alone(&mut self) {
        self.stored = self.revision;
    }

    pub fn written(&mut self, write: Write) {
        assert!(!self.has_ended() && write.revision > self.stored);
        if let Some(Mark { past: Past::In(old), number, .. }) = &self.held
            && let Past::In(new) = write.new.past
            && (old.term, *number) == (new.term, write.new.number)
        {
            assert!(new.voted >= old.voted && new.finalized >= old.finalized, "a mark forgot a vote");
        }
        (self.phase, self.held, self.stored) = (Phase::Claimed, Some(write.new), write.revision);
        self.trouble = None;
    }

    pub fn unreachable(&mut self, reason: String) {
        if !self.has_ended() {
            self.trouble = Some(Trouble::Unreachable(reason));
        }
    }

    /// Notes that the witness is empty, and does not take the mark back.
    pub fn refused(&mut self) {
        self.found(None);
        if self.relies_on_claim() {
            self.trouble = Some(Trouble::Lost);
        }
    }

    /// Whether this process may have acted on a mark, so that it cannot go on with another.
    fn relies_on_claim(&self) -> bool {
        self.phase == Phase::Claimed && (self.voted > 0 || !self.held.as_ref().is_some_and(says_nothing))
    }

    pub fn found(&mut self, found: Option<Mark>) {
        if self.has_ended() {
            return;
        }
        self.trouble = None;
        if !self.relies_on_claim() {
            if self.phase == Phase::Unread || found != self.held {
                (self.phase, self.stored) = (Phase::Read, self.revision);
                (self.held, self.wanted) = (found.clone(), found);
                self.touch();
            }
            return;
        }
        let Some(found) = found else {
            // The next write shows whether the witness takes the mark back.
            self.touch();
            return;
        };
        let is_ours = [self.held.as_ref().map(|it| it.token), self.attempted].contains(&Some(found.token));
        let is_withdrawn = is_ours && !found.is_vouched && self.held.as_ref().is_some_and(|it| it.is_vouched);
        if found.is_vouched && (is_ours || says_nothing(&found)) || is_withdrawn {
            self.wanted.iter_mut().for_each(|wanted| wanted.is_vouched = found.is_vouched);
            self.held = Some(found);
            self.touch();
        } else if !is_ours {
            self.trouble = Some(Trouble::Superseded);
        }
    }
}
