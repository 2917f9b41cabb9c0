//! Which modules are refused, and that every other one compiles.

mod common;

use common::{MANIFEST, assemble, shipped, text, with_manifest};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stepwise_vm::limits::*;
use stepwise_vm::{CompileError, Manifest, Runtime, Signer, check};

const NOTHING: &str = "(i64.const 0)";

#[track_caller]
fn assert_refused(code: &[u8], reason: &str) {
    let refusal = check(code).expect_err(reason);
    assert!(refusal.to_string().contains(reason), "expected `{reason}`, got `{refusal}`");
    assert!(matches!(Runtime::compile(code), Err(CompileError::Refused(same)) if same == refusal));
}

fn declaring(declarations: &str) -> Vec<u8> {
    assemble(&text(declarations, NOTHING))
}

fn edited(from: &str, to: &str) -> Vec<u8> {
    assemble(&text("", NOTHING).replace(from, to))
}

#[test]
fn the_manifest_is_read() {
    let expected = Manifest {
        name: "test".into(),
        layout: 2,
        converts_from: Some(1),
        audits_previous: false,
        folds: false,
        buckets: None,
        names_kinds: false,
        reads_block: false,
        rate: None,
        is_located: false,
        reads_registers: false,
        registers: Vec::new(),
        reverts: false,
        ownership: Default::default(),
    };
    assert_eq!(check(&declaring("")), Ok(expected));
}

#[test]
fn bad_manifests_are_refused() {
    let bare = || wat::parse_str(text("", NOTHING)).unwrap();
    let with = |manifest: stepwise_abi::Manifest| with_manifest(bare(), &manifest.encode());
    assert_refused(&bare(), "no manifest");
    assert_refused(&with_manifest(declaring(""), &MANIFEST.encode()), "two manifests");
    assert_refused(&with_manifest(bare(), &MANIFEST.encode()[..20]), "malformed");
    for (index, byte) in [(0, 2), (1, 0x81), (6, b' '), (6, 0), (30, b'x')] {
        let mut manifest = MANIFEST.encode();
        manifest[index] = byte;
        assert_refused(&with_manifest(bare(), &manifest), "malformed");
    }
    assert_refused(&with(stepwise_abi::Manifest { converts_from: Some(2), ..MANIFEST }), "lower layout");
    let audits_nothing = stepwise_abi::Manifest { converts_from: None, audits_previous: true, ..MANIFEST };
    assert_refused(&with(audits_nothing), "no previous layout");
}

#[test]
fn features_that_could_differ_between_nodes_or_escape_the_reset_are_refused() {
    for declarations in [
        "(func (drop (f32.const 1)))",
        "(func (local f64))",
        "(func (drop (v128.const i64x2 0 0)))",
        "(func (drop (i32.atomic.load (i32.const 0))))",
        "(func (result i32 i32) (i32.const 0) (i32.const 0))",
        "(func $f (return_call $f))",
        "(memory 1 1)",
        "(table 1 funcref) (table 1 funcref)",
        "(table 1 funcref) (func (table.set (i32.const 0) (ref.null func)))",
        "(table 1 funcref) (func (table.copy (i32.const 0) (i32.const 0) (i32.const 0)))",
        "(data $d (i32.const 0) \"x\") (func (data.drop $d))",
        "(data $d (i32.const 0) \"x\") (func (memory.init $d (i32.const 0) (i32.const 0) (i32.const 0)))",
        "(global i32 (i32.add (i32.const 1) (i32.const 1)))",
        "(tag)",
        // The counters and the card memory get exactly these indices.
        "(func (global.set 0 (i64.const 0)))",
        "(func (i32.store 1 (i32.const 0) (i32.const 0)))",
    ] {
        assert_refused(&declaring(declarations), "not valid integer-only");
    }
    assert_refused(&edited("(memory 4 4)", "(memory i64 4 4)"), "not valid integer-only");
    assert_refused(&edited("(memory 4 4)", "(memory 4 4 shared)"), "not valid integer-only");
    assert_refused(&declaring("(func (drop (memory.grow (i32.const 0))))"), "memory.grow");
    assert_refused(&declaring("(func $start) (start $start)"), "start function");
    assert!(check(&declaring("(data \"passive\")")).is_err());
    assert!(check(&declaring("(elem func $main)")).is_err());
    assert!(check(b"\0asm\x0d\0\x01\0").is_err(), "a component");
}

