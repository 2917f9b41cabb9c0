//! The HTTP API of a node.
//!
//! A request comes in at a `listener`, and passes the `gate`, where `access` decides who may use which route. A handler in
//! `routes` then asks the node, or its `reports`. Ledger state is read only through `Node::serving`. At each stage, `limits`
//! bounds what it takes.

mod access;
mod checkpoints;
mod earlier;
mod extract;
mod gate;
mod hosts;
mod indexing;
mod limits;
mod listener;
mod openapi;
mod owners;
mod pauses;
mod refusal;
mod reports;
mod routes;
mod unparsed;
mod witness;

pub use access::{AccessLog, Tls};
pub use witness::{Desk, serve_witness};

use access::{Door, Sent, Token};
use hosts::Hosts;
use limits::Limits;
use listener::Site;
use refusal::Refusal;
use reports::{
    briefing,
    metrics::Metrics,
    payments::{self, Payments},
    recent::{self, Recent},
};
use std::{io, num::NonZeroU32, path::PathBuf, sync::Arc};
use stepwise_engine::State;
use stepwise_node::Node;
use stepwise_types::{Height, Names, SecretKey};
use tokio::{
    net::TcpListener,
    time::{Instant, timeout_at},
};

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
    tls.iter().map(|(listener, _)| listener).chain([&listener]).try_for_each(listener::widen_backlog)?;
    let threads = tokio::runtime::Handle::current().metrics().num_workers();
    let mut limits = Limits::new(1 + usize::from(tls.is_some()), threads, requests_per_second)?;
    let (router, limit) = (routes::router(&mut limits), limits.connections);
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
        feed_cache: Default::default(),
        indexing: indexing::Indexing::new(statements.is_some()),
        limits,
        node,
    });
    let hosts = Hosts::new(listener.local_addr()?.ip(), hosts);
    let site = |hosts| Site::new(gate::around(router.clone(), &app, hosts), Some(app.node.chain_id()));
    let certificates = app.certificates.follow(tls.as_ref().map(|(_, tls)| tls.clone()), client_certificates);
    let secure = async {
        let Some((listener, tls)) = tls else { return };
        // A client checks the name itself, by the node's certificate.
        let site = site(Hosts::Any);
        listener::accept(listener, Door::Tls(tls), site, limit).await;
    };
    let door = token.map_or(Door::Open, |secret| Door::Token(Token::new(&secret)));
    let plain = listener::accept(listener, door, site(hosts), limit);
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
    feed_cache: routes::FeedCache,
    indexing: indexing::Indexing,
    owners: owners::EarlyUpgrades,
    limits: Limits,
}

impl App {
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
