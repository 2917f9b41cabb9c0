//! The stored form of each type that a record may hold.

use crate::{Integer, PublicKey, Text};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{boxed::Box, format, string::String, vec::Vec};

/// A type whose stored bytes the tools can read by field. Derive it beside Borsh's two traits.
///
/// A type with a hand-written Borsh form gives the shape of a type that is stored alike, as in `u64::shape()`.
/// No stored type may contain itself.
#[diagnostic::on_unimplemented(note = "add `#[derive(stepwise_sdk::Stored)]` to `{Self}`")]
pub trait Stored {
    /// How it is stored.
    fn shape() -> Shape;
}

/// The JSON of a `stepwise_schema::Shape`.
pub struct Shape(pub String);

impl Shape {
    /// A struct.
    pub fn fields(fields: &[(&str, Self)]) -> Self {
        let fields =
            Vec::from_iter(fields.iter().map(|(name, Self(shape))| format!(r#"["{name}",{shape}]"#)));
        Self(format!(r#"{{"struct":[{}]}}"#, fields.join(",")))
    }

    /// An enum.
    pub fn variants(variants: &[(u8, &str, Self)]) -> Self {
        let variants = variants.iter().map(|(tag, name, Self(shape))| format!(r#"[{tag},"{name}",{shape}]"#));
        Self(format!(r#"{{"enum":[{}]}}"#, Vec::from_iter(variants).join(",")))
    }
}

macro_rules! stored {
    ($([$($parameter:tt)*] $type:ty => $shape:expr,)*) => {$(
        impl<$($parameter)*> Stored for $type {
            fn shape() -> Shape {
                $shape
            }
        }
    )*};
}

macro_rules! numbers {
    ($sort:literal: $($type:ty),*) => {
        stored!($([] $type => Shape(format!(r#"{{"{}":{}}}"#, $sort, size_of::<$type>())),)*);
    };
}

numbers!("unsigned": u8, u16, u32, u64, u128);
numbers!("signed": i8, i16, i32, i64, i128);

stored! {
    [] bool => Shape(r#""bool""#.into()),
    [] Integer => Shape(r#""integer""#.into()),
    [] usize => u64::shape(),
    [] PublicKey => <[u8; 32]>::shape(),
    [] Text => Vec::<u8>::shape(),
    [] String => Vec::<u8>::shape(),
    [T: Stored] Box<T> => T::shape(),
    [T: Stored] Option<T> => Shape::variants(&[(0, "None", <()>::shape()), (1, "Some", T::shape())]),
    [T: Stored, const N: usize] [T; N] => Shape(format!(r#"{{"list":[{N},{}]}}"#, T::shape().0)),
    [T: Stored] Vec<T> => Shape(format!(r#"{{"list":[null,{}]}}"#, T::shape().0)),
    [T: Stored] VecDeque<T> => Vec::<T>::shape(),
    [T: Stored] BTreeSet<T> => Vec::<T>::shape(),
    [K: Stored, V: Stored] BTreeMap<K, V> => Vec::<(K, V)>::shape(),
    [] () => Shape::fields(&[]),
    [A: Stored, B: Stored] (A, B) => Shape::fields(&[("0", A::shape()), ("1", B::shape())]),
    [A: Stored, B: Stored, C: Stored] (A, B, C) => Shape::fields(&[("0", A::shape()), ("1", B::shape()), ("2", C::shape())]),
}
