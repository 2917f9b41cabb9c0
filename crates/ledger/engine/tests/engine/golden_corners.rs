//! Pinned chains on the rarer paths of the released protocols, above all where a later one decides otherwise.
//! The source of 0.7.0 made the pins. A change here forks a chain.

use crate::{block_times, due};
use serde_json::json;
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    Outcome, Phase,
    governance::{Action, Ceiling, Message, Readiness},
};

/// Each header names its parent, so the last one pins them all.
pub fn pin(chain: &Chain) -> String {
    chain.state.header().hash().to_string()
}

fn migrate(chain: &mut Chain, modules: &[&str]) {
    for module in modules {
        chain.prepare(&format!("../released/{module}"));
        assert_eq!(chain.sweep(), Phase::Finished);
    }
}

/// A fold parks small and large accounts. A ceiling is set while its repair is pending, and another is then demanded.
pub fn repaired_fold(protocol: u32) -> Chain {
    let marked = |id: &str, holds: usize| (id.to_owned(), 9, [vec![1; holds], vec![424_242]].concat());
    let all = [accounts(600, 2000), vec![marked("small", 1), marked("large", 300)]].concat();
    let mut chain = Chain::on_protocol(protocol, &all);
    // From protocol 3 on, a module must describe its buckets.
    let (v2, release) = if protocol < 3 { ("marrow-v2", "") } else { ("0.7.0/marrow-v2", "-0.7.0") };
    migrate(&mut chain, &[v2]);
    chain.prepare(&format!("../released/faulty/marrow-v3-lose-cent{release}"));
    chain.block(0, &[transfer("a1", "large", 5)]);
    while chain.state.header().migration.parked == 0 {
        chain.block(1, &[transfer("a1", "a2", 5)]);
    }

    let repair = format!("../released/faulty/marrow-v3-repair{release}");
    let terms = chain.terms(&repair);
    assert_eq!(chain.decide(Action::Upgrade(terms)), None);
    assert_eq!(chain.govern([vec![Message::Upload(code(&repair))], chain.ready(0..3)].concat()), 4);
    assert_eq!(chain.decide(Action::Pace(Ceiling { steps: Some(1), items: None })), None);
    chain.idle_until(terms.height);
    chain.block(0, &[transfer("a1", "a0", 5)]);
    assert!(!chain.state.system().open_migration().unwrap().jobs.all().is_empty());
    chain.block(2, &[transfer("a1", "a0", 5), transfer("a1", "small", 5)]);
    assert_eq!(chain.sweep(), Phase::Finished);
    chain
}

#[test]
fn a_repair_in_a_fold_is_pinned_under_every_released_protocol() {
    assert_eq!(
        [1, 2, 3, 4].map(|protocol| pin(&repaired_fold(protocol))),
        [
            "5e443353eeca34be4272b3845545a10c72de604f5157089a601bc347622245c7",
            "5b241b2f8a3e6630db7bea237d9a3656ad708af5a8d5042cfbe602f3112ba7c2",
            "9d99a2afbdd21457b99741308fc522dd7b84ac525a714a92b22d5ed6c6e8d8fc",
            "1db4e2125e6ce39ce64e84f6dd1c0f03d657853f580dd8f506f5e32af26307ab"
        ]
    );
}

/// Members open accounts faster than the ceiling lets the sweep pass them.
pub fn outrun_sweep(protocol: u32) -> Chain {
    let mut chain = Chain::on_protocol(protocol, &accounts(40, 0));
    chain.prepare(if protocol < 3 { "../released/marrow-v2" } else { "../released/0.7.0/marrow-v2" });
    chain.block(0, &[]);
    assert_eq!(chain.decide(Action::Pace(Ceiling { steps: Some(1), items: Some(4) })), None);
    for block in 0..20 {
        chain.block(
            1,
            &Vec::from_iter((0..40).map(|at| json!({"open": {"account": format!("{block}.{at}")}}))),
        );
    }
    chain
}

