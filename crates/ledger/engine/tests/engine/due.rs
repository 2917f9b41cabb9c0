//! Scheduled calls: what a leader runs, and what a follower refuses.

use serde_json::{Value, json};
use stepwise_engine::{ApplyError, DueShare, weight::of_typical_transaction};
use stepwise_fixtures::ledger::{Account, Chain, accounts, release_hold, transfer};
use stepwise_types::{
    Block, Outcome, Phase,
    capacity::STANDARD_TRANSFER,
    due::Due,
    governance::{Action, Message},
};

const EXPIRY: u8 = 3;
const MERGES: u8 = 5;
const FEES: u8 = 8;

/// When the jobs of `marrow-jobs` begin.
const CUT_OFF_MS: u64 = 1_767_225_600_000;

pub fn upgraded(accounts: &[Account], modules: &[&str]) -> Chain {
    let mut chain = Chain::on_v2(accounts);
    for module in ["marrow-v3", "marrow-v4"].iter().chain(modules) {
        chain.prepare(module);
        assert_eq!(chain.sweep(), Phase::Finished);
    }
    chain
}

/// Gives each of the first accounts a hold of 10 cents, which expires that many milliseconds after the cut-off.
pub fn place_holds(chain: &mut Chain, count: u64) {
    let hold = |index| json!({"place_hold": {"account": format!("a{index}"), "hold": 9000, "amount": 10, "expires_ms": CUT_OFF_MS + index}});
    assert!(chain.block(0, &Vec::from_iter((0..count).map(hold))).iter().all(|it| *it == Outcome::Succeeded));
}

/// A third more than a transfer weighs.
fn ample(chain: &Chain) -> u64 {
    of_typical_transaction(chain.state.rules()) * 55 / 41
}

/// A block with one step, so long after the cut-off, whose scheduled calls may weigh as much as `share` transfers.
fn propose(chain: &mut Chain, after_ms: u64, share: u64, calls: &[Value]) -> Block {
    let (mut draft, calls) =
        (chain.state.draft().unwrap(), calls.iter().map(|call| chain.sign(call)).collect());
    draft.step().unwrap();
    let share = Some(DueShare::of_weight(share * ample(chain)));
    let (time_ms, late) = (CUT_OFF_MS + after_ms, std::iter::empty());
    draft.propose_with_late(1, time_ms, Vec::new(), calls, late, (&|| true, share)).unwrap().block
}

/// Finalizes such a block, and gives each schedule that ran with the records that it passed.
pub fn run(chain: &mut Chain, after_ms: u64, share: u64, calls: &[Value]) -> Vec<(u8, u32)> {
    let block = propose(chain, after_ms, share, calls);
    chain.finalize(block.clone());
    let passed =
        |message| if let Message::Due(due) = message { Some((due.schedule, due.passed)) } else { None };
    block.body.governance.into_iter().filter_map(passed).collect()
}

