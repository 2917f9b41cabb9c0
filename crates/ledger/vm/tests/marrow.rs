//! The shipped modules as Wasm. Their rules are tested natively, in `runtimes/`.

mod common;

use common::{Items, shipped};
use serde_json::{Value, json};
use std::{borrow::Cow, collections::BTreeSet, sync::LazyLock};
use stepwise_types::PublicKey;
use stepwise_types::limits::MAX_CALL_BYTES;
use stepwise_vm::{
    Abort, Failure, Holding, Instance, Ledger, Place, PlaceRef, Runtime, Signer, decode_holdings, gas,
};

static V1: LazyLock<Runtime> = LazyLock::new(|| compile("marrow-v1"));
static V2: LazyLock<Runtime> = LazyLock::new(|| compile("marrow-v2"));
const OWNER: PublicKey = PublicKey(*b"abcdefghijklmnopqrstuvwxyz012345");

fn compile(name: &str) -> Runtime {
    Runtime::compile(&shipped(name)).unwrap()
}

fn variant(name: &str) -> Instance {
    compile(&format!("faulty/marrow-v2-{name}")).instance().unwrap()
}

/// Accounts and holds in layout 1. The second of each is marked for the planted bugs.
fn old_ledger() -> Items {
    let (mut items, mut v1) = (Items::default(), V1.instance().unwrap());
    for row in [
        json!({"account": "a", "owner": OWNER, "balance": 300}),
        json!({"account": "a", "hold": 1, "amount": 5, "memo": "rent"}),
        json!({"account": "a", "hold": 258, "amount": 424242}),
        json!({"account": "b", "owner": OWNER, "balance": 424242}),
    ] {
        items.import(&mut v1, row["account"].as_str().unwrap(), &row.to_string()).unwrap();
    }
    items
}

fn holdings(instance: &mut Instance, layout: u16, place: &Place, body: &[u8]) -> Vec<Holding> {
    let mut out = Vec::new();
    instance
        .holdings(layout, place.entry.as_deref(), place.account.is_empty(), body, &mut out)
        .unwrap()
        .result
        .unwrap();
    decode_holdings(&out)
}

/// The items that convert with their holdings, and why each other one does not.
fn migrate(old: &Items, new: &mut Instance) -> (Items, Vec<String>) {
    let (mut converted, mut failures) = (Items::default(), Vec::new());
    for (place, body) in &old.0 {
        let mut out = Vec::new();
        match new.convert(place.entry.as_deref(), false, body, &mut out).unwrap().result {
            Err(failure) => failures.push(failure.to_string()),
            Ok(())
                if holdings(&mut V1.instance().unwrap(), 1, place, body) != holdings(new, 2, place, &out) =>
            {
                failures.push("holdings differ".into());
            }
            Ok(()) => drop(converted.0.insert(place.clone(), out)),
        }
    }
    (converted, failures)
}

fn call(instance: &mut Instance, items: &mut Items, signer: Signer, call: &str) -> Result<u64, Failure> {
    instance.prepare(call).unwrap().result?;
    let outcome = instance.execute(signer, call, items).unwrap();
    items.apply(outcome.result?);
    Ok(outcome.gas)
}

fn query(instance: &mut Instance, items: &mut Items, request: Value) -> Value {
    serde_json::from_str(&instance.query(&request.to_string(), items).unwrap().result.unwrap()).unwrap()
}

const TRANSFER: &str = r#"{"transfer":{"from":"a","to":"b","amount":"1"}}"#;

