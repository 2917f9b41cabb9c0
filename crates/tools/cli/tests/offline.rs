//! The offline commands, run as a user runs them.

#[path = "../../../ledger/vm/tests/common/large_frame.rs"]
mod large_frame;

use serde_json::Value;
use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    path::Path,
    process::{Command, Output, Stdio},
    thread,
    time::Duration,
};
use tempfile::TempDir;

const RUNTIMES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../runtimes/dist");

/// A folder to run commands in. It has the runtimes as `dist`, and generated accounts in `genesis`.
struct Desk(TempDir);

impl Desk {
    fn new(accounts: u64) -> Self {
        let desk = Self(tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink(RUNTIMES, desk.path().join("dist")).unwrap();
        desk.json(
            0,
            &format!("genesis generate --profile standin --accounts {accounts} --seed 5 --out genesis"),
        );
        desk
    }

    fn path(&self) -> &Path {
        self.0.path()
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_stepwise"));
        command.current_dir(self.path()).args(line.split(' '));
        command
    }

    #[track_caller]
    fn run(&self, code: i32, line: &str) -> Output {
        let output = self.command(line).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        output
    }

    #[track_caller]
    fn json(&self, code: i32, line: &str) -> Value {
        serde_json::from_slice(&self.run(code, &format!("{line} --json")).stdout).unwrap()
    }

    fn names(&self) -> Vec<String> {
        let entries = fs::read_dir(self.path()).unwrap();
        let mut names: Vec<_> =
            entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }
}

impl Drop for Desk {
    fn drop(&mut self) {
        if self.path().join("net").exists() {
            let _ = self.command("devnet down --dir net").output();
        }
    }
}

#[test]
fn the_thread_count_does_not_change_generated_state() {
    let desk = Desk::new(1);
    let [one, five] = ["1", "5"].map(|threads| {
        let line =
            format!("genesis generate --profile marrow --accounts 700 --seed 2 --json --out on-{threads}");
        let output = desk.command(&line).env("RAYON_NUM_THREADS", threads).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    });
    assert!(one["ledger_root"].is_string());
    assert_eq!(one, five);
}

#[test]
fn rows_survive_export_import_and_migration() {
    let desk = Desk::new(2000);
    let rows = desk.run(0, "export --snapshot genesis").stdout;
    let migrated = desk.json(0, "migrate --snapshot genesis --code dist/marrow-v2.wasm --out v2");
    assert_ne!(migrated["ledger_root"], migrated["ledger_root_before"]);
    assert_eq!(desk.run(0, "export --snapshot v2").stdout, rows);
    assert_eq!(desk.json(0, "export --snapshot v2").as_array().unwrap().len(), rows.lines().count());

    for format in ["jsonl", "csv"] {
        fs::write(
            desk.path().join("rows"),
            desk.run(0, &format!("export --snapshot v2 --format {format}")).stdout,
        )
        .unwrap();
        let imported = desk.json(0, &format!("genesis import rows --out {format}"));
        assert_eq!(imported["ledger_root"], migrated["ledger_root_before"]);
    }
    let refusal = desk.json(1, "genesis import rows --out genesis");
    assert!(refusal["error"].as_str().unwrap().contains("is not empty"));
    assert_eq!(desk.run(0, "export --snapshot genesis").stdout, rows);
}

#[test]
fn a_conversion_that_recurses_to_the_limit_fails_without_ending_the_program() {
    let desk = Desk::new(2000);
    let exports = ["prepare", "execute", "query", "convert", "holdings", "import", "export"]
        .map(|name| format!(r#"(export "{name}" (func $main))"#));
    let module = format!(
        r#"(module (@custom "stepwise" "\01\01\02\00\01\00deep{padding}") (memory 4 4) {function} {exports}
            (func $main (param i32 i32) (result i64) (call $f (i64.const 1)) (i64.const 0)))"#,
        padding = r"\00".repeat(28),
        function = large_frame::function(),
        exports = exports.concat(),
    );
    fs::write(desk.path().join("deep.wasm"), wat::parse_str(module).unwrap()).unwrap();
    let report = desk.json(3, "migrate --snapshot genesis --code deep.wasm --out deep");
    assert!(report.to_string().contains("the call stack is too deep"), "{report}");
}

#[test]
fn a_closed_pipe_is_not_an_error() {
    let desk = Desk::new(5000);
    let mut export = desk.command("export --snapshot genesis").stdout(Stdio::piped()).spawn().unwrap();
    let first = BufReader::new(export.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(first.contains("\"balance\""));
    assert!(export.wait().unwrap().success());
}

#[test]
fn an_export_that_fails_halfway_cannot_be_imported() {
    let desk = Desk::new(20_000);
    let rows = String::from_utf8(desk.run(0, "export --snapshot genesis").stdout).unwrap();
    let last_account = rows.lines().rfind(|row| row.contains("balance")).unwrap();
    let id = serde_json::from_str::<Value>(last_account).unwrap()["account"].take();
    let id = id.as_str().unwrap().as_bytes();
    for file in fs::read_dir(desk.path().join("genesis/state")).unwrap().map(|entry| entry.unwrap().path()) {
        let mut bytes = fs::read(&file).unwrap();
        if let Some(at) = bytes.windows(id.len()).position(|window| window == id) {
            bytes[at] ^= 1;
            fs::write(file, bytes).unwrap();
        }
    }
    for format in ["jsonl", "csv"] {
        let cut_short = desk.run(1, &format!("export --snapshot genesis --format {format}")).stdout;
        assert!(cut_short.lines().count() > 1000);
        fs::write(desk.path().join("rows"), cut_short).unwrap();
        desk.run(1, "genesis import rows --out again");
    }
}

#[test]
fn a_build_does_not_overwrite_a_key() {
    let refusal = Desk::new(1).json(1, "runtime build --out genesis/keys/0.key");
    assert!(refusal["error"].as_str().unwrap().contains("not overwritten"), "{refusal}");
}

/// A node that has just started may say that it is ready, and then be busy.
#[test]
fn every_command_says_to_try_again_when_the_node_is_busy() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (node, chain) = (listener.local_addr().unwrap(), "ab".repeat(32));
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let head: Vec<_> = BufReader::new(&stream)
                .lines()
                .map_while(Result::ok)
                .take_while(|it| !it.is_empty())
                .collect();
            let status = if head.concat().contains("/readyz") { 200 } else { 503 };
            let _ = write!(
                stream,
                "HTTP/1.1 {status} -\r\nretry-after: 60\r\ncontent-length: 0\r\nconnection: close\r\n\r\n"
            );
        }
    });
    let desk = Desk::new(1);
    for line in [
        format!("query {{}} --node {node}"),
        format!("proof get {{}} --chain-id {chain} --node {node}"),
        format!("snapshot save --out saved --node {node}"),
        format!("verify --snapshot genesis --node {node}"),
        format!("load --snapshot genesis --node {node}"),
        format!("runtime check dist/marrow-v2.wasm --node {node}"),
        format!("node follow --home follower --chain-id {chain} --upstream {node}"),
    ] {
        assert!(desk.json(4, &line)["error"].is_string(), "{line}");
    }
    desk.run(2, &format!("proof get {{}} --node {node}"));
}

