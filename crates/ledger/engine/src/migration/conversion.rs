//! Converts one item, and checks that it has the same money and owner afterwards.
//!
//! This is all that the sweep, conversion on access and the offline migration have in common.

use crate::{
    Fault, Inverse, Reverted, Reverter, Unit,
    item::Item,
    migration::owner_check::{Duty, OwnerCheck},
    registers::{CellList, Crossing, Plan},
    weight,
};
use std::{collections::BTreeMap, ops::Range as Span};
use stepwise_types::{
    Height, Layout,
    reason::{Reason, in_words},
};
use stepwise_vm::{Instance, Manifest, Metered, NewEntries, Record, Runtime, decode_holdings, same_holdings};

/// The modules that take items from one layout to the next.
#[derive(Clone)]
pub struct Conversion {
    old: Runtime,
    converters: Vec<Runtime>,
    /// The modules that define the old layout's cells. The converters define the new one's.
    old_definers: Vec<Runtime>,
    /// In a provisional upgrade it checks the round trip. In a return it converts, and there are no converters.
    inverse: Option<Inverse>,
    /// The modules that say who owns a header of the old layout and of the new, if any converter is checked.
    owner_readers: Option<[Runtime; 2]>,
    /// One for each converter.
    duties: Vec<Duty>,
    /// Whether the sweep stores the cells of what it converts. Otherwise it builds the registers whole.
    pub(crate) makes_runs: bool,
}

impl Conversion {
    /// `old` ran last on the old layout. `first` is the module that changed the layout.
    pub fn new(old: Runtime, first: Runtime) -> Self {
        let (converters, duties) = (vec![first], vec![Duty::Unchecked]);
        Self {
            old_definers: vec![old.clone()],
            old,
            converters,
            inverse: None,
            owner_readers: None,
            duties,
            makes_runs: true,
        }
    }

    /// The conversion of a return. `last` ran last on the layout that it leaves.
    pub fn back(last: Runtime, inverse: Inverse) -> Self {
        let (converters, old_definers, owner_readers, duties) = Default::default();
        Self {
            old: last,
            converters,
            old_definers,
            inverse: Some(inverse),
            owner_readers,
            duties,
            makes_runs: true,
        }
    }

    /// Has an item fail unless `inverse`, whose modules are the first converters, gives back its old bytes.
    pub fn checked_by(self, inverse: Inverse) -> Self {
        Self { inverse: Some(inverse), ..self }
    }

    /// Names the modules that define the old layout's cells, unless the old code alone does.
    pub fn counted_by(self, old_definers: Vec<Runtime>) -> Self {
        Self { old_definers, ..self }
    }

    /// Adds a repair, which gets the items that every earlier converter fails on.
    pub fn repaired_by(mut self, repair: Runtime) -> Self {
        self.converters.push(repair);
        self.duties.push(Duty::Unchecked);
        self
    }

    /// Has the last converters, one for each of the blocks in which they were `enacted`, fail on a header whose owner they
    /// change, unless they declare that they may. `readers` say who owns a header of the old layout and of the new.
    pub fn checking_owners(mut self, readers: [Runtime; 2], enacted: &[Height]) -> Self {
        for ((duty, module), height) in
            self.duties.iter_mut().zip(&self.converters).rev().zip(enacted.iter().rev())
        {
            *duty = if module.manifest().ownership.may_change { Duty::Lists(*height) } else { Duty::Keeps };
        }
        Self { owner_readers: (!enacted.is_empty()).then_some(readers), ..self }
    }

    /// The blocks that enacted the converters whose changes of owner the state lists.
    pub(crate) fn handover_heights(&self) -> impl Iterator<Item = Height> {
        self.duties
            .iter()
            .filter_map(|duty| if let Duty::Lists(height) = duty { Some(*height) } else { None })
    }

    /// The old layout.
    pub fn from(&self) -> Layout {
        self.old.manifest().layout
    }

    /// The new layout.
    pub fn to(&self) -> Layout {
        self.target().layout
    }

    /// The modules that define the old layout's cells. A return has none, since it leaves no item behind.
    pub fn old_definers(&self) -> &[Runtime] {
        &self.old_definers
    }

    /// Those that define the new one's.
    pub(crate) fn definers(&self) -> &[Runtime] {
        &self.converters
    }

