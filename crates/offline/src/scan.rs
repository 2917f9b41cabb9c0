//! Reads a whole range on all cores, in bounded memory, and hands over the results in key order.

use crate::Error;
use bytes::Bytes;
use rayon::prelude::*;
use std::{sync::mpsc, thread};
use stepwise_state::{Range, Tree};

/// The items in one call of `work`. A giant account is cut into parts like any other.
const PART_BYTES: u64 = 256 << 10;

/// Bounds the list of parts. Only a range of hundreds of gigabytes gets larger ones.
const MAX_PARTS: u64 = 1 << 20;

/// The parts that each thread does before their results are handed over.
const PARTS_PER_THREAD: usize = 4;

/// A key and its value.
pub type Stored = (Vec<u8>, Bytes);

/// The two ranges that hold accounts.
pub const LEDGER: [Range; 2] = [Range::Headers, Range::Entries];

/// The headers and entries in a tree.
pub fn ledger_items(tree: &Tree) -> u64 {
    LEDGER.iter().map(|range| tree.totals(*range).items).sum()
}

/// The bytes of a tree's headers and entries.
pub fn ledger_bytes(tree: &Tree) -> u64 {
    LEDGER.iter().map(|range| tree.totals(*range).bytes).sum()
}

/// Calls `work` on batches of items in parallel, and `collect` on its results in order.
pub fn scan<T: Send>(
    tree: &Tree,
    range: Range,
    work: impl Fn(Vec<Stored>) -> Result<T, Error> + Sync,
    mut collect: impl FnMut(T) -> Result<(), Error>,
) -> Result<(), Error> {
    let cuts = tree.cuts(range, PART_BYTES.max(tree.totals(range).bytes / MAX_PARTS))?;
    let part = |index: usize| {
        let is_inside = |key: &Vec<u8>| cuts.get(index + 1).is_none_or(|end| key < end);
        let items = tree.items(range, &cuts[index]);
        work(
            items
                .take_while(|item| item.as_ref().map_or(true, |(key, _)| is_inside(key)))
                .collect::<Result<_, _>>()?,
        )
    };
    let wave = PARTS_PER_THREAD * rayon::current_num_threads();
    let produce = |send: &mut dyn FnMut(Vec<T>) -> bool| {
        for first in (0..cuts.len()).step_by(wave) {
            let indexes = first..cuts.len().min(first + wave);
            if !send(indexes.into_par_iter().map(part).collect::<Result<_, _>>()?) {
                break;
            }
        }
        Ok(())
    };
    pipeline(produce, |results| results.into_iter().try_for_each(&mut collect))
}

/// Runs `produce` on its own thread, one message ahead of `consume`. Its argument sends a message,
/// and returns false once the consumer has failed.
pub fn pipeline<T: Send>(
    produce: impl FnOnce(&mut dyn FnMut(T) -> bool) -> Result<(), Error> + Send,
    consume: impl FnMut(T) -> Result<(), Error>,
) -> Result<(), Error> {
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(0);
        let producer = scope.spawn(move || produce(&mut |message| sender.send(message).is_ok()));
        let consumed = receiver.into_iter().try_for_each(consume);
        consumed.and(producer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}
