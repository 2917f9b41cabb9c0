//! The handle that the server and the node's own tasks share.

use crate::{
    Failure, Halt, Health, Refused, TransactionStatus, Unanswered, Unavailable, Work,
    clock::Clock,
    condition::Condition,
    driver::{Driver, Head},
    leave::Leave,
    life::Recovering,
    pool::{Messages, Pool},
};
use parking_lot::Mutex;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};
use stepwise_chain::{Data, Epochs, History, Request, Response, Server, Storage};
use stepwise_consensus::Voter;
use stepwise_engine::{QueryError, State};
use stepwise_host::Host;
use stepwise_types::{Epoch, Genesis, Hash, Height, PublicKey, Transaction, governance::Message, quorum};
use tokio::sync::watch;

/// A validator or follower. Clones are handles to the same node, which [`Node::run`] drives.
#[derive(Clone)]
pub struct Node(Arc<Shared>);

/// Locks are taken in the order of these fields. Only blocking work waits for `messages`.
pub struct Shared {
    pub(crate) host: Host,
    pub(crate) genesis: Genesis,
    pub(crate) chain_id: Hash,
    pub(crate) identity: Option<PublicKey>,
    pub(crate) storage: Storage,
    pub(crate) opened: OnceLock<(Data, Server)>,
    pub(crate) clock: Clock,
    pub(crate) driver: Driver,
    /// Held while a block that the node has fetched by itself is run and stored.
    pub(crate) replaying: tokio::sync::Mutex<()>,
    pub(crate) pool: Pool,
    /// The latest durable height. It is also sent again when the node becomes available or halts.
    pub(crate) heights: watch::Sender<Height>,
    /// The block that the next one will probably extend.
    pub(crate) head: watch::Sender<Option<Head>>,
    pub(crate) recovering: Recovering,
    pub(crate) leave: Leave,
    pub(crate) messages: Mutex<Messages>,
    pub(crate) condition: Mutex<Condition>,
}

impl std::ops::Deref for Node {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Node {
    /// A node that has opened nothing yet, and refuses clients. A follower has no identity.
    pub fn new(host: Host, genesis: Genesis, identity: Option<PublicKey>, storage: Storage) -> Self {
        Self(Arc::new(Shared {
            chain_id: genesis.chain_id(),
            identity,
            storage,
            opened: OnceLock::new(),
            clock: Clock::new(&genesis),
            driver: Driver::new(&genesis, identity),
            replaying: tokio::sync::Mutex::default(),
            pool: Pool::new(host.random()),
            heights: watch::Sender::new(0),
            head: watch::Sender::new(None),
            recovering: Recovering::default(),
            leave: Leave::default(),
            messages: Mutex::default(),
            condition: Mutex::default(),
            host,
            genesis,
        }))
    }

    /// The document that founded the chain.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The chain's id.
    pub fn chain_id(&self) -> Hash {
        self.chain_id
    }

    /// The latest finalized, durable state, if this node may answer clients.
    pub fn serving(&self) -> Result<State, Unavailable> {
        let state = self.condition.lock().serving(self.host.elapsed(), self.block_time())?.clone();
        self.check_past_recovery(state.height()).map(|()| state)
    }

    /// Whether this is a validator that could not take the place of another that stopped now.
    pub fn is_rejoining(&self) -> bool {
        self.identity.is_some() && !self.condition.lock().dependable
    }

    /// The node's condition.
    pub fn health(&self) -> Health {
        let pool = self.pool.gauges();
        let disk_bytes = self.opened.get().map_or(0, |(data, _)| data.disk_bytes());
        let (free_bytes, now) = (self.free_bytes(), self.host.elapsed());
        let (validators, unavailable) = (self.validators(), self.serving().err());
        let condition = self.condition.lock();
        Health {
            unavailable,
            identity: self.identity,
            header: condition.state.as_ref().map(|state| state.header().clone()),
            network_height: condition.network_height.max(condition.height()),
            since_last_block: condition.anchor.map(|anchor| now.saturating_sub(anchor.seen)),
            voting: condition.is_voting(now, self.block_time(), quorum(validators)),
            view: condition.view,
            epoch: (condition.state.as_ref())
                .map_or_else(|| Epoch::first(&self.genesis).into(), |state| state.epoch().clone()),
            peers: condition.peers,
            voters: &condition.voters & &condition.keeping_up,
            pool_transactions: pool.transactions,
            pool_bytes: pool.bytes,
            disk_bytes,
            free_bytes,
            over_budget_blocks: condition.over_budget_blocks,
        }
    }

    /// Announces each durable height, and each change between serving and not.
    pub fn heights(&self) -> watch::Receiver<Height> {
        self.heights.subscribe()
    }

    /// The finalized blocks that this node holds.
    pub fn history(&self) -> Result<History, Unavailable> {
        self.opened.get().map(|(data, _)| data.history()).ok_or(Unavailable::Syncing)
    }

