//! Protocol 4's pinned chain, with the modules of 0.7.0. A change here forks a chain.

use crate::{block_times, due, keys};
use serde_json::json;
use stepwise_fixtures::ledger::*;
use stepwise_state::Range;
use stepwise_types::{
    Hash, Outcome, Phase, Transaction,
    due::Due,
    encode,
    governance::{Action, Message, Mode},
};

pub fn enact(chain: &mut Chain, name: &str, mode: Mode) {
    chain.prepare_as(&format!("../released/{name}"), mode);
    assert_eq!(chain.block(1, &[transfer("a1", "a2", 5), transfer("a3", "a4", 5000)]).len(), 2);
}

#[track_caller]
pub fn assert_stored(chain: &Chain, prefix: &str) {
    let first = chain.state.tree().items(Range::System, prefix.as_bytes()).next();
    assert!(first.unwrap().unwrap().0.starts_with(prefix.as_bytes()));
}

fn return_and_confirm(chain: &mut Chain) {
    for mode in [Mode::Provisional, Mode::Return, Mode::Provisional] {
        enact(chain, if mode == Mode::Return { "marrow-v1" } else { "0.7.0/marrow-v2" }, mode);
        assert_eq!(chain.sweep(), Phase::Finished);
    }
    let enacted_at = chain.state.system().migration.as_ref().unwrap().enacted_at;
    assert_eq!(chain.decide(Action::Confirm(enacted_at)), None);
}

/// One step a block, so that headers cover the runs and a merge that has only begun.
fn build_registers(chain: &mut Chain) {
    enact(chain, "0.7.0/marrow-v3", Mode::Final);
    assert_eq!(chain.sweep(), Phase::Finished);
    enact(chain, "0.7.0/marrow-v4", Mode::Final);
    while !chain.state.system().migration.as_ref().unwrap().is_filing() {
        assert_eq!(chain.phase(), Phase::Migrating);
        chain.block(1, &[transfer("a5", "a6", 1)]);
    }
    assert_stored(chain, "filing");
    chain.block(1, &[]);
    assert_eq!(chain.sweep(), Phase::Finished);
}

fn run_scheduled_calls(chain: &mut Chain) {
    due::place_holds(chain, 4);
    assert_eq!(due::run(chain, 1, 50, &[]).len(), 1);
}

fn pay_with_a_later_key_and_a_long_life(chain: &mut Chain) {
    assert!(keys::changes(chain, 0, keys::keys([0, 1])));
    let brief = chain.sign(&transfer("a1", "a2", 7));
    let payment = Transaction { starts: Some(1), expires: 5000, ..brief };
    let payment = payment.signed_by(chain.state.chain_id(), &keys::key(1));
    assert_eq!(chain.finalize(chain.propose(0, Vec::new(), vec![payment]).block), [Outcome::Succeeded]);
}

/// Takes a chain from layout 1 through all that protocol 4 added, and gives the hashes of its last header and of a proof.
pub fn use_every_feature(chain: &mut Chain) -> [String; 2] {
    return_and_confirm(chain);
    build_registers(chain);
    run_scheduled_calls(chain);
    pay_with_a_later_key_and_a_long_life(chain);
    let height = block_times::schedule(chain, 1000, 0, 3);
    chain.idle_until(height);
    let outcomes = if chain.state.rules().has_one_payment_identity { "payment/" } else { "transaction/" };
    ["keys/", "timing", outcomes].into_iter().for_each(|prefix| assert_stored(chain, prefix));

    // Each header names its parent, so the last one pins them all.
    let position = json!({"position": {"owner": member().public()}}).to_string();
    let pins = [chain.state.header().hash(), Hash::of(&chain.state.prove_query(&position).unwrap().1)];
    pins.map(|hash| hash.to_string())
}

#[test]
fn protocol_4_is_pinned() {
    assert_eq!(
        use_every_feature(&mut Chain::on_protocol(4, &accounts(200, 20))),
        [
            "96a3b1324e0ce378f291607cf47ff785237b763fee4d0a015eee35688f77b67f",
            "5bc4e616d7c9cecf18d38b5ff12a38f455039e02067badb63da55ece2bc8fa0c"
        ]
    );
}

#[test]
fn the_message_for_scheduled_calls_is_pinned() {
    let message = Message::Due(Due { schedule: 3, passed: 258, skipped: vec![7] });
    assert_eq!(encode(&message), [9, 3, 2, 1, 0, 0, 1, 0, 0, 0, 7, 0, 0, 0]);
}
