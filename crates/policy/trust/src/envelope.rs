//! A block as consensus carries it, and the library's types made concrete.

use crate::scheme::{Peer, Scheme};
use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error, RangeCfg, Read, ReadExt, Write};
use commonware_coding::ReedSolomon;
use commonware_consensus::{
    BoundedBlock, CertifiableBlock, Heightable,
    marshal::{
        self,
        coding::{
            Coding,
            types::{coding_config_for_participants, hash_context},
        },
    },
    simplex::types as simplex,
    types::{Height, Round, View, coding},
};
use commonware_cryptography::{Digested, Digestible, Sha256, sha256::Digest};
use std::sync::Arc;
use stepwise_types::{
    Block, Body, Hash, Header, encode, encode_large, encoded_body_hash, limits::MAX_BLOCK_BYTES,
};

/// The erasure code in which blocks travel.
pub type Code = ReedSolomon<Sha256>;
/// What votes sign: the envelope's digest, the root of its shards, and the hash of its context.
pub type Commitment = coding::Commitment<Envelope, Code, Sha256>;
/// The view, its leader and the parent's commitment.
pub type Origin = simplex::Context<Commitment, Peer>;
/// How the library broadcasts blocks.
pub type Variant = Coding<Envelope, Code, Sha256, Peer>;
/// The library's store of blocks.
pub type Marshal = marshal::core::Mailbox<Scheme, Variant>;
/// One validator's vote.
pub type Vote = simplex::Vote<Scheme, Commitment>;
/// A quorum's votes.
pub type Certificate = simplex::Certificate<Scheme, Commitment>;
/// A quorum's votes to finalize.
pub type Finalization = simplex::Finalization<Scheme, Commitment>;

/// The library sees each term as a chain of its own, with one endless epoch. It accepts an epoch's last
/// block again without asking the application, so no block may claim a height anywhere near this one.
pub const EPOCH_BLOCKS: u64 = 1 << 63;

/// Covers an origin and a length.
const OVERHEAD_BYTES: usize = 256;

/// A block and where in consensus it was proposed. Its body always matches its header.
#[derive(Clone, Debug)]
pub struct Envelope {
    /// Where it was proposed.
    pub origin: Origin,
    /// The block.
    pub block: Arc<Block>,
    encoded: Bytes,
    /// The height of the block that the term follows, which the library counts as 0.
    base: u64,
}

/// The consensus digest. A commitment holds `origin_hash`, so a header and a certificate are enough
/// to check it.
pub fn digest(origin_hash: &Digest, header: &Header) -> Digest {
    Digest(Hash::of_parts(&[b"stepwise-envelope-v1", &origin_hash.0, &header.hash().0]).0)
}

/// Numbers the three kinds of certificate.
pub fn kind(certificate: &Certificate) -> usize {
    match certificate {
        Certificate::Notarization(_) => 0,
        Certificate::Nullification(_) => 1,
        Certificate::Finalization(_) => 2,
    }
}

/// A commitment to `header` with no shards behind it.
pub fn bare_commitment(header: &Header) -> Commitment {
    let zero = Digest([0; 32]);
    Commitment::from((digest(&zero, header), zero, zero, coding_config_for_participants(4)))
}

impl Envelope {
    /// Wraps a block, or says why every peer would refuse it.
    pub fn new(origin: Origin, block: Block, base: u64) -> Result<Self, &'static str> {
        let encoded = encode_large(&block).into();
        Self::checked(origin, block, encoded, base)
    }

    /// The block that a term follows. Only its header counts.
    pub fn genesis(header: Header, leader: Peer) -> Self {
        // The library's empty commitment does not decode, so it cannot stand for "no parent".
        let origin =
            Origin { round: Round::zero(), leader, parent: (View::zero(), bare_commitment(&header)) };
        let base = header.height;
        let block = Block { header, body: Body::default() };
        Self { origin, encoded: encode(&block).into(), block: Arc::new(block), base }
    }

    fn checked(origin: Origin, block: Block, encoded: Bytes, base: u64) -> Result<Self, &'static str> {
        if encoded.len() > MAX_BLOCK_BYTES {
            return Err("the block is over the size limit");
        }
        if !(base..EPOCH_BLOCKS / 2).contains(&block.header.height) {
            return Err("the height is out of range");
        }
        let body_matches = match block.header.height - base {
            0 => block.body == Body::default(),
            // A value has one encoding, and a block's is its header's and then its body's.
            _ => encoded_body_hash(&encoded[encode(&block.header).len()..]) == block.header.body_hash,
        };
        if !body_matches {
            return Err("the body does not match the header");
        }
        Ok(Self { origin, block: Arc::new(block), encoded, base })
    }

    /// Whether the header names `parent`'s header, and the next height.
    pub fn follows(&self, parent: &Self) -> bool {
        let (header, parent) = (&self.block.header, &parent.block.header);
        header.parent == parent.hash() && header.height == parent.height + 1
    }

    /// Itself, with its digest.
    pub fn digested(self) -> Digested<Self> {
        let digest = self.digest();
        Digested::precomputed(self, digest)
    }
}

