//! What anybody may send to a node's witness.

use borsh::BorshDeserialize;
use stepwise_fixtures::ledger::validator;
use stepwise_signer::{Join, Mark, Past, Place};
use stepwise_types::{Hash, encode};
use stepwise_witness::{Desk, Memory};

const CHAIN: Hash = Hash([1; 32]);

/// How a reply begins that gives the mark, and one that has changed it.
const HOLDS: &[u8] = &[0, 0];
const SWAPPED: &[u8] = &[0, 1];

/// A validator's signed request. `swap` is the encoding of an optional change of its mark.
fn keep(challenge: Hash, swap: &[u8]) -> Vec<u8> {
    let claim = [&encode(&(0u8, CHAIN, validator(0).public(), challenge)), swap].concat();
    let signature = validator(0).sign(&[b"stepwise-witness-v1", &claim[..]].concat());
    [vec![0; 32], claim, encode(&signature)].concat()
}

pub fn requests() -> Vec<Vec<u8>> {
    let mut mark = Mark { past: Past::In(Place { voted: 5, ..Place::default() }), ..Mark::first() };
    for key in [0, 1].map(validator) {
        mark.joins.raise(key.public(), Join::sign(&CHAIN, &key, 7));
    }
    let swap = encode(&Some((Hash::default(), Some(mark))));
    vec![keep(Hash::default(), &swap), vec![1; 33], vec![2; 193], swap]
}

/// The input is a whole request, and then a change that a validator signs. Only the second may store a mark, and a
/// restarted witness gives that mark back.
pub fn request(input: &[u8]) {
    let machine = tempfile::tempdir_in("/dev/shm").unwrap();
    std::fs::write(machine.path().join("witness.key"), "01".repeat(32)).unwrap();
    let start =
        || Desk::new(machine.path(), Memory::at(machine.path()).unwrap(), None, |chain, _| chain == CHAIN);
    let read = |desk: &Desk| {
        let reply = desk.answer(&keep(Hash::default(), &[0])).unwrap();
        <(Option<Mark>, Hash)>::deserialize(&mut reply.strip_prefix(HOLDS).unwrap()).unwrap()
    };
    let desk = start();
    let _ = desk.answer(input);
    let (held, challenge) = read(&desk);
    assert_eq!(held, None, "a forged mark");
    if desk.answer(&keep(challenge, input)).is_ok_and(|reply| reply.starts_with(SWAPPED)) {
        let (_, sent) = borsh::from_slice::<Option<(Hash, Option<Mark>)>>(input).unwrap().unwrap();
        assert_eq!(read(&start()).0, sent);
    }
}
