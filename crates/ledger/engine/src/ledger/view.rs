//! One call's use of the accounts: it is charged for what it touches first, writes in place, and can be undone.

use super::{
    Account, Halted, Stored,
    account::{Part, Slot},
    unmoved::Unmoved,
};
use crate::{
    Fault,
    item::SETTINGS,
    migration::fold::{Obstacle, Restructured},
    registers::Books,
    weight::Usage,
};
use bytes::Bytes;
use smallvec::SmallVec;
use std::borrow::Cow;
use stepwise_vm::{
    Abort, Block, PlaceRef,
    abi::{Register, Request},
};

/// What a call may use.
pub(crate) trait Reach {
    /// The number of an account, if it is within reach.
    fn find(&mut self, stored: &Stored<'_>, id: &[u8]) -> Result<Option<u32>, Fault>;

    /// An account that was found.
    fn account(&mut self, number: u32) -> &mut Account;

    /// The registers, if they are within reach.
    fn books(&mut self) -> Option<&mut Books>;
}

/// The accounts as logic sees them: always in the current layout, with the writes of the block's earlier calls.
pub(crate) struct View<'a, R> {
    pub(super) stored: Stored<'a>,
    pub(super) block: Block,
    pub reach: R,
    /// The settings, if other calls read them at the same time. Only what is loaded and paid for is then in reach.
    pub(super) settings: Option<&'a Account>,
    /// What the current call has done.
    pub trail: Trail,
    pub(super) stopped: Option<Stopped>,
}

/// Why a view stopped a call.
pub(crate) enum Stopped {
    Halted(Halted),
    /// It needs something that is out of reach.
    Strayed,
}

/// What one call has done to the accounts.
#[derive(Default)]
pub(crate) struct Trail {
    pub usage: Usage,
    /// What moving entries has added to the usage's `converted` and `folded_bytes`.
    moved: [u64; 2],
    steps: SmallVec<[Step; 4]>,
    /// The bodies that it has replaced.
    bodies: SmallVec<[u8; 128]>,
}

struct Step {
    account: u32,
    part: Part,
    change: Change,
}

enum Change {
    Charged,
    /// It has paid for the entries of an old account.
    Folded,
    /// It has the length of the body before, if there was one.
    Wrote {
        was_written: bool,
        length: Option<u32>,
    },
}

impl From<Fault> for Stopped {
    fn from(fault: Fault) -> Self {
        Self::Halted(Halted::Fault(fault))
    }
}

impl Trail {
    /// Takes the call's writes back. No later call's may be left in those accounts.
    pub fn undo_writes(&mut self, reach: &mut impl Reach) {
        while let Some(at) = self.steps.iter().rposition(|step| matches!(step.change, Change::Wrote { .. })) {
            if let Step { account, part, change: Change::Wrote { was_written, length } } =
                self.steps.remove(at)
            {
                let (account, start) =
                    (reach.account(account), self.bodies.len() - length.unwrap_or(0) as usize);
                account.slot_mut(part).set(length.map(|_| &self.bodies[start..]));
                account.set_written(part, was_written);
                self.bodies.truncate(start);
            }
        }
        let [converted, folded_bytes] = std::mem::take(&mut self.moved);
        self.usage.converted -= converted;
        self.usage.folded_bytes -= folded_bytes;
        self.usage =
            Usage { header_writes: 0, new_headers: 0, entry_writes: 0, written_bytes: 0, ..self.usage };
    }

    /// The same for its charges too, so that it leaves no trace.
    pub fn undo(&mut self, reach: &mut impl Reach) {
        self.undo_writes(reach);
        for Step { account, part, change } in self.steps.drain(..) {
            let account = reach.account(account);
            match (change, account.unmoved_mut()) {
                (Change::Folded, Some(unmoved)) => unmoved.is_paid = false,
                _ => account.slot_mut(part).is_charged = false,
            }
        }
    }

