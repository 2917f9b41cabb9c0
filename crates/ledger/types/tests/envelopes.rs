//! Pins the forms of envelopes, and checks that a list of calls has only one.

use borsh::from_slice;
use std::sync::Arc;
use stepwise_types::{limits::*, *};

const CHAIN: Hash = Hash([1; 32]);

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn envelope(payment_id: Option<&str>, calls: &[&str]) -> Result<Arc<Envelope>, BadEnvelope> {
    Envelope::new(key(1).public(), Some(2), 258, Nonce([3; 16]), payment_id.map(String::from), calls)
}

fn plain(call: &str) -> Transaction {
    Transaction::sign(&CHAIN, &key(1), 258, Nonce([4; 16]), call.into())
}

#[test]
fn the_signed_bytes_and_the_ids_are_pinned() {
    let (two, member) = (envelope(Some("é"), &["{}", "[1]"]).unwrap(), key(1).public());
    let (life, nonce, rest) =
        ("00000000000000020000000000000102", Nonce([3; 16]), "02c3a9000000027b7d000000035b315d");
    let signed = two.signed_bytes(&CHAIN);
    assert_eq!(
        hex::encode(&signed),
        format!("{}{CHAIN}{member}{life}{nonce}{rest}", hex::encode("stepwise-tx-v3"))
    );
    assert_eq!((two.id(&CHAIN), two.id(&Hash([2; 32])) == two.id(&CHAIN)), (Hash::of(&signed), false));
    for (index, call) in (0u32..).zip(two.sign(&CHAIN, &key(2))) {
        assert_eq!(call.id(&CHAIN), Hash::of_parts(&[&two.id(&CHAIN).0, &index.to_be_bytes()]));
        assert_eq!(call.id_parts(&CHAIN, Hash::of_parts), call.id(&CHAIN));
        assert!(call.is_signed(&CHAIN) && call.identity(&CHAIN) != call.id(&CHAIN));
    }
    let one = envelope(None, &["{}"]).unwrap();
    assert_eq!(one.sign(&CHAIN, &key(1))[0].id(&CHAIN), Hash::of(&one.signed_bytes(&CHAIN)));
}

#[test]
fn an_envelope_keeps_to_its_limits() {
    let fits = "x".repeat(MAX_ENVELOPE_BYTES - envelope(None, &[""]).unwrap().signed_bytes(&CHAIN).len());
    let long_id = "x".repeat(MAX_PAYMENT_ID_BYTES + 1);
    assert!(
        envelope(None, &[&fits]).is_ok() && envelope(Some(&long_id[1..]), &[""; MAX_ENVELOPE_CALLS]).is_ok()
    );
    assert_eq!(envelope(Some("x"), &[&fits]), Err(BadEnvelope::TooLarge));
    assert_eq!(
        [0, MAX_ENVELOPE_CALLS + 1].map(|count| envelope(None, &vec![""; count]).err()),
        [Some(BadEnvelope::Count); 2]
    );
    assert_eq!(["", &long_id].map(|id| envelope(Some(id), &[""]).err()), [Some(BadEnvelope::PaymentId); 2]);
}

#[test]
fn a_list_has_each_signed_envelope_once_and_its_calls_in_any_order() {
    let sign = |seed| envelope(Some("a"), &["one", "two", "three"]).unwrap().sign(&CHAIN, &key(seed));
    let (first, copy, rekeyed) = (sign(1), sign(1), sign(2));
    let calls =
        vec![plain("p"), first[2].clone(), rekeyed[1].clone(), plain("q"), copy[0].clone(), plain("r")];
    let bytes = encode(&CallList(calls.clone()));
    assert_eq!(from_slice::<CallList>(&bytes).unwrap().0, calls);
    assert_eq!(bytes.windows(5).filter(|it| it == b"three").count(), 2);
    assert_eq!(
        Hash::of(&bytes).to_string(),
        "567161046c8d40d9f7b5f247155a9388e97c1ff61499f9745acd917a7ee6af97"
    );
    let plain = vec![plain("p"), plain("q")];
    assert_eq!(encode(&CallList(plain.clone())), encode(&plain));
    assert!(borsh::to_vec(&first[0]).is_err() && serde_json::to_string(&first[0]).is_err());
}

#[test]
fn no_other_form_of_a_list_is_read() {
    let calls =
        [&["a", "b"][..], &["c"]].map(|calls| envelope(None, calls).unwrap().sign(&CHAIN, &key(1))).concat();
    let changes: [fn(&mut Enveloped); 9] = [
        |_| (),
        |it| it.places[1].call = 0,
        |it| it.places[1].call = 2,
        |it| it.places[2].call = 2048,
        |it| it.places.reverse(),
        |it| _ = it.places.pop(),
        |it| it.places[0].skipped = 1,
        |it| it.envelopes[1] = it.envelopes[0].clone(),
        |it| it.envelopes[0].key = Some(key(1).public()),
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let (mut enveloped, mut bytes) = (Enveloped::of(&calls), Vec::new());
        change(&mut enveloped);
        enveloped.write(&mut bytes).unwrap();
        bytes.extend([0; 4]);
        assert_eq!(from_slice::<CallList>(&bytes).is_ok(), number == 0, "change {number}");
    }
    assert!(from_slice::<CallList>(&[[0xff; 4], [0; 4], [0; 4], [0; 4]].concat()).is_err());
}
