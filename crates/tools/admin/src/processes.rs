//! Starts and stops nodes on this machine.

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, File},
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};
use stepwise_client::Client;
use stepwise_home::{Home, running_pid};
use stepwise_types::PublicKey;

const POLL: Duration = Duration::from_millis(50);

/// How long a node may take to end after each signal.
const STOP_PATIENCE: Duration = Duration::from_secs(15);

/// How long nodes may take to be ready, besides a few blocks.
const START_PATIENCE: Duration = Duration::from_secs(180);

/// How long started nodes live.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    /// Until they are stopped.
    Detached,
    /// Until their [`Processes`] are dropped, or this process ends in any way.
    Attached,
}

/// The nodes that one call started. Dropping it kills them, unless they are detached and ready.
#[derive(Debug, Default)]
pub struct Processes(Vec<(usize, Child)>);

impl Processes {
    /// Runs `program node` for each of `nodes` that is not running.
    pub fn start(nodes: &mut [Validator], program: &Path, lifetime: Lifetime) -> Result<Self> {
        let mut started = Self::default();
        started.add(nodes, program, lifetime).map(|()| started)
    }

    /// Starts those of `nodes` that are not running now.
    pub fn add(&mut self, nodes: &mut [Validator], program: &Path, lifetime: Lifetime) -> Result<()> {
        for (index, node) in nodes.iter_mut().enumerate() {
            node.pid = running_pid(&node.home)?;
            if node.pid.is_none() {
                let child = node.spawn(program, lifetime)?;
                node.pid = Some(child.id());
                self.0.push((index, child));
            }
        }
        Ok(())
    }

    /// The homes of those `nodes` that were running already.
    pub fn found_running(&self, nodes: &[Validator]) -> Vec<PathBuf> {
        let others = nodes.iter().enumerate().filter(|(index, _)| self.0.iter().all(|own| own.0 != *index));
        others.map(|(_, node)| node.home.clone()).collect()
    }

    /// Waits until `check` passes for each of `nodes`, which may take them `extra` time after their start.
    pub async fn await_each(
        &mut self,
        nodes: &[Validator],
        extra: Duration,
        check: impl AsyncFn(usize, &Client) -> Result<()>,
    ) -> Result<()> {
        let deadline = Instant::now() + START_PATIENCE + extra;
        let meter = stepwise_offline::Meter::new("starting", nodes.len() as u64, "nodes");
        for (index, node) in nodes.iter().enumerate() {
            // A witness's home has no genesis, and no token.
            let home = Home::open(&node.home).ok();
            let client = || home.as_ref().map_or_else(|| Ok(Client::new(&node.api)?), local_client);
            let log = node.log();
            while let Err(error) = check(index, &client()?).await {
                self.check_alive(nodes)?;
                ensure!(
                    Instant::now() < deadline,
                    "{} is not ready: {error:#}. See {}",
                    node.api,
                    log.display()
                );
                tokio::time::sleep(POLL).await;
            }
            meter.add(1);
        }
        Ok(())
    }

    /// Fails if one of the processes has ended.
    pub fn check_alive(&mut self, nodes: &[Validator]) -> Result<()> {
        for (index, child) in &mut self.0 {
            if let Some(status) = child.try_wait()? {
                bail!("node {index} ended ({status}). Its log ends:\n{}", nodes[*index].last_words());
            }
        }
        Ok(())
    }

    /// Leaves the nodes running.
    pub fn release(&mut self) {
        self.0.clear();
    }

    /// Kills these nodes at once, and waits until they have ended.
    pub fn kill(&mut self, wanted: impl Fn(usize) -> bool) {
        drop(Self(self.0.extract_if(.., |(index, _)| wanted(*index)).collect()));
    }

    /// Starts a killed node again, attached.
    pub fn restart(&mut self, nodes: &[Validator], index: usize, program: &Path) -> Result<()> {
        self.0.push((index, nodes[index].spawn(program, Lifetime::Attached)?));
        Ok(())
    }

    /// Freezes a node, or wakes it.
    pub fn set_paused(&self, index: usize, paused: bool) -> Result<()> {
        let (_, child) = self.0.iter().find(|(node, _)| *node == index).context("the node is not running")?;
        Ok(kill_process(Pid::from_child(child), if paused { Signal::STOP } else { Signal::CONT })?)
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|(_, child)| drop(child.kill()));
        self.0.iter_mut().for_each(|(_, child)| drop(child.wait()));
    }
}

