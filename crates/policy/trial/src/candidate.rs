//! The running code and the pending code, and the conversion between them with its checks.

use crate::undone::Undone;
use bytes::Bytes;
use stepwise_engine::{Conversion, Converter, Fault, Inverse, State, Unfolded, item::Item};
use stepwise_inspect::{Problem, UNCHECKED, UNCHECKED_RETURN, Upgrade, accepts, describe, unchecked_return};
use stepwise_state::Range;
use stepwise_types::{Hash, account_in_words, api::TrialFinding, governance::Mode, reason::in_words};
use stepwise_vm::Runtime;

/// The kind of an item that a chain would park or misread. No declaration accepts it.
pub const FAILS: &str = "conversion-fails";

/// The most entries that are in memory together, and the most bytes. An account with more is *large*.
const MAX_ENTRIES: usize = 1024;
const MAX_BYTES: usize = 1 << 20;

/// What reading and comparing an item weigh, beside its conversion.
const ITEM_WEIGHT: u64 = 2_000;

/// A header's or an entry's key and value.
pub type Stored = (Vec<u8>, Bytes);

/// A module, and the inverse that its writes must pass while an upgrade is provisional.
pub struct Code {
    pub runtime: Runtime,
    pub inverse: Option<Inverse>,
    /// The modules that define its layout's cells.
    pub definers: Vec<Runtime>,
}

pub struct Candidate {
    pub old: Code,
    pub new: Code,
    /// Absent if the layout stays.
    pub conversion: Option<Conversion>,
    /// What the author has declared. Absent if either module has no schema.
    pub upgrade: Option<Upgrade>,
    /// Present for a return, which has no declarations of its own.
    pub undone: Option<Undone>,
    /// Whether it brings back rules that the chain has run on this layout.
    pub is_rollback: bool,
}

impl Candidate {
    pub fn of(state: &State) -> Result<Self, Fault> {
        let enacted = &state.as_if_enacted();
        let code = |state: &State| {
            Ok::<_, Fault>(Code {
                runtime: state.runtime()?,
                inverse: state.inverse()?,
                definers: state.definers()?,
            })
        };
        let undone = Undone::of(state)?;
        let upgrade = match undone {
            Some(_) => None,
            None => declared(state, &state.system().code_hash, &enacted.system().code_hash)?,
        };
        Ok(Self {
            old: code(state)?,
            new: code(enacted)?,
            conversion: enacted.conversion()?,
            upgrade,
            undone,
            is_rollback: state.system().layout == enacted.system().layout
                && state.is_past_code(&enacted.system().code_hash)?,
        })
    }

    /// Whether the modules have schemas, by which their records are compared.
    pub fn compares(&self) -> bool {
        self.upgrade.is_some() || self.undone.as_ref().is_some_and(Undone::compares)
    }

    /// What speaks against opening a way back. No trial sees a record that is written just before a return, so the
    /// host's check of each write must be complete.
    pub fn unchecked_return(&self, state: &State) -> Result<Option<TrialFinding>, Fault> {
        let system = state.system();
        let terms = system.pending.as_ref().map(|it| it.upgrade);
        let Some(terms) = terms.filter(|it| it.mode == Mode::Provisional && it.layout != system.layout)
        else {
            return Ok(None);
        };
        let reason = match system.rules().returns_to_owner {
            true => {
                let code = state.code(&terms.code_hash)?.unwrap_or_default();
                unchecked_return(&self.old.runtime, &self.new.runtime, &code)?
            }
            false => {
                Some(format!("{} does not compare the rows of written records", system.protocols.current))
            }
        };
        let (kind, place) = (UNCHECKED_RETURN.to_owned(), "the way back".to_owned());
        Ok(reason.map(|reason| TrialFinding { kind, place, reason, blocks: true }))
    }

    pub fn folds(&self) -> bool {
        self.conversion.as_ref().is_some_and(Conversion::folds)
    }

    pub fn accepted(&self) -> &[String] {
        self.upgrade.as_ref().map_or(&[], Upgrade::accepted)
    }

    /// An author without a schema cannot declare a difference, so it is only shown.
    pub fn finding(&self, place: String, Problem { kind, reason, .. }: Problem) -> TrialFinding {
        TrialFinding { blocks: kind == FAILS || self.compares() && kind != UNCHECKED, kind, place, reason }
    }

