//! What an expression gives.

use super::{Expression, Term};
use crate::{Value, value::trimmed};
use ethnum::I256;
use stepwise_abi::MAX_BODY_BYTES;

pub(super) const FUNCTIONS: [&str; 20] = [
    "all",
    "any",
    "be_bytes",
    "be_number",
    "count",
    "filter",
    "hex",
    "is",
    "is_empty",
    "len",
    "map",
    "max",
    "member",
    "min",
    "pad",
    "skip",
    "starts_with",
    "sum",
    "trim",
    "unwrap",
];

/// The values of the names that an expression may use.
#[derive(Clone, Copy, Default)]
pub(crate) struct Scope<'s, 'a> {
    names: &'s [(&'a str, Value<'a>)],
    outer: Option<&'s Scope<'s, 'a>>,
}

impl<'s, 'a> Scope<'s, 'a> {
    pub fn new(names: &'s [(&'a str, Value<'a>)]) -> Self {
        Self { names, outer: None }
    }

    pub fn with(&'s self, names: &'s [(&'a str, Value<'a>)]) -> Self {
        Self { names, outer: Some(self) }
    }

    fn get(&self, name: &str) -> Option<&Value<'a>> {
        self.names.iter().find(|it| it.0 == name).map(|it| &it.1).or_else(|| self.outer?.get(name))
    }
}

/// The key of a member in an example: its name, padded with zero bytes.
pub(crate) fn member_key(name: &[u8]) -> [u8; 32] {
    std::array::from_fn(|index| name.get(index).copied().unwrap_or(0))
}

impl Expression {
    pub fn evaluate<'a>(&'a self, scope: &Scope<'_, 'a>) -> Result<Value<'a>, String> {
        self.term.evaluate(scope).map_err(|why| format!("`{}` cannot be worked out: {why}", self.text))
    }

    /// Whether all that it reads of `name` is the same in two scopes.
    pub fn reads_alike<'a>(&'a self, name: &str, [one, other]: [&Scope<'_, 'a>; 2]) -> bool {
        let is_alike = |term: &Term| term.place(one).is_some_and(|it| Some(it) == term.place(other));
        self.term.outermost(&|term| term.is_in(name).then(|| is_alike(term))).into_iter().all(|it| it)
    }

    pub fn holds<'a>(&'a self, scope: &Scope<'_, 'a>) -> Result<bool, String> {
        truth(&self.evaluate(scope)?).map_err(|why| format!("in `{}`, {why}", self.text))
    }
}

impl Term {
    /// Whether it is only `name` and some fields.
    fn is_in(&self, name: &str) -> bool {
        match self {
            Self::Field(outer, _) => outer.is_in(name),
            other => matches!(other, Self::Name(found) if found == name),
        }
    }

    /// The value of a name or of one of its fields, with no copy of what lies around it.
    fn place<'s, 'a>(&self, scope: &'s Scope<'_, 'a>) -> Option<&'s Value<'a>> {
        match self {
            Self::Name(name) => scope.get(name),
            Self::Field(outer, name) => outer.place(scope)?.field(name),
            _ => None,
        }
    }

    pub fn evaluate<'a>(&'a self, scope: &Scope<'_, 'a>) -> Result<Value<'a>, String> {
        if let Some(value) = self.place(scope) {
            return Ok(value.clone());
        }
        let all =
            |terms: &'a [Term]| terms.iter().map(|term| term.evaluate(scope)).collect::<Result<Vec<_>, _>>();
        Ok(match self {
            Self::Bool(value) => Value::Bool(*value),
            Self::Number(value) => Value::Number(*value),
            Self::Text(text) => Value::Bytes(text.as_bytes().into()),
            Self::Name(name) => scope.get(name).ok_or_else(|| format!("there is no `{name}` here"))?.clone(),
            Self::Field(outer, name) => {
                let outer = outer.evaluate(scope)?;
                outer.field(name).ok_or_else(|| format!("{outer} has no field `{name}`"))?.clone()
            }
            Self::List(elements) => Value::List(all(elements)?.into()),
            Self::Struct(fields) => {
                let fields =
                    fields.iter().map(|(name, it)| it.evaluate(scope).map(|value| (name.as_str(), value)));
                Value::Struct(fields.collect::<Result<_, _>>()?)
            }
            Self::Variant(name, content) => Value::Variant(name, content.evaluate(scope)?.into()),
            Self::If(parts) => {
                parts[if truth(&parts[0].evaluate(scope)?)? { 1 } else { 2 }].evaluate(scope)?
            }
            Self::Apply(name, operands) => {
                let operands: &[_] = match &operands[..] {
                    [one] => &[one.evaluate(scope)?],
                    [one, other] => &[one.evaluate(scope)?, other.evaluate(scope)?],
                    _ => &all(operands)?,
                };
                apply(name, operands).ok_or_else(|| {
                    format!(
                        "`{name}` fails on {}",
                        Vec::from_iter(operands.iter().map(Value::to_string)).join(" and ")
                    )
                })?
            }
            Self::Each { method, list, parameters, body } => {
                let name = |index: usize| parameters.get(index).map_or("", String::as_str);
                each(method, &list.evaluate(scope)?, |element, key| {
                    body.evaluate(&scope.with(&[(name(0), element), (name(1), key)]))
                })?
            }
        })
    }
}

fn truth(value: &Value) -> Result<bool, String> {
    match value {
        Value::Bool(value) => Ok(*value),
        other => Err(format!("{other} is neither true nor false")),
    }
}

