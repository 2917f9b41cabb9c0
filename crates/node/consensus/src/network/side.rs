//! Side connections, which carry a state's chunks between two validators.
//!
//! TCP moves one window in each round trip, which at Linux's defaults is 22 MiB a second over 180 ms. The library keeps
//! one connection for each pair, where votes would also queue behind the chunks. So a node that downloads dials a few
//! more, on the same port and with the same handshake. They start with [`MARK`], and end when they fall silent.
//!
//! The caller sends questions, and gets their answers in the same order. The other end reads a question only once it has
//! sent the last answer, so a slow reader holds one answer's worth of its memory.

use super::{Handshake, LARGE, directory::Directory, inbox::SMALL};
use crate::protocol::{Peer, to_public};
use bytes::Bytes;
use commonware_runtime::{self as runtime, Clock, IoBufs, Network as _, Sink, Stream, Supervisor};
use commonware_stream::{Receiver, Sender, Upgrader};
use parking_lot::Mutex;
use rand::CryptoRng;
use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    sync::{Arc, OnceLock},
    time::Duration,
};
use stepwise_host::{Host, runtime::Context};
use stepwise_types::PublicKey;
use tokio::sync::{mpsc, oneshot};

/// The side connections that one validator keeps to another.
const CONNECTIONS: usize = 4;

/// The first byte of a side connection. The library's own start with the length of a message that is never empty.
const MARK: u8 = 0;

/// How long a connection that has ended is not dialed again.
const REST: Duration = Duration::from_secs(5);

/// Takes the answer to a question. Dropping it ends the connection.
pub type Reply = oneshot::Sender<Bytes>;

type Question = (PublicKey, Bytes, Reply);

/// A validator's side connections, in both directions.
pub struct Sides {
    host: Host,
    context: Context,
    handshake: Handshake,
    namespace: Vec<u8>,
    /// Says who may connect. It exists only once the library's network does.
    pub(super) directory: OnceLock<Arc<Mutex<Directory>>>,
    /// One that is being dialed, or rests, is `None`.
    dialed: Mutex<BTreeMap<(PublicKey, usize), Option<Line>>>,
    /// Dropping one of these ends a connection that a peer has dialed.
    accepted: Mutex<BTreeMap<PublicKey, VecDeque<oneshot::Sender<Infallible>>>>,
    asked: mpsc::Sender<Question>,
    questions: tokio::sync::Mutex<mpsc::Receiver<Question>>,
}

/// An open connection that this validator has dialed.
struct Line {
    questions: mpsc::UnboundedSender<Bytes>,
    waiting: VecDeque<Reply>,
}

impl Sides {
    pub fn new(host: &Host, context: Context, handshake: Handshake, namespace: &[u8]) -> Arc<Self> {
        let (asked, questions) = mpsc::channel(CONNECTIONS);
        Arc::new(Self {
            host: host.clone(),
            context,
            handshake,
            namespace: [namespace, b"-side"].concat(),
            directory: OnceLock::new(),
            dialed: Mutex::default(),
            accepted: Mutex::default(),
            asked,
            questions: questions.into(),
        })
    }

    /// Sends a question over the least busy connection to `peer`, if one is open. It dials those that are missing.
    pub fn ask(self: &Arc<Self>, peer: PublicKey, question: Bytes) -> Option<oneshot::Receiver<Bytes>> {
        let mut dialed = self.dialed.lock();
        for place in (0..CONNECTIONS).map(|number| (peer, number)) {
            dialed.entry(place).or_insert_with(|| {
                self.host.spawn("side", self.clone().keep(place));
                None
            });
        }
        let open = dialed.range_mut((peer, 0)..(peer, CONNECTIONS)).filter_map(|(_, line)| line.as_mut());
        let (line, (reply, answer)) = (open.min_by_key(|line| line.waiting.len())?, oneshot::channel());
        line.questions.send(question).ok()?;
        line.waiting.push_back(reply);
        Some(answer)
    }

    /// The next question of any peer. Dropping the future loses nothing.
    pub async fn question(&self) -> Question {
        self.questions.lock().await.recv().await.expect("it holds a sender itself")
    }

    async fn keep(self: Arc<Self>, place: (PublicKey, usize)) {
        self.call(place).await;
        self.dialed.lock().insert(place, None);
        self.host.sleep(REST).await;
        self.dialed.lock().remove(&place);
    }

