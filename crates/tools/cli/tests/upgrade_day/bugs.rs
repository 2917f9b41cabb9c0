//! Runtimes with a planted bug: each is caught beforehand, enacted anyway, and repaired.

use crate::harness::{LOAD_RATE, Network, Running, count, eventually, is_of_speed, run, signal, start};
use serde_json::{Value, json};
use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};
use stepwise_client::keys;
use stepwise_types::{
    Phase,
    api::{Cause, Ending, ParkedItem},
    limits::MAX_PARKED,
};

/// More than may be parked before the sweep stops itself.
const ACCOUNTS: u64 = MAX_PARKED + 200;

/// The hold on which the one-item bugs strike. The load has no key for its account.
const MARKED_HOLD: &str = r#"{"hold":{"account":"MARKED","hold":"7"}}"#;

const TRANSFER: &str = r#"{"transfer":{"from":"a1","to":"a2","amount":"1"}}"#;

#[test]
fn a_trap_on_one_item_parks_only_that_item() {
    one_item_fails("trap-one", "trap");
}

#[test]
fn a_loop_on_one_item_parks_only_that_item() {
    one_item_fails("loop-one", "gas");
}

#[test]
fn a_lost_cent_parks_only_that_item() {
    one_item_fails("lose-cent", "holdings");
}

#[test]
fn swapped_amounts_stop_the_sweep_before_any_is_stored() {
    most_items_fail("swap-buckets");
}

#[test]
fn failing_on_every_item_stops_the_sweep_and_not_the_chain() {
    most_items_fail("fail-all");
}

#[test]
fn a_trap_in_every_transfer_moves_no_money_and_is_repaired_in_mid_migration() {
    let day = Day::begin("trap-transfer");
    assert!(count(&day.rehearse()["traps"]["count"]) > 0);
    day.enact("--items-per-block 1");
    let failed = day.network.start(&day.transfer()).wait();
    assert!(failed.json["error"].as_str().unwrap().contains("planted bug"), "{}", failed.stderr);

    day.repair();
    day.network.run(&day.transfer());
    // The books expect those transfers to succeed. They follow the chain's outcome, and then every
    // balance that was read must still agree with them.
    let Day { network, load } = day;
    signal(load.0.id().into(), "INT");
    let report = load.wait().json;
    for problem in report["problems"].as_array().unwrap() {
        let is_trap = problem["detail"].as_str().unwrap().contains("failed, against the books");
        assert!(is_trap || is_of_speed(problem), "{problem}");
    }
    assert!(count(&report["writes"]["wrong"]) > 0 && count(&report["reads"]["checked"]) > 0);
    assert_eq!([&report["reads"]["wrong"], &report["writes"]["lost"]], [0, 0]);
    audit(&network, &report);
}

/// The module says that it changes owners, so no check at run time stops it. No repair undoes it, so the rehearsal has to.
#[test]
fn a_scrambled_owner_is_caught_by_the_rehearsal() {
    let folder = tempfile::tempdir().unwrap();
    make_genesis(folder.path());
    let module =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../../runtimes/dist/faulty/marrow-v2-hand-over.wasm");
    fs::copy(module, folder.path().join("code.wasm")).unwrap();
    let report = failed_rehearsal(folder.path());
    assert_eq!(report["offline"]["failing"]["count"], 0);
    assert!(count(&report["different_answers"]["count"]) >= ACCOUNTS);
}

fn one_item_fails(bug: &str, reason: &str) {
    let day = Day::begin(bug);
    let failing = &day.rehearse()["offline"]["failing"];
    assert!(failing["count"] == 1 && failing.to_string().contains("MARKED"), "{failing}");

    day.enact("");
    let parked = day.parked_in(Phase::NeedsRepair);
    assert!(
        matches!(&parked[..], [item] if item.account == "MARKED" && item.reason.contains(reason)),
        "{parked:?}"
    );
    let read = || day.network.ask(0, async |client| client.query(MARKED_HOLD, 0).await);
    let refusal = read().unwrap_err();
    assert!(refusal.is(Cause::Parked) && refusal.is_retryable(), "{refusal}");
    day.network.run(&day.transfer());

    day.repair();
    let hold: Value = serde_json::from_str(read().unwrap().result.get()).unwrap();
    assert_eq!(hold["amount"], "424242");
    audit(&day.network, &day.load.finish());
}

