//! A row as it is sorted: bytes whose order is that of the store, and of the file among duplicates.

use super::row::{Kind, Row};
use crate::ledger::parallel::Packed;
use stepwise_engine::item::account_key;
use stepwise_types::{Hash, PublicKey};

/// Where a row belongs, and where it was.
#[derive(Clone, Copy)]
pub struct Place {
    /// The hash of the account id.
    pub key: Hash,
    /// Nothing for the account's own row, which therefore comes first.
    pub hold: Option<u64>,
    pub line: u64,
}

pub fn pack(row: &Row, line: u64, out: &mut Packed) {
    let (is_hold, hold, cents, rest) = match &row.kind {
        Kind::Account { owner, balance } => (false, 0, *balance, &owner.0[..]),
        Kind::Hold { id, amount, memo } => (true, *id, *amount, memo.as_bytes()),
    };
    let numbers = [hold, line, cents].map(u64::to_be_bytes);
    let (key, id) = (account_key(&row.account), row.account.as_bytes());
    let length = u8::try_from(id.len()).expect("the id was checked");
    out.push(&[&key.0, &[is_hold.into()], numbers.as_flattened(), &[length], id, rest]);
}

/// Reads only the start of a packed row.
pub fn place(mut packed: &[u8]) -> Place {
    take_place(&mut packed)
}

pub fn unpack(mut packed: &[u8]) -> (Place, Row<'_>) {
    let place = take_place(&mut packed);
    let (cents, [length]) = (u64::from_be_bytes(take(&mut packed)), take(&mut packed));
    let (id, mut rest) = packed.split_at(length.into());
    let text = |bytes| str::from_utf8(bytes).expect("text was packed").into();
    let kind = match place.hold {
        Some(id) => Kind::Hold { id, amount: cents, memo: text(rest) },
        None => Kind::Account { owner: PublicKey(take(&mut rest)), balance: cents },
    };
    (place, Row { account: text(id), kind })
}

fn take_place(packed: &mut &[u8]) -> Place {
    let (key, [is_hold]) = (Hash(take(packed)), take(packed));
    let [hold, line] = [take(packed), take(packed)].map(u64::from_be_bytes);
    Place { key, hold: (is_hold == 1).then_some(hold), line }
}

fn take<const N: usize>(packed: &mut &[u8]) -> [u8; N] {
    let (taken, rest) = packed.split_first_chunk().expect("the row was packed whole");
    *packed = rest;
    *taken
}
