//! Converts a unit by the enacted conversion and by a later module's, and compares the results.

use crate::{
    Error,
    ledger::{
        large::Large,
        reader,
        scan::{Body, Unit, owned_body},
    },
};
use bytes::Bytes;
use stepwise_engine::{Conversion, Converter, Migration, State};
use stepwise_types::Hash;
use stepwise_vm::Runtime;

const OTHER_GIFTS: &str =
    "it gives other money to a pot than the enacted conversion did, and only calls can move that";

/// The enacted conversion, and a later module's own.
pub struct Rivals {
    enacted: Conversion,
    own: Conversion,
}

pub struct Converters<'a> {
    rivals: &'a Rivals,
    enacted: Converter,
    own: Converter,
}

/// How the two conversions of one unit compare.
pub enum Verdict {
    Same,
    /// Only the later module converts it.
    Repaired,
    /// The later module fails on it, for this reason.
    Fails(String),
    Differs(Box<Results>),
}

impl Verdict {
    fn of<T>(sides: [Result<T, String>; 2], pair: fn([T; 2]) -> Results) -> Result<Self, Error> {
        Ok(match sides {
            [_, Err(reason)] => Self::Fails(reason),
            [Err(_), Ok(_)] => Self::Repaired,
            [Ok(enacted), Ok(own)] => {
                let results = pair([enacted, own]);
                let differ = results.differences().next().transpose()?.is_some();
                if differ { Self::Differs(results.into()) } else { Self::Same }
            }
        })
    }
}

/// The enacted result, and the later module's.
pub enum Results {
    Whole([Unit; 2]),
    Large([Large; 2]),
}

/// A record's sub-key, if it has one, and its body in each result that has it.
pub type Difference = (Option<Vec<u8>>, [Option<Bytes>; 2]);

impl Results {
    /// The records in which they differ, in order.
    pub fn differences(&self) -> impl Iterator<Item = Result<Difference, Error>> {
        let mut sides = [0, 1].map(|side| self.bodies(side).peekable());
        let pairs =
            std::iter::from_fn(move || {
                // An error has no key, so it comes first.
                let key_of = |next: &Result<Body, Error>| next.as_ref().ok().map(|(key, _)| key.clone());
                let key = sides.iter_mut().filter_map(|side| side.peek().map(key_of)).min()?;
                let [enacted, own] =
                    sides.each_mut().map(|side| side.next_if(|next| key_of(next) == key).transpose());
                Some(enacted.and_then(|enacted| {
                    Ok((key.flatten(), [enacted, own?].map(|it| it.map(|(_, body)| body))))
                }))
            });
        pairs.filter(|pair| !matches!(pair, Ok((_, [enacted, own])) if enacted == own))
    }

    fn bodies(&self, side: usize) -> Box<dyn Iterator<Item = Result<Body, Error>> + '_> {
        match self {
            Self::Whole(units) => Box::new(units[side].stored().map(|(range, item)| owned_body(range, item))),
            Self::Large(accounts) => Box::new(accounts[side].bodies()),
        }
    }
}

impl Rivals {
    /// Nothing, unless `next` converts as the state's latest migration does. After a correction of that, the
    /// conversion that counts as enacted is the correction's.
    pub fn of<'a>(state: &'a State, next: &Runtime) -> Result<Option<(&'a Migration, Self)>, Error> {
        let finished = state.system().latest_correction().filter(|latest| latest.is_finished());
        let Some(migration) = &state.system().migration else { return Ok(None) };
        let rivals = Self::after(state, migration, finished.map(|latest| latest.terms.code_hash), next)?;
        Ok(rivals.map(|rivals| (migration, rivals)))
    }

    /// The same, for a caller that knows the module of the last correction of `migration` that finished.
    pub fn after(
        state: &State,
        migration: &Migration,
        corrected_by: Option<Hash>,
        next: &Runtime,
    ) -> Result<Option<Self>, Error> {
        if (Some(migration.from), migration.to) != (next.manifest().converts_from, next.manifest().layout) {
            return Ok(None);
        }
        let old = state.compiled(&migration.old_code)?;
        let old_reader = state.compiled(&migration.ownership.old_reader.unwrap_or(migration.old_code))?;
        let original = state.conversion_of(migration)?;
        let alone = |code: &Runtime| {
            let conversion =
                Conversion::new(old.clone(), code.clone()).counted_by(original.old_definers().to_vec());
            // A module's own holdings for the old layout are used only when it is a repair, so it is also put
            // behind itself as one.
            let conversion = if code.manifest().audits_previous {
                conversion.repaired_by(code.clone())
            } else {
                conversion
            };
            // The chain's check of owners holds for each of those two.
            let checked =
                if migration.ownership.checked.is_empty() { &[][..] } else { &[migration.enacted_at; 2] };
            conversion.checking_owners([old_reader.clone(), code.clone()], checked)
        };
        let enacted = match corrected_by {
            Some(code_hash) => alone(&state.compiled(&code_hash)?),
            None => original.clone(),
        };
        Ok(Some(Self { enacted, own: alone(next) }))
    }

    /// Whether either needs whole accounts.
    pub fn folds(&self) -> bool {
        self.enacted.folds() || self.own.folds()
    }

    pub fn converters(&self) -> Result<Converters<'_>, Error> {
        Ok(Converters { rivals: self, enacted: self.enacted.converter()?, own: self.own.converter()? })
    }
}

impl Converters<'_> {
    /// Whether both convert a header, and give different money to pots.
    fn gifts_differ(&mut self, unit: &Unit) -> Result<bool, Error> {
        let header = unit.items().next().expect("a unit has an item")?;
        if !(unit.has_header() && header.layout == self.rivals.own.from() && self.rivals.own.gives()) {
            return Ok(false);
        }
        for converter in [&mut self.enacted, &mut self.own] {
            if converter.convert(&header, &mut Vec::new())?.failure.is_some() {
                return Ok(false);
            }
        }
        Ok(self.enacted.gifts() != self.own.gifts())
    }

    pub fn compare(&mut self, unit: &Unit) -> Result<Verdict, Error> {
        if self.gifts_differ(unit)? {
            return Ok(Verdict::Fails(OTHER_GIFTS.into()));
        }
        let enacted = reader::convert_whole(&mut self.enacted, &self.rivals.enacted, unit)?;
        Verdict::of([enacted, reader::convert_whole(&mut self.own, &self.rivals.own, unit)?], Results::Whole)
    }

    /// The same through scratch files. No thread of rayon's may call it.
    pub fn compare_large(&mut self, account: &Large) -> Result<Verdict, Error> {
        if self.gifts_differ(&account.excerpt(Vec::new()))? {
            return Ok(Verdict::Fails(OTHER_GIFTS.into()));
        }
        let Rivals { enacted, own } = self.rivals;
        Verdict::of([account.converted_by(enacted)?, account.converted_by(own)?], Results::Large)
    }
}
