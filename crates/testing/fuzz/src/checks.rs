//! The compiled checks of fields and invariants, against the interpreter.

use std::sync::LazyLock;
use stepwise_fixtures::ledger::{Chain, accounts, code};
use stepwise_inspect::{Description, Expectations, Item, Upgrade, describe};
use stepwise_state::Range;
use stepwise_types::encode;

/// One account's records.
pub type Records = Vec<(Option<Vec<u8>>, Vec<u8>)>;

/// The number of an upgrade, its declarations, and an account before and after it.
type Case = (u8, String, [Records; 2]);

const MODULES: [&str; 4] = ["marrow-v1", "marrow-v2", "marrow-v3", "marrow-v4"];

const DECLARED: [&str; 3] = [
    include_str!("../../../../runtimes/marrow-v2/upgrade.toml"),
    include_str!("../../../../runtimes/marrow-v3/upgrade.toml"),
    include_str!("../../../../runtimes/marrow-v4/upgrade.toml"),
];

static DESCRIBED: LazyLock<[Description; 4]> =
    LazyLock::new(|| MODULES.map(|name| describe(&code(name)).unwrap().unwrap()));

/// Those of a chain's only account.
pub fn records(chain: &Chain) -> Records {
    let read = |range| {
        chain.state.tree().items(range, &[]).map(Result::unwrap).map(move |(key, value)| {
            let item = stepwise_engine::item::Item::parse(range, &key, &value).unwrap();
            (item.entry.map(<[u8]>::to_vec), item.body.to_vec())
        })
    };
    read(Range::Headers).chain(read(Range::Entries)).collect()
}

pub fn cases() -> Vec<Vec<u8>> {
    let mut chain = Chain::new(&accounts(1, 3));
    let sound = |(number, declared): (u8, &str)| {
        let before = records(&chain);
        chain.prepare(MODULES[usize::from(number) + 1]);
        chain.sweep();
        let rules = declared.lines().take_while(|line| !line.contains("[examples"));
        let case = (number, Vec::from_iter(rules).join("\n"), [before, records(&chain)]);
        assert_eq!(doubts(case.clone()), Some(0), "a shipped upgrade is left to the interpreter");
        encode(&case)
    };
    (0..).zip(DECLARED).map(sound).collect()
}

/// No compiled check vouches for an account in which the interpreter finds a problem.
pub fn case(input: &[u8]) {
    if let Ok(case) = borsh::from_slice(input) {
        doubts(case);
    }
}

fn doubts((number, declared, mut sides): Case) -> Option<usize> {
    let [old, new] = DESCRIBED.get(number.into()..)?.first_chunk()?;
    let new = Description::new(new.schema.clone(), Expectations::parse(&declared).ok()?).ok()?;
    for side in &mut sides {
        side.sort();
        side.dedup_by(|one, other| one.0 == other.0);
    }
    let [was, is] = sides
        .each_ref()
        .map(|side| Vec::from_iter(side.iter().map(|(key, body)| Item { key: key.as_deref(), body })));
    Some(Upgrade::between(old, &new).cross_check("a0", &was, &is).expect("a compiled check overlooks it"))
}
