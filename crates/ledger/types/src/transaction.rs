//! A member's signed call.

use crate::{
    Envelope, Hash, Height, Nonce, NonceTag, Part, PublicKey, SecretKey, Signature, call_id,
    call_list::PLACE_BYTES, limits::EXPIRY_WINDOW,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{
    io::{self, Read},
    ops::RangeInclusive,
    sync::Arc,
};
use utoipa::ToSchema;

const DOMAIN: &[u8] = b"stepwise-tx-v1";
const LONG_LIVED_DOMAIN: &[u8] = b"stepwise-tx-v2";

/// In the binary form, this bit of the call's length says that a key follows the signature. No call is that long, so
/// a transaction without one keeps the bytes that it was released with.
const HAS_KEY: u32 = 1 << 31;

/// This one says that a start comes last.
const HAS_START: u32 = 1 << 30;

/// A signed call. Its JSON form is the body of `POST /v1/transactions`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Transaction {
    /// The member's id, which is its first key.
    pub signer: PublicKey,
    /// The first height at which a long-lived transaction may run. Without it, that is 100 blocks before the expiry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub starts: Option<Height>,
    /// The last height at which it may run.
    pub expires: Height,
    /// Chosen by the client.
    pub nonce: Nonce,
    /// JSON text, which only the runtime interprets.
    pub call: String,
    /// Covers [`Transaction::signed_bytes`].
    pub signature: Signature,
    /// The member's key that signed, if that is not its first. The id does not cover it, so the same content under
    /// another of the member's keys is the same transaction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<PublicKey>,
    /// Its place, if it is a call of an envelope. The signed fields are then copies of the envelope's, and it is
    /// encoded only in a [`CallList`](crate::CallList).
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none", serialize_with = "never_alone")]
    #[schema(ignore, value_type = ())]
    pub part: Option<Part>,
}

const NEVER_ALONE: &str = "a call of an envelope is only written with its envelope";

fn never_alone<S: serde::Serializer>(_: &Option<Part>, _: S) -> Result<S::Ok, S::Error> {
    Err(serde::ser::Error::custom(NEVER_ALONE))
}

impl Transaction {
    /// Makes and signs a transaction.
    pub fn sign(chain_id: &Hash, key: &SecretKey, expires: Height, nonce: Nonce, call: String) -> Self {
        Self::unsigned(key.public(), expires, nonce, call).signed_by(chain_id, key)
    }

    /// A transaction whose signature does not hold yet.
    pub fn unsigned(signer: PublicKey, expires: Height, nonce: Nonce, call: String) -> Self {
        Self {
            signer,
            starts: None,
            expires,
            nonce,
            call,
            signature: Signature::default(),
            key: None,
            part: None,
        }
    }

    /// The same transaction, signed by one of its member's keys.
    pub fn signed_by(self, chain_id: &Hash, key: &SecretKey) -> Self {
        let signature = key.sign(&self.signed_bytes(chain_id));
        self.with_signature(key.public(), signature)
    }

    /// The same transaction, with a signature that `key` made elsewhere.
    pub fn with_signature(self, key: PublicKey, signature: Signature) -> Self {
        Self { signature, key: (key != self.signer).then_some(key), ..self }
    }

    /// Its envelope, if it is a call of one.
    #[inline]
    pub fn envelope(&self) -> Option<&Arc<Envelope>> {
        self.part.as_ref().map(|part| &part.envelope)
    }

    /// The [name](crate::payment_key) of its envelope's payment id, if it has one.
    #[inline]
    pub fn payment_key(&self) -> Option<&Hash> {
        self.envelope()?.payment_key()
    }

    /// The heights at which it may run.
    pub fn life(&self) -> RangeInclusive<Height> {
        self.starts.unwrap_or(self.expires.saturating_sub(EXPIRY_WINDOW)).max(1)..=self.expires
    }

    /// The key under which the signature must hold.
    #[inline]
    pub fn signing_key(&self) -> &PublicKey {
        self.key.as_ref().unwrap_or(&self.signer)
    }

    /// The key that the binary form states. A client may name the first key too, but no block does.
    #[inline]
    fn later_key(&self) -> Option<&PublicKey> {
        self.key.as_ref().filter(|key| **key != self.signer)
    }

    /// The bytes that the signature and the id cover. For a call of an envelope, they are the whole envelope's.
    pub fn signed_bytes(&self, chain_id: &Hash) -> Vec<u8> {
        self.signed_parts(chain_id, |parts| parts.concat())
    }

    /// Shows `take` those bytes in a few parts, which needs no allocation.
    #[inline]
    pub fn signed_parts<T>(&self, chain_id: &Hash, take: impl FnOnce(&[&[u8]]) -> T) -> T {
        self.parts_with(self.starts, chain_id, take)
    }

    #[inline]
    fn parts_with<T>(&self, starts: Option<Height>, chain_id: &Hash, take: impl FnOnce(&[&[u8]]) -> T) -> T {
        if let Some(envelope) = self.envelope() {
            return envelope.parts_with(starts, chain_id, take);
        }
        let (starts, expires) = (starts.map(Height::to_be_bytes), self.expires.to_be_bytes());
        let (domain, starts) =
            starts.as_ref().map_or((DOMAIN, &[][..]), |starts| (LONG_LIVED_DOMAIN, starts));
        take(&[domain, &chain_id.0, &self.signer.0, starts, &expires, &self.nonce.0, self.call.as_bytes()])
    }

