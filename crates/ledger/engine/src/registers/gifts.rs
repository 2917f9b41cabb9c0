//! Money that a conversion moves to a pot, and the record of who gave it.
//!
//! The record lets any node explain an account's loss without a copy of the old ledger. It is a cell for what each
//! bucket held before, and one for what it held after: under 0, 1, the number of the layout's first new pot, the layout,
//! the account's key, the asset, the bucket, and 0 or 1. It is deleted with that pot.

use super::{Amount, CellList, Plan, decode_amount, read::under, runs::visit_waiting};
use crate::{Fault, State, item::Item, migration::unit::stored};
use stepwise_state::{Range, Tree};
use stepwise_types::{Hash, Layout, reason::Reason};
use stepwise_vm::{
    Manifest,
    abi::{Gift, Holding, MAX_CELLS, Register, RegisterKind, read_short},
    append_canonical,
};

pub(super) const GIFTS: [u8; 2] = [0, 1];

/// Whether a key of `Range::Cells` is part of the record of gifts.
pub fn is_gift_record(key: &[u8]) -> bool {
    key.starts_with(&GIFTS)
}

/// The key of the cell that a gift goes to.
pub(super) fn pot_key(Gift { pot, key, money }: Gift<'_>) -> Vec<u8> {
    [&[pot], key, &names(money)].concat()
}

/// The money under one key of a pot.
#[derive(Clone, Copy, Debug)]
pub struct PotCell<'a> {
    /// The pot.
    pub pot: &'a Register,
    /// The key.
    pub key: &'a [u8],
    /// The asset's name.
    pub asset: &'a [u8],
    /// The bucket's name.
    pub bucket: &'a [u8],
    /// The amount, in that bucket's unit.
    pub amount: Amount,
}

impl<'a> PotCell<'a> {
    /// Reads a cell, if it belongs to a pot among `registers`.
    pub fn read(registers: &'a [Register], cell: &'a [u8], amount: &[u8]) -> Option<Self> {
        let pot =
            registers.iter().find(|it| it.kind == RegisterKind::Pot && cell.starts_with(&[it.number]))?;
        let (key, mut names) = cell[1..].split_at_checked(pot.key_bytes.into())?;
        Some(Self {
            pot,
            key,
            asset: read_short(&mut names)?,
            bucket: read_short(&mut names)?,
            amount: decode_amount(amount),
        })
    }
}

/// Shows `visit` all that `tree` has of the pots among `registers` and of their records of gifts. A key comes several
/// times if additions to it still wait in runs.
pub fn visit_pots<E: From<Fault>>(
    tree: &Tree,
    registers: &[Register],
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
) -> Result<(), E> {
    for pot in registers.iter().filter(|it| it.kind == RegisterKind::Pot).map(|it| [it.number]) {
        for cell in under(tree, &pot, &[]).chain(under(tree, &[&GIFTS[..], &pot].concat(), &[])) {
            let (key, amount) = cell?;
            visit(&key, &amount)?;
        }
        visit_waiting(tree, |key, amount| if key.starts_with(&pot) { visit(key, amount) } else { Ok(()) })?;
    }
    Ok(())
}

fn names(Holding { asset, bucket, .. }: Holding<'_>) -> Vec<u8> {
    [&[asset.len() as u8], asset, &[bucket.len() as u8], bucket].concat()
}

fn holdings(mut bytes: &[u8]) -> impl Iterator<Item = Holding<'_>> {
    std::iter::from_fn(move || Holding::read(&mut bytes))
}

