//! Stored fields, from an author's types to the comparison of their bytes.

use borsh::BorshSerialize;
use serde_json::{Value, json};
use stepwise_schema::{Description, Expectations, Item, Upgrade};
use stepwise_sdk::{Integer, Stored};

/// A runtime whose headers and entries are both `T`.
fn described<T: Stored>(layout: u16, stated: &str) -> Result<Description, String> {
    let shape: Value = serde_json::from_str(&T::shape().0).unwrap();
    let schema = json!({"name": format!("v{layout}"), "layout": layout,
        "header": shape, "entry": shape, "setting": shape, "calls": {}, "queries": {}});
    Description::new(serde_json::from_value(schema).unwrap(), Expectations::parse(stated)?)
}

/// The kinds of problem in one account, whose records are given by key. The header's is empty.
fn compared<Old: Stored + BorshSerialize, New: Stored + BorshSerialize>(
    account: &str,
    stated: &str,
    old: &[(&str, Old)],
    new: &[(&str, New)],
) -> Vec<String> {
    fn items<'a>(records: &[(&'a str, impl BorshSerialize)]) -> Vec<Item<'a>> {
        let key = |key: &'a str| (!key.is_empty()).then_some(key.as_bytes());
        records.iter().map(|it| Item { key: key(it.0), body: borsh::to_vec(&it.1).unwrap().leak() }).collect()
    }
    let upgrade = Upgrade::between(&described::<Old>(2, "").unwrap(), &described::<New>(3, stated).unwrap());
    let mut kinds = Vec::new();
    upgrade.compare(account, &items(old), &items(new), &mut |problem| kinds.push(problem.kind));
    kinds
}

const NONE: [&str; 0] = [];

#[derive(BorshSerialize, Stored)]
struct Tiered<T> {
    tier: T,
}

#[derive(BorshSerialize, Stored)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Status {
    Open = 4,
    Closed { at: i16 },
}

#[derive(BorshSerialize, Stored)]
struct Rich {
    #[borsh(skip)]
    _cache: u64,
    big: Integer,
    name: String,
    statuses: Vec<(u8, Status)>,
    limit: Option<u32>,
}

fn rich(at: i16) -> Rich {
    let statuses = vec![(1, Status::Open), (2, Status::Closed { at })];
    Rich { _cache: 9, big: Integer(u128::MAX), name: "né".into(), statuses, limit: Some(7) }
}

#[test]
fn a_field_keeps_its_value_unless_this_upgrade_declares_another() {
    let declared = |layout| {
        format!("[conversion]\nfrom_layout = {layout}\nvalues = {{ 'header.tier' = 'old.tier - 7' }}")
    };
    let to = |tier, stated: &str| {
        compared("a", stated, &[("", Tiered { tier: 7u8 })], &[("", Tiered { tier: Integer(tier) })])
    };
    assert_eq!(to(7, ""), NONE);
    assert_eq!(to(0, ""), ["header.tier"]);
    assert_eq!(to(0, &declared(2)), NONE);
    assert_eq!(to(1, &declared(2)), ["header.tier"]);
    assert_eq!(to(0, &declared(1)), ["header.tier"], "the previous upgrade's declaration");
}

#[test]
fn settings_and_nested_fields_are_compared_by_name() {
    assert_eq!(compared("", "", &[("k", rich(-2))], &[("k", rich(-2))]), NONE);
    assert_eq!(compared("", "", &[("k", rich(-2))], &[("k", rich(2))]), ["setting.statuses[].1.Closed.at"]);
}

#[test]
fn accepted_kinds_count_only_after_the_named_runtime() {
    let accepted = |from| {
        let new = described::<u8>(3, &format!("changes = {{ from = ['{from}'], accept = ['hold.memo'] }}"))?;
        Ok::<_, String>(Upgrade::between(&described::<u8>(2, "")?, &new).accepted().len())
    };
    assert_eq!((accepted("v2"), accepted("v1")), (Ok(1), Ok(0)));
    assert!(accepted("v3").unwrap_err().contains("own name"));
}

