//! A finalized chain, read from nodes by blocking code. [`Peers`] checks all that they send.

use crate::{Error, meter::note};
use futures::{
    StreamExt,
    future::{BoxFuture, join_all},
    stream::BoxStream,
};
use std::{sync::Arc, thread, time::Duration};
use stepwise_chain::{Epochs, Peers, Request, Response, Snapshot, Source, SourceError, fetch_genesis};
use stepwise_engine::{State, authorized_corrections};
use stepwise_host::Host;
use stepwise_types::{Block, Genesis, Hash, Header, Height, Seal, correction::Correction};
use tokio::runtime::Handle;

/// How often a request is repeated, a second apart. A node's restart should not end a long audit.
const RETRIES: u32 = 30;

/// Why work on a node's chain stopped.
pub enum Unusable {
    /// A check failed, for the reason given.
    False(String),
    /// The work could not be done.
    Error(Error),
}

impl Unusable {
    /// For a caller that has no report to put a failed check in.
    pub fn into_error(self) -> Error {
        match self {
            Self::False(reason) => Error::Refused(reason),
            Self::Error(error) => error,
        }
    }
}

impl<E: Into<Error>> From<E> for Unusable {
    fn from(error: E) -> Self {
        Self::Error(error.into())
    }
}

/// Some nodes, and the genesis document that they claim.
#[derive(Clone)]
pub struct Remote {
    runtime: Handle,
    peers: Peers,
    nodes: usize,
    genesis: Arc<Genesis>,
}