fn most_items_fail(bug: &str) {
    let day = Day::begin(bug);
    assert!(count(&day.rehearse()["offline"]["failing"]["count"]) >= ACCOUNTS);

    let ended = day.network.upgrade("devnet upgrade --dir net --code code.wasm");
    assert_eq!((ended.ending, ended.upgrade.ready), (Ending::Lapsed, 0));
    assert!(ended.upgrade.validators.iter().any(|validator| validator.obstacle.is_some()), "{ended:?}");

    let began = Instant::now();
    day.enact("");
    assert!(day.parked_in(Phase::Paused).len() as u64 > MAX_PARKED);
    day.repair();
    day.network.run(&day.transfer());
    // The judge wants most requests answered, and hardly any were meanwhile.
    let mut owed = (began.elapsed().as_secs() + 1) * LOAD_RATE;
    let mut height = day.network.status_when(0, "a status", |_| true).height;
    eventually("as many calls as were held up", || {
        let block = day.network.ask(0, async |client| client.block(height, Duration::ZERO).await).ok()?;
        (owed, height) = (owed.saturating_sub(block.transactions as u64), height + 1);
        (owed == 0).then_some(())
    });
    audit(&day.network, &day.load.finish());
}

/// A network under load, with a faulty module beside it as `code.wasm`.
struct Day {
    load: Running,
    network: Network,
}

impl Day {
    fn begin(bug: &str) -> Self {
        let network = Network::with_genesis(make_genesis);
        network.code(&format!("faulty/marrow-v2-{bug}"));
        Self { load: network.load(), network }
    }

    fn rehearse(&self) -> Value {
        failed_rehearsal(self.network.path())
    }

    fn enact(&self, options: &str) {
        self.network.upgrade(&format!("devnet upgrade --dir net --code code.wasm --skip-trial {options}"));
        self.network.status_when(0, "the enactment", |status| status.layout == 2);
    }

    fn parked_in(&self, phase: Phase) -> Vec<ParkedItem> {
        let stuck = self.network.status_when(0, "the sweep to stop", |status| {
            status.migration.progress.phase != Phase::Migrating
        });
        assert_eq!(stuck.migration.progress.phase, phase);
        self.network.ask(0, async |client| client.parked().await).unwrap().items
    }

    fn transfer(&self) -> String {
        format!("tx send {TRANSFER} --key genesis/keys/0.key --node {}", self.network.api(0))
    }

    fn repair(&self) {
        self.network.code("faulty/marrow-v2-repair");
        self.network.upgrade("devnet upgrade --dir net --code code.wasm");
        self.network
            .status_when(0, "the finish", |status| status.migration.progress.phase == Phase::Finished);
    }
}

fn make_genesis(dir: &Path) {
    run(dir, "keys new --count 1 --out keys");
    let owner = fs::read_to_string(dir.join("keys/public.txt")).unwrap();
    let account =
        |number| json!({"account": format!("a{number}"), "owner": owner.trim(), "balance": 90_000_000});
    let hold = |number| json!({"account": format!("a{number}"), "hold": 1, "amount": 500});
    let marked = [
        json!({"account": "MARKED", "owner": keys::generate().public(), "balance": 90_000_000}),
        json!({"account": "MARKED", "hold": 7, "amount": 424_242}),
    ];
    let rows = (0..ACCOUNTS).map(account).chain((0..ACCOUNTS).step_by(10).map(hold)).chain(marked);
    fs::write(dir.join("rows.jsonl"), rows.map(|row| format!("{row}\n")).collect::<String>()).unwrap();
    run(dir, "genesis import rows.jsonl --out genesis");
    fs::rename(dir.join("keys"), dir.join("genesis/keys")).unwrap();
}

fn failed_rehearsal(dir: &Path) -> Value {
    let ended = start(dir, "rehearse --snapshot genesis --code code.wasm --rate 20").wait();
    assert_eq!(ended.code, Some(3), "{}", ended.stderr);
    ended.json
}

/// The auditor must reach the root that the load saw finalized, through the upgrade and its repair.
fn audit(network: &Network, load: &Value) {
    let height = count(&load["finish_height"]);
    network.ask(1, async |client| client.block(height + 1, Duration::from_secs(60)).await).unwrap();
    let audit = network.run(&format!("verify --snapshot genesis --node {}", network.api(1)));
    assert_eq!((&audit["offline_root_matches"], &audit["ledger_root"]), (&true.into(), &load["ledger_root"]));
    let kinds: Vec<_> = audit["upgrades"].as_array().unwrap().iter().map(|it| &it["kind"]).collect();
    assert_eq!(kinds, ["migration", "repair"]);
    assert_eq!(load["roots_agree"], true);
}
