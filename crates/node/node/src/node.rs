//! The facade through which the server and the process use a node.

use crate::{
    blocks::Staging,
    env::Env,
    health::{Failure, Health, PeerHealth, Refused, TransactionStatus, Unanswered, Unavailable},
    life::Event,
    membership::Staying,
    wiring::{self, Parts, Role},
};
use futures::{FutureExt, future::BoxFuture};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use stepwise_chain::{Data, Epochs, History, Request, Response, Storage};
use stepwise_consensus::{Ancestors, App, RecoveryFile, Testimony};
use stepwise_engine::{Pending, QueryError, State};
use stepwise_host::{Host, Traffic};
use stepwise_lifecycle::Halt;
use stepwise_producer::{Effort, Work};
use stepwise_types::{
    Block, Epoch, Genesis, Hash, Header, Height, Names, Protocol, PublicKey, Seal, Transaction, Void, api,
    governance::Message,
};
use tokio::sync::watch;

/// A validator or follower. Clones are handles to the same node, which [`Node::run`] drives.
#[derive(Clone)]
pub struct Node(Arc<Parts>);

impl Node {
    /// A node that has opened nothing yet, and refuses clients. A follower has no identity.
    pub fn new(host: Host, genesis: Genesis, identity: Option<PublicKey>, storage: Storage) -> Self {
        Self::with_names(host, genesis, identity, storage, Names::default())
    }

    /// The same, and it calls validators by these names when it says whom it waits for.
    pub fn with_names(
        host: Host,
        genesis: Genesis,
        identity: Option<PublicKey>,
        storage: Storage,
        names: Names,
    ) -> Self {
        let (chain_id, names) = (genesis.chain_id(), names.into());
        let params = tokio::sync::watch::Sender::new(genesis.params);
        Self(Arc::new(Parts::new(Env { chain_id, params, host, genesis, identity, storage, names })))
    }

