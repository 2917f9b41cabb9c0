//! The HTTP API and the client commands, on real processes. Requests are written by hand, so that a
//! renamed field cannot hide behind the types that the server and the client share.

use serde_json::{Value, json};
use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    process::{Command, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};
use stepwise_client::keys;
use stepwise_types::{Hash, Nonce, SecretKey, Transaction};
use tempfile::TempDir;

const V2: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../runtimes/dist/marrow-v2.wasm");
const ODD: &str = " Zoë <b>\"🦀\"\\\u{202e}\n";
const ACCOUNTS: usize = 2000;

/// A devnet in which member 0 owns `alice` and member 1 owns the rest.
struct Net {
    dir: TempDir,
    nodes: Vec<String>,
    members: Vec<SecretKey>,
}

struct Reply {
    status: u16,
    head: String,
    text: String,
}

impl Net {
    fn up() -> Self {
        let mut net = Self { dir: tempfile::tempdir().unwrap(), nodes: Vec::new(), members: Vec::new() };
        net.ok("keys new --count 2 --out members");
        net.members = keys::read_folder(&net.dir.path().join("members")).unwrap();
        let row = |account: &str, member: usize| {
            format!(
                "{}\n",
                json!({ "account": account, "owner": net.members[member].public(), "balance": 1000 })
            )
        };
        let others: String = (2..ACCOUNTS).map(|index| row(&format!("account-{index}"), 1)).collect();
        fs::write(net.dir.path().join("rows.jsonl"), row("alice", 0) + &row(ODD, 1) + &others).unwrap();
        net.ok("genesis import rows.jsonl --out genesis");
        net.ok("devnet up --dir net --genesis genesis --block-time 500ms");
        let nodes = net.manifest()["nodes"].as_array().unwrap().clone();
        net.nodes = nodes.iter().map(|node| node["api"].as_str().unwrap().to_owned()).collect();
        net
    }

    fn manifest(&self) -> Value {
        serde_json::from_slice(&fs::read(self.dir.path().join("net/devnet.json")).unwrap()).unwrap()
    }

    /// Runs a command whose arguments hold no spaces, and gives its exit code and its JSON.
    fn run(&self, line: &str) -> (i32, Value) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_stepwise"));
        command.args(line.split(' ').map(|word| if word == "V2" { V2 } else { word })).arg("--json");
        command.current_dir(&self.dir).envs(self.nodes.first().map(|url| ("STEPWISE_NODE", url)));
        let output = command.stdin(Stdio::null()).output().unwrap();
        eprintln!("$ stepwise {line}\n{}", String::from_utf8_lossy(&output.stderr));
        (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap_or_default())
    }

    fn ok(&self, line: &str) -> Value {
        let (code, json) = self.run(line);
        assert_eq!(code, 0, "{line}: {json}");
        json
    }

    fn http(&self, node: usize, method: &str, path: &str, body: &str) -> Reply {
        self.http_to("test", node, method, path, body)
    }

    fn http_to(&self, host: &str, node: usize, method: &str, path: &str, body: &str) -> Reply {
        let mut stream = TcpStream::connect(self.nodes[node].trim_start_matches("http://")).unwrap();
        let head = format!("Host: {host}\r\nConnection: close\r\nContent-Length: {}", body.len());
        stream.write_all(format!("{method} {path} HTTP/1.1\r\n{head}\r\n\r\n{body}").as_bytes()).unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();
        let (head, text) = answer.split_once("\r\n\r\n").unwrap();
        Reply { status: head[9..12].parse().unwrap(), head: head.to_lowercase(), text: text.to_owned() }
    }

    fn get(&self, path: &str) -> Reply {
        self.http(0, "GET", path, "")
    }

    fn post(&self, path: &str, body: &Value) -> Reply {
        self.http(0, "POST", path, &body.to_string())
    }

    fn sign(&self, key: &SecretKey, blocks_ahead: i64, call: &Value) -> Value {
        let status = self.get("/v1/status").json(200);
        let chain_id: Hash = status["chain_id"].as_str().unwrap().parse().unwrap();
        let expires = status["height"].as_u64().unwrap().saturating_add_signed(blocks_ahead);
        let Transaction { signer, nonce, call, signature, .. } =
            Transaction::sign(&chain_id, key, expires, Nonce(rand::random()), call.to_string());
        json!({ "signer": signer, "expires": expires, "nonce": nonce, "call": call, "signature": signature })
    }

    fn outcome(&self, accepted: &Value) -> Value {
        self.get(&format!("/v1/transactions/{}?wait=60", accepted["id"].as_str().unwrap())).json(200)
    }

    fn until(&self, path: &str, holds: impl Fn(&Value) -> bool) -> Value {
        let deadline = Instant::now() + Duration::from_secs(180);
        loop {
            let body = serde_json::from_str(&self.get(path).text).unwrap();
            if holds(&body) {
                return body;
            }
            assert!(Instant::now() < deadline, "gave up at {body}");
            sleep(Duration::from_millis(100));
        }
    }
}

