//! Takes a record back to the layout that a provisional upgrade replaced.
//!
//! One function, [`Reverter::revert`], decides what a record returns as. A record enters the new layout only by a
//! conversion or by a call's write, and while the upgrade is provisional both count only if that function succeeds on
//! it. The function depends on the record's bytes alone, and a repair only extends it. So a return cannot fail.
//!
//! Nor does it lose anything. A converted record must return as the bytes that it had, and a written one must return as
//! bytes from which a conversion makes it again. The two directions may share a mistake, so the old code must also export
//! the same values from a written record.

use crate::{migration::rows, registers::Crossing};
use stepwise_types::reason::Reason;
use stepwise_vm::{Failure, Fault, Instance, Metered, Record, Runtime, WriteSet, gas};

/// The modules that take records back to the old layout.
#[derive(Clone)]
pub struct Inverse {
    old: Runtime,
    modules: Vec<Runtime>,
    /// The modules that define the cells of the old layout, and of the new.
    definers: [Vec<Runtime>; 2],
    keeps_rows: bool,
}

/// Runs an [`Inverse`] on one thread.
pub struct Reverter {
    pub(crate) old: Instance,
    pub(crate) modules: Vec<Instance>,
    /// Absent unless both layouts have registers.
    pub(crate) crossing: Option<Crossing>,
    /// The holdings of the last record in the old layout.
    pub(crate) old_holdings: Vec<u8>,
    keeps_rows: bool,
    /// These are kept to save allocations.
    new_holdings: Vec<u8>,
    body: Vec<u8>,
    ends: Vec<usize>,
    restored: Vec<u8>,
}

/// How one record's way back went.
#[derive(Debug, Default)]
pub struct Reverted {
    /// The gas used, failed attempts included.
    pub gas: u64,
    /// Why the last module failed, if all did. It is coded.
    pub failure: Option<String>,
}

impl Inverse {
    /// `old` is the code that a return brings back. `first` changed the layout, and must have an inverse.
    pub fn new(old: Runtime, first: Runtime) -> Self {
        Self {
            definers: [vec![old.clone()], vec![first.clone()]],
            old,
            modules: vec![first],
            keeps_rows: false,
        }
    }

    /// Names the modules that define the cells of the old layout and of the new, unless those two alone do.
    pub fn counted_by(self, definers: [Vec<Runtime>; 2]) -> Self {
        Self { definers, ..self }
    }

    /// Says whether a written record must return with the same exported values.
    pub(crate) fn keeping_rows(self, keeps_rows: bool) -> Self {
        Self { keeps_rows, ..self }
    }

    /// Adds a repair, which gets the records that every earlier module fails on.
    pub fn repaired_by(mut self, repair: Runtime) -> Self {
        self.modules.push(repair);
        self
    }

    /// The code that a return brings back.
    pub fn old(&self) -> &Runtime {
        &self.old
    }

    /// The instances that one thread needs.
    pub fn reverter(&self) -> Result<Reverter, Fault> {
        let modules = self.modules.iter().map(Runtime::instance).collect::<Result<_, _>>()?;
        let (old_holdings, new_holdings, body, ends, restored) = Default::default();
        let [old, new] = &self.definers;
        let crossing = if self.old.manifest().registers.is_empty() { None } else { Crossing::new(old, new)? };
        Ok(Reverter {
            old: self.old.instance()?,
            modules,
            crossing,
            old_holdings,
            keeps_rows: self.keeps_rows,
            new_holdings,
            body,
            ends,
            restored,
        })
    }
}

impl Reverter {
    /// Appends the record's body in the old layout to `out`, or leaves `out` as it was on a failure. The earliest
    /// module counts in whose result the old code finds the record's money.
    pub fn revert(&mut self, record: Record<'_>, out: &mut Vec<u8>) -> Result<Reverted, Fault> {
        self.by_first(self.modules.len(), record, None, out)
    }

