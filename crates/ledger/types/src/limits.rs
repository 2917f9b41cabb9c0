//! Protocol limits. Every node must agree on them.

pub mod bounds;

/// The longest account id that the host stores. A runtime may allow less.
pub const MAX_ACCOUNT_ID_BYTES: usize = 255;

/// The longest call or query, as JSON text. It fits a 16 KiB memo with every byte escaped.
pub const MAX_CALL_BYTES: usize = 128 << 10;

/// The largest runtime module.
pub const MAX_CODE_BYTES: usize = 2 << 20;

/// The longest error text in a receipt.
pub const MAX_ERROR_BYTES: usize = 200;

/// The encoded size of a block's transactions, under the protocol that allows the most.
pub const MAX_TRANSACTIONS_BYTES: usize = 100 << 20;

/// The encoded size of a block's governance messages. Transactions cannot use this share.
pub const MAX_GOVERNANCE_BYTES: usize = 3 << 20;

/// The governance messages in one block.
pub const MAX_GOVERNANCE_MESSAGES: usize = 2048;

/// The encoded size of a block's postings. A transfer's take about 20 bytes, and no call's over 2 MiB.
pub const MAX_POSTINGS_BYTES: usize = 16 << 20;

/// The encoded size of a whole block.
pub const MAX_BLOCK_BYTES: usize = MAX_TRANSACTIONS_BYTES + MAX_GOVERNANCE_BYTES + 1024;

/// The encoded size of a motion.
pub const MAX_MOTION_BYTES: usize = 8 << 10;

/// The undecided motions that one operator may have approved.
pub const MAX_OPEN_APPROVALS: usize = 8;

/// The keys that may sign for one member at a time.
pub const MAX_MEMBER_KEYS: usize = 16;

/// A change of roster rests on what validators have reported in this many blocks before its lock height.
pub const ROLL_CALL_BLOCKS: u64 = 20;

/// A transaction that names no start may run at heights `expires - EXPIRY_WINDOW` to `expires`.
pub const EXPIRY_WINDOW: u64 = 100;

/// The most blocks from a long-lived transaction's start to its expiry.
pub const MAX_LIFE_BLOCKS: u64 = 1_000_000;

/// The calls in one envelope.
pub const MAX_ENVELOPE_CALLS: usize = 1024;

/// The signed bytes of one envelope.
pub const MAX_ENVELOPE_BYTES: usize = 256 << 10;

/// The members' calls in one block. Only calls of envelopes take so few bytes that more could fit.
pub const MAX_BLOCK_CALLS: usize = 1 << 20;

/// The longest payment id, in bytes of UTF-8.
pub const MAX_PAYMENT_ID_BYTES: usize = 64;

/// The most blocks from the start to the expiry of an envelope with a payment id.
pub const MAX_PAYMENT_LIFE_BLOCKS: u64 = 14_400;

/// The record of a payment id stays for this many blocks after its last call ran, and for [`PAYMENT_ID_MS`].
pub const PAYMENT_ID_BLOCKS: u64 = 43_200;

/// Three days of block time.
pub const PAYMENT_ID_MS: u64 = 3 * 24 * 3_600_000;

/// The block times that a motion can set, in milliseconds.
pub const BLOCK_TIMES_MS: std::ops::RangeInclusive<u64> = 100..=600_000;

/// An expiry this far ahead of any node's height is never refused for good.
pub const PROMISED_EXPIRY: u64 = 50;

/// The sweep pauses itself once more items than this are parked.
pub const MAX_PARKED: u64 = 1000;

/// The most bytes of stored items that one block's sweep passes, in a ledger whose headers and entries have so many. A node
/// holds both forms of those until the block is durable, so this is part of the room that a migration needs.
///
/// It is a third of a ledger of up to 12 GiB, then 4 GiB, and one part in 32 from 128 GiB on. A small ledger gets 32 MiB.
pub fn most_rewritten_bytes(ledger_bytes: u64) -> u64 {
    let of_large_ledger = (ledger_bytes / 32).max(4 << 30);
    (ledger_bytes / 3).min(of_large_ledger).max(32 << 20)
}
