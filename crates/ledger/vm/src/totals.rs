//! Fails a call that creates or destroys money without saying so.
//!
//! It compares the holdings of the items that the call wrote, before and after. No other item can have
//! changed, so the check needs nothing from other calls.

use crate::instance::Made;
use crate::write_set::Held;
use crate::{Failure, Instance, Ledger, Manifest, Metered, Signer, Stop, WriteSet, Writes, gas};
use stepwise_abi::{self as abi, Imbalance};
use stepwise_types::{Hash, reason::Reason};

/// The hash of the released `marrow-v1`. Every genesis names it, and it is older than the section of buckets.
const FIRST_MODULE: &str = "a23698512b031569953ea8f3e0947d5a38d73b86d38ab71ca834ec7398734446";

pub(crate) fn is_first_module(hash: &Hash) -> bool {
    hash.to_string() == FIRST_MODULE
}

/// The buckets that a module describes, or that the first one would have.
pub(crate) fn buckets_of(hash: &Hash, manifest: &Manifest) -> Option<Vec<abi::Bucket>> {
    let first = || vec![abi::Bucket::sum("held"), abi::Bucket::detail("hold")];
    manifest.buckets.clone().or(is_first_module(hash).then(first))
}

impl Instance {
    /// [`Self::execute`] with the check of totals that [`Self::execute_in_place`] describes.
    pub fn execute_balanced(
        &mut self,
        signer: Signer,
        call: &str,
        ledger: &mut dyn Ledger,
    ) -> Result<Metered<Writes>, Stop> {
        let Metered { gas, result } =
            self.execute_in_place(signer, call, ledger, self.runtime().buckets().is_some())?;
        Ok(Metered { gas, result: result.map(WriteSet::owned) })
    }

    pub(crate) fn check_totals(
        &mut self,
        made: &mut Made,
        ledger: &mut dyn Ledger,
    ) -> Result<Metered<()>, Stop> {
        let Made { writes, declared } = made;
        let mut held = std::mem::take(&mut writes.held);
        let Metered { gas, result } = self.audit(writes, ledger, &mut held)?;
        writes.held = held;
        let sides = &writes.held.sides;
        let Some(buckets) = self.runtime().buckets() else { return Ok(Metered { gas, result }) };
        let result = result.and_then(|()| {
            let mut before = std::borrow::Cow::from(&sides[0]);
            writes.taken().for_each(|taken| taken.money.write(before.to_mut()));
            if only_moves([&before, &sides[1]]) == Some(true) {
                return Ok(());
            }
            let rate = self.runtime().manifest().rate.as_ref();
            let imbalance = abi::imbalance(buckets, rate, [&before, &sides[1]], declared);
            imbalance.map_or(Ok(()), |imbalance| Err(Failure::Unbalanced(coded(imbalance))))
        });
        Ok(Metered { gas, result })
    }

    /// Appends the holdings of each written item, as `ledger` has it and as it was written.
    fn audit(
        &mut self,
        writes: &WriteSet,
        ledger: &mut dyn Ledger,
        Held { sides, spans }: &mut Held,
    ) -> Result<Metered<()>, Stop> {
        let (layout, mut gas) = (self.runtime().manifest().layout, 0);
        for (place, new) in writes.iter() {
            let old = ledger.get(place).map_err(|_| Stop::Aborted)?;
            let (entry, settings) = (place.entry, place.account == abi::SETTINGS_ACCOUNT);
            let starts = sides.each_ref().map(Vec::len);
            for (body, side) in [old.as_deref(), new].into_iter().zip(&mut *sides) {
                let Some(body) = body else { continue };
                let start = side.len();
                let held = self.holdings(layout, entry, settings, body, side)?;
                gas += held.gas + gas::TOTALLED_BYTE * (side.len() - start) as u64;
                if gas > gas::EXECUTE_LIMIT {
                    return Ok(Metered { gas: gas::EXECUTE_LIMIT, result: Err(Failure::OutOfGas) });
                }
                if let Err(failure) = held.result {
                    let reason = Reason::UnreadableHoldings.with(&[&failure.coded()]);
                    return Ok(Metered { gas, result: Err(Failure::Unbalanced(reason)) });
                }
            }
            spans.push([0, 1].map(|side| starts[side]..sides[side].len()));
        }
        Ok(Metered { gas, result: Ok(()) })
    }
}

/// Whether checked holdings differ only in how one bucket of one asset is shared out, as after a payment. That
/// keeps every total, and is quicker to see.
fn only_moves([mut before, mut after]: [&[u8]; 2]) -> Option<bool> {
    let (mut moved, mut sums) = (None, [0u128; 2]);
    while !before.is_empty() {
        let asset = usize::from(before[0]) + 1;
        let length = asset + usize::from(*before.get(asset)?) + 1;
        let (name, was) = before.split_off(..length + size_of::<u128>())?.split_last_chunk()?;
        let (other, is) = after.split_off(..length + size_of::<u128>())?.split_last_chunk()?;
        if name != other || was != is && *moved.get_or_insert(name) != name {
            return Some(false);
        }
        if was != is {
            sums = [
                sums[0].checked_add(u128::from_le_bytes(*was))?,
                sums[1].checked_add(u128::from_le_bytes(*is))?,
            ];
        }
    }
    Some(after.is_empty() && sums[0] == sums[1])
}

fn coded(imbalance: Imbalance) -> String {
    match imbalance {
        Imbalance::Created(asset) => Reason::Creates.with(&[&asset]),
        Imbalance::Destroyed(asset) => Reason::Destroys.with(&[&asset]),
        Imbalance::Unlisted(asset) => Reason::Unlisted.with(&[&asset]),
        Imbalance::OffRate(rate) => Reason::OffRate.with(&[&rate]),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn what_only_moves_keeps_every_total() {
        let buckets = [abi::Bucket::sum("s"), abi::Bucket::detail("d"), abi::Bucket::money("f").finer_by(1)];
        let (mut random, mut moves) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..100_000 {
            let sides = [(); 2].map(|()| {
                let mut side = Vec::new();
                for _ in 0..random.random_range(1..3) {
                    let (asset, bucket) =
                        [("A", "s"), ("A", "d"), ("A", "f"), ("B", "f")][random.random_range(0..4)];
                    let amount = [1, 2, 3, u128::MAX][random.random_range(0..4)];
                    abi::Holding { asset: asset.as_bytes(), bucket: bucket.as_bytes(), amount }
                        .write(&mut side);
                }
                side
            });
            if only_moves([&sides[0], &sides[1]]) == Some(true) {
                assert_eq!(abi::imbalance(&buckets, None, [&sides[0], &sides[1]], &[]), None, "{sides:?}");
                moves += u32::from(sides[0] != sides[1]);
            }
        }
        assert!(moves > 10, "{moves}");
    }
}
