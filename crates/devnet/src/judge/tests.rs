//! A small honest record passes, and each planted bug fails the check that is there for it.

use super::Judge;
use crate::{
    chaos::{Promise, Verdict},
    record::{Answer, Event, FORMAT, Reading, Shown, Start, Status},
    report::{Check, Excused, Report},
};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use stepwise_types::{
    Hash, Header, Height, Nonce, Outcome, Params, Phase, Progress, Receipt, RosterChange, SecretKey,
    Transaction,
    governance::{Action, Authorization, Ceiling, ChangeKind, Decision, Motion, Upgrade},
    receipts_hash,
};

const CHAIN: Hash = Hash([9; 32]);
const V1: Hash = Hash([1; 32]);
const V2: Hash = Hash([2; 32]);
const SECOND: u64 = 1_000_000;
const PARAMS: Params = Params {
    block_time_ms: 3000,
    budget_ms: 1000,
    block_weight: 1_000_000_000,
    step_weight: 31_250_000,
    notice_blocks: 5,
    repair_notice_blocks: 3,
    lead_blocks: 2,
    epoch_blocks: 1 << 40,
    protocol: stepwise_types::Protocol::FIRST,
};

/// Five blocks on two nodes. The upgrade is enacted at 3, and its migration finishes at 4.
struct Run {
    /// From height 1. Headers are linked when the record is made, so a planted bug is self-consistent.
    blocks: Vec<Block>,
    decisions: Vec<(Height, Action)>,
    /// Ours, each sent half a second before the block that should hold it.
    sent: Vec<(Height, Transaction)>,
    extra: Vec<Event>,
}

struct Block {
    code: Hash,
    items: Progress,
    results: Vec<(Transaction, bool)>,
}

/// The first line of the honest record.
pub fn start() -> Start {
    Run::honest().record().0
}

fn key() -> SecretKey {
    SecretKey::from_seed([7; 32])
}

fn signed(call: Value) -> Transaction {
    Transaction::sign(&CHAIN, &key(), 5, Nonce::default(), call.to_string())
}

fn transfer(amount: u64) -> Transaction {
    signed(json!({"transfer": {"from": "a", "to": "b", "amount": amount}}))
}

fn account(id: &str, balance: u64) -> Value {
    json!({"account": id, "owner": key().public(), "balance": balance.to_string()})
}

fn read(height: Height, request: Value, result: Value) -> Event {
    let answer = Answer::Given(Reading { height, result });
    Event::Read { number: height, at: 0, node: 0, floor: 1, request: request.to_string(), answer }
}

fn read_a(height: Height, result: Value) -> Event {
    read(height, json!({"account": {"account": "a"}}), result)
}

fn upgrade(code_hash: Hash, height: Height) -> Upgrade {
    Upgrade { code_hash, height, layout: 2, ceiling: Ceiling::default(), skip_trial: false }
}

impl Run {
    fn honest() -> Self {
        let migrating = Progress {
            phase: Phase::Migrating,
            total: 3,
            swept: 1,
            deleted: 1,
            remaining: 1,
            ..Progress::default()
        };
        let finished = Progress { phase: Phase::Finished, on_access: 1, remaining: 0, ..migrating };
        let release = signed(json!({"release_hold": {"account": "a", "hold": "7"}}));
        let issue = signed(json!({"issue": {"currency": "GOLD", "to": "a", "amount": "9"}}));
        let hold = signed(
            json!({"place_hold": {"account": "a", "hold": 8, "amount": 4, "memo": "m", "currency": "GOLD"}}),
        );
        let blocks = [
            (V1, Progress::default(), vec![(transfer(60), true)]),
            (V1, Progress::default(), vec![(transfer(41), false)]),
            (V2, migrating, vec![(release, true)]),
            (V2, finished, vec![(transfer(45), true)]),
            (V2, finished, vec![(issue, true), (hold, true)]),
        ];
        let blocks = Vec::from(blocks.map(|(code, items, results)| Block { code, items, results }));
        let sent = (1..)
            .zip(&blocks)
            .flat_map(|(height, block)| block.results.iter().map(move |it| (height, it.0.clone())));
        let add = json!({"add_currency": {"currency": "GOLD", "decimals": 3, "issuer": key().public()}});
        let mut last = account("a", 0);
        last["currencies"] = json!([{"currency": "GOLD", "available": "5", "held": "4"}]);
        Self {
            sent: sent.collect(),
            blocks,
            decisions: vec![(1, Action::Upgrade(upgrade(V2, 3))), (5, Action::Call(add.to_string()))],
            extra: vec![
                Event::LockedIn(upgrade(V2, 3)),
                read_a(2, account("a", 40)),
                read_a(3, account("a", 45)),
                read_a(5, last),
            ],
        }
    }

