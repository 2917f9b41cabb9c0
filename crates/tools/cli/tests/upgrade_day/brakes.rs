//! Governance when it matters: before the point of no return, and in a flood.

use crate::harness::{BLOCK_TIME, Network, count, eventually, run};
use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, SystemTime},
};
use stepwise_client::{Client, governance, keys};
use stepwise_lab::network::Devnet;
use stepwise_types::{
    Header, Height, Nonce, Phase, SecretKey, Transaction,
    api::{Cause, Ending},
    governance::{Action, Approval, Ceiling, Message},
};

const OPEN: &str = r#"{"open":{"account":"newcomer"}}"#;

/// Ten of one core's lightest blocks, which hold about 300 of the flood's calls.
const MOST_POOLED: u64 = 3200;

/// No pool accepts this whole, however fast the machine is.
const LARGEST_REQUEST: usize = 10_000;

#[test]
fn a_cancelled_upgrade_never_runs_and_its_approvals_cannot_bring_it_back() {
    let network = Network::up(200);
    let load = network.load();
    network.code("marrow-v2");
    let on_chain = |line: &str| network.start(&format!("upgrade {line} --node {}", network.api(0))).wait();
    let before = network.status_when(0, "a status", |_| true);
    let height = before.height + 80;
    on_chain(&format!("propose --code code.wasm --height {height} --out proposal"));
    network.run("upgrade approve proposal --key net/operators --out approvals");
    for line in ["submit approvals", "upload --code code.wasm", "ready --wait", "cancel --key net/operators"]
    {
        let ended = on_chain(line);
        assert_eq!(ended.code, Some(0), "{line}: {}", ended.stderr);
    }

    let approvals: Vec<Approval> =
        serde_json::from_slice(&fs::read(network.path().join("approvals")).unwrap()).unwrap();
    let sequence = network.ask(0, async |client| client.governance().await).unwrap().sequence;
    for mut approval in approvals {
        let send = |approval: &Approval| {
            let message = Message::Approval(approval.clone());
            network.ask(0, async |client| client.govern(&message).await).unwrap_err()
        };
        assert!(send(&approval).is(Cause::Superseded));
        approval.motion.sequence = sequence;
        assert!(send(&approval).is(Cause::BadMessage));
    }
    for node in 0..4 {
        let after = network.status_when(node, "the height to pass", |status| status.height > height);
        assert_eq!((after.code_hash, after.migration.progress.phase), (before.code_hash, Phase::None));
    }
    let chain = network.ask(0, async |client| client.governance().await).unwrap();
    assert_eq!((chain.sequence, chain.ended.unwrap().ending), (sequence, Ending::Cancelled));
    assert!(load.finish()["enactment_height"].is_null());
}

#[test]
fn a_key_can_sign_only_while_the_operators_keep_it_a_member() {
    let network = Network::up(200);
    let load = network.load();
    network.run("keys new --count 1 --out newcomer");
    let key = fs::read_to_string(network.path().join("newcomer/public.txt")).unwrap();
    let node = network.api(0);
    let open = || network.start(&format!("tx send {OPEN} --key newcomer --node {node}")).wait();
    let is_stranger = || open().stderr.contains("not a member");

    assert!(is_stranger());
    network.run(&format!("upgrade add-members {key} --key net/operators --node {node}"));
    assert_eq!(open().json["status"], "succeeded");
    network.run(&format!("upgrade remove-members {key} --key net/operators --node {node}"));
    assert!(is_stranger());
    assert_eq!(load.finish()["foreign_transactions"], 1);
}

#[test]
fn a_flood_is_refused_at_the_door_while_the_sweep_goes_on_and_the_brakes_work() {
    // The least weight of a block grows with the cores.
    let network = Network::with_genesis(|dir| {
        run(dir, "genesis generate --profile standin --accounts 3000 --seed 7 --out genesis");
        run(dir, &format!("devnet up --dir net --genesis genesis --block-time {BLOCK_TIME} --cores 1"));
    });
    let devnet = Devnet::open(&network.path().join("net")).unwrap();
    let flooder = keys::generate();
    for action in
        [Action::AddMembers(vec![flooder.public()]), Action::BlockWeight(4 * devnet.params.step_weight)]
    {
        network.ask(0, async |_| devnet.decide(action).await).unwrap();
    }
    let load = network.load();
    let enactment = count(&network.run("devnet upgrade --dir net --items-per-block 5")["height"]);
    network.status_when(0, "the enactment", |status| status.height >= enactment);

    let flood = Flood::start(&devnet, flooder);
    flood.await_refusals();
    let first = network.status_when(0, "a status", |_| true).height;
    let swept_by =
        |height| header(&network, height).migration.swept - header(&network, height - 1).migration.swept;
    let swept_after = |height| (height + 1..=height + 10).map(swept_by).collect::<Vec<_>>();
    assert!(swept_after(first).iter().sum::<u64>() > 0);

    let paused = decide_promptly(&network, &devnet, &flood, Action::Pause);
    assert_eq!(swept_after(paused), [0; 10]);
    let resumed = decide_promptly(&network, &devnet, &flood, Action::Resume);
    assert!(matches!(swept_after(resumed).into_iter().max(), Some(1..=5)));
    let ceiling = Ceiling { items: Some(50), steps: None };
    let paced = decide_promptly(&network, &devnet, &flood, Action::Pace(ceiling));
    assert!(matches!(swept_after(paced).into_iter().max(), Some(6..=50)));

    let (pooled, refused) = flood.stop();
    assert!(pooled <= MOST_POOLED && refused > MOST_POOLED, "{pooled} pooled at most, {refused} refused");
    network.run("devnet pace --dir net");
    network.status_when(0, "the finish", |status| status.migration.progress.phase == Phase::Finished);
    // A busy member may be refused for as long as the flood lasts. Whatever was accepted has to run.
    let writes = &load.finish()["writes"];
    assert_eq!(count(&writes["final"]) + count(&writes["never_accepted"]), count(&writes["submitted"]));
}

