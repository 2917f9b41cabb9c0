//! The canonical form of an item's holdings: sorted by asset and bucket, merged, without zeros.

use crate::Failure;
use crate::limits::MAX_HOLDINGS;
use std::collections::BTreeMap;
use stepwise_abi as abi;
use stepwise_types::reason::Reason;

/// Money that one item holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holding {
    /// The currency or other asset.
    pub asset: String,
    /// The state that the money is in. Buckets may count the same money twice, so totals are per bucket.
    pub bucket: String,
    /// A count of the smallest unit that the asset had when it was created.
    pub amount: u128,
}

/// Reads the bytes that [`Instance::holdings`](crate::Instance::holdings) gave.
pub fn decode_holdings(mut bytes: &[u8]) -> Vec<Holding> {
    let text = |name| String::from_utf8_lossy(name).into_owned();
    std::iter::from_fn(|| abi::Holding::read(&mut bytes))
        .map(|held| Holding { asset: text(held.asset), bucket: text(held.bucket), amount: held.amount })
        .collect()
}

/// Appends the canonical form of a module's output, or nothing if it is malformed.
pub fn append_canonical(output: &[u8], out: &mut Vec<u8>) -> Result<(), Failure> {
    let mut rest = output;
    let mut canonical = true;
    let mut previous = None;
    for _ in 0..MAX_HOLDINGS {
        let Some(holding) = read(&mut rest)? else { break };
        let name = Some((holding.asset, holding.bucket));
        canonical &= holding.amount != 0 && previous < name;
        previous = name;
    }
    if !rest.is_empty() {
        return Err(Failure::Trapped(Reason::ManyHoldings.with(&[&MAX_HOLDINGS])));
    }
    if !canonical {
        return append_merged(output, out);
    }
    out.extend_from_slice(output);
    Ok(())
}

fn append_merged(mut output: &[u8], out: &mut Vec<u8>) -> Result<(), Failure> {
    let mut totals = BTreeMap::<_, u128>::new();
    while let Some(holding) = read(&mut output)? {
        let total = totals.entry((holding.asset, holding.bucket)).or_default();
        *total = total.checked_add(holding.amount).ok_or_else(|| Failure::trapped(Reason::LargeHoldings))?;
    }
    for ((asset, bucket), amount) in totals.into_iter().filter(|&(_, amount)| amount != 0) {
        abi::Holding { asset, bucket, amount }.write(out);
    }
    Ok(())
}

#[inline]
fn read<'a>(output: &mut &'a [u8]) -> Result<Option<abi::Holding<'a>>, Failure> {
    if output.is_empty() {
        return Ok(None);
    }
    abi::Holding::read(output).map(Some).ok_or_else(|| Failure::trapped(Reason::MalformedHoldings))
}
