//! The keys with which members and operators sign: a seed in a file, or a key in a token that a file names.

use crate::{
    files::read_text,
    keys,
    pkcs11::{SCHEME, TokenKey},
};
use anyhow::{Context, Result};
use std::path::Path;
use stepwise_types::{PublicKey, SecretKey, Signature, Signing};

/// Enough for a URI with two paths.
const MAX_FILE_BYTES: usize = 16 << 10;

/// A key that can sign.
pub enum Signer {
    /// It is in this process's memory.
    Seed(Box<SecretKey>),
    /// It stays in a hardware security module.
    Token(TokenKey),
}

impl Signer {
    /// Opens the key of one file.
    pub fn read_file(path: &Path) -> Result<Self> {
        let text = read_text(path, MAX_FILE_BYTES)?;
        let opened = match text.trim() {
            uri if uri.starts_with(SCHEME) => {
                uri.parse().and_then(|uri| TokenKey::open(&uri)).map(Self::Token)
            }
            seed => seed
                .parse()
                .ok()
                .map(Box::new)
                .map(Self::Seed)
                .context("a key file holds 64 hex digits, or a PKCS#11 URI"),
        };
        opened.with_context(|| path.display().to_string())
    }

    /// Opens every key that [`keys::read`] would read.
    pub fn read(path: &Path) -> Result<Vec<Self>> {
        keys::files(path)?.iter().map(|file| Self::read_file(file)).collect()
    }
}

impl Signing for Signer {
    type Error = anyhow::Error;

    fn public(&self) -> PublicKey {
        match self {
            Self::Seed(key) => key.public(),
            Self::Token(key) => key.public,
        }
    }

    fn try_sign(&self, message: &[u8]) -> Result<Signature> {
        match self {
            Self::Seed(key) => Ok(key.sign(message)),
            Self::Token(key) => key.sign(message),
        }
    }
}
