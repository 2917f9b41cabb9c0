//! Reviews of the shipped modules, as they are and with other expectations.

use serde_json::{Value, json};
use stepwise_inspect::{Description, describe, embed, review};

fn module(path: &str) -> Vec<u8> {
    std::fs::read(format!("{}/../../../runtimes/{path}.wasm", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn kinds(old: &str, new: &[u8]) -> Vec<String> {
    let review = review(Some(&module(old)), new).unwrap();
    assert!(review.examples > 0 && describe(&module(old)).unwrap().is_some());
    review.problems().map(|problem| problem.kind.clone()).collect()
}

/// The code of 0.6.0, which has no section yet, with today's description after an edit.
fn restated(name: &str, edit: impl FnOnce(&mut Value)) -> Vec<u8> {
    let mut description = json!(describe(&module(&format!("dist/{name}"))).unwrap());
    edit(&mut description["expectations"]);
    let mut code = module(&format!("released/0.6.0/{name}"));
    embed(&mut code, &Description::from_json(description.to_string().as_bytes()).unwrap());
    code
}

fn remove(table: &mut Value, name: &str) {
    table.as_object_mut().unwrap().remove(name).unwrap();
}

#[test]
fn sound_modules_of_any_release_follow_each_other() {
    for (old, new) in [
        ("dist/marrow-v1", "dist/marrow-v2"),
        ("dist/marrow-v1", "released/marrow-v2"),
        ("dist/marrow-v1", "dist/marrow-v2-correction"),
        ("dist/marrow-v1", "dist/faulty/marrow-v2-repair"),
        ("released/0.6.0/marrow-v2-correction", "dist/marrow-v2.1"),
        ("released/marrow-v2", "dist/marrow-v3"),
        ("dist/marrow-v2.1", "released/0.6.0/marrow-v3"),
        ("dist/faulty/marrow-v3-wrong", "dist/marrow-v3-correction"),
    ] {
        assert_eq!(kinds(old, &module(new)), [""; 0], "{new} after {old}");
    }
}

#[test]
fn a_wrong_conversion_or_a_removed_call_is_named_without_any_ledger() {
    for (old, new, expected) in [
        ("marrow-v2.1", "marrow-v2", &["call.batch-gone", "example.batch"][..]),
        ("marrow-v1", "faulty/marrow-v2-wrong", &["entry.memo", "header.owner"]),
        ("marrow-v1", "faulty/marrow-v2-fail-all", &["conversion-fails"]),
        ("marrow-v2", "faulty/marrow-v3-wrong", &["entry-added", "invariant.header.hold_counts"]),
        ("marrow-v2", "faulty/marrow-v3-half", &["invariant.header.hold_counts"]),
    ] {
        let mut found = kinds(&format!("dist/{old}"), &module(&format!("dist/{new}")));
        found.sort();
        assert_eq!(found, expected, "{new}");
    }
}

#[test]
fn the_overflow_of_a_huge_hold_in_0_6_0_is_found() {
    assert_eq!(kinds("dist/marrow-v1", &restated("marrow-v2", |_| {})), ["call.place_hold-traps"]);
}

#[test]
fn an_invariant_outlives_its_fields_path_unless_the_author_gives_it_up() {
    let gone = "invariant.header.original.held-gone";
    // A plain move of an outer field, and one that only a computation shows.
    for (value, dropped) in [("old", json!([])), ("[old][0]", json!(["header"]))] {
        for is_accepted in [false, true] {
            let code = restated("marrow-v3", |stated| {
                remove(&mut stated["invariants"], "header.money.original.held");
                stated["conversion"]["values"]["header.money"] = value.into();
                stated["conversion"]["dropped"] = dropped.clone();
                stated["changes"] =
                    json!(is_accepted.then(|| json!({"from": ["marrow-v2"], "accept": [gone]})));
            });
            let found = kinds("dist/marrow-v2", &code);
            assert_eq!(found.iter().any(|kind| kind == gone), !is_accepted, "{value}: {found:?}");
        }
    }
}

#[test]
fn an_addition_needs_examples_and_an_invariant_that_allows_one_value() {
    let weak = "invariant.header.hold_counts-weak";
    for (table, name, replacement, expected) in [
        ("invariants", "header.hold_counts", None, "header.hold_counts-unstated"),
        ("invariants", "header.hold_counts", Some("header.hold_counts == header.hold_counts"), weak),
        ("invariants", "header.hold_counts", Some("header.hold_counts.all(|it| it.1 > 0)"), weak),
        ("examples", "hold-counts", None, "query.hold_counts-unstated"),
        ("examples", "batch-of-one", None, "call.batch-unstated"),
        ("examples", "batch", None, "error.a batch has 1 to 16 transfers-unstated"),
    ] {
        let code = restated("marrow-v3", |stated| {
            remove(&mut stated["examples"], "second-hold");
            remove(&mut stated[table], name);
            replacement.into_iter().for_each(|text| stated[table][name] = text.into());
        });
        let found = kinds("dist/marrow-v2", &code);
        assert!(found.iter().any(|kind| kind == expected), "{expected}: {found:?}");
    }
}

#[test]
fn a_second_schema_is_refused() {
    let mut code = module("dist/marrow-v2");
    embed(&mut code, &describe(&module("dist/marrow-v3")).unwrap().unwrap());
    assert!(describe(&code).unwrap_err().contains("two schemas"));
}
