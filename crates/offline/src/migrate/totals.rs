//! Control totals: the money in a ledger, by asset and bucket, as the runtimes count it.

use ethnum::U256;
use serde::{Serialize, Serializer};
use std::{collections::BTreeMap, fmt};
use stepwise_vm::decode_holdings;

/// Sums before and after a conversion. They are 256 bits wide, so no count of items overflows them.
#[derive(Clone, Debug, Default)]
pub struct Totals(BTreeMap<(String, String), [U256; 2]>);

/// One line of [`Totals`], in the asset's smallest unit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Total {
    /// The currency or other asset.
    pub asset: String,
    /// The state that the money is in.
    pub bucket: String,
    /// The sum under the old code, in decimal.
    pub before: String,
    /// The sum under the new code, in decimal.
    pub after: String,
}

impl Totals {
    /// Adds one item's holdings, in the form that a runtime gives them.
    pub(crate) fn add(&mut self, before: &[u8], after: &[u8]) {
        for (side, holdings) in [before, after].into_iter().enumerate() {
            for holding in decode_holdings(holdings) {
                self.0.entry((holding.asset, holding.bucket)).or_default()[side] +=
                    U256::from(holding.amount);
            }
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (name, [before, after]) in other.0 {
            let sums = self.0.entry(name).or_default();
            *sums = [sums[0] + before, sums[1] + after];
        }
    }

    /// Whether every sum is the same after as before.
    pub fn close(&self) -> bool {
        self.0.values().all(|[before, after]| before == after)
    }

    /// The lines, sorted by asset and bucket.
    pub fn lines(&self) -> impl Iterator<Item = Total> {
        self.0.iter().map(|((asset, bucket), [before, after])| Total {
            asset: asset.clone(),
            bucket: bucket.clone(),
            before: before.to_string(),
            after: after.to_string(),
        })
    }
}

impl Serialize for Totals {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.lines())
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "  {:<24} {:>24} {:>24}", "totals", "before", "after")?;
        self.lines().try_for_each(|Total { asset, bucket, before, after }| {
            let name = format!("{} {}", asset.escape_debug(), bucket.escape_debug());
            let mark = if before == after { "" } else { "  differs" };
            writeln!(f, "  {name:<24} {before:>24} {after:>24}{mark}")
        })
    }
}
