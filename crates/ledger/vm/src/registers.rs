//! A module's dealings with registers: the cells of its records, the gifts of its conversion, and its calls' requests.

use crate::entry_point::EntryPoint;
use crate::host::at_most;
use crate::ledger::{Interrupt, Session, count};
use crate::limits::{MAX_BODY_BYTES, MAX_READS};
use crate::{Failure, Fault, Instance, Metered, Record, WriteSet};
use stepwise_abi::{self as abi, Ask, Gift, Holding, Located, Request};
use stepwise_types::{Layout, reason::Reason};

impl<'a> Record<'a> {
    #[inline]
    fn located(self, layout: Layout) -> ([u8; 5], [&'a [u8]; 3]) {
        let Self { entry, settings, id, body } = self;
        Located { item: abi::Item { layout, settings, entry }, id, body }.parts()
    }
}

impl Instance {
    /// Shows `read` what a record of the module's layout adds to the registers, as unchecked [`abi::Cell`]s.
    #[inline]
    pub fn cells(
        &mut self,
        record: Record<'_>,
        read: impl FnOnce(&[u8]) -> Result<(), Failure>,
    ) -> Result<Metered<()>, Fault> {
        let (head, [key, id, body]) = record.located(self.runtime().manifest().layout);
        [&head, key, id].iter().for_each(|part| self.head.extend_from_slice(part));
        self.call_pure(EntryPoint::Cells, body, read)
    }

    /// A run of [`Self::cells`].
    #[inline]
    pub fn cells_run<'a>(
        &mut self,
        records: impl Iterator<Item = Record<'a>>,
    ) -> impl Iterator<Item = (u64, &[u8])> {
        let layout = self.runtime().manifest().layout;
        self.machine().run(EntryPoint::Cells, records.map(move |record| record.located(layout)))
    }

    /// Converts a record from the manifest's `converts_from`. On success, it appends the new body to `out`, and
    /// unchecked [`Gift`]s to `gifts`.
    pub fn convert_giving(
        &mut self,
        old: Record<'_>,
        out: &mut Vec<u8>,
        gifts: &mut Vec<u8>,
    ) -> Result<Metered<()>, Fault> {
        let manifest = self.runtime().manifest();
        let (Some(layout), is_located) = (manifest.converts_from, manifest.is_located) else {
            return Err(Fault(format!("{:?} was asked to convert, which it cannot", self.runtime())));
        };
        let (head, [key, id, body]) = old.located(layout);
        let parts = if is_located { [&head, key, id] } else { [&head[..4], key, &[]] };
        parts.iter().for_each(|part| self.head.extend_from_slice(part));
        self.call_pure(EntryPoint::Convert, body, |output| {
            let split = if is_located { Gift::split(output) } else { Some((output, &[][..])) };
            let (body, given) = split.ok_or_else(|| Failure::trapped(Reason::UnfitGift))?;
            at_most(body.len() as u32, MAX_BODY_BYTES, Reason::LongBody)?;
            at_most(given.len() as u32, MAX_BODY_BYTES, Reason::UnfitGift)?;
            out.extend_from_slice(body);
            gifts.extend_from_slice(given);
            Ok(())
        })
    }

    /// A [run](crate::run) of [`Self::convert_giving`]. It ends before a record that gives.
    #[inline]
    pub fn convert_run<'a>(
        &mut self,
        records: impl Iterator<Item = Record<'a>>,
    ) -> impl Iterator<Item = (u64, &[u8])> {
        let (layout, is_located) =
            (self.runtime().manifest().converts_from, self.runtime().manifest().is_located);
        let outputs = if is_located {
            self.machine().run(EntryPoint::Convert, records.map_while(|record| Some(record.located(layout?))))
        } else {
            self.machine().run(EntryPoint::Convert, records.map_while(|record| Some(record.input(layout?))))
        };
        outputs.map_while(move |(gas, output)| {
            let body = if is_located {
                Gift::split(output).filter(|(_, gifts)| gifts.is_empty())?.0
            } else {
                output
            };
            (body.len() <= MAX_BODY_BYTES).then_some((gas, body))
        })
    }
}

impl Session<'_> {
    /// Answers an encoded request. A guard is only noted, since the ledger judges it in the call's turn.
    pub fn register(&mut self, encoded: &[u8]) -> Result<Option<Vec<u8>>, Interrupt> {
        let unfit = || Failure::trapped(Reason::UnfitRequest);
        let request = Request::decode(encoded).ok_or_else(unfit)?;
        let register = *self.registers.iter().find(|it| request.fits(it)).ok_or_else(unfit)?;
        match request.ask {
            Ask::AtLeast(..) | Ask::AtMost(..) if !register.is_needed() => {
                Err(Failure::Trapped(Reason::UnneededGuard.with(&[&register.name()])).into())
            }
            Ask::AtLeast(..) | Ask::AtMost(..) => Ok(self.changes()?.note(encoded).map(|()| None)?),
            Ask::Take(money) => {
                let is_same = |it: Gift<'_>| {
                    (it.pot, it.key, it.money.asset, it.money.bucket)
                        == (request.register, request.key, money.asset, money.bucket)
                };
                let amount = if self.changes()?.taken().any(is_same) { 0 } else { money.amount };
                let answer = self
                    .register(&Request { ask: Ask::Look(Holding { amount, ..money }), ..request }.encode())?;
                let amount =
                    answer.as_ref().and_then(|it| it.first_chunk()).map_or(0, |it| u128::from_le_bytes(*it));
                self.changes()?
                    .note(&Request { ask: Ask::Take(Holding { amount, ..money }), ..request }.encode())?;
                Ok(answer)
            }
            Ask::Total | Ask::Next(_) | Ask::Look(_) => {
                count(&mut self.reads, MAX_READS, Reason::ManyReads)?;
                Ok(self.ledger.register(&register, request)?)
            }
        }
    }
}

impl WriteSet {
    /// The call's guards, and each time that it took from a pot, with the amount that it got.
    #[inline]
    pub fn requests(&self) -> impl Iterator<Item = Request<'_>> {
        self.requests.iter().filter_map(|span| Request::decode(&self.bytes[span.clone()]))
    }

    /// The money that the call took from pots.
    #[inline]
    pub fn taken(&self) -> impl Iterator<Item = Gift<'_>> {
        self.requests().filter_map(|Request { register, key, ask }| match ask {
            Ask::Take(money) => Some(Gift { pot: register, key, money }),
            _ => None,
        })
    }

    fn note(&mut self, request: &[u8]) -> Result<(), Failure> {
        at_most(self.requests.len() as u32 + 1, abi::MAX_GUARDS, Reason::ManyGuards)?;
        let span = self.append(request);
        self.requests.push(span);
        Ok(())
    }
}
