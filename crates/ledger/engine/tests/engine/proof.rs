//! A proof gives the node's own answer to a checker that has only the header, or gives none.

use serde_json::json;
use std::sync::Arc;
use stepwise_engine::{Runtimes, State, check_query, modules_of_proof};
use stepwise_fixtures::ledger::*;
use stepwise_types::Phase;

fn queries(account: &str) -> [String; 4] {
    let queries = [
        json!({"account": {"account": account}}),
        json!({"hold": {"account": account, "hold": 1}}),
        json!({"hold": {"account": account, "hold": 99_999}}),
        json!({"holds": {"account": account}}),
    ];
    queries.map(|query| query.to_string())
}

fn check(runtimes: &Runtimes, state: &State, query: &str, proof: &[u8]) -> Result<String, String> {
    check_query(runtimes, &Arc::new(state.genesis_document().clone()), state.header(), query, proof)
}

#[test]
fn presence_and_absence_are_proven_at_every_height_of_a_migration() {
    let mut chain = Chain::new(&accounts(300, 4));
    let (checker, mut phases) = (Runtimes::default(), Vec::new());
    while phases.last() != Some(&Phase::Finished) {
        phases.push(chain.phase());
        for query in ["a0", "a7", "a299", "nobody"].into_iter().flat_map(queries) {
            let (answer, proof) = chain.state.prove_query(&query).unwrap();
            assert_eq!(answer, chain.state.query(&query).unwrap());
            assert_eq!(check(&checker, &chain.state, &query, &proof).as_ref(), Ok(&answer));
            let (_, compact) = chain.state.prove_query_without_code(&query).unwrap();
            assert!(
                compact.len() < 20_000
                    && check(&Runtimes::default(), &chain.state, &query, &compact).is_err()
            );
            assert_eq!(check(&checker, &chain.state, &query, &compact), Ok(answer));
        }
        if chain.phase() == Phase::None {
            chain.prepare("marrow-v2");
        }
        chain.block(phases.len() as u32 / 2, &[transfer("a7", "a8", 1)]);
    }
    assert!(phases.iter().filter(|phase| **phase == Phase::Migrating).count() > 1, "{phases:?}");
}

#[test]
fn a_proof_of_anything_else_gives_no_answer() {
    let mut chain = Chain::new(&accounts(300, 4));
    chain.prepare("marrow-v2");
    chain.block(0, &[]);
    let ([query, ..], before) = (queries("a7"), chain.state.clone());
    let (answer, proof) = before.prove_query(&query).unwrap();
    assert_eq!(check(&Runtimes::default(), &before, &query, &proof), Ok(answer), "it holds both modules");

    // An account that the proof leaves out is not taken for an absent one.
    let others = (0..300).map(|index| queries(&format!("a{index}"))[0].clone());
    let answers = others.filter_map(|other| Some((check(&RUNTIMES, &before, &other, &proof).ok()?, other)));
    let shown = answers.inspect(|(answer, other)| assert_eq!(*answer, before.query(other).unwrap())).count();
    assert!((1..30).contains(&shown), "only the neighbours on its page are shown, not {shown}");

    for index in (0..proof.len()).step_by(proof.len() / 40).chain(0..100) {
        let mut lie = proof.clone();
        lie[index] ^= 1;
        let verdict = check(&RUNTIMES, &before, &query, &lie);
        // A checker that has compiled a module does not read it again.
        assert!(verdict.is_err() || verdict == check(&RUNTIMES, &before, &query, &proof), "byte {index}");
    }
    chain.block(0, &[transfer("a7", "a8", 1)]);
    assert!(check(&RUNTIMES, &chain.state, &query, &proof).is_err(), "it is of the block before");
}

#[test]
fn a_fold_is_proven_too_and_an_account_that_waits_for_it_has_no_proof() {
    let mut chain = Chain::on_v2(&accounts(30, 3000));
    chain.prepare("marrow-v3");
    let (checker, mut refused) = (Runtimes::default(), 0);
    while chain.state.system().layout < 3 || chain.phase() != Phase::Finished {
        chain.block(u32::from(refused > 0) * 20, &[]);
        for query in ["a0", "a7", "nobody"].into_iter().flat_map(queries) {
            let proven = chain.state.prove_query(&query).ok();
            let checked = proven.map(|(_, proof)| check(&checker, &chain.state, &query, &proof).unwrap());
            assert_eq!(checked, chain.state.query(&query).ok());
            refused += usize::from(checked.is_none());
        }
        assert!(refused > 0, "the large account waits at first");
    }
}

#[test]
fn a_proof_has_the_module_that_reads_the_old_owners_after_other_rules_have_replaced_it() {
    let mut chain = Chain::on_v2(&accounts(30, 4));
    for name in ["marrow-v2.1", "marrow-v3"] {
        chain.prepare(name);
        chain.block(0, &[]);
    }
    let ([query, ..], state) = (queries("a7"), &chain.state);
    assert_eq!((state.system().layout, chain.phase()), (3, Phase::Migrating));
    let (answer, proof) = state.prove_query(&query).unwrap();
    assert_eq!(check(&Runtimes::default(), state, &query, &proof).as_ref(), Ok(&answer));

    let (checker, (_, compact)) = (Runtimes::default(), state.prove_query_without_code(&query).unwrap());
    for hash in
        modules_of_proof(&Arc::new(state.genesis_document().clone()), state.header(), &compact).unwrap()
    {
        checker.compile(&state.code(&hash).unwrap().unwrap()).unwrap();
    }
    assert_eq!(check(&checker, state, &query, &compact), Ok(answer));
}
