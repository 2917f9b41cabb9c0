//! What keeps wrong logic from doing harm, and what a call can see of its block.

use serde_json::json;
use stepwise_engine::{ApplyError, MessageError};
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    Outcome, Phase,
    governance::{Action, Message, Mode},
    reason::{Reason, in_words},
};

/// The amount on which the minting runtimes forget the debit.
const MINTED: u64 = 4242;

fn rich() -> Vec<Account> {
    (0..100).map(|index| (format!("a{index}"), 10_000, vec![5])).collect()
}

#[test]
fn a_call_that_creates_money_fails_on_old_and_new_items_and_in_the_offline_reference() {
    let mut chain = Chain::new(&rich());
    chain.prepare("faulty/marrow-v2-mint");
    let calls = [
        transfer("a1", "a2", MINTED),
        transfer("a1", "a2", 1),
        place_hold("a1", 9, 4),
        release_hold("a2", 0),
    ];
    let mut expected = vec![Outcome::Succeeded; 4];
    expected[0] = Outcome::Failed(Reason::Creates.with(&[&"MRW"]));
    assert_eq!(chain.block(0, &calls), expected);
    assert_eq!(chain.sweep(), Phase::Finished);
    assert_eq!(chain.block(0, &calls[..1]), expected[..1]);
    assert_eq!((chain.balance("a1"), chain.balance("a2")), (9995, 10_006));
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
}

/// The check is metered, and the module's own calls keep the money, so only their weight shows it.
#[test]
fn the_module_of_a_new_chain_has_its_totals_checked() {
    let open = json!({"open": {"account": "new"}});
    for call in [transfer("a1", "a2", 1), place_hold("a1", 9, 4), release_hold("a2", 0), open] {
        let [unchecked, checked] = [Chain::on_protocol(2, &rich()), Chain::new(&rich())].map(|mut chain| {
            assert_eq!(chain.block(0, std::slice::from_ref(&call)), [Outcome::Succeeded]);
            chain.state.header().weight
        });
        assert!(checked > unchecked, "{call}: {checked} and {unchecked}");
    }
}

#[test]
fn protocol_1_runs_a_checked_module_as_a_node_without_the_check_does() {
    let mut chain = Chain::on_first_protocol(&rich());
    chain.prepare("faulty/marrow-v2-mint");
    assert_eq!(chain.block(0, &[transfer("a1", "a2", MINTED)]), [Outcome::Succeeded]);
}

#[test]
fn a_running_module_without_buckets_creates_no_money() {
    let (mut module, section) = (code("faulty/marrow-v2-mint"), b"stepwise-buckets");
    let name = module.windows(section.len()).position(|it| it == section).unwrap();
    module[name] = b'x';
    let mut chain = Chain::on_protocol(2, &rich());
    chain.prepare_code(module, Mode::Final);
    assert!(chain.sweep() == Phase::Finished && chain.state.runtime().unwrap().manifest().buckets.is_none());
    let mut unheld = Chain::on_protocol(2, &rich());
    unheld.raise();
    chain.raise();
    chain.block(0, &[transfer("a1", "a2", MINTED)]);
    assert_eq!(chain.balance("a1") + chain.balance("a2"), 20_000, "it created money");

    let payment = chain.sign(&transfer("a1", "a2", 1));
    assert_eq!([&chain, &unheld].map(|it| it.state.held(&[&payment.call]).unwrap()), [[true], [false]]);
    let mut block = chain.propose(0, Vec::new(), Vec::new()).block;
    block.body.transactions = vec![payment];
    assert!(matches!(chain.state.draft().unwrap().result_of(&block), Err(ApplyError::Invalid(_))));
    chain.prepare("marrow-v2");
    assert_eq!(chain.block(0, &[transfer("a1", "a2", 1)]), [Outcome::Succeeded]);
}