    fn record(&self) -> (Start, Vec<Event>) {
        let mut events = Vec::new();
        for (height, transaction) in &self.sent {
            events
                .push(Event::Signed { due: height * SECOND - SECOND / 2, transaction: transaction.clone() });
            events.push(Event::Submitted {
                at: 0,
                node: 0,
                ids: vec![transaction.id(&CHAIN)],
                answer: Answer::Given(()),
            });
        }
        for (sequence, (height, action)) in (0..).zip(self.decisions.clone()) {
            let motion = Motion { chain_id: CHAIN, sequence, expires: 9, action };
            events.push(Event::Decided(Box::new(Decision {
                number: sequence,
                motion,
                height,
                approvals: Vec::new(),
                refusal: None,
            })));
        }
        let opening = header(0, CHAIN, &Block { code: V1, items: Progress::default(), results: Vec::new() });
        let mut parent = opening.hash();
        for (height, block) in (1..).zip(&self.blocks) {
            let header = Box::new(header(height, parent, block));
            parent = header.hash();
            for node in 0..2 {
                let answer =
                    Answer::Given(Shown::Final { header: header.clone(), work_ms: Some(height as f64) });
                events.push(Event::Block {
                    at: height * SECOND + height * 1000,
                    node,
                    floor: height - 1,
                    height,
                    answer,
                });
            }
            let results =
                block.results.iter().map(|(it, succeeded)| (it.id(&CHAIN), (!succeeded).then(String::new)));
            let foreign = block.results.iter().map(|(transaction, _)| transaction.clone()).collect();
            events.push(Event::Order { node: 0, header, results: results.collect(), foreign });
        }
        events.extend(self.extra.clone());
        events.push(Event::End { at: 0, height: 5 });
        let (params, nodes) = (PARAMS, vec!["one".into(), "two".into()]);
        (
            Start {
                began: None,
                format: FORMAT,
                chain_id: CHAIN,
                params,
                nodes,
                opening,
                height: 0,
                giant: Some("b".into()),
            },
            events,
        )
    }
}

fn header(height: Height, parent: Hash, block: &Block) -> Header {
    let receipt = |(transaction, succeeded): &(Transaction, bool)| Receipt {
        id: transaction.id(&CHAIN),
        expires: transaction.expires,
        outcome: if *succeeded { Outcome::Succeeded } else { Outcome::Failed(String::new()) },
    };
    Header {
        height,
        parent,
        time_ms: height * 3000,
        sweep_steps: 0,
        body_hash: Hash::default(),
        receipts_hash: receipts_hash(&block.results.iter().map(receipt).collect::<Vec<_>>()),
        system_root: Hash::default(),
        ledger_root: Hash([height as u8; 32]),
        code_hash: block.code,
        weight: 0,
        migration: block.items,
    }
}

/// Judges the honest run after `change` has altered what happened and `edit` what the nodes said.
fn judge(change: impl FnOnce(&mut Run), edit: impl FnOnce(&mut Vec<Event>)) -> Report {
    let mut run = Run::honest();
    change(&mut run);
    let (start, mut events) = run.record();
    edit(&mut events);
    let mut judge = Judge::new(start);
    openings(&mut judge, events).into_iter().for_each(|event| judge.observe(event));
    judge.finish()
}

/// Shows `judge` the events, and gives the starting rows that it then lacks.
fn openings(judge: &mut Judge, events: Vec<Event>) -> Vec<Event> {
    for event in events {
        judge.observe(serde_json::from_str(&serde_json::to_string(&event).unwrap()).unwrap());
    }
    let opening = |request: String| {
        let row = match &*request {
            r#"{"account":{"account":"a"}}"# => account("a", 100),
            r#"{"account":{"account":"b"}}"# => account("b", 0),
            r#"{"hold":{"account":"a","hold":"7"}}"# => {
                json!({"account": "a", "hold": "7", "amount": "5", "memo": ""})
            }
            _ => Value::Null,
        };
        Event::Opening { request, row }
    };
    judge.missing_openings().into_iter().map(opening).collect()
}

fn after(change: impl FnOnce(&mut Run)) -> Report {
    judge(change, |_| {})
}

fn with(event: Event) -> Report {
    after(|run| run.extra.push(event))
}

/// Alters what node 1 showed at `height`.
fn showing(height: Height, edit: impl Fn(&mut Header, &mut Option<f64>)) -> Report {
    judge(
        |_| {},
        |events| {
            for event in events {
                if let Event::Block {
                    node: 1, answer: Answer::Given(Shown::Final { header, work_ms }), ..
                } = event
                    && header.height == height
                {
                    edit(header, work_ms);
                }
            }
        },
    )
}

#[track_caller]
fn caught(report: Report, check: Check, words: &str) -> Report {
    let checks: BTreeSet<Check> = report.problems.iter().map(|problem| problem.check).collect();
    assert!(!report.passed && checks == BTreeSet::from([check]), "{:#?}", report.problems);
    assert!(report.problems.iter().any(|problem| problem.detail.contains(words)), "{:#?}", report.problems);
    let broken = match check {
        Check::Finality => Some(1),
        Check::Agreement => Some(2),
        Check::Enactment => Some(3),
        Check::Budget | Check::Answers => Some(4),
        Check::Migration => Some(5),
        Check::Recovery | Check::Capacity | Check::Coverage => None,
    };
    let verdict = |number| {
        broken.map_or(Verdict::Unproven, |it| if it == number { Verdict::Broken } else { Verdict::Held })
    };
    assert_eq!(Promise::all(&report, false).map(|promise| promise.verdict), [1, 2, 3, 4, 5].map(verdict));
    report
}

