//! All that a custody takes from its home and its machine.

use crate::{Dial, Memory, Owner, remote::Remote};
use std::path::PathBuf;
use stepwise_signer::WitnessError;
use stepwise_state::Disk;
use stepwise_types::{Hash, PublicKey, SecretKey};

/// What a [`Custody`](crate::Custody) is made of.
pub struct Parts {
    /// The home's folder.
    pub home: PathBuf,
    /// The files at its top.
    pub disk: Box<dyn Disk>,
    /// The chain.
    pub chain_id: Hash,
    /// The validator's key.
    pub identity: SecretKey,
    /// The URL of the witness that the settings name.
    pub witness: Option<String>,
    /// The key that they give for it.
    pub witness_key: Option<PublicKey>,
    /// The machine's fingerprint.
    pub machine: Hash,
    /// The machine's memory.
    pub memory: Memory,
    /// Reaches a witness.
    pub dial: Dial,
}

impl Parts {
    pub(crate) fn owner(&self) -> Owner {
        Owner { chain_id: self.chain_id, identity: self.identity.public() }
    }

    pub(crate) fn connect(&self, url: &str, key: Option<PublicKey>) -> Result<Remote, WitnessError> {
        Ok(Remote::new((self.dial)(url)?, key, self.owner(), self.identity.clone()))
    }
}
