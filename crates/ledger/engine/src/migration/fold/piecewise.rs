//! Folds an account of any size in bounded memory, to learn whether it would be parked.

use super::{Broken, Fold, OldEntry, Output};
use crate::{
    Converter, Fault,
    item::{ENTRY_PREFIX_BYTES, Item},
};
use std::collections::BTreeSet;
use stepwise_types::{Hash, reason::Reason};

/// A repeated key is noticed if it is among this many first ones. They take about 100 MB.
const REMEMBERED_KEYS: usize = 1 << 22;

/// The first converter's way through one account, of which nothing is stored.
#[derive(Default)]
pub struct PartialFold {
    fold: Option<Fold>,
    /// The starts of the new keys' hashes.
    keys: BTreeSet<[u8; 16]>,
    /// Those of the latest keys, each of which was the `highest` so far. They join the others once a lower key comes.
    ascending: Vec<[u8; 16]>,
    highest: Vec<u8>,
}

impl PartialFold {
    /// Takes the account's next entries. Gives the new entries that they make, in order, or the coded reason why the
    /// account would be parked. The last of them follow the new header.
    pub fn feed(
        &mut self,
        converter: &mut Converter,
        header: &Item<'_>,
        entries: &[OldEntry],
        are_last: bool,
    ) -> Result<Result<Vec<OldEntry>, String>, Fault> {
        let mut output = Output::new(header)?;
        let mut new_header = None;
        let mut advance = || {
            let mut fold = self.fold.take().map_or_else(|| converter.begin(0, header, &mut output), Ok)?;
            entries
                .iter()
                .try_for_each(|(key, value)| converter.step(&mut fold, (key, value), &mut output))?;
            if !are_last {
                return Ok(Some(fold));
            }
            new_header =
                Some((header.account_key.to_vec(), converter.finish(fold, header, &mut output)?.into()));
            Ok(None)
        };
        match advance() {
            Ok(fold) => self.fold = fold,
            Err(Broken::Failed(reason)) => return Ok(Err(reason)),
            Err(Broken::Fault(fault)) => return Err(fault),
        }
        output.entries.sort_from(0);
        for (key, _) in output.entries.iter() {
            if self.repeats(key) {
                return Ok(Err(Reason::SameKeyAt.with(&[&hex::encode(&key[ENTRY_PREFIX_BYTES..])])));
            }
        }
        Ok(Ok(new_header.into_iter().chain(output.entries.into_items()).collect()))
    }

    /// Notes a new key, and says whether it has come before.
    fn repeats(&mut self, key: &[u8]) -> bool {
        let start = Hash::of(key).0.as_chunks().0[0];
        let kept = (self.keys.len() + self.ascending.len() < REMEMBERED_KEYS).then_some(start);
        if *key > *self.highest {
            key.clone_into(&mut self.highest);
            self.ascending.extend(kept);
            return false;
        }
        self.keys.extend(std::mem::take(&mut self.ascending));
        let is_known = self.keys.contains(&start);
        self.keys.extend(kept);
        is_known
    }
}
