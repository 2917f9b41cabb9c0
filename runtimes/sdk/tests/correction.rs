//! What a module can tell from the versions of a record.

use stepwise_sdk::Versions;

/// A balance and a limit.
type Account = (u64, u64);

#[test]
fn a_field_gets_its_right_value_unless_a_call_has_set_another() {
    let limit = |now: Account| Versions { wrong: (5, 10), right: (5, 100), now }.unless_set(|it| it.1);
    assert_eq!([limit((4, 10)), limit((4, 70))], [100, 70]);
}

#[test]
#[should_panic(expected = "known issue: field-set-to-its-wrong-value")]
fn known_issue_a_field_that_a_call_set_to_its_wrong_value_stays() {
    let set_limit = |(balance, _): Account, limit| (balance, limit);
    let versions = Versions { wrong: (5, 10), right: (5, 100), now: set_limit((5, 10), 10) };
    assert_eq!(versions.unless_set(|it| it.1), 10, "known issue: field-set-to-its-wrong-value");
}
