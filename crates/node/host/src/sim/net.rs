//! Simulated TCP. A cut link holds its data, as retransmission would, until it heals or an end
//! gives up.

use super::Boot;
use bytes::BytesMut;
use commonware_runtime::{Clock, Error, IoBuf, Supervisor, deterministic};
use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::sync::{mpsc, watch};

/// Data, and when it arrives.
type Packet = (SystemTime, IoBuf);

/// The links between all machines, which are named by number.
pub struct Net {
    /// The directions in which nothing passes.
    pub cuts: watch::Sender<BTreeSet<(usize, usize)>>,
    pub delay: Mutex<RangeInclusive<Duration>>,
    /// How much longer packets take to reach each machine.
    pub lags: Mutex<BTreeMap<usize, Duration>>,
    random: Mutex<ChaCha8Rng>,
    listeners: Mutex<BTreeMap<(SocketAddr, usize), mpsc::UnboundedSender<End>>>,
}

/// One end of a connection.
struct End {
    peer: usize,
    outgoing: mpsc::UnboundedSender<Packet>,
    incoming: mpsc::UnboundedReceiver<Packet>,
}

pub struct Listener {
    address: SocketAddr,
    arrivals: mpsc::UnboundedReceiver<End>,
    clock: deterministic::Context,
    boot: Arc<Boot>,
}

pub struct Sink {
    peer: usize,
    outgoing: mpsc::UnboundedSender<Packet>,
    clock: deterministic::Context,
    net: Arc<Net>,
}

pub struct Stream {
    incoming: mpsc::UnboundedReceiver<Packet>,
    buffer: BytesMut,
    direction: (usize, usize),
    cuts: watch::Receiver<BTreeSet<(usize, usize)>>,
    clock: deterministic::Context,
}

impl Net {
    pub fn new(random: ChaCha8Rng) -> Self {
        Self {
            cuts: watch::Sender::default(),
            delay: Mutex::new(Duration::from_millis(1)..=Duration::from_millis(10)),
            lags: Mutex::default(),
            random: Mutex::new(random),
            listeners: Mutex::default(),
        }
    }

    pub fn draw(&self, range: RangeInclusive<Duration>) -> Duration {
        self.random.lock().random_range(range)
    }
}

pub fn bind(clock: &deterministic::Context, boot: &Arc<Boot>, address: SocketAddr) -> Listener {
    let (sender, arrivals) = mpsc::unbounded_channel();
    boot.net().listeners.lock().insert((address, boot.number()), sender);
    Listener { address, arrivals, clock: clock.child("listener"), boot: boot.clone() }
}

/// Connects to the first machine at `address` that is listening and reachable.
pub fn dial(
    clock: &deterministic::Context,
    boot: &Boot,
    address: SocketAddr,
) -> Result<(Sink, Stream), Error> {
    let (me, net) = (boot.number(), boot.net());
    let (listeners, cuts) = (net.listeners.lock(), net.cuts.borrow().clone());
    let (&(_, peer), listener) = listeners
        .range((address, 0)..=(address, usize::MAX))
        .find(|&(&(_, peer), listener)| {
            !listener.is_closed() && !cuts.contains(&(me, peer)) && !cuts.contains(&(peer, me))
        })
        .ok_or(Error::ConnectionFailed)?;
    let (there, back) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    listener
        .send(End { peer: me, outgoing: back.0, incoming: there.1 })
        .map_err(|_| Error::ConnectionFailed)?;
    Ok(End { peer, outgoing: there.0, incoming: back.1 }.open(clock, boot))
}

impl End {
    fn open(self, clock: &deterministic::Context, boot: &Boot) -> (Sink, Stream) {
        let stream = Stream {
            incoming: self.incoming,
            buffer: BytesMut::new(),
            direction: (self.peer, boot.number()),
            cuts: boot.net().cuts.subscribe(),
            clock: clock.child("stream"),
        };
        let (peer, net) = (self.peer, boot.net().clone());
        (Sink { peer, outgoing: self.outgoing, clock: clock.child("sink"), net }, stream)
    }
}

impl Listener {
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub async fn accept(&mut self) -> Result<(SocketAddr, Sink, Stream), Error> {
        let end = self.arrivals.recv().await.ok_or(Error::Closed)?;
        let address = super::address(end.peer);
        let (sink, stream) = end.open(&self.clock, &self.boot);
        Ok((address, sink, stream))
    }
}

impl Sink {
    /// A closed connection shows on the reading side.
    pub fn send(&mut self, data: IoBuf) {
        let delay = self.net.draw(self.net.delay.lock().clone());
        let lag = self.net.lags.lock().get(&self.peer).copied().unwrap_or_default();
        let _ = self.outgoing.send((self.clock.current() + delay + lag, data));
    }
}

impl Stream {
    pub async fn recv(&mut self, length: usize) -> Result<IoBuf, Error> {
        while self.buffer.len() < length {
            let packet = self.incoming.recv().await;
            if let Some((arrival, _)) = &packet {
                self.clock.sleep_until(*arrival).await;
            }
            let direction = self.direction;
            self.cuts.wait_for(|cuts| !cuts.contains(&direction)).await.map_err(|_| Error::RecvFailed)?;
            self.buffer.extend_from_slice(packet.ok_or(Error::RecvFailed)?.1.as_ref());
        }
        Ok(self.buffer.split_to(length).into())
    }

    pub fn peek(&self, length: usize) -> &[u8] {
        &self.buffer[..length.min(self.buffer.len())]
    }
}