#[test]
fn an_honest_run_passes_with_its_figures() {
    let report = after(|_| {});
    assert!(report.passed && report.roots_agree && report.notes.is_empty(), "{report}");
    assert_eq!(
        (report.enactment_height, report.finish_height, report.migration_seconds),
        (Some(3), Some(4), Some(6.0))
    );
    assert_eq!(report.ledger_root, Some(Hash([4; 32])));
    assert_eq!((report.writes.submitted, report.writes.finalized, report.writes.failed), (6, 6, 1));
    assert_eq!((report.reads.checked, report.other_currency_writes), (3, 2));
    let (finality, work) = (report.finality_ms, report.block_ms.unwrap());
    assert_eq!(
        [finality.before_p99, finality.during_p99, finality.after_p99],
        [502.0, 504.0, 505.0].map(Some)
    );
    assert_eq!([finality.giant_during_p99, finality.worst_window_p99], [504.0, 505.0].map(Some));
    assert_eq!((work.p50, work.max), (3.0, 5.0));
}

#[test]
fn a_lost_repeated_or_reverted_transaction_breaks_the_first_promise() {
    let lost = caught(after(|run| run.blocks[1].results.clear()), Check::Finality, "never ran");
    assert_eq!(lost.writes.lost, 1);
    caught(after(|run| run.blocks[3].results.push((transfer(60), false))), Check::Finality, "again in 4");

    let status = |floor, status| Event::Status {
        at: 0,
        node: 1,
        floor,
        id: transfer(60).id(&CHAIN),
        answer: Answer::Given(status),
    };
    assert!(with(status(0, Status::Open)).passed && with(status(2, Status::Succeeded(1))).passed);
    for wrong in [Status::Open, Status::Expired, Status::Failed(1), Status::Succeeded(2)] {
        caught(with(status(2, wrong)), Check::Finality, "the order says");
    }

    let again = |shown| Event::Block { at: 0, node: 1, floor: 5, height: 2, answer: Answer::Given(shown) };
    caught(with(again(Shown::NotYet)), Check::Finality, "then lacked 2");
    let header = Box::new(header(2, CHAIN, &Run::honest().blocks[0]));
    caught(with(again(Shown::Final { header, work_ms: None })), Check::Finality, "changed block 2");
    assert!(with(again(Shown::Pruned)).passed);
}

#[test]
fn a_transaction_may_expire_only_under_a_hold_that_covers_it() {
    let expired_under = |decisions: &[(Height, Action)]| {
        after(|run| {
            run.blocks[1].results.clear();
            run.decisions.splice(1..1, decisions.iter().cloned());
        })
    };
    let kind = |kind: &str| Some(kind.to_owned());
    for held in [
        &[(1, Action::Hold(None))][..],
        &[(1, Action::Hold(kind("transfer")))],
        &[(1, Action::Hold(None)), (3, Action::Lift(None))],
    ] {
        let report = expired_under(held);
        assert!(report.passed, "{report}");
        assert_eq!(
            (report.writes.set_aside, report.excused.expired_under_hold, report.writes.lost),
            (1, 1, 0)
        );
    }
    for free in [
        &[(1, Action::Hold(kind("issue")))][..],
        &[(5, Action::Hold(None))],
        &[(1, Action::Hold(None)), (2, Action::Lift(None))],
        &[(1, Action::Hold(kind("transfer"))), (2, Action::Lift(kind("transfer")))],
    ] {
        caught(expired_under(free), Check::Finality, "never ran");
    }
}

#[test]
fn a_parked_item_excuses_only_a_call_that_needed_it_until_the_call_expired() {
    let (account, hold) =
        (json!({"account": {"account": "a"}}), json!({"hold": {"account": "a", "hold": "9"}}));
    let place = json!({"place_hold": {"account": "a", "hold": 9, "amount": 1}});
    let pay = json!({"transfer": {"from": "a", "to": "b", "amount": 1}});
    // The migration is open in block 3 alone.
    let lost = |call: &Value, expires, item: &Value, freed: Option<Height>| {
        after(|run| {
            run.sent
                .push((1, Transaction::sign(&CHAIN, &key(), expires, Nonce::default(), call.to_string())));
            let (item, none) = (vec![item.to_string()], Vec::new);
            run.extra.push(Event::Parking { height: 3, parked: item.clone(), freed: none() });
            run.extra.extend(freed.map(|height| Event::Parking { height, parked: none(), freed: item }));
        })
    };
    for (call, item) in [(&pay, &account), (&place, &account), (&place, &hold)] {
        let report = lost(call, 4, item, Some(4));
        assert!(report.passed && report.excused.on_parked_account == 1, "{report}");
    }
    caught(lost(&pay, 4, &hold, None), Check::Finality, "never ran");
    caught(lost(&pay, 2, &account, None), Check::Finality, "never ran");
    caught(lost(&pay, 5, &account, Some(3)), Check::Finality, "never ran");
}