impl Drop for Net {
    fn drop(&mut self) {
        self.run("devnet down --dir net");
    }
}

impl Reply {
    #[track_caller]
    fn json(&self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.text);
        serde_json::from_str(&self.text).unwrap()
    }

    #[track_caller]
    fn refused(&self, status: u16, cause: &str) -> Value {
        let problem = self.json(status);
        assert_eq!(
            (&problem["type"], &problem["status"]),
            (&json!(format!("urn:stepwise:{cause}")), &json!(status))
        );
        assert!(self.head.contains("content-type: application/problem+json"));
        assert_eq!(self.head.contains("retry-after: "), matches!(status, 429 | 503));
        problem
    }
}

fn transfer(from: &str, to: &str, amount: u64) -> Value {
    json!({ "transfer": { "from": from, "to": to, "amount": amount.to_string() } })
}

#[test]
fn members_pay_and_read_until_the_quorum_is_lost() {
    let net = Net::up();
    a_payment_runs_once_and_every_node_shows_it(&net);
    each_element_of_an_array_gets_its_own_answer(&net);
    bad_requests_get_problems(&net);
    commands_report_outcomes_in_their_exit_codes(&net);
    the_document_describes_the_routes(&net);
    a_stale_node_refuses_and_says_why(&net);
}

fn a_payment_runs_once_and_every_node_shows_it(net: &Net) {
    let payment = net.sign(&net.members[0], 50, &transfer("alice", ODD, 7));
    let accepted = net.post("/v1/transactions", &payment).json(202);
    let outcome = net.outcome(&accepted);
    assert_eq!((&outcome["status"], &outcome["error"]), (&json!("succeeded"), &Value::Null));

    let height = outcome["height"].as_u64().unwrap();
    let block = net.get(&format!("/v1/blocks/{height}")).json(200);
    assert_eq!(net.get(&format!("/v1/blocks/{height}/results")).json(200)["results"], json!([outcome]));
    for node in 0..net.nodes.len() {
        let same = net.http(node, "GET", &format!("/v1/blocks/{height}?wait=60"), "").json(200);
        for field in ["state_root", "ledger_root", "code_hash"] {
            assert_eq!(same[field].as_str().unwrap(), block[field]);
        }
        assert_eq!(net.http(node, "POST", "/v1/transactions", &payment.to_string()).json(202), accepted);
        let path = format!("/v1/query?min_height={}&wait=60", height + 3);
        let answer =
            net.http(node, "POST", &path, &json!({ "account": { "account": ODD } }).to_string()).json(200);
        assert_eq!(
            (&answer["result"]["account"], &answer["result"]["balance"]),
            (&json!(ODD), &json!("1007"))
        );
    }
    let repeat = net.sign(&net.members[0], 20, &transfer("alice", "account-9", 1));
    let accepted = net.post("/v1/transactions", &repeat).json(202);
    assert_eq!(net.outcome(&accepted)["status"], "succeeded");
    net.until("/v1/status", |status| status["height"].as_u64() > repeat["expires"].as_u64());
    assert_eq!(net.post("/v1/transactions", &repeat).json(202), accepted, "a repeat past its expiry");

    let absent = net.post("/v1/query", &json!({ "account": { "account": ODD.trim() } })).json(200);
    assert_eq!(absent.get("result"), Some(&Value::Null));
}

