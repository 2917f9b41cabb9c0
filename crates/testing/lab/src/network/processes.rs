//! Starts and stops a devnet's nodes.

use super::{Devnet, Validator, ports};
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs::{self, File},
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};
use stepwise_client::Client;
use stepwise_home::running_pid;

const POLL: Duration = Duration::from_millis(50);

/// How long a node may take to end after each signal.
const STOP_PATIENCE: Duration = Duration::from_secs(15);

/// How long nodes may take to be ready, besides a few blocks.
const START_PATIENCE: Duration = Duration::from_secs(180);

/// How long started nodes live.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    /// Until `devnet down`.
    Detached,
    /// Until their [`Processes`] are dropped, or this process ends in any way.
    Attached,
}

/// The nodes that one call started. Dropping it kills them, unless they are detached and ready.
#[derive(Default)]
pub struct Processes(Vec<(usize, Child)>);

impl Processes {
    /// Runs `program node` for each of `nodes` that is not running.
    pub(super) fn start(nodes: &mut [Validator], program: &Path, lifetime: Lifetime) -> Result<Self> {
        let mut started = Self::default();
        for (index, node) in nodes.iter_mut().enumerate() {
            node.pid = running_pid(&node.home)?;
            if node.pid.is_none() {
                let child = node.spawn(program, lifetime)?;
                node.pid = Some(child.id());
                started.0.push((index, child));
            }
        }
        Ok(started)
    }

    /// Waits until `check` passes for each of `nodes`, which may take them `extra` time after their start.
    pub(super) async fn await_each(
        &mut self,
        nodes: &[Validator],
        extra: Duration,
        check: impl AsyncFn(usize, &Client) -> Result<()>,
    ) -> Result<()> {
        let deadline = Instant::now() + START_PATIENCE + extra;
        let meter = stepwise_offline::Meter::new("starting", nodes.len() as u64, "nodes");
        for (index, node) in nodes.iter().enumerate() {
            let (client, log) = (Client::new(&node.api)?, node.log());
            while let Err(error) = check(index, &client).await {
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
    pub(super) fn release(&mut self) {
        self.0.clear();
    }

    /// Kills these nodes at once, and waits until they have ended.
    pub fn kill(&mut self, wanted: impl Fn(usize) -> bool) {
        drop(Self(self.0.extract_if(.., |(index, _)| wanted(*index)).collect()));
    }

    /// Starts a killed node again, attached.
    pub fn restart(&mut self, devnet: &Devnet, index: usize, program: &Path) -> Result<()> {
        self.0.push((index, devnet.nodes[index].spawn(program, Lifetime::Attached)?));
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

impl Validator {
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
        for setting in ["API", "LISTEN", "ADDRESS", "UPSTREAM", "ARCHIVE"] {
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

impl Devnet {
    /// Runs `program node` for each validator that is not running, and returns when all are ready.
    pub async fn start(&mut self, program: &Path, lifetime: Lifetime) -> Result<Processes> {
        self.back_up_keys()?;
        ports::renew(&self.dir)?;
        let mut started = Processes::start(&mut self.nodes, program, lifetime)?;
        self.save()?;
        if self.rival.is_some() {
            started.release();
            self.settle_seat(program).await?;
        }
        let is_ready = async |_, client: &Client| {
            client.ready().await?;
            ensure!(client.status().await?.chain_id == self.chain_id, "another chain's node has its port");
            Ok(())
        };
        started.await_each(&self.nodes, self.params.block_time() * 5, is_ready).await?;
        if lifetime == Lifetime::Detached {
            started.release();
        }
        Ok(started)
    }

    /// The processes of the running nodes.
    pub fn running(&self) -> Result<Vec<u32>> {
        running(&self.nodes)
    }

    /// Stops every running node, and says how many there were.
    pub fn stop(&self) -> Result<usize> {
        stop(&Vec::from_iter(self.nodes.iter().chain(self.rival.as_ref().map(|(_, node)| node)).cloned()))
    }
}

/// The processes that hold the homes' locks, whoever started them.
fn running(nodes: &[Validator]) -> Result<Vec<u32>> {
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

pub(super) fn stop(nodes: &[Validator]) -> Result<usize> {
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
