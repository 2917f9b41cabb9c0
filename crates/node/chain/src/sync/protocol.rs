//! The messages, in Borsh. Variants are only ever appended.

use crate::{Error, Handover, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_state::{Chunk, ChunkId, DiskFile, Marks, Roots, empty_root};
use stepwise_trust::{Attestation, Challenge, Relation, Sealed};
use stepwise_types::{
    Genesis, Hash, Header, Height, PublicKey, Seal, encoded_body_hash, encoded_receipts_hash,
    limits::{MAX_BLOCK_BYTES, MAX_BLOCK_CALLS, MAX_ERROR_BYTES, MAX_POSTINGS_BYTES},
};

/// The largest encoded [`Request`].
pub const MAX_REQUEST_BYTES: usize = 12 << 10;

/// The largest encoded [`Response`].
pub const MAX_RESPONSE_BYTES: usize = 8 << 20;

/// The size of every piece but the last. A block at 3,000 transfers a second fits in one.
pub(super) const PIECE_BYTES: usize = 6 << 20;

/// The most seals in a run of headers, which bounds the time to check it.
pub(super) const MAX_SEALS: usize = 64;

/// The most headers in a run. A longer gap between two seals takes a state sync.
pub(super) const MAX_HEADERS: u64 = 16_384;

/// A large part of a block, which travels in pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Part {
    /// The encoded body.
    Body,
    /// The encoded receipts.
    Receipts,
}

impl Part {
    pub(crate) fn max_bytes(self) -> usize {
        // The most that a receipt takes.
        const RECEIPT: usize = 45 + MAX_ERROR_BYTES;
        match self {
            Self::Body => MAX_BLOCK_BYTES,
            Self::Receipts => (MAX_BLOCK_CALLS + 1) * RECEIPT + MAX_POSTINGS_BYTES,
        }
    }

    /// Whether `bytes` encode this part of the block that `header` names.
    pub(super) fn belongs_to(self, header: &Header, bytes: &[u8]) -> bool {
        match self {
            Self::Body => encoded_body_hash(bytes) == header.body_hash,
            Self::Receipts => encoded_receipts_hash(bytes) == header.receipts_hash,
        }
    }
}

/// A state that a peer has agreed to serve for a while.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// Its block. At height 0 there is none, and the genesis document vouches for the accounts.
    pub sealed: Option<Sealed>,
    /// The root of each range. That of the cells ends the message, and is left out if there are none.
    #[borsh(serialize_with = "write_roots", deserialize_with = "read_roots")]
    pub roots: Roots,
}

fn write_roots([first @ .., cells]: &Roots, writer: &mut impl std::io::Write) -> std::io::Result<()> {
    first.serialize(writer)?;
    if *cells == empty_root() { Ok(()) } else { cells.serialize(writer) }
}

fn read_roots(reader: &mut impl std::io::Read) -> std::io::Result<Roots> {
    let ([headers, entries, system], mut rest) = (<[_; 3]>::deserialize_reader(reader)?, Vec::new());
    reader.read_to_end(&mut rest)?;
    Ok([headers, entries, system, if rest.is_empty() { empty_root() } else { borsh::from_slice(&rest)? }])
}

impl Offer {
    /// The state's height.
    pub fn height(&self) -> Height {
        self.sealed.as_ref().map_or(0, |sealed| sealed.header.height)
    }
}