#[test]
fn an_interrupted_import_leaves_nothing_that_opens() {
    let desk = Desk::new(1);
    for (signal, out) in [("-TERM", "stopped"), ("-KILL", "killed")] {
        let line = format!("genesis import /dev/stdin --out {out}");
        let mut import = desk.command(&line).stdin(Stdio::piped()).spawn().unwrap();
        let _open = import.stdin.take();
        while !desk.path().join(out).join("unfinished").exists() {
            assert_eq!(import.try_wait().unwrap(), None);
            thread::sleep(Duration::from_millis(10));
        }
        Command::new("sh").args(["-c", &format!("kill {signal} {}", import.id())]).status().unwrap();
        assert!(!import.wait().unwrap().success());
        desk.run(1, &format!("export --snapshot {out}"));
    }
    assert_eq!(desk.names(), ["dist", "genesis", "killed"]);
}

#[test]
fn a_failing_item_is_named_and_fails_the_command() {
    let desk = Desk::new(1);
    let owner = fs::read_to_string(desk.path().join("genesis/keys/public.txt")).unwrap();
    let rows = format!("account,owner,balance\nfine,{0},1\nunlucky,{0},424242\n", owner.trim());
    fs::write(desk.path().join("rows"), rows).unwrap();
    desk.run(0, "genesis import rows --out marked");
    let before = desk.names();

    let arguments = "--snapshot marked --code dist/faulty/marrow-v2-trap-one.wasm";
    let migrated = desk.json(3, &format!("migrate {arguments} --out v2"));
    assert_eq!(migrated["failing"]["listed"][0]["account"], "unlucky");
    let rehearsed = desk.json(3, &format!("rehearse {arguments} --rate 0"));
    assert_eq!(rehearsed["items"]["parked"], 1);
    let text = String::from_utf8(desk.run(3, &format!("rehearse {arguments} --rate 0")).stdout).unwrap();
    assert!(
        text.contains("account \"unlucky\", header") && text.contains("cannot convert 424242 cents"),
        "{text}"
    );
    assert_eq!(desk.names(), before);
}

