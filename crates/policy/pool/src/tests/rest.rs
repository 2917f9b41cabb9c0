//! What blocks leave out, or the state holds back.

use super::*;

#[test]
fn what_has_rested_is_not_passed_over_by_the_backlog_in_front_of_it() {
    let (mut queue, mut numbers) = (queue(), 1..);
    queue.pay(0, 0);
    let id = queue.id(0);
    (0..2).for_each(|_| queue.set_aside(&[id]));
    while queue.contains(&id) {
        numbers.by_ref().take(20).for_each(|number| _ = queue.pay(0, number));
        queue.take(5);
    }
}

#[test]
fn while_the_oldest_get_in_first_what_has_rested_is_not_overtaken_by_later_ones() {
    let (mut queue, mut numbers, mut rested) = (queue_among(4), 0.., None);
    queue.note_outage();
    queue.expect(BlockSize { validators: 4, ..blocks_of(4 * TRAFFIC) });
    for height in 0..50 {
        for number in numbers.by_ref().take(2 * TRAFFIC).filter(|_| height <= 40) {
            queue.insert(admitted((number % 30) as u8, number, 50));
        }
        if height == 20 {
            let id = *rested.insert(queue.id(queue.offered()[0]));
            (0..2).for_each(|_| queue.set_aside(&[id]));
        }
        queue.take(TRAFFIC);
        assert!(height < 28 || !queue.contains(&rested.unwrap()));
    }
}

#[test]
fn transactions_that_cannot_run_do_not_close_the_door() {
    let mut queue = queue();
    (0..CAPACITY as u64).for_each(|number| assert!(queue.insert(admitted(0, number, 90))));
    (0..20).for_each(|_| drop(queue.run([])));
    assert!(queue.pay(0, 1000));
}

#[test]
fn a_transaction_that_cannot_run_is_retried_less_and_less_until_it_expires() {
    let mut queue = queue();
    queue.insert(admitted(0, 0, 50));
    let (mut tries, mut expired) = (Vec::new(), Vec::new());
    for number in 1..50 {
        assert!(queue.pay(1, number));
        if queue.offered().contains(&0) {
            tries.push(number);
        }
        expired = queue.run([number]);
    }
    assert_eq!(tries, [1, 2, 4, 8, 16, 25, 34, 43]);
    assert_eq!(expired, [0]);
}

/// Each block takes the next 20, and a resend from about as far behind those.
#[test]
fn resends_that_run_a_block_before_their_turn_cost_no_other_its_place() {
    let mut queue = queue();
    assert!((0..100).all(|number| queue.pay(0, number)));
    queue.run((0..20).chain([41]));
    queue.run((20..40).chain([58]));
    assert_eq!(queue.offered()[..2], [40, 42]);
}

#[test]
fn a_whole_request_that_runs_early_costs_no_other_its_place() {
    let mut queue = queue();
    assert!((0..100).all(|number| queue.pay(0, number)));
    queue.run((0..20).chain(50..80));
    queue.run((20..25).chain([80]));
    assert_eq!(queue.offered()[0], 25);
}

#[test]
fn two_whole_requests_that_run_early_cost_no_other_its_place() {
    let mut queue = queue_among(4);
    assert!((0..200).all(|number| queue.pay(0, number)));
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

fn resting() -> Queue {
    let mut queue = queue();
    queue.pay(0, 1);
    (0..4).for_each(|_| queue.set_aside(&[queue.id(1)]));
    queue
}

#[test]
fn what_needs_a_repair_takes_no_place_in_a_block_until_then() {
    let mut queue = queue();
    (1..=3).for_each(|number| assert!(queue.pay(0, number)));
    queue.block(&[(queue.id(1), true), (queue.id(2), false)]);
    (0..20).for_each(|_| drop(queue.run([])));
    assert_eq!((queue.offered(), queue.sent(1), queue.held_back()), (vec![2, 3], vec![2, 3], 2));
    queue.wake();
    assert_eq!(queue.offered(), [1, 2, 3]);
}

#[test]
fn new_code_ends_a_rest() {
    let mut queue = resting();
    queue.run([]);
    assert_eq!(queue.offered(), [0; 0]);
    queue.wake();
    assert_eq!(queue.offered(), [1]);
}

#[test]
fn missing_the_first_block_after_new_code_starts_no_long_rest() {
    let mut queue = resting();
    queue.wake();
    queue.pay(0, 2);
    queue.run([2]);
    assert_eq!(queue.offered(), [1]);
}

#[test]
fn any_number_may_be_passed_over_while_items_are_parked() {
    for (has_parked_items, passed_over) in [(false, 0), (true, 20)] {
        let mut queue = queue();
        (0..=20).for_each(|number| assert!(queue.pay(0, number)));
        queue.run_beside([20], 1, has_parked_items);
        assert_eq!(queue.held_back(), passed_over);
    }
}

#[test]
fn what_is_held_back_takes_no_room_and_then_goes_first_in_its_order() {
    let mut queue = queue();
    let held = 0..10 * CAPACITY as u64;
    for number in held.clone() {
        assert!(queue.pay(number as u8, number));
        queue.hold_back([(queue.id(number), true)]);
    }
    for number in 5000..5009 {
        assert!(queue.pay(0, number));
        assert_eq!((queue.offered(), queue.sent(1)), (vec![number], vec![number]));
        queue.run([number]);
    }
    queue.pay(0, 6000);
    queue.hold_back(Vec::from_iter(held.clone().map(|number| (queue.id(number), false))));
    assert_eq!(queue.offered(), Vec::from_iter(held.chain([6000])));
    // The leader was being served already, and has no use for more than two blocks.
    assert_eq!(queue.sent(1), Vec::from_iter(0..2 * CAPACITY as u64 - 9));
}
