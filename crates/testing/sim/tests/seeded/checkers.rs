//! Each checker passes a true record, and catches one thing changed in it.

use std::sync::LazyLock;
use stepwise_consensus::Wait;
use stepwise_engine::Rejection;
use stepwise_host::sim::{Choice, SignedVote};
use stepwise_node::{Halt, TransactionStatus};
use stepwise_signer::{Past, Place};
use stepwise_sim::{
    Answer, Character, Costs, Draft, Final, Migration, Record, Said, Scenario, Stop, Workload, check::judge,
    simulate,
};
use stepwise_timekeeper::{FaultKind, Log, Spent, Standing};
use stepwise_trust::Recovery;
use stepwise_types::{
    Hash, Outcome, Phase,
    governance::Ceiling,
    postings::{CallPostings, Origin, PostingRef, PostingsWriter},
};

static RECORD: LazyLock<Record> = LazyLock::new(|| migrate(false));

/// A run that goes on to v3.
static FOLDED: LazyLock<Record> = LazyLock::new(|| migrate(true));

/// Four honest validators migrate with no fault, under a ceiling on items. Several steps fit in their floor.
fn migrate(folds: bool) -> Record {
    let upgrade =
        Migration { folds, ceiling: Ceiling { steps: None, items: Some(20) }, ..Migration::default() };
    let usual = Scenario::migration(0);
    simulate(Scenario {
        founders: 4,
        cast: vec![Character::Steady; 4],
        workloads: vec![Workload::Upgrade(upgrade), Workload::Payments { clients: 10 }],
        faults: Vec::new(),
        costs: Costs::even(&usual.params),
        ..usual
    })
}

#[track_caller]
fn catches(checker: &str, plant: impl FnOnce(&mut Record)) {
    catches_in(&RECORD, checker, plant);
}

#[track_caller]
fn catches_in(record: &Record, checker: &str, plant: impl FnOnce(&mut Record)) {
    let mut record = record.clone();
    assert_eq!(judge(&record).len(), 0);
    plant(&mut record);
    let found = judge(&record);
    assert!(found.iter().any(|violation| violation.checker == checker), "{found:?}");
}

/// Demands that a checker objects to the first change, and no longer does once the second gives it a cause.
#[track_caller]
fn excuses(checker: &str, plant: impl Fn(&mut Record), explain: impl FnOnce(&mut Record)) {
    let mut record = RECORD.clone();
    record.scenario.checkers.retain(|it| it.name == checker);
    catches_in(&record, checker, &plant);
    plant(&mut record);
    explain(&mut record);
    let found = judge(&record);
    assert!(found.is_empty(), "{found:?}");
}

fn answer(record: &mut Record, is_wanted: impl Fn(&Said) -> bool) -> &mut Answer {
    record.answers.iter_mut().find(|answer| is_wanted(&answer.said)).unwrap()
}

fn success(record: &mut Record) -> (Hash, &mut Answer) {
    let answer = answer(record, |said| matches!(said, Said::Status(_, TransactionStatus::Succeeded { .. })));
    let Said::Status(id, _) = answer.said else { unreachable!() };
    (id, answer)
}

fn busy_block(record: &mut Record) -> &mut Final {
    record.chain.iter_mut().find(|entry| !entry.receipts.is_empty()).unwrap()
}

/// The block that is this far from H.
fn near_enactment(record: &mut Record, distance: i64) -> &mut Final {
    let before = record.before_migration.as_ref().unwrap().height();
    &mut record.chain[before.saturating_add_signed(distance) as usize]
}