#[test]
fn rehearse_migrate_and_a_live_network_reach_one_root() {
    let desk = Desk::new(2000);
    let arguments = "--snapshot genesis --code dist/marrow-v2.wasm";
    let root = desk.json(0, &format!("migrate {arguments} --out v2"))["ledger_root"].take();
    let rehearsed = desk.json(0, &format!("rehearse {arguments} --rate 0 --threads 1 --block-time 60s"));
    assert_eq!((&rehearsed["ledger_root"], &rehearsed["offline_root_matches"]), (&root, &Value::Bool(true)));

    desk.run(0, "devnet up --dir net --genesis genesis --block-time 1s");
    let devnet: Value =
        serde_json::from_slice(&fs::read(desk.path().join("net/devnet.json")).unwrap()).unwrap();
    let node = devnet["nodes"][0]["api"].as_str().unwrap();
    let verify = format!("verify --snapshot genesis --node {node}");
    assert_eq!(desk.json(3, &verify)["offline_root_matches"], false);

    let height =
        desk.json(0, "devnet upgrade --dir net --code dist/marrow-v2.wasm --items-per-block 1500")["height"]
            .take();
    let is_finished = || {
        thread::sleep(Duration::from_millis(250));
        let status = desk.command(&format!("status --node {node} --json")).output().unwrap().stdout;
        String::from_utf8_lossy(&status).contains("\"phase\": \"finished\"")
    };
    assert!((0..1200).any(|_| is_finished()), "the migration never finished");
    let audit = desk.json(0, &verify);
    assert_eq!((&audit["ledger_root"], &audit["enactment_height"]), (&root, &height));
    assert_eq!(audit["migrations"][0]["offline_root"], root);

    // With no home of that chain here, the loopback address could be a tunnel to anybody's node.
    let documents = [0, 1, 2, 3].map(|node| desk.path().join(format!("net/node{node}/genesis.json")));
    documents.iter().for_each(|path| fs::rename(path, path.with_extension("away")).unwrap());
    assert!(desk.json(1, &verify)["error"].as_str().unwrap().contains("give --chain-id"));
    desk.run(0, &format!("{verify} --chain-id {}", devnet["chain_id"].as_str().unwrap()));
    assert_eq!(desk.names(), ["dist", "genesis", "net", "v2"]);
}
