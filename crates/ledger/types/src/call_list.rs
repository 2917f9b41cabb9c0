//! The binary form of a list of calls, which has each envelope once.
//!
//! Without envelopes it is the plain list of transactions. With any it is [`ENVELOPES_FOLLOW`], the signed envelopes
//! in the order of their first calls, a [`Place`] for each of their calls in the list, and then the plain list of the
//! others. A list has one such form, and no other is read.

use crate::{
    Envelope, Part, PublicKey, Signature, Transaction,
    limits::{MAX_BLOCK_CALLS, MAX_ENVELOPE_CALLS},
};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::fast::RandomState;
use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, Hash, Hasher},
    io::{self, Read},
    sync::Arc,
};

/// No plain list begins so, since none has that many transactions.
const ENVELOPES_FOLLOW: [u8; 4] = [0xff; 4];

/// The bytes that a call adds to a list that has its envelope.
pub const PLACE_BYTES: usize = size_of::<Place>();

/// Calls that are sent or stored together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CallList(pub Vec<Transaction>);

/// An envelope as a list holds it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedEnvelope {
    /// The calls.
    #[borsh(serialize_with = "Envelope::serialize", deserialize_with = "read_shared")]
    pub envelope: Arc<Envelope>,
    /// The key that signed, unless it is the member's first.
    pub key: Option<PublicKey>,
    /// Its signature.
    pub signature: Signature,
}

fn read_shared(reader: &mut impl Read) -> io::Result<Arc<Envelope>> {
    Envelope::deserialize_reader(reader).map(Arc::new)
}

/// Where a call of an envelope stands in a list.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Place {
    /// The plain transactions between the last such call and this one.
    pub skipped: u32,
    /// The envelope's number times [`MAX_ENVELOPE_CALLS`], plus the call's index.
    pub call: u32,
}

/// The envelopes of a list of calls. The rest of the list is its plain transactions.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Enveloped {
    /// Each envelope, once for each signature that it has in the list.
    pub envelopes: Vec<SignedEnvelope>,
    /// Their calls.
    pub places: Vec<Place>,
}

/// Numbers the signatures of envelopes in the order in which it meets them.
#[derive(Default)]
pub struct EnvelopeNumbers<'a> {
    /// The first call of each.
    firsts: Vec<&'a Transaction>,
    /// A shortcut, since the calls of an envelope nearly always share one copy of it.
    by_address: HashMap<usize, usize, RandomState>,
    by_content: HashMap<Hashed<'a>, usize, RandomState>,
}

/// Content with its hash, so that a table which grows need not visit each envelope again.
#[derive(PartialEq, Eq)]
struct Hashed<'a>(u64, Content<'a>);

impl Hash for Hashed<'_> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.0);
    }
}

type Content<'a> = ((&'a crate::envelope::Head, &'a crate::Hash), &'a PublicKey, &'a Signature);

impl<'a> EnvelopeNumbers<'a> {
    /// The number of a call's signed envelope, and whether that is new. A plain transaction has none.
    #[inline]
    pub fn of(&mut self, call: &'a Transaction) -> Option<(usize, bool)> {
        let envelope = call.envelope()?;
        let (address, signed) = (Arc::as_ptr(envelope).addr(), (call.signing_key(), &call.signature));
        if let Some(&number) = self.by_address.get(&address)
            && (self.firsts[number].signing_key(), &self.firsts[number].signature) == signed
        {
            return Some((number, false));
        }
        let (next, content) = (self.firsts.len(), (envelope.content(), signed.0, signed.1));
        let hashed = Hashed(self.by_content.hasher().hash_one(content), content);
        let number = *self.by_content.entry(hashed).or_insert(next);
        self.by_address.insert(address, number);
        self.firsts.extend((number == next).then_some(call));
        Some((number, number == next))
    }
}

