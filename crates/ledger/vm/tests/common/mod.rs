//! Small modules in text form, and a ledger in memory.

#![allow(dead_code, reason = "each test file uses a part")]

use bytes::Bytes;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Bound;
use stepwise_vm::{Abort, Failure, Instance, Ledger, Metered, Place, PlaceRef, Runtime, Signer, Writes};
use wasm_encoder::{CustomSection, Section};

pub const MANIFEST: stepwise_abi::Manifest = stepwise_abi::Manifest {
    name: "test",
    layout: 2,
    converts_from: Some(1),
    audits_previous: false,
    folds: false,
    is_located: false,
};

pub const IMPORTS: &str = r#"
    (import "stepwise" "get" (func $get (param i32 i32 i32 i32 i32) (result i32)))
    (import "stepwise" "next" (func $next (param i32 i32 i32 i32 i32) (result i32)))
    (import "stepwise" "put" (func $put (param i32 i32 i32 i32 i32 i32)))
    (import "stepwise" "delete" (func $delete (param i32 i32 i32 i32)))
    (import "stepwise" "panic" (func $panic (param i32 i32)))"#;

/// A module in which every entry point runs `body`.
pub fn text(declarations: &str, body: &str) -> String {
    let exports = ["prepare", "execute", "query", "convert", "holdings", "import", "export"]
        .map(|name| format!(r#"(export "{name}" (func $main))"#))
        .concat();
    format!(
        "(module {IMPORTS} (memory 4 4) {declarations} {exports}
            (func $main (param $input i32) (param $length i32) (result i64) {body}))"
    )
}

pub fn with_manifest(mut code: Vec<u8>, manifest: &[u8]) -> Vec<u8> {
    CustomSection { name: stepwise_abi::MANIFEST_SECTION.into(), data: manifest.into() }.append_to(&mut code);
    code
}

pub fn assemble(text: &str) -> Vec<u8> {
    with_manifest(wat::parse_str(text).unwrap(), &MANIFEST.encode())
}

pub fn instance(declarations: &str, body: &str) -> Instance {
    Runtime::compile(&assemble(&text(declarations, body))).unwrap().instance().unwrap()
}

/// An instruction that gives `length` bytes at `address` as the output.
pub fn reply(address: u32, length: usize) -> String {
    format!("(i64.const {})", stepwise_abi::Reply { rejected: false, address, length: length as u32 }.pack())
}

/// Runs `body` as a call with empty text, on `ledger`.
pub fn run(declarations: &str, body: &str, ledger: &mut Items) -> Metered<Writes> {
    let mut instance = instance(declarations, &format!("{body} (i64.const 0)"));
    instance.execute(Signer::Operators, "", ledger).unwrap()
}

pub fn trapped<T>(reason: &str) -> Result<T, Failure> {
    Err(Failure::Trapped(reason.to_owned()))
}

/// The bytes of a module in `runtimes/dist`.
pub fn shipped(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/../../../runtimes/dist/{name}.wasm", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Items(pub BTreeMap<Place, Vec<u8>>);

impl Items {
    pub fn apply(&mut self, writes: Writes) {
        for (place, body) in writes {
            match body {
                Some(body) => self.0.insert(place, body),
                None => self.0.remove(&place),
            };
        }
    }

    pub fn import(&mut self, instance: &mut Instance, account: &str, row: &str) -> Result<(), Failure> {
        let header = Place::header(account);
        let imported = instance.import(self.0.get(&header).map(Vec::as_slice), row).unwrap().result?;
        self.0.insert(header, imported.header);
        self.0.extend(imported.entry.map(|(key, body)| (Place::entry(account, &key), body)));
        Ok(())
    }
}

impl Ledger for Items {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        Ok(self.0.get(&place.into()).map(Cow::from))
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        let next = self.0.range((Bound::Excluded(Place::entry(account, after)), Bound::Unbounded)).next();
        let next = next.filter(|(place, _)| place.account == account);
        Ok(next.map(|(place, body)| (place.entry.clone().unwrap(), body.clone().into())))
    }
}

/// A result with a trap's reason in words, as [`trapped`] has it.
pub fn worded<T>(result: Result<T, Failure>) -> Result<T, Failure> {
    result.map_err(|failure| match failure {
        Failure::Trapped(reason) => Failure::Trapped(stepwise_types::reason::in_words(reason)),
        Failure::Rejected(reason) => Failure::Rejected(stepwise_types::reason::in_words(reason)),
        other => other,
    })
}
