//! What a block may hold. It follows from replicated state alone, so it is the same whoever leads or is away.

use crate::{State, System, Unit, migration::order::IN_BLOCK};
use stepwise_types::{
    Params,
    capacity::{STANDARD_TRANSFER, capacity_of},
};

/// Steps that cannot be staged may weigh one part in so many of the block weight.
const UNSTAGED_PARTS: u64 = 8;

/// The fixed limits of one block. Calls and the sweep each have their own, so neither can starve the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The honest weight of its calls, scheduled ones too.
    pub calls: u64,
    /// The weight of the staged steps that fit beside those. From protocol 6 on, adopting them takes up to half of the calls'
    /// room, or a quarter if calls want it.
    pub sweep: u64,
    /// The same for steps of a kind that cannot be staged. It holds one at least.
    pub unstaged: u64,
}

impl Limits {
    /// The standard transfers that the block holds.
    pub fn transfers(&self) -> u64 {
        self.calls / STANDARD_TRANSFER
    }
}

impl State {
    /// The limits of the next block. Before protocol 6 only an honest leader keeps to them.
    pub fn limits(&self) -> Limits {
        // A block that cannot start, or whose modules are lost, fails by itself.
        let next = self.next_system();
        let system = next.as_ref().unwrap_or(self.system());
        let conversion = system.open_migration().and_then(|migration| self.conversion_of(migration).ok());
        system.limits(conversion.map_or(Unit::Item, |it| it.unit()), self.params())
    }

    /// The standard transfers a second that blocks like the next one hold.
    pub fn capacity(&self) -> u64 {
        capacity_of(self.limits().calls, self.params().block_time_ms)
    }

    /// The same for this state's own block.
    pub fn last_capacity(&self) -> u64 {
        let block_time_ms = self.last_params().block_time_ms;
        capacity_of(self.system().call_limit(block_time_ms), block_time_ms)
    }
}

impl System {
    /// The most that the capacity lets a valid block's calls weigh.
    pub(crate) fn valid_call_weight(&self, params: &Params) -> u64 {
        if self.rules().weighs_honestly { self.call_limit(params.block_time_ms) } else { u64::MAX }
    }

    fn limits(&self, unit: Unit, params: &Params) -> Limits {
        Limits {
            calls: self.call_limit(params.block_time_ms),
            // Protocol 1 has no allowance, but calls within their limit leave more than this of the block weight.
            sweep: self.allowance(unit).max(self.block_weight / 4),
            unstaged: params.step_weight.max(match self.rules().ends_chunks_at_keys {
                true => self.allowance(unit) / IN_BLOCK,
                false => self.block_weight / UNSTAGED_PARTS,
            }),
        }
    }
}
