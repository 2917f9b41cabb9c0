//! Answering peers from a node's data.

use super::{
    Offer, Part, Request, Response, Sealed,
    protocol::{MAX_HEADERS, MAX_SEALS, PIECE_BYTES},
};
use crate::{Data, Error, Handover, History, Result, history::window_of};
use std::time::SystemTime;
use stepwise_state::{ChunkId, Marks};
use stepwise_trust::Term;
use stepwise_types::{Header, Height, Seal, encode, limits::EXPIRY_WINDOW};

/// Answers [`Request`]s.
#[derive(Clone)]
pub struct Server {
    data: Data,
}

impl Server {
    /// Serves `data`.
    pub fn new(data: Data) -> Self {
        Self { data }
    }

    /// Answers one request, blocking on the disk. It fails only if this node's own disk does.
    pub fn answer(&self, request: &Request, now: SystemTime) -> Result<Response> {
        match self.try_answer(request, now) {
            Err(Error::Retry(reason)) => {
                tracing::warn!(reason, "a peer was not given an archived block");
                Ok(Response::Unavailable)
            }
            // The state needs no body, and may be the last copy.
            Err(Error::Damaged(reason)) if matches!(request, Request::Piece { part: Part::Body, .. }) => {
                tracing::error!(reason, "a peer was not given a damaged block");
                Ok(Response::Pruned)
            }
            answer => answer.inspect(|response| self.note_catching_up(request, response, now)),
        }
    }

    fn try_answer(&self, request: &Request, now: SystemTime) -> Result<Response> {
        let (genesis, history) = (self.data.genesis(), self.data.whole_history());
        let state = match (request, self.data.state()) {
            (Request::Genesis, _) => return Ok(Response::Genesis(genesis.clone().into())),
            (&Request::Handovers { epoch, recoveries }, _) => {
                return Ok(Self::handovers(self.data.epochs().handovers(), Term { epoch, recoveries }));
            }
            (_, None) => return Self::answer_from(&self.data.history(), request),
            (_, Some(state)) => state,
        };
        match *request {
            Request::Genesis | Request::Handovers { .. } => unreachable!("these need no state"),
            // A node answers these by itself.
            Request::Proposal(..)
            | Request::Ran
            | Request::Attest(_)
            | Request::Gather(_)
            | Request::Stays
            | Request::StaysAmong(_)
            | Request::Leaving
            | Request::LeavesWith
            | Request::ShowAfter(..)
            | Request::Show(_) => Ok(Response::Unavailable),
            Request::FirstCode => Ok(state
                .code(&genesis.code_hash)?
                .map_or(Response::Unavailable, |code| Response::Piece(code.into()))),
            Request::Tip => Ok(Response::Tip(self.data.reached().map(Box::new))),
            Request::Headers { from: height }
            | Request::Window(height)
            | Request::Piece { height, .. }
            | Request::NextHeld(height)
                if height > state.height() =>
            {
                Ok(Response::Behind)
            }
            Request::Headers { from } => {
                Self::headers(|height| history.header_and_seal(height), from, state.height())
            }
            Request::Window(height) => Self::window(&history, height),
            Request::Piece { part, height, index } => Self::piece(&history, part, height, index),
            Request::NextHeld(height) => {
                let archived = self.data.history_archive().and_then(|it| it.next_known(height));
                Ok(Response::NextHeld(archived.into_iter().fold(history.next_whole(height), Height::min)))
            }
            Request::Lease(height) => self.lease(height, now),
            Request::Chunk(height, ref id) => self.chunk(height, id, &Marks::default(), now),
            Request::Changes(height, ref id, ref marks) => self.chunk(height, id, marks, now),
        }
    }

    /// Keeps the blocks after a leased state while a peer is given that state, and then until that peer is near the tip.
    fn note_catching_up(&self, request: &Request, response: &Response, now: SystemTime) {
        let last = || self.data.history().last().unwrap_or(0);
        let leased = match (request, response) {
            (&Request::Chunk(height, _) | &Request::Changes(height, ..), Response::Chunk(_)) => {
                height..height + 1
            }
            (&Request::Piece { height, .. }, Response::Piece(_)) if height + EXPIRY_WINDOW <= last() => {
                0..height
            }
            _ => return,
        };
        let last = last();
        self.data.leases().note_fetch(leased, last, now);
    }

