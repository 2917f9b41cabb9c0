//! Finds the JSON that a type reads, by watching what its `Deserialize` asks for.
//!
//! Each probe follows one path into the type and stops at its end. So no value has to be made up, which a type that
//! checks its input would refuse. That is why the tracers that build whole values do not serve here.

use crate::{Error, Result, json};
use alloc::{format, string::String, vec, vec::Vec};
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};

/// A request that contains requests is described to this depth.
const MAX_DEPTH: usize = 8;

/// The step from a list to its elements.
const ELEMENT: &str = "[]";

type Names = &'static [&'static str];

/// The members of a JSON object with the type at each path.
pub(super) fn describe<T: DeserializeOwned>() -> Result<Vec<String>> {
    let (mut members, mut pending) = (Vec::new(), vec![Vec::new()]);
    while let Some(path) = pending.pop() {
        let mut found = Found::default();
        let _ = T::deserialize(Probe { path: &path, found: &mut found });
        // A type that refuses a field or a name never asks for its value.
        let Some(sort) = found.sort else { continue };
        if !path.is_empty() {
            let name = json::to_string(&path.join(".").replace(".[]", ELEMENT))?;
            members.push(format!(r#"{name}:"{}{sort}""#, if found.is_optional { "optional " } else { "" }));
        }
        if path.len() < MAX_DEPTH && !found.is_repeat {
            pending.extend(found.inner.iter().map(|name| [&path[..], &[*name]].concat()));
        }
    }
    Ok(members)
}

/// What a probe met at the end of its path.
#[derive(Default)]
struct Found {
    sort: Option<&'static str>,
    is_optional: bool,
    inner: Names,
    /// The enums on the way, and whether the end is one of them again.
    enums: Vec<(&'static str, Names)>,
    is_repeat: bool,
}

struct Probe<'a> {
    path: &'a [&'static str],
    found: &'a mut Found,
}

impl Probe<'_> {
    fn end<T>(self, sort: &'static str, inner: Names) -> Result<T> {
        if self.path.is_empty() {
            (self.found.sort, self.found.inner) = (Some(sort), inner);
        }
        Err("the probe has ended".into())
    }

    fn name<'de, S: DeserializeSeed<'de>>(&self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.path[0].into_deserializer())
    }

    fn inner(&mut self) -> Probe<'_> {
        Probe { path: &self.path[1..], found: self.found }
    }
}

macro_rules! scalars {
    ($($method:ident $sort:literal)*) => {$(
        fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
            self.end($sort, &[])
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Probe<'_> {
    type Error = Error;

    scalars! {
        deserialize_any "scalar" deserialize_bool "bool" deserialize_str "string" deserialize_string "string"
        deserialize_u8 "u8" deserialize_u16 "u16" deserialize_u32 "u32" deserialize_u64 "u64" deserialize_u128 "u128"
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.found.is_optional = self.path.is_empty();
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.path.is_empty() { self.end("list", &[ELEMENT]) } else { visitor.visit_seq(self) }
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: Names, visitor: V) -> Result<V::Value> {
        if self.path.is_empty() { self.end("object", fields) } else { visitor.visit_map(self) }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value> {
        self.found.is_repeat = self.found.enums.contains(&(name, names));
        self.found.enums.push((name, names));
        if self.path.is_empty() { self.end("choice", names) } else { visitor.visit_enum(self) }
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 i128 f32 f64 char bytes byte_buf unit unit_struct tuple tuple_struct map identifier ignored_any
    }
}

impl<'de> de::MapAccess<'de> for Probe<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        self.name(seed).map(Some)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        seed.deserialize(self.inner())
    }
}

impl<'de> de::SeqAccess<'de> for Probe<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        seed.deserialize(self.inner()).map(|_| None)
    }
}

impl<'de> de::EnumAccess<'de> for Probe<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self)> {
        Ok((self.name(seed)?, Self { path: &self.path[1..], ..self }))
    }
}

impl<'de> de::VariantAccess<'de> for Probe<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        self.end("name", &[])
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, _: V) -> Result<V::Value> {
        self.end("list", &[])
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_struct(self, "", fields, visitor)
    }
}
