//! A large account converts over many blocks while only its own operations wait.

use serde_json::json;
use stepwise_engine::{Job, MAX_DEMANDED, MessageError, Pause, QueryError};
use stepwise_fixtures::ledger::*;
use stepwise_state::Range;
use stepwise_types::{
    Hash, Outcome, Params, Phase, Protocol,
    governance::{Action, Ceiling, Message},
    limits::MAX_PARKED,
};

/// The amount of the hold on which the faulty runtimes misbehave.
const TRIGGER: u64 = 424_242;

const FAULTY: [(&str, &str); 4] = [
    ("faulty/marrow-v3-trap-one", "trapped"),
    ("faulty/marrow-v3-lose-cent", "holdings"),
    ("faulty/marrow-v3-same-key", "same key"),
    ("faulty/marrow-v3-key-zero", "same key"),
];

const REPAIR: &str = "faulty/marrow-v3-repair";

/// The chain at H-1.
fn before(runtime: &str, accounts: &[Account]) -> Chain {
    let mut chain = Chain::on_v2(accounts);
    chain.prepare(runtime);
    chain
}

fn demand(account: &str) -> Message {
    Message::Demand(account.to_owned())
}

fn read(chain: &Chain, account: &str) -> Result<String, QueryError> {
    chain.state.query(&json!({"account": {"account": account}}).to_string())
}

fn jobs(chain: &Chain) -> Vec<Job> {
    chain.state.system().migration.as_ref().unwrap().jobs.all().to_vec()
}

fn stored(chain: &Chain, account: &str) -> Vec<(Vec<u8>, Vec<u8>)> {
    let key = Hash::of(account.as_bytes()).0;
    let items = [Range::Headers, Range::Entries].map(|range| {
        let items = chain.state.tree().items(range, &key).map(Result::unwrap);
        items.take_while(|item| item.0.starts_with(&key)).map(|(key, value)| (key, value.to_vec()))
    });
    items.into_iter().flatten().collect()
}

fn finishes_as_offline(chain: &mut Chain) {
    assert_eq!((chain.sweep(), chain.old_items()), (Phase::Finished, 0));
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
    let mut keys = chain.state.tree().items(Range::System, &[]).map(|record| record.unwrap().0);
    assert!(!keys.any(|key| [&b"jobs"[..], b"bookmark", b"parked"].iter().any(|name| key.starts_with(name))));
}

#[test]
fn a_payment_moves_a_large_account_ahead_of_the_cursor_and_runs_once_it_is_converted() {
    let mut chain = before("marrow-v3", &accounts(2000, 1000));
    let (waiting, served) = (chain.sign(&transfer("a1", "a0", 5)), chain.sign(&transfer("a1", "a2", 5)));
    let proposal = chain.propose(0, Vec::new(), vec![waiting.clone(), served.clone()]);
    assert_eq!((proposal.set_aside.len(), &proposal.block.body.transactions), (1, &vec![served]));
    assert_eq!(proposal.block.body.governance, [Message::Urge("a0".into())]);
    chain.finalize(proposal.block);

    let mut blocks = 0;
    while chain.finalize(chain.propose(3, Vec::new(), vec![waiting.clone()]).block).is_empty() {
        assert!(matches!(read(&chain, "a0"), Err(QueryError::Converting(account)) if account == "a0"));
        assert!(chain.state.draft().unwrap().is_awaited());
        assert_eq!((chain.balance("a2"), chain.state.header().migration.swept), (1005, 0));
        chain.restart();
        blocks += 1;
    }
    assert!(blocks > 3);
    assert_eq!((chain.balance("a0"), jobs(&chain)), (1005, vec![]));
    assert!(chain.state.header().migration.on_access >= 1001 + 2);
    finishes_as_offline(&mut chain);
}

#[test]
fn the_backlog_falls_evenly_through_a_job_whether_or_not_it_is_in_demand() {
    for is_demanded in [false, true] {
        let mut chain = before("marrow-v3", &accounts(1000, 1000));
        chain.block(0, &[]);
        chain.govern(Vec::from_iter(is_demanded.then(|| demand("a0"))));
        let backlogs = Vec::from_iter(std::iter::from_fn(|| {
            chain.block(2, &[]);
            chain.state.backlog().unwrap()
        }));
        for left in [0, 1].map(|at| Vec::from_iter(backlogs.iter().map(|it| [it.items, it.bytes][at]))) {
            let falls = Vec::from_iter(left.windows(2).map(|pair| pair[0] - pair[1]));
            let (least, most) = (*falls.iter().min().unwrap(), *falls.iter().max().unwrap());
            assert!(falls.len() > 10 && most <= 3 * least && left[falls.len()] <= most, "{left:?}");
        }
    }
}

