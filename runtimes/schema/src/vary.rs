//! Ledgers that differ from an example's in one value.
//!
//! They show whether an invariant notices a wrong value, and what an upgrade does to values that no example or
//! snapshot happens to have.

use crate::pots::POTS;
use crate::{Records, Root, Schema, Shape};
use std::collections::BTreeSet;

/// A ledger with one value changed.
pub(crate) struct Variation {
    /// The path of the changed field.
    pub path: String,
    pub account: String,
    pub records: Records,
}

/// A few variations for each value in each record.
pub(crate) fn variations(schema: &Schema, records: &Records) -> Vec<Variation> {
    replaced(schema, records, others)
}

/// The variations in which a number is at a threshold, or next to one.
pub(crate) fn at_thresholds(
    schema: &Schema,
    records: &Records,
    thresholds: &BTreeSet<u128>,
) -> Vec<Variation> {
    let numbers =
        BTreeSet::from_iter(thresholds.iter().flat_map(|it| it.saturating_sub(1)..=it.saturating_add(1)));
    replaced(schema, records, |shape, _| numbers.iter().filter_map(|it| as_stored(shape, *it)).collect())
}

/// A number's bytes, if the type can hold it.
fn as_stored(shape: &Shape, number: u128) -> Option<Vec<u8>> {
    let bits = (u128::BITS - number.leading_zeros()) as usize;
    match shape {
        Shape::Unsigned(bytes) | Shape::Signed(bytes) => {
            let (bytes, sign) = (*bytes as usize, usize::from(matches!(shape, Shape::Signed(_))));
            Some(number.to_le_bytes().get(..bytes).filter(|_| bits + sign <= 8 * bytes)?.to_vec())
        }
        Shape::Integer => {
            let group = |at: usize| (number >> at) as u8 & 0x7f | u8::from(at + 7 < bits) << 7;
            Some((0..bits.max(1)).step_by(7).map(group).collect())
        }
        _ => None,
    }
}

fn replaced(
    schema: &Schema,
    records: &Records,
    others: impl Fn(&Shape, &[u8]) -> Vec<Vec<u8>>,
) -> Vec<Variation> {
    let mut variations = Vec::new();
    for (place @ (account, key), body) in records.iter().filter(|((id, _), _)| id != POTS) {
        let Some(root) = Root::of(account, (!key.is_empty()).then_some(key)) else { continue };
        let shape = schema.shape(root);
        let (parts, mut spans) = (shape.walk(root.name()), Vec::new());
        if shape.decode_with(body, &mut |part, span| spans.push((part, span))).is_err() {
            continue;
        }
        for (part, span) in spans {
            let (path, _) =
                parts.iter().find(|it| std::ptr::eq(it.1, part)).expect("the walk has every part");
            for other in others(part, &body[span.clone()]) {
                let mut records = records.clone();
                records.insert(place.clone(), [&body[..span.start], &other, &body[span.end..]].concat());
                variations.push(Variation { path: path.clone(), account: account.clone(), records });
            }
        }
    }
    variations
}

/// Other values of a type, as stored: a near one, a far one and the least.
fn others(shape: &Shape, stored: &[u8]) -> Vec<Vec<u8>> {
    let near = |at: usize| {
        let mut near = stored.to_vec();
        near.get_mut(at).into_iter().for_each(|byte| *byte ^= 1);
        near
    };
    let mut others = match shape {
        Shape::Bool => vec![near(0)],
        Shape::Unsigned(_) | Shape::Signed(_) => {
            vec![near(0), vec![0xa5; stored.len()], vec![0; stored.len()]]
        }
        Shape::Integer => vec![near(0), [&[0xa5; 9][..], &[0x25]].concat(), vec![0]],
        Shape::List(Some(_), _) if shape.is_bytes() => vec![near(0)],
        Shape::List(None, _) if shape.is_bytes() => {
            vec![near(4), [&300u32.to_le_bytes()[..], &"Aé z".repeat(60).into_bytes()].concat(), vec![0; 4]]
        }
        Shape::List(None, element) => {
            // A pair shows whether repeated elements stay, and whether the order does. But a list of structs is
            // often a sorted map, in which no call could store such a pair.
            let (other, two) = (made_up(element), &2u32.to_le_bytes()[..]);
            let only =
                stored.strip_prefix(&1u32.to_le_bytes()).filter(|_| !matches!(**element, Shape::Struct(_)));
            let pairs =
                only.into_iter().flat_map(|own| [[two, own, own], [two, own, &other], [two, &other, own]]);
            [made_up(shape), vec![0; 4]].into_iter().chain(pairs.map(|pair| pair.concat())).collect()
        }
        Shape::Enum(variants) => {
            variants.iter().map(|(tag, _, it)| [vec![*tag], made_up(it)].concat()).collect()
        }
        Shape::List(Some(_), _) | Shape::Struct(_) => Vec::new(),
    };
    others.sort();
    others.dedup();
    others.retain(|other| other != stored);
    others
}

/// Some stored value of a type, with no part zero or empty.
fn made_up(shape: &Shape) -> Vec<u8> {
    match shape {
        Shape::Bool | Shape::Integer => vec![1],
        Shape::Unsigned(bytes) | Shape::Signed(bytes) => {
            (0..*bytes).map(|index| u8::from(index == 0)).collect()
        }
        Shape::List(length, element) => {
            let element = if shape.is_bytes() { vec![b'A'] } else { made_up(element) };
            match length {
                Some(length) => element
                    .repeat((*length as usize).min(stepwise_abi::MAX_BODY_BYTES / element.len().max(1))),
                None => [&1u32.to_le_bytes()[..], &element].concat(),
            }
        }
        Shape::Struct(fields) => fields.iter().flat_map(|(_, field)| made_up(field)).collect(),
        Shape::Enum(variants) => {
            variants.last().map(|(tag, _, it)| [vec![*tag], made_up(it)].concat()).unwrap_or_default()
        }
    }
}