#[test]
fn a_folds_entries_correspond_as_declared() {
    let stated = r#"
        [conversion]
        from_layout = 2
        entry_key = '"h" + key'
        dropped_entries = "old == 0"
        added_entries = 'key == "sum" && entry == old_header + old_entries.sum(|it| it)'
        added_count = "1"
    "#;
    let to = |new: &[(&str, u8)]| compared("a", stated, &[("", 1u8), ("a", 5), ("b", 0)], new);
    assert_eq!(to(&[("", 1), ("ha", 5), ("sum", 6)]), NONE);
    assert_eq!(to(&[("", 1), ("ha", 4), ("sum", 6)]), ["entry"]);
    assert_eq!(to(&[("", 1), ("sum", 6)]), ["entry-gone"]);
    assert_eq!(to(&[("", 1), ("ha", 5)]), ["entry-added"]);
    assert_eq!(to(&[("", 1), ("ha", 5), ("hb", 0), ("sum", 6)]), ["entry-added"]);
}

/// Why an invariant does not hold of a header.
fn broken(condition: &str, body: &[u8]) -> Option<String> {
    let mut reason = None;
    match described::<Rich>(2, &format!("invariants = {{ header = '''{condition}''' }}")) {
        Ok(it) => it.check_invariants("a", &[Item { key: None, body }], &mut |it| reason = Some(it.reason)),
        Err(why) => reason = Some(why),
    }
    reason
}

#[test]
fn expressions_give_what_the_guide_says() {
    let body = borsh::to_vec(&rich(-2)).unwrap();
    for condition in [
        "header.big + 1 == 340282366920938463463374607431768211456",
        "(17 / 5 * 2 - 7 % 4).max(1).min(9) == 3 && 2 <= 2 && !(2 < 2) && (1 > 2 || 2 >= 2)",
        r#"header.name == "né" && header.name.len() == 3 && header.name[0] == 110"#,
        r#"member("ann") == "ann".pad(32) && member("ann").trim().skip(1) + hex("21") == "nn!""#,
        r#"258.be_bytes(3) == hex("000102") && hex("0102").be_number() == 258 && "ab".starts_with("a")"#,
        "header.statuses == [(1, Open), (2, Status::Closed { at: -2 })]",
        "header.statuses.filter(|it| it.1.is(Closed)).map(|it| it.1.at) == [-2]",
        "header.statuses.count(|_, at| at > 0) == 1 && header.statuses.any(|it| it.0 == 2)",
        "!header.statuses.all(|it| it.0 == 2) && entries.is_empty()",
        "if header.limit != None { header.limit == Some(header.limit.unwrap()) } else { false }",
    ] {
        assert_eq!(broken(condition, &body), None);
        assert!(broken(&format!("!({condition})"), &body).unwrap().contains("does not hold"));
    }
}

#[test]
fn a_faulty_expression_or_record_never_passes() {
    let body = borsh::to_vec(&rich(-2)).unwrap();
    for (condition, words) in [
        ("header.small == 1", "has no field `small`"),
        ("old.big == 1", "`old` is not among"),
        ("header.big / 0 == 1", "`/` fails"),
        ("header.limit != 7", "`!=` fails"),
        ("header.big", "neither true nor false"),
        ("entries.iter().count() == 0", "`iter` is none of"),
        ("header.big as u8 == 1", "syntax"),
    ] {
        let reason = broken(condition, &body).unwrap();
        assert!(reason.contains(words), "{reason}");
    }
    for damaged in (0..body.len()).map(|length| &body[..length]).chain([&[&body[..], &[0]].concat()[..]]) {
        assert!(broken("true", damaged).unwrap().contains("do not match"));
    }
}

#[test]
fn a_difference_in_a_call_is_declared_by_its_kind_or_by_that_call() {
    let accepted =
        ["fails: over {} by {}", "call.pay.writes.header.count", "call.pay.memo-gone"].map(String::from);
    for (call, kind, is_declared) in [
        ("{}", "fails: over 5 by 1", true),
        ("{}", "no longer fails: over 5 by 1", false),
        (r#"{"pay": {}}"#, "header.count-diverges", true),
        (r#"{"open": {}}"#, "header.count-diverges", false),
        (r#"{"pay": {"memo": 1}}"#, "fails: unknown field", true),
        (r#"{"pay": {"memo": 1}}"#, "header.owner-diverges", false),
        (r#"{"pay": {}}"#, "fails: unknown field", false),
    ] {
        assert_eq!(stepwise_schema::accepts_in_call(&accepted, call, kind), is_declared, "{kind} in {call}");
    }
}