#[test]
fn the_operators_call_raises_a_demand_as_a_payment_does() {
    let mut chain = Chain::on_v2(&accounts(2000, 0));
    let add = |number: u8| {
        let code = format!("C{}{}", char::from(b'A' + number / 26), char::from(b'A' + number % 26));
        let currency = json!({"currency": code, "decimals": 2, "issuer": member().public()});
        Action::Call(json!({"add_currency": currency}).to_string())
    };
    // So many currencies make the settings a large account.
    (0..60).for_each(|number| assert_eq!(chain.decide(add(number)), None));
    chain.prepare("marrow-v3");
    let motion = chain.motion(add(60));
    assert_eq!(chain.govern(approvals(&motion, 0..2)), 2);
    let block = chain.propose(0, approvals(&motion, 2..3), Vec::new()).block;
    assert_eq!(block.body.governance, [Message::Urge(String::new())]);
    chain.finalize(block);
    chain.block(10, &[]);
    assert_eq!(chain.govern(approvals(&motion, 2..3)), 1);
    assert_eq!(chain.state.decision(motion.sequence).unwrap().unwrap().refusal, None);
    finishes_as_offline(&mut chain);
}

#[test]
fn a_block_that_uses_a_large_account_too_early_is_invalid() {
    let mut chain = before("marrow-v3", &accounts(2, 1000));
    chain.block(5, &[]);
    for call in [transfer("a1", "a0", 5), release_hold("a0", 0), place_hold("a0", 5000, 1)] {
        let mut block = chain.propose(0, Vec::new(), Vec::new()).block;
        block.body.transactions.push(chain.sign(&call));
        let error = chain.state.draft().unwrap().apply(&block).err().unwrap();
        assert!(error.to_string().contains("being converted"), "{error}");
    }
    // The job has stored this hold already, and it must not show.
    let hold = chain.state.query(&json!({"hold": {"account": "a0", "hold": "0"}}).to_string());
    assert!(matches!(hold, Err(QueryError::Converting(_))));
}

#[test]
fn only_a_large_old_account_can_be_demanded_and_only_so_many() {
    let large = (0..=MAX_DEMANDED).map(|index| (format!("large{index}"), 1, vec![1; 60]));
    let mut chain = before("marrow-v3", &[accounts(2, 3), large.collect()].concat());
    let check = |chain: &Chain, account| chain.state.check_message(&demand(account)).unwrap();
    assert!(check(&chain, "large0").is_err());
    chain.block(0, &[]);
    assert!(["a0", "nobody"].iter().all(|it| matches!(check(&chain, it), Err(MessageError::Stale(_)))));

    let demands =
        (0..=MAX_DEMANDED).flat_map(|index| [index; 2]).map(|index| demand(&format!("large{index}")));
    assert_eq!(chain.govern(demands.collect()), MAX_DEMANDED);
    assert!(matches!(check(&chain, "large64"), Err(MessageError::Early(_))));
    finishes_as_offline(&mut chain);
}

fn large_accounts(count: usize, holds: usize) -> Vec<Account> {
    (0..count).map(|index| (format!("large{index}"), 100, vec![1; holds])).collect()
}

#[test]
fn a_call_asks_for_all_its_large_accounts_at_once() {
    let mut chain = before("marrow-v3", &[accounts(2, 0), large_accounts(6, 60)].concat());
    let pair = |it| transfer(&format!("large{it}"), &format!("large{}", it + 1), 1)["transfer"].clone();
    let batch = json!({"batch": {"transfers": [pair(0), pair(2), pair(4)]}});
    assert_eq!((chain.block(0, std::slice::from_ref(&batch)), jobs(&chain).len()), (vec![], 6));
    assert_eq!(chain.block(u32::MAX, &[batch]), [Outcome::Succeeded]);
    finishes_as_offline(&mut chain);
}