    pub fn worker(&self) -> Result<Worker<'_>, Fault> {
        let converter = self.conversion.as_ref().map(Conversion::converter).transpose()?;
        Ok(Worker { candidate: self, converter, weight: 0 })
    }

    /// The undeclared differences between some items of an account and their conversion.
    pub fn undeclared(
        &self,
        account: &str,
        sides: [&[Stored]; 2],
        is_whole: bool,
    ) -> Result<Vec<Problem>, Fault> {
        let mut found = Vec::new();
        if let Some(upgrade) = self.upgrade.as_ref().filter(|_| self.conversion.is_some()) {
            let (old, new) = (records(sides[0])?, records(sides[1])?);
            upgrade.compare(account, &old, &new, &mut |problem| found.push(problem));
            if is_whole {
                upgrade.check_added_fields(account, &new, &mut |problem| found.push(problem));
            }
            found.retain(|problem| !accepts(upgrade.accepted(), &problem.kind));
        }
        Ok(found)
    }
}

/// What the author of the `new` code has declared, if both modules have a schema.
pub fn declared(state: &State, old: &Hash, new: &Hash) -> Result<Option<Upgrade>, Fault> {
    let described = |hash| Ok::<_, Fault>(state.code(hash)?.and_then(|code| describe(&code).ok()?));
    Ok(described(old)?.zip(described(new)?).map(|(old, new)| Upgrade::between(&old, &new)))
}

/// Converts on one thread.
pub struct Worker<'a> {
    pub candidate: &'a Candidate,
    pub converter: Option<Converter>,
    /// The work so far.
    pub weight: u64,
}

impl Worker<'_> {
    /// Counts an item that needs no conversion.
    pub fn pass_over(&mut self) {
        self.weight += ITEM_WEIGHT;
    }

    /// Converts items of one account, as a chain would. For a fold they must be its header and all its entries.
    pub fn convert(&mut self, old: &[Stored]) -> Result<Result<Vec<Stored>, Problem>, Fault> {
        self.weight += ITEM_WEIGHT * old.len() as u64;
        let Some(converter) = &mut self.converter else { return Ok(Ok(old.to_vec())) };
        if let Some((header, entries)) = old.split_first().filter(|_| self.candidate.folds()) {
            let (weight, folded) = converter.fold(&item(header)?, entries, u64::MAX)?;
            self.weight += weight;
            return Ok(match folded {
                Ok(new) => {
                    Ok([(header.0.clone(), new.header.into())].into_iter().chain(new.entries).collect())
                }
                Err(Unfolded::Failed(reason)) => Err(failure(None, reason)),
                Err(Unfolded::Large) => unreachable!("there is no limit"),
            });
        }
        let mut new = Vec::with_capacity(old.len());
        for stored in old {
            let (item, mut value) = (item(stored)?, Vec::with_capacity(stored.1.len() + 32));
            let converted = converter.convert(&item, &mut value)?;
            self.weight += converted.weight;
            if let Some(reason) = converted.failure {
                return Ok(Err(failure(item.entry, converter.explain(reason))));
            }
            new.push((stored.0.clone(), value.into()));
        }
        Ok(Ok(new))
    }
}

pub fn failure(key: Option<&[u8]>, reason: String) -> Problem {
    Problem { kind: FAILS.to_owned(), key: key.map(<[u8]>::to_vec), reason: in_words(reason) }
}

/// Counts entries as they are read.
#[derive(Default)]
pub struct Room {
    entries: usize,
    bytes: usize,
}

impl Room {
    /// Counts one, and says whether more may follow.
    pub fn take(&mut self, value: &[u8]) -> bool {
        self.entries += 1;
        self.bytes += value.len();
        !self.is_exceeded()
    }

    pub fn is_exceeded(&self) -> bool {
        self.entries > MAX_ENTRIES || self.bytes > MAX_BYTES
    }
}

/// Only a header's key is as short as a hash.
pub fn range_of(key: &[u8]) -> Range {
    if key.len() == size_of::<Hash>() { Range::Headers } else { Range::Entries }
}

pub fn item((key, value): &Stored) -> Result<Item<'_>, Fault> {
    Item::parse(range_of(key), key, value)
}

pub fn records(items: &[Stored]) -> Result<Vec<stepwise_inspect::Item<'_>>, Fault> {
    items
        .iter()
        .map(|it| item(it).map(|it| stepwise_inspect::Item { key: it.entry, body: it.body }))
        .collect()
}

/// Names an account, or one of its entries.
pub fn record_in_words(account: &str, key: Option<&[u8]>) -> String {
    let entry = key.map(|key| format!(", entry 0x{}", hex::encode(key)));
    account_in_words(account) + &entry.unwrap_or_default()
}
