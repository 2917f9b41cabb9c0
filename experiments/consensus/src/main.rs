//! Spike: one commonware simplex validator per process, with dummy blocks. See `drive.py`.
//! Keys come from fixed seeds, so this is for measurement only.

mod app;
mod fanout;
mod gate;
mod node;
mod pace;

use commonware_consensus::simplex::scheme::bls12381_multisig;
use commonware_cryptography::{bls12381::primitives::variant::MinSig, ed25519};
use commonware_runtime::{Clock, Runner, Supervisor, deterministic, tokio};
use std::{
    env, fs,
    net::{SocketAddr, ToSocketAddrs},
    str::FromStr,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

pub type Pk = ed25519::PublicKey;
pub type Bls = bls12381_multisig::Scheme<Pk, MinSig>;
pub type Signing = gate::Gated<Bls>;

#[derive(Clone)]
pub struct Opts {
    pub n: usize,
    pub index: usize,
    pub port: u16,
    /// One address for each validator, from a file of `host:port` lines. Empty means loopback, from `port` up.
    pub peers: Vec<SocketAddr>,
    pub body: usize,
    pub slot_ms: u64,
    pub exec_ms: u64,
    /// No block is released before this time, so that the mesh can connect first.
    pub start_ms: u64,
    pub leader_ms: u64,
    pub certify_ms: u64,
    pub skip_ms: u64,
    pub first_view: u64,
    /// Wait for the slot before the finalize vote instead of before the proposal.
    pub hold_in_certify: bool,
    /// Finalized blocks kept on disk.
    pub keep: u64,
    /// Messages a second, per peer and channel.
    pub quota: u32,
    /// The p2p queue length, allocated up front for every connection.
    pub mailbox: usize,
    /// Zero keeps the library's recommended dial and reconnect pacing.
    pub dial_ms: u64,
    /// Only one end of each pair dials, so that two dials never collide.
    pub one_dialer: bool,
    pub cooldown_ms: u64,
    pub handshake_ms: u64,
    pub ping_ms: u64,
    pub retry_ms: u64,
    /// Peers that get each certificate. Zero keeps the library's behaviour: all of them.
    pub cert_fanout: usize,
    /// A file that gets the library's metrics every 20 s.
    pub metrics: Option<String>,
    pub floor: Option<String>,
    pub export_floor: Option<String>,
    pub simulated: bool,
}

fn var<T: FromStr>(name: &str, default: T) -> T {
    env::var(name).map_or(default, |v| v.parse().unwrap_or_else(|_| panic!("bad {name}")))
}

pub fn millis(t: SystemTime) -> u64 {
    t.duration_since(UNIX_EPOCH).expect("after 1970").as_millis() as u64
}

/// "CPU ms, RSS KiB, TCP bytes acknowledged, connections, bytes written to disk, open files" for this process.
pub fn usage() -> String {
    let field = |file: &str, key: &str| -> u64 {
        let text = fs::read_to_string(file).unwrap_or_default();
        text.lines().find_map(|l| l.strip_prefix(key)?.split_whitespace().next()?.parse().ok()).unwrap_or(0)
    };
    let (mut sent, mut connections, mut files) = (0, 0, 0);
    for entry in fs::read_dir("/proc/self/fd").expect("procfs").flatten() {
        let fd: i32 = entry.file_name().to_string_lossy().parse().expect("fd number");
        files += 1;
        // struct tcp_info: the state is byte 0 and tcpi_bytes_acked is at byte 120.
        let (mut info, mut len) = ([0u64; 16], 128);
        // SAFETY: `info` is writable for `len` bytes; a non-socket only returns an error.
        let rc = unsafe {
            libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut len)
        };
        if rc == 0 && info[0] & 0xff == 1 {
            sent += info[15];
            connections += 1;
        }
    }
    let mut cpu = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `cpu` is a valid timespec.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut cpu) };
    let cpu = cpu.tv_sec * 1000 + cpu.tv_nsec / 1_000_000;
    let (rss, disk) = (field("/proc/self/status", "VmRSS:"), field("/proc/self/io", "write_bytes:"));
    format!("{cpu} {rss} {sent} {connections} {disk} {files}")
}

fn peers(path: String) -> Vec<SocketAddr> {
    let resolve = |line: &str| line.to_socket_addrs().ok()?.find(SocketAddr::is_ipv4);
    let text = fs::read_to_string(path).expect("peer file");
    text.lines().map(|line| resolve(line).unwrap_or_else(|| panic!("cannot resolve {line}"))).collect()
}

fn main() {
    let mode = env::args().nth(1).unwrap_or_default();
    let opts = Opts {
        n: var("N", 4),
        index: var("INDEX", 0),
        port: var("PORT", 21000),
        peers: env::var("PEERS").map(peers).unwrap_or_default(),
        body: var("BODY", 2_500_000),
        slot_ms: var("SLOT_MS", 6000),
        exec_ms: var("EXEC_MS", 0),
        start_ms: var("START_MS", 0),
        leader_ms: var("LEADER_MS", 7000),
        certify_ms: var("CERTIFY_MS", 10_000),
        skip_ms: var("SKIP_MS", 11_000),
        first_view: var("FIRST_VIEW", 0),
        hold_in_certify: var("HOLD", String::new()) == "certify",
        keep: var("KEEP", 2),
        quota: var("QUOTA", 16),
        mailbox: var("MAILBOX", 1024),
        dial_ms: var("DIAL_MS", 20),
        one_dialer: var("ONE_DIALER", 0) == 1,
        cooldown_ms: var("COOLDOWN_MS", 1000),
        handshake_ms: var("HANDSHAKE_MS", 5000),
        ping_ms: var("PING_MS", 50_000),
        retry_ms: var("RETRY_MS", 2000),
        cert_fanout: var("CERT_FANOUT", 0),
        metrics: env::var("METRICS").ok(),
        floor: env::var("FLOOR").ok(),
        export_floor: env::var("EXPORT_FLOOR").ok(),
        simulated: mode == "sim",
    };
    let level = var("LOG", tracing::Level::WARN);
    tracing_subscriber::fmt().with_max_level(level).with_ansi(false).with_writer(std::io::stderr).init();
    let real = || {
        let config = tokio::Config::new()
            .with_storage_directory(env::var("DIR").expect("DIR"))
            .with_worker_threads(var("WORKERS", 2))
            .with_connect_timeout(Duration::from_millis(var("CONNECT_MS", 10_000)))
            // A connection that is silent for this long is dropped, so it must exceed PING_MS.
            .with_read_write_timeout(Duration::from_millis(var("SILENCE_MS", 60_000)));
        tokio::Runner::new(config)
    };
    match mode.as_str() {
        "coded" => real().start(|rt| async move { node::coded(rt, opts).await.await.expect("engine") }),
        "plain" => real().start(|rt| async move { node::plain(rt, opts).await.await.expect("engine") }),
        // The same node code, all validators in one process on simulated time, disk and network.
        "sim" => deterministic::Runner::seeded(var("SEED", 1)).start(|rt| async move {
            for index in 0..opts.n {
                let child = rt.child("node").with_attribute("index", index);
                drop(node::coded(child, Opts { index, ..opts.clone() }).await);
            }
            rt.sleep(Duration::from_secs(var("SECONDS", 600))).await;
            println!("audit {}", rt.auditor().state());
        }),
        _ => eprintln!("usage: consensus-spike coded|plain|sim (options are environment variables)"),
    }
}
