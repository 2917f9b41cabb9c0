//! The postings of an upgrade whose conversion gives money to a pot.
//!
//! From H the ledger means the converted state, so they all belong to block H, before its calls. The state records those
//! of the converted accounts, and converting the others gives theirs. So they do not depend on the sweep's progress.

use crate::{Converter, Fault, State, item::Item};
use std::collections::BTreeMap;
use stepwise_state::Range;
use stepwise_types::{
    Hash, Header,
    api::{CallOrigin, RanCall},
    postings::CallPostings,
};
use stepwise_vm::{
    PlaceRef,
    abi::{Register, RegisterKind},
    differences,
};

/// A page covers about this many of the ledger's items.
const PAGE_ITEMS: u64 = 20_000;

/// The accounts of one stretch of keys that gave money.
#[derive(Debug, Default)]
pub struct GiftPage {
    /// Each with the first half of its key, in order.
    pub calls: Vec<(u128, RanCall)>,
    /// Where the next stretch begins.
    pub next: Option<u128>,
}

/// Why a state cannot tell what a conversion took.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Withheld {
    /// It can once the account is repaired.
    #[error("its upgrade moves money, and an account waits for a repair")]
    Parked,
    /// Only an older state can.
    #[error(
        "its upgrade moved money to a pot that may since have been retired, together with the record of that"
    )]
    Retired,
}

impl Converter {
    /// An old header's holdings before and after its conversion, unless that fails.
    pub(super) fn held_around(&mut self, header: &Item<'_>) -> Result<Option<[&[u8]; 2]>, Fault> {
        Ok(self.convert(header, &mut Vec::new())?.failure.is_none().then_some([&self.before, &self.after]))
    }
}

impl State {
    /// The pots that a module has.
    fn pots(&self, code: &Hash) -> Result<Vec<Register>, Fault> {
        let module = self.compiled(code)?;
        Ok(module.manifest().registers.iter().filter(|it| it.kind == RegisterKind::Pot).copied().collect())
    }

    /// Whether [`Self::gifts_in`] can find anything in this block, whatever its parent is.
    pub fn may_give(&self, header: &Header) -> Result<bool, Fault> {
        Ok(self.rules().keeps_registers && !self.pots(&header.code_hash)?.is_empty())
    }

    fn first_new_pot(&self, old: &Hash, new: &Hash) -> Result<Option<Register>, Fault> {
        let old = self.pots(old)?;
        Ok(self.pots(new)?.into_iter().find(|pot| old.iter().all(|old| old.number != pot.number)))
    }

    /// The open migration's converter, if it may give money.
    pub(super) fn giver(&self) -> Result<Option<Converter>, Fault> {
        let Some(migration) = self.system.open_migration() else { return Ok(None) };
        let pot = self.first_new_pot(&migration.old_code, &self.system.code_hash)?;
        pot.map(|_| self.conversion_of(migration)?.converter()).transpose()
    }

    /// What the upgrade in a finalized block took from the accounts of a stretch of keys, which begins at `from`.
    pub fn gifts_in(&self, around: [&Header; 2], from: u128) -> Result<Result<GiftPage, Withheld>, Fault> {
        self.gifts_for(|_| Ok(true), around, from)
    }

    /// The same for a reader who `counts` only some accounts, and so need not wait for the repair of others.
    pub fn gifts_for(
        &self,
        mut counts: impl FnMut(&str) -> Result<bool, Fault>,
        [parent, header]: [&Header; 2],
        from: u128,
    ) -> Result<Result<GiftPage, Withheld>, Fault> {
        let Some(pot) = self.first_new_pot(&parent.code_hash, &header.code_hash)? else {
            return Ok(Ok(GiftPage::default()));
        };
        let layout = self.compiled(&header.code_hash)?.manifest().layout;
        // One later layout may have retired the pot, and another declared it again.
        let may_be_another =
            self.system.layout.abs_diff(layout) > 1 && self.gifts(layout, &[]).next().is_none();
        if may_be_another || !self.system.registers().contains(&pot) {
            return Ok(Err(Withheld::Retired));
        }
        let last = from.saturating_add(u128::MAX / u128::from(header.migration.total / PAGE_ITEMS + 1));
        let position = |key: &[u8; 32]| u128::from_be_bytes(key.as_chunks().0[0]);
        let mut found = BTreeMap::new();
        let mut add = |key: &[u8; 32], account: &str, [before, after]: [&[u8]; 2]| {
            let (call, mut postings) =
                (serde_json::json!({"conversion": {"account": account}}).to_string(), None);
            for posting in differences(PlaceRef { account, entry: None }, before, after) {
                postings.get_or_insert_with(CallPostings::default).push(&call, posting);
            }
            if postings.is_some() {
                found.insert(
                    *key,
                    RanCall { postings, ..self.unsigned(CallOrigin::Conversion, header.height, key, call) },
                );
            }
        };
        for given in self.gifts(layout, &from.to_be_bytes()) {
            let given = given?;
            if position(&given.key.0) > last {
                break;
            }
            add(&given.key.0, &given.account, [&given.held[0], &given.held[1]]);
        }
        if let Some(mut giver) = self.giver()?.filter(|_| self.system.layout == layout) {
            for stored in self.tree.items(Range::Headers, &from.to_be_bytes()) {
                let (key, value) = stored?;
                let item = Item::parse(Range::Headers, &key, &value)?;
                let (account, _) = item.account()?;
                if position(item.account_key) > last {
                    break;
                } else if item.layout != layout {
                    match giver.held_around(&item)? {
                        Some(held) => add(item.account_key, account, held),
                        None if counts(account)? => return Ok(Err(Withheld::Parked)),
                        None => {}
                    }
                }
            }
        }
        let calls = found.into_iter().map(|(key, call)| (position(&key), call)).collect();
        Ok(Ok(GiftPage { calls, next: last.checked_add(1) }))
    }
}
