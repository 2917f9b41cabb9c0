//! Gives an expression's terms their types, and compiles them.

use super::program::{At, Bytes, List, Number, SLOTS};
use super::stored::{Record, Skip, Width};
use crate::expression::{Scope, Term};
use crate::{Shape, Value};

/// A stored value, with its type.
#[derive(Clone)]
pub struct Place<'s> {
    pub at: At,
    pub shape: &'s Shape,
}

impl<'s> Place<'s> {
    pub fn field(self, name: &str) -> Option<Self> {
        let Shape::Struct(fields) = self.shape else { return self.content()?.field(name) };
        let index = fields.iter().position(|field| field.0 == name)?;
        let before = fields[..index].iter().fold(self.at.before, |skip, field| skip.then(&field.1));
        Some(Self { at: At { before, ..self.at }, shape: &fields[index].1 })
    }

    /// The test for a variant, and its content.
    pub fn variant(&self, name: &str) -> Option<(Number, Self)> {
        let Shape::Enum(variants) = self.shape else { return None };
        let (tag, _, shape) = variants.iter().find(|variant| variant.1 == name)?;
        let tags = [Number::Stored(self.at.clone(), Width::Unsigned(1)), Number::Constant((*tag).into())];
        let at = At { before: self.at.before.clone().then_tag(*tag), ..self.at };
        Some((Number::Of(ordering("==")?, tags.into()), Self { at, shape }))
    }

    /// That of the first variant which has any, as in an option.
    fn content(&self) -> Option<Self> {
        let Shape::Enum(variants) = self.shape else { return None };
        Some(self.variant(&variants.iter().find(|variant| !variant.2.is_unit())?.1)?.1)
    }

    pub fn typed(self) -> Typed<'s> {
        match (self.shape, Width::of(self.shape)) {
            (_, Some(width)) => Typed::Number(Number::Stored(self.at, width)),
            (Shape::Bool, _) => Typed::Truth(Number::Stored(self.at, Width::Unsigned(1))),
            (Shape::List(length, _), _) if self.shape.is_bytes() => {
                Typed::Bytes(Bytes::Stored(self.at, *length))
            }
            (Shape::List(length, element), _) => {
                Typed::List(List::Stored(self.at, *length, Skip::of(element)), element)
            }
            _ => Typed::Other,
        }
    }
}

/// A compiled term.
pub enum Typed<'s> {
    Truth(Number),
    Number(Number),
    Bytes(Bytes),
    /// With the type of its elements.
    List(List, &'s Shape),
    Other,
}

#[derive(Clone, Copy)]
enum Meaning<'s> {
    Record(usize, &'s Shape),
    Bytes(usize),
    Entries(&'s Shape),
    /// An element's position, which is left to the interpreter.
    Position,
}

/// The names that a term may use, the innermost last.
#[derive(Clone, Default)]
pub struct Names<'s> {
    meanings: Vec<(&'s str, Meaning<'s>)>,
    closures: usize,
}

impl<'s> Names<'s> {
    pub fn record(self, name: &'s str, slot: usize, shape: &'s Shape) -> Self {
        self.with(name, Meaning::Record(slot, shape))
    }

    pub fn bytes(self, name: &'s str, slot: usize) -> Self {
        self.with(name, Meaning::Bytes(slot))
    }

    pub fn entries(self, name: &'s str, shape: &'s Shape) -> Self {
        self.with(name, Meaning::Entries(shape))
    }

    fn with(mut self, name: &'s str, meaning: Meaning<'s>) -> Self {
        self.meanings.push((name, meaning));
        self
    }

    /// The names within one more closure, and the first of its two slots.
    pub fn inner(&self) -> Option<(Self, usize)> {
        let slot = Some(super::ID + 1 + 2 * self.closures).filter(|slot| slot + 1 < SLOTS)?;
        Some((Self { closures: self.closures + 1, ..self.clone() }, slot))
    }

