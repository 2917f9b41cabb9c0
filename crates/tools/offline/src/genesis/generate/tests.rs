use super::*;
use crate::{
    fixture::open,
    traffic::{Call, Traffic, sample},
};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_engine::item::account_key;
use stepwise_state::Range;

fn generated(profile: Profile, accounts: u64, seed: u64) -> (tempfile::TempDir, Founded) {
    let out = tempfile::tempdir().unwrap();
    let founded = generate(Recipe { profile, accounts, seed }, out.path()).unwrap();
    (out, founded)
}

#[test]
fn the_seed_alone_decides_the_state() {
    let root = |profile, seed| generated(profile, 300, seed).1.ledger_root.to_string();
    assert_eq!(root(Profile::Standin, 7), "0d40e7b8607a3ea4208ecef76f8820687ba7d7efff61c43127293e85eee05e3c");
    assert_ne!(root(Profile::Standin, 8), root(Profile::Standin, 7));
}

#[test]
fn any_number_of_passes_gives_every_account_in_order() {
    let population =
        Population::new(Recipe { profile: Profile::Standin, accounts: 3000, seed: 1 }, Vec::new());
    let mut sorted: Vec<u64> = (0..3000).collect();
    sorted.sort_by_key(|index| population::key(*index));
    let expected: Vec<_> = sorted.into_iter().map(|index| population.account(index).order()).collect();
    for per_pass in [1, 450, 3000] {
        assert_eq!(Vec::from_iter(in_key_order(&population, 3000, per_pass).map(|it| it.order())), expected);
    }
}

#[test]
fn the_profiles_have_their_shape() {
    let (out, standin) = generated(Profile::Standin, 50_000, 1);
    assert!((47_500..52_500).contains(&standin.holds), "{standin}");
    assert!((130..190).contains(&(standin.bytes / standin.accounts)), "{standin}");
    let state = open(out.path());
    let giant = &sample(&state, 100, &|_| true).unwrap()[0];
    assert_eq!(state.tree().totals_under(Range::Entries, &account_key(&giant.id).0).unwrap().items, 5000);
    let keys = stepwise_client::keys::read(out.path()).unwrap();
    assert!(keys.iter().all(|key| state.genesis_document().members.contains(&key.public())));
    assert_eq!(keys.len() as u64, standin.members);

    let (_, marrow) = generated(Profile::Marrow, 10_000, 1);
    assert!((6750..8250).contains(&(marrow.bytes / marrow.accounts)), "{marrow}");
    assert_eq!(generated(Profile::Marrow, 1, 1).1.accounts, 1);
}

#[test]
fn an_hour_of_standard_traffic_overdraws_nobody_and_favours_the_giant() {
    let (out, _) = generated(Profile::Standin, 2000, 1);
    let mut traffic = Traffic::new(1, sample(&open(out.path()), 2000, &|_| true).unwrap());
    let mut balances: Vec<_> = traffic.accounts().iter().map(|account| account.balance).collect();
    let mut sent = vec![0; balances.len()];
    for _ in 0..3300 * 3600 {
        if let Call::Transfer { from, to, amount } = traffic.next_call() {
            balances[from] = balances[from].checked_sub(amount.into()).expect("an overdraft");
            balances[to] += u128::from(amount);
            sent[from] += 1;
        }
    }
    assert_eq!(sent.iter().max(), sent.first());
}

#[test]
fn accounts_outside_the_sample_get_the_same_traffic_as_inside() {
    let (out, _) = generated(Profile::Standin, 5000, 1);
    let state = open(out.path());
    let all = sample(&state, 5000, &|_| true).unwrap();
    let ranks: BTreeMap<_, _> = all.iter().map(|account| &account.id).zip(1u32..).collect();
    // The senders of 40,000 calls: how many there are, and their transfers by the digits of their rank.
    let senders = |sampled| {
        let mut traffic = Traffic::over(&state, 1, sampled, Box::new(|_| true)).unwrap().unwrap();
        let (mut distinct, mut by_digits) = (BTreeSet::new(), [0u32; 4]);
        for _ in 0..40_000 {
            if let Call::Transfer { from, .. } = traffic.next_call() {
                let rank = ranks[&traffic.accounts()[from].id];
                distinct.insert(rank);
                by_digits[rank.ilog10() as usize] += 1;
            }
        }
        [distinct.len() as u32].into_iter().chain(by_digits).collect::<Vec<_>>()
    };
    let (whole, part) = (senders(usize::MAX), senders(400));
    assert!(whole.iter().zip(&part).all(|(a, b)| a.abs_diff(*b) < a / 10), "{whole:?}, {part:?}");
}

#[test]
fn traffic_that_reads_holds_lazily_makes_the_same_calls() {
    let (out, _) = generated(Profile::Standin, 500, 1);
    let [eager, lazy] = [Traffic::over, Traffic::lazily_over].map(|over| {
        let mut traffic = over(&open(out.path()), 1, 400, Box::new(|_| true)).unwrap().unwrap();
        Vec::from_iter((0..5000).map(|_| traffic.next_call()))
    });
    assert!(eager == lazy && lazy.iter().any(|call| matches!(call, Call::ReleaseHold { .. })));
}

#[test]
fn a_folder_with_files_is_refused_and_left_alone() {
    let (out, founded) = generated(Profile::Standin, 10, 1);
    let again = generate(Recipe { profile: Profile::Standin, accounts: 20, seed: 1 }, out.path());
    assert!(again.unwrap_err().to_string().contains("is not empty"));
    assert_eq!(open(out.path()).tree().ledger_root(), founded.ledger_root);
}