    /// Checks that the `new` record, which converter number `index` has made and audited, returns as the `old` body.
    /// A return leaves unswept items as they are, so otherwise its result would depend on the cursor.
    pub(crate) fn round_trip(
        &mut self,
        index: usize,
        new: Record<'_>,
        old: &[u8],
    ) -> Result<Reverted, Fault> {
        if index >= self.modules.len() {
            // That repair came after the way back was closed.
            return Ok(Reverted::default());
        }
        let mut body = std::mem::take(&mut self.body);
        body.clear();
        let mut reverted = Reverted::default();
        if index == 0 {
            // With equal bytes, the audit would repeat the conversion's.
            reverted.passes(Reason::InRevert, self.modules[0].revert(new, &mut body)?);
        } else {
            reverted = self.by_first(index + 1, new, None, &mut body)?;
        }
        reverted.failure = reverted.failure.or_else(|| (body != old).then(|| Reason::NoRoundTrip.into()));
        self.body = body;
        Ok(reverted)
    }

    /// Fails a call of `running` that wrote a record which cannot return whole. The check may use as much gas as a call.
    pub fn check_writes(&mut self, running: &Runtime, writes: &WriteSet) -> Result<Metered<()>, Fault> {
        let is_first = running.hash() == self.modules[0].runtime().hash();
        if let Some(gas) = (is_first && self.crossing.is_none()).then(|| self.check_in_runs(writes)).flatten()
        {
            let mut reverted = Reverted { gas, failure: None };
            let Self { old, modules, body, ends, keeps_rows, .. } = self;
            let written = writes.audited().filter_map(|it| Some((it.place.account, it.record?)));
            for ((account, record), at) in written.zip(ends.windows(2)) {
                if *keeps_rows && reverted.failure.is_none() && reverted.gas <= gas::EXECUTE_LIMIT {
                    reverted.keeps_row([old, &mut modules[0]], account, record, &body[at[0]..at[1]])?;
                }
            }
            if reverted.failure.is_none() && reverted.gas <= gas::EXECUTE_LIMIT {
                return Ok(Metered { gas: reverted.gas, result: Ok(()) });
            }
        }
        let reader = self.modules.iter().position(|it| it.runtime().hash() == running.hash());
        let reader = reader.unwrap_or(self.modules.len() - 1);
        let (mut body, mut checked) = (std::mem::take(&mut self.body), Metered { gas: 0, result: Ok(()) });
        for written in writes.audited() {
            let Some(record) = written.record else { continue };
            body.clear();
            let held = is_first.then_some(written.held_after);
            let mut reverted = self.by_first(self.modules.len(), record, held, &mut body)?;
            if reverted.failure.is_none() {
                self.restore(record, &body, &mut reverted)?;
            }
            if reverted.failure.is_none() && self.keeps_rows {
                let readers = [&mut self.old, &mut self.modules[reader]];
                reverted.keeps_row(readers, written.place.account, record, &body)?;
            }
            let Reverted { gas, failure } = reverted;
            checked.gas += gas;
            if checked.gas > gas::EXECUTE_LIMIT {
                checked = Metered { gas: gas::EXECUTE_LIMIT, result: Err(refusal(Reason::OutOfGas.into())) };
                break;
            } else if let Some(reason) = failure {
                checked.result = Err(refusal(reason));
                break;
            }
        }
        self.body = body;
        Ok(checked)
    }

    /// Whether [`Self::check_writes`] would notice if the `written` record returned as one with the `other` body does.
    /// It gives nothing unless both can return.
    pub fn tells_apart(
        &mut self,
        account: &str,
        written: Record<'_>,
        other: &[u8],
    ) -> Result<Option<bool>, Fault> {
        let (mut own, mut mistaken, mut compared) = (Vec::new(), Vec::new(), Reverted::default());
        if self.revert(written, &mut own)?.failure.is_some() {
            return Ok(None);
        }
        let money = self.old_holdings.clone();
        if self.revert(Record { body: other, ..written }, &mut mistaken)?.failure.is_some() || own == mistaken
        {
            return Ok(None);
        }
        compared.keeps_row([&mut self.old, &mut self.modules[0]], account, written, &mistaken)?;
        Ok(Some(compared.failure.is_some() || self.old_holdings != money))
    }