    /// Who may seal each height, and the evidence for it.
    pub fn epochs(&self) -> Result<Epochs, Unavailable> {
        self.opened.get().map(|(data, _)| data.epochs()).ok_or(Unavailable::Syncing)
    }

    /// Takes transactions from a client. The node forwards each until it is final or expired.
    pub async fn submit(&self, transactions: Vec<Transaction>) -> Vec<Result<Hash, Refused>> {
        self.pool.intake.submit(self, transactions).await
    }

    /// Takes a governance message from a client.
    pub async fn govern(&self, message: Message) -> Result<Hash, Refused> {
        let state = self.serving()?;
        self.blocking(move |node| node.admit_message(&state, message, true)).await
    }

    /// What has become of a transaction.
    pub fn transaction(&self, id: &Hash) -> Result<TransactionStatus, Unavailable> {
        Ok(self.pool.status(id, self.serving()?.height()))
    }

    /// How many of its clients' calls wait for something other than their turn.
    pub fn calls_held_back(&self) -> usize {
        self.pool.gauges().held_back
    }

    /// Has the runtime answer a request from the latest finalized state, and names its height.
    pub async fn query(&self, request: String) -> Result<(Height, String), Unanswered> {
        self.blocking(move |node| node.query_here(&request)).await
    }

    /// The same as [`Self::query`], on the calling thread, which it may block.
    pub fn query_here(&self, request: &str) -> Result<(Height, String), Unanswered> {
        let state = self.serving()?;
        match state.query(request) {
            Ok(answer) => Ok((state.height(), answer)),
            Err(QueryError::Rejected(reason)) => Err(Unanswered::Rejected(reason)),
            Err(error @ QueryError::Parked(_)) => Err(Unanswered::Parked(error.to_string())),
            Err(ref error @ QueryError::Converting(ref account)) => {
                // It is refused if the account is in demand already, or too many are.
                let _ = self.admit_message(&state, Message::Demand(account.clone()), true);
                Err(Unanswered::Converting(error.to_string()))
            }
            Err(QueryError::Fault(fault)) => Err(self.fault(fault).into()),
        }
    }

    /// The time that this node spent on a recent block, if this process ran it.
    pub fn work(&self, height: Height) -> Option<Work> {
        self.condition.lock().work.get(&height).copied()
    }

    /// Answers another node, whether or not this one serves clients.
    pub async fn answer(&self, request: Request) -> Response {
        if self.condition.lock().may_mislead() {
            return Response::Unavailable;
        }
        if request.is_bulk() {
            self.between_blocks(self.short_patience()).await;
        }
        if let Request::Stays = request {
            return Response::Stays(self.blocking(Node::stays).await);
        }
        if let Request::Proposal(part, index) = request {
            return self.blocking(move |node| node.proposal_piece(part, index)).await;
        }
        self.blocking(move |node| {
            let Some((_, server)) = node.opened.get().filter(|_| !node.condition.lock().is_damaged()) else {
                let history = node.condition.lock().salvaged.clone();
                let response = history.and_then(|history| Server::answer_from(&history, &request).ok());
                return response.unwrap_or(Response::Unavailable);
            };
            server.answer(&request, node.host.now()).unwrap_or_else(|error| {
                node.fault(error);
                Response::Unavailable
            })
        })
        .await
    }

    /// Halts the node for a fault met while reading its state or history, and gives the refusal.
    pub fn fault(&self, failure: impl Into<Failure>) -> Unavailable {
        let height = self.condition.lock().height();
        // Damage to what was only staged goes away with a restart.
        let mut halt = failure.into().at(height);
        if let Halt::Fault { damaged: damaged @ true, .. } = &mut halt {
            let store = self.opened.get().and_then(|(data, _)| data.store());
            *damaged = !store.is_some_and(|store| store.has_lost_staged_file());
        }
        self.halt(halt)
    }

    /// Stops voting and serving, for a process that is about to start again. It leaves no record, and the run goes on.
    pub fn stand_down(&self, reason: String) {
        let mut condition = self.condition.lock();
        condition.obstacle = Some(Halt::Fault { height: condition.height(), reason, damaged: false });
        condition.voting = false;
        let voter = condition.voter.clone();
        drop(condition);
        voter.iter().for_each(Voter::stop);
        self.heights.send_modify(|_| ());
    }

    pub(crate) fn block_time(&self) -> Duration {
        self.genesis.params.block_time()
    }

    pub(crate) fn free_bytes(&self) -> u64 {
        self.storage.disks.state.free_bytes().unwrap_or(0)
    }

    /// Runs work that may block. It runs to its end even if the future is dropped.
    pub(crate) async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        let node = self.clone();
        self.host.blocking(move || work(&node)).await
    }
}
