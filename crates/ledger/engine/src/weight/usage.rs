//! What calls do, counted, and what that weighs.

use super::{CALL_BYTE, OUTCOME, RANDOM_READ, RANDOM_WRITE, of_gas, prices::PRICES};
use stepwise_types::{Rules, Transaction, capacity::STANDARD_TRANSFER};

/// Declares the counters once, so that no sum can leave one out.
macro_rules! counters {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// What some calls did. A read or a write counts only for the first call of a block that makes it.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Usage {
            $($(#[$doc])* pub $name: u64,)*
        }

        impl Usage {
            /// That of no call.
            pub const NONE: Self = Self { $($name: 0,)* };

            /// Each counter, with its name.
            pub fn counters(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
                [$((stringify!($name), self.$name)),*].into_iter()
            }

            /// Its weight at these `prices`, each of which is for a hundred.
            #[inline]
            pub fn at(&self, prices: &Self) -> u64 {
                (0 $(+ self.$name * prices.$name)*) / 100
            }
        }

        impl std::ops::AddAssign for Usage {
            #[inline]
            fn add_assign(&mut self, other: Self) {
                $(self.$name += other.$name;)*
            }
        }
    };
}

counters! {
    /// Calls, each with an id and a receipt.
    calls,
    /// The members' signatures on them.
    signatures,
    /// The bytes of their texts.
    call_bytes,
    /// The gas of their logic.
    gas,
    /// Headers that were looked up.
    header_reads,
    /// Entries that were looked up.
    entry_reads,
    /// The bytes of those items. From protocol 7 on, also of the entries that a fold has read.
    read_bytes,
    /// Headers that were written.
    header_writes,
    /// Those of them that are new.
    new_headers,
    /// Entries that were written or deleted.
    entry_writes,
    /// The bytes of every write, also of a repeated one.
    written_bytes,
    /// Items that were converted on access.
    conversions,
    /// Accounts that were folded on access.
    folds,
    /// The bytes of their new entries. From protocol 7 on, only of those that the block stores.
    folded_bytes,
    /// What the sweep would have weighed for both.
    converted,
    /// The weight of their reads of registers, and their effects on those.
    registers,
    /// The outcomes that the state keeps for long-lived transactions.
    outcomes,
    /// The records of payment ids that were written. Each has a place in a queue too, and is deleted later.
    payment_ids,
    /// The records that were listed for a correction.
    listed,
    /// The pages of cells that were read in registers which may be on the disk.
    cold_cells,
}

impl Usage {
    /// Its weight as protocols 1 to 5 have it, which says little about its time.
    #[inline]
    pub fn first_weight(&self, rules: &Rules) -> u64 {
        rules.transaction_weight * self.calls
            + CALL_BYTE * self.call_bytes
            + of_gas(self.gas)
            + RANDOM_READ * (self.header_reads + self.entry_reads)
            + RANDOM_WRITE * (self.header_writes + self.entry_writes + self.listed)
            + self.read_bytes
            + self.written_bytes
            + self.converted
            + self.registers
            + if rules.weighs_outcomes { OUTCOME * self.outcomes } else { 0 }
    }
}

/// What can be told of a transaction's weight without running it: a standard transfer, and what it has beyond one.
pub fn least_of(transaction: &Transaction) -> u64 {
    /// No transfer's text needs more.
    const TRANSFER_BYTES: usize = 128;
    /// A module takes at least about this much gas to read a byte.
    const BYTE_GAS: u64 = 64;
    let call_bytes = transaction.call.len().saturating_sub(TRANSFER_BYTES) as u64;
    let beyond = Usage {
        call_bytes,
        gas: BYTE_GAS * call_bytes,
        outcomes: (transaction.starts.is_some() && transaction.payment_key().is_none()).into(),
        ..Usage::default()
    };
    STANDARD_TRANSFER + beyond.at(&PRICES)
}
