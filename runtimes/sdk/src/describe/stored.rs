//! The stored form of each type that a record may hold.

use crate::{Integer, PublicKey, Text};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{boxed::Box, format, string::String, vec::Vec};
use stepwise_abi::OwnerPlace;

/// A type whose stored bytes the tools can read by field. Derive it beside Borsh's two traits.
///
/// A type with a hand-written Borsh form gives the shape of a type that is stored alike, as in `u64::shape()`.
/// No stored type may contain itself.
#[diagnostic::on_unimplemented(note = "add `#[derive(stepwise_sdk::Stored)]` to `{Self}`")]
pub trait Stored {
    /// The bytes that it takes, if every value takes as many.
    #[doc(hidden)]
    const SIZE: Option<u32> = None;
    /// Where it has the key that `#[stored(owner)]` marks.
    #[doc(hidden)]
    const OWNER: Margins = Margins([None; 2]);

    /// How it is stored.
    fn shape() -> Shape;
}

/// The bytes before a key and those after it, each if their number is fixed.
#[derive(Clone, Copy)]
pub struct Margins([Option<u32>; 2]);

impl Margins {
    /// The same key in a larger value.
    pub const fn within(self, before: Option<u32>, after: Option<u32>) -> Self {
        Self([size_of_all(&[self.0[0], before]), size_of_all(&[self.0[1], after])])
    }

    /// How the host finds the key, if it can.
    pub const fn place(self) -> Option<OwnerPlace> {
        match self.0 {
            [Some(before), _] => Some(OwnerPlace::After(before)),
            [None, Some(after)] => Some(OwnerPlace::Before(after)),
            [None, None] => None,
        }
    }
}

/// The size of some values in a row.
pub const fn size_of_all(sizes: &[Option<u32>]) -> Option<u32> {
    match sizes {
        [] => Some(0),
        [first, rest @ ..] => match (*first, size_of_all(rest)) {
            (Some(first), Some(rest)) => first.checked_add(rest),
            _ => None,
        },
    }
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
    ($([$($parameter:tt)*] $type:ty => $shape:expr $(; $size:expr)?,)*) => {$(
        impl<$($parameter)*> Stored for $type {
            $(const SIZE: Option<u32> = $size;)?

            fn shape() -> Shape {
                $shape
            }
        }
    )*};
}

macro_rules! numbers {
    ($sort:literal: $($type:ty),*) => {
        stored!($([] $type => Shape(format!(r#"{{"{}":{}}}"#, $sort, size_of::<$type>())); Some(<$type>::BITS / 8),)*);
    };
}

numbers!("unsigned": u8, u16, u32, u64, u128);
numbers!("signed": i8, i16, i32, i64, i128);

impl Stored for PublicKey {
    const SIZE: Option<u32> = <[u8; 32]>::SIZE;
    const OWNER: Margins = Margins([Some(0); 2]);

    fn shape() -> Shape {
        <[u8; 32]>::shape()
    }
}

stored! {
    [] bool => Shape(r#""bool""#.into()); Some(1),
    [] Integer => Shape(r#""integer""#.into()),
    [] usize => u64::shape(); u64::SIZE,
    [] Text => Vec::<u8>::shape(),
    [] String => Vec::<u8>::shape(),
    [T: Stored] Box<T> => T::shape(); T::SIZE,
    [T: Stored] Option<T> => Shape::variants(&[(0, "None", <()>::shape()), (1, "Some", T::shape())]),
    [T: Stored, const N: usize] [T; N] => Shape(format!(r#"{{"list":[{N},{}]}}"#, T::shape().0));
        match T::SIZE { Some(size) => size.checked_mul(N as u32), None => None },
    [T: Stored] Vec<T> => Shape(format!(r#"{{"list":[null,{}]}}"#, T::shape().0)),
    [T: Stored] VecDeque<T> => Vec::<T>::shape(),
    [T: Stored] BTreeSet<T> => Vec::<T>::shape(),
    [K: Stored, V: Stored] BTreeMap<K, V> => Vec::<(K, V)>::shape(),
    [] () => Shape::fields(&[]); Some(0),
    [A: Stored, B: Stored] (A, B) => Shape::fields(&[("0", A::shape()), ("1", B::shape())]); size_of_all(&[A::SIZE, B::SIZE]),
    [A: Stored, B: Stored, C: Stored] (A, B, C) => Shape::fields(&[("0", A::shape()), ("1", B::shape()), ("2", C::shape())]);
        size_of_all(&[A::SIZE, B::SIZE, C::SIZE]),
}
