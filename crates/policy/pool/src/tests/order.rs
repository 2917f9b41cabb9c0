//! The order in a block, and what leaders are sent.

use super::*;

#[test]
fn keeps_arrival_order_and_one_copy() {
    let mut queue = queue();
    for (number, bytes) in [(5, 2), (1, 2000), (5, 2), (3, 2), (1, 2000)] {
        assert!(queue.keep(sized(0, number, 50, bytes)));
    }
    assert_eq!((queue.offered(), queue.sent(1)), (vec![5, 1, 3], vec![5, 1, 3]));
    queue.take(3);
    assert_eq!((queue.count(), queue.totals().bytes), (0, 0));
}

#[test]
fn what_has_waited_longer_elsewhere_goes_first() {
    let mut queue = queue();
    (1..7).for_each(|_| drop(queue.run([])));
    queue.pay(0, 1);
    queue.copy(9, 8, 2);
    queue.copy(8, 5, 3);
    assert_eq!(queue.offered(), [3, 1, 2]);
}

#[test]
fn behind_a_backlog_what_was_signed_earlier_goes_first() {
    let mut queue = queue();
    (0..20).for_each(|_| drop(queue.run([])));
    queue.fill(0, 0..2 * CAPACITY as u64);
    queue.take(CAPACITY);
    queue.keep(admitted(0, 1000, queue.height() + 48));
    queue.keep(admitted(0, 1001, queue.height() + 45));
    assert_eq!(queue.offered()[..3], [1001, 1000, 100]);
}

/// No block moves the height in an outage, so all that is signed in it has one expiry.
#[test]
fn what_is_sent_first_after_an_outage_runs_first() {
    let mut queue = queue_among(4);
    (0..20).for_each(|_| drop(queue.run([])));
    let (expires, sent) = (queue.height() + 49, 0..3 * CAPACITY as u64);
    sent.clone().for_each(|number| assert!(queue.keep(admitted(0, number, expires))));
    assert_eq!(queue.offered(), Vec::from_iter(sent));
}

/// Each of 20 nodes has a part of 3.1 calls. The oldest are those of a node that claims far more.
#[test]
fn a_block_takes_what_each_node_claims_of_its_part_and_then_the_oldest() {
    let mut queue = queue();
    for number in 0..250 {
        let (peer, since) = if number < 50 { (0, 1) } else { (1 + number as u16 % 20, 2) };
        let label = Label::new((since, 0), true);
        assert!(queue.copy_labelled(
            peer,
            if (25..70).contains(&number) { label.claimed() } else { label },
            number
        ));
    }
    let first = iter::once(25).chain(50..70).chain(26..42);
    assert_eq!(queue.first(62), Vec::from_iter(first.chain(0..25)));
}

#[test]
fn no_peer_can_keep_anothers_claim_from_a_call() {
    let mut queue = queue();
    let claimed = Label::new((1, 0), true).claimed();
    (0..300).for_each(|number| assert!(queue.copy_labelled(1, claimed, number)));
    queue.copy_labelled(2, claimed, 299);
    assert!(queue.first(5).contains(&299));
}

