//! Fails a call that creates or destroys money without saying so.
//!
//! It compares the holdings of the items that the call wrote, before and after. No other item can have
//! changed, so the check needs nothing from other calls.

use crate::instance::Made;
use crate::{Failure, Instance, Ledger, Metered, Signer, Stop, WriteSet, Writes, gas};
use stepwise_abi::{self as abi, Imbalance};
use stepwise_types::reason::Reason;

impl Instance {
    /// [`Self::execute`] with the check of totals that [`Self::execute_in_place`] describes.
    pub fn execute_balanced(
        &mut self,
        signer: Signer,
        call: &str,
        ledger: &mut dyn Ledger,
    ) -> Result<Metered<Writes>, Stop> {
        let Metered { gas, result } = self.execute_in_place(signer, call, ledger, true)?;
        Ok(Metered { gas, result: result.map(WriteSet::owned) })
    }

    pub(crate) fn check_totals(
        &mut self,
        made: &mut Made,
        ledger: &mut dyn Ledger,
    ) -> Result<Metered<()>, Stop> {
        let Made { writes, declared, sides } = made;
        sides.iter_mut().for_each(Vec::clear);
        let Metered { gas, result } = self.audit(writes, ledger, sides)?;
        let buckets = self.runtime().manifest().buckets.as_deref().unwrap_or_default();
        let result = result.and_then(|()| {
            let imbalance = abi::imbalance(buckets, [&sides[0], &sides[1]], declared);
            imbalance.map_or(Ok(()), |imbalance| Err(Failure::Unbalanced(coded(imbalance))))
        });
        Ok(Metered { gas, result })
    }

    /// Appends the holdings of each written item, as `ledger` has it and as it was written.
    fn audit(
        &mut self,
        writes: &WriteSet,
        ledger: &mut dyn Ledger,
        sides: &mut [Vec<u8>; 2],
    ) -> Result<Metered<()>, Stop> {
        let (layout, mut gas) = (self.runtime().manifest().layout, 0);
        for (place, new) in writes.iter() {
            let old = ledger.get(place).map_err(|_| Stop::Aborted)?;
            let (entry, settings) = (place.entry, place.account == abi::SETTINGS_ACCOUNT);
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
        }
        Ok(Metered { gas, result: Ok(()) })
    }
}

fn coded(imbalance: Imbalance) -> String {
    match imbalance {
        Imbalance::Created(asset) => Reason::Creates.with(&[&asset]),
        Imbalance::Destroyed(asset) => Reason::Destroys.with(&[&asset]),
        Imbalance::Unlisted(asset) => Reason::Unlisted.with(&[&asset]),
    }
}
