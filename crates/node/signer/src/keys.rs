//! A validator's private keys.

use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::bls12381::primitives::{group::Private, ops, variant::MinSig};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::{fmt, str::FromStr};
use stepwise_trust::{Error, VoteKey, possession_namespace};
use stepwise_types::{Hash, PublicKey, SecretKey, Validator};

const TEXT_MARKER: &str = "stepwise-validator-v1";

/// A validator's private keys. The `Debug` form shows only its public identity.
#[derive(Clone)]
pub struct Keys {
    /// Authenticates its connections and its readiness reports.
    pub identity: SecretKey,
    vote: Private,
}

impl VoteKey for Keys {
    fn holder(&self) -> PublicKey {
        self.identity.public()
    }

    fn secret(&self) -> &Private {
        &self.vote
    }
}

impl Keys {
    /// New random keys.
    #[allow(clippy::disallowed_methods, reason = "a key must be unpredictable")]
    pub fn generate() -> Self {
        Self::from_seed(rand::rng().random())
    }

    /// The keys that follow from a secret seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let derive = |purpose: &[u8]| Hash::of_parts(&[purpose, &seed]).0;
        let (vote, _) = ops::keypair::<_, MinSig>(&mut ChaCha20Rng::from_seed(derive(b"stepwise-vote-key")));
        Self { identity: SecretKey::from_seed(derive(b"stepwise-identity-key")), vote }
    }

    /// The entry for a genesis document.
    pub fn validator(&self) -> Validator {
        let identity = self.identity.public();
        let possession =
            ops::sign_proof_of_possession::<MinSig>(&self.vote, &possession_namespace(&identity));
        Validator {
            identity,
            vote_key: ops::compute_public::<MinSig>(&self.vote).encode().to_vec(),
            possession: possession.encode().to_vec(),
        }
    }

    /// The secret line for a key file. [`str::parse`] reads it back.
    pub fn reveal(&self) -> String {
        format!(
            "{TEXT_MARKER} {} {}",
            hex::encode(self.identity.reveal_seed()),
            hex::encode(self.vote.encode())
        )
    }
}

impl FromStr for Keys {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let read = || {
            let [TEXT_MARKER, identity, vote] = text.split_whitespace().collect::<Vec<_>>()[..] else {
                return None;
            };
            let vote = Private::decode(bytes::Bytes::from(hex::decode(vote).ok()?)).ok()?;
            Some(Self { identity: identity.parse().ok()?, vote })
        };
        read().ok_or_else(|| {
            Error(format!("not a validator key: expected `{TEXT_MARKER}` and two keys of 64 hex digits"))
        })
    }
}

impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Keys(for {})", self.identity.public())
    }
}