/// A question to a peer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// The genesis document.
    Genesis,
    /// The module that the genesis document names.
    FirstCode,
    /// The highest sealed block that the peer has applied, even if it has gone back since.
    Tip,
    /// A run of headers that ends in a seal.
    Headers {
        /// The first height.
        from: Height,
    },
    /// The headers of the expiry window that ends at a height.
    Window(Height),
    /// A piece of a block.
    Piece {
        /// Of which part.
        part: Part,
        /// Of which block.
        height: Height,
        /// Which piece, from 0.
        index: u32,
    },
    /// A lease on the state at this height, or on the latest that can be had.
    Lease(Option<Height>),
    /// A chunk of the leased state at this height.
    Chunk(Height, ChunkId),
    /// The same, without the pages that the asker holds.
    Changes(Height, ChunkId, Marks),
    /// The handovers that begin terms after this one.
    Handovers {
        /// The term's epoch.
        epoch: u64,
        /// Its recoveries.
        recoveries: u8,
    },
    /// A piece, from 0, of what came with the peer's latest recovery.
    Proposal(ProposalPart, u32),
    /// Whether the peer votes, and has no leave to stop.
    Stays,
    /// How the peer's history is related to this block. It stops serving if it lacks it.
    Show(Box<Sealed>),
    /// The asker has just got leave to stop. It wants no answer, and every peer refuses it.
    Leaving,
    /// The same as [`Request::Stays`], with a short answer. This is the hash of the keys of the present and the pending
    /// roster, as one sorted list. A peer that knows other rosters refuses it.
    StaysAmong(Hash),
    /// The same as [`Request::Show`], for a peer that lacks these recoveries, which lead to the seal's term.
    ShowAfter(Vec<Handover>, Box<Sealed>),
    /// The validators that stop with the peer, if it has leave and is their witness. The answer is [`Response::Stays`].
    LeavesWith,
    /// The lowest height above this one at which the peer may hold a whole block.
    NextHeld(Height),
    /// The height of the last block that the peer has run, final or not. A peer refuses it if it may have run a later
    /// block before it restarted.
    Ran,
    /// The validator's own answer to a challenge. A peer of 0.8.0 refuses it.
    Attest(Challenge),
    /// A quorum's answers to a challenge, which the peer collects. A peer of 0.8.0 refuses it.
    Gather(Challenge),
}

/// What a validator needs of a recovery, besides its handover, until its term has sealed a block.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum ProposalPart {
    /// The encoded basis.
    Basis,
    /// The encoded blocks that it keeps.
    Blocks,
}

/// A peer's answer.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// It cannot serve that now: it has no state, is busy, or no longer holds the lease.
    Unavailable,
    /// It has not got that far.
    Behind,
    /// It no longer holds that block.
    Pruned,
    /// Answers [`Request::Genesis`].
    Genesis(Box<Genesis>),
    /// Answers [`Request::Tip`]. There is none before the first block is final.
    Tip(Option<Box<Sealed>>),
    /// Answers [`Request::Headers`] and [`Request::Window`].
    Headers(Vec<(Header, Option<Seal>)>),
    /// Answers [`Request::Piece`], [`Request::Proposal`] and [`Request::FirstCode`].
    Piece(Vec<u8>),
    /// Answers [`Request::Lease`].
    Offer(Box<Offer>),
    /// Answers [`Request::Chunk`] and [`Request::Changes`].
    Chunk(Chunk),
    /// Answers [`Request::Handovers`] with the oldest that fit. There are none if the peer knows no later term.
    Handovers(Vec<Handover>),
    /// Answers [`Request::Stays`] with the validators that the peer has a link to, in order, or with none if it does
    /// not stay.
    Stays(Vec<PublicKey>),
    /// Answers [`Request::Show`] with where the peer's history stands against the block.
    Shown(Relation),
    /// Answers [`Request::StaysAmong`] with a bit for each of those keys, lowest bit first, which is set for the peer
    /// and for those that it has a link to. It is empty if the peer does not stay.
    Reach(Vec<u8>),
    /// Answers [`Request::NextHeld`].
    NextHeld(Height),
    /// Answers [`Request::Ran`].
    Ran(Height),
    /// Answers [`Request::Attest`] and [`Request::Gather`].
    Attestations(Vec<Attestation>),
}

impl Request {
    /// Whether it is part of a state sync's bulk, which gives way to blocks and to other requests.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Chunk(..) | Self::Changes(..))
    }

    /// Reads a request from a peer's bytes.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        decode(bytes, "request", MAX_REQUEST_BYTES)
    }
}

impl Response {
    /// The piece of a file with this index.
    pub fn piece_of(file: &dyn DiskFile, index: u32) -> std::io::Result<Self> {
        let (size, start) = (file.size()?, u64::from(index) * PIECE_BYTES as u64);
        let mut piece = vec![0; size.saturating_sub(start).min(PIECE_BYTES as u64) as usize];
        file.read_at(start.min(size), &mut piece)?;
        Ok(Self::Piece(piece))
    }

    /// Reads a response from a peer's bytes.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        decode(bytes, "response", MAX_RESPONSE_BYTES)
    }
}

fn decode<T: BorshDeserialize>(bytes: &[u8], what: &str, limit: usize) -> Result<T> {
    if bytes.len() > limit {
        return Err(Error::Refused(format!("a sync {what} may take at most {limit} bytes")));
    }
    borsh::from_slice(bytes).map_err(|error| Error::Refused(format!("malformed sync {what}: {error}")))
}