/// Judges files, each of which has the honest run's events as `edit` leaves them, and `cut` bytes less.
fn judge_files(count: usize, cut: usize, edit: impl Fn(usize, &mut Start, &mut Vec<Event>)) -> Report {
    let folder = tempfile::tempdir().unwrap();
    let write = |index: usize| {
        let (mut start, mut events) = Run::honest().record();
        events.extend(openings(&mut Judge::new(start.clone()), events.clone()));
        start.began = Some(0);
        edit(index, &mut start, &mut events);
        events.insert(0, Event::Start(Box::new(start)));
        let text = String::from_iter(events.iter().map(|it| serde_json::to_string(it).unwrap() + "\n"));
        let path = folder.path().join(index.to_string());
        std::fs::write(&path, &text[..text.len() - cut]).unwrap();
        path
    };
    crate::load::judge_records(&Vec::from_iter((0..count).map(write)), &[]).unwrap()
}

#[test]
fn a_node_that_sticks_fails_merged_records_as_it_fails_its_own() {
    // The last record's second node shows no block after 3. The first record has another node there, or the same URL.
    let stuck = |url: &str, end| {
        judge_files(2, 0, |index, start, events| match index {
            0 => start.nodes[1] = url.to_owned(),
            _ => {
                events.retain(|event| {
                    !matches!(event, Event::Block { node: 1, height: 4.., .. } | Event::End { .. })
                });
                events.push(Event::End { at: 0, height: end });
            }
        })
    };
    for url in ["other", "two"] {
        caught(stuck(url, 5), Check::Budget, "told no time on 2 blocks from 4 on");
        assert!(stuck(url, 3).passed, "that machine had ended its run");
    }
    let unfinished = judge_files(2, 0, |index, _, events| {
        events.retain(|event| index > 0 || !matches!(event, Event::End { .. }))
    });
    caught(unfinished, Check::Coverage, "ends before");
}

#[test]
fn a_record_that_is_cut_inside_a_line_is_judged_and_fails() {
    let with_a_last_line =
        |cut| judge_files(1, cut, |_, _, events| events.push(Event::LockedIn(upgrade(V2, 3))));
    assert!(with_a_last_line(0).passed);
    for cut in 2..40 {
        assert_eq!(caught(with_a_last_line(cut), Check::Coverage, "is cut off").writes.finalized, 6);
    }
}

#[test]
fn a_wait_that_a_node_leaves_out_of_its_time_counts_once() {
    let waits = [3, 3, 4].map(|height| Event::Recovered { node: 1, height, ms: 700.0 });
    let report = after(|run| run.extra.extend(waits));
    assert_eq!([report.nodes[0].recovery_ms, report.nodes[1].recovery_ms], [0.0, 1400.0]);
    assert!(matches!(&report.notes[..], [note] if note.contains("waited 1400 ms")), "{report}");
    assert_eq!((report.passed, report.block_ms.unwrap().max), (true, 704.0));
}

#[test]
fn a_wait_for_staging_breaks_the_budget_unless_the_node_is_not_yet_back_from_a_fault() {
    let waits = || (0..2).map(|node| Event::Recovered { node, height: 3, ms: 999.0 });
    let away_until = |last| (0..2).map(move |node| Event::Away { node, first: 1, last, was_paused: false });
    caught(after(|run| run.extra.extend(waits())), Check::Budget, "spent 1002 ms on block 3");
    caught(after(|run| run.extra.extend(waits().chain(away_until(2)))), Check::Budget, "spent 1002 ms");
    let report = after(|run| run.extra.extend(waits().chain(away_until(3))));
    assert_eq!((report.passed, report.over_budget_blocks), (true, 1));
    assert_eq!(report.excused, Excused { restaged_blocks: 2, ..Excused::default() });
    assert!(report.to_string().contains("2 blocks that waited for staging"), "{report}");
}

#[test]
fn a_fault_excuses_one_block_for_a_pause_and_those_that_are_replayed() {
    let slow_in_3_and_4 = |was_paused, replayed: &[Height]| {
        let replays = replayed.iter().map(|&height| Event::Replayed { node: 1, height });
        let slow_down = |event: &mut Event| {
            if let Event::Block {
                node: 1, height, answer: Answer::Given(Shown::Final { work_ms, .. }), ..
            } = event
            {
                *work_ms = Some([1.0, 1.0, 9000.0, 1500.0, 1.0][*height as usize - 1]);
            }
        };
        judge(
            |run| run.extra.extend(replays.chain([Event::Away { node: 1, first: 2, last: 5, was_paused }])),
            |events| events.iter_mut().for_each(slow_down),
        )
    };
    caught(slow_in_3_and_4(true, &[]), Check::Budget, "spent 1500 ms on block 4");
    caught(slow_in_3_and_4(false, &[4]), Check::Budget, "spent 9000 ms on block 3");
    let report = slow_in_3_and_4(true, &[4]);
    assert!(report.passed, "{report}");
    assert_eq!(report.excused, Excused { paused_blocks: 1, replayed_blocks: 1, ..Excused::default() });
}

