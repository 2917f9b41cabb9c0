//! The process around a node: threads, logs, the API and signals.

use crate::{log, restart, upstream::Http, witness};
use anyhow::Context;
use sd_notify::NotifyState;
use std::{io, mem::ManuallyDrop, net::SocketAddr, process, sync::Arc, thread, time::Duration};
use stepwise_client::Certificates;
use stepwise_consensus::Network;
use stepwise_home::{Config, Home};
use stepwise_host::{Host, HostConfig};
use stepwise_lifecycle::FailedRuns;
use stepwise_node::{Node, Role, Upstream, Validator, give_way_to_blocks};
use stepwise_server::{AccessLog, Options, Tls};
use stepwise_types::Height;
use stepwise_witness::Custody;
use tokio::{
    net::TcpListener,
    runtime,
    signal::unix::{SignalKind, signal},
    sync::oneshot,
};

/// The most threads for sockets, votes and erasure coding.
const ASYNC_THREADS: usize = 8;

/// With more validators than this, a small machine handles messages on one thread. Two would spend a fifth of
/// their time waking each other. See `journal/runs/cost-of-a-peer.md`.
const CROWD: usize = 100;

/// How long a stop waits for the archive.
const LAST_ARCHIVING: Duration = Duration::from_secs(20);

/// Says at which height the node has stopped.
type Farewell<'a> = &'a dyn Fn(Height) -> anyhow::Result<()>;

/// Runs the node in `home` until a signal stops it, and then ends the process. It returns only with an error.
pub fn run(home: Home, stop_with_stdin: bool, farewell: Farewell) -> anyhow::Result<()> {
    let _lock = home.lock()?;
    log::start(home.config().log_json == Some(true))?;
    restart::persevere(|| serve(&home, stop_with_stdin, farewell)).inspect_err(|_| end_soon(1))
}

fn serve(home: &Home, stop_with_stdin: bool, farewell: Farewell) -> anyhow::Result<()> {
    if let Err(error) = home.close_to_others().and(home.check_keys_are_private()) {
        tracing::warn!("{error}");
    }
    // A node whose disk is full must still start, to make room.
    if let Err(error) = home.note_inherited_height() {
        tracing::warn!("{error}");
    }
    rayon::ThreadPoolBuilder::new().num_threads(home.config().threads).build_global()?;
    restart::on_panic(home);
    crate::flush::cover(home);

    let threads = rayon::current_num_threads().min(ASYNC_THREADS);
    // Clients have threads of their own, so that a flood of requests delays no block or vote.
    let api_threads = runtime::Builder::new_multi_thread()
        .worker_threads(threads.div_ceil(2))
        .thread_name("api")
        .on_thread_start(give_way_to_blocks)
        .enable_all()
        .build()?;
    // Dropping it would wait for requests under way, and the process is about to end anyway.
    let api_threads = ManuallyDrop::new(api_threads);
    let is_crowded = threads <= 2 && home.genesis().validators.len() > CROWD;
    let threads = if is_crowded { 1 } else { threads.max(2) };
    Host::run(HostConfig { directory: home.consensus_dir(), threads }, async |host| {
        let storage = home.storage()?;
        let node =
            Node::with_names(host.clone(), home.genesis().clone(), home.identity(), storage, home.names()?);
        restart::adopt(&node);
        let api = home.config().api;
        let listen = async |address: SocketAddr| {
            let bound = api_threads.spawn(TcpListener::bind(address)).await?;
            bound.with_context(|| format!("cannot listen on {address}"))
        };
        let (listener, token) = (listen(api).await?, home.required_token()?);
        let tls = match home.config().tls_api {
            Some(address) => {
                Some((listen(address).await?, Tls::open(home.tls_dir(), home.withdrawals_note())?))
            }
            None => None,
        };
        let stopped = stop_requested(stop_with_stdin)?;
        let custody =
            home.keys().map(|_| Custody::open(home).map(Custody::of_node).map(Arc::new)).transpose()?;
        let desk = witness::desk(home, &node, custody.clone())?;
        let role = role(&host, home, custody).await?;
        tracing::info!(%api, chain = %node.chain_id(), "started");
        let log_mib = home.config().access_log_mib.unwrap_or(Config::ACCESS_LOG_MIB);
        let access_log = AccessLog::new(home.dir().join("access-log"), log_mib.saturating_mul(1 << 20));
        let options = Options {
            listener,
            token,
            tls,
            client_certificates: Certificates::of_home(home.dir()).paths(),
            access_log: access_log.clone(),
            requests_per_second: home.config().requests_per_second.unwrap_or(Config::REQUESTS_PER_SECOND),
            hosts: home.config().api_hosts.clone(),
            names: home.names()?,
            desk,
            statements: home.config().statements.then(|| home.dir().join("statements")),
            owners: home.owners_dir(),
            identity: home.keys().map(|keys| keys.identity.clone()),
        };
        let server = api_threads.spawn(stepwise_server::serve(node.clone(), options));
        api_threads.spawn(tell_systemd(node.clone()));
        api_threads.spawn(crate::modules::free_unused(node.clone()));
        api_threads.spawn(restart::watch_votes(node.clone()));
        let runner = tokio::spawn({
            let node = node.clone();
            async move { node.run(role).await }
        });
        tokio::select! {
            () = stopped => {}
            result = server => result?.context("the HTTP server stopped")?,
            _ = runner => return Err(restart::now(FailedRuns(0))).context("starting again after a fault"),
        }
        archive_last_blocks(&node).await;
        tracing::info!("stopped");
        end_soon(0);
        if let Err(error) = access_log.flush() {
            tracing::error!(%error, "cannot write the access log");
        }
        let height = *node.heights().borrow();
        farewell(height)?;
        // Every answer and vote was durable before it left, so there is nothing else to flush or wait for.
        process::exit(0)
    })
}

