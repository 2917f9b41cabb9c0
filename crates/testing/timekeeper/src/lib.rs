//! Judges a node's time on blocks, and its return from a fault. `load`, `chaos` and the simulation share these rules.
//!
//! 1. All that a block's result waits for, apart from staging, fits the budget in every block, replayed ones too.
//!    Only time in which the process was paused is taken off.
//! 2. A wait for staging counts against the budget as well, always. It breaks no rule between a fault of that node and its
//!    catching up.
//! 3. A node has caught up within its absence plus [`RETURN_BLOCKS`] blocks, and the download if it lost its data.
//! 4. While it stages a block that is final already, it neither votes nor answers.
//! 5. Without a fault, it does not fall behind, unless faults keep away all who hold its next block.
//!
//! The caller says which faults there were. Nothing that a node says about itself excuses it here.

#![deny(clippy::disallowed_methods)]

mod behind;
mod budget;
mod log;
mod returns;
#[cfg(test)]
mod tests;

pub use budget::{Charge, Charged};
pub use log::{Chain, Fault, FaultKind, Log, Spent, Standing};
pub use returns::{Absence, RETURN_BLOCKS};

use std::time::Duration;
use stepwise_types::Height;

/// What one node's log shows.
#[derive(Clone, Debug)]
pub struct Verdict {
    /// Each time that faults had it away, in order.
    pub absences: Vec<Absence>,
    /// Its blocks, in the order of [`Log::blocks`].
    pub blocks: Vec<Charged>,
    /// The rules that it broke.
    pub breaches: Vec<Breach>,
}

/// A broken rule. It reads as a sentence after the node's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum Breach {
    #[error("spent {} ms on block {height}, of which it waited {} ms for staging", time.as_millis(), wait.as_millis())]
    Overrun { height: Height, time: Duration, wait: Duration },
    #[error(
        "had not caught up {took:.1?} after its return from a fault at block {height}, and had {allowed:.1?}"
    )]
    Late { height: Height, took: Duration, allowed: Duration },
    #[error("{deed} while it staged block {height}, which was final")]
    ActedBehind { height: Height, deed: &'static str },
    #[error("lacked block {height} for {time:.1?} after it was final, and no fault shows why")]
    FellBehind { height: Height, time: Duration },
}

/// Applies the rules to one node.
pub fn judge(chain: &Chain, log: &Log) -> Verdict {
    let absences = returns::absences(chain, log);
    let blocks = budget::charge(chain, log, &absences);
    let breaches = (blocks.iter().filter_map(Charged::overrun))
        .chain(absences.iter().filter_map(Absence::lateness))
        .chain(behind::deeds(chain, log))
        .chain(behind::lags(chain, log, &absences))
        .collect();
    Verdict { absences, blocks, breaches }
}
