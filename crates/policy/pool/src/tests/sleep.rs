//! What blocks leave out, or the state holds back.

use super::*;

#[test]
fn transactions_that_cannot_run_do_not_close_the_door() {
    let mut queue = queue();
    (0..CAPACITY as u64).for_each(|number| assert!(queue.keep(admitted(0, number, 90))));
    let tried = Vec::from_iter(queue.transactions().map(|it| (it.id(), true)));
    queue.set_aside(tried);
    (0..20).for_each(|_| drop(queue.run([])));
    assert!(queue.pay(0, 1000));
}

/// Each block takes the next 20, and a resend from about as far behind those.
#[test]
fn resends_that_run_a_block_before_their_turn_cost_no_other_its_place() {
    let mut queue = queue();
    queue.fill(0, 0..100);
    queue.run((0..20).chain([41]));
    queue.run((20..40).chain([58]));
    assert_eq!(queue.offered()[..2], [40, 42]);
}

#[test]
fn a_whole_request_that_runs_early_costs_no_other_its_place() {
    let mut queue = queue();
    queue.fill(0, 0..100);
    queue.run((0..20).chain(50..80));
    queue.run((20..25).chain([80]));
    assert_eq!(queue.offered()[0], 25);
}

#[test]
fn two_whole_requests_that_run_early_cost_no_other_its_place() {
    let mut queue = queue_among(4);
    queue.fill(0, 0..200);
    queue.run((0..20).chain(50..80));
    queue.run((20..25).chain(80..110));
    assert_eq!(queue.offered()[0], 25);
}

#[test]
fn a_resend_that_runs_through_another_node_does_not_put_the_backlog_to_rest() {
    let (mut queue, mut numbers) = (queue(), 0..);
    for _ in 0..200 {
        numbers.by_ref().take(CAPACITY / 2).for_each(|number| _ = queue.pay(0, number));
        let waiting = queue.offered();
        assert_eq!((waiting.len(), queue.held_back()), (queue.count(), 0));
        // The newest has waited longer on another node, so it runs with the oldest.
        assert_eq!(queue.run(waiting.iter().take(CAPACITY / 10).chain(waiting.last()).copied()), [0; 0]);
    }
}

#[test]
fn what_needs_a_repair_takes_no_place_in_a_block_until_then() {
    let mut queue = queue();
    queue.fill(0, 1..=3);
    queue.queue.set_aside([(queue.id(1), true), (queue.id(2), false)]);
    (0..20).for_each(|_| drop(queue.run([])));
    assert_eq!((queue.offered(), queue.sent(1), queue.held_back()), (vec![2, 3], vec![2, 3], 2));
    queue.wake();
    assert_eq!(queue.offered(), [1, 2, 3]);
}

#[test]
fn what_is_held_back_takes_no_room_and_then_goes_first_in_its_order() {
    let mut queue = queue();
    let held = 0..10 * CAPACITY as u64;
    for number in held.clone() {
        assert!(queue.pay(number as u8, number));
        queue.queue.hold_back([(queue.id(number), true)]);
    }
    for number in 5000..5009 {
        assert!(queue.pay(0, number));
        assert_eq!((queue.offered(), queue.sent(1)), (vec![number], vec![number]));
        queue.run([number]);
    }
    queue.pay(0, 6000);
    queue.queue.hold_back(Vec::from_iter(held.clone().map(|number| (queue.id(number), false))));
    let of_member_0 = queue.offered().into_iter().filter(|number| number % 256 == 0 || *number == 6000);
    assert_eq!(Vec::from_iter(of_member_0), [0, 256, 512, 768, 6000]);
    let sent = queue.sent(1);
    assert!(sent.iter().filter(|number| *number % 256 == 0).eq(&[0, 256, 512, 768]));
    assert!((0..256).all(|number| sent.contains(&number)));
}

#[test]
fn a_flood_on_a_converting_account_is_accepted_only_as_far_as_it_can_run() {
    let mut queue = queue_among(4);
    for number in 0..20 * CAPACITY as u64 {
        assert!(queue.keep(admitted(0, number, 51)));
        queue.hold_back([(admitted(0, number, 51).id(), true)]);
    }
    (0..10).for_each(|_| drop(queue.run([])));
    let waking = Vec::from_iter(queue.transactions().map(|it| (it.id(), false)));
    queue.hold_back(waking);
    assert!(queue.totals().accepted > 0);
    (0..41).for_each(|_| drop(queue.take(CAPACITY / 4)));
    assert_eq!(queue.count(), 0);
}
