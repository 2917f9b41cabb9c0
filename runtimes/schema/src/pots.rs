//! The pots of an example's ledger. They are kept among its records, under a name that no account can have.

use crate::Records;
use serde::Deserialize;
use stepwise_abi::{Register, RegisterKind, model::Pots};

/// It is longer than any account's.
pub(crate) const POTS: &str = match str::from_utf8(&[b'~'; 256]) {
    Ok(name) => name,
    Err(_) => unreachable!(),
};

/// A pot's row, as an export has it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Row {
    pot: String,
    key: String,
    asset: String,
    bucket: String,
    amount: String,
}

pub(crate) fn import(records: &mut Records, row: &str) -> Result<(), String> {
    let Row { pot, key, asset, bucket, amount } =
        serde_json::from_str(row).map_err(|error| error.to_string())?;
    let key = hex::decode(key).map_err(|_| "its `key` is not in hex")?;
    let amount = amount.parse().map_err(|_| "its `amount` is no number")?;
    let (place, body) = record(&pot, [key, asset.into(), bucket.into()], amount);
    records.insert(place, body).map_or(Ok(()), |_| Err("duplicate row".to_owned()))
}

fn record(pot: &str, name: [Vec<u8>; 3], amount: u128) -> ((String, Vec<u8>), Vec<u8>) {
    (
        (POTS.to_owned(), serde_json::to_vec(&(pot, name)).expect("it is plain data")),
        amount.to_le_bytes().into(),
    )
}

/// Parts a ledger into its stored records and its pots, which must be among the `registers`.
pub fn without_pots(ledger: &Records, registers: &[Register]) -> Result<(Records, Pots), String> {
    let (pots, records): (Records, Records) = ledger.clone().into_iter().partition(|((id, _), _)| id == POTS);
    let pots = pots.into_iter().map(|((_, key), body)| {
        let (pot, name): (String, _) = serde_json::from_slice(&key).expect("`record` wrote it");
        let register = registers.iter().find(|it| it.kind == RegisterKind::Pot && it.name() == pot);
        let number = register.ok_or_else(|| format!("the layout has no pot {pot:?}"))?.number;
        Ok(((number, name), u128::from_le_bytes(body.try_into().expect("`record` wrote it"))))
    });
    Ok((records, pots.collect::<Result<_, String>>()?))
}

/// Undoes [`without_pots`].
pub fn with_pots(mut records: Records, pots: Pots, registers: &[Register]) -> Records {
    records.extend(pots.into_iter().filter_map(|((number, name), amount)| {
        Some(record(registers.iter().find(|it| it.number == number)?.name(), name, amount))
    }));
    records
}
