//! Runs the program, and a devnet that goes away with its test.

use serde_json::Value;
use std::{
    fs, mem,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};
use stepwise_client::Client;
use stepwise_types::api::{EndedUpgrade, Status};
use tempfile::TempDir;
use tokio::net::TcpSocket;

pub const BLOCK_TIME: &str = "300ms";

/// The transfers a second of [`Network::load`].
pub const LOAD_RATE: u64 = 100;

/// With this folder, a network whose keys other tests have too runs as on a machine of its own.
const OWN_MEMORY: &str = "machine-memory";

/// Gives every later command in `dir` a new machine's memory.
pub fn give_own_memory(dir: &Path) {
    let memory = tempfile::tempdir_in("/dev/shm").unwrap().keep();
    std::os::unix::fs::symlink(memory, dir.join(OWN_MEMORY)).unwrap();
}

/// Only ends a test that hangs. No test depends on how long anything takes.
const HANG: Duration = Duration::from_secs(300);

/// A command that is killed if its test ends first.
pub struct Running(pub Child, TempDir);

/// How a command ended.
pub struct Ended {
    pub code: Option<i32>,
    pub json: Value,
    pub stderr: String,
}

/// Starts `stepwise --json` in `dir` with the words of `line`.
pub fn start(dir: &Path, line: &str) -> Running {
    let streams = tempfile::tempdir().unwrap();
    let stream = |name| fs::File::create(streams.path().join(name)).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_stepwise"));
    command.current_dir(dir).arg("--json").args(line.split_whitespace()).stdin(Stdio::piped());
    command.env("STEPWISE_API_OPEN", "true");
    command.envs(Some(dir.join(OWN_MEMORY)).filter(|it| it.exists()).map(|it| ("STEPWISE_MEMORY_DIR", it)));
    Running(command.stdout(stream("out")).stderr(stream("err")).spawn().unwrap(), streams)
}

/// Runs a command that must succeed, and gives its JSON.
pub fn run(dir: &Path, line: &str) -> Value {
    let Ended { code, json, stderr } = start(dir, line).wait();
    assert_eq!(code, Some(0), "stepwise {line}\n{stderr}");
    json
}

impl Running {
    pub fn stderr(&self) -> String {
        fs::read_to_string(self.1.path().join("err")).unwrap()
    }

    /// Waits until the command has printed `text`.
    pub fn wait_for(&mut self, text: &str) {
        eventually(text, || {
            let ended = self.0.try_wait().unwrap().is_some();
            let stderr = self.stderr();
            assert!(stderr.contains(text) || !ended, "it ended without printing {text:?}:\n{stderr}");
            stderr.contains(text).then_some(())
        });
    }

    pub fn wait(mut self) -> Ended {
        let code = eventually("the command to end", || self.0.try_wait().unwrap()).code();
        let json = serde_json::from_slice(&fs::read(self.1.path().join("out")).unwrap()).unwrap_or_default();
        Ended { code, json, stderr: self.stderr() }
    }