fn count<'a>(count: usize) -> Value<'a> {
    Value::Number((count as u64).into())
}

fn length(value: &Value) -> Option<usize> {
    match value {
        Value::Bytes(bytes) => Some(bytes.len()),
        Value::List(elements) => Some(elements.len()),
        Value::Entries(_, items) => Some(items.len()),
        _ => None,
    }
}

/// An element with its position, or an entry with its key.
fn element<'a>(list: &Value<'a>, index: usize) -> Option<(Value<'a>, Value<'a>)> {
    match list {
        Value::Bytes(bytes) => Some((Value::Number((*bytes.get(index)?).into()), count(index))),
        Value::List(elements) => Some((elements.get(index)?.clone(), count(index))),
        Value::Entries(shape, items) => {
            items.decoded(index, shape).map(|(entry, key)| (entry, Value::Bytes(key)))
        }
        _ => None,
    }
}

fn each<'a>(
    method: &str,
    list: &Value<'a>,
    closure: impl Fn(Value<'a>, Value<'a>) -> Result<Value<'a>, String>,
) -> Result<Value<'a>, String> {
    let length = length(list).ok_or_else(|| format!("{list} is no list"))?;
    let (mut sum, mut matches, mut kept) = (I256::ZERO, 0, Vec::new());
    for index in 0..length {
        let (element, key) = element(list, index).ok_or("an entry does not match the module's schema")?;
        match (method, closure(element.clone(), key)?) {
            ("sum", Value::Number(number)) => sum = sum.checked_add(number).ok_or("the sum is too large")?,
            ("sum", other) => return Err(format!("{other} is no number")),
            ("map", result) => kept.push(result),
            ("filter", result) => kept.extend(truth(&result)?.then_some(element)),
            (_, result) => matches += usize::from(truth(&result)?),
        }
    }
    Ok(match method {
        "sum" => Value::Number(sum),
        "map" | "filter" => Value::List(kept.into()),
        "count" => count(matches),
        "all" => Value::Bool(matches == length),
        "any" => Value::Bool(matches > 0),
        _ => return Err(format!("`{method}` takes no closure")),
    })
}

fn apply<'a>(name: &str, operands: &[Value<'a>]) -> Option<Value<'a>> {
    use Value::{Bool, Bytes, Number, Variant};
    let size = |number: &I256| usize::try_from(*number).ok();
    let bytes = |bytes: &[u8]| Bytes(bytes.to_vec().into());
    Some(match (name, operands) {
        // Values of two types are never equal, so comparing them is a mistake.
        ("==" | "!=", [one, other]) if std::mem::discriminant(one) == std::mem::discriminant(other) => {
            Bool((one == other) == (name == "=="))
        }
        ("<", [Number(one), Number(other)]) => Bool(one < other),
        ("<=", [Number(one), Number(other)]) => Bool(one <= other),
        (">", [Number(one), Number(other)]) => Bool(one > other),
        (">=", [Number(one), Number(other)]) => Bool(one >= other),
        ("!", [Bool(value)]) => Bool(!value),
        ("-", [Number(value)]) => Number(value.checked_neg()?),
        ("+", [Number(one), Number(other)]) => Number(one.checked_add(*other)?),
        ("-", [Number(one), Number(other)]) => Number(one.checked_sub(*other)?),
        ("*", [Number(one), Number(other)]) => Number(one.checked_mul(*other)?),
        ("/", [Number(one), Number(other)]) => Number(one.checked_div(*other)?),
        ("%", [Number(one), Number(other)]) => Number(one.checked_rem(*other)?),
        ("min", [Number(one), Number(other)]) => Number(*one.min(other)),
        ("max", [Number(one), Number(other)]) => Number(*one.max(other)),
        ("[]", [list, Number(index)]) => element(list, size(index)?)?.0,
        ("len", [list]) => count(length(list)?),
        ("is_empty", [list]) => Bool(length(list)? == 0),
        ("is", [Variant(name, _), Variant(wanted, _)]) => Bool(name == wanted),
        ("unwrap", [Variant(_, content)]) => (**content).clone(),
        ("+", [Bytes(one), Bytes(other)]) => Bytes([&**one, other].concat().into()),
        ("starts_with", [Bytes(whole), Bytes(start)]) => Bool(whole.starts_with(start)),
        ("trim", [Bytes(padded)]) => bytes(trimmed(padded)),
        ("skip", [Bytes(whole), Number(length)]) => bytes(whole.get(size(length)?..)?),
        ("pad", [Bytes(start), Number(length)]) => {
            let length = size(length).filter(|length| *length <= MAX_BODY_BYTES)?;
            let mut padded = Vec::with_capacity(length);
            padded.extend_from_slice(start);
            padded.resize(length, 0);
            Bytes(padded.into())
        }
        ("be_bytes", [Number(value), Number(length)]) => {
            bytes(&value.to_be_bytes()[32usize.checked_sub(size(length)?)?..])
        }
        ("be_number", [Bytes(digits)]) if digits.len() < 32 => {
            Number(digits.iter().fold(I256::ZERO, |high, byte| high << 8 | I256::from(*byte)))
        }
        ("hex", [Bytes(digits)]) => Bytes(hex::decode(digits).ok()?.into()),
        ("member", [Bytes(name)]) => bytes(&member_key(name)),
        _ => return None,
    })
}