    fn meaning(&self, name: &str) -> Option<Meaning<'s>> {
        self.meanings.iter().rfind(|it| it.0 == name).map(|it| it.1)
    }

    pub fn place_of(&self, name: &str) -> Option<Place<'s>> {
        let Meaning::Record(slot, shape) = self.meaning(name)? else { return None };
        Some(Place { at: At { slot, before: Skip::default() }, shape })
    }

    pub fn place(&self, term: &Term) -> Option<Place<'s>> {
        match term {
            Term::Name(name) => self.place_of(name),
            Term::Field(outer, name) => self.place(outer)?.field(name),
            Term::Apply(name, only) if name == "unwrap" && only.len() == 1 => self.place(&only[0])?.content(),
            _ => None,
        }
    }

    pub fn truth(&self, term: &'s Term) -> Option<Number> {
        if let Typed::Truth(it) = self.typed(term)? { Some(it) } else { None }
    }

    pub fn number(&self, term: &'s Term) -> Option<Number> {
        if let Typed::Number(it) = self.typed(term)? { Some(it) } else { None }
    }

    pub fn text(&self, term: &'s Term) -> Option<Bytes> {
        if let Typed::Bytes(it) = self.typed(term)? { Some(it) } else { None }
    }

    pub fn typed(&self, term: &'s Term) -> Option<Typed<'s>> {
        if let Some(known) = self.place(term).map(Place::typed).or_else(|| constant(term)) {
            return Some(known);
        }
        Some(match term {
            Term::Name(name) => match self.meaning(name)? {
                Meaning::Bytes(slot) => Typed::Bytes(Bytes::Slot(slot)),
                Meaning::Entries(shape) => Typed::List(List::Entries(Record::of(shape)?), shape),
                Meaning::Record(..) | Meaning::Position => return None,
            },
            Term::If(parts) => match (self.truth(&parts[0])?, self.typed(&parts[1])?, self.typed(&parts[2])?)
            {
                (test, Typed::Truth(a), Typed::Truth(b)) => Typed::Truth(Number::If([test, a, b].into())),
                (test, Typed::Number(a), Typed::Number(b)) => Typed::Number(Number::If([test, a, b].into())),
                (test, Typed::Bytes(a), Typed::Bytes(b)) => Typed::Bytes(Bytes::If((test, [a, b]).into())),
                _ => return None,
            },
            Term::Apply(name, operands) => match &operands[..] {
                [only] => unary(name, self.typed(only)?)?,
                [value, Term::Variant(wanted, content)] if name == "is" && content.is_unit() => {
                    Typed::Truth(self.place(value)?.variant(wanted)?.0)
                }
                [one, other] => binary(name, self.typed(one)?, self.typed(other)?)?,
                _ => return None,
            },
            Term::Each { method, list, parameters, body } => self.each(method, list, parameters, body)?,
            _ => return None,
        })
    }

    /// All are sums, since the interpreter too works the closure out for every element.
    fn each(&self, method: &str, list: &'s Term, names: &'s [String], body: &'s Term) -> Option<Typed<'s>> {
        let (Typed::List(list, element), (inner, slot)) = (self.typed(list)?, self.inner()?) else {
            return None;
        };
        let second =
            if matches!(list, List::Entries(_)) { Meaning::Bytes(slot + 1) } else { Meaning::Position };
        let given = names.iter().zip([Meaning::Record(slot, element), second]);
        let inner = given.rev().fold(inner, |inner, (name, meaning)| inner.with(name, meaning));
        let sum = |body: Number| Number::Sum(list, slot, body.into());
        Some(match method {
            "sum" => Typed::Number(sum(inner.number(body)?)),
            "count" => Typed::Number(sum(inner.truth(body)?)),
            "all" => Typed::Truth(is_zero(sum(is_zero(inner.truth(body)?)))),
            "any" => Typed::Truth(is_zero(is_zero(sum(inner.truth(body)?)))),
            _ => return None,
        })
    }
}

/// The interpreter works out what has only literals and functions.
fn constant<'s>(term: &Term) -> Option<Typed<'s>> {
    fn is_constant(term: &Term) -> bool {
        matches!(term, Term::Bool(_) | Term::Number(_) | Term::Text(_))
            || matches!(term, Term::Apply(_, operands) if operands.iter().all(is_constant))
    }
    Some(match is_constant(term).then(|| term.evaluate(&Scope::default()))?.ok()? {
        Value::Bool(value) => Typed::Truth(Number::Constant(value.into())),
        Value::Number(value) => Typed::Number(Number::Constant(value.try_into().ok()?)),
        Value::Bytes(value) => Typed::Bytes(Bytes::Constant(value.into())),
        _ => return None,
    })
}

fn is_zero(number: Number) -> Number {
    Number::Of(|it, zero| Some((it == zero).into()), [number, Number::Constant(0)].into())
}

fn unary<'s>(name: &str, only: Typed<'s>) -> Option<Typed<'s>> {
    let of_bytes = |apply, bytes| Number::OfBytes(apply, [bytes, Bytes::Constant(Vec::new())].into());
    Some(match (name, only) {
        ("!", Typed::Truth(it)) => Typed::Truth(is_zero(it)),
        ("-", it) => binary(name, Typed::Number(Number::Constant(0)), it)?,
        ("len", Typed::List(list, _)) => Typed::Number(Number::Length(list)),
        ("len", Typed::Bytes(it)) => Typed::Number(of_bytes(|it, _| Some(it.len() as i128), it)),
        ("is_empty", it) => binary("==", unary("len", it)?, Typed::Number(Number::Constant(0)))?,
        ("trim", Typed::Bytes(it)) => Typed::Bytes(Bytes::Trimmed(it.into())),
        ("be_number", Typed::Bytes(it)) => Typed::Number(of_bytes(
            |it, _| (it.len() < 16).then(|| it.iter().fold(0, |high, byte| high << 8 | i128::from(*byte))),
            it,
        )),
        _ => return None,
    })
}

