//! A runtime's calls, with `correct` added.

use alloc::string::String;
use core::{fmt, marker::PhantomData};
use serde::de::value::{EnumAccessDeserializer, StrDeserializer};
use serde::de::{Deserialize, DeserializeSeed, Deserializer, EnumAccess, VariantAccess, Visitor};
use stepwise_sdk::Correction;

/// The names that the schema tries. It keeps those that are accepted.
const NAMES: &[&str] =
    &["open", "transfer", "place_hold", "release_hold", "add_currency", "issue", "batch", "correct"];

/// One of the calls `C`, or a correction.
pub enum Call<C> {
    /// A call that the corrected version has too.
    Usual(C),
    /// `{"correct": ...}`.
    Correct(Correction),
}

impl<'de, C: Deserialize<'de>> Deserialize<'de> for Call<C> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_enum("Call", NAMES, ByName(PhantomData))
    }
}

struct ByName<C>(PhantomData<C>);

impl<'de, C: Deserialize<'de>> Visitor<'de> for ByName<C> {
    type Value = Call<C>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a call")
    }

    fn visit_enum<A: EnumAccess<'de>>(self, call: A) -> Result<Call<C>, A::Error> {
        let (name, fields): (String, _) = call.variant()?;
        match name.as_str() {
            "correct" => fields.newtype_variant().map(Call::Correct),
            name => C::deserialize(EnumAccessDeserializer::new(Named(name, fields))).map(Call::Usual),
        }
    }
}

/// A call whose name has been read, put together again for `C`.
struct Named<'a, V>(&'a str, V);

impl<'de, V: VariantAccess<'de>> EnumAccess<'de> for Named<'_, V> {
    type Error = V::Error;
    type Variant = V;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, V), V::Error> {
        Ok((seed.deserialize(StrDeserializer::new(self.0))?, self.1))
    }
}