#[test]
fn a_transaction_that_no_node_accepts_fails_the_run_unless_the_operators_hold_it() {
    let refused = |decisions: &[(Height, Action)]| {
        let call = json!({"transfer": {"from": "a", "to": "b", "amount": 1}}).to_string();
        let transaction = Transaction::sign(&CHAIN, &key(), 15, Nonce::default(), call);
        let (ids, answer) = (vec![transaction.id(&CHAIN)], Answer::Refused("busy".into()));
        after(|run| {
            run.extra.push(Event::Signed { due: 0, transaction });
            run.extra.push(Event::Submitted { at: 0, node: 0, ids, answer });
            run.decisions.splice(1..1, decisions.iter().cloned());
        })
    };
    caught(refused(&[]), Check::Capacity, "no node accepted 1 transactions");
    caught(refused(&[(4, Action::Hold(Some("issue".into())))]), Check::Capacity, "no node accepted 1");
    let report = refused(&[(4, Action::Hold(Some("transfer".into())))]);
    assert_eq!((report.passed, report.excused.refused_under_hold), (true, 1), "{report}");
}

#[test]
fn a_hold_explains_the_refusals_of_one_rest_after_its_end() {
    let refused_under_hold = |block_time_ms| {
        let call = json!({"transfer": {"from": "a", "to": "b", "amount": 1}}).to_string();
        let transaction = Transaction::sign(&CHAIN, &key(), 15, Nonce::default(), call);
        let mut run = Run::honest();
        run.extra.push(Event::Signed { due: 0, transaction });
        run.decisions.splice(1..1, [(2, Action::Hold(Some("transfer".into()))), (3, Action::Lift(None))]);
        let (start, events) = run.record();
        let mut judge = Judge::new(Start { params: Params { block_time_ms, ..PARAMS }, ..start });
        openings(&mut judge, events).into_iter().for_each(|event| judge.observe(event));
        judge.finish().excused.refused_under_hold
    };
    assert_eq!([3000, 500, 300].map(refused_under_hold), [0, 0, 1]);
}

#[test]
fn two_roots_at_one_height_break_the_second_promise() {
    let report =
        caught(showing(4, |header, _| header.ledger_root.0[0] ^= 1), Check::Agreement, "another block 4");
    assert!(!report.roots_agree);
}

#[test]
fn early_late_or_unauthorized_code_breaks_the_third_promise() {
    // With no counters, only the code is out of place.
    let running = |codes: [Hash; 5]| {
        after(|run| {
            run.blocks
                .iter_mut()
                .zip(codes)
                .for_each(|(block, code)| (block.code, block.items) = (code, Progress::default()))
        })
    };
    assert!(running([V1, V1, V2, V2, V2]).passed);
    caught(running([V1, V2, V2, V2, V2]), Check::Enactment, "began at block 2");
    caught(running([V1, V1, V1, V2, V2]), Check::Enactment, "began at block 4");
    caught(running([V1; 5]), Check::Enactment, "not the locked-in");
    caught(running([V1, V1, CHAIN, CHAIN, CHAIN]), Check::Enactment, "without authority");
    caught(running([V1, V1, V2, V2, V1]), Check::Enactment, "began at block 5");
    caught(after(|run| run.decisions.insert(1, (2, Action::Cancel))), Check::Enactment, "without authority");
}

#[test]
fn a_cancellation_withdraws_the_latest_change_that_is_still_open() {
    let roster = |height| Action::Roster(RosterChange { height, ..RosterChange::default() });
    let code = || Action::Upgrade(upgrade(V2, 3));
    let deciding =
        |decisions: &[(Height, Action)]| after(|run| drop(run.decisions.splice(..1, decisions.to_vec())));
    let withdraw = |change, decision| Action::Withdraw(Authorization { change, decision });
    for cancel in [Action::Cancel, withdraw(ChangeKind::Roster, 1)] {
        let report = deciding(&[(1, code()), (1, roster(9)), (1, cancel)]);
        assert!(report.passed, "{report}");
    }
    for decisions in [
        &[(1, roster(9)), (1, code()), (1, Action::Cancel)][..],
        &[(1, code()), (1, roster(9)), (1, Action::Cancel), (1, Action::Cancel)],
        &[(1, code()), (1, roster(9)), (1, withdraw(ChangeKind::Upgrade, 0))],
        &[(0, code()), (0, roster(2)), (1, Action::Cancel)],
    ] {
        caught(deciding(decisions), Check::Enactment, "without authority");
    }
}

#[test]
fn a_currency_from_before_the_opening_has_the_snapshots_issuer_and_supply() {
    let founded_with = |supply: u128| {
        after(|run| {
            run.decisions.pop();
            let row = json!({"currency": "GOLD", "decimals": 3, "issuer": key().public(), "supply": supply.to_string()});
            run.extra
                .push(Event::Opening { request: json!({"currency": {"currency": "GOLD"}}).to_string(), row });
        })
    };
    assert!(founded_with(u128::MAX - 9).passed, "{}", founded_with(0));
    caught(founded_with(u128::MAX - 8), Check::Answers, "no right to issue that much");
    caught(after(|run| drop(run.decisions.pop())), Check::Answers, "no right to issue");
}

