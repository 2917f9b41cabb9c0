//! Ed25519 keys. Verification follows ZIP-215, so single and batch checks agree.

use crate::{HexError, PublicKey, Signature};
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes};
use std::{convert::Infallible, fmt, str::FromStr};

/// A private key. It has no `Display`, and its `Debug` form shows only the public half.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// The key with this 32-byte seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    /// The seed, for writing a key file.
    pub fn reveal_seed(&self) -> [u8; 32] {
        self.0.into()
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.0).into())
    }

    /// Signs `message` as it is.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message).to_bytes())
    }
}

/// A private key that may be outside this process, and so may fail to sign.
pub trait Signing {
    /// Why it did not sign.
    type Error;

    /// The public half.
    fn public(&self) -> PublicKey;

    /// Signs `message` as it is.
    fn try_sign(&self, message: &[u8]) -> Result<Signature, Self::Error>;
}

impl Signing for SecretKey {
    type Error = Infallible;

    fn public(&self) -> PublicKey {
        self.public()
    }

    fn try_sign(&self, message: &[u8]) -> Result<Signature, Infallible> {
        Ok(self.sign(message))
    }
}

impl FromStr for SecretKey {
    type Err = HexError;

    /// Reads a seed written as 64 hex digits.
    fn from_str(text: &str) -> Result<Self, HexError> {
        text.parse().map(|crate::Hash(seed)| Self::from_seed(seed))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(for {})", self.public())
    }
}

impl PublicKey {
    /// Whether this key signed `message`.
    pub fn signed(&self, message: &[u8], signature: &Signature) -> bool {
        VerificationKey::try_from(self.0).is_ok_and(|key| key.verify(&signature.0.into(), message).is_ok())
    }

    /// Whether only the key's holder can sign for it. ZIP-215 lets anyone sign for a point of small
    /// order, and nobody can sign for bytes that are not a point.
    pub fn is_sound(&self) -> bool {
        // The identity point with a zero scalar verifies under exactly the small-order keys.
        let mut forged = Signature::default();
        forged.0[0] = 1;
        VerificationKey::try_from(self.0).is_ok() && !self.signed(b"", &forged)
    }
}