async fn archive_last_blocks(node: &Node) {
    let archived =
        async { anyhow::Ok(tokio::time::timeout(LAST_ARCHIVING, node.archive_last_blocks()).await??) };
    if let Err(error) = archived.await {
        tracing::error!("the last blocks are not archived, so keep this home and start it again: {error}");
    }
}

/// Ends the process soon, even if its last line waits for a reader that never comes.
fn end_soon(code: i32) {
    log::flush();
    thread::spawn(move || {
        thread::sleep(log::LAST_WORDS);
        process::exit(code)
    });
}

/// The service counts as started once its API listens, since catching up may take hours. Its status
/// line says whether it serves. Without systemd this sends nothing.
async fn tell_systemd(node: Node) {
    let mut told = String::new();
    loop {
        let status =
            node.serving().map_or_else(|why| why.to_string().replace('\n', " "), |_| "serving".into());
        if status != told && sd_notify::notify(&[NotifyState::Ready, NotifyState::Status(&status)]).is_ok() {
            told = status;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

async fn role(host: &Host, home: &Home, custody: Option<Arc<Custody>>) -> anyhow::Result<Role> {
    let config = home.config();
    let Some((keys, custody)) = home.keys().cloned().zip(custody) else {
        let certificates = Certificates::of_home(home.dir());
        let connect = |url: &String| Ok(Arc::new(Http::new(url, &certificates)?) as Arc<dyn Upstream>);
        return Ok(Role::Follower(config.upstream.iter().map(connect).collect::<anyhow::Result<_>>()?));
    };
    let (network, links) = Network::start_at(
        host,
        &keys,
        home.genesis(),
        config.listen_here(),
        &config.peers,
        config.address.as_deref(),
    )
    .await?;
    let witness_clock = custody.remote_clock().await?.map(|clock| Box::new(clock) as _);
    let network = network.with_witness(custody);
    let clock_memory = Arc::new(stepwise_witness::ClockFiles::of(home)?);
    Ok(Role::Validator(Box::new(Validator {
        clock_memory,
        witness_clock,
        keys,
        network,
        links,
        failed_runs: restart::failed_runs().0,
        keeps_protocol: config.keep_protocol,
    })))
}

pub fn stop_requested(with_stdin: bool) -> io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let (closed, stdin_closed) = oneshot::channel();
    if with_stdin {
        thread::spawn(move || closed.send(io::copy(&mut io::stdin(), &mut io::sink())));
    }
    Ok(async move {
        let cause = tokio::select! {
            _ = terminate.recv() => "SIGTERM",
            _ = interrupt.recv() => "SIGINT",
            Ok(_) = stdin_closed => "the end of its standard input",
        };
        tracing::info!(cause, "asked to stop");
    })
}
