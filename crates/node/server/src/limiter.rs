//! Names the validator that limits a migration's pace, if it is the same one for long. Among equal machines some
//! validator is always the slowest for a moment.

use parking_lot::Mutex;
use std::{collections::VecDeque, time::Duration};
use stepwise_types::PublicKey;

/// The blocks that are judged: at least this many, and those of at least this time.
const BLOCKS: usize = 5;
const TIME: Duration = Duration::from_secs(10);

/// A validator is named once it has limited the first percentage of them, and until that falls below the second.
const NAMED_FROM: usize = 80;
const NAMED_UNTIL: usize = 50;

#[derive(Default)]
pub struct Limiter(Mutex<Window>);

#[derive(Default)]
struct Window {
    blocks: VecDeque<Option<PublicKey>>,
    named: Option<PublicKey>,
}

impl Limiter {
    /// Notes who limited the latest block.
    pub fn note(&self, limiter: Option<PublicKey>, block_time: Duration) {
        let length = BLOCKS.max(TIME.div_duration_f64(block_time) as usize);
        let Window { blocks, named } = &mut *self.0.lock();
        blocks.push_front(limiter);
        blocks.truncate(length);
        let percent = |key: &PublicKey| 100 * blocks.iter().filter(|it| **it == Some(*key)).count() / length;
        *named =
            limiter.filter(|it| percent(it) >= NAMED_FROM).or(named.filter(|it| percent(it) >= NAMED_UNTIL));
    }

    pub fn lasting(&self) -> Option<PublicKey> {
        self.0.lock().named
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is the limiter of a block, and a dot is none.
    fn named(limiters: &str, block_seconds: u64) -> String {
        let limiter = Limiter::default();
        let after = |letter| {
            limiter.note(
                (letter != b'.').then_some(PublicKey([letter; 32])),
                Duration::from_secs(block_seconds),
            );
            limiter.lasting().map_or('.', |key| key.0[0].into())
        };
        limiters.bytes().map(after).collect()
    }

    #[test]
    fn only_a_lasting_limiter_is_named() {
        assert_eq!(named("aaabb.cccaddd.bb", 6), "................");
        assert_eq!(named("aaaabab...", 6), "...aaaa...");
        assert_eq!(named("aaaaaaabbbbbbbb", 1), "..............b");
    }
}