/// The blocks of four steps until a payment from `account` runs, while a stranger demands `others` large ones.
fn wait_beside_demands(protocol: Protocol, account: &str, others: usize) -> usize {
    let params = Params { protocol, ..*Chain::new(&[]).state.params() };
    let mut chain =
        Chain::with_params(&[accounts(2, 200), large_accounts(MAX_DEMANDED, 200)].concat(), params);
    chain.prepare("marrow-v2");
    chain.sweep();
    chain.prepare("marrow-v3");
    chain.block(0, &[]);
    let demands = Vec::from_iter((0..others).map(|index| demand(&format!("large{index}"))));
    chain.govern(demands.clone());
    let blocks = (1..).find(|_| {
        chain.restart();
        let payment = vec![chain.sign(&transfer(account, "a1", 5))];
        !chain.finalize(chain.propose(4, demands.clone(), payment).block).is_empty()
    });
    finishes_as_offline(&mut chain);
    blocks.unwrap()
}

#[test]
fn unsigned_demands_do_not_delay_a_payment() {
    let alone = wait_beside_demands(Protocol::newest(), "a0", 0);
    for account in ["a0", "large63"] {
        assert!(wait_beside_demands(Protocol::newest(), account, MAX_DEMANDED) <= alone);
    }
    assert!(wait_beside_demands(Protocol::known()[1], "a0", MAX_DEMANDED) <= 9 * alone);
}

#[test]
fn only_a_leader_urges_an_account() {
    let mut chain = before("marrow-v3", &accounts(1, 100));
    chain.block(0, &[]);
    let urge = chain.state.check_message(&Message::Urge("a0".into())).unwrap();
    assert!(matches!(urge, Err(MessageError::Invalid(_))));
    assert!(serde_json::from_value::<Message>(json!({"urge": "a0"})).is_err());
}

#[test]
fn accounts_in_demand_take_turns_before_the_one_that_the_cursor_found() {
    let large = [("found", 3000), ("giant", 3000), ("medium", 100)];
    let mut chain = before("marrow-v3", &large.map(|(id, holds)| (id.to_owned(), 1, vec![1; holds])));
    chain.block(0, &[]);
    chain.govern(vec![demand("giant"), demand("medium")]);
    chain.block(12, &[]);
    assert!(read(&chain, "medium").is_ok() && read(&chain, "giant").is_err());
    while read(&chain, "giant").is_err() {
        chain.block(10, &[]);
    }
    while jobs(&chain).is_empty() {
        chain.block(1, &[]);
    }
    chain.block(2, &[]);
    assert_eq!(jobs(&chain), [Job { account: "found".into(), is_demanded: false }]);
    assert_eq!(chain.govern(vec![demand("found")]), 1);
    finishes_as_offline(&mut chain);
}

#[test]
fn the_brakes_hold_the_sweep_but_not_an_account_in_demand() {
    let mut chain = before("marrow-v3", &accounts(1, 1000));
    chain.decide(Action::Pace(Ceiling { steps: Some(4), items: Some(10) }));
    let made = |chain: &Chain| chain.state.tree().totals(Range::Entries).items - 1000;
    (0..2).for_each(|_| drop(chain.block(u32::MAX, &[])));
    assert_eq!(made(&chain), 10 + 10);
    chain.decide(Action::Pause);
    chain.block(u32::MAX, &[]);
    assert_eq!((made(&chain), chain.state.header().sweep_steps), (20, 0));

    chain.govern(vec![demand("a0")]);
    chain.block(u32::MAX, &[]);
    assert!(made(&chain) > 50 && chain.state.header().sweep_steps == 4 && chain.phase() == Phase::Paused);
    (0..20).for_each(|_| drop(chain.block(u32::MAX, &[])));
    assert_eq!((chain.balance("a0"), chain.state.header().migration.swept), (1000, 0));
    finishes_as_offline(&mut chain);
}

fn with_bad_accounts() -> Vec<Account> {
    let bad = |id: &str, holds| (id.to_owned(), 1, [vec![5; holds], vec![TRIGGER, 5]].concat());
    [accounts(100, 10), vec![bad("small", 2), bad("large", 1500)]].concat()
}