    async fn call(&self, place: (PublicKey, usize)) -> Option<Infallible> {
        let (peer, address) = self.directory.get()?.lock().address(&place.0)?;
        let mut addresses =
            address.ingress().resolve(&self.context).await.map(Vec::from_iter).ok()?.into_iter();
        let (mut sink, stream) = loop {
            if let Ok(connection) = self.context.dial(addresses.next()?).await {
                break connection;
            }
        };
        sink.send(vec![MARK]).await.ok()?;
        let (handshake, context) = (self.handshake.clone(), self.context.child("handshake"));
        let (mut sender, mut receiver) =
            handshake.dial(context, &self.namespace, LARGE as u32, peer, stream, sink).await.ok()?;
        let (questions, mut unsent) = mpsc::unbounded_channel();
        self.dialed.lock().insert(place, Some(Line { questions, waiting: VecDeque::new() }));
        let send = async {
            loop {
                sender.send(unsent.recv().await?).await.ok()?;
            }
        };
        let receive = async {
            loop {
                let answer = receiver.recv().await.ok()?.coalesce();
                let asker = self.dialed.lock().get_mut(&place)?.as_mut()?.waiting.pop_front()?;
                // It may have stopped waiting.
                let _ = asker.send(answer.into());
            }
        };
        tokio::select! {
            biased;
            ended = send => ended,
            ended = receive => ended,
        }
    }

    /// A new connection displaces the peer's oldest, which may be left from an earlier process.
    fn accept(&self, peer: PublicKey, mut sender: impl Sender, mut receiver: impl Receiver) {
        let ((place, displaced), asked) = (oneshot::channel(), self.asked.clone());
        let mut accepted = self.accepted.lock();
        let places = accepted.entry(peer).or_default();
        places.retain(|place| !place.is_closed());
        places.push_front(place);
        places.truncate(CONNECTIONS);
        let answer = async move {
            loop {
                let question = receiver.recv().await.ok().filter(|it| it.len() <= SMALL)?.coalesce();
                let (reply, answer) = oneshot::channel();
                asked.send((peer, question.into(), reply)).await.ok()?;
                sender.send(answer.await.ok()?).await.ok()?;
            }
        };
        self.host.spawn::<Option<Infallible>>("side", async move {
            tokio::select! {
                biased;
                _ = displaced => None,
                ended = answer => ended,
            }
        });
    }
}

/// The library's handshake, which takes side connections away from it. So they are under its limits on callers.
#[derive(Clone)]
pub struct Switch(pub Arc<Sides>);

/// Why the library does not get a connection.
#[derive(Debug, thiserror::Error)]
pub enum Withheld {
    #[error(transparent)]
    Failed(<Handshake as Upgrader>::Error),
    #[error(transparent)]
    Silent(runtime::Error),
    #[error("it is a side connection")]
    Side,
}

impl Upgrader for Switch {
    const MAX_SIZE: u32 = Handshake::MAX_SIZE;
    type PublicKey = Peer;
    type Error = Withheld;
    type Sender<I: Stream, O: Sink> = <Handshake as Upgrader>::Sender<Rewound<I>, O>;
    type Receiver<I: Stream, O: Sink> = <Handshake as Upgrader>::Receiver<Rewound<I>, O>;

    fn public_key(&self) -> Peer {
        self.0.handshake.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        context: C,
        namespace: &[u8],
        max_size: u32,
        peer: Peer,
        stream: I,
        sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), Withheld> {
        let (handshake, stream) = (self.0.handshake.clone(), Rewound(None, stream));
        handshake.dial(context, namespace, max_size, peer, stream, sink).await.map_err(Withheld::Failed)
    }

    async fn listen<C, I, O, B, F>(
        self,
        context: C,
        namespace: &[u8],
        max_size: u32,
        admits: B,
        mut stream: I,
        sink: O,
    ) -> Result<(Peer, Self::Sender<I, O>, Self::Receiver<I, O>), Withheld>
    where
        C: Clock + CryptoRng,
        I: Stream,
        O: Sink,
        B: FnOnce(Peer) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let (sides, handshake) = (&self.0, self.0.handshake.clone());
        let first = stream.recv(1).await.map_err(Withheld::Silent)?.coalesce().as_ref()[0];
        if first != MARK {
            let stream = Rewound(Some(first), stream);
            let upgraded = handshake.listen(context, namespace, max_size, admits, stream, sink).await;
            return upgraded.map_err(Withheld::Failed);
        }
        let is_peer = |caller: Peer| {
            let directory = sides.directory.get();
            std::future::ready(directory.is_some_and(|it| it.lock().peer(&to_public(&caller)).is_some()))
        };
        let upgraded = handshake.listen(context, &sides.namespace, max_size, is_peer, stream, sink).await;
        let (peer, sender, receiver) = upgraded.map_err(Withheld::Failed)?;
        sides.accept(to_public(&peer), sender, receiver);
        Err(Withheld::Side)
    }
}

/// A stream, behind the byte that has been read from it.
pub struct Rewound<I>(Option<u8>, I);

impl<I: Stream> Stream for Rewound<I> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, runtime::Error> {
        let Some(first) = self.0.take_if(|_| length > 0) else { return self.1.recv(length).await };
        let mut bytes = self.1.recv(length - 1).await?;
        bytes.prepend(vec![first].into());
        Ok(bytes)
    }

    fn peek(&self, length: usize) -> &[u8] {
        if self.0.is_some() { &self.0.as_slice()[..length.min(1)] } else { self.1.peek(length) }
    }
}