fn binary<'s>(name: &str, one: Typed<'s>, other: Typed<'s>) -> Option<Typed<'s>> {
    Some(match (name, one, other) {
        ("==" | "!=", Typed::Truth(a), Typed::Truth(b)) => {
            Typed::Truth(Number::Of(ordering(name)?, [a, b].into()))
        }
        ("be_bytes", Typed::Number(a), Typed::Number(b)) => Typed::Bytes(Bytes::BigEndian([a, b].into())),
        (_, Typed::Number(a), Typed::Number(b)) => match ordering(name) {
            Some(test) => Typed::Truth(Number::Of(test, [a, b].into())),
            None => Typed::Number(Number::Of(arithmetic(name)?, [a, b].into())),
        },
        ("+", Typed::Bytes(a), Typed::Bytes(b)) => Typed::Bytes(Bytes::Joined([a, b].into())),
        (_, Typed::Bytes(a), Typed::Bytes(b)) => {
            let test: fn(&[u8], &[u8]) -> _ = match name {
                "==" => |a, b| Some((a == b).into()),
                "!=" => |a, b| Some((a != b).into()),
                "starts_with" => |a, b| Some(a.starts_with(b).into()),
                _ => return None,
            };
            Typed::Truth(Number::OfBytes(test, [a, b].into()))
        }
        ("[]", Typed::Bytes(a), Typed::Number(b)) => Typed::Number(Number::Byte((a, b).into())),
        ("skip", Typed::Bytes(a), Typed::Number(b)) => Typed::Bytes(Bytes::Skipped((a, b).into())),
        ("pad", Typed::Bytes(a), Typed::Number(b)) => Typed::Bytes(Bytes::Padded((a, b).into())),
        _ => return None,
    })
}

fn ordering(name: &str) -> Option<fn(i128, i128) -> Option<i128>> {
    Some(match name {
        "==" => |a, b| Some((a == b).into()),
        "!=" => |a, b| Some((a != b).into()),
        "<" => |a, b| Some((a < b).into()),
        "<=" => |a, b| Some((a <= b).into()),
        ">" => |a, b| Some((a > b).into()),
        ">=" => |a, b| Some((a >= b).into()),
        _ => return None,
    })
}

fn arithmetic(name: &str) -> Option<fn(i128, i128) -> Option<i128>> {
    Some(match name {
        "+" => i128::checked_add,
        "-" => i128::checked_sub,
        "*" => i128::checked_mul,
        "/" => i128::checked_div,
        "%" => i128::checked_rem,
        "min" => |a, b| Some(a.min(b)),
        "max" => |a, b| Some(a.max(b)),
        _ => return None,
    })
}