#[test]
fn no_peer_can_reorder_what_another_node_claims_or_has_accepted() {
    let mut queue = queue();
    (0..20).for_each(|_| drop(queue.run([])));
    (0..3)
        .for_each(|number| assert!(queue.copy_labelled(1, Label::new((5, number), true).claimed(), number)));
    (3..6).for_each(|number| assert!(queue.insert(admitted(0, number, 100))));
    [2, 5].into_iter().for_each(|number| assert!(queue.copy(2, 0, number)));
    assert_eq!(queue.offered(), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn a_leader_is_sent_twice_what_blocks_take_of_a_backlog() {
    let mut queue = Node { others_fill_blocks: true, ..queue_among(4) };
    queue.fill(0, 0..200);
    assert_eq!(queue.sent(1).len(), CAPACITY * 3 / 2);
    [0, 20, 30].into_iter().for_each(|count| drop(queue.take(count)));
    assert_eq!(queue.sent(2), Vec::from_iter(50..110));
}

#[test]
fn a_batch_that_the_link_refused_is_sent_again() {
    let mut queue = queue_among(4);
    queue.fill(0, 0..300);
    let batch = queue.batch(1);
    let first = Vec::from_iter(batch.transactions().map(|(_, it)| number(it)));
    queue.take_back(1, batch);
    assert!(!first.is_empty() && queue.sent(1) == first);
}

#[test]
fn a_peers_copy_lapses_unless_a_client_sends_it_too() {
    let mut queue = queue();
    [1, 2].into_iter().for_each(|number| assert!(queue.copy(9, 1, number)));
    assert_eq!(queue.sent(1), [0; 0]);
    queue.keep(admitted(0, 2, 50));
    (0..copies::COPY_BLOCKS).for_each(|_| drop(queue.take(0)));
    assert_eq!((queue.sent(2), queue.count()), (vec![2], 1));
}

#[test]
fn a_block_is_topped_up_with_only_what_has_arrived_since() {
    let mut queue = queue();
    assert!(queue.pay(1, 1) && queue.copy(1, 1, 2));
    let latest = queue.latest();
    assert!(queue.copy(1, 0, 3) && queue.pay(1, 4) && queue.pay(1, 1));
    assert!(queue.in_block_order(latest, u64::MAX, &|_| true).map(|(it, _)| number(it)).eq([3, 4]));
    assert_eq!(queue.in_block_order(queue.latest(), u64::MAX, &|_| true).count(), 0);
}

#[test]
fn a_leader_that_one_peer_has_filled_still_takes_anothers_calls() {
    let mut queue = queue();
    assert!((0..10_000).any(|number| !queue.copy(1, 0, number)));
    assert!(queue.copy_labelled(2, Label::new((1, 0), true).claimed(), 10_000));
    assert!(queue.first(4).contains(&10_000));
}

/// After an outage all calls have one expiry, and the node that serves first gets the oldest.
#[test]
fn calls_that_came_at_one_height_run_in_the_order_of_their_arrival_at_any_node() {
    let (mut early, mut leader) = (queue_among(4), queue_among(4));
    leader.restart_after(10, |_| 0);
    early.set_time(60_000);
    early.fill(0, 0..4);
    leader.set_time(60_500);
    leader.fill(0, 4..8);
    early.batch(1).transactions().for_each(|(label, it)| leader.insert_copy(key(1), label, it.clone()));
    assert_eq!(leader.offered(), Vec::from_iter(0..8));
}

#[test]
fn labels_are_pinned() {
    let labels = [true, false].map(|is_accepted| Label::new((4, 9), is_accepted).0);
    assert_eq!(labels, [0x2000_0000_0100_0009, 0x6000_0000_0100_0009]);
}

#[test]
fn any_label_from_a_peer_is_safe() {
    let mut queue = queue();
    for (number, label) in (0..).zip([0, u64::MAX, (1 << 61) - 1, (1 << 62) - 1, 1 << 63]) {
        assert!(queue.copy_labelled(1, Label(label), number));
    }
    assert_eq!(queue.take(9).len(), 5);
}

#[test]
fn a_leader_that_one_member_has_filled_still_takes_anothers_call_from_the_same_peer() {
    let mut queue = queue();
    assert!((0..10_000).any(|number| !queue.copy(1, 0, number)));
    queue.insert_copy(key(1), Label::new((1, 0), true), admitted(7, 10_000, 100));
    assert!(queue.first(4).contains(&10_000));
}

#[test]
fn a_call_that_comes_behind_anothers_flood_is_sent_at_once_and_ahead_of_it() {
    // One is accepted, and the other has too little time left for that.
    for life in [50, 1] {
        let mut queue = queue_among(4);
        queue.fill(0, 0..300);
        assert!(queue.sent(1).len() > 40);
        assert_eq!(queue.insert(admitted(7, 300, queue.height() + life)), life == 50);
        assert_eq!(queue.sent(1), [300]);
        assert!(queue.sent(2)[..10].contains(&300));
    }
}

/// Accepted calls that came earlier fill one window, and other members' queued ones the two others.
#[test]
fn a_late_accepted_call_is_sent_before_those_that_expire_after_it() {
    let mut queue = queue_among(60);
    for (member, numbers, expires, answer) in
        [(1, 0..20, 51, Answer::Accepted), (2, 20..21, 20, Answer::Accepted), (3, 21..40, 15, Answer::Queued)]
    {
        for number in numbers {
            assert!(queue.keep(signed(member * 100 + number as u16, number, expires, 2)));
            queue.queue.overrule(&queue.id(number), answer);
        }
    }
    (0..5).for_each(|_| drop(queue.run([])));
    assert!(queue.sent(1).contains(&20));
}

#[test]
fn a_leader_takes_the_news_that_a_copy_is_claimed_and_runs_it_before_older_ones() {
    let mut queue = queue();
    (0..40).for_each(|_| drop(queue.run([])));
    assert!(queue.copy(1, 0, 1) && queue.copy(2, 39, 2));
    assert_eq!(queue.offered(), [1, 2]);
    // Release 0.8.0 also backdates such a call, here from block 39 to block 14.
    queue.copy_labelled(2, Label(0x2000_0000_03a0_0000), 2);
    assert_eq!(queue.offered(), [2, 1]);
}

/// Every leader's fuse blows once it has taken a fifth of the node's even share of a block.
#[test]
fn nothing_accepted_expires_while_blocks_hold_a_fifth_of_their_limit() {
    let mut queue = queue_among(4);
    (0..2000).for_each(|number| _ = queue.pay(0, number));
    while queue.count() > 0 {
        let expired = queue.run(queue.before_fuse(CAPACITY / 20));
        assert!(expired.is_empty(), "{expired:?}");
    }
}
