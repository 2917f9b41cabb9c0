//! Traps, endless code, and the rules that the host keeps whatever a module does.

mod common;
#[path = "common/large_frame.rs"]
mod large_frame;

use bytes::Bytes;
use common::{Items, instance, reply, run, trapped, worded};
use std::borrow::Cow;
use stepwise_vm::limits::*;
use stepwise_vm::{
    Abort, Failure, Holding, Ledger, Metered, Place, PlaceRef, Runtime, Signer, Stop, decode_holdings, gas,
};

/// The account `a` is at 0, and the sub-keys `1` to `5` are at 1 to 5. Byte 6 is not UTF-8.
const NAMES: &str = r#"(data (i32.const 0) "a12345\ff")"#;

fn call(function: &str, arguments: &[usize]) -> String {
    let arguments: String = arguments.iter().map(|value| format!(" (i32.const {value})")).collect();
    let call = format!("(call ${function}{arguments})");
    if matches!(function, "get" | "next") { format!("(drop {call})") } else { call }
}

fn account_with_entries(keys: &[u8]) -> Items {
    let entries = keys.iter().map(|&key| (Place::entry("a", &[key]), b"old".to_vec()));
    Items(entries.chain([(Place::header("a"), vec![]), (Place::entry("b", b"1"), vec![])]).collect())
}

fn escaped(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("\\{byte:02x}")).collect()
}

#[test]
fn every_trap_has_our_own_words() {
    let table = "(table 2 funcref) (elem (i32.const 0) $main)";
    for (body, reason) in [
        ("unreachable", "unreachable code was reached"),
        ("(drop (i32.div_u (i32.const 1) (i32.const 0)))", "invalid division"),
        ("(drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))", "invalid division"),
        ("(drop (i32.load (i32.const 262141)))", "memory access out of bounds"),
        ("(i32.store (i32.const 262141) (i32.const 0))", "memory access out of bounds"),
        ("(i32.store (i32.const -8) (i32.const 0))", "memory access out of bounds"),
        ("(i32.store offset=4294967295 (i32.const 100) (i32.const 0))", "memory access out of bounds"),
        ("(memory.fill (i32.const 262140) (i32.const 0) (i32.const 5))", "memory access out of bounds"),
        ("(call_indirect (i32.const 0))", "invalid indirect call"),
        ("(call_indirect (i32.const 1))", "invalid indirect call"),
        ("(call_indirect (i32.const 2))", "invalid indirect call"),
    ] {
        assert_eq!(worded(run(table, body, &mut Items::default()).result), trapped(reason), "{body}");
    }
}

#[test]
fn a_host_function_is_paid_once_however_it_is_reached() {
    let parameters = "(param i32 i32 i32 i32 i32) (result i32)";
    let own = "(call $get (local.get 0) (local.get 1) (local.get 2) (local.get 3) (local.get 4))";
    let table = format!("{NAMES} (table funcref (elem $get $own)) (func $own {parameters} {own})");
    for slot in [0, 1] {
        let [short, long] = [0, 1000].map(|length| {
            let arguments = [0, 1, 0, 0, 64, slot].map(|value| format!("(i32.const {value})")).concat();
            let mut ledger = Items([(Place::header("a"), vec![7; length])].into());
            run(&table, &format!("(drop (call_indirect {parameters} {arguments}))"), &mut ledger).gas
        });
        assert_eq!(long - short, 1000 * gas::READ_BYTE, "slot {slot}");
    }
}

#[test]
fn endless_code_uses_exactly_its_limit() {
    let put = call("put", &[0, 1, 0, 0, 0, MAX_BODY_BYTES]);
    for body in [
        "(loop (br 0))",
        "(loop (br_table 0 0 (local.get 0)))",
        "(loop (memory.fill (i32.const 0) (i32.const 0) (i32.const 262144)) (br 0))",
        "(memory.fill (i32.const 0) (i32.const 0) (i32.const -1))",
        &format!("(loop {put} (br 0))"),
    ] {
        let spent = Metered { gas: gas::EXECUTE_LIMIT, result: Err(Failure::OutOfGas) };
        assert_eq!(run(NAMES, body, &mut Items::default()), spent, "{body}");
    }
}