#[test]
fn a_transaction_that_is_lost_repeated_or_denied() {
    catches("once", |record| {
        let (id, _) = success(record);
        let entry = record.chain.iter_mut().find(|entry| entry.receipts.iter().any(|ran| ran.id == id));
        entry.unwrap().block.body.transactions.clear();
    });
    catches("once", |record| {
        let Final { block, receipts, .. } = busy_block(record);
        block.body.transactions.push(block.body.transactions[0].clone());
        receipts.list.push(receipts[0].clone());
    });
    for status in [TransactionStatus::Expired, TransactionStatus::Unknown, TransactionStatus::Pending] {
        catches("once", |record| {
            let (id, answer) = success(record);
            answer.said = Said::Status(id, status);
        });
    }
    catches("once", |record| {
        let (id, answer) = success(record);
        answer.said = Said::Rejected(id, Rejection::Expired { next: answer.height + 1 }, answer.height);
    });
}

#[test]
fn a_file_that_is_paid_twice_or_forgotten() {
    let (cast, workloads) = (vec![Character::Steady; 4], vec![Workload::Envelopes, Workload::Blocks(30)]);
    let record =
        simulate(Scenario { founders: 4, cast, workloads, faults: Vec::new(), ..Scenario::disasters(0) });
    let ran = Vec::from_iter(record.chain.iter().flat_map(|entry| entry.receipts.iter().map(|it| it.id)));
    let enclosed = Vec::from_iter(ran.iter().filter_map(|id| record.enclosed.get(id)));
    let has_run = |key| enclosed.iter().any(|call| call.payment_key() == Some(key));
    let mut barred = record
        .enclosed
        .iter()
        .filter(|(id, call)| call.payment_key().is_some_and(has_run) && !ran.contains(id));
    let (id, call) = barred.next().unwrap();
    catches_in(&record, "envelopes", |record| {
        let Final { block, receipts, .. } = busy_block(record);
        block.body.transactions.push(call.clone());
        receipts.list.push(stepwise_types::Receipt { id: *id, ..receipts[0].clone() });
    });
    catches_in(&record, "envelopes", |record| record.chain.last_mut().unwrap().state = record.first.clone());
    catches_in(&record, "once", |record| {
        let is_repeat = |said: &Said| matches!(said, Said::Status(id, TransactionStatus::Succeeded { .. }) if !ran.contains(id));
        let answer = answer(record, is_repeat);
        let Said::Status(id, _) = answer.said else { unreachable!() };
        answer.said = Said::Status(id, TransactionStatus::Expired);
    });
}

#[test]
fn postings_that_are_missing_or_wrong() {
    catches("postings", |record| busy_block(record).receipts.postings.0.clear());
    for is_dropped in [true, false] {
        catches("postings", |record| {
            let entry = record.chain.iter_mut().max_by_key(|entry| entry.receipts.postings.0.len()).unwrap();
            let mut writer = PostingsWriter::default();
            for ran in entry.state.calls_of(entry.block.clone(), entry.receipts.clone()).unwrap() {
                let mut changed = CallPostings::default();
                for posting in ran.postings.unwrap().iter(&ran.call).flatten().filter(|_| !is_dropped) {
                    changed.push(&ran.call, PostingRef { after: posting.after + 1, ..posting });
                }
                writer.push(Origin::Member, &ran.call, &ran.outcome, &changed);
            }
            entry.receipts.postings = writer.finish();
        });
    }
}

#[test]
fn a_second_root_at_one_height() {
    catches("roots", |record| record.held[9].1.ledger_root = Hash::default());
    catches("roots", |record| record.invalid.push("block 3".to_owned()));
}

#[test]
fn a_recovery_that_denies_a_loss() {
    catches("recoveries", |record| {
        let [last, last_final] = [3, 4].map(|height| record.header(height).unwrap().clone());
        let (chain_id, kept) = (*record.first.chain_id(), Vec::new());
        let recovery =
            Recovery { chain_id, epoch: 0, number: 1, last, kept, may_lose_payments: false, occasion: None };
        record.drafts.push(Draft { recovery, admits_loss: false, follows_loss: false, last_final });
    });
}

