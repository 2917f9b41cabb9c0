//! Protocol 5's pinned chains. A change here forks a chain.
//!
//! Its rule on nonces after a loss is no matter of the engine. `sim/tests/nodes/void.rs` tests that one.

use crate::{
    block_times,
    golden_4::{assert_stored, enact, use_every_feature},
    golden_corners::{outrun_sweep, pin, pin_of_jobs, repaired_fold},
};
use serde_json::json;
use stepwise_engine::item::{Item, account_key};
use stepwise_fixtures::ledger::*;
use stepwise_state::Range;
use stepwise_types::{
    Newcomer, Outcome, Phase, RosterChange, Validator,
    governance::{Action, Ceiling, Message, Mode, Readiness, Upgrade},
    limits::ROLL_CALL_BLOCKS,
};

fn refuse_an_account_that_would_return_to_another_owner(chain: &mut Chain) {
    enact(chain, "faulty/marrow-v2-mirrored", Mode::Provisional);
    assert!(matches!(chain.block(0, &[json!({"open": {"account": "new"}})])[..], [Outcome::Failed(_)]));
    enact(chain, "marrow-v1", Mode::Return);
    assert_eq!(chain.sweep(), Phase::Finished);
    assert_stored(chain, "past-code/");
}

/// All five validators confirm the change, and so many of them then object.
fn add_a_validator(chain: &mut Chain, objecting: u8) {
    let keys = Validator { identity: validator(4).public(), vote_key: vec![4], possession: vec![] };
    let add_validators = vec![Newcomer { validator: keys, address: "bank.example:7701".into() }];
    let (height, number) = (chain.state.height() + 40, chain.state.system().ballots.sequence);
    let change = RosterChange { height, add_validators, ..Default::default() };
    assert_eq!(chain.decide(Action::Roster(change)), None);
    assert_eq!(chain.govern(chain.ready_for(number, 0..5)), 5);
    chain.idle_until(height - 2 - ROLL_CALL_BLOCKS);

    for (count, obstacle) in [(5, None), (objecting, Some("objects: a newcomer is gone"))] {
        let chain_id = *chain.state.chain_id();
        let scope = if obstacle.is_some() { chain_id } else { Readiness::confirming(&chain_id) };
        let report = |index| Readiness::sign(&scope, &validator(index), number, obstacle.map(Into::into));
        assert_eq!(
            chain.govern((0..count).map(report).map(Message::Readiness).collect()),
            usize::from(count)
        );
    }
    chain.idle_until(height);
}

#[test]
fn protocol_5_is_pinned() {
    let chain = &mut Chain::on_protocol(5, &accounts(200, 20));
    refuse_an_account_that_would_return_to_another_owner(chain);
    add_a_validator(chain, 2);
    assert_eq!(chain.state.system().epoch.number, 0);
    let [_, proof] = use_every_feature(chain);
    add_a_validator(chain, 0);
    assert_eq!(chain.state.system().epoch.number, 1);
    assert_eq!(
        [pin(chain), proof],
        [
            "eb782ecfac1a87a7f2c435559e3fe439d5c9e88142ef480419d22c21b945c35e",
            "69717e6a3f517462053ccf97b3a5e47ca71b71296db90af53e176f9a7b33ddb5"
        ]
    );
}

/// New rules bring their own ceiling, although they repair nothing.
fn replace_the_ceiling(chain: &mut Chain) {
    const MODULE: &str = "../released/0.7.0/marrow-v2.1";
    let most = |items| Ceiling { items: Some(items), steps: None };
    assert_eq!(chain.decide(Action::Pace(most(100))), None);
    let terms = Upgrade { ceiling: most(50), ..chain.terms(MODULE) };
    assert_eq!(chain.decide(Action::Upgrade(terms)), None);
    assert_eq!(chain.govern([vec![Message::Upload(code(MODULE))], chain.ready(0..3)].concat()), 4);
    chain.idle_until(terms.height);
    assert_eq!(chain.state.system().open_migration().unwrap().ceiling, most(50));
}

fn refuse_a_weight_that_fits_only_this_migration(chain: &mut Chain) {
    let height = block_times::schedule(chain, 600_000, 0, 3);
    chain.idle_until(height);
    assert!(chain.decide(Action::BlockWeight(19_999_999)).is_some());
    assert_eq!(chain.decide(Action::BlockWeight(20_000_000)), None);
}

fn give_an_account_away(chain: &mut Chain) {
    enact(chain, "0.7.0/marrow-v2-correction", Mode::Final);
    let key = account_key("a9").0;
    let stored = chain.state.tree().get(Range::Headers, &key).unwrap().unwrap();
    let wrong = hex::encode(Item::parse(Range::Headers, &key, &stored).unwrap().body);
    let right = wrong.replace(&member().public().to_string(), &validator(9).public().to_string());
    let call = json!({"correct": {"records": [{"account": "a9", "wrong": wrong, "right": right}]}});
    assert_eq!(chain.decide(Action::Call(call.to_string())), None);
    ["former-owner/", "changed-accounts/"].into_iter().for_each(|prefix| assert_stored(chain, prefix));
}

#[test]
fn a_new_ceiling_a_light_block_and_a_change_of_owner_are_pinned_under_protocol_5() {
    let chain = &mut Chain::on_protocol(5, &accounts(300, 0));
    enact(chain, "0.7.0/marrow-v2", Mode::Final);
    replace_the_ceiling(chain);
    refuse_a_weight_that_fits_only_this_migration(chain);
    assert_eq!(chain.sweep(), Phase::Finished);
    give_an_account_away(chain);
    assert_eq!(pin(chain), "635a184e121b961ecf9cc792d8d27b8d65bc86984c4cac287f9793385e1a0447");
}

#[test]
fn a_repair_in_a_fold_an_overdue_sweep_and_jobs_are_pinned_under_protocol_5() {
    assert_eq!(
        [pin(&repaired_fold(5)), pin(&outrun_sweep(5)), pin_of_jobs(5, "0.8.0/marrow-jobs")],
        [
            "d1af2db3c034fd739fe91e54b08df942d2685285e28896634f152e6dcedc2977",
            "67033eb69ca35321798fa8fd8b7a17e2bf6496cf255042d6079c7c7fbe72ba42",
            "56580159ce69dcc9b9b0e493de73e98ad917f358cc6a623733807daea26309e8"
        ]
    );
}

#[test]
fn the_weight_of_comparing_an_entrys_rows_is_pinned_under_protocol_5() {
    let chain = &mut Chain::on_protocol(5, &accounts(5, 0));
    enact(chain, "0.7.0/marrow-v2", Mode::Provisional);
    assert_eq!(chain.block(0, &[place_hold("a1", 1, 5)]), [Outcome::Succeeded]);
    assert_eq!(pin(chain), "b0363845aa1b89971c720b17f7a3b62039d7d1c966ad0f206b17c78d62e4a95c");
}
