//! Control totals: the money in a ledger, by asset and bucket, as the runtimes count it.

use crate::{Error, traffic::currency_query};
use ethnum::I256;
use serde::{Serialize, Serializer};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};
use stepwise_abi::{Bucket, Holding, ROUNDING};
use stepwise_engine::State;
use stepwise_vm::Runtime;

/// The buckets of a module that describes none, as Marrow's did before modules could.
const UNDESCRIBED: [Bucket; 3] = [Bucket::money("available"), Bucket::sum("held"), Bucket::detail("hold")];

/// The most decimals by which a bucket's unit can be finer than its asset's.
const FINEST: u8 = 18;

/// How a bucket counts towards its asset's total.
#[derive(Clone, Copy)]
pub enum Counts {
    /// In units that are finer by so many decimals.
    FinerBy(u8),
    /// Not at all, since it is a detail of another.
    Never,
}

impl Counts {
    /// Gives nothing for a bucket that is not among those `described`.
    pub fn of(described: &[Bucket], name: &str) -> Option<Self> {
        if !(1..=stepwise_abi::MAX_NAME_BYTES).contains(&name.len()) {
            return None;
        }
        let decimals = |role: Bucket| (0..=FINEST).find(|it| described.contains(&role.finer_by(*it)));
        match decimals(Bucket::detail(name)) {
            Some(_) => Some(Self::Never),
            None => decimals(Bucket::money(name)).or(decimals(Bucket::sum(name))).map(Self::FinerBy),
        }
    }
}

/// A number of units that are finer by so many `decimals`, with no more digits than it needs.
pub fn in_decimal(units: I256, decimals: usize) -> String {
    let digits = format!("{:0>1$}", units.unsigned_abs().to_string(), decimals + 1);
    let (whole, fraction) = digits.split_at(digits.len() - decimals);
    let (sign, fraction) = (if units < 0 { "-" } else { "" }, fraction.trim_end_matches('0'));
    format!("{sign}{whole}{}{fraction}", if fraction.is_empty() { "" } else { "." })
}

/// The money in some items, by asset and then bucket. No count of items overflows 256 bits.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sums(BTreeMap<Vec<u8>, BTreeMap<Vec<u8>, I256>>);

impl Sums {
    /// Adds holdings, in the form that a runtime gives them.
    pub fn add(&mut self, mut holdings: &[u8]) {
        while let Some(Holding { asset, bucket, amount }) = Holding::read(&mut holdings) {
            if amount > 0 {
                self.add_to(asset, bucket, amount.into());
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for (asset, buckets) in &other.0 {
            buckets.iter().for_each(|(bucket, amount)| self.add_to(asset, bucket, *amount));
        }
    }

    pub fn subtract(&mut self, other: &Self) {
        other.names().for_each(|(asset, bucket)| self.add_to(asset, bucket, -other.of(asset, bucket)));
    }

    pub fn add_to(&mut self, asset: &[u8], bucket: &[u8], amount: I256) {
        match self.0.get_mut(asset).and_then(|buckets| buckets.get_mut(bucket)) {
            Some(sum) => *sum += amount,
            None => _ = self.0.entry(asset.to_vec()).or_default().insert(bucket.to_vec(), amount),
        }
    }

    fn names(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.0.iter().flat_map(|(asset, buckets)| buckets.keys().map(|bucket| (&asset[..], &bucket[..])))
    }

    fn of(&self, asset: &[u8], bucket: &[u8]) -> I256 {
        self.0.get(asset).and_then(|buckets| buckets.get(bucket)).copied().unwrap_or_default()
    }
}

/// Sums at two points.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    pub(crate) before: Sums,
    pub(crate) after: Sums,
}

/// One line of [`Totals`], in the asset's smallest unit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Total {
    /// The currency or other asset.
    pub asset: String,
    /// The state that the money is in.
    pub bucket: String,
    /// The first sum, in decimal.
    pub before: String,
    /// The second sum, in decimal.
    pub after: String,
}

impl Totals {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.before.merge(&other.before);
        self.after.merge(&other.after);
    }

    /// The lines, sorted by asset and bucket.
    pub fn lines(&self) -> impl Iterator<Item = Total> {
        self.sums().map(|(asset, bucket, [before, after])| Total {
            asset,
            bucket,
            before: before.to_string(),
            after: after.to_string(),
        })
    }

    fn sums(&self) -> impl Iterator<Item = (String, String, [I256; 2])> {
        let names = BTreeSet::from_iter(self.before.names().chain(self.after.names()));
        names.into_iter().map(|(asset, bucket)| {
            let sums = [&self.before, &self.after].map(|sums| sums.of(asset, bucket));
            (String::from_utf8_lossy(asset).into(), String::from_utf8_lossy(bucket).into(), sums)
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
            let mark = if before == after { "" } else { "  differs" };
            writeln!(f, "  {:<24} {before:>24} {after:>24}{mark}", format!("{asset} {bucket}"))
        })
    }
}

/// What calls did to the money between H-1 and F. The conversion is checked apart, and changes none.
#[derive(Clone, Debug, Serialize)]
pub struct Money {
    /// Each bucket at H-1, and counted afresh at F.
    pub totals: Totals,
    /// Each asset's net change.
    pub changed_by_calls: Vec<AssetChange>,
}

