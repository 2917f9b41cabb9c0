//! A small honest record passes, and each planted bug fails the check that is there for it.

mod answers;
mod budget;
mod chain;
mod coverage;
mod finality;
mod memory;
mod own_rules;
mod records;

use super::Judge;
use crate::{
    chaos::{Promise, Verdict},
    record::{Answer, Event, FORMAT, Part, Reading, Shown, Start, Status},
    report::{Check, Excused, Report},
};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use stepwise_types::{
    Hash, Header, Height, Nonce, Outcome, Params, Phase, Progress, Receipt, RosterChange, SecretKey,
    Transaction,
    governance::{Action, Authorization, ChangeKind, Decision, Mode, Motion, Upgrade},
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
    cached_bytes: None,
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
    /// Each with its error, if it failed.
    results: Vec<(Transaction, Option<&'static str>)>,
}

const NO_FUNDS: Option<&str> = Some("insufficient funds");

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
    Upgrade::new(code_hash, height, 2)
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
            (V1, Progress::default(), vec![(transfer(60), None)]),
            (V1, Progress::default(), vec![(transfer(41), NO_FUNDS)]),
            (V2, migrating, vec![(release, None)]),
            (V2, finished, vec![(transfer(45), None)]),
            (V2, finished, vec![(issue, None), (hold, None)]),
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
            let results = block.results.iter().map(|(it, error)| (it.id(&CHAIN), error.map(str::to_owned)));
            let foreign = block.results.iter().map(|(transaction, _)| transaction.clone()).collect();
            events.push(Event::Order {
                node: 0,
                header,
                results: results.collect(),
                foreign,
                postings: Default::default(),
            });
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
    let receipt = |(transaction, error): &(Transaction, Option<&str>)| Receipt {
        id: transaction.id(&CHAIN),
        expires: transaction.expires,
        outcome: error.map_or(Outcome::Succeeded, |error| Outcome::Failed(error.to_owned())),
    };
    Header {
        height,
        parent,
        time_ms: height * 3000,
        sweep_steps: 0,
        body_hash: Hash::default(),
        receipts_hash: receipts_hash(&block.results.iter().map(receipt).collect::<Vec<_>>().into()),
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
    judge_events(start, events)
}

fn judge_events(start: Start, events: Vec<Event>) -> Report {
    let mut judge = Judge::read(start.clone(), as_record(&start, &events)).unwrap();
    openings(&judge).into_iter().for_each(|event| judge.observe(event));
    judge.finish(as_record(&start, &events)).unwrap()
}

fn as_record(start: &Start, events: &[Event]) -> Vec<Part<impl Iterator<Item = anyhow::Result<Event>>>> {
    let events = events.iter().map(|event| Ok(serde_json::from_str(&serde_json::to_string(event)?)?));
    vec![Part { nodes: (0..start.nodes.len()).collect(), height: start.height, events }]
}

/// The starting rows that `judge` lacks.
fn openings(judge: &Judge) -> Vec<Event> {
    let opening = |request: String| {
        let row = match &*request {
            r#"{"account":{"account":"a"}}"# => account("a", 100),
            r#"{"account":{"account":"b"}}"# => account("b", 0),
            r#"{"hold":{"account":"a","hold":"7"}}"# => {
                json!({"account": "a", "hold": "7", "amount": "5", "memo": ""})
            }
            r#"{"currency":{"currency":"MRW"}}"# => {
                json!({"currency": "MRW", "decimals": 2, "issuer": null, "supply": null})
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
    assert!(report.passed && report.roots_agree == Some(true) && report.notes.is_empty(), "{report}");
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
    let migration = report.migrations[0];
    assert_eq!([migration.worst_window_p99_ms, migration.giant_worst_window_p99_ms], [Some(504.0); 2]);
    assert_eq!((work.p50, work.max), (3.0, 5.0));
}