impl Enveloped {
    /// Those of a list.
    pub fn of<'a>(calls: impl IntoIterator<Item = &'a Transaction>) -> Self {
        let (mut enveloped, mut numbers, mut skipped) = (Self::default(), EnvelopeNumbers::default(), 0);
        for call in calls {
            let (Some(Part { envelope, index }), Some((number, is_new))) = (&call.part, numbers.of(call))
            else {
                skipped += 1;
                continue;
            };
            if is_new {
                let (key, signature) = (call.key.filter(|key| *key != call.signer), call.signature);
                enveloped.envelopes.push(SignedEnvelope { envelope: envelope.clone(), key, signature });
            }
            let call = (number * MAX_ENVELOPE_CALLS) as u32 + u32::from(*index);
            enveloped.places.push(Place { skipped: std::mem::take(&mut skipped), call });
        }
        enveloped
    }

    /// What stands before the plain list.
    pub fn write(&self, writer: &mut impl io::Write) -> io::Result<()> {
        if self.places.is_empty() { Ok(()) } else { (ENVELOPES_FOLLOW, self).serialize(writer) }
    }

    /// The whole list. It copies no call twice, so a few bytes cannot take much memory.
    fn joined(self, plain: Vec<Transaction>) -> Result<Vec<Transaction>, &'static str> {
        let Self { envelopes, places } = self;
        if places.is_empty() || places.len() > MAX_BLOCK_CALLS {
            return Err("a list has no call of an envelope, or too many");
        }
        let mut distinct = HashSet::with_capacity(envelopes.len());
        for SignedEnvelope { envelope, key, signature } in &envelopes {
            if *key == Some(envelope.signer()) || !distinct.insert((envelope.content(), key, signature)) {
                return Err("an envelope is listed twice, or with its member's first key");
            }
        }
        let (mut calls, mut plain) = (Vec::with_capacity(places.len() + plain.len()), plain.into_iter());
        let mut seen = Vec::<Vec<bool>>::with_capacity(envelopes.len());
        for Place { skipped, call } in places {
            let (number, index) = (call as usize / MAX_ENVELOPE_CALLS, call as usize % MAX_ENVELOPE_CALLS);
            let SignedEnvelope { envelope, key, signature } =
                envelopes.get(number).ok_or("no such envelope")?;
            seen.extend((number == seen.len()).then(|| vec![false; envelope.count()]));
            match seen.get_mut(number).and_then(|seen| seen.get_mut(index)) {
                Some(is_seen @ false) if skipped as usize <= plain.len() => *is_seen = true,
                _ => return Err("a call of an envelope is out of place, or listed twice"),
            }
            calls.extend(plain.by_ref().take(skipped as usize));
            calls.push(envelope.transaction(index as u16, *key, *signature));
        }
        calls.extend(plain);
        if seen.len() == envelopes.len() { Ok(calls) } else { Err("a listed envelope has no call") }
    }
}

/// Writes calls as a [`CallList`].
pub fn write_calls<'a>(
    calls: impl IntoIterator<Item = &'a Transaction, IntoIter: Clone>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let calls = calls.into_iter();
    let (enveloped, mut plain) = (Enveloped::of(calls.clone()), calls.clone().filter(|it| it.part.is_none()));
    enveloped.write(writer)?;
    u32::try_from(calls.count() - enveloped.places.len()).map_err(io::Error::other)?.serialize(writer)?;
    plain.try_for_each(|transaction| transaction.serialize(writer))
}

pub(crate) fn read_calls(reader: &mut impl Read) -> io::Result<Vec<Transaction>> {
    let start = <[u8; 4]>::deserialize_reader(reader)?;
    if start != ENVELOPES_FOLLOW {
        // A chained reader would slow each of the many small reads.
        let count = u32::from_le_bytes(start) as usize;
        let mut plain = Vec::with_capacity(count.min(4096));
        (0..count).try_for_each(|_| Transaction::deserialize_reader(reader).map(|it| plain.push(it)))?;
        return Ok(plain);
    }
    let (enveloped, plain) = <(Enveloped, _)>::deserialize_reader(reader)?;
    enveloped.joined(plain).map_err(|flaw| io::Error::new(io::ErrorKind::InvalidData, flaw))
}

impl BorshSerialize for CallList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_calls(&self.0, writer)
    }
}

impl BorshDeserialize for CallList {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        read_calls(reader).map(Self)
    }
}
