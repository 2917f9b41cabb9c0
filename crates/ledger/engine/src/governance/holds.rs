//! The operators' brake on payments.

use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use stepwise_types::{
    Height, Held,
    reason::{Reason, in_words},
};

const MAX_KINDS: usize = 64;
const MAX_KIND_BYTES: usize = 64;

/// The members' calls that no block may hold. The operators' own calls are never held.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holds {
    /// Every call is held.
    pub all: bool,
    /// The kinds that are held.
    pub kinds: BTreeSet<String>,
    /// The first block since which some call has been held.
    pub since: Height,
}

impl Holds {
    /// Those of a chain whose genesis has `held`, or why no chain can have them.
    pub fn at_genesis(held: &Held) -> Result<Self, String> {
        let mut holds = Self::default();
        let mut each = held.kinds.iter().map(Some).chain(held.all.then_some(None));
        each.try_for_each(|kind| holds.hold(kind, 1)).map_err(in_words)?;
        Ok(holds)
    }

    /// The same calls, for the genesis of a later chain.
    pub fn carried(&self) -> Held {
        Held { all: self.all, kinds: self.kinds.clone() }
    }

    /// Whether no call is held.
    pub fn is_empty(&self) -> bool {
        !self.all && self.kinds.is_empty()
    }

    /// Whether a call of these kinds is held.
    pub fn covers(&self, kinds: &[String]) -> bool {
        self.all || kinds.iter().any(|kind| self.kinds.contains(kind))
    }

    pub(crate) fn hold(&mut self, kind: Option<&String>, from: Height) -> Result<(), String> {
        if kind.is_some_and(|kind| self.kinds.len() >= MAX_KINDS || kind.len() > MAX_KIND_BYTES) {
            return Err(Reason::TooManyHolds.with(&[&MAX_KINDS, &MAX_KIND_BYTES]));
        }
        if self.is_empty() {
            self.since = from;
        }
        self.all |= kind.is_none();
        self.kinds.extend(kind.cloned());
        Ok(())
    }

    pub(crate) fn lift(&mut self, kind: Option<&String>) -> Result<(), String> {
        match kind {
            None if !self.is_empty() => *self = Self::default(),
            Some(_) if self.all => return Err(Reason::AllHeld.into()),
            Some(kind) if self.kinds.remove(kind) => {}
            _ => return Err(Reason::NotHeld.into()),
        }
        Ok(())
    }
}