/// A validator, or its witness, whose home is on this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Validator {
    /// What `stepwise node --home` takes.
    pub home: PathBuf,
    /// The URL of its API.
    pub api: String,
    /// Its process when it was last brought up.
    pub pid: Option<u32>,
    /// The key by which the chain knows it.
    #[serde(default)]
    pub identity: Option<PublicKey>,
}

impl Validator {
    /// The validator of a home.
    pub fn new(home: &Home) -> Self {
        Self { home: home.dir().into(), api: local_url(home), pid: None, identity: home.identity() }
    }

    /// The file that takes the node's output.
    pub fn log(&self) -> PathBuf {
        self.home.join("node.log")
    }

    /// The end of its log, for an error.
    fn last_words(&self) -> String {
        let log = fs::read(self.log()).unwrap_or_default();
        let end = String::from_utf8_lossy(&log[log.len().saturating_sub(4096)..]).into_owned();
        let lines: Vec<&str> = end.lines().collect();
        lines[lines.len().saturating_sub(5)..].join("\n")
    }

    fn spawn(&self, program: &Path, lifetime: Lifetime) -> Result<Child> {
        let log = File::options().create(true).append(true).open(self.log())?;
        let mut command = Command::new(program);
        command.args(["node", "--home"]).arg(&self.home);
        // These are meant for a node of the user's own.
        for setting in ["API", "LISTEN", "ADDRESS", "UPSTREAM", "ARCHIVE", "HISTORY_ARCHIVE"] {
            command.env_remove(format!("STEPWISE_{setting}"));
        }
        match lifetime {
            Lifetime::Detached => command.stdin(Stdio::null()),
            Lifetime::Attached => command.arg("--stop-with-stdin").stdin(Stdio::piped()),
        };
        // In a group of its own, a node is out of reach of the terminal's Ctrl-C.
        command.stdout(log.try_clone()?).stderr(log).process_group(0);
        command.spawn().with_context(|| format!("cannot run {}", program.display()))
    }
}

/// The processes that hold the homes' locks, whoever started them.
pub fn running(nodes: &[Validator]) -> Result<Vec<u32>> {
    Ok(nodes.iter().filter_map(|node| running_pid(&node.home).transpose()).collect::<Result<_, _>>()?)
}

/// A node's process, if it can be signalled from here. In a container or on another machine, its number is another program's.
fn reachable(node: &Validator) -> Option<Pid> {
    let pid = running_pid(&node.home).ok()??;
    let identity = |path: PathBuf| fs::metadata(path).ok().map(|file| (file.dev(), file.ino()));
    let lock = identity(node.home.join("node.pid"))?;
    let mut files = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
    files.any(|file| identity(file.path()) == Some(lock)).then(|| Pid::from_raw(pid.try_into().ok()?))?
}

/// Stops the running ones of `nodes`, and says how many there were.
pub fn stop(nodes: &[Validator]) -> Result<usize> {
    let count = running(nodes)?.len();
    // A paused process acts on a request to end only once it is woken.
    for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
        for pid in nodes.iter().filter_map(reachable) {
            // It may have ended by itself. The lock tells.
            signals.iter().for_each(|&signal| _ = kill_process(pid, signal));
        }
        let deadline = Instant::now() + STOP_PATIENCE;
        while Instant::now() < deadline {
            if running(nodes)?.is_empty() {
                return Ok(count);
            }
            thread::sleep(POLL);
        }
    }
    let left = nodes.iter().filter(|node| !matches!(running_pid(&node.home), Ok(None)));
    bail!(
        "cannot stop the nodes of {:?}. If one runs in a container, on another machine or as another user, stop it there",
        Vec::from_iter(left.map(|node| &node.home))
    )
}

/// A client for the node of a home on this machine, with its token.
pub fn local_client(home: &Home) -> Result<Client> {
    let login = home.token()?.map(|token| format!(":{token}@")).unwrap_or_default();
    Ok(Client::new(&local_url(home).replace("//", &format!("//{login}")))?)
}

/// Where this machine reaches a node's API. One that listens everywhere is asked on loopback.
fn local_url(home: &Home) -> String {
    match home.config().api {
        api if !api.ip().is_unspecified() => format!("http://{api}"),
        SocketAddr::V4(api) => format!("http://{}:{}", Ipv4Addr::LOCALHOST, api.port()),
        SocketAddr::V6(api) => format!("http://[{}]:{}", Ipv6Addr::LOCALHOST, api.port()),
    }
}
