//! What says who the validators are, and how a stopped chain goes on. Each seed has a real sealed header.

use crate::decode;
use serde_json::{json, to_vec};
use std::sync::LazyLock;
use stepwise_chain::{Epochs, Handover};
use stepwise_consensus::{Ending, Recovery, RecoveryFile, SignedRecovery, Testimony};
use stepwise_fixtures::{
    chain::{CHAIN, operators, validators},
    epochs::{GENESIS, after_changes, recovery as signed_recovery},
};
use stepwise_state::Proof;
use stepwise_types::{Hash, Height, encode};

/// What a client knows at first, and the chain's true handover and recovery, in that order.
static KNOWN: LazyLock<(Epochs, Handover, SignedRecovery)> = LazyLock::new(|| {
    let (_, data) = after_changes(1);
    let handover = data.epochs().latest().handover.clone().unwrap();
    (Epochs::new(&GENESIS).unwrap(), handover, signed_recovery(&data, &[CHAIN.header(1)]))
});

pub fn handovers() -> Vec<Vec<u8>> {
    let (_, handover, signed) = &*KNOWN;
    vec![encode(handover), encode(&(handover, Handover::Recovery(signed.clone()))), vec![0, 1, 1, 7, 7]]
}

/// Handovers as a proof or a peer gives them. Only the true ones are taken.
pub fn handover(input: &[u8]) {
    let (first, real, signed) = &*KNOWN;
    let Handover::Epoch { number, last, ledger, .. } = real.clone() else { unreachable!() };
    if let Ok(learnt) = first.extended_by_encoded(input) {
        let truth = first.extended([real]).unwrap();
        assert!([first, &truth].iter().any(|it| it.latest().epoch == learnt.latest().epoch));
        assert!(learnt.handovers().filter_map(Handover::recovery).all(|it| it.recovery == signed.recovery));
    }
    // No mutation finds a hash, so the input also serves as a page, under the root that it has.
    let proof: Proof = decode(&encode(&vec![(0u8, input)])).unwrap();
    let root = Hash::of_parts(&[&[0], input]);
    drop(proof.clone().open([root; _]));
    let forged = Handover::Epoch { number, last, proof, ledger: [root, ledger[1]] };
    assert!(first.extended([&forged]).is_err());
}

pub fn recoveries() -> Vec<Vec<u8>> {
    let recovery = &KNOWN.2.recovery;
    let last = stepwise_types::Header { height: Height::MAX, ..recovery.last.clone() };
    let file = Ending::of(&testified()).unwrap().draft().unwrap();
    vec![encode(recovery), encode(&Recovery { last, ..recovery.clone() }), to_vec(&file).unwrap()]
}

/// A recovery's file, and any terms that operators could be led to sign.
pub fn recovery(input: &[u8]) {
    static CHANGED: LazyLock<Epochs> = LazyLock::new(|| KNOWN.0.extended([&KNOWN.1]).unwrap());
    if let Ok(RecoveryFile { signed, basis, .. }) = serde_json::from_slice(input) {
        basis.iter().for_each(|basis| drop(testified()[0].weigh(&signed.recovery, basis)));
        assert!(
            CHANGED.extended([&Handover::Recovery(signed)]).ok().is_none_or(|it| it.term() == CHANGED.term())
        );
    }
    let Some(recovery) = decode(input) else { return };
    let mut signed = SignedRecovery { recovery, approvals: Vec::new() };
    operators().iter().for_each(|key| signed.approve(key));
    let Ok(recovered) = CHANGED.extended([&Handover::Recovery(signed)]) else { return };
    let Handover::Epoch { last, .. } = &KNOWN.1 else { unreachable!() };
    recovered.verify(&last.header, &last.seal);
    assert_eq!(recovered.after(Height::MAX).epoch, CHANGED.latest().epoch);
}

fn testified() -> Vec<Testimony> {
    let testimony = |identity| Testimony {
        chain_id: CHAIN.genesis.chain_id(),
        identity: Some(identity),
        validators: 4,
        operators: CHAIN.genesis.operators.clone(),
        last: Some(CHAIN.header(1).clone()),
        is_stopped: true,
        known_height: 1,
        is_intact: true,
        join: Some(0),
        view: 2,
        final_view: 1,
        held_view: 2,
        blocks: vec![CHAIN.block(2).0.clone().into()],
        ..Testimony::default()
    };
    validators().iter().map(|keys| testimony(keys.identity.public())).collect()
}

pub fn testimonies() -> Vec<Vec<u8>> {
    let true_one = serde_json::to_value(&testified()[0]).unwrap();
    // Random changes seldom set a whole number to its maximum.
    let numbers =
        ["/epoch", "/recoveries", "/validators", "/last/height", "/known_height", "/view", "/held_view"];
    let extremes =
        numbers.into_iter().flat_map(|at| [u8::MAX.into(), u32::MAX.into(), u64::MAX].map(|it| (at, it)));
    let extreme = |(pointer, number)| {
        let mut changed = true_one.clone();
        *changed.pointer_mut(pointer).unwrap() = json!(number);
        changed
    };
    extremes.map(extreme).chain([true_one.clone()]).map(|it| to_vec(&it).unwrap()).collect()
}

/// One node's word beside three true ones, and alone. No draft from the four ends below what the three hold.
pub fn testimony(input: &[u8]) {
    static HONEST: LazyLock<Vec<Testimony>> = LazyLock::new(|| testified().split_off(1));
    let Ok(lie) = serde_json::from_slice::<Testimony>(input) else { return };
    drop(Ending::of(std::slice::from_ref(&lie)).and_then(|ending| ending.draft()));
    let all = [&HONEST[..], &[lie]].concat();
    let Ok(RecoveryFile { signed, basis, .. }) = Ending::of(&all).and_then(|ending| ending.draft()) else {
        return;
    };
    assert!(signed.recovery.last.height >= 1);
    all.iter().for_each(|it| drop(it.weigh(&signed.recovery, basis.as_ref().unwrap())));
}