#[test]
fn a_failing_account_is_parked_intact_and_a_repair_converts_it() {
    for ((runtime, reason), is_demanded) in
        FAULTY.into_iter().flat_map(|faulty| [(faulty, false), (faulty, true)])
    {
        let mut chain = before(runtime, &with_bad_accounts());
        let intact = ["small", "large"].map(|account| stored(&chain, account));
        let calls = [transfer("a1", "small", 5), transfer("a1", "large", 5)];
        assert_eq!(chain.block(0, &calls[..1 + usize::from(is_demanded)]), []);
        assert_eq!(chain.sweep(), Phase::NeedsRepair);
        assert_eq!(["small", "large"].map(|account| stored(&chain, account)), intact);
        assert_eq!([chain.state.header().migration.parked, chain.old_items()], [5 + 1503; 2]);
        let parked: Vec<_> = chain.state.parked().map(Result::unwrap).collect();
        assert!(parked.len() == 2 && parked.iter().all(|it| it.reason.contains(reason)), "{parked:?}");
        assert!(["small", "large"].iter().all(|it| matches!(read(&chain, it), Err(QueryError::Parked(_)))));
        assert_eq!((chain.block(1, &calls), chain.govern(vec![demand("large")])), (vec![], 0));

        chain.prepare(REPAIR);
        assert_eq!(chain.block(0, &calls), [Outcome::Succeeded]);
        assert_eq!((chain.state.header().migration.parked, chain.state.parked().count()), (1503, 1));
        finishes_as_offline(&mut chain);
        assert_eq!((chain.balance("small"), chain.balance("large")), (6, 1));
    }
}

#[test]
fn a_repair_reaches_a_large_parked_account_in_a_pause() {
    let mut chain = before(FAULTY[0].0, &with_bad_accounts());
    let payment = [transfer("a1", "large", 5)];
    chain.block(0, &payment);
    chain.decide(Action::Pause);
    chain.block(u32::MAX, &[]);
    assert!(matches!(read(&chain, "large"), Err(QueryError::Parked(_))));
    chain.prepare(REPAIR);
    chain.block(u32::MAX, &[]);
    assert_eq!(chain.block(u32::MAX, &payment), []);
    assert_eq!(chain.state.header().sweep_steps, 0, "its job waits for a demand");
    assert_eq!(chain.block(u32::MAX, &payment), [Outcome::Succeeded]);
    assert_eq!((chain.phase(), chain.state.header().migration.swept), (Phase::Paused, 0));
    chain.decide(Action::Resume);
    finishes_as_offline(&mut chain);
}

#[test]
fn a_repair_that_comes_during_a_job_gets_the_account_when_the_first_converter_fails() {
    let mut chain = before(FAULTY[0].0, &with_bad_accounts());
    chain.block(0, &[transfer("a1", "large", 5)]);
    chain.block(5, &[]);
    chain.prepare(REPAIR);
    while read(&chain, "large").is_err() {
        chain.block(5, &[]);
        assert_eq!(chain.state.header().migration.parked, 0);
    }
    finishes_as_offline(&mut chain);
}

/// Nothing is staged until the parked accounts have been retried.
#[test]
fn a_demanded_account_does_not_keep_staging_off_after_a_repair() {
    let sound = ("sound".to_owned(), 1, vec![1; 1000]);
    let mut chain = before(FAULTY[0].0, &[with_bad_accounts(), vec![sound]].concat());
    chain.block(0, &[transfer("a1", "large", 5)]);
    while chain.state.header().migration.parked == 0 {
        chain.block(5, &[]);
    }
    assert_eq!(chain.block(0, &[transfer("a1", "sound", 5)]), []);
    chain.prepare(REPAIR);
    chain.block(3, &[]);
    let retry = &chain.state.system().open_migration().unwrap().retry;
    assert!(retry.is_none());
    finishes_as_offline(&mut chain);
}

#[test]
fn the_sweep_pauses_itself_by_parked_accounts_and_not_by_their_items() {
    let mut chain =
        before(FAULTY[0].0, &Vec::from_iter((0..1100).map(|it| (format!("a{it}"), 1, vec![TRIGGER]))));
    assert_eq!(chain.sweep(), Phase::Paused);
    let migration = chain.state.system().migration.clone().unwrap();
    assert_eq!(
        (migration.pause, migration.progress.parked),
        (Some(Pause::TooManyParked), 2 * (MAX_PARKED + 1))
    );
    chain.prepare(REPAIR);
    finishes_as_offline(&mut chain);
}

