//! Keeps a pass close behind a sweep, so that the pass finds in the page cache what the sweep has read.
//!
//! The two share only a key that says how far the sweep is. No result depends on it.

use super::reader::Logic;
use crate::Error;
use parking_lot::Mutex;
use std::sync::{
    Arc, OnceLock,
    mpsc::{Receiver, Sender, channel},
};
use stepwise_state::{Range, Tree};
use stepwise_types::{Leg, Position};

/// The pass follows in stretches of this size, so the page cache must hold a few.
pub const STRETCH_BYTES: u64 = 64 << 20;

/// A smaller ledger has this many.
const LEAST_STRETCHES: u64 = 4;

/// How the two share the processors.
#[derive(Clone, Copy, PartialEq)]
pub enum Gait {
    /// The sweep goes on while the pass takes the last stretch.
    Together,
    /// Only one works at a time, so that the sweep can be timed.
    InTurns,
}

/// What one end sends and receives, until either has gone. The sweep sends a stretch's end, and the pass that it is idle.
type Turns<Sent, Received> = Option<(Sender<Sent>, Receiver<Received>)>;

/// The sweep's end. If it is dropped before its [release](Self::release), the pass fails.
pub struct Lead {
    gait: Gait,
    leg: Leg,
    /// Where the stretches end that the pass has not been given, the next one last.
    ends: Vec<Vec<u8>>,
    turns: Turns<Vec<u8>, ()>,
    is_pass_idle: bool,
    is_released: Arc<OnceLock<bool>>,
}

/// The pass's end.
pub struct Leash {
    gait: Gait,
    turns: Mutex<Turns<(), Vec<u8>>>,
    is_released: Arc<OnceLock<bool>>,
}

/// For the sweep of `tree` under `logic`.
pub fn leash(tree: &Tree, logic: &Logic, gait: Gait) -> Result<(Lead, Leash), Error> {
    let bytes = |range| tree.totals(range).bytes;
    // A pass takes whole accounts, as only a fold's sweep does. Of any other it follows the larger half.
    let range = if bytes(Range::Entries) > bytes(Range::Headers) { Range::Entries } else { Range::Headers };
    let leg = if range == Range::Entries && !logic.folds() { Leg::Entries } else { Leg::Headers };
    let mut ends = tree.cuts(range, STRETCH_BYTES.min(bytes(range) / LEAST_STRETCHES))?.split_off(1);
    ends.push(super::scan::past(&[u8::MAX; 32]));
    ends.reverse();
    let ((go, going), (rest, resting), is_released) = (channel(), channel(), Arc::<OnceLock<_>>::default());
    let leash = Leash { gait, turns: Some((rest, going)).into(), is_released: is_released.clone() };
    Ok((Lead { gait, leg, ends, turns: Some((go, resting)), is_pass_idle: false, is_released }, leash))
}

impl Lead {
    /// Whether the pass has a stretch to take once the sweep is at `position`.
    pub fn is_due(&self, position: &Position) -> bool {
        self.ends.last().is_some_and(|end| (self.leg, end) <= (position.leg, &position.key))
    }

    /// Lets the pass take what lies before `position`.
    pub fn reached(&mut self, position: &Position) {
        let mut end = None;
        while self.is_due(position) {
            end = self.ends.pop();
        }
        let Some(end) = end else { return };
        self.wait();
        self.is_pass_idle = self.turns.as_ref().is_none_or(|(go, _)| go.send(end).is_err());
        if self.gait == Gait::InTurns {
            self.wait();
        }
    }

    /// Waits until the pass has done all that it may, or has failed.
    pub fn wait(&mut self) {
        if !std::mem::replace(&mut self.is_pass_idle, true) {
            self.turns.take_if(|(_, resting)| resting.recv().is_err());
        }
    }

    /// Lets the pass run to its end.
    pub fn release(self) {
        self.is_released.get_or_init(|| true);
    }
}

impl Drop for Lead {
    fn drop(&mut self) {
        self.is_released.get_or_init(|| false);
    }
}

impl Leash {
    /// Calls `work` for each stretch with the key before which it ends, and for the last with none.
    pub fn follow(&self, mut work: impl FnMut(Option<&[u8]>) -> Result<(), Error>) -> Result<(), Error> {
        let turns = self.turns.lock().take();
        if let Some((rest, going)) = turns {
            while let Some(end) = rest.send(()).ok().and_then(|()| going.recv().ok()) {
                work(Some(&end))?;
            }
        }
        self.wait_for_release().and_then(|()| work(None))
    }

    /// Tells the sweep not to wait for a pass that has not begun.
    pub fn slip(&self) {
        self.turns.lock().take();
    }

    /// Waits until work that does not follow the sweep would not disturb it.
    pub fn wait_for_quiet(&self) -> Result<(), Error> {
        if self.gait == Gait::InTurns { self.wait_for_release() } else { Ok(()) }
    }

    fn wait_for_release(&self) -> Result<(), Error> {
        self.is_released.wait().then_some(()).ok_or_else(|| Error::Fault("the sweep has stopped".to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::ledger_with_a_large_account;

    #[test]
    fn in_turns_a_pass_keeps_up_with_the_sweep_never_overtakes_it_and_fails_with_it() {
        let state = ledger_with_a_large_account().state();
        for is_released in [true, false] {
            let (mut lead, leash) = leash(state.tree(), &Logic::of(&state).unwrap(), Gait::InTurns).unwrap();
            let (ends, taken) = (lead.ends.clone(), Mutex::new(Vec::new()));
            let take = |end: Option<&[u8]>| {
                taken.lock().push(end.map(<[u8]>::to_vec));
                Ok(())
            };
            std::thread::scope(|scope| {
                let pass = scope.spawn(|| leash.follow(take));
                for (number, end) in ends.iter().rev().enumerate() {
                    lead.reached(&Position { leg: Leg::Headers, key: end.clone(), ..Position::default() });
                    assert_eq!(taken.lock().len(), number);
                    lead.reached(&Position { leg: Leg::Entries, key: end.clone(), ..Position::default() });
                    assert_eq!(taken.lock()[number..], [Some(end.clone())]);
                }
                if is_released {
                    lead.release()
                } else {
                    drop(lead)
                }
                assert_eq!(pass.join().unwrap().is_ok(), is_released);
            });
            assert!(ends.len() > 3 && taken.lock().contains(&None) == is_released);
        }
    }
}