/// What has been collected, none of which the treasury's owner may spend.
fn fees(chain: &Chain) -> Value {
    assert_eq!(chain.balance("treasury"), 0);
    let row = chain.state.query(r#"{"vault": {}}"#).unwrap();
    row.parse::<Value>().unwrap()["owed"].take()
}

#[test]
fn a_hold_is_released_once_and_not_before_its_time() {
    let chain = &mut upgraded(&accounts(4, 0), &[]);
    place_holds(chain, 4);
    assert_eq!(run(chain, 1, 50, &[release_hold("a3", 9000)]), [(EXPIRY, 2)]);
    assert_eq!(["a0", "a1", "a2", "a3"].map(|id| chain.balance(id)), [1000, 1000, 990, 1000]);
    assert_eq!(chain.state.due_by(CUT_OFF_MS + 7).unwrap()[0].late_ms, 5);
    chain.restart();
    assert_eq!([1, 9, 9].map(|after_ms| run(chain, after_ms, 50, &[])), [vec![], vec![(EXPIRY, 1)], vec![]]);
    assert_eq!(chain.balance("a2"), 1000);
}

#[test]
fn a_leader_cannot_invent_or_repeat_a_call() {
    let chain = &mut upgraded(&accounts(3, 0), &[]);
    place_holds(chain, 3);
    let honest = propose(chain, 1, 50, &[]);
    let due =
        |schedule, passed, skipped: &[u32]| Message::Due(Due { schedule, passed, skipped: skipped.into() });
    for (governance, words) in [
        (vec![due(EXPIRY, 3, &[])], "no record of `expiry` is due"),
        (vec![due(1, 1, &[])], "schedule 1 is unknown"),
        (vec![due(EXPIRY, 1, &[]); 2], "repeated"),
        (vec![due(EXPIRY, 0, &[])], "break a limit"),
        (vec![due(EXPIRY, 2, &[2])], "break a limit"),
        (vec![due(EXPIRY, 2000, &Vec::from_iter(0..2000))], "break a limit"),
    ] {
        assert!(chain.state.check_message(&governance[0]).unwrap().is_err());
        let mut block = honest.clone();
        block.body.governance = governance;
        let refusal = chain.state.draft().unwrap().apply(&block).err().unwrap();
        assert!(matches!(&refusal, ApplyError::Invalid(why) if why.contains(words)), "{refusal}");
    }
    let call = json!({"due": {"schedule": "expiry", "account": "a0", "entry": "4d5257000000000000002328"}});
    assert!(
        matches!(&chain.block(0, &[call])[..], [Outcome::Failed(why)] if why.contains("unknown name `due`"))
    );
}

#[test]
fn a_hold_on_calls_stops_a_schedule() {
    let chain = &mut upgraded(&accounts(1, 0), &[]);
    place_holds(chain, 1);
    for (kind, calls) in [(None, 0), (Some("due"), 0), (Some("expiry"), 0), (Some("transfer"), 1)] {
        assert_eq!(chain.decide(Action::Hold(kind.map(str::to_owned))), None);
        assert_eq!(propose(chain, 0, 50, &[]).body.due_calls(), calls, "{kind:?}");
        assert_eq!(chain.decide(Action::Lift(None)), None);
    }
}

#[test]
fn failing_calls_get_one_try_in_a_block_and_hold_up_nothing() {
    let chain = &mut upgraded(&accounts(30, 0), &["marrow-jobs"]);
    chain.block(0, &[transfer("a1", "a0", 500)]);
    place_holds(chain, 1);
    // Without a treasury, each of the 29 fees fails.
    assert_eq!(run(chain, 0, 0, &[]), [(EXPIRY, 1), (FEES, 1)]);
    assert_eq!(propose(chain, 0, 500, &[]).body.due_calls(), 29);
    run(chain, 0, 500, &[json!({"open": {"account": "treasury"}})]);
    let blocks = (0..).take_while(|_| !run(chain, 0, 5, &[]).is_empty()).count();
    assert!((4..15).contains(&blocks), "{blocks}");
    assert_eq!(fees(chain), "29");
}

#[test]
fn scheduled_calls_in_a_migration_equal_the_offline_run() {
    assert_eq!(merges_in_a_migration(5, 60), 9);
    // A merge's entries weigh more here, so two in a block need a larger share.
    assert_eq!(merges_in_a_migration(6, 300), 9);
}

/// Gives the merges that ran before the migration's end.
fn merges_in_a_migration(protocol: u32, share: u64) -> u32 {
    let accounts = [accounts(300, 200), vec![("treasury".into(), 0, vec![])]].concat();
    let chain = &mut Chain::on_protocol(protocol, &accounts);
    for module in ["marrow-v2", "marrow-v3", "marrow-v4"] {
        chain.prepare(module);
        assert_eq!(chain.sweep(), Phase::Finished);
    }
    if chain.state.rules().weighs_honestly {
        assert_eq!(chain.decide(Action::BlockWeight(1000 * STANDARD_TRANSFER)), None);
    }
    place_holds(chain, 40);
    chain.prepare("marrow-jobs");
    let mut passed = run(chain, 99, 5, &[json!({"merge": {"account": "a0", "into": "a1"}})]);
    while chain.phase() == Phase::Migrating {
        passed.extend(run(chain, 99, share, &[transfer("a50", "a0", 1)]));
    }
    let total = |passed: &[(u8, u32)], schedule| {
        passed.iter().filter(|it| it.0 == schedule).map(|it| it.1).sum::<u32>()
    };
    assert_eq!([EXPIRY, FEES].map(|it| total(&passed, it)), [40, 0]);
    assert!(passed.iter().any(|&(schedule, calls)| schedule == MERGES && calls > 1));
    while !run(chain, 99, 60, &[]).is_empty() {}
    assert_eq!(fees(chain), "260");
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
    total(&passed, MERGES)
}

#[test]
fn the_jobs_follow_their_release_and_collect_the_next_fees_for_the_operators() {
    let accounts = [accounts(30, 0), vec![("treasury".into(), 0, vec![])]].concat();
    let chain = &mut upgraded(&accounts, &["../released/0.7.0/marrow-jobs"]);
    chain.prepare("marrow-jobs");
    assert_eq!(chain.state.trial().unwrap(), None);
    while !run(chain, 0, 60, &[]).is_empty() {}
    assert_eq!(fees(chain), "30");
}

#[test]
fn the_operators_can_pay_out_what_an_earlier_release_collected_in_the_treasury() {
    let accounts = [accounts(30, 0), vec![("treasury".into(), 0, vec![])]].concat();
    let chain = &mut upgraded(&accounts, &["../released/0.9.0/marrow-jobs"]);
    run(chain, 0, 0, &[]);
    chain.prepare("marrow-jobs");
    while !run(chain, 0, 60, &[]).is_empty() {}
    assert_eq!(fees(chain), "29");
    let pay_out = json!({"pay_out": {"to": "treasury", "amount": 30}});
    assert_eq!(chain.decide(Action::Call(pay_out.to_string())), None);
    assert_eq!(chain.balance("treasury"), 30);
}