    /// Answers for a node that has blocks and no usable state. It may be their only holder. What it lacks says
    /// nothing about the chain, so it is never behind and has pruned nothing.
    pub fn answer_from(history: &History, request: &Request) -> Result<Response> {
        let Some(last) = history.last() else { return Ok(Response::Unavailable) };
        let response = match *request {
            Request::Headers { from } if from <= last => {
                Self::headers(|height| history.header_and_seal(height), from, last)?
            }
            Request::Window(height) if height <= last => Self::window(history, height)?,
            Request::Piece { part, height, index } if height <= last => {
                Self::piece(history, part, height, index)?
            }
            _ => Response::Unavailable,
        };
        Ok(if let Response::Behind | Response::Pruned = response { Response::Unavailable } else { response })
    }

    /// Ends the leases that are too old, idle or costly. Call it once a block.
    pub fn expire(&self, now: SystemTime) {
        // A disk that cannot say what is free is taken for full.
        let free_bytes = self.data.disks().state.free_bytes().unwrap_or(0);
        self.data.leases().expire(now, free_bytes);
    }

    pub(crate) fn headers(
        read: impl Fn(Height) -> Result<Option<(Header, Option<Seal>)>>,
        from: Height,
        last: Height,
    ) -> Result<Response> {
        let (mut headers, mut sealed, mut seals) = (Vec::new(), 0, 0);
        for height in from..=last.min(from + MAX_HEADERS - 1) {
            let Some((header, seal)) = read(height)? else { break };
            if seal.is_some() {
                (sealed, seals) = (headers.len() + 1, seals + 1);
            }
            headers.push((header, seal));
            if seals == MAX_SEALS {
                break;
            }
        }
        let has_reached_last = from + headers.len() as u64 > last;
        headers.truncate(sealed);
        Ok(match sealed {
            0 if has_reached_last => Response::Behind,
            0 => Response::Pruned,
            _ => Response::Headers(headers),
        })
    }

    pub(crate) fn handovers<'a>(all: impl Iterator<Item = &'a Handover>, after: Term) -> Response {
        let mut bytes = 0;
        let fits = |handover: &&Handover| {
            let is_first = bytes == 0;
            bytes += encode(handover).len();
            is_first || bytes <= PIECE_BYTES
        };
        let later = all.filter(|handover| handover.term() > after);
        Response::Handovers(later.take_while(fits).cloned().collect())
    }

    fn window(history: &History, height: Height) -> Result<Response> {
        let headers =
            window_of(height).map(|height| Ok(history.header(height)?.map(|header| (header, None))));
        Ok(headers.collect::<Result<Option<_>>>()?.map_or(Response::Pruned, Response::Headers))
    }

    fn piece(history: &History, part: Part, height: Height, index: u32) -> Result<Response> {
        let bytes = match part {
            Part::Body => history.encoded_body(height)?,
            Part::Receipts => history.encoded_receipts(height)?,
        };
        Ok(Self::piece_of(bytes, index))
    }

    pub(crate) fn piece_of(bytes: Option<Vec<u8>>, index: u32) -> Response {
        bytes.map_or(Response::Pruned, |bytes| {
            Response::Piece(bytes.chunks(PIECE_BYTES).nth(index as usize).unwrap_or_default().to_vec())
        })
    }

    fn lease(&self, height: Option<Height>, now: SystemTime) -> Result<Response> {
        self.expire(now);
        let current =
            self.data.offered().into_iter().find(|it| height.is_none_or(|height| height == it.header.height));
        let mut leases = self.data.leases();
        let granted = current.and_then(|version| leases.grant(version, now));
        let version = granted.or_else(|| {
            let shared = height.or(leases.newest())?;
            leases.renew(shared, now)
        });
        Ok(match version {
            Some(version) if self.data.history().supports_state_at(version.header.height) => {
                let sealed = version.seal.map(|seal| Sealed { header: version.header, seal });
                Response::Offer(Offer { sealed, roots: version.tree.roots() }.into())
            }
            _ => Response::Unavailable,
        })
    }

    fn chunk(&self, height: Height, id: &ChunkId, marks: &Marks, now: SystemTime) -> Result<Response> {
        let Some(version) = self.data.leases().renew(height, now) else { return Ok(Response::Unavailable) };
        Ok(version.tree.chunk_without(id, marks)?.map_or(Response::Unavailable, Response::Chunk))
    }
}
