//! Requests and answers between validators, over the sync link.

use super::decode::{decode, receive};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_consensus::Link;
use stepwise_types::{PublicKey, encode};
use tokio::sync::oneshot;

/// The requests answered at once, in each lane. Each may hold a few MiB.
const ANSWERING: usize = 4;

/// The requests that one peer may have waiting.
const WAITING_PER_PEER: usize = 48;

/// A request or an answer, with the number that pairs them.
#[derive(BorshSerialize, BorshDeserialize)]
enum Envelope {
    Request(u64, Vec<u8>),
    Answer(u64, Vec<u8>),
}

/// Who waits for each peer's answer to each request.
type Asked = BTreeMap<(PublicKey, u64), oneshot::Sender<Vec<u8>>>;

/// Peers' requests, in order. Chunks have a lane of their own, since they wait for a gap between blocks. So have
/// challenges to gather answers for, which wait for other validators.
#[derive(Default)]
struct Lanes {
    waiting: VecDeque<(PublicKey, u64, Request)>,
    answering: [usize; 3],
}

fn lane(request: &Request) -> usize {
    if let Request::Gather(_) = request { 2 } else { request.is_bulk().into() }
}

impl Lanes {
    /// Queues a request, or gives its refusal.
    fn queue(&mut self, peer: PublicKey, number: u64, bytes: &[u8]) -> Option<Response> {
        let held = self.waiting.iter().filter(|(from, ..)| *from == peer).count();
        match Request::decode(bytes) {
            Ok(request) if held < WAITING_PER_PEER => self.waiting.push_back((peer, number, request)),
            _ => return Some(Response::Unavailable),
        }
        None
    }

    /// Takes the first request whose lane has room.
    fn start(&mut self) -> Option<(PublicKey, u64, Request)> {
        let index = self.waiting.iter().position(|(.., it)| self.answering[lane(it)] < ANSWERING)?;
        self.waiting.remove(index).inspect(|(.., request)| self.answering[lane(request)] += 1)
    }
}

/// This validator's end of the sync link.
pub struct Exchange {
    link: Link,
    next_number: AtomicU64,
    asked: Mutex<Asked>,
}

struct Peer {
    exchange: Arc<Exchange>,
    identity: PublicKey,
}

impl Exchange {
    /// Numbers start at random, so that an answer to an earlier process is never taken as fresh.
    pub fn new(link: Link, random: [u8; 8]) -> Arc<Self> {
        Arc::new(Self { link, next_number: u64::from_le_bytes(random).into(), asked: Mutex::default() })
    }

    pub fn source(self: &Arc<Self>, identity: PublicKey) -> Arc<dyn Source> {
        Arc::new(Peer { exchange: self.clone(), identity })
    }

    /// Those that it has a link to.
    pub fn peers(&self) -> Vec<PublicKey> {
        self.link.peers()
    }

    /// Answers peers, and hands their answers to those who asked.
    pub async fn serve<F: Future<Output = Response>>(&self, respond: impl Fn(Request) -> F) -> Infallible {
        let mut lanes = Lanes::default();
        let mut answering = FuturesUnordered::new();
        // An answer goes back the way that its request came.
        let mut asked_aside = BTreeMap::new();
        loop {
            while let Some((peer, number, request)) = lanes.start() {
                let lane = lane(&request);
                answering.push(respond(request).map(move |response| (lane, peer, number, response)));
            }
            let answer = tokio::select! {
                biased;
                Some((lane, peer, number, response)) = answering.next() => {
                    lanes.answering[lane] -= 1;
                    Some((peer, number, response))
                }
                (peer, envelope) = receive(&self.link) => self.sort(peer, envelope, &mut lanes),
                (peer, message, reply) = self.link.recv_aside() => {
                    let Some((_, request @ Envelope::Request(number, _))) = decode((peer, message)) else { continue };
                    asked_aside.insert((peer, number), reply);
                    self.sort(peer, request, &mut lanes)
                }
            };
            let Some((peer, number, response)) = answer else { continue };
            let message = encode(&Envelope::Answer(number, encode(&response))).into();
            if let Some(reply) = asked_aside.remove(&(peer, number)) {
                reply(message);
            } else {
                self.link.send(peer, message);
            }
        }
    }

    /// Hands an answer to its asker, or queues a request. Gives the refusal of one that cannot be queued.
    fn sort(
        &self,
        peer: PublicKey,
        envelope: Envelope,
        lanes: &mut Lanes,
    ) -> Option<(PublicKey, u64, Response)> {
        match envelope {
            Envelope::Answer(number, bytes) => {
                // It may have stopped waiting.
                let _ = self.asked.lock().remove(&(peer, number))?.send(bytes);
            }
            Envelope::Request(number, bytes) => {
                return lanes.queue(peer, number, &bytes).map(|refusal| (peer, number, refusal));
            }
        }
        None
    }
}

impl Source for Peer {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        async move {
            let Exchange { link, next_number, asked } = &*self.exchange;
            // The link would drop the request silently, and the caller would wait out its timeout.
            if !self.is_reachable() {
                return Err(SourceError("it is not connected".to_owned()));
            }
            let number = next_number.fetch_add(1, Ordering::Relaxed);
            let message = encode(&Envelope::Request(number, encode(&request)));
            let read = |bytes: &[u8]| Response::decode(bytes).map_err(|error| SourceError(error.to_string()));
            if request.is_bulk()
                && let Some(answer) = link.ask_aside(self.identity, message.clone().into()).await
                && let Some((_, Envelope::Answer(_, bytes))) = decode((self.identity, answer))
            {
                return read(&bytes);
            }
            let (sender, answer) = oneshot::channel();
            {
                let mut asked = asked.lock();
                asked.retain(|_, asker| !asker.is_closed());
                asked.insert((self.identity, number), sender);
            }
            if !link.send(self.identity, message.into()) {
                return Err(SourceError("the quota for it is spent".to_owned()));
            }
            tokio::select! {
                biased;
                answer = answer => read(&answer.map_err(|error| SourceError(error.to_string()))?),
                () = link.disconnected(&self.identity) => Err(SourceError("its connection has ended".to_owned())),
            }
        }
        .boxed()
    }

    fn is_reachable(&self) -> bool {
        self.exchange.link.is_connected(&self.identity)
    }

    fn identity(&self) -> Option<PublicKey> {
        Some(self.identity)
    }

    fn name(&self) -> String {
        self.identity.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_that_wait_hold_up_no_other_request() {
        let chunk =
            Request::Chunk(1, borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap());
        let requests = std::iter::repeat_n(chunk, 10).chain([Request::Tip]);
        let waiting = (0..).zip(requests).map(|(number, it)| (PublicKey([1; 32]), number, it)).collect();
        let mut lanes = Lanes { waiting, ..Lanes::default() };
        let started = std::iter::from_fn(|| lanes.start()).map(|(_, number, _)| number);
        assert_eq!(Vec::from_iter(started), [0, 1, 2, 3, 10]);
    }

    #[test]
    fn envelopes_are_pinned() {
        assert_eq!(encode(&Envelope::Request(7, vec![9])), b"\0\x07\0\0\0\0\0\0\0\x01\0\0\0\x09");
        assert_eq!(encode(&Envelope::Answer(7, vec![9])), b"\x01\x07\0\0\0\0\0\0\0\x01\0\0\0\x09");
    }
}