    /// Whether its headers may give money to a pot.
    pub fn gives(&self) -> bool {
        self.plan().first_pot().is_some()
    }

    /// Whether it builds the register with this number.
    pub fn builds(&self, number: u8) -> bool {
        self.plan().built.iter().any(|it| it.number == number)
    }

    pub(crate) fn plan(&self) -> Plan {
        Plan::between(&self.old.manifest().registers, &self.target().registers)
    }

    fn target(&self) -> &Manifest {
        let code = self.converters.first().or(self.inverse.as_ref().map(Inverse::old));
        code.expect("only a return has no converter").manifest()
    }

    /// Whether it converts whole accounts, and not single items.
    pub fn folds(&self) -> bool {
        self.converters.first().is_some_and(|first| first.manifest().folds)
    }

    /// What converts together.
    pub fn unit(&self) -> Unit {
        if self.folds() { Unit::Account } else { Unit::Item }
    }

    /// Refuses a repair of the other kind: an account cannot be half converted for a fold.
    pub fn takes_repair(&self, repair: &Manifest) -> Result<(), String> {
        if repair.converts_from == Some(self.from()) && repair.folds != self.folds() {
            let kind = if self.folds() { "whole accounts" } else { "single items" };
            return Err(format!("the open migration converts {kind}, and so must its repair"));
        }
        Ok(())
    }

    /// The instances that one thread needs.
    pub fn converter(&self) -> Result<Converter, Fault> {
        let attempts = self.converters.iter().enumerate().map(|(index, runtime)| {
            // The first converter never audits itself: that would switch the check off.
            let audits_previous = index > 0 && runtime.manifest().audits_previous;
            Ok(Attempt { instance: runtime.instance()?, audits_previous })
        });
        Ok(Converter {
            from: self.from(),
            to: self.to(),
            old: self.old.instance()?,
            attempts: attempts.collect::<Result<_, Fault>>()?,
            reverter: self.inverse.as_ref().map(Inverse::reverter).transpose()?,
            crossing: Crossing::new(&self.old_definers, &self.converters)?,
            owners: self
                .owner_readers
                .as_ref()
                .map(|it| OwnerCheck::new(it, self.duties.clone()))
                .transpose()?,
            succeeded: 0,
            entering: CellList::default(),
            entering_spans: Vec::new(),
            gifts: Vec::new(),
            before: Vec::new(),
            after: Vec::new(),
            made: NewEntries::default(),
            spare: Default::default(),
            scratch: Default::default(),
        })
    }
}

/// Runs a [`Conversion`] on one thread.
pub struct Converter {
    pub(crate) from: Layout,
    pub(crate) to: Layout,
    pub(crate) old: Instance,
    pub(crate) attempts: Vec<Attempt>,
    reverter: Option<Reverter>,
    /// Absent if the new layout has no registers, and in a return.
    crossing: Option<Crossing>,
    /// Absent if no converter is checked.
    pub(crate) owners: Option<OwnerCheck>,
    /// The converter that last succeeded on a single item or account.
    pub(crate) succeeded: usize,
    /// What the last item adds to the registers that are being built. After a run, it has each one's part.
    entering: CellList,
    entering_spans: Vec<Span<usize>>,
    gifts: Vec<u8>,
    /// The holdings of the old item, and of what was made from it.
    pub(crate) before: Vec<u8>,
    pub(crate) after: Vec<u8>,
    /// What the last call of a fold made.
    pub(crate) made: NewEntries,
    /// The last fold's accumulator and header, kept to save allocations.
    pub(crate) spare: [Vec<u8>; 2],
    pub(crate) scratch: crate::migration::fold::Scratch,
}

pub(crate) struct Attempt {
    pub instance: Instance,
    pub audits_previous: bool,
}

/// How one item's conversion went.
#[derive(Debug)]
pub struct Converted {
    /// The work done, failed attempts included.
    pub weight: u64,
    /// Why the last converter failed, if all did. It is coded.
    pub failure: Option<String>,
}