#[test]
fn our_counter_stops_recursion_before_the_native_stack_ends() {
    // The optimizer reuses each product after the call, so they all live in the native frame.
    let products: String = (0..2000)
        .map(|n| {
            format!(
                "(i64.store offset={} (i32.const 0) (i64.mul (local.get 0) (i64.const {})))",
                8 * n,
                1001 + 2 * n
            )
        })
        .collect();
    let wide = "i64 ".repeat(MAX_PARAMETERS);
    let pass: String = (0..MAX_PARAMETERS).rev().map(|index| format!("(local.get {index})")).collect();
    let stores: String = (0..500)
        .map(|n| format!("(i64.store offset={} (i32.wrap_i64 (local.get 0)) (local.get 0))", 256 * n))
        .collect();
    // The addresses and bounds of each copy are computed before the loop, and live across the call.
    let locals = "i32 ".repeat(50);
    let loads: String =
        (1..=50).map(|n| format!("(local.set {n} (i32.load offset={} (i32.const 0)))", 4 * n)).collect();
    let copies: String = (0..200)
        .map(|n| {
            format!(
                "(memory.copy (local.get {}) (local.get {}) (local.get {}))",
                1 + n % 10,
                11 + n % 10,
                21 + n / 10
            )
        })
        .collect();
    let cases = [
        format!("(func $f (param i64) (local {locals}) {loads} (loop (call $f (local.get 0)) {copies} (br_if 0 (local.get 1))))"),
        large_frame::function(),
        "(func $f (param i64) (call $f (local.get 0)))".to_owned(),
        "(table 1 funcref) (elem (i32.const 0) $f) (func $f (param i64) (call_indirect (param i64) (local.get 0) (i32.const 0)))".to_owned(),
        format!("(func $f (param i64) {products} (call $f (local.get 0)) {products})"),
        format!("(func $f (param i64) {stores} (block (call $f (local.get 0))) {stores})"),
        format!("(func $g (param {wide}) (call $g {pass}) (call $g {pass})) (func $f (param i64) (local {wide}) (call $g {pass}))"),
    ];
    let overflow_all = move || {
        for declarations in cases {
            let outcome = run(&declarations, "(call $f (i64.const 1))", &mut Items::default());
            assert_eq!(worded(outcome.result), trapped("the call stack is too deep"));
        }
    };
    std::thread::Builder::new().stack_size(THREAD_STACK_BYTES).spawn(overflow_all).unwrap().join().unwrap();
}

/// Notes how deep the thread's stack is at each read.
struct Depths(Vec<usize>);

impl Ledger for Depths {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        self.0.push(std::hint::black_box(&raw const place).addr());
        Ok(None)
    }

    fn next_entry(&mut self, _: &str, _: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        Ok(None)
    }
}

/// The frames are of each size for which the compiler writes another prologue.
#[test]
#[cfg(target_arch = "x86_64")]
fn the_bound_on_the_native_stack_is_just_above_what_a_recursion_takes() {
    let with_products = |count: usize| {
        let store = |n| {
            format!(
                "(i64.store offset={} (i32.const 8) (i64.mul (local.get 0) (i64.const {})))",
                8 * n,
                3 + 2 * n
            )
        };
        let products: String = (0..count).map(store).collect();
        // The padding ends the recursion before the limit on reads does.
        format!("(func $f (param i64) {} {products} (call $f (local.get 0)) {products})", "nop ".repeat(30))
    };
    let measure = |function: String| {
        let read = call("get", &[0, 1, 0, 0, 100_000]);
        let function = function.replace("(call $f ", &format!("{read} (call $f "));
        let main = format!("{read} (call $f (i64.const 1)) (i64.const 0)");
        let text = common::text(&format!("{NAMES} {function}"), &main);
        let (runtime, mut depths) = (Runtime::compile(&common::assemble(&text)).unwrap(), Depths(Vec::new()));
        let outcome = runtime.instance().unwrap().execute(Signer::Operators, "", &mut depths).unwrap();
        assert_eq!(worded(outcome.result), trapped("the call stack is too deep"));
        let frame = depths.0[0] - depths.0[1];
        let (taken, bound) = (frame * (depths.0.len() - 1), runtime.native_stack_bytes().unwrap() as usize);
        assert!(taken < bound && bound < taken + 2 * frame + (200 << 10), "it took {taken} of {bound}");
        frame
    };
    let thread = std::thread::Builder::new().stack_size(THREAD_STACK_BYTES);
    let functions = [with_products(4), large_frame::function(), with_products(4200)];
    let [small, _, large] = thread.spawn(move || functions.map(measure)).unwrap().join().unwrap();
    assert!(small < 128 && large > 32 << 10, "{small} and {large}");
}