    /// Charges for an item, unless an earlier call has paid.
    #[inline]
    fn charge(&mut self, stored: &Stored<'_>, (number, account): (u32, &mut Account), part: Part) {
        let slot = account.slot_mut(part);
        if !std::mem::replace(&mut slot.is_charged, true) {
            slot.count_load(part, stored.folds(), &mut self.usage);
            if part.is_none() && !stored.defers_entries {
                self.usage.folded_bytes += account.fold().map_or(0, Restructured::bytes);
            }
            self.steps.push(Step { account: number, part, change: Change::Charged });
        }
    }

    /// Folds the entries of an old account, and charges for that, unless an earlier call has paid.
    #[inline]
    fn fold(&mut self, stored: &Stored<'_>, (number, account): (u32, &mut Account)) -> Result<(), Fault> {
        if let Some(header) = account.header_to_fold() {
            let fold = stored.folds_of(&[(&account.key, header)])?.remove(0);
            account.take_fold(fold);
        }
        if let Some(unmoved) = account.unmoved_mut().filter(|it| !it.is_paid) {
            unmoved.is_paid = true;
            self.usage += unmoved.usage_of_fold();
            self.steps.push(Step { account: number, part: None, change: Change::Folded });
        }
        Ok(())
    }

    /// Charges for the write that has made an old account move.
    fn charge_move(
        &mut self,
        stored: &Stored<'_>,
        (number, account): (u32, &mut Account),
    ) -> Result<(), Fault> {
        self.fold(stored, (number, account))?;
        let usage = account.unmoved().map_or(Usage::NONE, Unmoved::usage_of_move);
        self.moved = [self.moved[0] + usage.converted, self.moved[1] + usage.folded_bytes];
        self.usage += usage;
        Ok(())
    }
}

impl<'a, R: Reach> View<'a, R> {
    /// Charges the current call for a place, and gives what keeps it from using that account, if anything does.
    #[inline]
    pub fn touch(&mut self, id: &[u8], entry: Option<&[u8]>) -> Result<Option<Obstacle>, Stopped> {
        if let Some(settings) = self.settings.filter(|_| id == SETTINGS.as_bytes()) {
            return paid_slot(settings, entry).map(|_| settings.obstacle);
        }
        let (number, _) = self.locate(id, entry)?;
        Ok(self.reach.account(number).obstacle)
    }

    /// Writes an item, or deletes it. It first shows `replaces` the account's number and the body so far.
    #[inline]
    pub fn write(
        &mut self,
        place: PlaceRef<'_>,
        body: Option<&[u8]>,
        replaces: impl FnOnce(u32, Option<&[u8]>),
    ) -> Result<(), Stopped> {
        // Overwriting converts first.
        let (number, part) = self.locate(place.account.as_bytes(), place.entry)?;
        let (account, Trail { usage, steps, bodies, .. }) = (self.reach.account(number), &mut self.trail);
        let (slot, bytes) = (account.slot(part), body.map_or(0, <[u8]>::len) as u64);
        let (old, was_written) = (usable(slot, place.account)?, slot.is_written);
        replaces(number, old);
        bodies.extend_from_slice(old.unwrap_or_default());
        let length = old.map(|old| old.len() as u32);
        steps.push(Step { account: number, part, change: Change::Wrote { was_written, length } });
        usage.written_bytes += bytes;
        usage.new_headers += u64::from(part.is_none() && length.is_none());
        let had_moved = account.moves();
        if !was_written {
            *if part.is_some() { &mut usage.entry_writes } else { &mut usage.header_writes } += 1;
            account.set_written(part, true);
        }
        account.slot_mut(part).set(body);
        match account.unmoved().filter(|_| self.stored.defers_entries && !had_moved) {
            Some(_) if account.moves() => self.trail.charge_move(&self.stored, (number, account))?,
            Some(unmoved) if !was_written => usage.written_bytes += unmoved.body_bytes as u64,
            _ => {}
        }
        Ok(())
    }

    /// Why the current call was aborted.
    pub fn stopped(&mut self) -> Stopped {
        self.stopped.take().expect("only the ledger aborts a call")
    }

    /// Whether no call of this block can read the register. That holds to the end of the block that completes it.
    pub fn is_building(&self, register: &Register) -> bool {
        self.stored.conversion.is_some_and(|conversion| conversion.builds(register.number))
    }