impl Converter {
    /// Appends the item's new stored value to `out`, or leaves `out` as it was on a failure.
    pub fn convert(&mut self, item: &Item<'_>, out: &mut Vec<u8>) -> Result<Converted, Fault> {
        self.check_layout(item)?;
        let start = out.len();
        if let Some(reverter) = self.reverter.as_mut().filter(|_| self.attempts.is_empty()) {
            item.write_envelope(self.to, out);
            let Reverted { gas, failure } = reverter.revert(record(item, item.body), out)?;
            self.after.clone_from(&reverter.old_holdings);
            out.truncate(if failure.is_some() { start } else { out.len() });
            return Ok(Converted { weight: weight::of_conversion(gas, out.len() - start), failure });
        }
        let mut converted = Converted { weight: 0, failure: None };
        for index in 0..self.attempts.len() {
            let mut gas = 0;
            self.entering.clear();
            converted.failure = self.attempt(index, item, out, &mut gas)?;
            converted.weight += weight::of_conversion(gas, out.len() - start);
            if converted.failure.is_none() {
                let (weight, failure) =
                    self.check_owner(index, item, &out[start + item.envelope_bytes()..])?;
                converted = Converted { weight: converted.weight + weight, failure };
            }
            if converted.failure.is_none() {
                converted.weight += self.entering.weight();
                self.succeeded = index;
                break;
            }
            self.entering.clear();
            converted.weight += weight::FAILED_CONVERSION;
            out.truncate(start);
        }
        Ok(converted)
    }