#[test]
fn both_layouts_are_pinned() {
    let bodies = |items: &Items| items.0.values().cloned().collect::<Vec<_>>();
    let old = old_ledger();
    assert_eq!(old.0.keys().nth(2), Some(&Place::entry("a", &[0, 0, 0, 0, 0, 0, 1, 2])));
    assert_eq!(
        bodies(&old)[..2],
        [[&OWNER.0[..], b"\xac\x02\xb7\xf2\x19"].concat(), b"\x05\x04\0\0\0rent".to_vec()]
    );

    let mut v2 = V2.instance().unwrap();
    let (mut new, _) = migrate(&old, &mut v2);
    let add = json!({"add_currency": {"currency": "USD", "decimals": 3, "issuer": OWNER}});
    call(&mut v2, &mut new, Signer::Operators, &add.to_string()).unwrap();
    call(&mut v2, &mut new, Signer::Member(OWNER), r#"{"issue":{"currency":"USD","to":"a","amount":"9"}}"#)
        .unwrap();
    assert_eq!(new.0.keys().nth(1), Some(&Place::entry("", b"USD")));
    let expected = [
        vec![],
        [b"\x03", &OWNER.0[..], b"\x09"].concat(),
        [b"\xb7\xf2\x19\xac\x02\x01\0\0\0USD\0\0\0\0\0\0\x09", &OWNER.0[..]].concat(),
        b"MRW\0\0\0\0\0\x04\0\0\0rent\x05".to_vec(),
    ];
    assert_eq!(bodies(&new)[..4], expected);

    let held =
        |asset: &str, bucket: &str, amount| Holding { asset: asset.into(), bucket: bucket.into(), amount };
    let all: Vec<_> =
        new.0.iter().take(4).flat_map(|(place, body)| holdings(&mut v2, 2, place, body)).collect();
    let expected = [
        held("MRW", "available", 300),
        held("MRW", "held", 424247),
        held("USD", "available", 9),
        held("MRW", "hold", 5),
    ];
    assert_eq!(all, expected);
    assert_eq!(v2.export("", None, b"").unwrap().result.unwrap(), "");
}

#[test]
fn prepare_names_what_a_transfer_reads() {
    let places = V1.instance().unwrap().prepare(TRANSFER).unwrap().result.unwrap();
    assert_eq!(Vec::from_iter(places.iter().map(Place::from)), [Place::header("a"), Place::header("b")]);
}

#[test]
fn any_text_survives_calls_answers_and_rows() {
    let controls: String = ('\0'..='\x7f').collect();
    let texts = [&controls, "\"\\/", "é\u{301}e\u{301}", "😀\u{10ffff}\u{ffff}\u{2028}", " a ", "\\u0041"];
    for runtime in [&V1, &V2] {
        let (mut instance, mut items) = (runtime.instance().unwrap(), Items::default());
        for text in texts {
            let escaped: String = text.encode_utf16().map(|unit| format!("\\u{unit:04X}")).collect();
            let open = format!(r#"{{"open":{{"account":"{escaped}"}}}}"#);
            call(&mut instance, &mut items, Signer::Member(OWNER), &open).unwrap();
            let row = json!({"account": text, "hold": "7", "amount": "0", "memo": text});
            call(&mut instance, &mut items, Signer::Member(OWNER), &json!({"place_hold": row}).to_string())
                .unwrap();
            assert_eq!(query(&mut instance, &mut items, json!({"hold": {"account": text, "hold": 7}})), row);
            let key = 7u64.to_be_bytes();
            let exported = instance.export(text, Some(&key), &items.0[&Place::entry(text, &key)]).unwrap();
            assert_eq!(serde_json::from_str::<Value>(&exported.result.unwrap()).unwrap(), row);
        }
    }
}

#[test]
fn the_costliest_legal_input_fits_gas_and_memory() {
    let id = "\u{1}".repeat(128);
    for runtime in [&V1, &V2] {
        let (mut instance, mut items) = (runtime.instance().unwrap(), Items::default());
        items
            .import(&mut instance, &id, &json!({"account": id, "owner": OWNER, "balance": 0}).to_string())
            .unwrap();
        // A page takes holds until it has 32 KiB of memos, so these sizes give the longest one.
        let sizes = [1; 97].into_iter().chain([16384 - 98, 16384, 16384]);
        for (hold, size) in sizes.enumerate() {
            let row = json!({"account": id, "hold": hold, "amount": "0", "memo": "\u{1}".repeat(size)});
            items.clone().import(&mut instance, &id, &row.to_string()).unwrap();
            let mut text = json!({"place_hold": row}).to_string();
            if size > 1 {
                text += &" ".repeat(MAX_CALL_BYTES - text.len());
            }
            let gas = call(&mut instance, &mut items, Signer::Member(OWNER), &text).unwrap();
            assert!(gas < gas::EXECUTE_LIMIT * 3 / 4, "{gas}");
        }
        let page = query(&mut instance, &mut items, json!({"holds": {"account": id}}));
        assert_eq!(page["holds"].as_array().unwrap().len(), 100);

        // Input past a limit is refused with that limit, and does not run out of gas.
        for filler in [" ", "\\n", "a\\n", "é", "é\\n"] {
            let memo = filler.repeat((MAX_CALL_BYTES - 100) / filler.len());
            let text =
                format!(r#"{{"place_hold":{{"account":"a","hold":"1","amount":"1","memo":"{memo}"}}}}"#);
            let refusal = Failure::Rejected("`memo`: a memo may have at most 16384 bytes".into());
            assert_eq!(instance.prepare(&text).unwrap().result, Err(refusal), "{filler}");
        }
        let spaces = format!("{TRANSFER}{}", " ".repeat(MAX_CALL_BYTES - TRANSFER.len()));
        assert!(instance.prepare(&spaces).unwrap().result.is_ok());
    }
}

#[test]
fn planted_bugs_fail_where_they_should() {
    let old = old_ledger();
    let (right, failures) = migrate(&old, &mut V2.instance().unwrap());
    assert_eq!((right.0.len(), failures.len()), (4, 0));
    for (name, count, reason) in [
        (
            "trap-one",
            2,
            "the runtime trapped: planted bug: cannot convert 424242 cents (marrow-faulty/src/lib.rs:",
        ),
        ("loop-one", 2, "the runtime ran out of gas"),
        ("lose-cent", 2, "holdings differ"),
        ("swap-buckets", 2, "holdings differ"),
        ("fail-all", 4, "planted bug: nothing converts"),
        ("slow", 0, ""),
        ("repair", 0, ""),
        ("trap-transfer", 0, ""),
    ] {
        let mut instance = variant(name);
        let (converted, failures) = migrate(&old, &mut instance);
        assert_eq!(failures.len(), count, "{name}");
        assert!(failures.iter().all(|failure| failure.starts_with(reason)), "{name}: {failures:?}");
        assert!(converted.0.iter().all(|(place, body)| right.0[place] == *body), "{name}");
        let transfer = call(&mut instance, &mut right.clone(), Signer::Member(OWNER), TRANSFER);
        assert_eq!(transfer.is_err(), name == "trap-transfer");
    }
    assert_eq!(migrate(&old, &mut compile("marrow-v2-padded").instance().unwrap()), (right.clone(), vec![]));
    let (unseen, failures) = migrate(&old, &mut variant("swap-owner"));
    assert!(failures.is_empty() && unseen != right);

    let mut repair = variant("repair");
    for (place, body) in &old.0 {
        assert_eq!(
            holdings(&mut repair, 1, place, body),
            holdings(&mut V1.instance().unwrap(), 1, place, body)
        );
    }
    let mut logic = variant("logic");
    assert_eq!((logic.runtime().manifest().layout, logic.runtime().manifest().converts_from), (2, None));
    let open = r#"{"open":{"account":"reserved-1"}}"#;
    assert!(call(&mut logic, &mut right.clone(), Signer::Member(OWNER), open).is_err());
    assert!(call(&mut repair, &mut right.clone(), Signer::Member(OWNER), open).is_ok());
}

fn transfer(amount: u64) -> Value {
    json!({"transfer": {"from": "b", "to": "a", "amount": amount}})
}

#[test]
fn a_call_that_changes_a_total_fails_unless_it_is_declared() {
    let mut v2 = V2.instance().unwrap();
    let (mut items, _) = migrate(&old_ledger(), &mut v2);
    let mut run = |instance: &mut Instance, signer, call: Value| {
        let ran = instance.execute_balanced(signer, &call.to_string(), &mut items).unwrap();
        ran.result.map(|writes| items.apply(writes)).map_err(|failure| failure.to_string())
    };
    let owner = Signer::Member(OWNER);
    let add = json!({"add_currency": {"currency": "EUR", "decimals": 2, "issuer": OWNER}});
    assert_eq!(run(&mut v2, Signer::Operators, add), Ok(()));
    for call in [
        transfer(4242),
        json!({"open": {"account": "c"}}),
        json!({"place_hold": {"account": "a", "hold": 9, "amount": 7}}),
        json!({"release_hold": {"account": "a", "hold": 1}}),
        json!({"issue": {"currency": "EUR", "to": "c", "amount": u128::MAX.to_string()}}),
    ] {
        assert_eq!(run(&mut v2, owner, call), Ok(()));
    }
    let mut mint = variant("mint");
    assert_eq!(run(&mut mint, owner, transfer(4241)), Ok(()));
    let refusal = "the call would create MRW, and does not declare it";
    assert_eq!(run(&mut mint, owner, transfer(4242)), Err(refusal.into()));
    assert_eq!(run(&mut variant("mint-declared"), owner, transfer(4242)), Ok(()));
}

/// Shows the module other items than the check, as if the module had miscounted.
struct Forged {
    for_module: Items,
    for_check: Items,
    read: BTreeSet<Place>,
}

impl Ledger for Forged {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        if self.read.insert(place.into()) { self.for_module.get(place) } else { self.for_check.get(place) }
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, bytes::Bytes)>, Abort> {
        self.for_module.next_entry(account, after)
    }
}

#[test]
fn the_first_module_is_checked_though_it_describes_no_buckets() {
    let mut v1 = V1.instance().unwrap();
    let mut richer = old_ledger();
    richer.0.remove(&Place::header("b"));
    richer
        .import(&mut v1, "b", &json!({"account": "b", "owner": OWNER, "balance": 500_000}).to_string())
        .unwrap();
    let mut ledger = Forged { for_module: richer, for_check: old_ledger(), read: BTreeSet::new() };
    let ran = v1.execute_balanced(Signer::Member(OWNER), &transfer(1).to_string(), &mut ledger).unwrap();
    assert_eq!(ran.result.unwrap_err().to_string(), "the call would create MRW, and does not declare it");
}

#[test]
fn a_module_that_describes_no_buckets_is_not_checked() {
    let mut released = compile("../released/marrow-v2").instance().unwrap();
    let (mut items, _) = migrate(&old_ledger(), &mut released);
    let call = json!({"place_hold": {"account": "a", "hold": 9, "amount": 7}}).to_string();
    let plain = released.execute(Signer::Member(OWNER), &call, &mut items).unwrap();
    assert!(plain.result.is_ok());
    assert_eq!(released.execute_balanced(Signer::Member(OWNER), &call, &mut items).unwrap(), plain);
}

#[test]
fn the_shipped_upgrades_are_checked_and_need_no_import_that_protocol_1_lacks() {
    for name in ["marrow-v2", "marrow-v2.1", "marrow-v3", "marrow-v2-padded"] {
        let manifest = stepwise_vm::check(&shipped(name)).unwrap();
        assert!(manifest.buckets.is_some() && !manifest.reads_block, "{name}");
    }
}

#[test]
fn a_batch_names_the_kinds_inside_it() {
    let batch = json!({"batch": {"transfers": [transfer(1)["transfer"]]}}).to_string();
    assert_eq!(compile("marrow-v2.1").instance().unwrap().kinds(&batch).unwrap(), ["batch", "transfer"]);
    let mut v1 = V1.instance().unwrap();
    assert_eq!(v1.kinds(r#" {"\u0074ransfer": {"open": 1}}"#).unwrap(), ["transfer"]);
    assert_eq!(v1.kinds(r#""tick""#).unwrap(), ["tick"]);
}

#[test]
fn the_host_finds_the_key_that_a_released_modules_row_gives_as_its_owner() {
    let released = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../runtimes/released");
    let files = [".", "0.6.0", "0.7.0"].into_iter().flat_map(|it| released.join(it).read_dir().unwrap());
    let is_marrow = |it: &std::fs::DirEntry| it.file_name().to_string_lossy().starts_with("marrow-v");
    let files = Vec::from_iter(files.map(Result::unwrap).filter(is_marrow));
    assert_eq!(files.len(), 14);
    for file in files {
        let runtime = Runtime::compile(&std::fs::read(file.path()).unwrap()).unwrap();
        let (mut module, mut header) = (runtime.instance().unwrap(), None::<Vec<u8>>);
        let account = json!({"account": "a", "owner": OWNER, "balance": u32::MAX});
        for row in [account, json!({"account": "a", "hold": 1, "amount": 5})] {
            let body = module.import(header.as_deref(), &row.to_string()).unwrap().result.unwrap().header;
            assert_eq!(runtime.owner_place().unwrap().key_in(&body), Some(&OWNER.0), "{file:?}");
            header = Some(body);
        }
    }
}
