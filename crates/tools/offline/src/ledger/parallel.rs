//! Keeps every core busy between a serial reader and a serial writer.
//!
//! The two serial ends set the pace on a large machine, so they handle parts, never single rows: a part is
//! one buffer, which costs them no allocation and no free for each row.

use crate::Error;
use std::{sync::mpsc, thread};
use stepwise_state::{Batch, Pages, Range};

/// The rows or items in one part. It fits a core's cache.
pub const PART_BYTES: usize = 256 << 10;

/// The parts that may be under way for each thread. They must last while the collector writes.
const PARTS_PER_THREAD: usize = 16;

/// Draws `parts` on a thread of its own, calls `work` on rayon's, and `collect` on this one, in order.
/// The first error in that order ends it.
pub fn in_order<P: Send, T: Send>(
    parts: impl Iterator<Item = P> + Send,
    work: impl Fn(P) -> Result<T, Error> + Sync,
    mut collect: impl FnMut(T) -> Result<(), Error>,
) -> Result<(), Error> {
    let (queue, results) = mpsc::sync_channel(PARTS_PER_THREAD * rayon::current_num_threads());
    let work = &work;
    let feed = move || {
        rayon::in_place_scope(|workers| {
            for part in parts {
                let (sender, result) = mpsc::sync_channel(1);
                if queue.send(result).is_err() {
                    break;
                }
                workers.spawn(move |_| drop(sender.send(work(part))));
            }
        });
    };
    thread::scope(|scope| {
        scope.spawn(feed);
        // A result is missing only after a panic, which the scope passes on.
        results.into_iter().map_while(|result| result.recv().ok()).try_for_each(|result| collect(result?))
    })
}

/// Runs `other` on a thread of its own and `own` on this one. Unlike rayon's threads, both may wait for those.
pub fn beside<A: Send, B>(
    other: impl FnOnce() -> Result<A, Error> + Send,
    own: impl FnOnce() -> Result<B, Error>,
) -> Result<(A, B), Error> {
    thread::scope(|scope| {
        let thread = thread::Builder::new().stack_size(stepwise_vm::limits::THREAD_STACK_BYTES);
        let (other, own) =
            (thread.spawn_scoped(scope, other).map_err(Error::io("cannot start a thread"))?, own());
        Ok((other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?, own?))
    })
}

/// Byte strings in one buffer.
pub struct Packed {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Default for Packed {
    /// With room for most parts, since growing would copy them.
    fn default() -> Self {
        Self { bytes: Vec::with_capacity(PART_BYTES + PART_BYTES / 8), ends: Vec::new() }
    }
}

impl Packed {
    /// Adds the concatenation of `pieces`.
    pub fn push(&mut self, pieces: &[&[u8]]) {
        pieces.iter().for_each(|piece| self.bytes.extend_from_slice(piece));
        self.ends.push(self.bytes.len());
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.ends.iter().scan(0, |start, &end| Some(&self.bytes[std::mem::replace(start, end)..end]))
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// The size of all strings.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }
}

/// Headers and entries on their way into a trie.
#[derive(Default)]
pub struct Items(pub [Batch; 2]);

impl Items {
    pub fn push(&mut self, range: Range, key: &[u8], value: &[u8]) {
        self.0[range as usize].push(key, value);
    }

    /// Makes room, since growing would copy them.
    pub fn expect(&mut self, range: Range, bytes: usize) {
        self.0[range as usize] = Batch::with_capacity(bytes);
    }

    /// Does most of a builder's work.
    pub fn pages(self) -> Result<[Pages; 2], Error> {
        let [headers, entries] = self.0;
        Ok([Pages::of(Range::Headers, headers)?, Pages::of(Range::Entries, entries)?])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_come_in_order_and_the_first_error_ends_an_endless_input() {
        let mut collected = Vec::new();
        let work = |part: u64| if part < 5000 { Ok(part) } else { Err(Error::line(part, "bad")) };
        let ended = in_order(0.., work, |part| {
            collected.push(part);
            Ok(())
        });
        assert!(matches!(ended, Err(Error::Line { line: 5000, .. })));
        assert_eq!(collected, Vec::from_iter(0..5000));
    }

    #[test]
    #[should_panic]
    fn a_panic_is_not_taken_for_the_end() {
        let work = |part| if part == 7 { panic!("planted") } else { Ok(()) };
        let _ = in_order(0..100, work, Ok);
    }
}
