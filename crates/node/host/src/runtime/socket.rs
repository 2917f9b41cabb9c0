//! Connections, real or simulated, that are dropped when they fall silent.
//!
//! Data moves in pieces, each with its own timeout. So a large message on a slow link gets through,
//! and a claimed length takes memory only as its bytes arrive.
//!
//! A caller is a stranger until it has acknowledged the answer to its greeting, which ends the handshake either way.
//! The greeting is signed, but anybody can replay it. When too many strangers wait, the oldest of the larger group is
//! dropped: those that were answered, or the others. So neither idle connections nor replays keep anybody out.
//! A caller from a validator's own address is dropped only after all others, so no number of addresses does either.

use super::{Backend, Context};
use crate::sim::net;
use commonware_runtime::{
    self as runtime, Clock, Error, IoBufs, ListenerOf, Resolver, SinkOf, Spawner, Stream as _, StreamOf,
    Supervisor, tokio as real,
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::{IpAddr, SocketAddr},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tokio::sync::Notify;

const PIECE_BYTES: usize = 256 << 10;

/// The library calls `accept` again at once, though the cause, such as a lack of descriptors, has hardly passed.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// The size of a handshake's last message. The reads of its length are shorter.
const ACKNOWLEDGMENT_BYTES: usize = 32;

/// A caller in its handshake. Its stream keeps this alive until that is over.
#[derive(Default)]
struct Stranger {
    is_expected: bool,
    is_answered: AtomicBool,
    /// Tells its stream to end.
    dismissal: Notify,
}

/// The addresses of each host from which a validator should call.
#[derive(Default)]
pub(super) struct Expected(Mutex<BTreeMap<String, Vec<IpAddr>>>);

impl Expected {
    fn contains(&self, caller: IpAddr) -> bool {
        self.0.lock().values().flatten().any(|address| address.to_canonical() == caller.to_canonical())
    }
}

impl Context {
    /// Names the hosts whose handshakes give way last. A name is looked up when it is first given.
    pub fn expect_callers(&self, hosts: BTreeSet<String>) {
        let mut expected = self.settings.expected.0.lock();
        expected.retain(|host, _| hosts.contains(host));
        for host in hosts {
            let addresses = expected.entry(host.clone()).or_insert_with(|| Vec::from_iter(host.parse().ok()));
            if addresses.is_empty() {
                self.child("names").spawn(async move |context| {
                    let found = context.resolve(&host).await.unwrap_or_default();
                    context.settings.expected.0.lock().entry(host).and_modify(|addresses| *addresses = found);
                });
            }
        }
    }
}

/// Ends the handshake of the oldest stranger of the larger group.
fn dismiss_one(strangers: &mut VecDeque<Weak<Stranger>>) {
    let waiting = || strangers.iter().enumerate().filter_map(|(index, it)| Some((index, it.upgrade()?)));
    let is_answered = |it: &Stranger| it.is_answered.load(Ordering::Relaxed);
    let are_most_answered = 2 * waiting().filter(|(_, it)| is_answered(it)).count() > strangers.len();
    let first = waiting().min_by_key(|(_, it)| (it.is_expected, is_answered(it) != are_most_answered));
    if let Some((index, stranger)) = first {
        strangers.remove(index);
        stranger.dismissal.notify_one();
    }
}

enum Either<R, S> {
    Real(R),
    Simulated(S),
}

type Sending = Either<SinkOf<real::Context>, net::Sink>;
type Receiving = Either<StreamOf<real::Context>, net::Stream>;

pub struct Listener(Either<ListenerOf<real::Context>, net::Listener>, Arc<Context>, VecDeque<Weak<Stranger>>);
pub struct Sink(Sending, Arc<Context>, Weak<Stranger>);
pub struct Stream(Receiving, Arc<Context>, Option<Arc<Stranger>>);

async fn unless_silent<T>(
    context: &Context,
    work: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    tokio::select! {
        biased;
        result = work => result,
        () = async { context.sleep(context.settings.silence).await } => Err(Error::Timeout),
    }
}

impl runtime::Network for Context {
    type Listener = Listener;

    async fn bind(&self, address: SocketAddr) -> Result<Listener, Error> {
        let listener = match &self.backend {
            Backend::Real(context, _) => Either::Real(context.bind(address).await?),
            Backend::Simulated(context, boot) => Either::Simulated(net::bind(context, boot, address)),
        };
        Ok(Listener(listener, Arc::new(self.child("socket")), VecDeque::new()))
    }

    async fn dial(&self, address: SocketAddr) -> Result<(Sink, Stream), Error> {
        let (sink, stream) = match &self.backend {
            Backend::Real(context, _) => {
                let (sink, stream) = context.dial(address).await?;
                (Either::Real(sink), Either::Real(stream))
            }
            Backend::Simulated(context, boot) => {
                let (sink, stream) = net::dial(context, boot, address)?;
                (Either::Simulated(sink), Either::Simulated(stream))
            }
        };
        let context = Arc::new(self.child("socket"));
        Ok((Sink(sink, context.clone(), Weak::new()), Stream(stream, context, None)))
    }
}

impl runtime::Resolver for Context {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        match &self.backend {
            Backend::Real(context, _) => context.resolve(host).await,
            Backend::Simulated(context, _) => context.resolve(host).await,
        }
    }
}

