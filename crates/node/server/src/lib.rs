//! The HTTP API of a node.
//!
//! A request passes four stages. `connections` bounds the sockets, `access` decides who may use which route,
//! `lanes` bounds the requests and bytes of each kind of work, so that a flood of one kind leaves the others free, and a handler in
//! `routes` asks the node, taking `turns` for whatever blocks. Ledger state is read only through `Node::serving`.
//! At each stage, `shares` keeps one caller from taking all.

mod access;
mod briefing;
mod checkpoints;
mod connections;
mod earlier;
mod extract;
mod gate;
mod hosts;
mod indexing;
mod lanes;
mod limiter;
mod metrics;
mod notices;
mod openapi;
mod overview;
mod owners;
mod pauses;
mod payments;
mod rate;
mod recent;
mod refusal;
mod routes;
mod shares;
mod time_left;
mod turns;
mod unparsed;
mod validators;
mod views;
mod voters;
mod witness;

pub use access::{AccessLog, Tls};
pub use witness::{Desk, serve_witness};

use access::{Door, Sent, Token};
use connections::Site;
use hosts::Hosts;
use metrics::Metrics;
use payments::Payments;
use recent::Recent;
use refusal::Refusal;
use shares::Room;
use std::{io, num::NonZeroU32, path::PathBuf, sync::Arc};
use stepwise_chain::History;
use stepwise_engine::State;
use stepwise_node::Node;
use stepwise_types::{Height, Names, SecretKey, api::MAX_BATCH};
use tokio::{
    net::TcpListener,
    time::{Instant, timeout_at},
};
use turns::Turns;

/// The elements of all arrays being admitted. A tiny element can need a far larger answer, so bounding
/// bytes is not enough.
const ARRAY_ELEMENTS: usize = 10 * MAX_BATCH;

/// The bytes of members' transactions that wait for the pool's verdict. It is less than the node lets wait in all, so
/// one member cannot fill that.
const INTAKE_BYTES: usize = 24 << 20;

/// Where and to whom a node serves its API.
pub struct Options {
    /// The plain listener.
    pub listener: TcpListener,
    /// The secret that it asks for, unless it is open.
    pub token: Option<String>,
    /// The TLS listener, and its certificates.
    pub tls: Option<(TcpListener, Arc<Tls>)>,
    /// The files of the authority and the certificate with which the node asks others.
    pub client_certificates: [Option<PathBuf>; 2],
    /// Where requests are recorded.
    pub access_log: Arc<AccessLog>,
    /// The requests of each kind that one address may make in a second.
    pub requests_per_second: NonZeroU32,
    /// The public names by which clients may address the plain listener.
    pub hosts: Vec<String>,
    /// What the node calls operators and validators.
    pub names: Names,
    /// The node's work as a witness.
    pub desk: Desk,
    /// The folder for the index of statements, if the node keeps one.
    pub statements: Option<PathBuf>,
    /// The folder in which 0.8.0 listed the accounts that upgrades gave to other members.
    pub owners: PathBuf,
    /// The key with which a validator signs answers.
    pub identity: Option<SecretKey>,
}

