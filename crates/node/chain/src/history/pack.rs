//! A block's body and receipts in under half of their bytes.
//!
//! Signatures and nonces are random, so no time is spent on them. A signer's key is stored once. A receipt's id and
//! expiry follow from its transaction, and are left out. All else is compressed with Zstandard.

use crate::Part;
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use std::{collections::HashMap, io};
use stepwise_types::{
    Body, Enveloped, Hash, Header, PLACE_BYTES, Receipt, Receipts, Transaction, encode, encode_large,
    encoded_body_hash, receipts_hash,
};
use zstd::zstd_safe;

/// Starts a packed block, and ends in the format's version. No plain body starts so, since none has that many messages.
pub const MARK: [u8; 5] = [0xff, 0xff, 0xff, 0xff, 1];

/// Where an encoded transaction has its nonce. The signer is at its start, and the signature at its end.
const NONCE: std::ops::Range<usize> = 40..56;
const SIGNER_BYTES: usize = 32;
const SIGNATURE_BYTES: usize = 64;
const RANDOM_BYTES: usize = NONCE.end - NONCE.start + SIGNATURE_BYTES;

/// Calls shrink no further at the next levels, which take longer.
const LEVEL: i32 = 1;

/// A column is cut into frames of this size, which all cores compress. Clients wait for that.
const FRAME_BYTES: usize = 512 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
struct Packed {
    chain_id: Hash,
    /// Each signer's key.
    signers: Vec<u8>,
    /// Each transaction's nonce and signature.
    random: Vec<u8>,
    /// Each one's place among the signers.
    places: Compressed,
    /// The length of each one's other bytes, and those bytes.
    lengths: Compressed,
    texts: Compressed,
    governance: Compressed,
    /// The encoded receipts, with zeros for each id and expiry.
    receipts: Compressed,
    /// What the body has before its plain transactions. A block without envelopes ends before this.
    #[borsh(serialize_with = "write_last", deserialize_with = "read_last")]
    enveloped: Option<Compressed>,
}

fn write_last(column: &Option<Compressed>, writer: &mut impl io::Write) -> io::Result<()> {
    column.iter().try_for_each(|column| writer.write_all(&column.0))
}

