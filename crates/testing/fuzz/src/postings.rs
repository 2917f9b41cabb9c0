//! A block's receipts and postings, and what a client writes in a checkpoint or a request for the feed or a statement.

use stepwise_fixtures::ledger::{Chain, accounts, place_hold, transfer};
use stepwise_statements::{Bookmark, Moment};
use stepwise_types::{
    Receipts,
    api::{Checkpoint, Cursor, references},
    encode, encoded_receipts_hash, receipts_hash,
};

pub fn blocks() -> Vec<Vec<u8>> {
    let mut chain = Chain::new(&accounts(3, 0));
    chain.block(0, &[transfer("a1", "a2", 5), transfer("a1", "a2", 5000), place_hold("a1", 7, 1)]);
    vec![encode(&chain.history[0].1)]
}

/// Receipts have one encoding and one hash, and any postings can be read against any text.
pub fn receipts(input: &[u8]) {
    let Ok(receipts) = borsh::from_slice::<Receipts>(input) else { return };
    assert_eq!((&*encode(&receipts), receipts_hash(&receipts)), (input, encoded_receipts_hash(input)));
    for call in receipts.postings.calls().flatten() {
        call.postings.iter(r#"{"transfer":{"amount":"5","from":"a1","to":"é2"}}"#).for_each(drop);
    }
}

pub fn parameters() -> Vec<Vec<u8>> {
    let hash = "ab".repeat(32);
    let (block, seal) = stepwise_fixtures::chain::CHAIN.block(1);
    let seen = Checkpoint::sealed(block.header.clone(), seal.clone().unwrap()).unwrap().to_string();
    let marks = [seen, format!("7.3.9_5-{hash}"), format!("7.3~ff-{hash}"), format!("1.9.4.2-{hash}")];
    let others = ["2027-01-31", "2027-01-31T17:00:00.5+01:00", r#"{"a":[{"reference":"x"}]}"#];
    marks.map(Vec::from).into_iter().chain(others.map(Vec::from)).collect()
}

/// Whatever parses is written in a form that means the same.
pub fn parameter(input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else { return };
    text.parse::<Cursor>().into_iter().for_each(|cursor| assert_eq!(cursor.to_string().parse(), Ok(cursor)));
    text.parse::<Bookmark>().into_iter().for_each(|mark| assert_eq!(mark.to_string().parse(), Ok(mark)));
    text.parse::<Checkpoint>().into_iter().for_each(|seen| assert_eq!(seen.to_string().parse(), Ok(seen)));
    drop((text.parse::<Moment>(), references(text)));
}