impl Remote {
    /// Takes the `expected` chain if any node serves it, and else that of the first to answer. It must be
    /// called in a tokio runtime's context, on a thread that may block.
    pub fn connect(nodes: Vec<Arc<dyn Source>>, expected: Option<Hash>) -> Result<Self, Error> {
        let runtime = Handle::current();
        let answers = runtime.block_on(join_all(nodes.iter().map(|node| fetch_genesis(&**node))));
        let chain_of = |answer: &stepwise_chain::Result<Genesis>| answer.as_ref().ok().map(Genesis::chain_id);
        let chains = Vec::from_iter(answers.iter().map(chain_of));
        let chain =
            expected.filter(|_| chains.contains(&expected)).or(chains.iter().flatten().next().copied());
        let chosen = answers.into_iter().zip(&chains).find(|(_, served)| **served == chain);
        let genesis = chosen.ok_or_else(|| Error::Refused("no node was named".to_owned()))?.0?;
        let serving = nodes.into_iter().zip(&chains).filter(|(_, served)| **served == chain);
        let sources = Vec::from_iter(serving.map(|(node, _)| Arc::new(Background(node)) as Arc<dyn Source>));
        let (nodes, peers) = (sources.len(), Peers::new(Host::current(), &genesis, sources)?);
        Ok(Self { runtime, peers, nodes, genesis: Arc::new(genesis) })
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Checks that `snapshot` belongs to this chain, or holds the accounts that founded it.
    pub fn check_origin(&self, snapshot: &Snapshot) -> Result<(), Unusable> {
        let (ours, theirs) = (snapshot.genesis(), self.genesis());
        Err(Unusable::False(if !ours.validators.is_empty() && ours != theirs {
            format!("the node serves chain {}, and the snapshot is of {}", theirs.chain_id(), ours.chain_id())
        } else if ours.ledger_root != theirs.ledger_root {
            format!(
                "the chain began with ledger root {}, and the folder has {}",
                theirs.ledger_root, ours.ledger_root
            )
        } else if ours.code_hash != theirs.code_hash {
            format!("the chain began with code {}, and the folder has {}", theirs.code_hash, ours.code_hash)
        } else {
            return Ok(());
        }))
    }

    /// Trusts the changes of validators that `snapshot` has seen, and learns of later ones from every node.
    pub fn follow_validators(&self, snapshot: &Snapshot) -> Result<(), Unusable> {
        self.peers.learn(snapshot.handovers())?;
        self.patiently(|| self.runtime.block_on(self.peers.learn_terms()))
    }

    /// The evidence for the changes of validators that are known.
    pub fn epochs(&self) -> Epochs {
        self.peers.epochs()
    }

    /// Checks a block that led to `state` against the validators that the replay itself has found. A node may
    /// have kept quiet about a change, to pass off the former ones' seals.
    pub fn check_term(&self, state: &State, seal: Option<&Seal>) -> Result<(), Unusable> {
        if state.epoch().number > self.epochs().term().epoch {
            self.patiently(|| self.runtime.block_on(self.peers.learn_terms()))?;
        }
        let epochs =
            self.epochs().through(state, None).map_err(|error| Unusable::False(error.to_string()))?;
        if epochs.term().epoch > 0 && seal.is_some_and(|seal| !epochs.verify(state.header(), seal)) {
            return Err(Unusable::False(format!("block {} is sealed by former validators", state.height())));
        }
        Ok(())
    }

    /// The height of the last sealed block that any node has.
    pub fn tip(&self) -> Result<Height, Unusable> {
        let tip = self.patiently(|| self.runtime.block_on(self.peers.tip(self.nodes)))?;
        Ok(tip.sealed.map_or(0, |sealed| sealed.header.height))
    }

    /// Every motion that authorized a correction up to height `least` or later, from a sealed state. `state` only
    /// saves fetching what has not changed since.
    pub fn corrections(&self, state: &State, least: Height) -> Result<Vec<(Height, Correction)>, Unusable> {
        let tree = self.patiently(|| self.runtime.block_on(self.peers.system_range(state.tree(), least)))?;
        Ok(authorized_corrections(&tree)?)
    }

    /// Some headers that follow `after`. The last has a seal.
    pub fn headers(&self, after: &Header) -> Result<Vec<(Header, Option<Seal>)>, Unusable> {
        let from = after.height + 1;
        if let Some(end) = self.peers.untraceable_end(from) {
            return Err(Error::Refused(format!(
                "the archive lacks some of blocks {from} to {end}, after which the validators changed, so it cannot \
                 show that the former ones forged none. `archive check` names the gap. Fill it, or audit from nodes \
                 that have those blocks"
            ))
            .into());
        }
        self.patiently(|| self.runtime.block_on(self.peers.headers(after)))
    }

    /// The headers from `header` to the first that has a seal, and that seal.
    pub fn finality(
        &self,
        header: &Header,
        mut seal: Option<Seal>,
    ) -> Result<(Vec<Header>, Option<Seal>), Unusable> {
        let mut headers = vec![header.clone()];
        let mut later = if seal.is_some() { Vec::new() } else { self.headers(header)? }.into_iter();
        while seal.is_none()
            && let Some((header, its_seal)) = later.next()
        {
            headers.push(header);
            seal = its_seal;
        }
        Ok((headers, seal))
    }

    /// The blocks from `after` to the node's tip.
    pub fn blocks(&self, after: Header) -> Blocks {
        Blocks { remote: self.clone(), after, stream: None }
    }

    /// Repeats a request that got no answer, but not one that got a false answer.
    fn patiently<T>(&self, mut request: impl FnMut() -> stepwise_chain::Result<T>) -> Result<T, Unusable> {
        use stepwise_chain::Error::{Conflict, Refused, Retry};
        let mut retries = 0;
        loop {
            match (request(), self.peers.first_lie()) {
                (Err(_), Some(lie)) => return Err(Unusable::False(format!("a false answer from {lie}"))),
                (Err(error @ (Refused(_) | Conflict { .. })), _) => {
                    return Err(Unusable::False(error.to_string()));
                }
                (Err(Retry(reason)), _) if retries < RETRIES => {
                    if retries == 0 {
                        note(format_args!("waiting for the node: {reason}"));
                    }
                    retries += 1;
                    thread::sleep(Duration::from_secs(1));
                }
                (other, _) => return Ok(other?),
            }
        }
    }
}

/// Runs each request as a task. Blocks are fetched ahead, and nobody polls those requests while a block
/// is replayed or a ledger is converted, so they would run into their time limits.
struct Background(Arc<dyn Source>);

impl Source for Background {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        let node = self.0.clone();
        let task = tokio::spawn(async move { node.ask(request).await });
        Box::pin(async { task.await.map_err(|error| SourceError(error.to_string()))? })
    }

    fn may_hold(&self, heights: std::ops::RangeInclusive<Height>) -> bool {
        self.0.may_hold(heights)
    }

    fn name(&self) -> String {
        self.0.name()
    }
}

/// A block, and its seal if it has one of its own.
pub type Finalized = (Block, Option<Seal>);

/// Finalized blocks in order.
pub struct Blocks {
    remote: Remote,
    after: Header,
    stream: Option<BoxStream<'static, stepwise_chain::Result<Finalized>>>,
}

impl Iterator for Blocks {
    type Item = Result<Finalized, Unusable>;

    fn next(&mut self) -> Option<Self::Item> {
        let next = self.remote.patiently(|| {
            let mut stream =
                self.stream.take().unwrap_or_else(|| self.remote.peers.blocks(self.after.clone()));
            let Some(next) = self.remote.runtime.block_on(stream.next()).transpose()? else {
                return Ok(None);
            };
            (self.stream, self.after) = (Some(stream), next.0.header.clone());
            Ok(Some(next))
        });
        next.transpose()
    }
}
