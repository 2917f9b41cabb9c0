//! Whether traffic fits by its weight.

use super::*;
use crate::rehearse::fit::OVER_CAPACITY;
use stepwise_engine::weight::Part;

/// Its small parts get 256 KiB.
const SMALL_CACHE: u64 = 4 << 20;

/// 4,000 accounts of as many members, with 5 MB of holds.
fn ledger_beyond_the_cache() -> Ledger {
    ledger_of(4000)
}

/// The same accounts, of so many members.
fn ledger_of(members: u64) -> Ledger {
    let seed = |n: u64| Hash::of(&(n % members).to_le_bytes()).0;
    let owner = |n| stepwise_types::SecretKey::from_seed(seed(n)).public();
    let account =
        |n| serde_json::json!({"account": format!("a{n}"), "owner": owner(n), "balance": 1_000_000});
    let hold =
        |n| serde_json::json!({"account": format!("a{n}"), "hold": 0, "amount": 5, "memo": "m".repeat(5000)});
    let rows = (0..4000).map(account).chain((3000..4000).map(hold));
    Ledger::import(rows.map(|row| format!("{row}\n")).collect::<String>()).unwrap()
}

/// Marrow's ratio of traffic to capacity, at a tenth of both.
fn fit_of_the_standard_traffic(path: &Path, cached_bytes: Option<u64>) -> (Fit, State) {
    fit_under(None, path, cached_bytes)
}

/// The same under other `code` for that layout.
fn fit_under(code: Option<&[u8]>, path: &Path, cached_bytes: Option<u64>) -> (Fit, State) {
    let usual = Params::for_devnet(Duration::from_secs(2), 2).with_capacity(666).unwrap();
    let params = Params { cached_bytes, ..usual };
    let state = match code {
        Some(code) => {
            open(path).rehearsal_as(code, Mode::forward(false), Ceiling::default(), params).unwrap().unwrap()
        }
        None => open(path).unhindered(params).unwrap(),
    };
    let mut calls = Calls::new(&state, None, 300, 1, params.block_time_ms).unwrap();
    (Fit::of(&state, &mut calls, &Default::default(), 666).unwrap().unwrap(), state)
}

#[test]
fn the_standard_traffic_fits_under_every_shipped_module_beyond_the_cache() {
    fits_under_every_shipped_module(&ledger_of(60));
}

#[test]
#[should_panic(expected = "jobs: Fit { calls_per_second: 330.0, capacity: 666, capacity_needed: 2123")]
fn known_issue_smaller_registers_push_no_positions_out_of_the_cache() {
    fits_under_every_shipped_module(&ledger_beyond_the_cache());
}

fn fits_under_every_shipped_module(ledger: &Ledger) {
    let mut path = ledger.path.clone();
    for name in ["v1", "v2", "v2.1", "v3", "v4", "v4.1", "jobs"] {
        let (code, out) = (module(&format!("marrow-{name}")), ledger.root.path().join(name));
        if crate::compile(&code).unwrap().manifest().layout != open(&path).system().layout {
            assert!(migrate(&path, &code, Default::default(), &out).unwrap().passed);
            path = out;
        }
        let other = (Hash::of(&code) != open(&path).system().code_hash).then_some(&code[..]);
        let (cached, _) = fit_under(other, &path, None);
        let (beyond, state) = fit_under(other, &path, Some(SMALL_CACHE));
        assert!(state.residence().unwrap().is_on_disk(Part::Entries));
        assert!(beyond.problem().is_none(), "{name}: {beyond:?}");
        // Only the 30 operations on holds a second read the disk. Each reads one entry, or two from v3 on, and a
        // read weighs two transfers.
        let added = beyond.capacity_needed - cached.capacity_needed;
        assert!((50..=130).contains(&added), "{name}: {cached:?}, {beyond:?}");
    }
}

#[test]
fn positions_that_outgrow_their_share_of_the_cache_weigh_the_disk() {
    let ledger = ledger_beyond_the_cache();
    let mut path = ledger.path.clone();
    for name in ["v2", "v3", "v4"] {
        let out = ledger.root.path().join(name);
        migrate(&path, &module(&format!("marrow-{name}")), Default::default(), &out).unwrap();
        path = out;
    }
    let (fit, state) = fit_of_the_standard_traffic(&path, Some(SMALL_CACHE / 16));
    assert!(state.residence().unwrap().is_on_disk(Part::Register(2)));
    assert!(fit.problem().is_some(), "{fit:?}");
}