    /// Fails unless the conversion of one of the modules makes exactly the `written` record from its `old` body.
    fn restore(&mut self, written: Record<'_>, old: &[u8], reverted: &mut Reverted) -> Result<(), Fault> {
        for module in &mut self.modules {
            self.restored.clear();
            let converted = module.convert_giving(
                Record { body: old, ..written },
                &mut self.restored,
                &mut Vec::new(),
            )?;
            if reverted.passes(Reason::InConvert, converted) {
                if self.restored == written.body {
                    break;
                }
                reverted.failure = Some(Reason::ChangedByReturn.into());
            }
        }
        Ok(())
    }

    /// The gas of the same check in three entries into the modules, if the first plainly succeeds on every record.
    fn check_in_runs(&mut self, writes: &WriteSet) -> Option<u64> {
        let Self { old, modules, body: bodies, ends, .. } = self;
        let written = || writes.audited().filter_map(|it| Some((it.record?, it.held_after)));
        let mut gas = 0;
        bodies.clear();
        ends.splice(.., [0]);
        for (used, body) in modules[0].revert_run(written().map(|(record, _)| record)) {
            gas += used;
            bodies.extend_from_slice(body);
            ends.push(bodies.len());
        }
        let old_records = || {
            written().zip(ends.windows(2)).map(|((new, _), at)| Record { body: &bodies[at[0]..at[1]], ..new })
        };
        let (mut audits, mut restored) =
            (old.holdings_run(old_records()), modules[0].convert_run(old_records()));
        for (record, held) in written() {
            gas += audits.next().filter(|(_, found)| *found == held)?.0;
            gas += restored.next().filter(|(_, body)| *body == record.body)?.0;
        }
        Some(gas).filter(|gas| *gas <= gas::EXECUTE_LIMIT)
    }

    /// Tries the first `count` modules in turn. `held` is what the very first finds in the record, if that is known.
    fn by_first(
        &mut self,
        count: usize,
        record: Record<'_>,
        mut held: Option<&[u8]>,
        out: &mut Vec<u8>,
    ) -> Result<Reverted, Fault> {
        let Self { old, modules, crossing, old_holdings, new_holdings, .. } = self;
        let (start, mut reverted) = (out.len(), Reverted::default());
        let holdings = |instance: &mut Instance, body: &[u8], out: &mut Vec<u8>| {
            out.clear();
            instance.holdings(instance.runtime().manifest().layout, record.entry, record.settings, body, out)
        };
        for module in &mut modules[..count] {
            let held = held.take();
            if reverted.passes(Reason::InRevert, module.revert(record, out)?)
                && reverted.passes(Reason::InOldHoldings, holdings(old, &out[start..], old_holdings)?)
                && (held.is_some()
                    || reverted.passes(Reason::InNewHoldings, holdings(module, record.body, new_holdings)?))
            {
                if held.unwrap_or(new_holdings) != &old_holdings[..] {
                    reverted.failure = Some(Reason::RevertedHoldings.into());
                } else if let Some(crossing) = crossing {
                    let (gas, failure) = crossing.leave(&out[start..], record)?;
                    reverted = Reverted { gas: reverted.gas + gas, failure };
                }
                if reverted.failure.is_none() {
                    break;
                }
            }
            out.truncate(start);
        }
        Ok(reverted)
    }
}

impl Reverted {
    /// Fails if the `old` code exports other values from the `old_body` than the `new` code does from the record.
    fn keeps_row(
        &mut self,
        [old, new]: [&mut Instance; 2],
        account: &str,
        record: Record<'_>,
        old_body: &[u8],
    ) -> Result<(), Fault> {
        let returned = old.export(account, record.entry, old_body)?;
        let written = new.export(account, record.entry, record.body)?;
        self.gas += returned.gas + written.gas;
        let (returned, is_header) =
            (returned.result.unwrap_or_default(), record.entry.is_none() && !record.settings);
        let is_changed = written.result.is_ok_and(|written| !rows::agree(&written, &returned, is_header));
        self.failure = is_changed.then(|| Reason::ChangedByReturn.into());
        Ok(())
    }

    /// Counts one call into a module, and says whether it succeeded.
    fn passes(&mut self, stage: Reason, call: Metered<()>) -> bool {
        self.gas += call.gas;
        self.failure = call.result.err().map(|failure| stage.with(&[&failure.coded()]));
        self.failure.is_none()
    }
}

fn refusal(reason: String) -> Failure {
    Failure::Rejected(Reason::Provisional.with(&[&reason]))
}