    /// Runs the node. It returns only after a fault of this machine, when the time has come to make a
    /// new node on the same storage. After a disagreement it goes on answering peers, and never returns.
    ///
    /// The future is boxed so that this crate compiles it, and not each crate that awaits it.
    pub fn run(&self, role: Role) -> BoxFuture<'_, Halt> {
        wiring::run(&self.0, role).boxed()
    }

    /// Gives its archive, if it has one, the blocks that fill no file yet. After a fork they may be abandoned, so they stay out.
    pub async fn archive_last_blocks(&self) -> stepwise_chain::Result<()> {
        let has_met_fork = self.0.life.status().halt().is_some_and(Halt::is_fork);
        let Some(data) = self.0.chain.data().filter(|_| !has_met_fork).cloned() else { return Ok(()) };
        self.0.env.host.blocking(move || data.archive_every_block()).await
    }

    /// The document that founded the chain.
    pub fn genesis(&self) -> &Genesis {
        &self.0.env.genesis
    }

    /// The block time and the other terms of the next block.
    pub fn params(&self) -> stepwise_types::Params {
        self.0.env.params()
    }

    /// The chain's id.
    pub fn chain_id(&self) -> Hash {
        self.0.env.chain_id
    }

    /// The latest finalized, durable state, if this node may answer clients.
    pub fn serving(&self) -> Result<State, Unavailable> {
        self.0.life.serving()
    }

    /// Announces each durable height, and each change between serving and not.
    pub fn heights(&self) -> watch::Receiver<Height> {
        self.0.life.heights()
    }

    /// Asks enough peers how far the chain is. Every block that was final before this call is at or below the answer, as
    /// far as they know. There is none if too few answer. A follower passes the question on, through at most `hops` nodes.
    pub fn ask_tip(&self, hops: u8) -> BoxFuture<'_, Option<Height>> {
        self.0.tips.ask_now(hops).boxed()
    }

    /// Keeps a validator below `height` from taking an operator's word, since a client has shown it a seal of that height
    /// which it cannot check. It blocks.
    pub fn note_claim(&self, height: Height) {
        self.0.voting.claims.note(height);
    }

    /// Why this validator does not vote, if that does not keep it from serving.
    pub fn abstention(&self) -> Option<stepwise_consensus::Wait> {
        self.0.voting.abstention()
    }

    /// Why its archive takes no blocks, if it does not.
    pub fn archive_failure(&self) -> Option<String> {
        self.0.chain.data()?.archive_failure()
    }

    /// The node's condition.
    pub fn health(&self) -> Health {
        let Parts { env, chain, life, voting, laggards, pool, work, .. } = &*self.0;
        let (pool, unavailable, (status, state)) = (pool.gauges(), life.serving().err(), life.snapshot());
        let stager = self.0.jobs.producer(|producer| producer.stager());
        let staging = stager.zip(state.as_ref()).and_then(|(stager, state)| stager.report(state));
        Health {
            vouch_refusal: match &unavailable {
                Some(reason @ (Unavailable::Disputed | Unavailable::Waiting(crate::Wait::Damaged, _))) => {
                    Some(reason.to_string())
                }
                _ => voting.voter().and_then(|voter| voter.word_refusal()).map(|it| it.to_string()),
            }
            .or_else(|| voting.claims.refusal()),
            unavailable,
            identity: env.identity,
            header: state.as_ref().map(|state| state.header().clone()),
            network_height: status.network_height().max(status.height()),
            since_last_block: status.anchor().map(|anchor| env.host.elapsed().saturating_sub(anchor.seen)),
            voting: voting.is_voting(),
            view: voting.view(),
            epoch: state.map_or_else(|| Epoch::first(&env.genesis).into(), |state| state.epoch().clone()),
            peers: voting.peers(),
            witness_time: voting.voter().and_then(|voter| voter.witness_time()),
            remotely_witnessed: voting.remotely_witnessed(),
            connected: self.0.leave.links(),
            voters: laggards.voters(),
            pool_transactions: pool.transactions,
            pool: pool.status(),
            disk_bytes: chain.data().map_or(0, Data::disk_bytes),
            free_bytes: env.free_bytes(),
            staging,
            carries: work.carries(),
            unarchived_blocks: chain.data().and_then(Data::unarchived_blocks),
            archive_gap_blocks: chain.data().and_then(Data::archive_gap_blocks),
            over_budget_blocks: work.over_budget_blocks(),
            blown_fuses: work.blown_fuses(),
        }
    }

    /// What another validator last said of itself. Nobody is asked.
    pub fn peer(&self, peer: &PublicKey) -> PeerHealth {
        PeerHealth {
            carries: self.0.protocols.carries(peer),
            lag_blocks: self.0.laggards.lag_of(peer),
            newest_protocol: self.0.protocols.newest_of(peer),
        }
    }

    /// Gives the refusal for a read that failed. The node halts only if its machine or its storage is at fault.
    pub fn fault(&self, failure: impl Into<Failure>) -> Unavailable {
        self.0.life.refuse(failure)
    }

    /// Stops voting and serving, for a process that is about to start again. It leaves no record, and the run goes on.
    pub fn stand_down(&self, reason: String) {
        let Parts { life, voting, .. } = &*self.0;
        life.tell(Event::Obstructed(Halt::Fault {
            height: life.height(),
            reason,
            damaged: false,
            unlinked: false,
        }));
        voting.stop();
    }

    /// Takes transactions from a client. The node forwards each until it is final or expired.
    pub async fn submit(&self, transactions: Vec<Transaction>) -> Vec<Result<Hash, Refused>> {
        match self.serving().err() {
            None => self.0.pool.intake.submit(transactions).await,
            Some(unavailable) => vec![Err(unavailable.into()); transactions.len()],
        }
    }

    /// Takes a governance message from a client.
    pub async fn govern(&self, message: Message) -> Result<Hash, Refused> {
        let state = self.serving()?;
        self.0.env.blocking(&self.0.messages, move |messages| messages.admit(&state, message, true)).await
    }

    /// What has become of a transaction.
    pub fn transaction(&self, id: &Hash) -> Result<TransactionStatus, Unavailable> {
        Ok(self.0.pool.status(id, &self.serving()?))
    }

    /// What a pending transaction waits for, and its likely block.
    pub async fn outlook(&self, id: Hash) -> Option<(stepwise_types::api::WaitReason, Option<Height>)> {
        self.0.pool.ask(move |owner| owner.outlook(&id)).await.flatten()
    }

    /// How many of its clients' calls wait for something other than their turn.
    pub fn calls_held_back(&self) -> usize {
        self.0.pool.gauges().held_back
    }

    /// Has the runtime answer a request from the latest finalized state, and names its height.
    pub async fn query(&self, request: String) -> Result<(Height, String), Unanswered> {
        let state = self.serving()?;
        let answer = move |node: &Self| match state.query(&request) {
            Ok(answer) => Ok((state.height(), answer)),
            Err(error) => Err(node.unanswered(&state, error)),
        };
        self.0.env.blocking(self, answer).await
    }

    /// Acts on the reason for which `state` gave no answer, and gives the refusal. It may block.
    pub fn unanswered(&self, state: &State, error: QueryError) -> Unanswered {
        match error {
            QueryError::Rejected(reason) => Unanswered::Rejected(reason),
            QueryError::Private => Unanswered::Private(error.to_string()),
            QueryError::Parked(_) => Unanswered::Parked(error.to_string()),
            QueryError::Building(_) => Unanswered::Building(error.to_string()),
            QueryError::Converting(ref account) => {
                // It is refused if the account is in demand already, or too many are.
                let _ = self.0.messages.admit(state, Message::Demand(account.clone()), true);
                Unanswered::Converting(error.to_string())
            }
            QueryError::Fault(fault) => self.fault(fault).into(),
        }
    }

    /// Answers another node, whether or not this one serves clients.
    pub fn answer(&self, request: Request) -> BoxFuture<'_, Response> {
        self.0.answerer.answer(request).boxed()
    }

    /// The finalized blocks that this node holds.
    pub fn history(&self) -> Result<History, Unavailable> {
        self.0.chain.history()
    }

    /// Whether a migration needs the room of the files that earlier states keep.
    pub fn is_short_of_room(&self) -> bool {
        self.0.chain.data().is_some_and(|data| data.is_short_of_room())
    }

    /// Who may seal each height, and the evidence for it.
    pub fn epochs(&self) -> Result<Epochs, Unavailable> {
        self.0.chain.epochs()
    }

    /// How many validators the next block has, as far as this node knows.
    pub fn validators(&self) -> usize {
        self.0.life.validators()
    }

    /// The validators, and the newcomers of a pending change, that have not said that they have `protocol`. A follower
    /// cannot tell.
    pub fn lacking(&self, state: &State, protocol: Protocol) -> Option<BTreeSet<PublicKey>> {
        self.0.protocols.lacking(state, protocol)
    }

    /// The validators that keep the chain from raising its protocol. A follower cannot tell.
    pub fn keeping_protocol(&self, state: &State) -> BTreeSet<PublicKey> {
        self.0.protocols.keeping(state)
    }

    /// Whether this is a validator that could not take the place of another that stopped now.
    pub fn is_rejoining(&self) -> bool {
        self.0.env.identity.is_some() && !self.0.voting.is_dependable()
    }

    /// Whether its key is a validator's neither in its state's epoch, nor in the latest that it has heard of.
    pub fn lacks_seat(&self) -> bool {
        self.0.leave.lacks_seat()
    }

    /// Notes that this node has just served a validator as its witness, so that the two count as stopping together.
    pub fn has_witnessed(&self, ward: PublicKey) {
        self.0.leave.has_witnessed(ward);
    }

    /// Whether the chain can spare this validator, by what the others said last.
    pub fn standing(&self) -> Staying {
        self.0.leave.standing()
    }

    /// The same, after asking them whether they stay and seeing them apply a block.
    pub fn staying(&self) -> BoxFuture<'_, Staying> {
        self.0.leave.staying().boxed()
    }

    /// Gives [`Node::staying`]. After a yes, this validator has leave to stop for
    /// [`LEAVE_SECONDS`](stepwise_types::api::LEAVE_SECONDS), in which no other counts on it.
    pub fn ask_leave(&self) -> BoxFuture<'_, Staying> {
        self.0.leave.ask().boxed()
    }

    /// Hands what is left of its leave to a process that starts itself `again`. None is given meanwhile.
    pub fn pass_on_leave<T>(&self, again: impl FnOnce(Duration) -> T) -> T {
        self.0.leave.pass_on(again)
    }

    /// Takes over what [`Node::pass_on_leave`] gave. The operator who got that leave has yet to stop the node.
    pub fn resume_leave(&self, left: Duration) {
        self.0.leave.resume(left);
    }

    /// What this node knows of the end of the chain. It answers once it has a state, and a validator once it has
    /// read its consensus storage or halted.
    pub fn testify(&self) -> BoxFuture<'_, Result<Testimony, Unavailable>> {
        self.0.testifier.testify().boxed()
    }

    /// Refuses a recovery that the operators have not signed for this chain. It needs none of the blocks.
    pub fn check_recovery(&self, file: RecoveryFile) -> BoxFuture<'_, Result<(), Refused>> {
        self.0.recoveries.check(file).boxed()
    }

    /// Ends the present term as the operators have signed, unless this node objects. A repeat does nothing.
    pub fn recover(&self, file: RecoveryFile) -> BoxFuture<'_, Result<(), Refused>> {
        self.0.recoveries.recover(file).boxed()
    }

    /// The hash of the last accepted loss, which approvals must sign. A loss that 0.5.0 signed has none.
    pub fn present_branch(&self) -> Option<Hash> {
        self.0.chain.present_branch()
    }

    /// The transactions that an accepted loss keeps out of every block after this one.
    pub fn void_after(&self, header: &Header) -> Option<Void> {
        self.0.chain.void_after(header)
    }

    /// The time that this node spent on a recent block, if this process ran it.
    pub fn work(&self, height: Height) -> Option<Work> {
        self.0.work.of(height)
    }

    /// What the calls of the latest blocks have weighed, if there were enough to tell.
    pub fn calls_weight(&self) -> Option<stepwise_types::api::CallsWeight> {
        self.0.work.calls_weight(self.params().block_time())
    }

    /// The time that this node spent on the last block that it has stored.
    pub fn latest_work(&self) -> Option<Work> {
        self.0.work.latest()
    }

    /// Waits until the latest block's state is written, which completes its [`Node::work`] and lets
    /// [`Node::answer`] offer it.
    pub async fn stored(&self) {
        self.0.work.stored().await
    }

    /// This node's full trial and shadow run of an upgrade, once they have begun.
    pub fn trial(&self, upgrade: &Pending) -> Option<api::Trial> {
        self.0.trials.view(upgrade)
    }

    /// What a validator has said of its own.
    pub fn trial_coverage(&self, validator: PublicKey, upgrade: &Pending) -> Option<api::TrialCoverage> {
        self.0.coverages.of(Some(validator), upgrade.sequence)
    }

    /// How far the validators have staged.
    pub fn staging(&self) -> Staging {
        self.0.jobs.staging()
    }

    /// The recent leader whose disk held up a fold's payments, if one did.
    pub fn slow_disk(&self) -> Option<crate::SlowDisk> {
        self.0.reader.slow_disk()
    }

    /// What is wrong with this machine's clock, its peers' or the blocks' stamps, if anything.
    pub fn clock_trouble(&self) -> Option<String> {
        self.0.clock.trouble().map(|trouble| trouble.to_string())
    }

    /// Why a follower takes no blocks although its upstream nodes may have some.
    pub fn follower_wait(&self) -> Option<String> {
        self.0.tips.peers().filter(|_| self.0.env.identity.is_none())?.unconfirmed().map(str::to_owned)
    }

    /// What this validator would take the time to be, while it does not know.
    pub fn time_guess(&self) -> Option<stepwise_types::api::TimeGuess> {
        self.0.clock.guess()
    }

    /// What the connections to other validators have carried.
    pub fn traffic(&self) -> Option<&Traffic> {
        self.0.env.host.traffic()
    }

    /// Has each piece of work on blocks take the time that `cost` gives. It is for simulations, where work takes none.
    pub fn model_costs(&self, cost: impl Fn(Effort) -> Duration + Send + Sync + 'static) {
        self.0.jobs.model_costs(cost);
    }
}

/// The node as consensus of any epoch would see it.
impl App for Node {
    fn propose(&self, ancestors: Ancestors, parent: Hash) -> BoxFuture<'_, Option<Block>> {
        self.0.driver.propose(ancestors, parent)
    }

    fn screens(&self) -> bool {
        self.0.driver.screens()
    }

    fn can_take<'a>(&'a self, header: &'a Header) -> BoxFuture<'a, bool> {
        self.0.driver.can_take(header)
    }

    fn is_harmless<'a>(&'a self, block: &'a Arc<Block>) -> BoxFuture<'a, bool> {
        self.0.driver.is_harmless(block)
    }

    fn verify(&self, block: Arc<Block>, ancestors: Ancestors) -> BoxFuture<'_, bool> {
        self.0.driver.verify(block, ancestors)
    }

    fn finalized(&self, block: Arc<Block>, seal: Option<Seal>) -> BoxFuture<'_, ()> {
        self.0.driver.finalized(block, seal)
    }

    fn entered(&self, view: u64) {
        self.0.driver.entered(view);
    }

    fn before_repair(&self) -> BoxFuture<'_, ()> {
        self.0.driver.before_repair()
    }
}