#[test]
fn a_ledger_that_is_about_to_outgrow_the_cache_is_warned_of() {
    let ledger = ledger_beyond_the_cache();
    let bytes = ledger.state().bytes_besides_headers();
    let growth = |cached_bytes| fit_of_the_standard_traffic(&ledger.path, Some(cached_bytes)).0.growth;
    let (beyond, _) = fit_of_the_standard_traffic(&ledger.path, Some(bytes - 1));
    assert!(growth(2 * bytes).is_none() && beyond.growth.is_none());
    assert!(growth(bytes).unwrap().capacity_needed.abs_diff(beyond.capacity_needed) <= 1);
}

fn chain_with_capacity(capacity: u64) -> Chain {
    let mut chain = Chain::with_params(|params| params.with_capacity(capacity).unwrap());
    chain.block(Vec::new());
    chain
}

#[tokio::test]
async fn an_upgrade_fails_if_the_traffic_does_not_fit_after_it() {
    let chain = chain_with_capacity(20);
    let snapshot = chain.save().await;
    let rehearsed = |rate, block_time| {
        let options = RehearseOptions { rate, block_time, ceiling: Ceiling::default(), ..options() };
        rehearse(&snapshot, MARROW_V2, &options).unwrap()
    };
    let fitting = rehearsed(10, None);
    assert!(fitting.passed, "{fitting}");

    let crowded = rehearsed(40, None);
    assert!(crowded.problems.iter().any(|it| it.contains("and the chain has 20.")), "{crowded}");
    assert!(crowded.writes.submitted >= (crowded.blocks + 3) * 40 * 66, "it runs on: {crowded}");

    // The rehearsal's own blocks are then larger than the chain's.
    let disguised = rehearsed(40, options().block_time);
    assert!(disguised.problems.iter().any(|it| it.contains("and the chain has 20.")), "{disguised}");
}

#[tokio::test]
async fn an_upgrade_fails_if_payments_queue_in_its_migration() {
    let chain = chain_with_capacity(20);
    let (ceiling, accepted) = (Ceiling { steps: None, items: Some(80) }, vec![OVER_CAPACITY.into()]);
    let options = RehearseOptions { rate: 50, block_time: None, ceiling, accepted, ..options() };
    let report = rehearse(&chain.save().await, MARROW_V2, &options).unwrap();
    assert!(report.problems.iter().any(|it| it.contains("does not fit in the migration")), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn recorded_calls_weigh_their_payment_ids_too() {
    let needed = async |encloses| {
        let mut chain = Chain::with_params(|params| params.at_block_time(1000));
        chain.block(Vec::new());
        let snapshot = chain.save().await;
        (chain.encloses, chain.is_quiet) = (encloses, true);
        for _ in 0..3 {
            chain.waiting.push(PAYMENT.into());
            chain.block(Vec::new());
        }
        let options =
            RehearseOptions { rate: 0, block_time: None, recorded: Some(chain.node()), ..options() };
        tokio::task::block_in_place(|| rehearse(&snapshot, MARROW_V2, &options))
            .unwrap()
            .fit
            .unwrap()
            .capacity_needed
    };
    assert!(needed(true).await > needed(false).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recording_that_ends_early_weighs_as_it_ran_and_not_as_its_repeats_fail() {
    let mut chain = Chain::with_params(|params| params.at_block_time(1000));
    chain.block(Vec::new());
    let snapshot = chain.save().await;
    let hold =
        |n| serde_json::json!({"place_hold": {"account": format!("a{n}"), "hold": "9000", "amount": "1"}});
    (chain.is_quiet, chain.waiting) = (true, (0..50).map(|n| hold(n).to_string()).collect());
    chain.block(Vec::new());
    let options = RehearseOptions { rate: 0, block_time: None, recorded: Some(chain.node()), ..options() };
    let report = tokio::task::block_in_place(|| rehearse(&snapshot, MARROW_V2, &options)).unwrap();
    // A hold weighs about one and a half transfers, and one whose id is taken about 1.2.
    assert!(report.fit.as_ref().unwrap().capacity_needed >= 70, "{report}");
}
