//! Asks a layout's modules for a record's cells, and compares those across a change of layout.

use super::{Amount, CellList, Cells, read::ACCOUNT_BYTES};
use crate::{item::Item, migration::conversion::record};
use stepwise_types::reason::Reason;
use stepwise_vm::{
    Failure, Fault, Instance, Metered, Record, Runtime,
    abi::{Cell, MAX_CELLS, Register, RegisterKind, Term},
};

/// Counts records on one thread.
///
/// The layout's first module defines a record's cells, and its repairs follow in order where it fails. So a record that
/// has been counted has the same cells for good, whichever rules run.
pub struct Counter {
    pub(super) registers: Vec<Register>,
    pub(super) modules: Vec<Instance>,
    /// Kept to save allocations.
    pub(super) scratch: Cells,
}

/// A record, and the key of its account.
pub(crate) type Keyed<'a> = (Record<'a>, &'a [u8; 32]);

impl Counter {
    /// A counter by the modules that define a layout's cells. Without any, no record has cells.
    pub fn new(definers: &[Runtime]) -> Result<Self, Fault> {
        let registers = definers.first().map(|first| first.manifest().registers.clone()).unwrap_or_default();
        let modules = definers
            .iter()
            .filter(|_| !registers.is_empty())
            .map(Runtime::instance)
            .collect::<Result<_, _>>()?;
        Ok(Self { registers, modules, scratch: Cells::default() })
    }

    /// Whether headers, or entries, can have cells.
    #[inline]
    pub fn counts(&self, entries: bool) -> bool {
        self.registers.iter().any(|it| it.kind != RegisterKind::Pot && (!entries || it.is_of_entries()))
    }

    /// On success, adds a stored item's cells to `out`.
    pub fn count(&mut self, item: &Item<'_>, out: &mut CellList) -> Result<Metered<()>, Fault> {
        self.count_by(usize::MAX, (record(item, item.body), item.account_key), |_| 1, out)
    }

    /// The same by the first `known` modules. Each cell counts by the `sign` of its register, which is -1, 0 or 1.
    #[inline]
    pub(crate) fn count_by(
        &mut self,
        known: usize,
        keyed: Keyed<'_>,
        sign: impl Fn(u8) -> i8,
        out: &mut CellList,
    ) -> Result<Metered<()>, Fault> {
        self.visit(known, keyed.0, |cell| push(cell, keyed, sign(cell.register), out))
    }

