//! The compiled checks against the interpreter, on records that differ from a sound pair in one bit or byte.

use borsh::BorshSerialize;
use serde_json::{Value, json};
use stepwise_schema::{Description, Expectations, Item, Upgrade};
use stepwise_sdk::{Integer, Stored};

#[derive(BorshSerialize, Stored)]
enum Status<T> {
    Open,
    Closed { at: T },
}

#[derive(BorshSerialize, Stored)]
struct OldHeader {
    name: String,
    debt: i16,
    limit: Option<u32>,
    parts: Vec<(u8, Status<i8>)>,
    frozen: bool,
}

#[derive(BorshSerialize, Stored)]
struct NewHeader {
    debt: i64,
    name: String,
    limit: Integer,
    parts: Vec<(u16, Status<i32>)>,
    frozen: bool,
    tags: Vec<Option<(bool, [u8; 4])>>,
    total: u128,
}

#[derive(BorshSerialize, Stored)]
struct Entry<T> {
    amount: T,
    code: [u8; 3],
}

const STATED: &str = r#"
[conversion]
from_layout = 1
entry_key = 'if old.amount % 2 == 0 { old.code.trim() + key.skip(1) } else { old.amount.be_bytes(2) }'
dropped_entries = 'old.amount == 0 && !old_header.frozen'
added_entries = 'key.starts_with("~") && key[1] > 47 && entry.amount == old_entries.len()'
added_count = 'old_entries.count(|it, key| key.be_number() > 0 && it.amount >= 300).min(1)'

[conversion.values]
"header.limit" = 'if old.limit.is(Some) { old.limit.unwrap() * 3 / 2 } else { -old.debt }'
"header.parts[].0" = 'element.0 + id.len()'
"header.tags" = '[None, Some((old.name.is_empty() != old.frozen, id.pad(4)))]'

[invariants]
"header.total" = '''header.total == entries.sum(|it| it.amount.max(1))
  && header.parts.all(|part| entries.any(|it| it.amount > part.0) || part.1.is(Open))'''
"entry.amount" = 'entry.amount <= header.total - 1 && key != entry.code'
"#;

type Records = Vec<(Option<Vec<u8>>, Vec<u8>)>;

fn described<H: Stored, E: Stored>(layout: u16, stated: &str) -> Description {
    let [header, entry] = [H::shape(), E::shape()].map(|it| serde_json::from_str::<Value>(&it.0).unwrap());
    let schema = json!({"name": format!("v{layout}"), "layout": layout,
        "header": header, "entry": entry, "setting": entry, "calls": {}, "queries": {}});
    Description::new(serde_json::from_value(schema).unwrap(), Expectations::parse(stated).unwrap()).unwrap()
}

fn upgrade(stated: &str) -> Upgrade {
    Upgrade::between(
        &described::<OldHeader, Entry<u64>>(1, ""),
        &described::<NewHeader, Entry<Integer>>(2, stated),
    )
}

fn records<E: BorshSerialize>(header: impl BorshSerialize, entries: &[(&[u8], E)]) -> Records {
    let entries = entries.iter().map(|(key, it)| (Some(key.to_vec()), borsh::to_vec(it).unwrap()));
    [(None, borsh::to_vec(&header).unwrap())].into_iter().chain(entries).collect()
}

/// One entry is dropped, two change places, and one is added.
fn sound(limit: Option<u32>) -> [Records; 2] {
    let parts = vec![(1, Status::Open), (2, Status::Closed { at: -3 })];
    let old = OldHeader { name: "né".into(), debt: -7, limit, parts, frozen: false };
    let new = NewHeader {
        debt: -7,
        name: "né".into(),
        limit: Integer(limit.map_or(7, |it| it * 3 / 2).into()),
        parts: vec![(4, Status::Open), (5, Status::Closed { at: -3 })],
        frozen: false,
        tags: vec![None, Some((false, *b"ann\0"))],
        total: 312,
    };
    let (was, is) =
        (|amount| Entry { amount, code: *b"AB\0" }, |it| Entry { amount: Integer(it), code: *b"AB\0" });
    [
        records(old, &[(b"k1", was(0u64)), (b"k2", was(8)), (b"k3", was(301))]),
        records(new, &[(b"\x01\x2d", is(301)), (b"AB2", is(8)), (b"~0", is(3))]),
    ]
}

fn items(side: &Records) -> Vec<Item<'_>> {
    side.iter().map(|(key, body)| Item { key: key.as_deref(), body }).collect()
}

/// The compiled checks that do not vouch.
fn doubts(upgrade: &Upgrade, mut sides: [Records; 2]) -> usize {
    for side in &mut sides {
        side.sort();
        side.dedup_by(|one, other| one.0 == other.0);
    }
    let checked = upgrade.cross_check("ann", &items(&sides[0]), &items(&sides[1]));
    checked.unwrap_or_else(|problem| panic!("{problem} is overlooked in {sides:?}"))
}

fn damaged(bytes: &[u8]) -> Vec<Vec<u8>> {
    let splice = |at: usize, length: usize, new: &[u8]| [&bytes[..at], new, &bytes[at + length..]].concat();
    let at = |at: usize| {
        let flipped = (0..8).map(move |bit| splice(at, 1, &[bytes[at] ^ 1 << bit]));
        flipped.chain([splice(at, 1, &[]), splice(at + 1, 0, &[0]), splice(at, 0, &[0xff; 17])])
    };
    (0..bytes.len()).flat_map(at).collect()
}

#[test]
fn compiled_checks_vouch_for_a_sound_account_and_for_nothing_that_the_interpreter_refuses() {
    let upgrade = upgrade(STATED);
    let (mut cases, mut doubted) = (0, 0);
    for sound in [None, Some(10)].map(sound) {
        assert_eq!(doubts(&upgrade, sound.clone()), 0);
        for (side, index) in [0, 1].into_iter().flat_map(|side| (0..4).map(move |index| (side, index))) {
            let (key, body) = &sound[side][index];
            let keys = key.iter().flat_map(|key| damaged(key)).map(|key| Some((Some(key), body.clone())));
            let bodies = damaged(body).into_iter().map(|body| Some((key.clone(), body)));
            for record in keys.chain(bodies).chain([None]) {
                let mut sides = sound.clone();
                sides[side].splice(index..=index, record);
                (cases, doubted) = (cases + 1, doubted + usize::from(doubts(&upgrade, sides) > 0));
            }
        }
    }
    assert!(doubted > cases / 2 && doubted < cases, "{doubted} of {cases}");
}

#[test]
fn two_entries_cannot_share_a_successor() {
    let mut sides = sound(None);
    sides[0].push((Some(b"k4".to_vec()), sides[0][3].1.clone()));
    assert!(doubts(&upgrade(STATED), sides) > 0);
}

#[test]
fn what_is_not_compiled_is_still_checked() {
    for (count, problems) in [(1, 0), (2, 1)] {
        let filtered = format!("entries.filter(|it| it.amount > 300).len() == {count} && header.total ==");
        let (upgrade, sides) = (upgrade(&STATED.replace("header.total ==", &filtered)), sound(None));
        let mut found = Vec::new();
        upgrade.check_added_fields("ann", &items(&sides[1]), &mut |problem| found.push(problem));
        assert_eq!((found.len(), doubts(&upgrade, sides)), (problems, 1));
    }
}
