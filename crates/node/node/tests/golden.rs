//! What validators of different versions send each other, and what a node leaves in its home.

use stepwise_engine::Kept;
use stepwise_node::Halt;
use stepwise_producer::pace::{Capacity, Report, Saved, Staged, Update};
use stepwise_types::{Leg, Position};

#[test]
fn a_pace_report_is_pinned() {
    let capacity = Capacity { transactions: 3, floor: 4, beside_step: vec![5] };
    assert_eq!(
        Update::Report(Report { height: 1, time_ms: 2, capacity }).encode(),
        b"\x01\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\x03\0\0\0\x04\0\0\0\x01\0\0\0\x05\0\0\0"
    );
}

#[test]
fn the_other_words_are_pinned_and_cannot_be_taken_for_a_report() {
    let staged = Update::Staged(Staged { steps: 3, rate: 4 });
    for (word, bytes) in [
        (Update::Clock(2), b"\0\x02\0\0\0\0\0\0\0"),
        (Update::Guess(3), b"\x02\x03\0\0\0\0\0\0\0"),
        (staged, b"\x01\x03\0\0\0\x04\0\0\0"),
    ] {
        assert_eq!((word.encode(), Update::decode(bytes)), (bytes.to_vec(), Some(word)));
        assert!(borsh::from_slice::<Report>(bytes).is_err());
    }
}

#[test]
fn a_reach_is_pinned() {
    let position = Position { enacted_at: 1, converters: 2, leg: Leg::Entries, key: vec![3], done: 4 };
    let bytes =
        [&[255; 8][..], b"\x01\0\0\0\0\0\0\0\x02\0\0\0\x02\x01\0\0\0\x03\x04\0\0\0\0\0\0\0", b"\x05\0\0\0"]
            .concat();
    let word = Update::Reach(position, 5);
    assert_eq!((word.encode(), Update::decode(&bytes)), (bytes, Some(word)));
}

#[test]
fn saved_work_is_pinned_and_cannot_be_taken_for_a_reach() {
    let at = |done| Position { enacted_at: 1, converters: 2, leg: Leg::Entries, key: vec![3], done };
    let start = b"\x01\0\0\0\0\0\0\0\x02\0\0\0\x02\x01\0\0\0\x03";
    let kept = [start, &b"\x04\0\0\0\0\0\0\0"[..], start, b"\x05\0\0\0\0\0\0\0"].concat();
    let bytes = [&[255; 8][..], &kept, b"\x06\0\0\0\x07\0\0\0"].concat();
    let word = Update::Saved(Saved {
        kept: Kept { reach: at(4), but_for_turns: at(5) },
        rate: 6,
        levelling_rate: 7,
    });
    assert!(borsh::from_slice::<(Position, u32)>(&bytes[8..]).is_err());
    assert_eq!((word.encode(), Update::decode(&bytes)), (bytes, Some(word)));
}

#[test]
fn a_state_that_could_not_be_linked_is_pinned() {
    let text = r#"{"cause":"fault","height":7,"reason":"why","damaged":false,"unlinked":true}"#;
    let halt = Halt::Fault { height: 7, reason: "why".into(), damaged: false, unlinked: true };
    assert_eq!(serde_json::to_string(&halt).unwrap(), text);
    assert_eq!(serde_json::from_str::<Halt>(text).unwrap(), halt);
}

#[test]
fn a_recorded_fault_is_pinned() {
    let text = r#"{"cause":"fault","height":7,"reason":"why","damaged":true}"#;
    let halt = Halt::Fault { height: 7, reason: "why".into(), damaged: true, unlinked: false };
    assert_eq!(serde_json::to_string(&halt).unwrap(), text);
    assert_eq!(serde_json::from_str::<Halt>(text).unwrap(), halt);
}

/// A leader of 0.8.0 takes `floor` steps beside up to `transactions` calls. Its own reports list each step.
#[test]
fn a_report_means_the_same_to_release_0_8_0() {
    let capacity = Capacity { transactions: 40_000, floor: 90, beside_step: Vec::new() };
    assert_eq!(Report::new(7, 90, 40_000), Report { height: 7, time_ms: 0, capacity });
    let capacity = Capacity { transactions: 21_000, floor: 2, beside_step: vec![21_000, 20_000, 19_000] };
    assert_eq!(Report { height: 7, time_ms: 0, capacity }.ready(), 3);
}
