//! The totals that the system which wrote a file has for it.

use crate::Error;
use std::{collections::BTreeMap, str::FromStr};

/// Control totals, each in its asset's smallest unit.
#[derive(Clone, Debug)]
pub enum Expected {
    /// That of the only asset.
    One(u128),
    /// That of every asset.
    Each(BTreeMap<String, u128>),
}

impl Expected {
    /// Fails unless these are the file's `totals`.
    pub(super) fn check(&self, totals: &BTreeMap<String, String>) -> Result<(), Error> {
        let found = totals.iter().map(|(asset, total)| format!("{asset}={total}"));
        let cause = match self {
            Self::One(_) if totals.len() > 1 => "so give --expect-total in that form".to_owned(),
            Self::One(sum) if totals.values().next().map_or("0", String::as_str) == sum.to_string() => {
                return Ok(());
            }
            Self::One(sum) => format!("not {sum}, so it is cut short or not the one meant"),
            Self::Each(sums) => {
                let differs = |asset: &&String| {
                    sums.get(*asset).unwrap_or(&0).to_string()
                        != totals.get(*asset).map_or("0", String::as_str)
                };
                let Some(asset) = sums.keys().chain(totals.keys()).find(differs) else { return Ok(()) };
                let sum = sums.get(asset).unwrap_or(&0);
                format!("not {asset}={sum}, so it is cut short, misread or not the one meant")
            }
        };
        Err(Error::Refused(format!(
            "the file's total is {}, {cause}; nothing was written",
            Vec::from_iter(found).join(",")
        )))
    }
}

impl FromStr for Expected {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let pair = |text: &str| {
            text.rsplit_once('=').and_then(|(asset, sum)| Some((asset.trim().to_owned(), sum.parse().ok()?)))
        };
        let each = text.split(',').map(pair).collect::<Option<BTreeMap<_, _>>>();
        let each = each.filter(|sums| sums.len() == text.split(',').count()).map(Self::Each);
        each.or(text.parse().ok().map(Self::One)).ok_or(
            "give a whole number of the smallest unit, or one for each asset, as in EUR=1981114,JPY=500",
        )
    }
}
