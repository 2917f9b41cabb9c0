//! The registers as a block's calls read and change them.
//!
//! A call's [`Effects`] follow from its own reads and writes, so they are found on any thread. Only judging its guards
//! and adding its changes wait for its turn. So a sum that every call changes does not make calls run one by one.

use super::{
    Amount, CellList, Counter, Listing,
    counter::{checked, push},
    decode_amount, encode_amount,
    gifts::pot_key,
    read::{ACCOUNT_BYTES, place},
};
use crate::{
    Fault,
    item::account_key,
    ledger::Body,
    weight::{self, Part, Residence, Usage},
};
use foldhash::fast::RandomState;
use rayon::prelude::*;
use smallvec::SmallVec;
use std::{
    collections::{BTreeSet, HashMap, hash_map::Entry},
    ops::Bound::{Included, Unbounded},
};
use stepwise_state::{Range, Tree};
use stepwise_types::{Rules, reason::Reason};
use stepwise_vm::{
    Failure, Ledger, Metered, PlaceRef, Record, Stop, WriteSet,
    abi::{Ask, Cell, Gift, Listed, Register, Request, read_short, write_short},
};

type Key = SmallVec<[u8; 40]>;

/// What one call does to the registers, in one buffer. It is empty if the layout has none.
#[derive(Clone, Default)]
pub struct Effects(Vec<u8>);

/// One of those effects. Each has a cell's key, an amount and a text.
#[derive(Clone, Copy, PartialEq)]
enum Effect {
    /// It adds the amount to a sum or a pot.
    Add,
    /// The same in an index. The text is the account's id.
    List,
    /// It fails for the reason in the text if it leaves the cell below the amount.
    AtLeast,
    AtMost,
}

impl Effects {
    fn push(&mut self, effect: Effect, fields: [&[u8]; 3]) {
        self.0.push(effect as u8);
        fields.iter().for_each(|field| write_short(field, &mut self.0));
    }

    #[inline]
    fn iter(&self) -> impl Iterator<Item = (Effect, [&[u8]; 3])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let effect = [Effect::Add, Effect::List, Effect::AtLeast, Effect::AtMost]
                [usize::from(*rest.split_off_first()?)];
            Some((effect, [read_short(&mut rest)?, read_short(&mut rest)?, read_short(&mut rest)?]))
        })
    }

    /// The cells that it guards.
    pub fn guarded(&self) -> impl Iterator<Item = &[u8]> {
        let guards = self.iter().filter(|(effect, _)| matches!(effect, Effect::AtLeast | Effect::AtMost));
        guards.map(|(_, [cell, ..])| cell)
    }

    /// They come before the guards.
    #[inline]
    fn changes(&self) -> impl Iterator<Item = (Effect, [&[u8]; 3])> {
        self.iter().take_while(|(effect, _)| matches!(effect, Effect::Add | Effect::List))
    }
}