#[test]
fn a_fork_on_a_branch_that_was_given_up_later() {
    catches("roots", |record| {
        let mut branch = record.clone();
        branch.held[9].1.ledger_root = Hash::default();
        record.abandoned.push(branch);
    });
}

#[test]
fn code_that_starts_a_block_early_or_late() {
    for (spoiled, copied) in [(-1, 0), (0, -1)] {
        catches("code", |record| {
            let code_hash = near_enactment(record, copied).block.header.code_hash;
            near_enactment(record, spoiled).block.header.code_hash = code_hash;
        });
    }
}

#[test]
fn a_wrong_read_outcome_or_refusal() {
    let is_balance = |said: &Said| matches!(said, Said::Read(_, Ok(text)) if text.contains("balance"));
    catches("answers", |record| {
        let Said::Read(_, Ok(text)) = &mut answer(record, is_balance).said else { unreachable!() };
        *text = text.replace(r#""balance":""#, r#""balance":"1"#);
    });
    catches("answers", |record| answer(record, is_balance).height = u64::MAX);
    catches("answers", |record| {
        let question = stepwise_sim::Question::Account { account: "a1".to_owned() };
        answer(record, is_balance).said = Said::Parked(question, 0);
    });
    catches("answers", |record| {
        let outcome = &mut busy_block(record).receipts.list[0].outcome;
        *outcome =
            if *outcome == Outcome::Succeeded { Outcome::Failed(String::new()) } else { Outcome::Succeeded };
    });
}

#[test]
fn an_honest_double_vote() {
    catches("votes", |record| {
        let mut identities = record.first.genesis_document().validators.iter().map(|it| it.identity);
        let signer = identities.find(|identity| !record.excused.contains(identity)).unwrap();
        let vote = |choice| SignedVote { signer, view: 9, term: Default::default(), choice };
        record.double_votes.push((vote(Choice::Nullify), vote(Choice::Finalize(Hash::default()))));
    });
}

#[test]
fn a_vote_above_its_mark() {
    catches("marks", |record| {
        let signer = record.first.genesis_document().validators[0].identity;
        let vote = SignedVote { signer, view: 9, term: Hash::default(), choice: Choice::Nullify };
        record.unmarked_votes.push((vote, Default::default()));
    });
    catches("marks", |record| record.empty_witnesses.push(1));
}

#[test]
fn a_join_that_no_quorum_has_stored() {
    catches("joins", |record| {
        let mut write =
            record.mark_writes.iter().find(|it| !record.excused.contains(&it.owner)).unwrap().clone();
        (write.mark.past, write.mark.number) = (Past::In(Place { floor: 9, ..Place::default() }), u32::MAX);
        record.mark_writes.push(write);
    });
}

#[test]
fn a_mark_that_follows_the_disk_without_a_word() {
    for was_lost in [true, false] {
        catches("joins", |record| {
            let write = record.mark_writes.last_mut().unwrap();
            let Past::In(place) = write.mark.past else { unreachable!() };
            write.replaced.0 =
                if was_lost { Past::Unknown } else { Past::In(Place { voted: place.voted + 1, ..place }) };
        });
    }
}

#[test]
fn a_vote_or_an_answer_before_catching_up() {
    catches("catching up", |record| record.early_votes.push((1, 9)));
    catches("catching up", |record| record.answers[0].least = record.answers[0].height + 1);
}

#[test]
fn counters_that_do_not_close() {
    catches("counters", |record| near_enactment(record, 1).block.header.migration.swept += 1);
    catches("counters", |record| near_enactment(record, 1).old_items += 1);
    catches("counters", |record| near_enactment(record, 1).block.header.migration.phase = Phase::Finished);
}

#[test]
fn a_halt_without_cause_and_a_stall() {
    catches("halts", |record| {
        let halt = Halt::Fault { height: 3, reason: String::new(), damaged: true, unlinked: false };
        record.stops.push(Stop {
            site: 1,
            halt,
            had_failing_disk: true,
            had_damage: false,
            flipped: Vec::new(),
            has_empty_witness: false,
        });
    });
    catches("progress", |record| record.stall = Some("no block".to_owned()));
}

#[test]
fn a_halt_for_a_lost_mark_needs_an_empty_witness_which_excuses_no_other() {
    let stop = |wait: Wait, has_bad_disk, has_empty_witness| Stop {
        site: 1,
        halt: Halt::Fault { height: 3, reason: wait.to_string(), damaged: false, unlinked: false },
        had_failing_disk: has_bad_disk,
        had_damage: has_bad_disk,
        flipped: Vec::new(),
        has_empty_witness,
    };
    excuses(
        "halts",
        |record| record.stops.push(stop(Wait::MarkLost, true, false)),
        |record| record.stops[0].has_empty_witness = true,
    );
    catches("halts", |record| record.stops.push(stop(Wait::Superseded, false, true)));
}

#[test]
fn a_halt_for_a_changed_staged_file_needs_damage_to_that_file() {
    let stop = |reason: &str, flipped: &str| Stop {
        site: 1,
        halt: Halt::Fault { height: 3, reason: reason.to_owned(), damaged: false, unlinked: false },
        had_failing_disk: false,
        had_damage: true,
        flipped: vec![flipped.to_owned()],
        has_empty_witness: false,
    };
    excuses(
        "halts",
        |record| record.stops.push(stop("7.segment was changed after it was staged", "8.segment")),
        |record| record.stops[0].flipped.push("7.segment".to_owned()),
    );
    catches("halts", |record| record.stops.push(stop("state disk: write failed", "7.segment")));
    let unread = "damaged state: the record at byte 0 of 17.segment does not match its hash";
    excuses(
        "halts",
        |record| record.stops.push(stop(unread, "7.segment")),
        |record| record.stops[0].flipped.push("17.segment".to_owned()),
    );
}

#[test]
fn a_root_that_is_not_the_offline_one() {
    catches("offline", |record| record.chain.last_mut().unwrap().block.header.ledger_root = Hash::default());
    catches("offline", |record| record.before_migration = None);
}

#[test]
fn a_fold_that_goes_wrong_or_keeps_the_wrong_account_waiting() {
    let is_waiting = |said: &Said| matches!(said, Said::Converting(..));
    catches_in(&FOLDED, "answers", |record| {
        let Said::Converting(question, _) = &mut answer(record, is_waiting).said else { unreachable!() };
        *question = stepwise_sim::Question::Account { account: "a19".to_owned() };
    });
    catches_in(&FOLDED, "answers", |record| {
        let (last, answer) = (record.chain.len() as u64, answer(record, is_waiting));
        let Said::Converting(_, asked_at) = &mut answer.said else { unreachable!() };
        (*asked_at, answer.height) = (last, last);
    });
    catches_in(&FOLDED, "counters", |record| near_enactment(record, 1).old_items += 1);
    catches_in(&FOLDED, "offline", |record| {
        record.chain.last_mut().unwrap().block.header.ledger_root = Hash::default();
    });
}

#[test]
fn a_fold_that_passes_its_ceiling() {
    catches_in(&FOLDED, "counters", |record| {
        let pending = record.before_migration.as_ref().unwrap().system().pending.clone().unwrap();
        near_enactment(record, 1).passed = pending.upgrade.ceiling.items.unwrap() + 1;
    });
    // The last block converts too many accounts, which the cursor does not show.
    catches_in(&FOLDED, "counters", |record| {
        let before_last = record.chain.iter_mut().rfind(|entry| entry.old_items > 0).unwrap();
        before_last.old_accounts.extend((0..1000).map(|number| format!("extra{number}")));
    });
}

#[test]
fn a_wrong_root_after_the_migration_that_comes_before_a_fold() {
    catches_in(&FOLDED, "offline", |record| {
        near_enactment(record, -1).block.header.ledger_root = Hash::default();
    });
}

#[test]
fn a_validator_that_passes_its_budget_or_waits_for_staging_with_no_fault() {
    let budget = RECORD.first.params().budget();
    catches("budget", |record| record.logs[1].blocks[12].wait += budget);
    catches("budget", |record| {
        let log = &mut record.logs[1];
        log.suffer(FaultKind::Outage, log.blocks[11].told_at..log.blocks[13].told_at);
        log.blocks[12].work += budget;
    });
}

/// Node 1 has block 2 when a fault of one block ends. It then waits until block `last` is final for the staging of 3.
fn stage_until(record: &mut Record, last: usize, serves: bool, votes: bool) {
    let (time, mut log) = (|height: usize| record.chain[height - 1].time, Log::default());
    log.suffer(FaultKind::Outage, time(2)..time(3));
    for height in 3..last {
        log.see(time(height)..time(height), Standing { height: 2, serves, votes: Some(votes) });
    }
    log.see(time(last)..time(last), Standing { height: last as u64, serves: true, votes: Some(true) });
    log.blocks.push(Spent {
        height: 3,
        told_at: time(last),
        work: Default::default(),
        wait: time(last) - time(3),
    });
    record.logs[1] = log;
}

#[test]
fn a_validator_that_returns_late_or_acts_while_it_is_behind() {
    let mut in_time = RECORD.clone();
    stage_until(&mut in_time, 13, false, false);
    assert_eq!(judge(&in_time).len(), 0);
    catches("catching up", |record| stage_until(record, 17, false, false));
    catches("catching up", |record| stage_until(record, 13, true, false));
    catches("catching up", |record| stage_until(record, 13, false, true));
}

/// Node 1 holds the tip from the end of a short fault on. `votes` is `None` while its witness is down.
fn come_back(record: &mut Record, serves: bool, votes: Option<bool>) {
    let mut log = Log::default();
    log.suffer(FaultKind::Outage, record.chain[1].time..record.chain[2].time);
    for (height, entry) in (1..).zip(&record.chain).skip(2) {
        log.see(entry.time..entry.time, Standing { height, serves, votes });
    }
    record.logs[1] = log;
}

#[test]
fn a_silent_witness_excuses_a_returning_validator_from_voting_but_not_from_serving() {
    excuses(
        "catching up",
        |record| come_back(record, true, Some(false)),
        |record| come_back(record, true, None),
    );
    catches("catching up", |record| come_back(record, false, None));
    let mut looks = RECORD.logs.iter().flat_map(|log| log.since(Default::default()));
    assert!(looks.all(|it| it.standing.votes.is_some()), "a vote was excused with no fault");
}

#[test]
fn a_migration_that_stands_still_or_stops_short_of_its_pace() {
    for (steps, weight) in [(0, 1_000_000), (1, 1)] {
        catches("pace", |record| {
            for distance in 1..=8 {
                let entry = near_enactment(record, distance);
                (entry.block.header.sweep_steps, entry.weight_with_next_step) = (steps, Some(weight));
            }
        });
    }
}

#[test]
fn a_block_with_no_step_needs_new_code_a_fault_or_a_failed_proposal() {
    let idle = |record: &mut Record| {
        let entry = near_enactment(record, 1);
        (entry.block.header.sweep_steps, entry.weight_with_next_step) = (0, Some(1_000_000));
        entry.is_disturbed = false;
    };
    let new_code = |record: &mut Record, distance| {
        near_enactment(record, distance).block.header.code_hash = Hash::default();
    };
    // It follows block H, so new code excuses only its own first block.
    excuses("pace", idle, |record| new_code(record, 1));
    excuses("pace", idle, |record| near_enactment(record, 1).is_disturbed = true);
    excuses("pace", idle, |record| {
        let block = near_enactment(record, 1).block.header.hash();
        record.handicaps.insert(block, (0, 1));
    });
    catches("pace", |record| {
        idle(record);
        new_code(record, 2);
    });
}