impl runtime::Listener for Listener {
    type Sink = Sink;
    type Stream = Stream;

    async fn accept(&mut self) -> Result<(SocketAddr, Sink, Stream), Error> {
        let Self(listener, context, strangers) = self;
        let accepted = match listener {
            Either::Real(listener) => (listener.accept().await)
                .map(|(address, sink, stream)| (address, Either::Real(sink), Either::Real(stream))),
            Either::Simulated(listener) => (listener.accept().await)
                .map(|(address, sink, stream)| (address, Either::Simulated(sink), Either::Simulated(stream))),
        };
        if accepted.is_err() {
            context.sleep(ACCEPT_PAUSE).await;
        }
        let (address, sink, stream) = accepted?;
        strangers.retain(|stranger| stranger.strong_count() > 0);
        if strangers.len() >= context.settings.max_strangers {
            dismiss_one(strangers);
        }
        let stranger = Arc::new(Stranger {
            is_expected: context.settings.expected.contains(address.ip()),
            ..Stranger::default()
        });
        strangers.push_back(Arc::downgrade(&stranger));
        let sink = Sink(sink, context.clone(), Arc::downgrade(&stranger));
        Ok((address, sink, Stream(stream, context.clone(), Some(stranger))))
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        match &self.0 {
            Either::Real(listener) => listener.local_addr(),
            Either::Simulated(listener) => Ok(listener.address()),
        }
    }
}

impl runtime::Sink for Sink {
    async fn send(&mut self, data: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let mut data = data.into();
        if let Some(stranger) = std::mem::take(&mut self.2).upgrade() {
            stranger.is_answered.store(true, Ordering::Relaxed);
        }
        while !data.is_empty() {
            let piece = data.split_to(data.len().min(PIECE_BYTES));
            self.1.traffic().sent_bytes.fetch_add(piece.len() as u64, Ordering::Relaxed);
            match &mut self.0 {
                Either::Real(sink) => unless_silent(&self.1, sink.send(piece)).await?,
                Either::Simulated(sink) => sink.send(piece.coalesce()),
            }
        }
        Ok(())
    }
}

impl Stream {
    async fn read(&mut self, length: usize) -> Result<IoBufs, Error> {
        let mut data = IoBufs::default();
        while data.len() < length {
            let wanted = (length - data.len()).min(PIECE_BYTES);
            data.append(match &mut self.0 {
                Either::Real(stream) => unless_silent(&self.1, stream.recv(wanted)).await?.coalesce(),
                Either::Simulated(stream) => unless_silent(&self.1, stream.recv(wanted)).await?,
            });
            self.1.traffic().received_bytes.fetch_add(wanted as u64, Ordering::Relaxed);
        }
        Ok(data)
    }
}

impl runtime::Stream for Stream {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let Some(stranger) = self.2.clone() else { return self.read(length).await };
        let read = tokio::select! {
            biased;
            result = self.read(length) => result,
            () = stranger.dismissal.notified() => Err(Error::Closed),
        };
        self.2.take_if(|it| length >= ACKNOWLEDGMENT_BYTES && it.is_answered.load(Ordering::Relaxed));
        read
    }

    fn peek(&self, length: usize) -> &[u8] {
        match &self.0 {
            Either::Real(stream) => stream.peek(length),
            Either::Simulated(stream) => stream.peek(length),
        }
    }
}