fn read_last(reader: &mut impl io::Read) -> io::Result<Option<Compressed>> {
    let mut rest = Vec::new();
    Ok((reader.read_to_end(&mut rest)? > 0).then_some(Compressed(rest)))
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Compressed(Vec<u8>);

impl Compressed {
    fn of(bytes: &[u8]) -> Self {
        let frame = |bytes| zstd::bulk::compress(bytes, LEVEL).expect("the buffer has room for any bytes");
        if bytes.len() <= FRAME_BYTES {
            return Self(frame(bytes));
        }
        Self(bytes.par_chunks(FRAME_BYTES).map(frame).collect::<Vec<_>>().concat())
    }

    fn open(&self, part: Part) -> Option<Vec<u8>> {
        let (mut frames, mut size) = (&self.0[..], 0usize);
        while !frames.is_empty() {
            let frame = frames.split_off(..zstd_safe::find_frame_compressed_size(frames).ok()?)?;
            size = size.checked_add(zstd_safe::get_frame_content_size(frame).ok()??.try_into().ok()?)?;
        }
        (size <= part.max_bytes()).then(|| zstd::bulk::decompress(&self.0, size).ok())?
    }
}

/// Packs a block of this chain, unless the receipts are not those of its transactions.
pub fn pack(chain_id: Hash, body: &Body, receipts: &Receipts) -> Option<Vec<u8>> {
    let mut pairs = body.transactions.iter().zip(receipts);
    let is_own = |(sent, receipt): (&Transaction, &Receipt)| sent.id(&chain_id) == receipt.id;
    if receipts.len() != body.transactions.len()
        || !pairs.clone().take(1).all(is_own)
        || pairs.any(|(sent, receipt)| sent.expires != receipt.expires)
    {
        return None;
    }
    let blank = || {
        let mut blank = receipts.clone();
        blank.list.iter_mut().for_each(|receipt| (receipt.id, receipt.expires) = (Hash([0; 32]), 0));
        Compressed::of(&encode_large(&blank))
    };
    let enveloped = || {
        let enveloped = Enveloped::of(&body.transactions);
        let listed = enveloped.envelopes.iter().map(|it| it.envelope.encoded_size()).sum::<usize>();
        let mut bytes = Vec::with_capacity(listed + PLACE_BYTES * (enveloped.places.len() + 2));
        enveloped.write(&mut bytes).expect("a block's envelopes are short");
        (!bytes.is_empty()).then(|| Compressed::of(&bytes))
    };
    let plain = || columns(&Vec::from_iter(body.transactions.iter().filter(|it| it.part.is_none())));
    let (([signers, random], [places, lengths, texts]), (enveloped, receipts)) =
        rayon::join(plain, || rayon::join(enveloped, blank));
    let governance = Compressed::of(&encode(&body.governance));
    Some(encode_large(&(
        MARK,
        Packed { chain_id, signers, random, places, lengths, texts, governance, receipts, enveloped },
    )))
}

/// The signers and the random bytes, and then the places, lengths and texts.
fn columns(transactions: &[&Transaction]) -> ([Vec<u8>; 2], [Compressed; 3]) {
    let [mut signers, mut places, mut lengths, mut texts, mut bytes] = <[Vec<u8>; 5]>::default();
    let (mut known, mut random) = (
        HashMap::with_hasher(foldhash::fast::RandomState::default()),
        Vec::with_capacity(RANDOM_BYTES * transactions.len()),
    );
    texts.reserve(transactions.iter().map(|it| it.encoded_size() - SIGNER_BYTES - RANDOM_BYTES).sum());
    for transaction in transactions {
        bytes.clear();
        transaction.serialize(&mut bytes).expect("a block's calls are short");
        let (unsigned, signature) = bytes.split_at(bytes.len() - SIGNATURE_BYTES);
        let place = known
            .entry(*bytes.first_chunk::<SIGNER_BYTES>().expect("it starts with its signer"))
            .or_insert_with_key(|signer| {
                signers.extend(signer);
                (signers.len() / SIGNER_BYTES - 1) as u32
            });
        places.extend(place.to_le_bytes());
        lengths.extend(((unsigned.len() - NONCE.end) as u32).to_le_bytes());
        random.extend_from_slice(&unsigned[NONCE]);
        random.extend_from_slice(signature);
        texts.extend_from_slice(&unsigned[SIGNER_BYTES..NONCE.start]);
        texts.extend_from_slice(&unsigned[NONCE.end..]);
    }
    ([signers, random], [places, lengths, texts].map(|it| Compressed::of(&it)))
}

impl Packed {
    fn read(record: &[u8]) -> Option<Self> {
        borsh::from_slice(record.strip_prefix(&MARK)?).ok()
    }

    fn body(&self) -> Option<Vec<u8>> {
        let open = |column: &Compressed| column.open(Part::Body);
        let (places, lengths, texts) = (open(&self.places)?, open(&self.lengths)?, open(&self.texts)?);
        let (mut body, mut texts) = (open(&self.governance)?, &texts[..]);
        let (signers, random) =
            (self.signers.as_chunks::<SIGNER_BYTES>().0, self.random.as_chunks::<RANDOM_BYTES>().0);
        body.extend(self.enveloped.as_ref().map_or(Some(Vec::new()), open)?);
        body.reserve(4 + texts.len() + (SIGNER_BYTES + RANDOM_BYTES) * random.len());
        body.extend(u32::try_from(random.len()).ok()?.to_le_bytes());
        for ((random, place), length) in random.iter().zip(places.as_chunks().0).zip(lengths.as_chunks().0) {
            let (nonce, signature) = random.split_at(NONCE.len());
            body.extend_from_slice(signers.get(u32::from_le_bytes(*place) as usize)?);
            body.extend_from_slice(texts.split_off(..NONCE.start - SIGNER_BYTES)?);
            body.extend_from_slice(nonce);
            body.extend_from_slice(texts.split_off(..u32::from_le_bytes(*length) as usize)?);
            body.extend_from_slice(signature);
        }
        Some(body)
    }

    fn receipts(&self, body: &[u8]) -> Option<Receipts> {
        let body: Body = borsh::from_slice(body).ok()?;
        let mut receipts: Receipts = borsh::from_slice(&self.receipts.open(Part::Receipts)?).ok()?;
        for (receipt, transaction) in receipts.list.iter_mut().zip(&body.transactions) {
            (receipt.id, receipt.expires) = (transaction.id(&self.chain_id), transaction.expires);
        }
        Some(receipts)
    }
}

/// The encoding of one part of a packed block, unless that is malformed.
pub fn unpack(record: &[u8], part: Part) -> Option<Vec<u8>> {
    let packed = Packed::read(record)?;
    match part {
        Part::Body => packed.body(),
        Part::Receipts => Some(encode(&packed.receipts(&packed.body()?)?)),
    }
}

/// Whether `record` is the packed block that `header` names.
pub fn fits(record: &[u8], header: &Header) -> bool {
    let receipts = Packed::read(record).and_then(|packed| {
        packed.receipts(&packed.body().filter(|body| encoded_body_hash(body) == header.body_hash)?)
    });
    receipts.is_some_and(|receipts| receipts_hash(&receipts) == header.receipts_hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_of_any_number_of_frames_opens_whole() {
        for length in [0, FRAME_BYTES, FRAME_BYTES + 1, 3 * FRAME_BYTES] {
            let bytes = Vec::from_iter((0..length).map(|at| (at * at / 7) as u8));
            let mut column = Compressed::of(&bytes);
            assert!(column.open(Part::Body) == Some(bytes));
            column.0.pop();
            assert!(column.open(Part::Body).is_none());
        }
    }
}