    /// Converts the first of some items of the old layout, for as long as they are light and the first converter
    /// succeeds on them. It appends their new values to `out`, and gives for each what [`Self::convert`] weighs
    /// and where its value is. It shows `held` the holdings of each.
    pub fn convert_run(
        &mut self,
        items: &[Item<'_>],
        out: &mut Vec<u8>,
        mut held: impl FnMut(&[u8]),
    ) -> Vec<(u64, Span<usize>)> {
        self.entering.clear();
        self.entering_spans.clear();
        if self.attempts.is_empty() && self.reverter.as_ref().is_some_and(|it| it.crossing.is_some()) {
            return Vec::new();
        }
        let (old, mut made) =
            (items.iter().map(|item| record(item, item.body)), Vec::with_capacity(items.len()));
        let keep = |(item, (gas, body)): (&Item<'_>, (u64, &[u8]))| {
            let start = out.len();
            item.write_envelope(self.to, out);
            made.push((gas, start..out.len() + body.len(), out.len()));
            out.extend_from_slice(body);
        };
        let (reads_old, reads_new, inverse) = match (self.attempts.first_mut(), &mut self.reverter) {
            (Some(Attempt { instance, .. }), reverter) => {
                items.iter().zip(instance.convert_run(old.clone())).for_each(keep);
                (&mut self.old, instance, reverter.as_mut().map(|it| &mut it.modules[0]))
            }
            (None, Some(reverter)) => {
                items.iter().zip(reverter.modules[0].revert_run(old.clone())).for_each(keep);
                (&mut reverter.modules[0], &mut reverter.old, None)
            }
            (None, None) => unreachable!("only a return has no converter"),
        };
        let new =
            items.iter().zip(&made).map(|(item, (_, value, body))| record(item, &out[*body..value.end]));
        let mut counted = Vec::new();
        if let Some(crossing) =
            self.crossing.as_mut().filter(|it| items.iter().any(|item| it.counts(item.entry.is_some())))
        {
            let records =
                items.iter().zip(new.clone()).map(|(item, new)| (item.body, (new, item.account_key)));
            crossing.enter_run(records, |gas, cells| {
                let start = self.entering.0.len();
                self.entering.add(cells);
                self.entering_spans.push(start..self.entering.0.len());
                counted.push((gas, cells.weight()));
            });
        } else {
            counted.resize(made.len(), (0, 0));
        }
        let mut trips = inverse.map(|inverse| inverse.revert_run(new.clone()).zip(items));
        let mut befores = reads_old.holdings_run(old.take(made.len()));
        let (mut afters, mut done) = (reads_new.holdings_run(new), Vec::with_capacity(made.len()));
        for ((&(gas, Span { start, end }, body), (cells_gas, cells_weight)), item) in
            made.iter().zip(counted).zip(items)
        {
            let (Some((old_gas, before)), Some((new_gas, after))) = (befores.next(), afters.next()) else {
                break;
            };
            let trip = match trips.as_mut().map(Iterator::next) {
                Some(Some(((gas, back), item))) if back == item.body => gas,
                Some(_) => break,
                None => 0,
            };
            if !same_holdings(before, after, &mut self.before) {
                break;
            }
            let owner = self.owners.as_mut().map_or(Ok((0, true)), |it| it.allows(0, item, &out[body..end]));
            let Ok((owner_weight, true)) = owner else { break };
            held(after);
            done.push((
                weight::of_conversion(old_gas + gas + new_gas + trip + cells_gas, end - start)
                    + cells_weight
                    + owner_weight,
                start..end,
            ));
        }
        done
    }

    /// The same as [`Self::convert_run`], but faster on many small items. Those of one length mostly take one path
    /// through the modules, which the processor can predict if they come in a row.
    pub(crate) fn convert_by_length(
        &mut self,
        items: &[Item<'_>],
        out: &mut Vec<u8>,
    ) -> Vec<(u64, Span<usize>)> {
        const CLASSES: usize = 128;
        let (class, mut next) = (|item: &Item<'_>| item.body.len().min(CLASSES - 1), [0; CLASSES]);
        items.iter().for_each(|item| next[class(item)] += 1);
        next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let mut sorted = items.to_vec();
        let places = Vec::from_iter(items.iter().map(|item| {
            let place = next[class(item)];
            (sorted[place], next[class(item)]) = (*item, place + 1);
            place
        }));
        let (start, done) = (out.len(), self.convert_run(&sorted, out, |_| ()));
        if done.len() == items.len() {
            if !self.entering.is_empty() {
                self.entering_spans =
                    places.iter().map(|place| self.entering_spans[*place].clone()).collect();
            }
            return places.into_iter().map(|place| done[place].clone()).collect();
        }
        out.truncate(start);
        self.convert_run(items, out, |_| ())
    }

    /// What the item that [`Self::convert`] converted last adds to the registers that are being built.
    pub fn entering(&self) -> &CellList {
        &self.entering
    }

    /// Whether the new layout has a register that the old one lacks.
    pub(crate) fn builds_registers(&self) -> bool {
        self.crossing.as_ref().is_some_and(|it| !it.plan.built.is_empty())
    }

    /// The gifts that it made, as the module gave them.
    pub fn gifts(&self) -> &[u8] {
        &self.gifts
    }

    /// What an item of the last run adds to the registers that are being built.
    #[inline]
    pub(crate) fn entering_in_run(&self, index: usize) -> CellList {
        CellList(
            self.entering_spans
                .get(index)
                .map(|span| self.entering.0[span.clone()].to_vec())
                .unwrap_or_default(),
        )
    }

    /// The same for an account that a fold has converted, from its old header and the new one's stored value.
    pub(crate) fn entering_by_fold(&mut self, old: &Item<'_>, new: &[u8]) -> Result<CellList, Fault> {
        if self.crossing.is_some() {
            self.enter_header(
                usize::MAX,
                old,
                Item::parse(stepwise_state::Range::Headers, old.account_key, new)?.body,
            )?;
        }
        Ok(self.entering.clone())
    }

    /// Checks the cells of a header that a fold has made, by the first `known` converters. Gives the weight of that, and any failure.
    #[inline]
    pub(crate) fn enter_header(
        &mut self,
        known: usize,
        old: &Item<'_>,
        body: &[u8],
    ) -> Result<(u64, Option<String>), Fault> {
        let Some(crossing) = &mut self.crossing else { return Ok((0, None)) };
        self.entering.clear();
        let (gas, failure) =
            crossing.enter(known, old.body, (record(old, body), old.account_key), &mut self.entering)?;
        Ok((weight::of_gas(gas) + self.entering.weight(), failure))
    }

    /// Checks the owner in the `new` body that a converter has made. Gives the weight of that, and any failure.
    #[inline]
    pub(crate) fn check_owner(
        &mut self,
        converter: usize,
        old: &Item<'_>,
        new: &[u8],
    ) -> Result<(u64, Option<String>), Fault> {
        let Some(owners) = &mut self.owners else { return Ok((0, None)) };
        let (weight, is_allowed) = owners.allows(converter, old, new)?;
        Ok((weight, (!is_allowed).then(|| Reason::OtherOwner.into())))
    }

    /// The holdings of the item converted last, for `stepwise_vm::decode_holdings`.
    pub fn holdings(&self) -> &[u8] {
        &self.after
    }

    /// The last conversion's `failure` for a report, with the first bucket that differs if that was the cause.
    pub fn explain(&self, failure: String) -> String {
        let (is_of_holdings, failure) = (failure == Reason::ItemHoldings.with(&[]), in_words(failure));
        if !is_of_holdings {
            return failure;
        }
        let mut buckets = BTreeMap::<_, [u128; 2]>::new();
        for (side, holdings) in [&self.before, &self.after].into_iter().enumerate() {
            for holding in decode_holdings(holdings) {
                buckets.entry((holding.asset, holding.bucket)).or_default()[side] = holding.amount;
            }
        }
        match buckets.into_iter().find(|(_, [was, is])| was != is) {
            Some(((asset, bucket), [was, is])) => {
                format!("{failure}: {asset} {bucket} was {was}, and is {is}")
            }
            None => failure,
        }
    }

    pub(crate) fn check_layout(&self, item: &Item<'_>) -> Result<(), Fault> {
        if item.layout != self.from {
            let reason = format!("an item has layout {}, not {} or {}", item.layout, self.from, self.to);
            return Err(Fault::Inconsistent(reason));
        }
        Ok(())
    }

    /// Starts a comparison of holdings for converter number `index`, with those of an old item.
    pub(crate) fn audit(&mut self, index: usize, item: &Item<'_>) -> Result<Metered<()>, Fault> {
        self.before.clear();
        self.after.clear();
        let Attempt { instance, audits_previous } = &mut self.attempts[index];
        let auditor = if *audits_previous { instance } else { &mut self.old };
        Ok(auditor.holdings(self.from, item.entry, item.is_settings(), item.body, &mut self.before)?)
    }

    fn attempt(
        &mut self,
        index: usize,
        item: &Item<'_>,
        out: &mut Vec<u8>,
        gas: &mut u64,
    ) -> Result<Option<String>, Fault> {
        let mut failure = |stage: Reason, call: Metered<()>| {
            *gas += call.gas;
            call.result.err().map(|failure| stage.with(&[&failure.coded()]))
        };
        if let Some(reason) = failure(Reason::InOldHoldings, self.audit(index, item)?) {
            return Ok(Some(reason));
        }
        let (instance, entry, settings) =
            (&mut self.attempts[index].instance, item.entry, item.is_settings());
        item.write_envelope(self.to, out);
        let body = out.len();
        self.gifts.clear();
        if let Some(reason) = failure(
            Reason::InConvert,
            instance.convert_giving(record(item, item.body), out, &mut self.gifts)?,
        ) {
            return Ok(Some(reason));
        }
        let call = instance.holdings(self.to, entry, settings, &out[body..], &mut self.after)?;
        if let Some(reason) = failure(Reason::InNewHoldings, call) {
            return Ok(Some(reason));
        }
        if !self.gifts.is_empty() {
            let (plan, held) = (self.crossing.as_ref().map(|it| &it.plan), [&self.before[..], &self.after]);
            let give = |plan: &Plan| {
                plan.give(instance.runtime().manifest(), item, &self.gifts, held, &mut self.entering)
            };
            if let Err(reason) = plan.map_or_else(|| Err(Reason::UnfitGift.into()), give) {
                return Ok(Some(reason));
            }
        } else if self.before != self.after {
            return Ok(Some(Reason::ItemHoldings.into()));
        }
        if let Some(crossing) = &mut self.crossing {
            let new = (record(item, &out[body..]), item.account_key);
            let (used, failure) = crossing.enter(index + 1, item.body, new, &mut self.entering)?;
            *gas += used;
            if failure.is_some() {
                return Ok(failure);
            }
        }
        let Some(reverter) = &mut self.reverter else { return Ok(None) };
        let trip = reverter.round_trip(index, record(item, &out[body..]), item.body)?;
        *gas += trip.gas;
        Ok(trip.failure)
    }
}

#[inline]
pub(crate) fn record<'a>(item: &Item<'a>, body: &'a [u8]) -> Record<'a> {
    Record { entry: item.entry, settings: item.is_settings(), id: item.id(), body }
}