#[test]
fn modules_that_could_not_be_instantiated_or_called_are_refused() {
    assert_refused(&edited("(memory 4 4)", "(memory 4)"), "must be equal");
    assert_refused(&edited("(memory 4 4)", "(memory 4 5)"), "must be equal");
    assert_refused(&edited("(memory 4 4)", "(memory 3 3)"), "at least 4 pages");
    assert_refused(&edited("(memory 4 4)", ""), "at least 4 pages");
    assert_refused(&edited("\"stepwise\" \"get\"", "\"wasi\" \"get\""), "no function `wasi.get`");
    assert_refused(&edited("(memory 4 4)", "(import \"stepwise\" \"get\" (memory 4 4))"), "no function");
    assert_refused(
        &edited("$panic (param i32 i32)", "$panic (param i32)"),
        "`stepwise.panic` must have the type",
    );
    assert_refused(&edited("\"query\"", "\"other\""), "does not export `query`");
    assert_refused(&edited("\"convert\"", "\"other\""), "does not export `convert`");
    assert_refused(
        &edited("\"query\" (func $main)", "\"query\" (func $panic)"),
        "`query` must have the type",
    );
    assert_refused(&edited("\"query\" (func $main)", "\"query\" (memory 0)"), "`query` must have the type");
    assert_refused(&declaring("(data (i32.const 262143) \"xy\")"), "outside the memory");
    assert_refused(&declaring("(data (i32.const -1) \"xy\")"), "outside the memory");
    assert_refused(&declaring("(table 1 funcref) (elem (i32.const 1) $main)"), "outside the table");
}