#[test]
fn a_removed_member_is_turned_away_and_nobody_else_is() {
    let other = SecretKey::from_seed([8; 32]);
    let call = Transaction::sign(&CHAIN, &other, 5, Nonce::default(), transfer(1).call);
    let removed = |height| (height, Action::RemoveMembers(vec![other.public()]));
    let answered = |answer: &Answer<()>, decisions: &[(Height, Action)]| {
        after(|run| {
            run.decisions.splice(1..1, decisions.to_vec());
            let (ids, answer) = (vec![call.id(&CHAIN)], answer.clone());
            run.extra.push(Event::Signed { due: 0, transaction: call.clone() });
            run.extra.push(Event::Submitted { at: 0, node: 0, ids, answer });
        })
    };
    let stranger = Answer::Rejected(format!("The signer is not a member: {}", other.public()));
    for (answer, check) in [(&stranger, Check::Answers), (&Answer::Given(()), Check::Finality)] {
        let report = answered(answer, &[removed(2)]);
        assert!(report.passed && report.writes.set_aside == 1, "{report}");
        for decision in [(2, Action::RemoveMembers(Vec::new())), removed(5)] {
            caught(answered(answer, &[decision]), check, "transaction");
        }
        caught(
            answered(answer, &[removed(0), (0, Action::AddMembers(vec![other.public()]))]),
            check,
            "transaction",
        );
    }
    caught(answered(&Answer::Rejected("no".into()), &[removed(2)]), Check::Answers, "rejected the valid");
    let ran_on = after(|run| run.decisions.insert(1, (4, Action::RemoveMembers(vec![key().public()]))));
    caught(ran_on, Check::Answers, "ran in block 5, though its signer was no member");
}

#[test]
fn what_a_correction_may_have_changed_is_unproven_and_no_other_answer_is() {
    let corrected = |height, id: &str| Event::Corrected { height, accounts: vec![id.to_owned()] };
    assert!(with(corrected(2, "a")).passed);
    let misread = |event| after(|run| run.extra.extend([event, read_a(3, account("a", 46))]));
    assert_eq!(caught(misread(corrected(3, "a")), Check::Coverage, "a correction").reads.wrong, 0);
    for event in [corrected(4, "a"), corrected(3, "b")] {
        caught(misread(event), Check::Answers, "answered");
    }
    let refused = after(|run| {
        run.blocks[4].results[1].1 = false;
        run.extra.splice(3.., [corrected(4, "a")]);
    });
    assert_eq!(caught(refused, Check::Coverage, "a correction").writes.wrong, 0);
}

#[test]
fn a_slow_block_or_a_wrong_answer_breaks_the_fourth_promise() {
    let slow = caught(showing(3, |_, work_ms| *work_ms = Some(1000.1)), Check::Budget, "node 1 spent");
    assert_eq!(slow.over_budget_blocks, 1);

    // Each was true at another height, or is true but for one field.
    let mut other_owner = account("a", 40);
    other_owner["owner"] = json!(V1);
    for (height, result) in [
        (3, account("a", 40)),
        (2, Value::Null),
        (2, other_owner),
        (4, account("b", 0)),
        (5, account("a", 0)),
    ] {
        assert_eq!(caught(with(read_a(height, result)), Check::Answers, "answered").reads.wrong, 1);
    }
    caught(with(read_a(0, account("a", 100))), Check::Answers, "after it had shown block 1");

    let hold = |row| read(5, json!({"hold": {"account": "a", "hold": 8}}), row);
    let row = |cents, memo| json!({"account": "a", "hold": "8", "amount": cents, "memo": memo, "currency": "GOLD", "units": "4"});
    assert!(with(hold(row("0", "m"))).passed);
    caught(with(hold(row("4", "m"))), Check::Answers, "answered");
    caught(with(hold(row("0", "n"))), Check::Answers, "memo hash");

    caught(
        after(|run| run.blocks[1].results[0].1 = true),
        Check::Answers,
        "succeeded despite too little money",
    );
    caught(after(|run| run.blocks[0].results[0].1 = false), Check::Answers, "failed, against the books");
    let rejection = Event::Submitted {
        at: 0,
        node: 1,
        ids: vec![transfer(60).id(&CHAIN)],
        answer: Answer::Rejected("no".into()),
    };
    caught(with(rejection), Check::Answers, "rejected the valid");
}

#[test]
fn a_rejected_call_of_a_later_version_passes_only_where_v1_may_have_run() {
    let rejected = |call: Value, first_code| {
        let (mut start, mut events) = Run::honest().record();
        let transaction = signed(call);
        let (ids, answer) = (vec![transaction.id(&CHAIN)], Answer::Rejected("malformed call".into()));
        events.extend([
            Event::Signed { due: 0, transaction },
            Event::Submitted { at: 0, node: 0, ids, answer },
        ]);
        start.opening.code_hash = first_code;
        let mut judge = Judge::new(start);
        openings(&mut judge, events).into_iter().for_each(|event| judge.observe(event));
        judge.finish().problems.iter().any(|problem| problem.detail.contains("was rejected"))
    };
    let pay = |currency| json!({"from": "a", "to": "b", "amount": 1, "currency": currency});
    for call in [json!({"transfer": pay("MRW")}), json!({"batch": {"transfers": [pay("GOLD")]}})] {
        assert!(rejected(call.clone(), V1) && !rejected(call, Hash::of(stepwise_offline::MARROW_V1)));
    }
    assert!(!rejected(json!({"transfer": pay("no code")}), V1) && !rejected(json!({"merge": {}}), V1));
}

