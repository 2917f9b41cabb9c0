//! What a validator's trial reads: a module's schema, the records that it compares, and its own stored log.

use crate::checks::{Records, records};
use std::sync::LazyLock;
use stepwise_fixtures::ledger::{Chain, accounts, code};
use stepwise_inspect::{Description, Expectations, Item, Upgrade, describe};
use stepwise_trial::Log;
use stepwise_types::{encode, governance::Action};

/// An account before and after the fold, and a log.
static SAMPLE: LazyLock<([Records; 2], Log)> = LazyLock::new(|| {
    let mut chain = Chain::on_v2(&accounts(1, 2));
    let before = records(&chain);
    chain.prepare("marrow-v3");
    chain.sweep();
    chain.decide(Action::Upgrade(chain.terms("marrow-v3-correction")));
    ([before, records(&chain)], Log::new(chain.state.system().pending.as_ref().unwrap()))
});

static DESCRIBED: LazyLock<[Description; 2]> =
    LazyLock::new(|| ["marrow-v2", "marrow-v3"].map(|name| describe(&code(name)).unwrap().unwrap()));

pub fn inputs() -> Vec<Vec<u8>> {
    let mut description = serde_json::json!(DESCRIBED[1]);
    description["expectations"]["examples"] = serde_json::json!({});
    vec![description.to_string().into_bytes(), encode(&SAMPLE.0), SAMPLE.1.encode()]
}

/// The input is a schema, two forms of an account, or a log. None makes the comparison panic.
pub fn input(input: &[u8]) {
    assert!(Log::decode(input).is_none_or(|log| log == SAMPLE.1));
    let new = Description::from_json(input).unwrap_or_else(|_| DESCRIBED[1].clone());
    let sides: [Records; 2] = borsh::from_slice(input).unwrap_or_else(|_| SAMPLE.0.clone());
    let [was, is] = sides
        .each_ref()
        .map(|side| Vec::from_iter(side.iter().map(|(key, body)| Item { key: key.as_deref(), body })));
    let upgrade = Upgrade::between(&DESCRIBED[0], &new);
    upgrade.compare("a0", &was, &is, &mut drop);
    upgrade.check_added_fields("a0", &is, &mut drop);
    new.diverging("a0", &was, &is);
}

pub fn expectation_files() -> Vec<Vec<u8>> {
    let shipped = include_str!("../../../../runtimes/marrow-v3/upgrade.toml");
    let deepest = [("(", ")"), ("!", ""), ("{", "}"), ("[", "]"), ("||", ""), ("1+", ""), ("&", "")].map(
        |(open, close)| {
            let depth = 999 / (open.len() + close.len());
            format!("[invariants]\n\"header.owner\" = '{}1{}'", open.repeat(depth), close.repeat(depth))
        },
    );
    deepest.into_iter().chain([shipped.to_owned()]).map(String::into_bytes).collect()
}

/// An author's `upgrade.toml`, with its expressions, on the way into a module and from there into a trial.
pub fn expectations(input: &[u8]) {
    let Ok(Ok(expectations)) = str::from_utf8(input).map(Expectations::parse) else { return };
    let description = serde_json::json!({"schema": DESCRIBED[1].schema, "expectations": expectations});
    self::input(description.to_string().as_bytes());
}