#[test]
fn a_huge_hold_fails_in_a_module_of_0_6_0_too_and_changes_nothing() {
    let [today, released] = ["marrow-v2", "../released/0.6.0/marrow-v2"].map(|name| {
        let mut chain = Chain::new(&rich());
        chain.prepare(name);
        chain.sweep();
        let add = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
        assert_eq!(chain.decide(Action::Call(add.to_string())), None);
        let hold = |id: u64, amount: u128| {
            json!({"place_hold": {"account": "a1", "hold": id, "amount": amount.to_string(), "currency": "USD"}})
        };
        let issue = json!({"issue": {"currency": "USD", "to": "a1", "amount": "2"}});
        assert_eq!(chain.block(0, &[issue, hold(8, 1)]), [Outcome::Succeeded, Outcome::Succeeded]);
        let before = chain.state.header().ledger_root;
        let outcome = format!("{:?}", chain.block(0, &[hold(9, u128::MAX)]));
        assert_eq!(chain.state.header().ledger_root, before);
        outcome
    });
    assert!(today.contains("insufficient funds") && released.contains("Failed"), "{today} and {released}");
}

#[test]
fn a_call_sees_its_block_and_protocol_1_refuses_such_a_module() {
    let mut chain = Chain::new(&rich());
    chain.prepare("faulty/marrow-v2-clock");
    let outcomes = chain.block(0, &[json!({"open": {"account": "when"}})]);
    let header = chain.state.header();
    assert_eq!(outcomes, [Outcome::Failed(format!("block {} at {}", header.height, header.time_ms))]);
    assert_eq!(chain.sweep(), Phase::Finished);
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);

    let mut old = Chain::on_first_protocol(&rich());
    assert_eq!(old.decide(Action::Upgrade(old.terms("faulty/marrow-v2-clock"))), None);
    let refusal = old.state.check_message(&Message::Upload(code("faulty/marrow-v2-clock"))).unwrap();
    assert!(matches!(refusal, Err(MessageError::Invalid(reason)) if reason.contains("upgrade protocol")));
}

#[test]
fn a_trap_is_hashed_as_a_code_from_protocol_2_on() {
    let reasons = [Chain::on_first_protocol(&rich()), Chain::new(&rich())].map(|mut chain| {
        chain.prepare("faulty/marrow-v2-trap-transfer");
        let [Outcome::Failed(reason)] = &chain.block(0, &[transfer("a1", "a2", 1)])[..] else { panic!() };
        reason.clone()
    });
    assert!(reasons[0].starts_with("the runtime trapped: planted bug") && !reasons[1].contains("runtime"));
    assert_eq!(in_words(reasons[1].clone()), reasons[0]);
}

#[test]
fn a_held_kind_stays_out_of_blocks_inside_a_batch_too() {
    let mut chain = Chain::on_v2(&rich());
    chain.prepare("marrow-v2.1");
    assert_eq!(chain.decide(Action::Hold(Some("transfer".into()))), None);
    let batch = json!({"batch": {"transfers": [transfer("a1", "a2", 1)["transfer"]]}});
    let calls = [transfer("a1", "a2", 1), place_hold("a1", 9, 4), batch].map(|call| chain.sign(&call));
    assert_eq!(chain.state.held(&calls.each_ref().map(|it| &*it.call)).unwrap(), [true, false, true]);

    let proposal = chain.propose(0, Vec::new(), calls.to_vec());
    assert_eq!((&proposal.block.body.transactions[..], proposal.set_aside.len()), (&calls[1..2], 2));
    let mut forced = proposal.block;
    forced.body.transactions = calls[2..].to_vec();
    let refusal = chain.state.draft().unwrap().apply(&forced).err();
    assert!(matches!(refusal, Some(ApplyError::Invalid(reason)) if reason.contains("operators suspend")));

    assert_eq!(chain.decide(Action::Hold(None)), None);
    assert_eq!(chain.propose(0, Vec::new(), calls.to_vec()).set_aside.len(), 3);
    assert_eq!(chain.decide(Action::Lift(None)), None);
    assert_eq!(chain.finalize(chain.propose(0, Vec::new(), calls.to_vec()).block).len(), 3);
}
