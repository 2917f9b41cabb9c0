//! Fixed-size byte strings: raw in stored data, hex in text.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use sha2::{Digest, Sha256};
use std::{fmt, io, marker::PhantomData, str::FromStr};

/// Text that is not the expected number of hex digits.
#[derive(Debug, thiserror::Error)]
#[error("expected {digits} hex digits")]
pub struct HexError {
    digits: usize,
}

/// Reads hex text in place.
struct Hex<T>(PhantomData<T>);

impl<T: FromStr<Err = HexError>> de::Visitor<'_> for Hex<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        text.parse().map_err(E::custom)
    }
}

macro_rules! fixed_bytes {
    ($(#[$doc:meta])* $name:ident, $length:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl Default for $name {
            fn default() -> Self {
                Self([0; $length])
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(const_hex::Buffer::<$length>::new().format(&self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = HexError;

            fn from_str(text: &str) -> Result<Self, HexError> {
                // The library would also take a `0x` in front.
                let bytes = const_hex::decode_to_array(text).ok().filter(|_| text.len() == 2 * $length);
                bytes.map(Self).ok_or(HexError { digits: 2 * $length })
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(const_hex::Buffer::<$length>::new().format(&self.0))
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str(Hex(PhantomData))
            }
        }
    };
}

fixed_bytes!(
    /// A SHA-256 digest.
    Hash,
    32
);
fixed_bytes!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
fixed_bytes!(
    /// An Ed25519 signature.
    Signature,
    64
);
fixed_bytes!(
    /// Random bytes that tell two otherwise equal transactions apart.
    Nonce,
    16
);
fixed_bytes!(
    /// The end of a nonce, by which a transaction shows that it was signed after an accepted loss.
    NonceTag,
    4
);

struct Hashing(Sha256);

impl io::Write for Hashing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Hash {
    /// Hashes one byte string.
    pub fn of(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }

    /// Hashes `domain` and the binary form of a value, without holding all of that in memory.
    pub fn of_encoded(domain: &[u8], value: &impl BorshSerialize) -> Self {
        let mut writer = io::BufWriter::new(Hashing(Sha256::new_with_prefix(domain)));
        let written = value.serialize(&mut writer).and_then(|()| Ok(writer.into_inner()?));
        Self(written.expect("hashing cannot fail").0.finalize().into())
    }

    /// Hashes the concatenation of `parts`.
    pub fn of_parts(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }
}
