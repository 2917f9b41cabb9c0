//! Each refusal comes with its remedy. `tests/test_authoring.py` covers whole projects.

use stepwise_author::{Chain, check};
use stepwise_vm::Manifest;

const V2: &[u8] = include_bytes!("../../../../runtimes/dist/marrow-v2.wasm");

#[test]
fn a_refused_module_is_explained() {
    let module = |text: &str| wat::parse_str(format!("(module {text})")).unwrap();
    let replaced = |old: &[u8], new: &[u8]| {
        let at = V2.windows(old.len()).position(|window| window == old).unwrap();
        [&V2[..at], new, &V2[at + new.len()..]].concat()
    };
    for (code, words) in [
        (b"[package]".to_vec(), "not a WebAssembly module"),
        ([V2, &vec![0; 2 << 20]].concat(), "larger than the limit of 2097152 bytes"),
        (module("(func (drop (f32.const 1)))"), "may not use `f32` or `f64`"),
        (module("(func (param f64))"), "may not use `f32` or `f64`"),
        (module(r#"(import "wasi" "clock" (func))"#), "`wasi.clock`. A runtime has only the ledger"),
        (module(&format!("(func (local {}))", "i32 ".repeat(513))), "`#[inline(never)]`"),
        (module("(memory 17)"), "sets the memory up"),
        (module(""), "export_runtime!"),
        (replaced(b"stepwise\x01\x01", b"stepwise\x01\x01\x01"), "Raise `VERSION`"),
        (replaced(b"stepwise\x01\x01", b"stepwise\x02"), "a newer `stepwise`"),
    ] {
        let reason = check(&code).unwrap_err();
        assert!(reason.contains(words), "{reason}");
    }
}

#[test]
fn a_module_is_judged_against_the_chains_layout() {
    for (layout, converts_from, is_migrating, is_accepted, words) in [
        (3, Some(2), false, true, "from layout 2 to 3"),
        (2, None, true, true, "starts no migration"),
        (2, Some(1), true, true, "repairs"),
        (2, Some(1), false, true, "WILL NOT RUN"),
        (3, Some(2), true, false, "still open"),
        (3, Some(1), false, false, "it converts from layout 1"),
        (3, None, false, false, "no conversion"),
        (1, None, false, false, "cannot go back"),
    ] {
        let manifest = Manifest { layout, converts_from, ..check(V2).unwrap() };
        let effect =
            Chain { layout: 2, is_migrating, is_provisional: false, repaired: Some(3) }.effect(&manifest);
        assert_eq!(effect.is_ok(), is_accepted, "{effect:?}");
        assert!(effect.clone().unwrap_or_else(|reason| reason).contains(words), "{effect:?}");
    }
    let effect = |repaired| {
        Chain { layout: 2, is_migrating: true, is_provisional: false, repaired }.effect(&check(V2).unwrap())
    };
    assert!(effect(Some(0)).unwrap().contains("would convert nothing"));
    assert!(effect(None).unwrap_err().contains("--snapshot"));
}

#[test]
fn a_module_that_would_confirm_the_provisional_upgrade_says_so() {
    for (layout, reverts, is_migrating, confirms) in
        [(3, true, false, true), (2, false, true, true), (2, true, true, false), (2, false, false, false)]
    {
        let manifest = Manifest { layout, reverts, ..check(V2).unwrap() };
        for is_provisional in [false, true] {
            let chain = Chain { layout: 2, is_migrating, is_provisional, repaired: None };
            assert_eq!(chain.loss_of_way_back(&manifest).is_some(), is_provisional && confirms);
        }
    }
}