    /// Shows `visit` a record's cells. One that cannot be counted has none.
    pub fn visit_cells(&mut self, record: Record<'_>, visit: impl FnMut(Cell<'_>)) -> Result<(), Fault> {
        self.visit(usize::MAX, record, visit).map(drop)
    }

    /// Adds the cells of many stored items by the `sign` of their register. One that cannot be counted has none.
    pub(crate) fn count_run(
        &mut self,
        mut items: &[Item<'_>],
        sign: impl Fn(u8) -> i8,
        out: &mut CellList,
    ) -> Result<(), Fault> {
        while let Some(first) = items.first().filter(|first| self.counts(first.entry.is_some())) {
            let records = items.iter().map(|item| (record(item, item.body), item.account_key));
            let mut done = 0;
            for ((_, output), keyed) in self.modules[0].cells_run(records.clone().map(|it| it.0)).zip(records)
            {
                let Some(cells) = checked(&self.registers, keyed.0, output) else { break };
                cells.for_each(|cell| push(cell, keyed, sign(cell.register), out));
                done += 1;
            }
            if done == 0 {
                self.count_by(usize::MAX, (record(first, first.body), first.account_key), &sign, out)?;
            }
            items = &items[done.max(1)..];
        }
        Ok(())
    }

    #[inline]
    fn visit(
        &mut self,
        known: usize,
        record: Record<'_>,
        mut visit: impl FnMut(Cell<'_>),
    ) -> Result<Metered<()>, Fault> {
        let mut counted = Metered { gas: 0, result: Ok(()) };
        if !self.counts(record.entry.is_some()) {
            return Ok(counted);
        }
        for module in self.modules.iter_mut().take(known) {
            let call = module.cells(record, |output| {
                checked(&self.registers, record, output)
                    .map(|cells| cells.for_each(&mut visit))
                    .ok_or_else(|| Failure::Trapped(Reason::UnfitCell.into()))
            })?;
            counted = Metered { gas: counted.gas + call.gas, ..call };
            if counted.result.is_ok() {
                break;
            }
        }
        Ok(counted)
    }
}

/// Compares the cells that a module gives with those that count, which the modules that define its layout give.
pub struct Recount([Counter; 2]);

impl Recount {
    /// For a `module` that keeps the layout of the `definers`.
    pub fn new(definers: &[Runtime], module: &Runtime) -> Result<Self, Fault> {
        Ok(Self([Counter::new(definers)?, Counter::new(std::slice::from_ref(module))?]))
    }

    /// Says so if both count the record, and differently.
    pub fn objection(&mut self, record: Record<'_>) -> Result<Option<String>, Fault> {
        let mut difference = Cells::default();
        for (counter, sign) in self.0.iter_mut().zip([-1, 1]) {
            if counter
                .count_by(usize::MAX, (record, &[0; 32]), |_| sign, &mut difference.list)?
                .result
                .is_err()
            {
                return Ok(None);
            }
        }
        Ok((!difference.is_zero()).then(|| {
            "the code keeps the layout but gives a record other cells, which a chain would ignore, so the register needs \
             a new number in a higher layout"
                .to_owned()
        }))
    }
}

/// The cells in a module's `output`, unless any breaks a limit.
#[inline]
pub(super) fn checked<'a>(
    registers: &[Register],
    record: Record<'_>,
    mut output: &'a [u8],
) -> Option<impl Iterator<Item = Cell<'a>> + use<'a>> {
    let (mut rest, mut room) = (output, MAX_CELLS);
    while !rest.is_empty() {
        Cell::read(&mut rest)
            .filter(|cell| registers.iter().any(|it| cell.fits(it, record.entry.is_some())))?;
        room = room.checked_sub(1)?;
    }
    Some(std::iter::from_fn(move || Cell::read(&mut output)))
}

#[inline]
pub(super) fn push(
    Cell { register, key, term }: Cell<'_>,
    (record, account): Keyed<'_>,
    sign: i8,
    out: &mut CellList,
) {
    match term {
        _ if sign == 0 => {}
        Term::Listed => out.push(
            &[&[register], key, &account[..ACCOUNT_BYTES], record.entry.unwrap_or_default()],
            sign.into(),
        ),
        Term::Plus(amount) | Term::Minus(amount) => {
            let (is_negative, amount) = (matches!(term, Term::Minus(_)) != (sign < 0), Amount::from(amount));
            out.push(&[&[register], key], if is_negative { -amount } else { amount });
        }
    }
}

/// What a change of layout does with each register.
#[derive(Clone, Default)]
pub(crate) struct Plan {
    /// Both layouts have these.
    pub carried: Vec<Register>,
    /// These are new, and complete only once every item is converted.
    pub built: Vec<Register>,
    pub retired: Vec<Register>,
}

impl Plan {
    pub fn between(old: &[Register], new: &[Register]) -> Self {
        let (carried, retired) = old.iter().partition(|old| new.iter().any(|it| it.continues(old)));
        let is_built = |it: &Register| !it.is_empty_at_first() && !old.iter().any(|old| it.continues(old));
        Self { carried, built: new.iter().copied().filter(is_built).collect(), retired }
    }

    /// The first of the pots that conversions may give to.
    pub fn first_pot(&self) -> Option<&Register> {
        self.built.iter().find(|it| it.kind == RegisterKind::Pot)
    }
}

#[inline]
pub(super) fn has(registers: &[Register], number: u8) -> bool {
    registers.iter().any(|it| it.number == number)
}

/// Checks the cells of records that cross from one layout to another, on one thread.
pub(crate) struct Crossing {
    pub plan: Plan,
    old: Counter,
    new: Counter,
    /// The cells that must cancel out.
    kept: Cells,
}

impl Crossing {
    /// There is none if the new layout has no registers.
    pub fn new(old: &[Runtime], new: &[Runtime]) -> Result<Option<Self>, Fault> {
        if new.first().is_none_or(|first| first.manifest().registers.is_empty()) {
            return Ok(None);
        }
        let plan = Plan::between(
            old.first().map_or(&[], |first| &first.manifest().registers),
            &new[0].manifest().registers,
        );
        let old = Counter::new(if plan.carried.is_empty() { &[] } else { old })?;
        Ok(Some(Self { plan, old, new: Counter::new(new)?, kept: Cells::default() }))
    }

