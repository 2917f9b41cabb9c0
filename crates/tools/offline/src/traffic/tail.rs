//! The accounts that rank below the sample. They are too many to hold, so each is read when drawn.

use super::{Account, Usable, sample::parse_account};
use crate::{Error, ledger::reader::Logic};
use bytes::Bytes;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use stepwise_engine::{State, item::account_key};
use stepwise_state::{Range, Tree};

pub struct Tail {
    tree: Tree,
    logic: Logic,
    usable: Box<Usable>,
    /// Where the sample ends, as a share of all ranks.
    cut: f64,
}

impl Tail {
    /// The usable accounts of `state` that rank below `last`.
    pub fn below(last: &Account, state: &State, usable: Box<Usable>) -> Result<Self, Error> {
        let cut = share(&account_key(&last.id).0);
        Ok(Self { tree: state.tree().clone(), logic: Logic::of(state)?, usable, cut })
    }

    /// About how many accounts there are, the sample's included.
    pub fn ranks(&self, sampled: usize) -> usize {
        (sampled as f64 / self.cut) as usize
    }

    /// Draws one, with a chance inversely proportional to its rank. Gives nothing if the walk from a random
    /// key reaches the end of the ledger first.
    pub fn draw(&self, random: &mut ChaCha8Rng) -> Result<Option<Account>, Error> {
        let (start, mut reader) = (random.random::<[u8; 32]>(), self.logic.reader(&self.tree)?);
        let mut found = None;
        self.tree.scan(Range::Headers, &start, |key, value| {
            let share = share(key);
            if share > self.cut && random.random_bool(self.cut / share) {
                let account =
                    parse_account(&reader.row(Range::Headers, key, &Bytes::copy_from_slice(value))?);
                found = account.filter(|account| (self.usable)(&account.owner));
            }
            Ok::<_, Error>(found.is_none())
        })?;
        Ok(found)
    }
}

/// The share of all accounts that rank above the one with this key, in the order of `sample`.
fn share(key: &[u8]) -> f64 {
    key.last_chunk().map_or(0.0, |end| u128::from_be_bytes(*end) as f64 / u128::MAX as f64)
}
