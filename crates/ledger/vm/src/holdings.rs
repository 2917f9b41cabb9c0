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
    if is_surely_canonical(output) {
        out.extend_from_slice(output);
        return Ok(());
    }
    append_checked(output, out)
}

/// Whether an output is well formed and canonical, and has only names of up to 16 bytes. Nearly all are so.
#[inline]
pub(crate) fn is_surely_canonical(mut output: &[u8]) -> bool {
    let mut previous = None;
    for _ in 0..MAX_HOLDINGS {
        if output.is_empty() {
            return true;
        }
        let names = take_short_name(&mut output).zip(take_short_name(&mut output));
        match names.zip(output.split_first_chunk::<16>()) {
            Some((names, (amount, rest))) if previous < Some(names) && *amount != [0; 16] => {
                (previous, output) = (Some(names), rest);
            }
            _ => return false,
        }
    }
    false
}

/// Takes a valid name of up to 16 bytes. An amount follows, so 16 can be read.
#[inline(always)]
fn take_short_name<'a>(output: &mut &'a [u8]) -> Option<&'a [u8]> {
    const ONES: u128 = u128::MAX / 0xff;
    let [length @ 1..=16, ref rest @ ..] = **output else { return None };
    let bytes = u128::from_le_bytes(*rest.first_chunk()?);
    // In each byte, the top bit is set if it is from 0x21 to 0x7e. No sum carries into the next.
    let low = bytes & (0x7f * ONES);
    let graphic = low.wrapping_add(0x5f * ONES) & !low.wrapping_add(ONES) & !bytes;
    let (name, rest) = rest.split_at(length.into());
    *output = rest;
    ((!graphic & (0x80 * ONES)).trailing_zeros() / 8 >= length.into()).then_some(name)
}

fn append_checked(output: &[u8], out: &mut Vec<u8>) -> Result<(), Failure> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quick_check_agrees_with_the_full_one_after_any_change_of_a_byte() {
        let mut valid = Vec::new();
        for (asset, bucket) in [("A", "held"), ("A", "held!"), ("B", "sixteen-letters~"), ("B", "t")] {
            abi::Holding { asset: asset.as_bytes(), bucket: bucket.as_bytes(), amount: 1 }.write(&mut valid);
        }
        let changed = (0..valid.len())
            .flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte)))
            .map(|(at, byte)| [&valid[..at], &[byte], &valid[at + 1..]].concat());
        for output in changed.chain((0..valid.len()).map(|end| valid[..end].to_vec())) {
            let mut canonical = Vec::new();
            let is_canonical = append_checked(&output, &mut canonical).is_ok() && canonical == output;
            assert_eq!(is_surely_canonical(&output), is_canonical, "{output:?}");
        }
    }
}