#[test]
fn the_trial_names_an_account_that_does_not_fold() {
    let trial = |runtime| {
        let mut chain = Chain::on_v2(&with_bad_accounts());
        chain.decide(Action::Upgrade(chain.terms(runtime)));
        chain.govern(vec![Message::Upload(code(runtime))]);
        chain.state.trial().unwrap()
    };
    assert!(trial(FAULTY[1].0).unwrap().contains("\"small\""));
    assert_eq!(trial("marrow-v3"), None);
}

#[test]
fn the_records_of_a_job_are_pinned() {
    let mut chain = before("marrow-v3", &accounts(1, 100));
    chain.decide(Action::Pace(Ceiling { steps: None, items: Some(34) }));
    chain.block(u32::MAX, &[]);
    chain.govern(vec![demand("a0")]);
    let record = |key: &[u8]| hex::encode(chain.state.tree().get(Range::System, key).unwrap().unwrap());
    assert_eq!(record(b"jobs-v1"), "0100000002000000613001");
    let bookmark = [
        "000000000100000000",
        "3d00000001010000004d525700000000002100000000000000f403e80700000000",
        "8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c",
        "00000000",
        "2a0000004e1195df020de59e0d65a33a4279f1183e7ae4e5d980e309f8b55adff2e61c3e00000000000000000021",
        "2100000000000000",
    ];
    assert_eq!(record(&[b"bookmark-v1/", &Hash::of(b"a0").0[..]].concat()), bookmark.concat());
}

#[test]
fn a_leader_that_is_out_of_time_converts_few_of_the_accounts_that_its_candidates_name() {
    let heavy = Vec::from_iter((0..2000).map(|index| (format!("a{index}"), 9, vec![1; 15])));
    let mut chain = before("marrow-v3", &heavy);
    chain.decide(Action::BlockWeight(4_000_000_000));
    let calls = (0..1000).map(|index| transfer(&format!("a{index}"), &format!("a{}", 1000 + index), 1));
    let candidates = Vec::from_iter(calls.map(|call| chain.sign(&call)));
    let late = chain.state.draft().unwrap().propose(0, 0, Vec::new(), candidates.clone(), &|| false).unwrap();
    let taken = late.block.body.transactions.len();
    assert!((1..=200).contains(&taken), "{taken}");

    let outcomes = chain.finalize(chain.propose(0, Vec::new(), candidates).block);
    assert_eq!(outcomes, vec![Outcome::Succeeded; 1000]);
    finishes_as_offline(&mut chain);
}

#[test]
fn accounts_in_a_run_weigh_what_they_would_alone() {
    use stepwise_engine::{item::Item, weight::SCAN};
    let holds =
        |index: u64| (0..index % 7).map(move |it| if (index, it) == (33, 2) { TRIGGER } else { 1 + it });
    let ledger =
        Vec::from_iter((0..600).map(|index| (format!("a{index}"), index % 3, holds(index).collect())));
    for runtime in ["marrow-v3", "faulty/marrow-v3-split"].into_iter().chain(FAULTY.map(|(name, _)| name)) {
        let params =
            Params { step_weight: 1 << 30, block_weight: 1 << 33, ..*Chain::new(&[]).state.params() };
        let mut chain = Chain::with_params(&ledger, params);
        chain.prepare("marrow-v2");
        chain.sweep();
        chain.prepare(runtime);
        chain.block(0, &[]);
        let (tree, mut alone) = (chain.state.tree().clone(), 0);
        let mut converter = chain.state.conversion().unwrap().unwrap().converter().unwrap();
        for (key, value) in tree.items(Range::Headers, &[]).map(Result::unwrap) {
            let entries = tree.items(Range::Entries, &key).map(Result::unwrap);
            let entries = Vec::from_iter(entries.take_while(|it| it.0.starts_with(&key)));
            let header = Item::parse(Range::Headers, &key, &value).unwrap();
            alone += converter.fold(&header, &entries, u64::MAX).unwrap().0
                + SCAN
                + (key.len() + value.len()) as u64;
        }
        assert_eq!(chain.propose(1, Vec::new(), Vec::new()).applied.sweep_weight, alone, "{runtime}");
    }
}

