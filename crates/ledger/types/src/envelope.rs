//! Many calls of one member under one signature, with or without a payment id.

use crate::{
    Hash, Height, Nonce, PublicKey, SecretKey, Signature, Transaction,
    limits::{MAX_ENVELOPE_BYTES, MAX_ENVELOPE_CALLS, MAX_PAYMENT_ID_BYTES},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    fmt, io,
    sync::{Arc, OnceLock},
};

const DOMAIN: &[u8] = b"stepwise-tx-v3";

/// The signed bytes before the payment id.
const HEAD_BYTES: usize = DOMAIN.len() + 32 + 32 + 8 + 8 + 16 + 1;

/// Stands before each call.
const LENGTH_BYTES: usize = size_of::<u32>();

/// What a member signs to send calls together. It never changes, so it computes each of its hashes once.
///
/// Pools and blocks hold its [calls](Self::calls), each as a [`Transaction`] that points back to it.
pub struct Envelope {
    head: Head,
    /// Each call after its length, as they are signed.
    framed: Vec<u8>,
    /// Where each call ends in those bytes.
    ends: Vec<u32>,
    payment_key: Option<Hash>,
    digest: OnceLock<Hash>,
    /// A chain's id, and the envelope's on that chain.
    id: OnceLock<(Hash, Hash)>,
    identity: OnceLock<(Hash, Hash)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    signer: PublicKey,
    /// Zero if it names no start.
    starts: Height,
    expires: Height,
    nonce: Nonce,
    /// Empty if it has none.
    payment_id: String,
}

/// The place of a call in its envelope.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// All the calls that its signature covers.
    pub envelope: Arc<Envelope>,
    /// Its position among them, from 0.
    pub index: u16,
}

/// Why some calls make no envelope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadEnvelope {
    /// There is no call, or there are too many.
    #[error("an envelope holds 1 to {MAX_ENVELOPE_CALLS} calls")]
    Count,
    /// They are too long together.
    #[error("an envelope's signed bytes are limited to {MAX_ENVELOPE_BYTES}: put fewer calls in each")]
    TooLarge,
    /// The payment id is empty or too long.
    #[error("a payment id has 1 to {MAX_PAYMENT_ID_BYTES} bytes of UTF-8")]
    PaymentId,
    /// Its binary form is broken.
    #[error("an envelope's calls are not texts that follow their lengths")]
    Framing,
}

impl Envelope {
    /// Puts calls in an envelope. A start of 0 is the same as none.
    pub fn new(
        signer: PublicKey,
        starts: Option<Height>,
        expires: Height,
        nonce: Nonce,
        payment_id: Option<String>,
        calls: impl IntoIterator<Item: AsRef<str>>,
    ) -> Result<Arc<Self>, BadEnvelope> {
        if payment_id.as_deref() == Some("") {
            return Err(BadEnvelope::PaymentId);
        }
        let mut framed = Vec::new();
        for call in calls.into_iter().take(MAX_ENVELOPE_CALLS + 1) {
            let call = call.as_ref();
            if framed.len() + call.len() > MAX_ENVELOPE_BYTES {
                return Err(BadEnvelope::TooLarge);
            }
            framed.extend((call.len() as u32).to_be_bytes());
            framed.extend(call.as_bytes());
        }
        framed.shrink_to_fit();
        let (starts, payment_id) = (starts.unwrap_or(0), payment_id.unwrap_or_default());
        Self::checked(Head { signer, starts, expires, nonce, payment_id }, framed).map(Arc::new)
    }

    fn checked(head: Head, framed: Vec<u8>) -> Result<Self, BadEnvelope> {
        if head.payment_id.len() > MAX_PAYMENT_ID_BYTES {
            return Err(BadEnvelope::PaymentId);
        } else if HEAD_BYTES + head.payment_id.len() + framed.len() > MAX_ENVELOPE_BYTES {
            return Err(BadEnvelope::TooLarge);
        }
        let (mut ends, mut rest) = (Vec::new(), &framed[..]);
        while !rest.is_empty() && ends.len() <= MAX_ENVELOPE_CALLS {
            let (length, after) = rest.split_first_chunk().ok_or(BadEnvelope::Framing)?;
            let split = after.split_at_checked(u32::from_be_bytes(*length) as usize);
            rest = split.filter(|(call, _)| str::from_utf8(call).is_ok()).ok_or(BadEnvelope::Framing)?.1;
            ends.push((framed.len() - rest.len()) as u32);
        }
        if !(1..=MAX_ENVELOPE_CALLS).contains(&ends.len()) {
            return Err(BadEnvelope::Count);
        }
        let payment_key = (!head.payment_id.is_empty()).then(|| payment_key(&head.signer, &head.payment_id));
        let (digest, id, identity) = Default::default();
        Ok(Self { head, framed, ends, payment_key, digest, id, identity })
    }

    /// Signs it with one of its member's keys, and gives its calls.
    pub fn sign(self: &Arc<Self>, chain_id: &Hash, key: &SecretKey) -> Vec<Transaction> {
        self.calls(Some(key.public()), key.sign(&self.signed_bytes(chain_id))).collect()
    }

    /// Its calls, with a signature that was made elsewhere. Without a `key`, the member's first has made it.
    pub fn calls(
        self: &Arc<Self>,
        key: Option<PublicKey>,
        signature: Signature,
    ) -> impl ExactSizeIterator<Item = Transaction> {
        (0..self.count() as u16).map(move |index| self.transaction(index, key, signature))
    }

