//! The order in a block, and what leaders are sent.

use super::*;

#[test]
fn keeps_arrival_order_and_one_copy() {
    let mut queue = queue();
    for (number, bytes) in [(5, 2), (1, 2000), (5, 2), (3, 2), (1, 2000)] {
        assert!(queue.insert(sized(0, number, 50, bytes)));
    }
    assert_eq!((queue.offered(), queue.sent(1)), (vec![5, 1, 3], vec![5, 1, 3]));
    queue.take(3);
    assert_eq!((queue.count(), queue.bytes()), (0, 0));
}

#[test]
fn what_has_waited_longer_elsewhere_goes_first() {
    let mut queue = queue();
    (1..7).for_each(|_| drop(queue.run([])));
    queue.pay(0, 1);
    queue.insert(copy(9, 8, 2));
    queue.insert(copy(8, 5, 3));
    assert_eq!(queue.offered(), [3, 1, 2]);
}

#[test]
fn behind_a_backlog_what_was_signed_earlier_goes_first() {
    let mut queue = queue();
    (0..20).for_each(|_| drop(queue.run([])));
    (0..CAPACITY as u64).for_each(|number| assert!(queue.pay(0, number)));
    queue.insert(admitted(0, 1000, queue.height() + 48));
    queue.insert(admitted(0, 1001, queue.height() + 45));
    assert_eq!(queue.offered()[..3], [1001, 1000, 0]);
}

/// No block moves the height in an outage, so all that is signed in it has one expiry.
#[test]
fn what_is_sent_first_after_an_outage_runs_first() {
    let mut queue = queue_among(4);
    (0..20).for_each(|_| drop(queue.run([])));
    let (expires, sent) = (queue.height() + 49, 0..3 * CAPACITY as u64);
    sent.clone().for_each(|number| assert!(queue.insert(admitted(0, number, expires))));
    assert_eq!(queue.offered(), Vec::from_iter(sent));
}

#[test]
fn half_of_a_block_goes_to_the_oldest_and_half_to_the_nodes_in_turn() {
    let mut queue = queue();
    for number in 0..250 {
        let (peer, since) = if number < 50 { (0, 1) } else { (1 + number as u8 % 20, 2) };
        assert!(queue.insert(copy(peer, since, number)));
    }
    let block = &queue.offered()[..42];
    assert!((0..21).chain(50..70).all(|number| block.contains(&number)));
}

#[test]
fn a_leader_that_is_full_still_takes_what_goes_to_the_front() {
    let mut queue = queue();
    assert!((0..1000).any(|number| !queue.insert(copy(1, 1, number))));
    assert!(queue.insert(copy(1, FRONT, 1000)));
    assert_eq!(queue.offered()[0], 1000);
}

#[test]
fn a_leader_is_sent_twice_what_blocks_take_of_a_backlog() {
    let mut queue = queue_among(4);
    (0..200).for_each(|number| assert!(queue.pay(0, number)));
    assert_eq!(queue.sent(1).len(), 200);
    queue.take(30);
    queue.take(20);
    assert_eq!(queue.sent(2), Vec::from_iter(50..110));
}

#[test]
fn a_batch_that_the_link_refused_is_sent_again() {
    let mut queue = queue_among(4);
    (0..300).for_each(|number| assert!(queue.pay(0, number)));
    let batch = queue.batch(1);
    queue.take_back(1, batch);
    assert_eq!(queue.sent(1), Vec::from_iter(0..200));
}

#[test]
fn a_peers_copy_lapses_unless_a_client_sends_it_too() {
    let mut queue = queue();
    [1, 2].into_iter().for_each(|number| assert!(queue.insert(copy(9, 1, number))));
    assert_eq!(queue.sent(1), [0; 0]);
    queue.insert(admitted(0, 2, 50));
    (0..COPY_BLOCKS).for_each(|_| drop(queue.take(0)));
    assert_eq!((queue.sent(2), queue.count()), (vec![2], 1));
}

#[test]
fn a_block_is_topped_up_with_only_what_has_arrived_since() {
    let mut queue = queue();
    assert!(queue.pay(1, 1) && queue.insert(copy(1, 1, 2)));
    let latest = queue.latest();
    assert!(queue.insert(copy(1, FRONT, 3)) && queue.pay(1, 4) && queue.pay(1, 1));
    assert!(queue.in_block_order(latest, |_| true).into_iter().map(|it| number(it)).eq([3, 4]));
    assert!(queue.in_block_order(queue.latest(), |_| true).is_empty());
}
