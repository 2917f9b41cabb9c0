//! The change of currency in `marrow-jobs`, against a model in which every amount is converted at the cut-off.

use crate::due::{run, upgraded};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use stepwise_fixtures::ledger::{Chain, accounts, member};
use stepwise_types::{Outcome, governance::Action};

const ACCOUNTS: usize = 6;

/// More than one scheduled call converts.
const HOLDS: u64 = 30;

/// An account's euros.
#[derive(Clone, Default)]
struct Account {
    available: u64,
    holds: BTreeMap<u64, u64>,
}

fn in_euros(kuna: u64) -> u64 {
    (kuna * 200_000 / 753_450).div_ceil(2)
}

/// A chain whose accounts have kuna, just before the cut-off.
fn with_kuna(random: &mut SmallRng) -> (Chain, Vec<Account>) {
    let (mut chain, mut model) = (upgraded(&accounts(ACCOUNTS, 0), &[]), vec![Account::default(); ACCOUNTS]);
    assert_eq!(chain.decide(Action::BlockWeight(50_000_000)), None);
    for currency in ["HRK", "EUR"] {
        let call =
            json!({"add_currency": {"currency": currency, "decimals": 2, "issuer": member().public()}});
        assert_eq!(chain.decide(Action::Call(call.to_string())), None);
    }
    chain.block(0, &[json!({"open": {"account": "treasury"}})]);
    for (index, account) in model.iter_mut().enumerate() {
        let (id, mut kuna) = (format!("a{index}"), random.random_range(3000..6000));
        let mut calls = vec![json!({"issue": {"currency": "HRK", "to": id, "amount": kuna}})];
        for hold in 0..HOLDS {
            let amount = random.random_range(0..100);
            calls.push(
                json!({"place_hold": {"account": id, "hold": hold, "amount": amount, "currency": "HRK"}}),
            );
            account.holds.insert(hold, in_euros(amount));
            kuna -= amount;
        }
        account.available = in_euros(kuna);
        assert_eq!(chain.block(0, &calls), vec![Outcome::Succeeded; calls.len()]);
    }
    chain.prepare("marrow-jobs");
    (chain, model)
}

/// Makes a call in the model, and gives it with whether it succeeds. Its amount is at the edge of the balance.
fn draw(model: &mut [Account], random: &mut SmallRng) -> (Value, bool) {
    let ([from, to], hold) =
        ([0; 2].map(|_| random.random_range(0..ACCOUNTS)), random.random_range(0..2 * HOLDS));
    let (id, account) = (format!("a{from}"), &mut model[from]);
    let amount = [account.available / 3, account.available, account.available + 1][random.random_range(0..3)];
    let is_covered = amount <= account.available;
    match random.random_range(0..3) {
        0 => {
            let paid = if is_covered { amount } else { 0 };
            account.available -= paid;
            model[to].available += paid;
            (
                json!({"transfer": {"from": id, "to": format!("a{to}"), "amount": amount, "currency": "EUR"}}),
                is_covered,
            )
        }
        1 => {
            let succeeds = is_covered && !account.holds.contains_key(&hold);
            if succeeds {
                account.available -= amount;
                account.holds.insert(hold, amount);
            }
            (
                json!({"place_hold": {"account": id, "hold": hold, "amount": amount, "currency": "EUR"}}),
                succeeds,
            )
        }
        _ => {
            let released = account.holds.remove(&hold);
            account.available += released.unwrap_or(0);
            (json!({"release_hold": {"account": id, "hold": hold, "currency": "EUR"}}), released.is_some())
        }
    }
}

#[test]
fn no_outcome_or_balance_depends_on_how_far_the_changeover_has_come() {
    for seed in 0..4 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (mut chain, mut model) = with_kuna(random);
        for after_ms in 0..40 {
            let (calls, expected): (Vec<_>, Vec<_>) = (0..=seed).map(|_| draw(&mut model, random)).unzip();
            run(&mut chain, after_ms, 0, &calls);
            let outcomes = chain.history.last().unwrap().1.iter().map(|it| it.outcome == Outcome::Succeeded);
            assert_eq!(Vec::from_iter(outcomes), expected, "seed {seed}: {calls:?}");
        }
        let ask = |query: Value| chain.state.query(&query.to_string()).unwrap().parse::<Value>().unwrap();
        let mut supply = 0;
        for (index, Account { available, holds }) in model.iter().enumerate() {
            let held: u64 = holds.values().sum();
            let euros =
                json!([{"currency": "EUR", "available": available.to_string(), "held": held.to_string()}]);
            assert_eq!(
                ask(json!({"account": {"account": format!("a{index}")}}))["currencies"],
                euros,
                "seed {seed}"
            );
            supply += available + held;
        }
        let supplies = ["HRK", "EUR"].map(|it| ask(json!({"currency": {"currency": it}}))["supply"].take());
        assert_eq!(supplies, [0, supply].map(|it| json!(it.to_string())), "seed {seed}");
    }
}