fn each_element_of_an_array_gets_its_own_answer(net: &Net) {
    let (alice, call) = (&net.members[0], transfer("alice", "account-2", 1));
    let mut forged = net.sign(alice, 50, &call);
    forged["call"] = transfer("alice", "account-2", 2).to_string().into();
    let array = json!([
        net.sign(alice, 50, &transfer("alice", "account-2", 5000)),
        { "signer": 1 },
        forged,
        net.sign(&keys::generate(), 50, &call),
        net.sign(alice, -1, &call),
        net.sign(alice, 10_000, &call),
        net.sign(alice, 50, &json!({ "mint": {} })),
        net.sign(alice, 50, &call),
    ]);
    let answers = net.post("/v1/transactions", &array).json(202);
    let causes = ["malformed", "bad-signature", "not-member", "expired", "expiry-too-far", "bad-call"];
    for (index, cause) in (1..).zip(causes) {
        assert_eq!(answers[index]["type"], format!("urn:stepwise:{cause}"));
        net.post("/v1/transactions", &array[index])
            .refused(answers[index]["status"].as_u64().unwrap() as u16, cause);
    }
    assert_eq!(net.outcome(&answers[0])["status"], "failed");
    assert_eq!(net.outcome(&answers[7])["status"], "succeeded");
    assert_eq!(net.post("/v1/transactions", &json!([])).json(202), json!([]));
}

