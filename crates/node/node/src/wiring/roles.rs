//! The tasks that a validator and a follower run.

use super::parts::Parts;
use crate::{
    life::Event,
    links::{Exchange, Turns, Upstream, Vouching},
    membership::Contacts,
    protocols::Protocols,
};
use futures::{FutureExt, TryFutureExt, future::try_join};
use std::{
    convert::Infallible,
    future::{pending, ready},
    sync::Arc,
    time::Duration,
};
use stepwise_chain::{Data, Peers, Result, Source};
use stepwise_consensus::{Keys, Links, Network, Vet};
use stepwise_host::{ClockMemory, WitnessClock};
use stepwise_lifecycle::Halt;
use tokio::sync::watch;

/// What a node does, and whom it talks to.
pub enum Role {
    /// It votes.
    Validator(Box<Validator>),
    /// It reads finalized blocks from these nodes, and relays submissions to them.
    Follower(Vec<Arc<dyn Upstream>>),
}

/// A validator's keys and connections.
pub struct Validator {
    /// Its private keys.
    pub keys: Keys,
    /// From `Network::start`.
    pub network: Network,
    /// From `Network::start`.
    pub links: Links,
    /// How many runs in a row consensus has ended by a panic. After a few, its storage counts as damaged.
    pub failed_runs: u32,
    /// Where its machine remembers its steady clock.
    pub clock_memory: Arc<dyn ClockMemory>,
    /// Where its remote witness does, if it has one.
    pub witness_clock: Option<Box<dyn WitnessClock>>,
    /// Whether it keeps the chain from raising its protocol by itself.
    pub keeps_protocol: bool,
}

/// Runs a node until it should start again.
pub async fn run(parts: &Parts, role: Role) -> Halt {
    match role {
        Role::Follower(upstream) => run_follower(parts, &upstream).await,
        Role::Validator(mut validator) => {
            parts.clock.recall(&*validator.clock_memory);
            let witness = validator.witness_clock.take();
            together!(run_validator(parts, &validator), parts.clock.share_with(witness))
        }
    }
}

async fn run_follower(parts: &Parts, upstream: &[Arc<dyn Upstream>]) -> Halt {
    let env = &parts.env;
    let sources = upstream.iter().map(|node| Arc::new(Vouching(node.clone())) as Arc<dyn Source>).collect();
    parts.tips.ask_through(upstream);
    // New transactions stay with a node that takes them, while the relay goes round them all.
    let [for_new, for_relay] = [(); 2].map(|()| Turns::new(&env.host, upstream));
    let work = async |data: Data, peers: Peers| {
        together!(
            try_join(parts.catch_up.keep_up(&data, &peers, env.tick()), peers.archive_snapshots(&data))
                .map_ok(|(never, _)| never),
            parts.tips.watch(&peers),
            parts.seals.watch(&peers),
            parts.seals.show_upstream(&data, &peers),
            parts.tips.survey_upstream(&peers, upstream.len()),
            peers.archive_history(&data),
            parts.sweeper.sweep_ahead(),
            parts.relay.relay(&for_relay),
            parts.preparation.prepare_upgrades(None),
        )
    };
    let peers = Peers::new(env.host.clone(), &env.genesis, sources);
    together!(parts.runner.live(peers, pending(), work), parts.keeper.keep(Some(&for_new)))
}

async fn run_validator(parts: &Parts, validator: &Validator) -> Halt {
    let (env, Validator { keys, network, links, .. }) = (&parts.env, validator);
    let exchange = Exchange::new(links.sync.clone(), env.host.random());
    let peers =
        Peers::with_committee(env.host.clone(), &env.genesis, network.committee().clone(), Vec::new());
    let contacts = Contacts { network, exchange: &exchange, peers: &peers };
    parts.roster.recall_peers(&contacts);
    parts.leave.ask_through(exchange.clone());
    let work = |data, _| validate(parts, validator, &contacts, data);
    let seek = parts.roster.follow(&contacts, keys, links);
    together!(
        parts.runner.live(Ok(peers.clone()), seek, work),
        parts.roster.keep_moves(network),
        parts.cure.attend_while_full(network),
        parts.seating.hang_up_once_abandoned(network),
        parts.keeper.keep(None),
        exchange.serve(|request| {
            parts.leave.overhear(&request);
            parts.answerer.answer(request)
        }),
    )
}

/// What a validator does once its data is open.
async fn validate(
    parts: &Parts,
    validator: &Validator,
    contacts: &Contacts<'_>,
    data: Data,
) -> Result<Infallible> {
    let Validator { keys, network, links, failed_runs, clock_memory, keeps_protocol, .. } = validator;
    let is_seated = watch::Sender::new(true);
    parts.life.tell(Event::Unseated);
    contacts.peers.attach(&data);
    network.vet_peers(vet(parts.protocols.clone(), contacts.peers.clone()));
    parts.stranded.return_if_noted(network, &data).await?;
    let voting = async {
        parts.cure.cure(network, &data, *failed_runs).await?;
        parts.seating.vote(network, &data, &is_seated).await
    };
    let keeping_up = async {
        let mut is_seated = is_seated.subscribe();
        loop {
            let patience = match *is_seated.borrow_and_update() {
                true => 2 * parts.env.block_time() + Duration::from_secs(1),
                false => parts.env.tick(),
            };
            tokio::select! {
                biased;
                _ = is_seated.changed() => {}
                () = parts.env.new_block_time() => {}
                result = parts.catch_up.keep_up(&data, contacts.peers, patience) => break result,
            }
        }
    };
    let leading = async {
        tokio::select! {
            biased;
            result = voting => result,
            result = keeping_up => result,
            result = parts.roster.follow(contacts, keys, links) => result,
        }
    };
    together!(
        leading,
        parts.tips.watch(contacts.peers),
        parts.seals.watch(contacts.peers),
        parts.laggards.watch(contacts.exchange),
        parts.leave.watch(),
        parts.reports.send(&links.pace),
        parts.sweeper.sweep_ahead(),
        parts.clock.show(&links.pace, &**clock_memory),
        parts.reports.receive(&links.pace),
        parts.protocols.advertise(&links.governance, *keeps_protocol),
        parts.coverages.tell(&links.governance),
        parts.reader.run(&links.governance),
        parts.hints.run(&links.governance),
        parts.forwarder.receive_messages(&links.governance),
        parts.forwarder.receive_transactions(&links.transactions),
        parts.keeper.admit_due(),
        parts.forwarder.forward(&links.transactions, &links.governance),
        parts.preparation.prepare_upgrades(Some(&keys.identity)),
    )
}

/// Whom consensus may hear. After a loss that 0.5.0 signed, an old home's certificates may be valid.
fn vet(protocols: Arc<Protocols>, peers: Peers) -> Vet {
    Box::new(move |validator| {
        if protocols.is_too_old(&validator) {
            return Some(ready(false).boxed());
        }
        stepwise_trust::legacy::branchless_loss(&peers.epochs())?;
        let peers = peers.clone();
        Some(async move { peers.shares_branch(validator).await }.boxed())
    })
}