    /// Whether headers, or entries, can have cells on either side.
    #[inline]
    pub fn counts(&self, entries: bool) -> bool {
        self.new.counts(entries) || self.old.counts(entries)
    }

    /// Adds a converted record's cells in the registers that are being built to `entering`. Gives the gas, and the coded
    /// reason if it cannot be counted or changes another register. Only the first `known` converters are asked, so
    /// that no repair changes what an earlier one does.
    pub fn enter(
        &mut self,
        known: usize,
        old: &[u8],
        new: Keyed<'_>,
        entering: &mut CellList,
    ) -> Result<(u64, Option<String>), Fault> {
        let Self { plan, kept, .. } = self;
        kept.clear();
        let counted = self.new.visit(known, new.0, |cell| {
            push(cell, new, 1, if has(&plan.built, cell.register) { entering } else { &mut kept.list })
        })?;
        self.compare(counted, (Record { body: old, ..new.0 }, new.1))
    }

    /// The same for a record that returns as `old`. The registers that the old layout lacks are then deleted whole.
    pub fn leave(&mut self, old: &[u8], new: Record<'_>) -> Result<(u64, Option<String>), Fault> {
        // Both are of one account, so its key makes no difference.
        let (plan, kept, account) = (&self.plan, &mut self.kept, &[0; 32]);
        kept.clear();
        let counted = self.new.count_by(
            usize::MAX,
            (new, account),
            |it| has(&plan.carried, it).into(),
            &mut kept.list,
        )?;
        self.compare(counted, (Record { body: old, ..new }, account))
    }

    fn compare(&mut self, new: Metered<()>, old: Keyed<'_>) -> Result<(u64, Option<String>), Fault> {
        let Self { plan, kept, .. } = self;
        let old =
            self.old.count_by(usize::MAX, old, |it| -i8::from(has(&plan.carried, it)), &mut kept.list)?;
        let failure =
            new.result.and(old.result).err().map(|failure| Reason::InCells.with(&[&failure.coded()]));
        Ok((new.gas + old.gas, failure.or_else(|| (!kept.is_zero()).then(|| Reason::CarriedCells.into()))))
    }

    /// A run of [`Self::enter`] by the first converter, on old bodies and their new records. It shows `done` the gas
    /// and the entering cells of the first ones, for as long as they plainly succeed.
    pub fn enter_run<'a>(
        &mut self,
        records: impl Iterator<Item = (&'a [u8], Keyed<'a>)> + Clone,
        mut done: impl FnMut(u64, &CellList),
    ) {
        let Self { plan, old, new, kept } = self;
        let are_entries = records.clone().next().is_some_and(|(_, (first, _))| first.entry.is_some());
        let records = records.take_while(|(_, (record, _))| record.entry.is_some() == are_entries);
        let (counts_old, counts_new, mut entering) =
            (old.counts(are_entries), new.counts(are_entries), CellList::default());
        let mut olds = counts_old.then(|| {
            old.modules[0].cells_run(records.clone().map(|(body, (new, _))| Record { body, ..new }))
        });
        let mut news = counts_new.then(|| new.modules[0].cells_run(records.clone().map(|(_, (new, _))| new)));
        let _ = records.clone().try_for_each(|(_, keyed)| {
            let (old_gas, was) = olds.as_mut().map_or(Some((0, &[][..])), Iterator::next)?;
            let (new_gas, is) = news.as_mut().map_or(Some((0, &[][..])), Iterator::next)?;
            kept.clear();
            entering.clear();
            for cell in checked(&new.registers, keyed.0, is)? {
                push(
                    cell,
                    keyed,
                    1,
                    if has(&plan.built, cell.register) { &mut entering } else { &mut kept.list },
                );
            }
            for cell in checked(&old.registers, keyed.0, was)? {
                push(cell, keyed, -i8::from(has(&plan.carried, cell.register)), &mut kept.list);
            }
            (kept.list.is_empty() || kept.is_zero()).then(|| done(old_gas + new_gas, &entering))
        });
    }
}