impl Counter {
    /// Finds the effects of a call that made these `writes` on `ledger`. It may use as much gas as a call.
    pub fn effects(
        &mut self,
        writes: &WriteSet,
        ledger: &mut dyn Ledger,

        effects: &mut Effects,
    ) -> Result<Metered<()>, Stop> {
        if self.modules.is_empty() {
            return Ok(Metered { gas: 0, result: Ok(()) });
        }
        let (mut bodies, mut ids) = (SmallVec::<[_; 4]>::new(), SmallVec::<[_; 2]>::new());
        for (place, new) in writes.iter().filter(|(place, _)| self.counts(place.entry.is_some())) {
            let old = ledger.get(place).map_err(|_| Stop::Aborted)?;
            let sides = [(-1, old.as_deref()), (1, new)].into_iter().filter(|_| old.as_deref() != new);
            bodies.extend(sides.filter_map(|(sign, body)| Some((place, sign, Body::from_slice(body?)))));
        }
        let mut scratch = std::mem::take(&mut self.scratch);
        scratch.clear();
        effects.0 = Vec::with_capacity(256);
        // Most calls leave every index as it is. So an account has only a number here, until a cell needs its key.
        let records = SmallVec::<[_; 4]>::from_iter(bodies.iter().map(|(place, sign, body)| {
            ids.extend((ids.last() != Some(&place.account)).then_some(place.account));
            let mut number = [0; 32];
            number[..4].copy_from_slice(&(ids.len() as u32 - 1).to_le_bytes());
            (Record::at(*place, body), number, *sign)
        }));
        let counted = self.count_all(&records, &mut scratch.list)?;
        writes
            .taken()
            .for_each(|taken| scratch.list.push(&[&pot_key(taken)], -Amount::from(taken.money.amount)));
        scratch.add_up(|cell, _, amount| match self.registers.iter().find(|it| it.number == cell[0]) {
            Some(index) if index.kind == stepwise_vm::abi::RegisterKind::Index => {
                let (mut cell, at) = (cell.to_vec(), 1 + usize::from(index.key_bytes));
                let id = ids[u32::from_le_bytes(cell[at..].as_chunks().0[0]) as usize];
                cell[at..][..ACCOUNT_BYTES].copy_from_slice(&account_key(id).0[..ACCOUNT_BYTES]);
                effects.push(Effect::List, [&cell, amount, id.as_bytes()]);
            }
            _ => effects.push(Effect::Add, [cell, amount, &[]]),
        });
        for Request { register, key, ask } in writes.requests() {
            let (effect, bound, reason) = match ask {
                Ask::AtLeast(bound, reason) => (Effect::AtLeast, bound, reason),
                Ask::AtMost(bound, reason) => (Effect::AtMost, bound, reason),
                _ => continue,
            };
            let mut cell = Key::from_slice(&[register]);
            cell.extend_from_slice(key);
            effects.push(effect, [&cell, &bound.to_le_bytes(), &reason[..reason.len().min(u8::MAX.into())]]);
        }
        self.scratch = scratch;
        Ok(counted)
    }

