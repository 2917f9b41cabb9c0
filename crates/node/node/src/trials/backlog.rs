//! The states that the shadow run may still need. Each is the parent of a block that waits for it.

use parking_lot::Mutex;
use std::collections::VecDeque;
use stepwise_engine::State;
use stepwise_trial::notice;
use stepwise_types::Height;

/// A state keeps its files on the disk, so the oldest of any more is let go.
const MAX_STATES: usize = 32;

/// It is told of every state as that is committed, however busy the trial is.
#[derive(Default)]
pub struct Backlog(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    states: VecDeque<State>,
    /// Present once this process has seen a state of the pending upgrade's trial.
    start: Option<Start>,
    /// Whether it has seen the state before the present one.
    is_unbroken: bool,
}

/// The first state of a trial that this process has seen.
#[derive(Clone, Copy)]
pub struct Start {
    sequence: u64,
    pub height: Height,
    /// Whether blocks since the upload may have come before it.
    pub is_late: bool,
}

impl Backlog {
    /// Notes the state after the next block.
    pub fn push(&self, state: &State) {
        let pending = state.system().pending.as_ref().filter(|_| notice::has_trial(state));
        let (sequence, mut kept) = (pending.map(|it| it.sequence), self.0.lock());
        if kept.start.map(|it| it.sequence) != sequence {
            let (height, is_late) = (state.height(), !kept.is_unbroken);
            kept.start = sequence.map(|sequence| Start { sequence, height, is_late });
            kept.states.clear();
        }
        kept.is_unbroken = true;
        kept.states.extend(sequence.map(|_| state.clone()));
        if kept.states.len() > MAX_STATES {
            kept.states.pop_front();
        }
    }

    /// Lets go of every state, since the next does not follow them.
    pub fn break_off(&self) {
        *self.0.lock() = Kept::default();
    }

    /// Lets go of the states below this height, but never of the latest.
    pub fn release_below(&self, height: Height) {
        let states = &mut self.0.lock().states;
        while states.len() > 1 && states.pop_front_if(|it| it.height() < height).is_some() {}
    }

    pub fn start(&self) -> Option<Start> {
        self.0.lock().start
    }

    /// The state that the block of this height followed, or else the earliest that is kept.
    pub fn parent_of(&self, height: Height) -> Option<State> {
        self.0.lock().states.iter().find(|it| it.height() + 1 >= height).cloned()
    }
}