#[test]
fn an_overdue_sweep_is_pinned_under_every_released_protocol() {
    assert_eq!(
        [1, 2, 3, 4].map(|protocol| pin(&outrun_sweep(protocol))),
        [
            "9ecaac7c000a42bc33848df9205b73f33b11232dcfd274162b6fbf81ad50398f",
            "26066c8602def4a785688f729a29a4294b9729e4c39f676d358ccaa4cbca41d0",
            "54ad0cbf59905c13d1b38ea2e325b2e4c7e7b37680f1aec87c35dedba0eb1eb2",
            "c61d0936984c6aa09b9868a46aefe4a8048b52b08b8c2687b9ebb04805bb7d6e"
        ]
    );
}

#[test]
fn objections_and_a_light_block_are_pinned_under_protocol_4() {
    const V2: &str = "../released/0.7.0/marrow-v2";
    let chain = &mut Chain::on_protocol(4, &accounts(200, 0));
    let terms = chain.terms(V2);
    assert_eq!(chain.decide(Action::Upgrade(terms)), None);
    assert_eq!(chain.govern([vec![Message::Upload(code(V2))], chain.ready(0..3)].concat()), 4);
    let sequence = chain.state.system().pending.as_ref().unwrap().sequence;
    let objection =
        Readiness::sign(chain.state.chain_id(), &validator(0), sequence, Some("objects: a payment".into()));
    assert_eq!(chain.govern(vec![Message::Readiness(objection)]), 1);
    chain.idle_until(terms.height);
    assert_eq!(chain.state.system().layout, 1);

    chain.prepare(V2);
    let height = block_times::schedule(chain, 600_000, 0, 3);
    chain.idle_until(height);
    assert_eq!(chain.decide(Action::BlockWeight(4 * chain.state.params().step_weight)), None);
    assert_eq!(chain.sweep(), Phase::Finished);
    chain.block(0, &[transfer("a1", "a2", 5)]);
    assert_eq!(pin(chain), "1b6f1ac8efd248c938021529ae3f6360b96e7b02c2dcb6fdadd920b7767e0db1");
}

/// The pin of a chain on which a release's `marrow-jobs` takes fees, merges accounts and changes a currency.
pub fn pin_of_jobs(protocol: u32, module: &str) -> String {
    let chain =
        &mut Chain::on_protocol(protocol, &[accounts(30, 40), vec![("treasury".into(), 0, vec![])]].concat());
    migrate(chain, &["0.7.0/marrow-v2", "0.7.0/marrow-v3", "0.7.0/marrow-v4"]);
    // The merge outweighs a hundred transfers.
    if chain.state.rules().weighs_honestly {
        assert_eq!(chain.decide(Action::BlockWeight(100_000_000)), None);
    }
    for currency in ["HRK", "EUR"] {
        let call =
            json!({"add_currency": {"currency": currency, "decimals": 2, "issuer": member().public()}});
        assert_eq!(chain.decide(Action::Call(call.to_string())), None);
    }
    let kuna = [
        json!({"issue": {"currency": "HRK", "to": "a1", "amount": 5000}}),
        json!({"place_hold": {"account": "a1", "hold": 1, "amount": 77, "currency": "HRK"}}),
    ];
    assert_eq!(chain.block(0, &kuna), vec![Outcome::Succeeded; 2]);
    migrate(chain, &[module]);
    assert_eq!(chain.block(0, &[json!({"merge": {"account": "a0", "into": "a2"}})]), [Outcome::Succeeded]);
    while !due::run(chain, 0, 20, &[transfer("a3", "a4", 1)]).is_empty() {}
    let supply = chain.state.query(r#"{"currency": {"currency": "EUR"}}"#).unwrap();
    assert!(chain.balance("a9") < 1000 && supply.contains("663"), "{supply}");
    pin(chain)
}

#[test]
fn fees_a_merge_and_a_change_of_currency_are_pinned_under_protocol_4() {
    assert_eq!(
        pin_of_jobs(4, "0.7.0/marrow-jobs"),
        "1ddc5254d8a1484d83d429396b994a0b446d6a4bffa1f44946683f0f878bfad7"
    );
}