#[test]
fn a_run_whose_reads_were_all_refused_fails() {
    let report = judge(
        |_| {},
        |events| {
            for event in events {
                if let Event::Read { answer, .. } = event {
                    *answer = Answer::Refused("busy".into());
                }
            }
        },
    );
    caught(report, Check::Coverage, "none of the 3 reads");
}

#[test]
fn no_fault_explains_a_block_that_is_slow_on_every_node() {
    let report = judge(
        |run| run.extra.extend((0..4).map(|node| Event::Away { node, first: 2, last: 3, was_paused: true })),
        |events| {
            for event in events {
                if let Event::Block {
                    height: 3, answer: Answer::Given(Shown::Final { work_ms, .. }), ..
                } = event
                {
                    *work_ms = Some(5000.0);
                }
            }
        },
    );
    assert_eq!((report.over_budget_blocks, report.over_budget_explained), (1, 0));
    caught(report, Check::Budget, "spent 5000 ms on block 3");
}

#[test]
fn a_fault_explains_a_slow_block_only_on_its_own_node_and_in_its_own_blocks() {
    let slow_while_away = |node, first, last| {
        judge(
            |run| run.extra.push(Event::Away { node, first, last, was_paused: true }),
            |events| {
                for event in events {
                    if let Event::Block {
                        node: 1,
                        height: 3,
                        answer: Answer::Given(Shown::Final { work_ms, .. }),
                        ..
                    } = event
                    {
                        *work_ms = Some(5000.0);
                    }
                }
            },
        )
    };
    let explained = slow_while_away(1, 3, 3);
    assert!(explained.passed);
    assert_eq!((explained.over_budget_blocks, explained.over_budget_explained), (1, 1));
    assert_eq!(explained.block_ms.unwrap().max, 5000.0);
    for (node, first, last) in [(0, 1, 5), (1, 1, 2), (1, 4, 5)] {
        assert_eq!(
            caught(slow_while_away(node, first, last), Check::Budget, "node 1").over_budget_explained,
            0
        );
    }
}

#[test]
fn an_item_counted_twice_skipped_or_converted_again_breaks_the_fifth_promise() {
    caught(after(|run| run.blocks[2].items.on_access = 1), Check::Migration, "do not add up");
    caught(after(|run| run.blocks[2].items.phase = Phase::Finished), Check::Migration, "old items left");
    let restarted = |run: &mut Run| {
        run.blocks[3..].iter_mut().for_each(|block| (block.items.swept, block.items.on_access) = (0, 2))
    };
    caught(after(restarted), Check::Migration, "went back");
}

#[test]
fn a_retryable_refusal_is_counted_and_is_no_fault() {
    let report = after(|run| {
        let (ids, request) =
            (vec![transfer(60).id(&CHAIN)], json!({"account": {"account": "a"}}).to_string());
        run.extra.push(Event::Submitted { at: 0, node: 1, ids, answer: Answer::Refused("busy".into()) });
        run.extra.insert(
            0,
            Event::Read {
                number: 2,
                at: 0,
                node: 1,
                floor: 0,
                request,
                answer: Answer::Refused("busy".into()),
            },
        );
    });
    assert!(report.passed);
    assert_eq!((report.writes.refused, report.reads.refused, report.reads.unanswered), (1, 1, 0));
}