    /// Charges the current call for a read, which sees the effects of all earlier calls.
    fn read_register(
        &mut self,
        register: &Register,
        request: Request<'_>,
    ) -> Result<Option<Vec<u8>>, Stopped> {
        if self.is_building(register) {
            return Err(Stopped::Halted(Halted::Building(register.name().to_owned())));
        }
        let books = self.reach.books().ok_or(Stopped::Strayed)?;
        let (touched, answer) = books.answer(self.stored.tree, register, request)?;
        touched.add_to(&mut self.trail.usage);
        Ok(answer)
    }

    /// Charges for a place and its header, and says where it is.
    #[inline]
    fn locate(&mut self, id: &[u8], entry: Option<&[u8]>) -> Result<(u32, Part), Stopped> {
        let number = self.reach.find(&self.stored, id)?.ok_or(Stopped::Strayed)?;
        let account = self.reach.account(number);
        self.trail.charge(&self.stored, (number, account), None);
        let Some(sub_key) = entry else { return Ok((number, None)) };
        self.trail.fold(&self.stored, (number, account))?;
        let part = Some(account.load(&self.stored, sub_key)?);
        self.trail.charge(&self.stored, (number, account), part);
        Ok((number, part))
    }

    fn entry_after(&mut self, id: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Stopped> {
        let (number, _) = self.locate(id.as_bytes(), None)?;
        unless_blocked(self.reach.account(number).obstacle, id)?;
        self.trail.fold(&self.stored, (number, self.reach.account(number)))?;
        let mut after = after.to_vec();
        // Each turn passes one entry that this block deleted.
        while let Some(sub_key) = self.reach.account(number).sub_key_after(&self.stored, &after)? {
            self.trail.usage.entry_reads += 1;
            let (_, part) = self.locate(id.as_bytes(), Some(&sub_key))?;
            match usable(self.reach.account(number).slot(part), id)? {
                Some(body) => return Ok(Some((sub_key, Bytes::copy_from_slice(body)))),
                None => after = sub_key,
            }
        }
        Ok(None)
    }
}

/// An item of the shared settings. The first call to touch it has to run alone, since it pays.
fn paid_slot<'s>(settings: &'s Account, entry: Option<&[u8]>) -> Result<&'s Slot, Stopped> {
    let part = entry.map(|sub_key| settings.place_of(sub_key).ok_or(Stopped::Strayed)).transpose()?;
    Some(settings.slot(part)).filter(|slot| slot.is_charged).ok_or(Stopped::Strayed)
}

#[inline]
fn usable<'s>(slot: &'s Slot, account: &str) -> Result<Option<&'s [u8]>, Stopped> {
    unless_blocked(slot.obstacle, account).map(|()| slot.body())
}

#[inline]
fn unless_blocked(obstacle: Option<Obstacle>, account: &str) -> Result<(), Stopped> {
    obstacle.map_or(Ok(()), |obstacle| Err(Stopped::Halted(Halted::Blocked(account.to_owned(), obstacle))))
}

fn abort(place: &mut Option<Stopped>, why: Stopped) -> Abort {
    *place = Some(why);
    Abort
}

impl<R: Reach> stepwise_vm::Ledger for View<'_, R> {
    fn get(&mut self, PlaceRef { account, entry }: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        let slot = match self.settings.filter(|_| account == SETTINGS) {
            Some(settings) => paid_slot(settings, entry),
            None => match self.locate(account.as_bytes(), entry) {
                Ok((number, part)) => Ok(self.reach.account(number).slot(part)),
                Err(why) => Err(why),
            },
        };
        let body = slot.and_then(|slot| usable(slot, account));
        body.map(|body| body.map(Cow::Borrowed)).map_err(|why| abort(&mut self.stopped, why))
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        self.entry_after(account, after).map_err(|why| abort(&mut self.stopped, why))
    }

    fn register(&mut self, register: &Register, request: Request<'_>) -> Result<Option<Vec<u8>>, Abort> {
        self.read_register(register, request).map_err(|why| abort(&mut self.stopped, why))
    }

    fn block(&self) -> Block {
        self.block
    }
}