    /// Shows `take` the bytes whose hash is the id.
    #[inline]
    pub fn id_parts<T>(&self, chain_id: &Hash, take: impl FnOnce(&[&[u8]]) -> T) -> T {
        match &self.part {
            Some(Part { envelope, index }) if envelope.count() > 1 => {
                take(&[&envelope.id(chain_id).0, &u32::from(*index).to_be_bytes()])
            }
            _ => self.signed_parts(chain_id, take),
        }
    }

    /// The id. It does not cover the signature.
    pub fn id(&self, chain_id: &Hash) -> Hash {
        self.id_with(self.starts, chain_id)
    }

    /// The id of the *copy* of this transaction that has another start, and is otherwise the same.
    pub fn id_with(&self, starts: Option<Height>, chain_id: &Hash) -> Hash {
        match &self.part {
            Some(Part { envelope, index }) => {
                call_id(&envelope.id_with(starts, chain_id), (*index).into(), envelope.count())
            }
            None => self.parts_with(starts, chain_id, Hash::of_parts),
        }
    }

    /// What all copies share: the id of the one with no start.
    pub fn identity(&self, chain_id: &Hash) -> Hash {
        self.id_with(None, chain_id)
    }

    /// Whether its nonce names its start, or that it has none. The supplied clients sign no other copy of it.
    pub fn names_start(&self, chain_id: &Hash) -> bool {
        self.nonce.0.starts_with(&Nonce::naming(chain_id, &self.signer, self.starts))
    }

    /// Whether the signature holds.
    pub fn is_signed(&self, chain_id: &Hash) -> bool {
        self.signing_key().signed(&self.signed_bytes(chain_id), &self.signature)
    }

    /// Whether both have one signature by one key over the same bytes.
    pub fn is_signed_like(&self, other: &Self) -> bool {
        match self.envelope().zip(other.envelope()) {
            Some((ours, theirs)) => {
                (self.signing_key(), &self.signature, ours) == (other.signing_key(), &other.signature, theirs)
            }
            None => self == other,
        }
    }

    /// The bytes that it takes in a block. A call of an envelope counts only its text and its place.
    #[inline]
    pub fn encoded_size(&self) -> usize {
        if self.part.is_some() {
            return self.call.len() + PLACE_BYTES;
        }
        32 + 8
            + 16
            + 4
            + self.call.len()
            + 64
            + self.later_key().map_or(0, size_of_val)
            + self.starts.map_or(0, |_| 8)
    }
}

impl BorshSerialize for Transaction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.part.is_some() {
            return Err(io::Error::other(NEVER_ALONE));
        }
        let length = u32::try_from(self.call.len()).map_err(io::Error::other)?;
        let flags = self.later_key().map_or(0, |_| HAS_KEY) | self.starts.map_or(0, |_| HAS_START);
        BorshSerialize::serialize(&(self.signer, self.expires, self.nonce, length | flags), writer)?;
        writer.write_all(self.call.as_bytes())?;
        writer.write_all(&self.signature.0)?;
        self.later_key().map_or(Ok(()), |key| writer.write_all(&key.0))?;
        self.starts.map_or(Ok(()), |starts| writer.write_all(&starts.to_le_bytes()))
    }
}

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        fn read<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
            T::deserialize_reader(reader)
        }
        let (signer, expires, nonce, marked): (_, _, _, u32) = read(reader)?;
        let length = (marked & !(HAS_KEY | HAS_START)).to_le_bytes();
        let (call, signature) = (read(&mut length.chain(&mut *reader))?, read(reader)?);
        let key = (marked & HAS_KEY != 0).then(|| read(reader)).transpose()?;
        if key == Some(signer) {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "a member's first key is never written out",
            ));
        }
        let starts = (marked & HAS_START != 0).then(|| read(reader)).transpose()?;
        Ok(Self { signer, starts, expires, nonce, call, signature, key, part: None })
    }
}

/// The transactions that may have been signed for blocks which the operators gave up. Their senders may have been told
/// that they failed or expired, so none runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Void {
    /// Those that expire at this height or earlier.
    pub through: Height,
    /// One whose nonce ends in this is not among them.
    pub nonce_tag: NonceTag,
}

impl Void {
    /// Whether the transaction is one of them.
    pub fn covers(&self, transaction: &Transaction) -> bool {
        transaction.expires <= self.through && !transaction.nonce.0.ends_with(&self.nonce_tag.0)
    }
}

impl Nonce {
    /// Starts every nonce that names its chain, member and start.
    pub const MARK: [u8; 4] = [0x57, 0xe9, 0x31, 0x5e];

    /// The first bytes of a nonce that names these.
    pub fn naming(chain_id: &Hash, member: &PublicKey, starts: Option<Height>) -> [u8; 8] {
        let starts = Vec::from_iter(starts.into_iter().flat_map(Height::to_be_bytes));
        let (Hash([a, b, c, d, ..]), [w, x, y, z]) =
            (Hash::of_parts(&[&chain_id.0, &member.0, &starts]), Self::MARK);
        [w, x, y, z, a, b, c, d]
    }

    /// This nonce, for a new transaction that `void` must not cover.
    pub fn after(self, void: Option<Void>) -> Self {
        self.ending_in(void.map(|void| void.nonce_tag))
    }

    /// This nonce with another end, if there is a `tag`.
    pub fn ending_in(mut self, tag: Option<NonceTag>) -> Self {
        if let Some((tag, end)) = tag.zip(self.0.last_chunk_mut()) {
            *end = tag.0;
        }
        self
    }
}