impl Plan {
    /// Adds the `gifts` that `module` made in converting `item` to `entering`, if they are just what it held `before`
    /// and no longer holds `after`. Otherwise it gives the coded reason.
    pub fn give(
        &self,
        module: &Manifest,
        item: &Item<'_>,
        mut gifts: &[u8],
        [before, after]: [&[u8]; 2],
        entering: &mut CellList,
    ) -> Result<(), String> {
        let first_pot = self.first_pot().filter(|_| item.entry.is_none()).ok_or(Reason::UnfitGift)?.number;
        let (mut accounted, mut room) = (after.to_vec(), MAX_CELLS);
        while !gifts.is_empty() {
            let fits = |gift: &Gift<'_>| {
                let wanted = (gift.pot, RegisterKind::Pot, gift.key.len());
                self.built.iter().any(|it| (it.number, it.kind, it.key_bytes.into()) == wanted)
                    && !module.buckets.iter().flatten().any(|bucket| bucket.repeats(gift.money.bucket))
            };
            let gift = Gift::read(&mut gifts).filter(fits).ok_or(Reason::UnfitGift)?;
            room = room.checked_sub(1).ok_or(Reason::UnfitGift)?;
            gift.money.write(&mut accounted);
            entering.push(&[&pot_key(gift)], gift.money.amount.into());
        }
        let mut canonical = Vec::new();
        if append_canonical(&accounted, &mut canonical).is_err() || canonical != before {
            return Err(Reason::UnbalancedGift.into());
        }
        for was in holdings(before) {
            let is = holdings(after)
                .find(|it| (it.asset, it.bucket) == (was.asset, was.bucket))
                .map_or(0, |it| it.amount);
            for (side, amount) in [(0, was.amount), (1, is)].into_iter().filter(|_| was.amount != is) {
                entering.push(
                    &[
                        &GIFTS,
                        &[first_pot],
                        &module.layout.to_be_bytes(),
                        item.account_key,
                        &names(was),
                        &[side],
                    ],
                    Amount::from(amount),
                );
            }
        }
        Ok(())
    }
}

/// An account whose conversion gave money to a pot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Given {
    /// Its key.
    pub key: Hash,
    /// Its id.
    pub account: String,
    /// What the buckets that gave held before and after, for [`stepwise_vm::decode_holdings`].
    pub held: [Vec<u8>; 2],
}

impl State {
    /// The accounts that gave money in the conversion to `layout`, in order of their keys and `from` one on. It covers
    /// the headers that are converted so far, until the pot is retired.
    pub fn gifts(&self, layout: Layout, from: &[u8]) -> impl Iterator<Item = Result<Given, Fault>> {
        let pots = self.system().registers().iter().filter(|it| it.kind == RegisterKind::Pot);
        pots.flat_map(move |pot| {
            let prefix = [&GIFTS[..], &[pot.number], &layout.to_be_bytes()].concat();
            let mut cells = self.tree().items(Range::Cells, &[&prefix, from].concat()).peekable();
            let mut next = move || {
                let Some((first, amount)) = cells.next().transpose()? else { return Ok(None) };
                let Some(key) = first.strip_prefix(&prefix[..]).and_then(<[u8]>::first_chunk) else {
                    return Ok(None);
                };
                let (start, mut held) = (&first[..prefix.len() + key.len()], [Vec::new(), Vec::new()]);
                let more = std::iter::from_fn(|| {
                    cells.next_if(|it| it.as_ref().map_or(true, |(key, _)| key.starts_with(start)))
                });
                for cell in [Ok((first.clone(), amount))].into_iter().chain(more) {
                    let (key, amount) = cell?;
                    let mut rest = &key[start.len()..];
                    let (asset, bucket) =
                        read_short(&mut rest).zip(read_short(&mut rest)).unwrap_or_default();
                    Holding { asset, bucket, amount: decode_amount(&amount).as_u128() }
                        .write(&mut held[usize::from(rest == [1])]);
                }
                let header = stored(self.tree(), Range::Headers, key)?;
                let account = Item::parse(Range::Headers, key, &header)?.account()?.0.to_owned();
                Ok(Some(Given { key: Hash(*key), account, held }))
            };
            std::iter::from_fn(move || next().transpose())
        })
    }
}
