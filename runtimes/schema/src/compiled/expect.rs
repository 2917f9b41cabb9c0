//! A record's [`Plan`], as one pass over the new bytes.

use super::program::{At, Bytes, Frame, List, Number};
use super::stored::{Skip, Width, count, text};
use super::terms::{Names, Place, Typed};
use crate::Shape;
use crate::expression::Term;
use crate::plan::{Plan, Rule};

/// What the next bytes of a new record must be.
#[derive(Debug)]
pub enum Expect {
    /// Any value of this type.
    Any(Skip),
    /// The bytes of an old value, which has the same type.
    Copy(At, Skip),
    /// A variant's tag, or a list's length.
    Exactly(Vec<u8>),
    Number(Width, Number),
    Bytes(Option<u32>, Bytes),
    All(Vec<Expect>),
    If(Number, Box<[Expect; 2]>),
    /// A list with one element for each of an old one's, which comes in the slot.
    Elements {
        old: List,
        slot: usize,
        length: Option<u32>,
        each: Box<Expect>,
    },
    /// It is left to the interpreter.
    Unknown,
}

impl Expect {
    pub fn of<'s>(plan: &'s Plan, names: &Names<'s>, old: Option<Place<'s>>, new: &'s Shape) -> Self {
        Self::planned(plan, names, old, new).unwrap_or(Self::Unknown)
    }

    fn planned<'s>(
        plan: &'s Plan,
        names: &Names<'s>,
        old: Option<Place<'s>>,
        new: &'s Shape,
    ) -> Option<Self> {
        Some(match (&plan.rule, new) {
            (Rule::Invariant, _) => Self::Any(Skip::of(new)),
            (Rule::Equal(value), _) => Self::declared(&value.term, names, new),
            (Rule::Keep, _) => Self::stored(old?, new)?,
            _ if keeps_all(plan) && old.as_ref().is_some_and(|it| it.shape == new) => {
                Self::stored(old?, new)?
            }
            (Rule::Fields(plans), Shape::Struct(fields)) if plans.len() == fields.len() => {
                let field = |((name, plan), (_, shape)): (&'s (String, Plan), &'s (String, Shape))| {
                    Self::of(plan, names, old.clone().and_then(|old| old.field(name)), shape)
                };
                Self::All(plans.iter().zip(fields).map(field).collect())
            }
            (Rule::Elements(plan), Shape::List(length, element)) => {
                let (Typed::List(old, was), (inner, slot)) = (old?.typed(), names.inner()?) else {
                    return None;
                };
                let inner = inner.record("element", slot, was);
                let each = Self::of(plan, &inner, inner.place_of("element"), element).into();
                Self::Elements { old, slot, length: *length, each }
            }
            (Rule::Variants(plans), Shape::Enum(variants)) => {
                plans.iter().try_fold(Self::Unknown, |otherwise, (name, plan)| {
                    let ((test, was), (tag, _, is)) =
                        (old.as_ref()?.variant(name)?, variants.iter().find(|it| it.1 == *name)?);
                    let own =
                        Self::All(vec![Self::Exactly(vec![*tag]), Self::of(plan, names, Some(was), is)]);
                    Some(Self::If(test, [own, otherwise].into()))
                })?
            }
            _ => return None,
        })
    }

    fn declared<'s>(term: &'s Term, names: &Names<'s>, new: &'s Shape) -> Self {
        let part = |term, shape| Self::declared(term, names, shape);
        let compiled = || match (term, new) {
            (Term::If(parts), _) => {
                Some(Self::If(names.truth(&parts[0])?, [part(&parts[1], new), part(&parts[2], new)].into()))
            }
            (Term::Struct(given), Shape::Struct(fields)) if given.len() == fields.len() => {
                let field =
                    |(name, shape): &'s (_, _)| Some(part(&given.iter().find(|it| it.0 == *name)?.1, shape));
                fields.iter().map(field).collect::<Option<_>>().map(Self::All)
            }
            (Term::Variant(name, content), Shape::Enum(variants)) => {
                let (tag, _, shape) = variants.iter().find(|it| it.1 == *name)?;
                Some(Self::All(vec![Self::Exactly(vec![*tag]), part(content, shape)]))
            }
            (Term::List(given), Shape::List(fixed, element)) if !new.is_bytes() => {
                let length = Some(given.len() as u32).filter(|it| fixed.is_none_or(|fixed| fixed == *it))?;
                let stored = fixed.is_none().then(|| Self::Exactly(length.to_le_bytes().into()));
                Some(Self::All(stored.into_iter().chain(given.iter().map(|it| part(it, element))).collect()))
            }
            _ => match names.place(term) {
                Some(old) => Self::stored(old, new),
                None => Self::value(names.typed(term)?, new),
            },
        };
        compiled().unwrap_or(Self::Unknown)
    }

    fn stored(old: Place, new: &Shape) -> Option<Self> {
        match (old.shape, new) {
            _ if old.shape == new => Some(Self::Copy(old.at, Skip::of(new))),
            (Shape::Struct(was), Shape::Struct(fields)) if was.len() == fields.len() => {
                let field = |(name, shape): &(String, _)| Self::stored(old.clone().field(name)?, shape);
                fields.iter().map(field).collect::<Option<_>>().map(Self::All)
            }
            _ => Self::value(old.typed(), new),
        }
    }

    fn value(value: Typed, new: &Shape) -> Option<Self> {
        match (value, new) {
            (Typed::Truth(value), Shape::Bool) => Some(Self::Number(Width::Unsigned(1), value)),
            (Typed::Number(value), _) => Some(Self::Number(Width::of(new)?, value)),
            (Typed::Bytes(value), Shape::List(length, _)) if new.is_bytes() => {
                Some(Self::Bytes(*length, value))
            }
            _ => None,
        }
    }

    /// Vouches for a whole record.
    #[inline]
    pub fn whole(&self, frame: &Frame, body: &[u8]) -> Option<()> {
        self.rest(frame, body)?.is_empty().then_some(())
    }

    /// What follows, if the bytes start as they must.
    fn rest<'b>(&self, frame: &Frame, bytes: &'b [u8]) -> Option<&'b [u8]> {
        match self {
            Self::Any(skip) => skip.over(bytes),
            Self::Copy(at, skip) => bytes.strip_prefix(skip.span(at.get(frame)?)?),
            Self::Exactly(start) => bytes.strip_prefix(&start[..]),
            Self::Number(width, value) => {
                width.read(bytes).and_then(|(is, rest)| (is == value.get(frame)?).then_some(rest))
            }
            Self::Bytes(length, value) => {
                text(*length, bytes).and_then(|(is, rest)| (*is == *value.get(frame)?).then_some(rest))
            }
            Self::All(parts) => parts.iter().try_fold(bytes, |rest, part| part.rest(frame, rest)),
            Self::If(test, parts) => parts[usize::from(test.get(frame)? == 0)].rest(frame, bytes),
            Self::Elements { old, slot, length, each } => {
                let (_, mut rest) = count(*length, bytes).filter(|it| Some(it.0) == old.len(frame))?;
                old.each(frame, *slot, |frame| each.rest(frame, rest).map(|it| rest = it))?;
                Some(rest)
            }
            Self::Unknown => None,
        }
    }
}

fn keeps_all(plan: &Plan) -> bool {
    match &plan.rule {
        Rule::Keep => true,
        Rule::Elements(plan) => keeps_all(plan),
        Rule::Fields(plans) | Rule::Variants(plans) => plans.iter().all(|(_, plan)| keeps_all(plan)),
        Rule::Equal(_) | Rule::Invariant | Rule::Unstated => false,
    }
}