#[test]
fn every_way_out_of_a_function_releases_its_frame() {
    for exit in ["", "return", "(br 0)", "(br_if 0 (i32.const 1))", "(block (br_table 1 (i32.const 0)))"] {
        let body = "(loop (call $leaf) (br_if 0 (i32.ne (i32.const 20000) (local.tee 1 (i32.add (local.get 1) (i32.const 1))))))";
        assert_eq!(
            run(&format!("(func $leaf {exit})"), body, &mut Items::default()).result,
            Ok(vec![]),
            "{exit}"
        );
    }
}

#[test]
fn messages_are_short_and_plain() {
    let text = format!(r#"(data (i32.const 0) "no\0a\1b\ff{}")"#, "é".repeat(200));
    let expected = format!("no  \u{fffd}{}", "é".repeat(96));
    assert_eq!(
        worded(run(&text, &call("panic", &[0, 400]), &mut Items::default()).result),
        trapped(&expected)
    );
    let rejection = run(&text, "(return (i64.const 0x8000_0190_0000_0000))", &mut Items::default());
    assert_eq!(rejection.result, Err(Failure::Rejected(expected)));
}

#[test]
fn host_functions_check_their_arguments() {
    let forever = |call: String| format!("(loop {call} (br 0))");
    for (body, reason) in [
        (call("get", &[0, 256, 0, 0, 0]), "an account id may have at most 255 bytes"),
        (call("get", &[0, u32::MAX as usize, 0, 1, 0]), "an account id may have at most 255 bytes"),
        (call("get", &[6, 1, 0, 0, 0]), "an account id must be UTF-8"),
        (call("next", &[0, 1, 0, 65, 0]), "a sub-key may have at most 64 bytes"),
        (call("get", &[262144, 1, 0, 0, 0]), "memory access out of bounds"),
        (call("get", &[0, 1, 1, 1, 262142]), "memory access out of bounds"),
        (call("put", &[0, 1, 0, 0, 262142, 3]), "memory access out of bounds"),
        (call("panic", &[1, u32::MAX as usize]), "memory access out of bounds"),
        (call("put", &[0, 1, 0, 0, 0, 65537]), "a body may have at most 65536 bytes"),
        (call("put", &[1, 1, 1, 1, 0, 0]), "an entry needs its account's header"),
        (call("delete", &[0, 1, 0, 0]), "a header cannot be deleted"),
        (forever(call("get", &[0, 1, 0, 0, 64])), "a call may make at most 1024 reads"),
        (forever(call("delete", &[0, 1, 1, 1])), "a call may make at most 256 writes"),
    ] {
        assert_eq!(
            worded(run(NAMES, &body, &mut account_with_entries(b"1")).result),
            trapped(reason),
            "{body}"
        );
    }
}

#[test]
fn only_a_call_writes_and_only_calls_and_queries_read() {
    let mut writer = instance(NAMES, &format!("{} (i64.const 0)", call("put", &[0, 1, 0, 0, 1, 2])));
    let written = writer.execute(Signer::Operators, "", &mut Items::default()).unwrap().result;
    assert_eq!(written, Ok(vec![(Place::header("a"), Some(b"12".to_vec()))]));
    assert_eq!(
        worded(writer.query("", &mut Items::default()).unwrap().result),
        trapped("a query cannot write")
    );

    let mut reader = instance(NAMES, &format!("{} (i64.const 0)", call("get", &[0, 1, 0, 0, 64])));
    assert!(reader.query("", &mut Items::default()).unwrap().result.is_ok());
    let converted = reader.convert(None, false, b"", &mut Vec::new()).unwrap().result;
    assert_eq!(worded(converted), trapped("this entry point cannot use the ledger"));
}

#[test]
fn a_conversion_cannot_read_the_block() {
    let import = r#"(module (import "stepwise" "block" (func $block (param i32)))"#;
    let text = common::text("", &format!("(call $block (i32.const 0)) {}", reply(0, 16)));
    let runtime =
        stepwise_vm::Runtime::compile(&common::assemble(&text.replacen("(module", import, 1))).unwrap();
    assert!(runtime.manifest().reads_block);
    let mut instance = runtime.instance().unwrap();
    assert_eq!(instance.query("", &mut Items::default()).unwrap().result, Ok("\0".repeat(16)));
    let converted = instance.convert(None, false, b"", &mut Vec::new()).unwrap().result;
    assert_eq!(worded(converted), trapped("this entry point cannot use the ledger"));
}

#[test]
fn a_listing_sees_the_calls_own_writes_and_deletions() {
    // Stored: 1, 2, 4. The call deletes 1, replaces 2 and adds 3 and 5, then copies five steps of a
    // listing, 5 bytes each, to the header.
    let mut body = call("delete", &[0, 1, 1, 1]);
    body.extend([2, 3, 5].map(|key| call("put", &[0, 1, key, 1, key - 2, 3])));
    body.extend((0..5).map(|step| call("next", &[0, 1, 96 + 5 * step, step.min(1), 100 + 5 * step])));
    body += &call("put", &[0, 1, 0, 0, 100, 25]);
    let writes = run(NAMES, &body, &mut account_with_entries(b"124")).result.unwrap();
    assert_eq!(writes[0].1.as_deref().unwrap(), b"\x012a12\x013123\x014old\x015345\0\0\0\0\0");
    assert_eq!(writes[1], (Place::entry("a", b"1"), None));
    assert_eq!(writes.len(), 5);
}

struct Broken {
    panics: bool,
}

impl Ledger for Broken {
    fn get(&mut self, _: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        assert!(!self.panics, "a bug in the ledger");
        Err(Abort)
    }

    fn next_entry(&mut self, _: &str, _: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        Err(Abort)
    }
}

#[test]
fn an_instance_is_fresh_after_its_ledger_aborts_or_panics() {
    let count_calls = "(i32.store8 (i32.const 0) (i32.add (i32.load8_u (i32.const 0)) (i32.const 1)))";
    let mut instance =
        instance(NAMES, &format!("{count_calls} {} {}", call("get", &[1, 1, 0, 0, 64]), reply(0, 1)));
    let first = instance.query("", &mut Items::default());
    assert_eq!(first.clone().unwrap().result.unwrap(), "b");

    assert_eq!(instance.execute(Signer::Operators, "", &mut Broken { panics: false }), Err(Stop::Aborted));
    assert_eq!(instance.query("", &mut Items::default()), first);
    let panicking = || instance.execute(Signer::Member(Default::default()), "", &mut Broken { panics: true });
    assert!(std::panic::catch_unwind(std::panic::AssertUnwindSafe(panicking)).is_err());
    assert!(instance.prepare("").unwrap().result.is_err(), "the ledger is no longer lent");
    assert_eq!(instance.query("", &mut Items::default()), first);
}

#[test]
fn outputs_are_checked() {
    let giving = |bytes: &[u8], length| {
        instance(&format!(r#"(data (i32.const 0) "{}")"#, escaped(bytes)), &reply(0, length))
    };
    let mut out = Vec::new();
    let too_long = giving(b"", MAX_BODY_BYTES + 1).convert(None, false, b"", &mut out).unwrap();
    assert_eq!((worded(too_long.result), out.len()), (trapped("a body may have at most 65536 bytes"), 0));
    assert_eq!(
        worded(giving(b"", 262145).prepare("").unwrap().result),
        trapped("memory access out of bounds")
    );
    assert_eq!(worded(giving(b"\x05ab", 3).prepare("").unwrap().result), trapped("malformed places"));
    assert_eq!(
        worded(giving(b"", 130).prepare("").unwrap().result),
        trapped("a call may name at most 64 places")
    );
    assert_eq!(
        worded(giving(b"\x09\0\0\0x", 5).import(None, "").unwrap().result),
        trapped("malformed import")
    );
    for row in [b"a\nb", b"a\xffb"] {
        let exported = giving(row, 3).export("a", None, b"").unwrap().result;
        assert_eq!(worded(exported), trapped("an answer or a row must be one line of UTF-8"));
    }
    let huge = giving(b"", 0).import(None, &" ".repeat(MAX_INPUT_BYTES)).unwrap().result;
    assert_eq!(worded(huge), Err(Failure::Rejected("an input may have at most 262144 bytes".into())));
    assert!(giving(b"", 0).holdings(1, None, false, b"", &mut out).is_err(), "it does not audit layout 1");
}

#[test]
fn equal_holdings_have_equal_bytes() {
    // The module echoes the body, which follows 4 bytes that describe the item.
    let mut echo = instance(
        "",
        "(i64.or (i64.extend_i32_u (i32.add (local.get $input) (i32.const 4)))
                 (i64.shl (i64.extend_i32_u (i32.sub (local.get $length) (i32.const 4))) (i64.const 32)))",
    );
    let mut canonical = |holdings: &[(&str, &str, u128)]| {
        let (mut body, mut out) = (Vec::new(), Vec::new());
        for &(asset, bucket, amount) in holdings {
            stepwise_abi::Holding { asset: asset.as_bytes(), bucket: bucket.as_bytes(), amount }
                .write(&mut body);
        }
        echo.holdings(2, None, false, &body, &mut out).unwrap().result.map(|()| out)
    };
    let plain = canonical(&[("A", "x", 5), ("B", "x", 1)]).unwrap();
    let holding = |asset: &str, amount| Holding { asset: asset.into(), bucket: "x".into(), amount };
    assert_eq!(decode_holdings(&plain), [holding("A", 5), holding("B", 1)]);
    assert_eq!(canonical(&[("B", "x", 1), ("A", "x", 5)]).unwrap(), plain);
    assert_eq!(canonical(&[("A", "x", 2), ("A", "x", 3), ("B", "x", 1)]).unwrap(), plain);
    assert_eq!(canonical(&[("A", "x", 5), ("B", "x", 1), ("C", "x", 0)]).unwrap(), plain);
    assert_ne!(canonical(&[("A", "y", 5), ("B", "x", 1)]).unwrap(), plain);
    assert_eq!(worded(canonical(&[("A", "x", u128::MAX), ("A", "x", 1)])), trapped("holdings pass 2^128-1"));
    assert_eq!(worded(canonical(&[("", "x", 1)])), trapped("malformed holdings"));
    assert_eq!(worded(canonical(&[("A", "x", 1); 257])), trapped("an item may report at most 256 holdings"));
}

#[test]
fn the_failing_module_of_the_outside_tests_is_current() {
    use stepwise_abi::{Manifest, RATE_SECTION, REGISTERS_SECTION, Rate, Register};
    check_outside_module(Manifest { name: "failing", converts_from: None, ..common::MANIFEST }, &[]);
    let sums = [Register::sum(1, "unneeded", 0), Register::sum(2, "needed", 0)].map(Register::starts_empty);
    let (registers, rate) =
        (Register::encode(&sums, &sums[1..]), Rate::encode(Some(Rate::new("HRK", "EUR", "7"))));
    let manifest = Manifest {
        name: "failing_layout",
        layout: 3,
        converts_from: Some(2),
        is_located: true,
        ..common::MANIFEST
    };
    check_outside_module(manifest, &[(REGISTERS_SECTION, &registers), (RATE_SECTION, &rate)]);
}

fn check_outside_module(manifest: stepwise_abi::Manifest, sections: &[(&str, &[u8])]) {
    use stepwise_abi::{BUCKETS_SECTION, Bucket};
    use wasm_encoder::{CustomSection, Section};
    let path = std::path::Path::new(env!("CARGO_MANIFEST_DIR"))
        .join(format!("../../../tests/{}.wasm", manifest.name));
    let mut code =
        common::with_manifest(wat::parse_file(path.with_extension("wat")).unwrap(), &manifest.encode());
    for &(name, data) in sections {
        CustomSection { name: name.into(), data: data.into() }.append_to(&mut code);
    }
    let buckets = Bucket::encode(&[Bucket::sum("held"), Bucket::detail("hold")]);
    CustomSection { name: BUCKETS_SECTION.into(), data: buckets[..].into() }.append_to(&mut code);
    stepwise_vm::check(&code).unwrap();
    if std::env::var_os("UPDATE_MODULE").is_some() {
        std::fs::write(&path, &code).unwrap();
    }
    assert!(std::fs::read(path).unwrap() == code, "tests/failing.wat says how to update it");
}
