//! A node's work as a witness, and the process of a node that does nothing else.

use crate::{log, process::stop_requested};
use anyhow::Context;
use sd_notify::NotifyState;
use std::{sync::Arc, thread, time::Duration};
use stepwise_home::{Config, Home, WitnessHome, witness_key};
use stepwise_node::Node;
use stepwise_witness::{Custody, Desk, Memory, Wards};
use tokio::{net::TcpListener, runtime};

/// How much of its validators' voting a witness's disk may lack.
const STORE_PAUSE: Duration = Duration::from_secs(2);

/// The desk of a follower, or of the validator with this custody.
pub fn desk(
    home: &Home,
    node: &Node,
    custody: Option<Arc<Custody>>,
) -> anyhow::Result<stepwise_server::Desk> {
    Wards::of(home.dir()).served_on(node.chain_id()).into_iter().for_each(|ward| node.has_witnessed(ward));
    let (node, told) = (node.clone(), node.clone());
    let desk = Desk::new(home.dir(), Memory::of(home.dir())?, custody, move |chain_id, identity| {
        let is_founder = node.genesis().validators.iter().any(|it| it.identity == identity);
        let has_seat = node.epochs().is_ok_and(|it| it.latest().committee.members().contains(&identity));
        chain_id == node.chain_id() && (is_founder || has_seat)
    })
    .telling(move |ward| told.has_witnessed(ward));
    Ok(staffed(desk))
}

/// Gives a desk a thread that writes its validators' last votes to the disk.
fn staffed(desk: Desk) -> stepwise_server::Desk {
    let desk = Arc::new(desk);
    let kept = Arc::downgrade(&desk);
    thread::spawn(move || {
        while let Some(stored) = kept.upgrade().map(|desk| desk.store_last_votes()) {
            if let Err(error) = stored {
                tracing::warn!(%error, "could not store the last votes of its validators");
            }
            thread::sleep(STORE_PAUSE);
        }
    });
    Arc::new(move |body| desk.answer(body))
}

/// Runs a node that is only a witness, until a signal stops it.
pub fn run_witness(home: &WitnessHome, stop_with_stdin: bool) -> anyhow::Result<()> {
    let (_lock, memory, key) = (home.lock()?, Memory::of(&home.dir)?, witness_key(&home.dir)?.public());
    memory.check()?;
    log::start(home.config.log_json == Some(true))?;
    let desk = Desk::new(&home.dir, memory, None, |_, _| false);
    let (api, rate) =
        (home.config.api, home.config.requests_per_second.unwrap_or(Config::REQUESTS_PER_SECOND));
    let wards = Wards::of(&home.dir);
    runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = TcpListener::bind(api).await.with_context(|| format!("cannot listen on {api}"))?;
        let stopped = stop_requested(stop_with_stdin)?;
        tracing::info!(%api, %key, "started as a witness");
        let _ = sd_notify::notify(&[NotifyState::Ready]);
        tokio::select! {
            () = stopped => Ok(()),
            ended = stepwise_server::serve_witness(staffed(desk), move || wards.has_any(), listener, rate) => Ok(ended?),
        }
    })
}
