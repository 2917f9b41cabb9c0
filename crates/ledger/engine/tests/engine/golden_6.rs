//! Protocol 6's pinned chains. A change here forks a chain.
//!
//! Its rule on attested terms is no matter of the engine. `sim/tests/nodes/branches.rs` tests that one.

use crate::{
    golden_4::{assert_stored, enact, use_every_feature},
    golden_corners::{outrun_sweep, pin, pin_of_jobs, repaired_fold},
};
use serde_json::json;
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    Hash, Outcome, Phase, Protocol, Transaction,
    capacity::CapacityChange,
    governance::{Action, Message, Mode, Upgrade},
    limits::{
        MAX_BLOCK_CALLS, MAX_ENVELOPE_BYTES, MAX_ENVELOPE_CALLS, MAX_PAYMENT_LIFE_BLOCKS, PAYMENT_ID_BLOCKS,
        PAYMENT_ID_MS,
    },
};

fn offer(chain: &mut Chain, calls: &[Transaction]) -> usize {
    chain.finalize(chain.propose(0, Vec::new(), calls.to_vec()).block).len()
}

fn raise(chain: &mut Chain) {
    let sequence = chain.state.system().ballots.sequence;
    assert_eq!(chain.govern(vec![Message::Raise(Protocol::numbered(6).unwrap())]), 1);
    assert_eq!(chain.govern(chain.ready_for(sequence, 0..3)), 3);
    chain.idle_until(chain.state.system().protocols.pending().unwrap().height);
    assert_eq!(chain.state.rules().version, 6);
}

#[test]
fn protocol_6_is_pinned() {
    let chain = &mut Chain::on_protocol(6, &accounts(200, 20));
    let [_, proof] = use_every_feature(chain);
    chain.idle_until(chain.state.height() + 101);
    assert_stored(chain, "link/");
    assert_eq!(
        [pin(chain), proof],
        [
            "9cf2c437dddd0d52b5d95971e0ec0124452084f95327f3dc03ab7c2e906a9a29",
            "bc3980799c3348420e099cafac900ba3e00bc95cad2ffb866d63485b04e08dea"
        ]
    );
}

#[test]
fn a_repair_in_a_fold_an_overdue_sweep_and_jobs_are_pinned_under_protocol_6() {
    assert_eq!(
        [pin(&repaired_fold(6)), pin(&outrun_sweep(6)), pin_of_jobs(6, "0.9.0/marrow-jobs")],
        [
            "39afedaed63e0b0bf819b885bbd80f3f88dfc084e2fa192f0ea74356dd1dddf7",
            "38c863379aa392ad50c0cf1b92b7082dbc87f9e4e5bcb5e4da454d24fd7a2562",
            "dc13fd25d2e74d9aaa2174c8e52af0344e96903ab255a16f0fde91e60d4448d6"
        ]
    );
}

#[test]
fn the_raise_of_every_earlier_protocol_in_a_sweep_is_pinned() {
    let pins = [1, 2, 3, 4, 5].map(|protocol| {
        let chain = &mut Chain::on_protocol(protocol, &accounts(300, 100));
        enact(chain, "0.7.0/marrow-v2", Mode::Final);
        raise(chain);
        assert_eq!(chain.block(1, &[transfer("a0", "a9", 5)]), [Outcome::Succeeded]);
        assert_eq!(chain.sweep(), Phase::Finished);
        pin(chain)
    });
    assert_eq!(
        pins,
        [
            "d9141c22bd1d98168a21ba0c54093876ed1be1f024ef0924ef8ec68d6ba4653b",
            "0c9ded1f5287b4df5b730a92cd07ea315fdd67e198fc4a1fb34723a79f6949ac",
            "80c70df6e8cc8d33d3433067eb51bc7ed36d9f169be43b1e49f5fffea4f56a32",
            "de8906718eb1337d1e50741dac85a9da82a3e6dea55f09789381c86350fd7c4d",
            "a7e0c9be1c8d27b5b0c6028b6b1f52f04eea477ea3f0877d985356f3c7387c0d"
        ]
    );
}

fn replace_an_unchecked_module(chain: &mut Chain) {
    const MODULE: &str = "../released/0.9.0/marrow-v2.1";
    assert_eq!(chain.block(0, &[transfer("a1", "a2", 5)]), []);
    let replacing = |chain: &Chain, code| Upgrade { replaces: Some(code), ..chain.terms(MODULE) };
    assert!(chain.decide(Action::Upgrade(replacing(chain, Hash([7; 32])))).is_some());
    let terms = replacing(chain, chain.state.system().code_hash);
    assert_eq!(chain.decide(Action::Upgrade(terms)), None);
    assert_eq!(chain.govern([vec![Message::Upload(code(MODULE))], chain.ready(0..3)].concat()), 4);
    chain.idle_until(terms.height);
    assert_eq!(chain.block(0, &[transfer("a1", "a2", 5)]), [Outcome::Succeeded]);
}

fn decide_one_of_twin_calls(chain: &mut Chain) {
    let call = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
    let [first, twin] = [format!("{call}"), format!("{call:#}")].map(|call| chain.motion(Action::Call(call)));
    assert_eq!(chain.govern([approvals(&twin, 3..4), approvals(&first, 0..3)].concat()), 4);
    assert_eq!(chain.state.system().ballots.open, []);
}

fn list_writes(chain: &mut Chain) {
    assert_eq!(chain.decide(Action::BeginCorrection), None);
    assert_eq!(chain.block(0, &[transfer("a1", "a2", 5), place_hold("a3", 1, 5)]).len(), 2);
    assert_stored(chain, "written/");
    assert_eq!(chain.decide(Action::StopCorrection), None);
    chain.block(0, &[]);
}