/// Gives one node the approvals, and checks that the third block made after that has decided the motion.
fn decide_promptly(network: &Network, devnet: &Devnet, flood: &Flood, action: Action) -> Height {
    flood.await_refusals();
    let chain = network.ask(0, async |client| client.governance().await).unwrap();
    let motion = governance::draft(&chain, action, 1000);
    for key in &devnet.operator_keys().unwrap()[..chain.threshold] {
        let approval = Message::Approval(motion.approve(key));
        network.ask(0, async |client| client.govern(&approval).await).unwrap();
    }
    let approved_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let decision = eventually("the decision", || {
        network.ask(0, async |client| client.decision(motion.sequence).await).ok()
    });
    assert_eq!(decision.refusal, None);
    assert!(header(network, decision.height - 3).time_ms <= approved_ms, "{:?} was late", motion.action);
    decision.height
}

fn header(network: &Network, height: Height) -> Header {
    let block = || network.ask(0, async |client| client.block(height, Duration::from_secs(10)).await).ok();
    eventually("a block", block).header
}

/// One member that sends every node more than blocks can hold. It doubles its requests until some of one is refused.
struct Flood {
    counters: Arc<Counters>,
    threads: Vec<thread::JoinHandle<()>>,
}

#[derive(Default)]
struct Counters {
    stopping: AtomicBool,
    /// Transactions that met a 429, or were only queued.
    refused: AtomicU64,
    /// The most accepted transactions that any node's pool held.
    pooled: AtomicU64,
}

impl Flood {
    fn start(devnet: &Devnet, key: SecretKey) -> Self {
        let (counters, clients) = (Arc::new(Counters::default()), devnet.clients().unwrap());
        let key = Arc::new(key);
        let flood = |client: Client| {
            let (shared, key) = (counters.clone(), key.clone());
            thread::spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
                let mut size = 100;
                while !shared.stopping.load(Relaxed) {
                    if runtime.block_on(send_batch(&client, &key, size, &shared)) == Some(0) {
                        size = LARGEST_REQUEST.min(2 * size);
                    }
                    thread::sleep(Duration::from_millis(10));
                }
            })
        };
        let threads = clients.into_iter().map(flood).collect();
        Self { counters, threads }
    }

    fn await_refusals(&self) {
        let before = self.counters.refused.load(Relaxed);
        eventually("full pools", || (self.counters.refused.load(Relaxed) > before + 2000).then_some(()));
    }

    /// Gives the largest pool, and the refusals.
    fn stop(mut self) -> (u64, u64) {
        self.counters.stopping.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| thread.join().unwrap());
        (self.counters.pooled.load(Relaxed), self.counters.refused.load(Relaxed))
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        self.counters.stopping.store(true, Relaxed);
    }
}

/// Gives how many were refused, if the node answered.
async fn send_batch(client: &Client, key: &SecretKey, size: usize, counters: &Counters) -> Option<usize> {
    let status = client.status().await.ok()?;
    counters.pooled.fetch_max(status.node.pool.total.accepted, Relaxed);
    assert!(status.node.pool.total.bytes < status.node.pool.total.limit_bytes + 1024);
    let sign = |_| {
        Transaction::sign(&status.chain_id, key, status.height + 50, Nonce(rand::random()), OPEN.to_owned())
    };
    let answers = client.submit_all(&Vec::from_iter((0..size).map(sign))).await.ok()?;
    let refusals = Vec::from_iter(answers.into_iter().filter_map(Result::err));
    for refusal in &refusals {
        assert!(refusal.is_retryable(), "{refusal}");
        counters.refused.fetch_add(u64::from(refusal.status == 429 || refusal.is(Cause::Queued)), Relaxed);
    }
    Some(refusals.len())
}