fn bad_requests_get_problems(net: &Net) {
    let query = json!({ "account": { "account": "alice" } });
    // What a page sends once its name points at the visitor's machine.
    for (method, path) in [("POST", "/v1/query"), ("POST", "/v1/sync"), ("GET", "/v1/feed"), ("GET", "/")] {
        net.http_to("page.example:7700", 0, method, path, &query.to_string()).refused(403, "wrong-host");
    }
    net.get("/v1/nothing").refused(404, "not-found");
    net.get("/v1/query").refused(405, "wrong-method");
    net.post("/livez", &query).refused(405, "wrong-method");
    net.http(0, "POST", "/v1/transactions", "{\"signer\":").refused(400, "malformed");
    net.http(0, "POST", "/v1/query", "").refused(400, "malformed");
    net.post("/v1/query", &json!({ "balance": {} })).refused(400, "bad-query");
    net.post("/v1/query?minheight=9", &query).refused(400, "malformed");
    net.post("/v1/query?min_height=999999", &query).refused(503, "not-yet");
    for path in ["/v1/status", "/v1/upgrade", "/v1/parked", "/v1/decisions/0"] {
        net.get(&format!("{path}?min_height=999999")).refused(503, "not-yet");
    }
    net.get("/v1/status?min_height=soon").refused(400, "malformed");
    net.get("/v1/status?min_height=1&cache=9").json(200);
    net.post("/v1/transactions", &json!(vec![0; 10_001])).refused(413, "too-large");
    // A recovery that keeps a full block has it in hex, and must get as far as the parser.
    let full_block = "0".repeat(2 * stepwise_types::limits::MAX_BLOCK_BYTES);
    net.http(0, "POST", "/v1/recovery", &full_block).refused(400, "malformed");
    // The signatures are refused before the blocks are found to be no hex.
    let foreign = include_str!("../../../node/consensus/tests/network/recovery.json");
    let foreign = foreign.replacen(r#""blocks": ""#, r#""blocks": "z"#, 1);
    net.http(0, "POST", "/v1/recovery", &foreign).refused(400, "bad-message");
    net.post("/v1/governance", &json!({ "upload": "00" })).refused(400, "bad-message");
    net.get("/v1/transactions/%ff").refused(400, "malformed");
    net.get("/v1/blocks/-1").refused(400, "malformed");
    net.get("/v1/blocks/999999").refused(404, "not-found");
    let soon = net.get("/v1/status").json(200)["height"].as_u64().unwrap() + 90;
    net.get(&format!("/v1/blocks/{soon}")).refused(503, "not-yet");
    assert_eq!(
        net.get(&format!("/v1/transactions/{}?wait=0.1", Hash::default())).json(200)["status"],
        "unknown"
    );
}

fn commands_report_outcomes_in_their_exit_codes(net: &Net) {
    let paid = net.ok(&format!("tx send {} --key members", transfer("account-3", "account-4", 10)));
    assert_eq!(net.ok(&format!("tx status {}", paid["id"].as_str().unwrap())), paid);
    let answer =
        net.ok(&format!(r#"query {{"account":{{"account":"account-4"}}}} --min-height {}"#, paid["height"]));
    assert_eq!(answer["result"]["balance"], "1010");
    let (code, theft) =
        net.run(&format!("tx send {} --key members/0.key", transfer("account-3", "alice", 1)));
    assert_eq!((code, &theft["status"]), (3, &json!("failed")));
    let late = format!("tx send {} --key members --expires 2", transfer("account-3", "alice", 1));
    let (code, late) = net.run(&late);
    assert_eq!((code, &late["status"]), (3, &json!("expired")));
    let (code, problem) = net.run(r#"query {"balance":{}}"#);
    assert_eq!((code, &problem["type"]), (1, &json!("urn:stepwise:bad-query")));
}

fn the_document_describes_the_routes(net: &Net) {
    let reply = net.get("/openapi.json");
    let document = reply.json(200);
    for reference in reply.text.split("\"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer} is missing");
    }
    for (path, item) in document["paths"].as_object().unwrap() {
        assert!(
            include_str!("../../../../docs/integrate/api.md").contains(path.split('{').next().unwrap()),
            "{path}"
        );
        if item.get("get").is_some() && !path.contains('{') {
            // A validator keeps no index of statements, and sends the client to another node.
            let (required, status) = match path.as_str() {
                "/v1/feed" => ("?from=1", 200),
                "/v1/statement" => ("?account=alice&from=1", 410),
                "/v1/balance" => ("?account=alice", 410),
                "/v1/payments" => ("?reference=rent", 410),
                _ => ("", 200),
            };
            assert_eq!(net.get(&format!("{path}{required}")).status, status, "{path}");
        }
    }
    assert!(net.get("/metrics").text.contains("\nstepwise_ready 1"));
}

fn a_stale_node_refuses_and_says_why(net: &Net) {
    for node in 2..4 {
        let pid = net.manifest()["nodes"][node]["pid"].to_string();
        assert!(Command::new("sh").args(["-c", "kill -9 $0", &pid]).status().unwrap().success());
    }
    let (code, sent) =
        net.run(&format!("tx send {} --key members --timeout 2s", transfer("alice", "account-5", 1)));
    assert_eq!((code, &sent["status"], sent["id"].is_string()), (4, &json!("unknown"), true));

    net.until("/v1/node", |node| node["condition"] == "stale");
    let problem = net.get("/v1/status").refused(503, "stale");
    assert_eq!((problem.get("height"), &problem["node"]["condition"]), (None, &json!("stale")));
    net.get("/readyz").refused(503, "stale");
    net.get("/v1/blocks/999999").refused(503, "stale");
    assert_eq!(net.get("/v1/blocks/1/results").json(200)["stale"], true);
    net.get(&format!("/v1/transactions/{}", Hash::default())).refused(503, "stale");
    net.post("/v1/query", &json!({ "account": { "account": "nobody" } })).refused(503, "stale");
    net.post("/v1/transactions", &json!([0])).refused(503, "stale");
    assert_eq!((net.get("/livez").status, net.get("/v1/blocks/1").status), (200, 200));
    assert!(!net.get("/metrics").text.contains("migration_phase"));
    assert_eq!(net.run("status").0, 4);
}

#[test]
fn separate_operators_cancel_upgrade_and_brake() {
    let net = Net::up();
    a_cancelled_upgrade_is_not_ready(&net);
    an_upgrade_is_signed_offline(&net);
    separate_pauses_add_up(&net);
}

fn a_cancelled_upgrade_is_not_ready(net: &Net) {
    assert_eq!(net.run("upgrade propose --code V2 --height +1 --out early.json").0, 1);
    assert_eq!(net.run("upgrade pause --key net/operators").0, 3, "no migration is open");
    net.ok("upgrade propose --code V2 --height +9999 --key net/operators");
    let (code, pending) = net.run("upgrade ready");
    assert_eq!((code, &pending["stage"], &pending["ready"]), (3, &json!("authorized"), &json!(0)));
    assert_eq!(net.run("upgrade upload --code rows.jsonl").0, 3);
    net.ok("upgrade cancel --key net/operators");
    assert_eq!(net.ok("upgrade status")["ended"]["ending"], "cancelled");
}

fn an_upgrade_is_signed_offline(net: &Net) {
    let mut motion = net.ok("upgrade propose --code V2 --height +40 --items-per-block 5 --out proposal.json");
    // The deadline is advice for offline signers, and no part of what they sign.
    let decide_by = motion.as_object_mut().unwrap().remove("decide_by").unwrap().as_u64().unwrap();
    let notice = net.get("/v1/upgrade").json(200)["notice_blocks"].as_u64().unwrap();
    assert_eq!(motion["action"]["upgrade"]["height"], decide_by + notice);
    assert_eq!(motion["action"]["upgrade"]["code_hash"], json!(Hash::of(&fs::read(V2).unwrap())));
    assert_eq!(net.run("upgrade approve proposal.json --key members/0.key").0, 1, "not an operator");
    assert_eq!(net.run("upgrade approve proposal.json --key net/operators/0.key --out members/0.key").0, 1);
    for operator in 0..2 {
        net.ok(&format!(
            "upgrade approve proposal.json --code V2 --key net/operators/{operator}.key --out {operator}.json"
        ));
    }
    let tally = net.ok("upgrade submit 0.json 1.json");
    assert_eq!((&tally["approvals"], &tally["decision"]), (&json!(2), &Value::Null));
    let decided = net.ok("upgrade approve proposal.json --key net/operators/2.key");
    assert_eq!(decided["decision"]["motion"], motion);
    assert_eq!(net.ok("upgrade submit 0.json"), decided);
    net.ok("upgrade upload --code V2");
    assert!(net.ok("upgrade ready --wait")["ready"].as_u64().unwrap() >= 3);

    let status = net.until("/v1/status", |status| status["migration"]["seconds_left"].is_u64());
    assert_eq!(status["migration"]["enactment_height"], motion["action"]["upgrade"]["height"]);
    assert_eq!(status["code_hash"], motion["action"]["upgrade"]["code_hash"]);
}

fn separate_pauses_add_up(net: &Net) {
    for operator in 1..4 {
        let tally = net.ok(&format!("upgrade pause --key net/operators/{operator}.key"));
        assert_eq!(tally["decision"].is_object(), operator == 3);
    }
    let paused = &net.ok("status")["migration"];
    assert_eq!((&paused["phase"], &paused["seconds_left"]), (&json!("paused"), &Value::Null));
    assert!(paused["paused_because"].is_string());
    net.ok("upgrade pace --unlimited --key net/operators");
    assert_eq!(net.ok("status")["migration"]["swept"], paused["swept"]);
    net.ok("upgrade resume --key net/operators");
    let finished = net.until("/v1/status", |status| status["migration"]["phase"] == "finished");
    assert_eq!(finished["migration"]["swept"], finished["migration"]["total"]);
    assert_eq!(net.ok("upgrade parked")["items"], json!([]));
}