/// Serves `node`'s API until the future is dropped.
pub async fn serve(node: Node, options: Options) -> io::Result<()> {
    let Options {
        listener,
        token,
        tls,
        client_certificates,
        access_log,
        requests_per_second,
        hosts,
        names,
        desk,
        statements,
        owners,
        identity,
    } = options;
    tls.iter().map(|(listener, _)| listener).chain([&listener]).try_for_each(connections::widen_backlog)?;
    // Each listener has connections of its own, so no stranger at the public one keeps the operator out.
    let limit = connections::limit() / if tls.is_some() { 2 } else { 1 };
    let app = Arc::new(App {
        owners: owners::EarlyUpgrades::new(owners),
        names,
        identity,
        desk,
        access_log: access_log.clone(),
        certificates: Default::default(),
        sent: Sent::default(),
        recent: Recent::default(),
        earlier: Default::default(),
        schemas: Default::default(),
        testimony: Default::default(),
        tip: Default::default(),
        pulse: pauses::Pulse::start()?,
        payments: Payments::default(),
        metrics: Metrics::new(),
        // A query may wait for the disk, so more of them run than there are cores.
        queries: Turns::new(2 * std::thread::available_parallelism()?.get()),
        proofs: Turns::new(2),
        blocks: Turns::new(2),
        feed: Turns::new(2),
        feed_cache: Default::default(),
        statements: Turns::new(4),
        indexing: indexing::Indexing::new(statements.is_some()),
        copies: Turns::new(4),
        messages: Turns::new(2),
        key_changes: Turns::new(1),
        system: Turns::new(2),
        archived: Turns::new(4),
        parsing: Turns::new(tokio::runtime::Handle::current().metrics().num_workers()),
        intake: Room::new(INTAKE_BYTES),
        array_elements: Room::new(ARRAY_ELEMENTS),
        node,
    });
    let hosts = Hosts::new(listener.local_addr()?.ip(), hosts);
    let mut lanes = gate::Lanes::new(limit);
    let router = routes::router(requests_per_second, &mut lanes);
    let site =
        |hosts| Site::new(gate::around(router.clone(), &app, &lanes, hosts), Some(app.node.chain_id()));
    let certificates = app.certificates.follow(tls.as_ref().map(|(_, tls)| tls.clone()), client_certificates);
    let secure = async {
        let Some((listener, tls)) = tls else { return };
        // A client checks the name itself, by the node's certificate.
        let site = site(Hosts::Any);
        connections::accept(listener, Door::Tls(tls), site, limit).await;
    };
    let door = token.map_or(Door::Open, |secret| Door::Token(Token::new(&secret)));
    let plain = connections::accept(listener, door, site(hosts), limit);
    tokio::join!(
        access_log.follow(),
        earlier::follow(&app),
        recent::follow(&app),
        payments::follow(&app),
        indexing::follow(&app, statements),
        certificates,
        plain,
        secure
    );
    Ok(())
}

/// What the handlers share.
struct App {
    node: Node,
    names: Names,
    identity: Option<SecretKey>,
    access_log: Arc<AccessLog>,
    certificates: access::Troubles,
    sent: Sent,
    desk: Desk,
    recent: Recent,
    earlier: earlier::Earlier,
    schemas: briefing::Schemas,
    testimony: routes::LastTestimony,
    tip: routes::LastRound,
    pulse: pauses::Pulse,
    payments: Payments,
    metrics: Metrics,
    queries: Turns,
    proofs: Turns,
    blocks: Turns,
    feed: Turns,
    feed_cache: routes::FeedCache,
    statements: Turns,
    indexing: indexing::Indexing,
    owners: owners::EarlyUpgrades,
    copies: Turns,
    messages: Turns,
    key_changes: Turns,
    system: Turns,
    archived: Turns,
    parsing: Turns,
    intake: Room,
    array_elements: Room,
}

impl App {
    /// The turns in which to read the block at `height`. A read that may wait for the archive takes none of the `usual`.
    fn turns_for<'a>(&'a self, usual: &'a Turns, history: &History, height: Height) -> &'a Turns {
        if history.first().is_some_and(|first| first <= height) { usual } else { &self.archived }
    }

    /// The latest state, if the node serves and has reached `min_height`.
    fn state_from(&self, min_height: Height) -> Result<State, Refusal> {
        let state = self.node.serving()?;
        refusal::unless_reached(state.height(), min_height).map(|()| state)
    }

    /// Waits until the node serves `height`, or `deadline` passes.
    async fn await_height(&self, height: Height, deadline: Instant) -> Result<(), Refusal> {
        self.until(deadline, || Ok((self.node.serving()?.height() >= height).then_some(()))).await.map(drop)
    }

    /// Calls `look` now and after every change of the node, until it has an answer or `deadline` passes.
    async fn until<T>(
        &self,
        deadline: Instant,
        look: impl Fn() -> Result<Option<T>, Refusal>,
    ) -> Result<Option<T>, Refusal> {
        let mut changes = self.node.heights();
        loop {
            changes.mark_unchanged();
            if let Some(found) = look()? {
                return Ok(Some(found));
            }
            if Instant::now() >= deadline
                || !matches!(timeout_at(deadline, changes.changed()).await, Ok(Ok(())))
            {
                return Ok(None);
            }
        }
    }
}