impl Write for Envelope {
    fn write(&self, buffer: &mut impl BufMut) {
        self.origin.write(buffer);
        self.encoded.write(buffer);
    }
}

impl EncodeSize for Envelope {
    fn encode_size(&self) -> usize {
        self.origin.encode_size() + self.encoded.encode_size()
    }
}

impl Read for Envelope {
    type Cfg = u64;

    fn read_cfg(buffer: &mut impl Buf, base: &u64) -> Result<Self, Error> {
        let origin = Origin::read(buffer)?;
        let encoded = Bytes::read_cfg(buffer, &RangeCfg::from(..=MAX_BLOCK_BYTES))?;
        let block = borsh::from_slice(&encoded).map_err(|_| Error::Invalid("Envelope", "not a block"))?;
        Self::checked(origin, block, encoded, *base).map_err(|reason| Error::Invalid("Envelope", reason))
    }
}

impl Digestible for Envelope {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        digest(&hash_context::<Sha256, _>(&self.origin), &self.block.header)
    }
}

impl Heightable for Envelope {
    fn height(&self) -> Height {
        Height::new(self.block.header.height - self.base)
    }
}

impl commonware_consensus::Block for Envelope {
    fn parent(&self) -> Digest {
        self.origin.parent.1.block()
    }
}

impl CertifiableBlock for Envelope {
    type Context = Origin;

    fn context(&self) -> Origin {
        self.origin.clone()
    }
}

impl BoundedBlock for Envelope {
    fn max_encode_size(_: &u64) -> usize {
        MAX_BLOCK_BYTES + OVERHEAD_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_codec::{Decode, Encode};
    use commonware_consensus::marshal::coding::types::CodedBlock;
    use commonware_cryptography::{Committable, Signer, ed25519};
    use commonware_parallel::Sequential;
    use stepwise_types::encode;

    /// What a peer would send, whether or not it is sound.
    fn received(spoil: fn(&mut Header)) -> (Envelope, Result<Envelope, Error>) {
        let zeros: Header = borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
        let parent = Envelope::genesis(zeros.clone(), ed25519::PrivateKey::from_seed(1).public_key());
        let mut header =
            Header { height: 1, parent: zeros.hash(), body_hash: Body::default().hash(), ..zeros };
        spoil(&mut header);
        let block = Block { header, body: Body::default() };
        let sent = Envelope {
            origin: parent.origin.clone(),
            encoded: encode(&block).into(),
            block: Arc::new(block),
            base: 0,
        };
        (parent, Envelope::decode_cfg(sent.encode(), &0))
    }

    #[test]
    fn a_peers_block_must_match_its_header_and_follow_its_parent() {
        let follows = |spoil| {
            let (parent, child) = received(spoil);
            child.ok().map(|child| child.follows(&parent))
        };
        assert_eq!(follows(|_| {}), Some(true));
        assert_eq!(follows(|header| header.parent.0[0] ^= 1), Some(false));
        assert_eq!(follows(|header| header.height = 2), Some(false));
        assert_eq!(follows(|header| header.body_hash.0[0] ^= 1), None);
        assert_eq!(follows(|header| header.height = EPOCH_BLOCKS - 1), None);
    }

    #[test]
    fn the_digest_covers_the_header_and_the_origin() {
        let envelope = received(|_| {}).1.unwrap();
        assert_ne!(envelope.digest(), received(|header| header.weight = 1).1.unwrap().digest());
        let mut moved = envelope.clone();
        moved.origin.parent.0 = View::new(1);
        assert_ne!(envelope.digest(), moved.digest());
    }

    /// The commitment covers the shards, so it also pins the library's erasure code.
    #[test]
    fn an_envelope_and_its_commitment_are_pinned() {
        let envelope = received(|_| {}).1.unwrap();
        let (bytes, coding) = (envelope.encode(), coding_config_for_participants(7));
        let coded = CodedBlock::<_, Code, Sha256>::encode(envelope.digested(), coding, &Sequential);
        let commitment = futures::executor::block_on(coded).commitment().encode();
        assert_eq!(
            Hash::of_parts(&[&bytes, &commitment]).to_string(),
            "8cd9e7c880193651f50feeb074b65a0d7d9e5a5cdabde480b18aa2dd518b298b"
        );
    }
}
