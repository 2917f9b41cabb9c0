//! A bad conversion parks its items, the chain goes on, and a repair finishes the job.

use serde_json::json;
use stepwise_engine::{Pause, QueryError, Stager, Worked};
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    Outcome, Phase,
    governance::{Action, Ceiling, Message, Upgrade},
    limits::MAX_PARKED,
};

/// The amount on which the faulty runtimes misbehave.
const TRIGGER: u64 = 424_242;

const REPAIR: &str = "faulty/marrow-v2-repair";

fn with_bad_items() -> Vec<Account> {
    [accounts(300, 10), vec![("bad".into(), TRIGGER, vec![]), ("holder".into(), 1, vec![3, TRIGGER])]]
        .concat()
}

#[test]
fn the_retry_of_parked_items_is_staged() {
    let mut chain = Chain::new(&with_bad_items());
    let stager = Stager::new(chain.store.clone());
    chain.prepare("faulty/marrow-v2-trap-one");
    assert!(stager.can_stage(&chain.state));
    chain.sweep();
    chain.prepare(REPAIR);
    while stager.work(&chain.state, &|| ()).unwrap() != Worked::Idle {}
    let mut draft = chain.state.draft().unwrap().adopting(&stager);
    while draft.can_step() {
        assert!(!draft.waits_for_staging());
        draft.step().unwrap();
    }
    assert!(draft.adopted_weight() > 0 && draft.unstaged_weight() == 0);
    draft.apply(&chain.propose(u32::MAX, Vec::new(), Vec::new()).block).unwrap();
}

#[test]
fn a_failing_item_is_parked_while_everyone_else_is_served() {
    for runtime in ["faulty/marrow-v2-trap-one", "faulty/marrow-v2-loop-one", "faulty/marrow-v2-lose-cent"] {
        let mut chain = Chain::new(&with_bad_items());
        chain.prepare(runtime);
        let waiting = vec![chain.sign(&transfer("a1", "bad", 5)), chain.sign(&release_hold("holder", 1))];
        let served = vec![chain.sign(&transfer("a1", "a2", 5)), chain.sign(&release_hold("holder", 0))];
        let proposal = chain.propose(0, Vec::new(), [waiting.clone(), served.clone()].concat());
        assert_eq!((proposal.set_aside.len(), &proposal.block.body.transactions), (2, &served));
        chain.finalize(proposal.block);

        assert_eq!(chain.sweep(), Phase::NeedsRepair);
        let mut parked: Vec<_> = chain.state.parked().map(|item| item.unwrap().account).collect();
        parked.sort();
        assert_eq!(parked, ["bad", "holder"]);
        let read = chain.state.query(&json!({"account": {"account": "bad"}}).to_string());
        assert!(matches!(read, Err(QueryError::Parked(account)) if account == "bad"));

        // The repair's first block does not sweep, so one parked item is converted on access.
        chain.prepare(REPAIR);
        let block = chain.propose(0, Vec::new(), waiting[..1].to_vec()).block;
        assert_eq!(chain.finalize(block), [Outcome::Succeeded]);
        assert_eq!((chain.state.header().migration.parked, chain.state.parked().count()), (1, 1));
        assert_eq!((chain.sweep(), chain.state.parked().count()), (Phase::Finished, 0));
        assert_eq!(chain.balance("bad"), TRIGGER + 5);
        assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
    }
}

#[test]
fn a_block_that_needs_a_parked_item_is_invalid() {
    let mut chain = Chain::new(&with_bad_items());
    chain.prepare("faulty/marrow-v2-trap-one");
    let mut block = chain.propose(0, Vec::new(), Vec::new()).block;
    block.body.transactions.push(chain.sign(&transfer("a1", "bad", 5)));
    let error = chain.state.draft().unwrap().apply(&block).err().unwrap();
    assert!(error.to_string().contains("waits for a repair"));
}

#[test]
fn the_sweep_pauses_itself_when_everything_fails_and_a_repair_resumes_it() {
    let mut chain = Chain::new(&accounts(1500, 0));
    chain.prepare("faulty/marrow-v2-fail-all");
    assert_eq!(chain.sweep(), Phase::Paused);
    let migration = chain.state.system().migration.clone().unwrap();
    assert_eq!((migration.pause, migration.progress.parked), (Some(Pause::TooManyParked), MAX_PARKED + 1));

    chain.prepare(REPAIR);
    assert_eq!(chain.sweep(), Phase::Finished);
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
}

#[test]
fn the_trial_names_a_failing_account_unless_the_operators_skip_it() {
    let trial = |runtime, skip_trial| {
        let mut chain = Chain::new(&with_bad_items());
        chain.decide(Action::Upgrade(Upgrade { skip_trial, ..chain.terms(runtime) }));
        chain.govern(vec![Message::Upload(code(runtime))]);
        chain.state.trial().unwrap()
    };
    assert!(trial("faulty/marrow-v2-lose-cent", false).unwrap().contains("\"bad\""));
    assert_eq!(trial("faulty/marrow-v2-lose-cent", true), None);
    assert_eq!(trial("marrow-v2", false), None);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn code_that_might_overflow_the_native_stack_is_not_ready_even_if_the_trial_is_skipped() {
    for skip_trial in [false, true] {
        let mut chain = Chain::new(&accounts(2, 0));
        chain.decide(Action::Upgrade(Upgrade { skip_trial, ..chain.terms("marrow-v2") }));
        chain.govern(vec![Message::Upload(code("marrow-v2"))]);
        let needed = stepwise_vm::Runtime::compile(&code("marrow-v2")).unwrap().native_stack_bytes().unwrap();
        assert_eq!(chain.state.trial_with_stack(needed).unwrap(), None);
        let obstacle = chain.state.trial_with_stack(needed - 1).unwrap().unwrap();
        assert!(obstacle.contains(&format!("might take {} KiB of stack", needed >> 10)), "{obstacle}");
    }
}

#[test]
fn the_ceiling_that_was_decided_last_binds_from_protocol_5() {
    let most = |items| Ceiling { items: Some(items), steps: None };
    for (module, later, ceilings) in [("faulty/marrow-v2-logic", None, [100, 50]), (REPAIR, Some(5), [50, 5])]
    {
        for (protocol, expected) in [4, 5].into_iter().zip(ceilings) {
            let mut chain = Chain::on_protocol(protocol, &accounts(300, 0));
            chain.prepare("marrow-v2");
            chain.block(0, &[]);
            assert_eq!(chain.decide(Action::Pace(most(100))), None);
            let terms = Upgrade { ceiling: most(50), ..chain.terms(module) };
            let terms = Upgrade { height: terms.height + 1, ..terms };
            assert_eq!(chain.decide(Action::Upgrade(terms)), None);
            chain.govern(vec![Message::Upload(code(module))]);
            chain.govern(chain.ready(0..3));
            assert_eq!(later.and_then(|items| chain.decide(Action::Pace(most(items)))), None);
            chain.idle_until(terms.height);
            assert_eq!(chain.state.header().code_hash, terms.code_hash);
            assert_eq!(chain.state.system().open_migration().unwrap().ceiling, most(expected));
        }
    }
}
