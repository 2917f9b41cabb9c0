//! Checks invariants on an account whose entries come in parts, none of which is kept.

use crate::description::Invariant;
use crate::expression::{Expression, Scope, TOTALS};
use crate::{Description, Item, Items, Problem, Root, Upgrade, Value};
use ethnum::I256;

/// The kind of an invariant that needs all entries at once, as with `entries.filter`.
pub const UNCHECKED: &str = "invariant-unchecked";

/// [`Upgrade::check_added_fields`], part by part.
pub struct InParts {
    /// The header's invariants, in terms of their totals.
    summed: Vec<(Invariant, Vec<Total>)>,
    /// The entries' invariants.
    local: Vec<Invariant>,
    unchecked: Vec<String>,
}

/// What gives a part's share, and the sum so far.
type Total = (Expression, Sum);

/// A number, or a list of sums. Every sum starts as one 0.
enum Sum {
    Number(I256),
    List(Vec<Sum>),
}

impl InParts {
    /// Gives nothing if no invariant defines an added field.
    pub fn of(upgrade: &Upgrade) -> Option<Self> {
        let (mut summed, mut local, mut unchecked) = (Vec::new(), Vec::new(), Vec::new());
        for invariant in upgrade.defining().cloned() {
            match invariant.condition.by_totals().filter(|_| invariant.root == Root::Header) {
                Some((condition, totals)) => {
                    let totals = totals.into_iter().map(|it| (it, Sum::Number(I256::ZERO)));
                    summed.push((Invariant { condition, compiled: None, ..invariant }, totals.collect()));
                }
                None if invariant.condition.reads_entries() => unchecked.push(invariant.field),
                None => local.push(invariant),
            }
        }
        upgrade.defining().next().map(|_| Self { summed, local, unchecked })
    }

    /// Takes the converted header, followed by the next converted entries.
    pub fn add(&mut self, new: &Description, account: &str, part: &[Item], report: &mut dyn FnMut(Problem)) {
        self.local.iter().for_each(|invariant| new.check(invariant, account, part.into(), report));
        let header = new.decode(account, part[0]).map(|it| ("header", it));
        let entries = ("entries", Value::Entries(&new.schema.entry, Items::Listed(&part[1..])));
        let names = Vec::from_iter(header.into_iter().chain([entries]));
        self.summed.retain_mut(|(invariant, totals)| {
            let added = totals.iter_mut().try_for_each(|(share, sum)| {
                *sum = sum.plus(&share.evaluate(&Scope::new(&names)).ok()?)?;
                Some(())
            });
            self.unchecked.extend(added.is_none().then(|| invariant.field.clone()));
            added.is_some()
        });
    }

    /// Judges the header, once every entry has been added.
    pub fn finish(&self, new: &Description, account: &str, header: Item, report: &mut dyn FnMut(Problem)) {
        for (invariant, totals) in &self.summed {
            let totals = Value::List(totals.iter().map(|(_, sum)| sum.value()).collect());
            new.check_given(invariant, account, Items::Listed(&[header]), &[(TOTALS, totals)], report);
        }
        for field in &self.unchecked {
            let reason =
                format!("the account is too large for the invariant of `{field}`, which `rehearse` checks");
            report(Problem::new(UNCHECKED, reason));
        }
    }
}

impl Sum {
    fn plus(&self, share: &Value) -> Option<Self> {
        let sums = match (self, share) {
            (Self::Number(sum), Value::Number(share)) => return sum.checked_add(*share).map(Self::Number),
            (Self::List(sums), Value::List(shares)) => {
                sums.iter().zip(shares.iter()).map(|(sum, share)| sum.plus(share)).collect()
            }
            (zero, Value::List(shares)) => shares.iter().map(|share| zero.plus(share)).collect(),
            _ => None,
        };
        sums.map(Self::List)
    }

    fn value(&self) -> Value<'_> {
        match self {
            Self::Number(sum) => Value::Number(*sum),
            Self::List(sums) => Value::List(sums.iter().map(Self::value).collect()),
        }
    }
}