    pub(crate) fn transaction(
        self: &Arc<Self>,
        index: u16,
        key: Option<PublicKey>,
        signature: Signature,
    ) -> Transaction {
        let Head { signer, expires, nonce, .. } = self.head;
        Transaction {
            signer,
            starts: self.starts(),
            expires,
            nonce,
            call: self.call(index.into()).to_owned(),
            signature,
            key: key.filter(|key| *key != signer),
            part: Some(Part { envelope: self.clone(), index }),
        }
    }

    /// The member's id.
    pub fn signer(&self) -> PublicKey {
        self.head.signer
    }

    /// The first height at which a call may run, if it is long-lived.
    pub fn starts(&self) -> Option<Height> {
        Some(self.head.starts).filter(|starts| *starts > 0)
    }

    /// The last height at which a call may run.
    pub fn expires(&self) -> Height {
        self.head.expires
    }

    /// Chosen by the client.
    pub fn nonce(&self) -> Nonce {
        self.head.nonce
    }

    /// The member's own name for these calls. The ledger runs each call under that name once.
    pub fn payment_id(&self) -> Option<&str> {
        self.payment_key.map(|_| self.head.payment_id.as_str())
    }

    /// The [`payment_key`] of its member and its payment id.
    #[inline]
    pub fn payment_key(&self) -> Option<&Hash> {
        self.payment_key.as_ref()
    }

    /// How many calls it has.
    #[inline]
    pub fn count(&self) -> usize {
        self.ends.len()
    }

    /// The text of one call.
    pub fn call(&self, index: usize) -> &str {
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before] as usize) + LENGTH_BYTES;
        str::from_utf8(&self.framed[start..self.ends[index] as usize]).expect("it was checked")
    }

    /// The text of each call.
    pub fn texts(&self) -> impl ExactSizeIterator<Item = &str> {
        (0..self.count()).map(|index| self.call(index))
    }

    /// The bytes that the signature and the id cover.
    pub fn signed_bytes(&self, chain_id: &Hash) -> Vec<u8> {
        self.parts_with(self.starts(), chain_id, |parts| parts.concat())
    }

    pub(crate) fn parts_with<T>(
        &self,
        starts: Option<Height>,
        chain_id: &Hash,
        take: impl FnOnce(&[&[u8]]) -> T,
    ) -> T {
        let Head { signer, expires, nonce, payment_id, .. } = &self.head;
        let (life, id) = ([starts.unwrap_or(0), *expires].map(Height::to_be_bytes), payment_id.as_bytes());
        let life = life.as_flattened();
        take(&[DOMAIN, &chain_id.0, &signer.0, life, &nonce.0, &[id.len() as u8], id, &self.framed])
    }

    /// The envelope's id. It does not cover the signature.
    #[inline]
    pub fn id(&self, chain_id: &Hash) -> Hash {
        self.id_with(self.starts(), chain_id)
    }

    /// The id of the same envelope with another start. With none, that is its identity.
    #[inline]
    pub fn id_with(&self, starts: Option<Height>, chain_id: &Hash) -> Hash {
        let compute = || self.parts_with(starts, chain_id, Hash::of_parts);
        let kept =
            if starts == self.starts() { Some(&self.id) } else { starts.is_none().then_some(&self.identity) };
        match kept.map(|kept| kept.get_or_init(|| (*chain_id, compute()))) {
            Some((chain, id)) if chain == chain_id => *id,
            _ => compute(),
        }
    }

    /// The id of one call.
    #[inline]
    pub fn call_id(&self, chain_id: &Hash, index: usize) -> Hash {
        call_id(&self.id(chain_id), index, self.count())
    }

    /// The hash of the calls alone, each after its length. Envelopes with one payment id must agree in it.
    #[inline]
    pub fn digest(&self) -> &Hash {
        self.digest.get_or_init(|| Hash::of(&self.framed))
    }

    /// The most bytes that it takes in a block with its signature, however few of its calls run there.
    #[inline]
    pub fn encoded_size(&self) -> usize {
        32 + 8 + 8 + 16 + 4 + self.head.payment_id.len() + 4 + self.framed.len() + 64 + 33
    }

    /// What tells it from any other envelope.
    pub(crate) fn content(&self) -> (&Head, &Hash) {
        (&self.head, self.digest())
    }
}

/// The id of a call in an envelope of `count`. Among several calls, none gives away the envelope's id.
#[inline]
pub fn call_id(envelope: &Hash, index: usize, count: usize) -> Hash {
    if count == 1 { *envelope } else { Hash::of_parts(&[&envelope.0, &(index as u32).to_be_bytes()]) }
}

/// The name under which the state keeps the record of a member's payment id.
pub fn payment_key(member: &PublicKey, payment_id: &str) -> Hash {
    Hash::of_parts(&[b"stepwise-payment-id-v1", &member.0, payment_id.as_bytes()])
}

impl PartialEq for Envelope {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other) || self.content() == other.content()
    }
}

impl Eq for Envelope {}

impl fmt::Debug for Envelope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Envelope").field("head", &self.head).field("calls", &self.count()).finish()
    }
}

impl BorshSerialize for Envelope {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.head, &self.framed).serialize(writer)
    }
}

impl BorshDeserialize for Envelope {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (head, framed) = BorshDeserialize::deserialize_reader(reader)?;
        Self::checked(head, framed).map_err(|bad| io::Error::new(io::ErrorKind::InvalidData, bad))
    }
}
