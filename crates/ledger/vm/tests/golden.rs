//! Gas and the ABI's bytes are protocol. If a number here changes, old blocks no longer replay.

mod common;

use common::{Items, instance, run};
use stepwise_types::PublicKey;
use stepwise_vm::{Place, Signer, gas, limits};

/// The entry charge, and the constant that ends every body.
const EMPTY: u64 = 501;

#[test]
fn limits_are_pinned() {
    use gas::*;
    let gas = [PREPARE_LIMIT, EXECUTE_LIMIT, QUERY_LIMIT, CONVERT_LIMIT, HOLDINGS_LIMIT, ROW_LIMIT];
    assert_eq!(gas.map(|limit| limit / 1_000_000), [20, 10, 50, 5, 2, 20]);
    assert_eq!(limits::STACK_BYTES, 524_288);
}

#[test]
fn gas_is_pinned() {
    let declarations =
        r#"(data (i32.const 0) "ab") (table 1 funcref) (elem (i32.const 0) $leaf) (func $leaf nop)"#;
    let count_to_ten =
        "(loop (br_if 0 (i32.ne (i32.const 11) (local.tee 1 (i32.add (local.get 1) (i32.const 1))))))";
    for (body, expected) in [
        ("", 0),
        ("(block (loop nop))", 1),
        ("(drop (i64.mul (i64.const 2) (i64.const 3)))", 4),
        ("(drop (i64.rem_u (i64.const 2) (i64.const 3)))", 3 + 16),
        ("(i32.store (i32.const 8) (i32.load (i32.const 0)))", 4),
        ("(if (i32.const 1) (then nop) (else nop nop nop))", 2 + 1),
        ("(if (i32.const 0) (then nop) (else nop nop nop))", 2 + 3),
        ("(block (br_if 0 (i32.const 1)) nop nop)", 2),
        ("(block (br_table 0 0 (i32.const 1)) nop)", 1 + 8),
        (count_to_ten, 10 * 7),
        ("(call $leaf)", 8 + 1),
        ("(call_indirect (i32.const 0))", 1 + 16 + 1),
        ("(memory.fill (i32.const 0) (i32.const 0) (i32.const 1003))", 3 + 32 + 250),
        ("(memory.copy (i32.const 0) (i32.const 9) (i32.const 1000))", 3 + 32 + 250),
        // A trap pays for its whole run of instructions, and for unwinding.
        ("(drop (i32.load (i32.const -1))) nop nop", 5 + 50_000),
        (
            "(drop (call $get (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 0) (i32.const 64)))",
            14 + 2_000 + 1 + 30,
        ),
        (
            "(drop (call $next (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 0) (i32.const 64)))",
            14 + 2_000 + 1 + 42,
        ),
        (
            "(call $put (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 9))",
            14 + 4_000 + 100,
        ),
        ("(call $delete (i32.const 0) (i32.const 1) (i32.const 1) (i32.const 1))", 12 + 2_000 + 4_000 + 20),
    ] {
        let mut ledger =
            Items([(Place::header("a"), vec![0; 30]), (Place::entry("a", b"b"), vec![0; 40])].into());
        assert_eq!(run(declarations, body, &mut ledger).gas, EMPTY + expected, "{body}");
    }
    assert_eq!(instance("", "(i64.const 0)").prepare(&" ".repeat(1000)).unwrap().gas, EMPTY + 250);
}

#[test]
fn the_depth_of_recursion_is_pinned() {
    // `$main` has 2 locals and 3 instructions, and `$f` has 2 instructions. Each frame entered pays for a call.
    let depth = (524_288 - (128 + 8 * 5)) / (128 + 8 * 2);
    let outcome = run("(func $f (call $f))", "(call $f)", &mut Items::default());
    assert_eq!(outcome.gas, EMPTY + 8 + 8 * depth + 50_000);
}

#[test]
fn the_encodings_are_pinned() {
    let manifest = stepwise_abi::Manifest {
        name: "ab",
        layout: 0x102,
        converts_from: Some(3),
        audits_previous: true,
        folds: false,
        is_located: false,
    };
    assert_eq!(manifest.encode(), [b"\x01\x03\x02\x01\x03\0ab".as_slice(), &[0; 30]].concat()[..]);

    // These modules give back their input: one as its output, and one as a header.
    let echo =
        "(i64.or (i64.extend_i32_u (local.get 0)) (i64.shl (i64.extend_i32_u (local.get 1)) (i64.const 32)))";
    let mut pure = instance("", echo);
    let mut out = Vec::new();
    pure.convert(Some(b"key"), true, b"body", &mut out).unwrap().result.unwrap();
    assert_eq!(out, b"\x01\0\x01\x03keybody");
    assert_eq!(pure.export("id", None, b"body").unwrap().result.unwrap(), "\x02id\x02\0\0\0body");
    assert_eq!(
        Vec::from_iter(pure.prepare("\x01a\0\x01b\x01k").unwrap().result.unwrap().iter().map(Place::from)),
        [Place::header("a"), Place::entry("b", b"k")]
    );
    let imported = pure.import(Some(b"head"), "\x01kbody").unwrap().result.unwrap();
    assert_eq!(
        (imported.header, imported.entry),
        (b"head".to_vec(), Some((b"k".to_vec(), b"body".to_vec())))
    );

    let store = "(call $put (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 0) (local.get 0) (local.get 1)) (i64.const 0)";
    for (signer, head) in
        [(Signer::Operators, vec![1]), (Signer::Member(PublicKey([7; 32])), [&[0][..], &[7; 32]].concat())]
    {
        let writes =
            instance("", store).execute(signer, "{}", &mut Items::default()).unwrap().result.unwrap();
        assert_eq!(writes[0].1, Some([head, b"{}".to_vec()].concat()));
    }
}

/// Genesis folders embed the first, and a motion may name the others.
#[test]
fn the_released_modules_keep_their_bytes() {
    for (name, hash) in [
        ("marrow-v1", "a23698512b031569953ea8f3e0947d5a38d73b86d38ab71ca834ec7398734446"),
        ("../released/marrow-v2", "82da742939b1d3cabef0eab9a1611c190cb195b17d27ca3304173464063b66c7"),
        ("../released/0.6.0/marrow-v2", "da78ac995bff0fd03873b3a5bc7bf260d18b1a3fe39d7a52da4ff7f765dc41fd"),
        ("../released/0.6.0/marrow-v2.1", "b26f74ea40a792ed7c873c4357b78f2f835258de50fb19831a7bc0fc270032cf"),
        ("../released/0.6.0/marrow-v3", "11c6322c3beec37b01adedb04ce24db8266999d4a6752a4f08bc3fdce8960f68"),
        (
            "../released/0.6.0/marrow-v2-correction",
            "2b7c0199671466a15b86e15400cdc488211a53031e852e011f4c59fd82be693b",
        ),
        (
            "../released/0.6.0/marrow-v3-correction",
            "5c17e5c82cb954a6668ae7d864bef673daa66b7ebfc910915007a682fc559d93",
        ),
    ] {
        assert_eq!(stepwise_types::Hash::of(&common::shipped(name)).to_string(), hash);
    }
}