    /// Asks a load to stop sending, and gives its report.
    pub fn finish(self) -> Value {
        signal(self.0.id().into(), "INT");
        self.wait().sound_report()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Ended {
    /// A report in which every check held but perhaps those that a busy machine may miss.
    pub fn sound_report(self) -> Value {
        let Self { code, json, stderr } = self;
        let problems = json["problems"].as_array().unwrap_or_else(|| panic!("no report:\n{stderr}"));
        assert!(problems.iter().all(is_of_speed), "{problems:#?}\n{stderr}");
        assert_eq!(code, Some(if problems.is_empty() { 0 } else { 3 }));
        assert_eq!(json["roots_agree"], true);
        assert_eq!([&json["writes"]["lost"], &json["writes"]["wrong"], &json["reads"]["wrong"]], [0, 0, 0]);
        assert_eq!([&json["writes"]["unchecked"], &json["reads"]["unchecked"]], [0, 0]);
        json
    }
}

/// Whether a report's problem may be due to a slow machine.
pub fn is_of_speed(problem: &Value) -> bool {
    problem["check"] == "budget" || problem["check"] == "capacity"
}

pub fn signal(pid: u64, name: &str) -> bool {
    let script = format!("kill -{name} {pid}");
    Command::new("sh").args(["-c", &script]).stderr(Stdio::null()).status().unwrap().success()
}

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(began.elapsed() < HANG, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// An address that is this process's for good. A socket that never listens keeps the system from giving the port to
/// anybody else, and lets a node listen on it.
pub fn own_address() -> SocketAddr {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    mem::ManuallyDrop::new(socket).local_addr().unwrap()
}

pub fn count(value: &Value) -> u64 {
    value.as_u64().unwrap_or_else(|| panic!("{value} is not a count"))
}

/// A running devnet in `net`, inside a folder of its own, founded on `genesis`.
pub struct Network {
    folder: TempDir,
    pub manifest: Value,
}

impl Network {
    pub fn up(accounts: u64) -> Self {
        let line = format!("genesis generate --profile standin --accounts {accounts} --seed 7 --out genesis");
        Self::with_genesis(|dir| drop(run(dir, &line)))
    }

    pub fn with_genesis(make: impl FnOnce(&Path)) -> Self {
        Self::in_folder(tempfile::tempdir().unwrap(), make)
    }

    pub fn in_folder(folder: TempDir, make: impl FnOnce(&Path)) -> Self {
        let mut network = Self { folder, manifest: Value::Null };
        make(network.path());
        network.manifest =
            network.run(&format!("devnet up --dir net --genesis genesis --block-time {BLOCK_TIME}"));
        network
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn run(&self, line: &str) -> Value {
        run(self.path(), line)
    }

    pub fn start(&self, line: &str) -> Running {
        start(self.path(), line)
    }

    /// Starts standard traffic that goes on until it is told to finish.
    pub fn load(&self) -> Running {
        self.load_with("")
    }

    /// The same with further options.
    pub fn load_with(&self, options: &str) -> Running {
        let line = format!("load --dir net --snapshot genesis --rate {LOAD_RATE} --duration 1h {options}");
        let mut load = self.start(line.trim_end());
        load.wait_for("block ");
        load
    }

    /// Copies a built runtime into the folder, as `code.wasm`.
    pub fn code(&self, name: &str) -> PathBuf {
        let dist = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../runtimes/dist");
        let copy = self.path().join("code.wasm");
        fs::copy(dist.join(format!("{name}.wasm")), &copy).unwrap();
        copy
    }

    /// Runs `line`, which proposes an upgrade, and gives how that ended.
    pub fn upgrade(&self, line: &str) -> EndedUpgrade {
        self.outcome_of(count(&self.run(line)["height"]))
    }

    /// How the upgrade for `height` or later ended.
    pub fn outcome_of(&self, height: u64) -> EndedUpgrade {
        eventually("the upgrade to end", || {
            let ended = self.ask(0, async |client| client.governance().await).ok()?.ended;
            ended.filter(|ended| ended.upgrade.terms.height >= height)
        })
    }

    pub fn api(&self, node: usize) -> &str {
        self.manifest["nodes"][node]["api"].as_str().unwrap()
    }

    /// Every node, as `--node` takes them.
    pub fn apis(&self) -> String {
        [0, 1, 2, 3].map(|node| self.api(node)).join(",")
    }

    pub fn home(&self, node: usize) -> PathBuf {
        let listed = self.manifest["nodes"][node]["home"].as_str();
        listed.map_or_else(|| self.path().join(format!("net/node{node}")), PathBuf::from)
    }

    /// Replaces each validator in turn.
    pub fn replace_all(&mut self) {
        for node in 0..4 {
            let old = self.manifest["nodes"][node].take();
            self.run(&format!("devnet replace --dir net --node {node}"));
            self.manifest =
                serde_json::from_slice(&fs::read(self.path().join("net/devnet.json")).unwrap()).unwrap();
            for field in ["home", "api", "pid", "identity"] {
                assert_ne!(self.manifest["nodes"][node][field], old[field]);
            }
        }
    }

    pub fn pid(&self, node: usize) -> u64 {
        count(&self.manifest["nodes"][node]["pid"])
    }

    pub fn ask<T>(&self, node: usize, request: impl AsyncFnOnce(Client) -> T) -> T {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(request(Client::new(self.api(node)).unwrap()))
    }

    /// Waits until a node serves a status that is `wanted`.
    pub fn status_when(&self, node: usize, what: &str, wanted: impl Fn(&Status) -> bool) -> Status {
        eventually(what, || self.ask(node, async |client| client.status().await).ok().filter(&wanted))
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if thread::panicking() {
            for node in 0..4 {
                let log = fs::read_to_string(self.home(node).join("node.log")).unwrap_or_default();
                let lines: Vec<&str> = log.lines().collect();
                eprintln!("--- node {node}\n{}", lines[lines.len().saturating_sub(6)..].join("\n"));
            }
        }
        self.start("devnet down --dir net").wait();
    }
}