/// The money that calls created or destroyed in one asset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AssetChange {
    /// The currency or other asset.
    pub asset: String,
    /// The change of all its buckets together, in decimal, with no money counted twice. A finer bucket can give it a fraction.
    pub change: String,
    /// The change of the supply that the ledger records for it, in decimal. It is 0 if there is no record.
    pub issued: String,
    /// Whether it is known how every bucket that changed counts. A module may be too old to describe its buckets.
    pub is_exact: bool,
}

impl Money {
    /// `ends` are the supplies at H-1 and at F. The `code` that has counted the money describes its buckets.
    pub(crate) fn between(totals: Totals, ends: [&Supplies; 2], code: &Runtime) -> Self {
        Self::in_buckets(totals, ends, code.buckets())
    }

    fn in_buckets(totals: Totals, ends: [&Supplies; 2], described: Option<&[Bucket]>) -> Self {
        let mut assets = BTreeMap::new();
        for (asset, bucket, [before, after]) in totals.sums() {
            let (change, is_exact) = assets.entry(asset).or_insert((I256::ZERO, true));
            let counts = Counts::of(described.unwrap_or(&UNDESCRIBED), &bucket);
            if let Counts::FinerBy(decimals) = counts.unwrap_or(Counts::FinerBy(0)) {
                *change += (after - before) * I256::from(10).pow((FINEST - decimals).into());
                *is_exact &= before == after || described.is_some() || counts.is_some();
            }
        }
        let describe = |(asset, (change, is_exact)): (String, (I256, bool))| {
            let [before, after] = ends.map(|supplies| supplies.0.get(&asset).copied().unwrap_or_default());
            AssetChange {
                asset,
                change: in_decimal(change, FINEST.into()),
                issued: (after - before).to_string(),
                is_exact,
            }
        };
        Self { changed_by_calls: assets.into_iter().map(describe).collect(), totals }
    }

    /// The assets whose total changed otherwise than their recorded supply did. The host has checked the rounding of a rate
    /// against the two assets, in every call.
    pub(crate) fn unexplained(&self) -> impl Iterator<Item = &AssetChange> {
        self.changed_by_calls
            .iter()
            .filter(|it| it.change != it.issued && it.change != "0" && it.asset.as_bytes() != ROUNDING)
    }
}

impl fmt::Display for AssetChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { asset, change, issued, is_exact } = self;
        write!(f, "calls changed the total of {asset} by {change}")?;
        if change != "0" {
            write!(f, ", and its recorded supply by {issued}")?;
        }
        if change != "0" && !is_exact {
            write!(f, ", if the module's own buckets count in the same unit")?;
        }
        Ok(())
    }
}

impl fmt::Display for Money {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "  {:<24} {:>24} {:>24} {:>24}", "totals", "at H-1", "at F", "changed by calls")?;
        for (asset, bucket, [before, after]) in self.totals.sums() {
            writeln!(
                f,
                "  {:<24} {before:>24} {after:>24} {:>24}",
                format!("{asset} {bucket}"),
                after - before
            )?;
        }
        self.changed_by_calls.iter().try_for_each(|change| writeln!(f, "  {change}"))
    }
}

/// What a ledger records as issued, for each currency that has a setting.
#[derive(Default)]
pub struct Supplies(BTreeMap<String, I256>);

impl Supplies {
    pub fn of(state: &State) -> Result<Self, Error> {
        let mut supplies = BTreeMap::new();
        for key in crate::ledger::scan::setting_keys(state.tree())? {
            let Ok(code) = String::from_utf8(key) else { continue };
            let answer = crate::look_up(state, &currency_query(&code))?.unwrap_or_default();
            let row: serde_json::Value = serde_json::from_str(&answer).unwrap_or_default();
            supplies.extend(row["supply"].as_str().and_then(|supply| Some((code, supply.parse().ok()?))));
        }
        Ok(Self(supplies))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn change(described: Option<&[Bucket]>, moved: &[(&str, i32)]) -> (String, bool) {
        let mut totals = Totals::default();
        moved.iter().for_each(|(bucket, by)| totals.after.add_to(b"ACME", bucket.as_bytes(), (*by).into()));
        let found =
            Money::in_buckets(totals, [&Supplies::default(); 2], described).changed_by_calls.remove(0);
        (found.change, found.is_exact)
    }

    #[test]
    fn money_is_counted_as_the_module_describes_its_buckets() {
        let described =
            [Bucket::sum("pledged"), Bucket::detail("pledge"), Bucket::money("accrued").finer_by(3)];
        for (moved, expected) in [
            (&[("free", -40), ("pledged", 40), ("pledge", 40)][..], "0"),
            (&[("free", -80), ("pledged", 40), ("pledge", 40)], "-40"),
            (&[("free", -5), ("hold", 5)], "0"),
            (&[("free", -2), ("accrued", 2000)], "0"),
            (&[("accrued", -50)], "-0.05"),
        ] {
            assert_eq!(change(Some(&described), moved), (expected.to_owned(), true), "{moved:?}");
        }
    }

    #[test]
    fn a_module_that_describes_none_is_counted_as_marrow() {
        assert_eq!(change(None, &[("available", -5), ("held", 5), ("hold", 5)]), ("0".to_owned(), true));
        assert_eq!(change(None, &[("points", 5)]), ("5".to_owned(), false));
    }
}