#[test]
fn each_limit_compiles_and_one_more_is_refused() {
    type Case = (&'static str, usize, fn(usize) -> Vec<u8>);
    let cases: [Case; 13] = [
        ("targets in one branch", MAX_BRANCH_TARGETS, |n| {
            declaring(&format!("(func (br_table {} (i32.const 0)))", "0 ".repeat(n + 1)))
        }),
        ("pages of memory", MAX_MEMORY_PAGES, |n| edited("(memory 4 4)", &format!("(memory {n} {n})"))),
        ("functions", MAX_FUNCTIONS, |n| declaring(&"(func)".repeat(n - 1))),
        ("function types", MAX_TYPES, |n| declaring(&"(type (func))".repeat(n - 5))),
        ("parameters", MAX_PARAMETERS, |n| declaring(&format!("(func (param {}))", "i64 ".repeat(n)))),
        ("locals", MAX_LOCALS, |n| declaring(&format!("(func (local {}))", "i64 ".repeat(n)))),
        ("nested blocks", MAX_NESTING, |n| {
            declaring(&format!("(func {} {})", "loop ".repeat(n - 1), "end ".repeat(n - 1)))
        }),
        ("operands", MAX_NESTING, |n| declaring(&format!("(func {} return)", "i32.const 0 ".repeat(n)))),
        ("bytes in one function", MAX_FUNCTION_BYTES, |n| {
            declaring(&format!("(func {})", "return ".repeat(n - 2)))
        }),
        ("globals", MAX_DECLARATIONS, |n| declaring(&"(global (mut i32) (i32.const 0))".repeat(n))),
        ("data segments", MAX_DECLARATIONS, |n| declaring(&"(data (i32.const 262143) \"x\")".repeat(n))),
        ("element segments", MAX_DECLARATIONS, |n| {
            declaring(&format!("(table 1 funcref) {}", "(elem (i32.const 0) $main)".repeat(n)))
        }),
        ("table slots", MAX_TABLE_SLOTS, |n| declaring(&format!("(table {n} funcref)"))),
    ];
    for (what, limit, module) in cases {
        Runtime::compile(&module(limit)).unwrap_or_else(|error| panic!("{limit} {what}: {error}"));
        assert_refused(&module(limit + 1), &format!("{} {what}", limit + 1));
    }
    let area = |bytes: usize| {
        declaring(&format!("(func (local {}) {})", "i32 ".repeat(512), "nop ".repeat(bytes - 5)))
    };
    Runtime::compile(&area(MAX_FUNCTION_AREA / 512)).unwrap();
    assert_refused(&area(MAX_FUNCTION_AREA / 512 + 1), "bytes times values");
    assert_refused(&vec![0; stepwise_types::limits::MAX_CODE_BYTES + 1], "the limit is 2097152");
}

#[test]
fn many_assignments_in_deeply_nested_blocks_are_refused() {
    // The compiler needs gigabytes for a few tens of kilobytes of this.
    let nested = |depth: usize| {
        let sums: String =
            (1..128).map(|local| format!("local.get {local} i32.add local.tee {local} ")).collect();
        let sums = format!("local.get 0 {sums} local.tee 0");
        let (open, close) = ("local.get 0 if ".repeat(depth), "end ".repeat(depth));
        declaring(&format!(
            "(func (param i32) (result i32) (local {}) {open} {sums} drop {close} {sums})",
            "i32 ".repeat(127)
        ))
    };
    Runtime::compile(&nested(MAX_MERGES / 128)).unwrap();
    assert_refused(&nested(MAX_MERGES / 128 + 1), "merges of locals");
}

#[test]
fn the_function_that_grows_most_when_rewritten_stays_valid() {
    // Dead code needs no operands, so these are the shortest instructions with the longest additions.
    for (instruction, bytes) in [("memory.fill ", 3), ("i32.store ", 3), ("br_if 0 ", 2)] {
        let body = instruction.repeat((MAX_FUNCTION_BYTES - 3) / bytes);
        Runtime::compile(&declaring(&format!("(func unreachable {body})"))).unwrap();
    }
}

#[test]
fn a_module_may_use_the_names_of_our_exports() {
    let code = declaring(
        r#"(global $own (mut i64) (i64.const 0)) (export "gas" (global $own)) (export "cards" (memory 0))"#,
    );
    let mut instance = Runtime::compile(&code).unwrap().instance().unwrap();
    assert_eq!(instance.prepare("").unwrap().result, Ok(Default::default()));
}

#[test]
fn every_damaged_module_is_refused_or_runs_without_a_fault() {
    let original = assemble(&text(
        r#"(table 2 funcref) (elem (i32.const 0) $main $half) (global $g (mut i32) (i32.const 9)) (data (i32.const 8) "abc")
           (func $half (param i32) (result i32) (if (result i32) (local.get 0)
               (then (i32.div_s (local.get 0) (global.get $g))) (else (return (i32.const 1)))))"#,
        "(block (loop (br_table 0 1 (call_indirect (param i32) (result i32) (local.get 1) (i32.const 1)))))
         (memory.copy (i32.const 0) (i32.const 8) (i32.const 3)) (i64.store offset=70 (local.get 1) (i64.const 5))
         (call $put (i32.const 8) (i32.const 1) (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 3))
         (i64.extend_i32_u (call $get (i32.const 8) (i32.const 1) (i32.const 0) (i32.const 0) (i32.const 64)))",
    ));
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut accepted = 0;
    for _ in 0..6000 {
        let mut code = original.clone();
        for _ in 0..random.random_range(1..3) {
            let index = random.random_range(0..code.len());
            code[index] = if random.random() { random.random() } else { code[index].wrapping_add(1) };
        }
        if check(&code).is_ok() {
            accepted += 1;
            let mut instance = Runtime::compile(&code).unwrap().instance().unwrap();
            instance
                .execute(Signer::Operators, "a call of some length", &mut common::Items::default())
                .unwrap();
        }
    }
    assert!((300..3000).contains(&accepted), "{accepted} were accepted");
    assert!((0..original.len()).all(|length| check(&original[..length]).is_err()));
}

#[test]
fn shipped_modules_match_their_sums_and_are_named_as_their_files() {
    let sums = include_str!("../../../../runtimes/dist/SHA256SUMS");
    assert_eq!(sums.lines().count(), 68);
    for (sum, file) in sums.lines().map(|line| line.split_once("  ").unwrap()) {
        let path = file.strip_suffix(".wasm").unwrap();
        let code = shipped(path);
        assert_eq!(stepwise_types::Hash::of(&code).to_string(), sum);
        // Its file keeps the released name, but a module that declares changes from another needs its own.
        let name = if path == "marrow-jobs" { "marrow-jobs-3" } else { path.trim_start_matches("faulty/") };
        assert_eq!(check(&code).unwrap().name, name);
    }
}