#[test]
fn an_unchecked_module_twin_calls_and_listed_writes_are_pinned_under_protocol_6() {
    let chain = &mut Chain::on_protocol(1, &accounts(20, 0));
    enact(chain, "marrow-v2", Mode::Final);
    assert_eq!(chain.sweep(), Phase::Finished);
    raise(chain);
    replace_an_unchecked_module(chain);
    decide_one_of_twin_calls(chain);

    let corrected = &mut Chain::on_protocol(6, &accounts(20, 0));
    enact(corrected, "0.9.0/marrow-v2", Mode::Final);
    assert_eq!(corrected.sweep(), Phase::Finished);
    list_writes(corrected);
    assert_eq!(
        [pin(chain), pin(corrected)],
        [
            "a852866296df23e7352409770c7b2951bcf8676dcbc0a23c065fb67bc2abf8e7",
            "4e8dd4ee9cf707824a77fa362c68ca091de12f0d2eade91de7c844cf662cb488"
        ]
    );
}

#[test]
fn a_declared_and_a_hidden_change_of_owners_are_pinned_under_protocol_6() {
    let pins = [("hand-over", Phase::Finished, "handed-over/"), ("mirrored", Phase::NeedsRepair, "parked/")]
        .map(|(module, phase, record)| {
            let chain = &mut Chain::on_protocol(6, &accounts(100, 3));
            chain.prepare(&format!("../released/faulty/marrow-v2-{module}"));
            chain.block(0, &[transfer("a1", "a2", 5)]);
            assert_eq!(chain.sweep(), phase);
            assert_stored(chain, record);
            pin(chain)
        });
    assert_eq!(
        pins,
        [
            "76aaa7edbd5e511e87a9d445289d14ed08a7a641492d81af627e0b1d6c1111b0",
            "061a76f60d400d41e4298dc0c783ca127f4f2cafd194130383d5551c0487cf96"
        ]
    );
}

#[test]
fn demands_that_take_turns_are_pinned_under_protocol_6() {
    let names = ["first", "second", "third"];
    let large = names.map(|name| (name.to_owned(), 9, vec![1; 300]));
    let chain = &mut Chain::on_protocol(6, &[accounts(5, 0), large.to_vec()].concat());
    enact(chain, "0.9.0/marrow-v2", Mode::Final);
    assert_eq!(chain.sweep(), Phase::Finished);
    chain.prepare("../released/0.9.0/marrow-v3");
    chain.block(0, &[]);
    chain.govern(names.map(|name| Message::Demand(name.into())).to_vec());
    chain.block(1, &[]);
    assert_stored(chain, "jobs-newest-first");
    chain.block(3, &[]);
    assert_eq!(chain.sweep(), Phase::Finished);
    assert_eq!(pin(chain), "5340643e95cc4d674e85049468d49a24f3eff9e2b1b45e50f74d70b16e0d5579");
}

fn pay_once_under_two_starts(chain: &mut Chain) {
    let brief = chain.sign(&transfer("a1", "a2", 7));
    let copy = Transaction { starts: Some(1), ..brief.clone() }.signed_by(chain.state.chain_id(), &member());
    assert_eq!([offer(chain, &[copy]), offer(chain, &[brief])], [1, 0]);
}

fn pay_a_file_twice(chain: &mut Chain) {
    let file = [1, 9999, 4].map(|amount| transfer("a1", "a2", amount));
    let [plain, first, again] = [None, Some("june"), Some("june")].map(|id| chain.enclose(id, &file));
    assert_eq!([offer(chain, &plain), offer(chain, &first[..2]), offer(chain, &again)], [3, 2, 1]);
    assert_stored(chain, "payment-id/");
}

fn overfill_the_smallest_block(chain: &mut Chain) {
    let (height, sequence) = (chain.state.height() + 6, chain.state.system().ballots.sequence);
    assert_eq!(chain.decide(Action::Capacity(CapacityChange { capacity: 4, height })), None);
    assert_eq!(chain.govern(chain.ready_for(sequence, 0..3)), 3);
    chain.idle_until(height);
    let calls = chain.enclose(Some("july"), &vec![transfer("a3", "a4", 1); MAX_ENVELOPE_CALLS]);
    assert!((18..100).contains(&offer(chain, &calls)));
}

#[test]
fn payments_that_run_once_and_a_full_block_are_pinned_under_protocol_6() {
    let chain = &mut Chain::on_protocol(6, &accounts(5, 0));
    pay_once_under_two_starts(chain);
    pay_a_file_twice(chain);
    overfill_the_smallest_block(chain);
    let carried = chain.state.carry_payment_ids(chain.state.tree()).unwrap().1.unwrap();
    assert_eq!(
        [pin(chain), carried.to_string()],
        [
            "cbfeac7e2bd5e5acb1fc44daa0965f183c9c58be56fc9416f3da5a0a5b9036c5",
            "0fee4c228270ba995d0787adb47778c4d12f6b3afacf1c7e6cab2ae71ab3048d"
        ]
    );
}

/// No pinned chain is long or large enough to meet these.
#[test]
fn the_limits_of_protocol_6_are_pinned() {
    assert_eq!((PAYMENT_ID_BLOCKS, PAYMENT_ID_MS, MAX_PAYMENT_LIFE_BLOCKS), (43_200, 259_200_000, 14_400));
    assert_eq!((MAX_ENVELOPE_CALLS, MAX_ENVELOPE_BYTES, MAX_BLOCK_CALLS), (1024, 256 << 10, 1 << 20));
}