#[test]
fn foreign_traffic_is_followed_and_losing_track_of_an_account_fails_the_run() {
    let report = after(|run| drop(run.sent.remove(0)));
    assert!(report.passed);
    assert_eq!((report.foreign_transactions, report.reads.checked), (1, 3));

    let report =
        after(|run| run.blocks[3].results.push((signed(json!({"merge": {"accounts": ["a"]}})), true)));
    let report = caught(report, Check::Coverage, r#"in block 5, issuing 9 to "a" is unchecked"#);
    assert!(report.notes.iter().any(|note| note.contains("unchecked")));
    assert_eq!((report.reads.checked, report.reads.unchecked, report.writes.unchecked), (2, 1, 2));
    assert_eq!(report.problem_count, 3);
}

#[test]
fn a_run_passes_only_if_at_least_half_of_it_was_checked() {
    // The honest run has 6 outcomes and 3 reads.
    let other_queries =
        |count| after(|run| run.extra.extend(vec![read(2, json!({"holds": {}}), json!([])); count]));
    let report = other_queries(9);
    assert!(report.passed && report.notes[0].contains("9 reads are unchecked"), "{report}");
    caught(other_queries(10), Check::Coverage, "only 9 of 19");

    let never_accepted = (100..110).flat_map(|amount| {
        let (ids, answer) = (vec![transfer(amount).id(&CHAIN)], Answer::Refused("busy".into()));
        [
            Event::Signed { due: 0, transaction: transfer(amount) },
            Event::Submitted { at: 0, node: 0, ids, answer },
        ]
    });
    let mut report = after(|run| run.extra.extend(never_accepted));
    assert_eq!(report.problems.remove(0).check, Check::Capacity);
    caught(report, Check::Coverage, "only 9 of 19");
}

#[test]
fn a_batch_runs_in_order_and_whole_or_not_at_all() {
    // `a` has 45 and `b` has 60 before block 4, whose one transfer moves those 45.
    let with_batch = |amounts: [u64; 2], succeeded| {
        let [out, back] = amounts;
        let transfers =
            json!([{"from": "a", "to": "b", "amount": out}, {"from": "b", "to": "a", "amount": back}]);
        after(|run| {
            run.blocks[3].results.insert(0, (signed(json!({"batch": {"transfers": transfers}})), succeeded))
        })
    };
    for report in [with_batch([45, 45], true), with_batch([45, 106], false)] {
        assert!(report.passed && report.reads.unchecked + report.writes.unchecked == 0, "{report}");
    }
    caught(with_batch([46, 46], true), Check::Answers, "succeeded despite too little money");
    caught(with_batch([45, 105], false), Check::Answers, "a batch that starts with a transfer of 45");
    caught(with_batch([45, 46], true), Check::Answers, "at block 5");
}

#[test]
fn what_could_not_be_checked_shows() {
    let without =
        |unwanted: fn(&Event) -> bool| judge(|_| {}, |events| events.retain(|event| !unwanted(event)));
    let skips = |extra: Option<Event>| {
        judge(
            |_| {},
            |events| {
                events.retain(|event| !matches!(event, Event::Block { node: 1, height: 4.., .. }));
                events.extend(extra);
            },
        )
    };
    let silence = |node| Event::Block {
        at: 4 * SECOND,
        node,
        floor: 3,
        height: 4,
        answer: Answer::Silent("gone".into()),
    };
    for extra in [None, Some(silence(0))] {
        let report = caught(skips(extra), Check::Budget, "node 1 told no time on 2 blocks from 4 on");
        assert!(report.notes[0].contains("Node 1") && report.nodes[1].unchecked_blocks == 2);
    }
    let away = skips(Some(Event::Away { node: 1, first: 3, last: 5, was_paused: false }));
    assert_eq!((away.passed, away.excused.skipped_in_fault), (true, 2));
    let silent = skips(Some(silence(1)));
    assert_eq!((silent.passed, silent.excused.skipped_in_silence), (true, 2));
    let untimed = caught(showing(2, |_, work_ms| *work_ms = None), Check::Budget, "no time on 1 blocks");
    assert_eq!(untimed.nodes[1].untimed_blocks, 1);

    caught(
        without(|event| matches!(event, Event::Block { height: 4, .. })),
        Check::Coverage,
        "its time on block 4",
    );
    caught(
        without(|event| matches!(event, Event::Order { header, .. } if header.height == 4)),
        Check::Coverage,
        "order of block 4",
    );
    caught(without(|event| matches!(event, Event::End { .. })), Check::Coverage, "ends before");
    caught(with(Event::CutShort("no upgrade".into())), Check::Coverage, "cut short: no upgrade");
    caught(with(read_a(6, account("a", 0))), Check::Coverage, "name block 6");
}

#[test]
#[should_panic(expected = "known issue: tools-memory")]
fn known_issue_the_judge_forgets_transactions_that_expired_long_ago() {
    let mut run = Run::honest();
    let (code, items) = (V2, run.blocks[4].items);
    run.blocks.extend((0..1000).map(|_| Block { code, items, results: Vec::new() }));
    let (start, mut events) = run.record();
    events.retain(|event| !matches!(event, Event::End { .. }));
    let mut judge = Judge::new(start.clone());
    let rows = openings(&mut Judge::new(start), events.clone());
    rows.into_iter().chain(events).for_each(|event| judge.observe(event));
    assert_eq!(judge.writes.in_block(1).count(), 0, "known issue: tools-memory");
}

#[test]
fn the_format_of_a_record_is_pinned() {
    let mut run = Run::honest();
    run.extra.extend([
        Event::Status { at: 1, node: 0, floor: 1, id: CHAIN, answer: Answer::Given(Status::Succeeded(1)) },
        Event::Block { at: 1, node: 0, floor: 1, height: 1, answer: Answer::Silent("gone".into()) },
        Event::Parked { accounts: vec!["a".into()] },
        Event::Usage { node: 0, peak_rss_bytes: Some(1), disk_bytes: 2 },
        Event::Opening { request: "{}".into(), row: Value::Null },
    ]);
    let text = serde_json::to_string(&run.record()).unwrap();
    assert_eq!(
        Hash::of(text.as_bytes()).to_string(),
        "e2eddb6a91d4e3df51da7942173a9e9f2351055f4d05d20c8f920d3e8aad763a"
    );
}
