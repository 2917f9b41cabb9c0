//! What a module can tell from the versions of a record.

use stepwise_sdk::Versions;

/// A balance and a limit.
type Account = (u64, u64);

fn limit(right: Account, now: Account) -> Option<u64> {
    Versions { wrong: (5, 10), right, now }.unless_set(|it| it.1).ok()
}

#[test]
fn a_field_keeps_what_a_call_has_set_or_what_was_never_wrong() {
    assert_eq!([limit((5, 100), (4, 70)), limit((6, 10), (4, 10))], [Some(70), Some(10)]);
}

#[test]
fn a_field_that_a_call_may_have_set_to_its_wrong_value_is_not_overwritten() {
    assert_eq!([limit((5, 100), (5, 10)), limit((5, 100), (4, 10))], [None, None]);
}