#[test]
fn unsigned_demands_do_not_delay_a_query() {
    let [alone, beside] = [0, MAX_DEMANDED - 1].map(|others| {
        let mut chain = before("marrow-v3", &[accounts(1, 200), large_accounts(others, 200)].concat());
        chain.block(0, &[]);
        chain.govern(Vec::from_iter((0..others).map(|index| demand(&format!("large{index}")))));
        chain.govern(vec![demand("a0")]);
        (1..).find(|_| chain.block(4, &[]).is_empty() && read(&chain, "a0").is_ok()).unwrap()
    });
    assert!(beside <= 2 * alone, "{beside} blocks, not {alone}");
}

/// The blocks that a query waits, if so many other large accounts are demanded before its own, and so many after.
fn wait_among_demands(earlier: usize, later: usize) -> u64 {
    let mut chain = before("marrow-v3", &[accounts(1, 200), large_accounts(earlier + later, 200)].concat());
    let others = |indexes: std::ops::Range<usize>| {
        Vec::from_iter(indexes.map(|index| demand(&format!("large{index}"))))
    };
    chain.block(0, &[]);
    chain.govern([others(0..earlier), vec![demand("a0")]].concat());
    chain.block(1, &[]);
    chain.restart();
    chain.govern(others(earlier..earlier + later));
    (1..).find(|_| chain.block(4, &[]).is_empty() && read(&chain, "a0").is_ok()).unwrap()
}

#[test]
fn later_demands_do_not_delay_a_query_either() {
    let (alone, beside) = (wait_among_demands(0, 0), wait_among_demands(0, MAX_DEMANDED - 1));
    assert!(beside <= 2 * alone, "{beside} blocks, not {alone}");
}

#[test]
#[should_panic(expected = "known issue: known27-demands-delay-payment")]
fn known_issue_demands_before_and_after_a_query_do_not_delay_it() {
    let (alone, beside) = (wait_among_demands(0, 0), wait_among_demands(8, 8));
    assert!(beside <= 2 * alone, "known issue: known27-demands-delay-payment: {beside} blocks, not {alone}");
}

/// The ceiling bounds a block's work. The counters move only when the whole account has the new layout.
#[test]
fn a_large_account_keeps_a_ceiling_on_items_and_is_counted_at_its_end() {
    let mut chain = before("marrow-v3", &accounts(1, 1000));
    chain.decide(Action::Pace(Ceiling { steps: None, items: Some(50) }));
    let entries = |chain: &Chain| chain.state.tree().totals(Range::Entries).items;
    while read(&chain, "a0").is_err() {
        let before = entries(&chain);
        assert!(chain.state.header().migration.swept <= 50);
        chain.block(u32::MAX, &[]);
        assert!(entries(&chain) <= before + 50);
        assert!(read(&chain, "a0").is_err() || before >= 2000 - 50, "it ended after {before}");
    }
    assert!(chain.state.header().migration.swept > 1000);
    finishes_as_offline(&mut chain);
}

#[test]
fn waiting_calls_want_the_entries_of_old_accounts_and_only_the_named_ones_of_new() {
    let ledger = Vec::from_iter((0..300).map(|index| (format!("a{index}"), 100, vec![5; 3])));
    let mut chain = Chain::on_v2(&ledger);
    let calls = [release_hold("a1", 2), transfer("a2", "absent", 1)].map(|call| call.to_string());
    let wanted = |chain: &Chain| chain.state.entries_wanted(&[&calls[0], &calls[1]]).unwrap();
    let found = |chain: &Chain| {
        let count = |prefix: &Vec<u8>| chain.state.tree().totals_under(Range::Entries, prefix).unwrap().items;
        Vec::from_iter(wanted(chain).iter().map(count))
    };
    assert_eq!(found(&chain), [0; 0]);
    chain.prepare("marrow-v3");
    assert!(chain.state.is_folding().unwrap());
    assert_eq!(found(&chain), [3, 3]);
    chain.block(0, &[transfer("a1", "a2", 1)]);
    assert_eq!(found(&chain), [3], "a payment needs only its amended header");
    chain.block(0, &[release_hold("a1", 0)]);
    assert_eq!(found(&chain).iter().sum::<u64>(), 1);
    chain.sweep();
    assert!(!chain.state.is_folding().unwrap() && wanted(&chain).is_empty());
}
