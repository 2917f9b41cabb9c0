//! Times the hot calls on one core: `cargo run --release -p stepwise-vm --example speed`.
//! Arguments replace the shipped v2 with other modules that convert from v1.

use bytes::Bytes;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;
use stepwise_types::PublicKey;
use stepwise_vm::{Abort, Instance, Ledger, NewEntries, PlaceRef, Record, Runtime, Signer, same_holdings};

const V1: &[u8] = include_bytes!("../../../../runtimes/dist/marrow-v1.wasm");
const V2: &[u8] = include_bytes!("../../../../runtimes/dist/marrow-v2.wasm");
const V3: &[u8] = include_bytes!("../../../../runtimes/dist/marrow-v3.wasm");
const FROM: &str = "DE02120300000000202051";
const TO: &str = "DE02500105170137075030";

struct Headers(BTreeMap<&'static str, Bytes>);

impl Ledger for Headers {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        Ok(self.0.get(place.account).map(|body| body[..].into()))
    }

    fn next_entry(&mut self, _: &str, _: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        Ok(None)
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut modules = std::env::args().skip(1).map(std::fs::read).collect::<Result<Vec<_>, _>>()?;
    if modules.is_empty() {
        modules.push(V2.to_vec());
    }
    let mut old = Runtime::compile(V1)?.instance()?;
    for code in modules {
        let start = Instant::now();
        let runtime = Runtime::compile(&code)?;
        println!("{}: {} bytes, compiled in {:.0?}", runtime.manifest().name, code.len(), start.elapsed());
        measure(&mut old, &mut runtime.instance()?)?;
    }
    measure_fold()
}

/// What a fold does for one hold, apart from summing its holdings.
fn measure_fold() -> Result<(), Box<dyn Error>> {
    let (mut old, mut new) = (Runtime::compile(V2)?.instance()?, Runtime::compile(V3)?.instance()?);
    let account = format!(r#"{{"account":"a","owner":"{}","balance":1234567}}"#, PublicKey([7; 32]));
    let header = old.import(None, &account)?.result?.header;
    let row = format!(r#"{{"account":"a","hold":7,"amount":4999,"memo":"{}"}}"#, "m".repeat(32));
    let (key, hold) = old.import(Some(&header), &row)?.result?.entry.ok_or("no entry")?;
    let (mut accumulator, mut entries, mut holdings) = (Vec::new(), NewEntries::default(), Vec::new());
    gas(new.fold_begin(false, &header, &mut accumulator));
    gas(new.fold_step(&mut accumulator, &key, &hold, &mut entries));
    println!("marrow-v3:");
    time("fold and audit a hold, memo of 32 B", || {
        entries.clear();
        holdings.clear();
        let total = gas(old.holdings(2, Some(&key), false, &hold, &mut holdings))
            + gas(new.fold_step(&mut accumulator, &key, &hold, &mut entries));
        entries.iter().fold(total, |total, (key, body)| {
            total + gas(new.holdings(3, Some(key), false, body, &mut holdings))
        })
    });
    Ok(())
}

fn measure(old: &mut Instance, new: &mut Instance) -> Result<(), Box<dyn Error>> {
    let owner = PublicKey([7; 32]);
    let account = format!(r#"{{"account":"{FROM}","owner":"{owner}","balance":1234567}}"#);
    let header = old.import(None, &account)?.result?.header;
    time("convert and audit an account", migration(old, new, None, &header));
    let records = [Record { entry: None, settings: false, id: &[], body: &header }; 100];
    let (mut made, mut scratch) = (Vec::new(), Vec::new());
    time("the same for 100 accounts in runs", || {
        made.clear();
        let gas: u64 =
            new.convert_run(records.into_iter()).map(|(gas, body)| (made.extend(body), gas).1).sum();
        let made = made.chunks(made.len() / records.len()).map(|body| Record { body, ..records[0] });
        let audits = old.holdings_run(records.into_iter()).zip(new.holdings_run(made));
        audits.fold(gas, |gas, (before, after)| {
            assert!(same_holdings(before.1, after.1, &mut scratch));
            gas + before.0 + after.0
        })
    });
    for memo_bytes in [32, 16 << 10] {
        let row =
            format!(r#"{{"account":"{FROM}","hold":7,"amount":4999,"memo":"{}"}}"#, "m".repeat(memo_bytes));
        let (key, hold) = old.import(Some(&header), &row)?.result?.entry.ok_or("no entry")?;
        time(&format!("the same for a hold, memo of {memo_bytes} B"), migration(old, new, Some(&key), &hold));
    }

    let header = Bytes::from(new.import(None, &account)?.result?.header);
    let mut ledger = Headers([FROM, TO].map(|id| (id, header.clone())).into());
    let transfer = format!(r#"{{"transfer":{{"from":"{FROM}","to":"{TO}","amount":"1250"}}}}"#);
    let query = format!(r#"{{"account":{{"account":"{FROM}"}}}}"#);
    time("prepare a transfer", || gas(new.prepare(&transfer)));
    time("execute a transfer", || {
        gas(new.execute_in_place(Signer::Member(owner), &transfer, &mut ledger, false))
    });
    time("the same, checking its totals", || {
        gas(new.execute_in_place(Signer::Member(owner), &transfer, &mut ledger, true))
    });
    time("query an account", || gas(new.query(&query, &mut ledger)));
    time("import an account", || gas(new.import(None, &account)));
    time("export an account", || gas(new.export(FROM, None, &header)));
    Ok(())
}

/// What the sweep does for one item.
fn migration(old: &mut Instance, new: &mut Instance, key: Option<&[u8]>, body: &[u8]) -> impl FnMut() -> u64 {
    let mut buffers = [Vec::new(), Vec::new(), Vec::new()];
    move || {
        buffers.iter_mut().for_each(Vec::clear);
        let [before, converted, after] = &mut buffers;
        let total = gas(old.holdings(1, key, false, body, before))
            + gas(new.convert(key, false, body, converted))
            + gas(new.holdings(2, key, false, converted, after));
        assert_eq!(before, after);
        total
    }
}

fn gas<T>(outcome: Result<stepwise_vm::Metered<T>, impl Error>) -> u64 {
    let metered = outcome.expect("the node is healthy");
    metered.result.expect("the call succeeds");
    metered.gas
}

/// Prints the best and the median of 201 short passes.
fn time(name: &str, mut call: impl FnMut() -> u64) {
    let gas = call();
    let calls = 5_000_000 / gas + 1;
    let mut passes = [0.0; 201].map(|_: f64| {
        let start = Instant::now();
        (0..calls).for_each(|_| assert_eq!(call(), gas));
        start.elapsed().as_nanos() as f64 / calls as f64
    });
    passes.sort_by(f64::total_cmp);
    let (best, median) = (passes[0], passes[100]);
    println!(
        "  {name:40} {best:8.0} ns best {median:8.0} ns median {gas:8} gas {:6.3} ns/gas",
        best / gas as f64
    );
}
