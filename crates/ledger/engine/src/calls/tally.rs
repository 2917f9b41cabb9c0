//! What depends on all of a block's earlier calls: its weight, its postings, and the guards on registers.
//!
//! Calls enter it one at a time and in order, after they have run.

use super::{
    Call, Ran, Traced,
    envelopes::Opened,
    journal::Journal,
    logic::{Done, Notes, failed},
};
use crate::{
    Fault,
    governance::write_list::WriteList,
    ledger::Body,
    registers::Books,
    weight::{self, Usage},
};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_state::Tree;
use stepwise_types::{Outcome, Rules};
use stepwise_vm::Signer;

/// An envelope with its record weighs one part in so many of the room at most, so that the smallest block can take its calls.
const ENVELOPE_PARTS: u64 = 4;

/// The block's calls so far.
pub(crate) struct Tally {
    pub rules: &'static Rules,
    table: weight::Table,
    disk_room: weight::DiskRoom,
    /// Their weight.
    pub weight: u64,
    /// The most that they may weigh.
    pub room: u64,
    /// What they have done.
    pub usage: Usage,
    /// Their honest weight, which is the same under every protocol.
    pub honest_weight: u64,
    /// That of the latest call.
    pub latest_weight: u64,
    /// The most honest weight that a leader takes.
    pub honest_room: u64,
    /// The large accounts for which calls were left out.
    pub awaited: BTreeSet<String>,
    /// The calls that have succeeded, for a tool that asks.
    pub trace: Option<Vec<Traced>>,
    pub journal: Journal,
    /// Present in a block whose writes are listed for a correction.
    pub write_list: Option<WriteList>,
    /// The headers whose owners may have changed, by account, as they were before, and whether only a correction did that.
    pub rewritten: BTreeMap<u32, (Body, bool)>,
    pub(super) opened: Opened,
    /// The errors that its calls have had.
    errors: BTreeSet<String>,
    /// Whether the current call is a correction's.
    pub(super) is_correcting: bool,
}

/// Why a call cannot enter as it ran.
pub(super) enum Objection {
    /// Its writes are in place though a guard fails, or are withheld though none does.
    Guard,
    TooHeavy(u64),
}

impl Tally {
    pub fn new(rules: &'static Rules, residence: &weight::Residence, room: u64, folds: bool) -> Self {
        Self {
            rules,
            table: weight::Table::new(rules, residence),
            disk_room: weight::DiskRoom::new(rules, residence, if folds { room } else { 0 }),
            weight: 0,
            room,
            usage: Usage::default(),
            honest_weight: 0,
            latest_weight: 0,
            honest_room: u64::MAX,
            awaited: BTreeSet::new(),
            trace: None,
            journal: Journal::new(rules),
            write_list: None,
            rewritten: BTreeMap::new(),
            opened: Opened::default(),
            errors: BTreeSet::new(),
            is_correcting: false,
        }
    }

    /// About the weight that is left for loading items, which weigh a third of their honest weight or less.
    pub fn left(&self) -> u64 {
        let parts = if self.rules.weighs_honestly { 3 } else { 1 };
        ((self.room - self.weight) / parts).min((self.honest_room - self.honest_weight) / 3)
    }

    /// Enters the block's next call, and takes its outcome. After an objection the tally is as it was.
    #[inline]
    pub(super) fn enter(
        &mut self,
        call: &Call<'_>,
        done: &mut Done,
        (books, tree): (&mut Books, &Tree),
    ) -> Result<Result<Ran, Objection>, Fault> {
        let Done { ran, postings, effects, is_withheld, notes, trail } = done;
        let Ok(outcome) = ran else {
            self.awaited.extend(notes.take().into_iter().flat_map(|notes| notes.awaited));
            return Ok(Ok(std::mem::replace(ran, Ok(Outcome::Succeeded))));
        };
        let (judged, unmet) =
            if *outcome == Outcome::Succeeded { books.judge(tree, effects)? } else { Default::default() };
        if unmet.is_some() != *is_withheld {
            return Ok(Err(Objection::Guard));
        } else if let Some(failure) = unmet {
            (*outcome, *notes) = (failed(self.rules, &failure), None);
        }
        let listed = self.write_list.as_ref().zip(notes.as_ref()).map_or(Vec::new(), |(list, notes)| {
            let names = notes.writes.keys().map(|(id, sub_key)| WriteList::name(id, sub_key.as_deref()));
            names.filter(|name| !list.has_added(name)).collect()
        });
        let mut usage = Usage {
            calls: 1,
            signatures: matches!(call.signer, Signer::Member(_)).into(),
            call_bytes: call.text.len() as u64,
            outcomes: call.is_long_lived.into(),
            listed: listed.len() as u64,
            ..trail.usage
        };
        judged.add_to(&mut usage);
        call.enclosed.inspect(|enclosed| enclosed.charge(outcome, &mut usage));
        let ((weight, honest_weight), of_disk) = (self.table.weigh(&usage), self.disk_room.share_of(&usage));
        let (mut weight, mut honest_weight) = (weight - of_disk, honest_weight - of_disk);
        if let Some(brought) = call.enclosed.and_then(|enclosed| self.opened.brought(&enclosed)) {
            let added = self.table.weigh(&brought).1.min(self.room / ENVELOPE_PARTS);
            (weight, honest_weight) = (weight + added, honest_weight + added);
            usage += brought;
        }
        let new_error = match &*outcome {
            Outcome::Failed(error) if !self.errors.contains(error) => Some(error),
            _ => None,
        };
        if let Some(added) = new_error.map(|error| weight::of_new_error(error)) {
            honest_weight += added;
            weight += if self.rules.bounds_failures { added } else { 0 };
        }
        if honest_weight > self.honest_room - self.honest_weight {
            return Ok(Err(Objection::TooHeavy(honest_weight)));
        }
        if weight > self.room - self.weight || !self.journal.fits(call.signer, call.text, postings) {
            return Ok(Err(Objection::TooHeavy(weight)));
        }

        self.disk_room.take(of_disk);
        self.weight += weight;
        self.honest_weight += honest_weight;
        self.latest_weight = honest_weight;
        self.usage += usage;
        self.errors.extend(new_error.cloned());
        call.enclosed.inspect(|enclosed| self.opened.take(enclosed));
        self.journal.push(call.signer, call.text, outcome, postings);
        if *outcome == Outcome::Succeeded {
            books.keep(effects);
            if notes.is_some() || self.trace.is_some() {
                self.note(call, *notes.take().unwrap_or_default());
            }
        }
        if let Some(list) = &mut self.write_list {
            list.add(listed);
        }
        Ok(Ok(std::mem::replace(ran, Ok(Outcome::Succeeded))))
    }

    fn note(&mut self, call: &Call<'_>, Notes { moved, writes, .. }: Notes) {
        for (account, old) in moved {
            self.rewritten.entry(account).or_insert((old, true)).1 &= self.is_correcting;
        }
        if let Some(trace) = &mut self.trace {
            let operators_call = (call.signer == Signer::Operators).then(|| call.text.to_owned());
            trace.push(Traced { operators_call, authorized: None, writes });
        }
    }
}