    /// Adds each record's cells by its sign, in one entry into the first module as far as that plainly succeeds.
    fn count_all(
        &mut self,
        records: &[(Record<'_>, [u8; 32], i8)],
        out: &mut CellList,
    ) -> Result<Metered<()>, Stop> {
        let (mut gas, mut done) = (0, 0);
        for ((used, output), (record, account, sign)) in
            self.modules[0].cells_run(records.iter().map(|it| it.0)).zip(records)
        {
            let Some(cells) = checked(&self.registers, *record, output) else { break };
            cells.for_each(|cell: Cell<'_>| push(cell, (*record, account), *sign, out));
            (gas, done) = (gas + used, done + 1);
        }
        let mut result = Ok(());
        for (record, account, sign) in &records[done..] {
            if result.is_ok() && gas <= stepwise_vm::gas::EXECUTE_LIMIT {
                let counted = self.count_by(usize::MAX, (*record, account), |_| *sign, out)?;
                (gas, result) = (gas + counted.gas, counted.result);
            }
        }
        if gas > stepwise_vm::gas::EXECUTE_LIMIT {
            (gas, result) = (stepwise_vm::gas::EXECUTE_LIMIT, Err(Failure::OutOfGas));
        }
        Ok(Metered {
            gas,
            result: result.map_err(|failure| Failure::Rejected(Reason::InCells.with(&[&failure.coded()]))),
        })
    }
}

/// The cells that a block's calls have touched.
#[derive(Default)]
pub struct Books {
    cells: HashMap<Key, Line, RandomState>,
    /// The keys of those that belong to indexes.
    listed: BTreeSet<Key>,
    /// The ids of their accounts, which may not be stored yet.
    ids: HashMap<Key, String, RandomState>,
    /// Which registers may be on the disk.
    residence: Residence,
    /// For each cached register that calls have changed, about how many of its pages none has paid for. A block cannot
    /// rewrite more pages than there are. It is absent under a protocol in which each cell pays for a page.
    unpaid_pages: Option<HashMap<u8, u64, RandomState>>,
}

/// What some work on cells costs.
#[derive(Clone, Copy, Default)]
pub struct Touched {
    weight: u64,
    /// The pages that it may read from the disk.
    cold_pages: u64,
}

impl Touched {
    #[inline]
    pub(crate) fn add_to(self, usage: &mut Usage) {
        usage.registers += self.weight;
        usage.cold_cells += self.cold_pages;
    }
}

#[derive(Default)]
struct Line {
    /// The stored amount, once a call has needed it.
    stored: Option<Amount>,
    /// What calls have added, once one has.
    added: Option<Amount>,
}

impl Books {
    /// Those of a block with these rules, whose calls start from a state that lies so.
    pub(crate) fn new(rules: &Rules, residence: Residence) -> Self {
        Self { residence, unpaid_pages: rules.prices_cached_cells.then(HashMap::default), ..Self::default() }
    }

    /// The weight of a block's first change to a cell of this register.
    fn first_change(&mut self, tree: &Tree, register: u8) -> Result<u64, Fault> {
        let is_cached = !self.residence.is_on_disk(Part::Register(register));
        let unpaid = match self.unpaid_pages.as_mut().filter(|_| is_cached).map(|it| it.entry(register)) {
            None => u64::MAX,
            Some(Entry::Occupied(pages)) => *pages.get(),
            // Pages are over half full on average. Smaller ones take no more than their cells pay.
            Some(Entry::Vacant(pages)) => {
                let bytes = tree.totals_under(Range::Cells, &[register])?.bytes;
                *pages.insert(1 + bytes / (Range::Cells.page_bytes() / 2))
            }
        };
        Ok(if unpaid > 0 { weight::RANDOM_READ + weight::RANDOM_WRITE } else { weight::CELL_IN_PAID_PAGE })
    }

    /// What a read of one page of this register adds to [`Touched::cold_pages`].
    #[inline]
    fn cold_page(&self, register: u8) -> u64 {
        self.residence.is_on_disk(Part::Register(register)).into()
    }

    /// The cost of a call's effects, and its failure if a guard does not hold with its own changes added.
    #[inline]
    pub fn judge(&mut self, tree: &Tree, effects: &Effects) -> Result<(Touched, Option<Failure>), Fault> {
        let (mut weight, mut cold_pages, mut failure) = (0, 0, None);
        for (effect, [key, amount, reason]) in effects.iter() {
            let is_first = self.cells.get(key).is_none_or(|line| line.added.is_none());
            let is_change = matches!(effect, Effect::Add | Effect::List);
            weight += weight::CELL_CHANGE;
            if is_first {
                weight += if is_change { self.first_change(tree, key[0])? } else { weight::RANDOM_READ };
                cold_pages += self.cold_page(key[0]);
            }
            if !is_change && failure.is_none() {
                let own = effects
                    .changes()
                    .find(|(_, [other, ..])| *other == key)
                    .map(|(_, [_, own, _])| decode_amount(own));
                let (total, bound) =
                    (self.amount(tree, key)?.wrapping_add(own.unwrap_or_default()), decode_amount(amount));
                let holds = if effect == Effect::AtLeast { total >= bound } else { total <= bound };
                failure = (!holds).then(|| Failure::rejected(reason));
            }
        }
        Ok((Touched { weight, cold_pages }, failure))
    }

    /// Makes a call's changes.
    #[inline]
    pub fn keep(&mut self, effects: &Effects) {
        for (effect, [key, amount, id]) in effects.changes() {
            self.add(key, decode_amount(amount), (effect == Effect::List).then_some(id));
        }
    }

    /// Adds to one cell. That of an index comes with the id of the account that it has `listed`.
    #[inline]
    pub fn add(&mut self, key: &[u8], amount: Amount, listed: Option<&[u8]>) {
        let line = self.cells.entry(Key::from_slice(key)).or_default();
        if line.added.is_none()
            && let Some(unpaid) = self.unpaid_pages.as_mut().and_then(|it| it.get_mut(&key[0]))
        {
            *unpaid = unpaid.saturating_sub(1);
        }
        line.added = Some(line.added.unwrap_or_default().wrapping_add(amount));
        if let Some(id) = listed.filter(|_| self.listed.insert(Key::from_slice(key))) {
            let id = String::from_utf8_lossy(id).into_owned();
            self.ids.insert(Key::from_slice(&account_key(&id).0[..ACCOUNT_BYTES]), id);
        }
    }

    /// Answers a module's read, and gives its cost.
    pub fn answer(
        &mut self,
        tree: &Tree,
        register: &Register,
        request: Request<'_>,
    ) -> Result<(Touched, Option<Vec<u8>>), Fault> {
        let (start, mut weight) = ([&[register.number], request.key].concat(), weight::RANDOM_READ);
        let amount = match request.ask {
            Ask::Next(after) => return self.next(tree, register, &start, after),
            Ask::Look(money) => self
                .amount(tree, &pot_key(Gift { pot: register.number, key: request.key, money }))?
                .min(money.amount.into()),
            _ if register.kind == stepwise_vm::abi::RegisterKind::Sum => self.amount(tree, &start)?,
            _ => {
                let mut count = Amount::from(tree.totals_under(Range::Cells, &start)?.items);
                for key in Vec::from_iter(
                    self.listed_from(&start).take_while(|key| key.starts_with(&start)).cloned(),
                ) {
                    count += i128::from(self.amount(tree, &key)? != 0)
                        - i128::from(self.cells[&key].stored != Some(Amount::ZERO));
                    weight += weight::CELL_CHANGE;
                }
                count
            }
        };
        let touched = Touched { weight, cold_pages: self.cold_page(register.number) };
        Ok((touched, Some(amount.to_le_bytes().into())))
    }

    fn next(
        &mut self,
        tree: &Tree,
        index: &Register,
        start: &[u8],
        after: Option<Listed<'_>>,
    ) -> Result<(Touched, Option<Vec<u8>>), Fault> {
        let after = after.map(|Listed { key, place }| {
            [
                &[index.number],
                key,
                &account_key(place.account).0[..ACCOUNT_BYTES],
                place.entry.unwrap_or_default(),
                &[0],
            ]
            .concat()
        });
        let (mut from, mut touched) = (after.unwrap_or_default().max(start.to_vec()), Touched::default());
        // Each turn passes one cell that this block has removed.
        let cell = loop {
            touched.weight += 2 * weight::RANDOM_READ;
            touched.cold_pages += self.cold_page(index.number);
            let stored = tree.items(Range::Cells, &from).next().transpose()?.map(|(key, _)| key);
            let first =
                stored.into_iter().chain(self.listed_from(&from).next().map(|key| key.to_vec())).min();
            match first.filter(|key| key.starts_with(start)) {
                None => return Ok((touched, None)),
                Some(key) if self.listed.contains(&key[..]) && self.amount(tree, &key)? == 0 => {
                    from = [&key[..], &[0]].concat()
                }
                Some(key) => break key,
            }
        };
        let ((account, entry), mut answer) = (place(index, &cell), Vec::new());
        let account = match self.ids.get(account) {
            Some(id) => id.clone(),
            None => Listing::of(tree, index, cell.clone())?.account,
        };
        Listed { key: &cell[1..][..index.key_bytes.into()], place: PlaceRef { account: &account, entry } }
            .write(&mut answer);
        Ok((touched, Some(answer)))
    }

    fn listed_from(&self, from: &[u8]) -> impl Iterator<Item = &Key> + use<'_> {
        self.listed.range::<[u8], _>((Included(from), Unbounded))
    }

    /// A cell's amount after the calls so far.
    pub fn amount(&mut self, tree: &Tree, key: &[u8]) -> Result<Amount, Fault> {
        let line = self.cells.entry(Key::from_slice(key)).or_default();
        if line.stored.is_none() {
            line.stored = Some(decode_amount(&tree.get(Range::Cells, key)?.unwrap_or_default()));
        }
        Ok(line.stored.unwrap_or_default().wrapping_add(line.added.unwrap_or_default()))
    }

    /// Stores the changes.
    pub fn finish(self, tree: Tree) -> Result<Tree, Fault> {
        let changed =
            |(key, line): (Key, Line)| Some((key.into_vec(), line.added.filter(|added| *added != 0)?));
        let mut changes = Vec::from_iter(self.cells.into_iter().filter_map(changed));
        if changes.is_empty() {
            return Ok(tree);
        }
        changes.par_sort_unstable();
        let stored = tree.get_many(Range::Cells, &Vec::from_iter(changes.iter().map(|(key, _)| key)))?;
        let changes = changes
            .into_iter()
            .zip(stored)
            .map(|((key, added), stored)| (key, sum(stored.as_deref(), added)));
        Ok(tree.apply(Range::Cells, changes.collect())?)
    }
}

/// A cell's stored value after an addition.
pub(super) fn sum(stored: Option<&[u8]>, added: Amount) -> Option<Vec<u8>> {
    let (total, mut value) = (decode_amount(stored.unwrap_or_default()).wrapping_add(added), Vec::new());
    encode_amount(total, &mut value);
    (total != 0).then_some(value)
}
