//! The HTTP API of a node.
//!
//! A request passes three stages. `connections` bounds the sockets, `lanes` bounds the requests and
//! bytes of each kind of work, so that a flood of one kind leaves the others free, and a handler in
//! `routes` asks the node, taking `turns` for whatever blocks. Ledger state is read only through `Node::serving`.

mod cgroups;
mod checkpoints;
mod connections;
mod extract;
mod hosts;
mod lanes;
mod limiter;
mod metrics;
mod notices;
mod openapi;
mod overview;
mod payments;
mod rate;
mod recent;
mod refusal;
mod routes;
mod time_left;
mod turns;
mod views;
mod voters;
mod witness;

pub use witness::{Desk, serve_witness};

use hosts::Hosts;
use metrics::Metrics;
use payments::Payments;
use recent::Recent;
use refusal::Refusal;
use std::{io, num::NonZeroU32, sync::Arc};
use stepwise_engine::State;
use stepwise_node::Node;
use stepwise_types::{Height, Names, api::MAX_BATCH};
use tokio::{
    net::TcpListener,
    sync::Semaphore,
    time::{Instant, timeout_at},
};
use turns::Turns;

/// The elements of all arrays being admitted. A tiny element can need a far larger answer, so bounding
/// bytes is not enough.
const ARRAY_ELEMENTS: usize = 10 * MAX_BATCH;

/// Serves `node`'s API until the future is dropped. One address may make `requests_per_second` of each kind.
/// `hosts` are the public names by which clients may address it.
pub async fn serve(
    node: Node,
    listener: TcpListener,
    requests_per_second: NonZeroU32,
    hosts: Vec<String>,
    names: Names,
    desk: Desk,
) -> io::Result<()> {
    connections::widen_backlog(&listener)?;
    let limit = connections::limit();
    let app = Arc::new(App {
        names,
        recent: Recent::default(),
        testimony: Default::default(),
        tip: Default::default(),
        payments: Payments::default(),
        metrics: Metrics::new(),
        // A query may wait for the disk, so more of them run than there are cores.
        queries: Turns::new(2 * std::thread::available_parallelism()?.get()),
        proofs: Turns::new(2),
        blocks: Turns::new(2),
        feed: Turns::new(2),
        copies: Turns::new(4),
        messages: Turns::new(2),
        system: Turns::new(2),
        array_elements: Semaphore::new(ARRAY_ELEMENTS),
        node,
    });
    let hosts = Hosts::new(listener.local_addr()?.ip(), hosts);
    let router = routes::router(app.clone(), requests_per_second, hosts).layer(axum::Extension(desk));
    tokio::join!(recent::follow(&app), payments::follow(&app), connections::accept(listener, router, limit));
    Ok(())
}

/// What the handlers share.
struct App {
    node: Node,
    names: Names,
    recent: Recent,
    testimony: routes::LastTestimony,
    tip: routes::LastRound,
    payments: Payments,
    metrics: Metrics,
    queries: Turns,
    proofs: Turns,
    blocks: Turns,
    feed: Turns,
    copies: Turns,
    messages: Turns,
    system: Turns,
    array_elements: Semaphore,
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
