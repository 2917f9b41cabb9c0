use super::*;
use stepwise_types::Outcome;

const CAPACITY: usize = 100;
const VALIDATORS: usize = 20;

fn id(number: u64) -> Hash {
    Hash::of(&number.to_le_bytes())
}

fn admitted(member: u8, number: u64, expires: Height) -> Admitted {
    let transaction = Transaction {
        signer: PublicKey([member; 32]),
        expires,
        nonce: Default::default(),
        call: "{}".to_owned(),
        signature: Default::default(),
    };
    Admitted { id: id(number), transaction, checking: Duration::ZERO, peer: None, since: 0 }
}

fn finalize(queue: &mut Queue, ids: impl IntoIterator<Item = Hash>) -> Vec<Hash> {
    let receipts: Vec<Receipt> =
        ids.into_iter().map(|id| Receipt { id, expires: 0, outcome: Outcome::Succeeded }).collect();
    queue.finalized(queue.height + 1, &receipts, CAPACITY)
}

fn queue() -> Queue {
    let mut queue = Queue::new(VALIDATORS);
    finalize(&mut queue, []);
    queue
}

fn offered(queue: &Queue) -> Vec<Hash> {
    queue.in_block_order(|_| true).iter().map(|admitted| admitted.id).collect()
}

#[test]
fn keeps_arrival_order_and_one_copy() {
    let mut queue = queue();
    for number in [5, 1, 5, 3, 1] {
        assert!(queue.insert(admitted(0, number, 50)));
    }
    assert_eq!(offered(&queue), [id(5), id(1), id(3)]);
    finalize(&mut queue, [id(5), id(1), id(3)]);
    assert_eq!((queue.count(), queue.bytes()), (0, 0));
}

#[test]
fn what_has_waited_longer_elsewhere_goes_first() {
    let mut queue = queue();
    queue.insert(Admitted { since: 7, ..admitted(0, 1, 50) });
    queue.insert(Admitted { since: 8, peer: Some(PublicKey([9; 32])), ..admitted(0, 2, 50) });
    queue.insert(Admitted { since: 5, peer: Some(PublicKey([8; 32])), ..admitted(0, 3, 50) });
    assert_eq!(offered(&queue), [id(3), id(1), id(2)]);
}

#[test]
fn a_flooding_member_leaves_room_for_others() {
    let mut queue = queue();
    let taken = (0..10_000).filter(|&number| queue.insert(admitted(0, number, 50))).count();
    assert_eq!(taken, CAPACITY * BLOCKS_HELD * 3 / 4);
    let others = (1..=255).filter(|&member| queue.insert(admitted(member, 10_000 + u64::from(member), 50)));
    assert_eq!(others.count(), CAPACITY * BLOCKS_HELD / 4);
}

#[test]
fn bytes_are_bounded() {
    let mut queue = Queue::new(VALIDATORS);
    for number in 0..2000 {
        let mut large = admitted(number as u8, number, 50);
        large.transaction.call = "x".repeat(100_000);
        queue.insert(large);
    }
    assert!((MAX_BYTES / 2..=MAX_BYTES).contains(&queue.bytes()));
}

#[test]
fn nothing_accepted_expires_when_this_node_gets_a_twentieth_of_each_full_block() {
    let (mut queue, mut number, mut refused) = (queue(), 0, 0);
    for _ in 0..300 {
        for _ in 0..CAPACITY / 2 {
            number += 1;
            refused += usize::from(!queue.insert(admitted(0, number, queue.height + 50)));
        }
        let mut block = offered(&queue);
        block.truncate(CAPACITY / 20);
        block.resize(CAPACITY, Hash::default());
        assert_eq!(finalize(&mut queue, block), []);
    }
    assert!(refused > 0);
}

/// The refusals and the longest wait, while each block takes so many of this node's transactions. None may expire.
fn refusals(offered_each: usize, taken: impl Iterator<Item = usize>) -> (usize, Height) {
    let (mut queue, mut number, mut refused, mut longest) = (queue(), 0, 0, 0);
    for taken in taken {
        for _ in 0..offered_each {
            number += 1;
            refused += usize::from(!queue.insert(admitted(0, number, queue.height + 50)));
        }
        let mut block = offered(&queue);
        block.truncate(taken);
        block.resize(taken * VALIDATORS, Hash::default());
        assert_eq!(finalize(&mut queue, block), []);
        longest =
            queue.entries.values().map(|entry| queue.height + 1 - entry.arrived).fold(longest, Height::max);
    }
    (refused, longest)
}

#[test]
fn the_door_stays_open_while_blocks_grow_after_a_start() {
    assert_eq!(refusals(10, [2, 4, 4, 6, 8, 10, 12, 15, 15, 15].into_iter()).0, 0);
}

#[test]
fn the_door_closes_two_blocks_into_an_overload_and_bounds_every_wait() {
    assert_eq!(refusals(10, [2; 2].into_iter()).0, 0);
    assert_eq!(refusals(10, [2; 3].into_iter()).0, 10);
    let (_, longest) = refusals(10, [2; 100].into_iter());
    assert!(longest <= 10, "one waited {longest} blocks");
}

#[test]
fn nothing_accepted_expires_when_full_blocks_shrink_fourfold() {
    assert!(refusals(30, [8; 30].into_iter().chain([2; 70])).0 > 0);
}

#[test]
fn what_has_rested_is_not_passed_over_by_the_backlog_in_front_of_it() {
    let mut queue = queue();
    queue.insert(admitted(0, 0, 50));
    (0..2).for_each(|_| queue.set_aside(&[id(0)]));
    let mut numbers = 1..;
    while queue.contains(&id(0)) {
        for number in numbers.by_ref().take(20) {
            queue.insert(Admitted { since: queue.height, ..admitted(0, number, queue.height + 50) });
        }
        let mut block = offered(&queue);
        block.truncate(5);
        block.resize(CAPACITY, Hash::default());
        assert_eq!(finalize(&mut queue, block), []);
    }
}

#[test]
fn transactions_that_cannot_run_do_not_close_the_door() {
    let mut queue = queue();
    (0..CAPACITY as u64).for_each(|number| assert!(queue.insert(admitted(0, number, 90))));
    for _ in 0..20 {
        finalize(&mut queue, vec![Hash::default(); CAPACITY]);
    }
    assert!(queue.insert(admitted(0, 1000, queue.height + 50)));
}

#[test]
fn half_of_a_block_goes_to_the_oldest_and_half_to_the_nodes_in_turn() {
    let mut queue = queue();
    for number in 0..250 {
        let (peer, since) = if number < 50 { (0, 1) } else { (1 + number as u8 % 20, 2) };
        assert!(queue.insert(Admitted {
            peer: Some(PublicKey([peer; 32])),
            since,
            ..admitted(0, number, 50)
        }));
    }
    let block = &offered(&queue)[..42];
    assert!((0..21).chain(50..70).all(|number| block.contains(&id(number))));
}

#[test]
fn a_leader_is_sent_twice_what_blocks_take_of_a_backlog() {
    let mut queue = queue();
    (0..200).for_each(|number| assert!(queue.insert(admitted(0, number, 50))));
    assert_eq!(queue.window(), usize::MAX);
    finalize(&mut queue, (0..30).map(id));
    finalize(&mut queue, (30..50).map(id));
    assert_eq!(queue.window(), 60);
}

#[test]
fn refuses_what_would_expire_in_the_queue() {
    let mut queue = queue();
    for number in 0..2 * CAPACITY as u64 {
        queue.insert(admitted(0, number, 50));
    }
    assert!(!queue.insert(admitted(1, 1000, queue.height + 2)));
    assert!(queue.insert(admitted(1, 1000, queue.height + 3)));
}

#[test]
fn a_retry_near_its_expiry_is_refused_when_other_nodes_fill_the_blocks() {
    let (mut queue, mut number, mut accepted) = (queue(), 0, 0);
    for round in 0..200 {
        for _ in 0..CAPACITY / 2 {
            number += 1;
            let blocks_left = if round < 20 { 50 } else { 1 + number % 50 };
            accepted += usize::from(queue.insert(admitted(0, number, queue.height + blocks_left)));
        }
        let mut block = offered(&queue);
        block.truncate(CAPACITY / 4);
        block.resize(CAPACITY, Hash::default());
        assert_eq!(finalize(&mut queue, block), []);
    }
    assert!(accepted > 150 * CAPACITY / 4, "only {accepted} were accepted");
}

#[test]
fn a_transaction_that_cannot_run_is_retried_less_and_less_until_it_expires() {
    let mut queue = queue();
    queue.insert(admitted(0, 0, 50));
    let (mut tries, mut expired) = (Vec::new(), Vec::new());
    for number in 1..50 {
        assert!(queue.insert(Admitted { since: queue.height, ..admitted(1, number, 100) }));
        if offered(&queue).contains(&id(0)) {
            tries.push(number);
        }
        expired = finalize(&mut queue, [id(number)]);
    }
    assert_eq!(tries, [1, 2, 4, 8, 16, 25, 34, 43]);
    assert_eq!(expired, [id(0)]);
}

#[test]
fn a_peers_copy_lapses_unless_a_client_sends_it_too() {
    let mut queue = queue();
    for number in [1, 2] {
        queue.insert(Admitted { peer: Some(PublicKey([9; 32])), ..admitted(0, number, 50) });
    }
    assert_eq!(queue.outgoing(0).count(), 0);
    queue.insert(admitted(0, 2, 50));
    for _ in 0..COPY_BLOCKS {
        assert_eq!(finalize(&mut queue, []), []);
    }
    assert_eq!(queue.outgoing(0).map(|(_, admitted, _)| admitted.id).collect::<Vec<_>>(), [id(2)]);
    assert_eq!(queue.count(), 1);
}

#[test]
fn a_resend_that_runs_through_another_node_does_not_put_the_backlog_to_rest() {
    let (mut queue, mut number) = (queue(), 0);
    for _ in 0..200 {
        for _ in 0..CAPACITY / 2 {
            number += 1;
            queue.insert(admitted(0, number, queue.height + 50));
        }
        let waiting: Vec<Hash> = queue.outgoing(0).map(|(_, admitted, _)| admitted.id).collect();
        assert_eq!(waiting.len(), queue.count());
        // The newest has waited longer on another node, so it runs with the oldest.
        let mut block: Vec<Hash> =
            waiting.iter().take(CAPACITY / 10).chain(waiting.last()).copied().collect();
        block.resize(CAPACITY, Hash::default());
        assert_eq!(finalize(&mut queue, block), []);
    }
}

#[test]
fn new_code_ends_a_rest() {
    let mut queue = queue();
    queue.insert(admitted(0, 1, 50));
    (0..4).for_each(|_| queue.set_aside(&[id(1)]));
    finalize(&mut queue, []);
    assert_eq!(offered(&queue), []);
    queue.wake();
    assert_eq!(offered(&queue), [id(1)]);
}

#[test]
fn missing_the_first_block_after_new_code_starts_no_long_rest() {
    let mut queue = queue();
    queue.insert(admitted(0, 1, 50));
    (0..4).for_each(|_| queue.set_aside(&[id(1)]));
    queue.wake();
    queue.insert(admitted(0, 2, 50));
    finalize(&mut queue, [id(2)]);
    assert_eq!(offered(&queue), [id(1)]);
}

#[test]
fn any_number_may_be_passed_over_while_items_are_parked() {
    for (has_parked_items, passed_over) in [(false, 0), (true, 20)] {
        let mut queue = Queue { has_parked_items, ..queue() };
        (0..=20).for_each(|number| assert!(queue.insert(admitted(0, number, 50))));
        finalize(&mut queue, [id(20)]);
        assert_eq!(queue.local_passed_over, passed_over);
    }
}

#[test]
fn what_is_held_back_takes_no_room_and_then_goes_first_in_its_order() {
    let mut queue = queue();
    let held = 0..10 * CAPACITY as u64;
    for number in held.clone() {
        assert!(queue.insert(admitted(number as u8, number, 50)));
        queue.hold_back([(id(number), Some("giant".to_owned()))]);
    }
    for number in 5000..5009 {
        assert!(queue.insert(admitted(0, number, 50)));
        assert_eq!((offered(&queue), queue.outgoing(0).count()), (vec![id(number)], 1));
        finalize(&mut queue, [id(number)]);
        queue.release(|account| account == "giant");
    }
    queue.insert(Admitted { since: queue.height, ..admitted(0, 6000, 50) });
    assert_eq!(queue.first_resumed(queue.height - 1), None);
    queue.release(|_| false);
    assert_eq!(offered(&queue), held.clone().chain([6000]).map(id).collect::<Vec<_>>());
    let resent = queue.outgoing(queue.first_resumed(queue.height - 1).unwrap());
    assert_eq!((resent.count(), queue.first_resumed(queue.height)), (held.count() + 1, None));
}

#[test]
fn what_was_held_back_is_forwarded_before_the_backlog_that_came_later() {
    let mut queue = queue();
    queue.insert(admitted(0, 0, 50));
    queue.hold_back([(id(0), Some("giant".to_owned()))]);
    (1..100).for_each(|number| assert!(queue.insert(admitted(0, number, 50))));
    queue.release(|_| false);
    assert_eq!(queue.outgoing(0).next().unwrap().1.id, id(0));
}

/// Six blocks' worth of quick clients wait at the door, and each that gets in is replaced. The slow ones
/// try once a block, always after the quick ones have taken the room that it freed.
#[test]
fn a_client_that_retries_slowly_gets_in_before_it_is_too_late() {
    const TAKEN: usize = 20;
    let (mut queue, mut numbers) = (queue(), 0..);
    let (mut quick, mut slow) = (Vec::new(), Vec::new());
    for round in 0..200 {
        let expires = queue.height + 50;
        let mut sign = || (numbers.next().unwrap(), expires);
        quick.resize_with(6 * TAKEN, &mut sign);
        quick.sort_by_key(|&(number, _)| id(number * 1000 + round));
        slow.push(sign());
        for waiting in [&mut quick, &mut slow] {
            waiting.retain(|&(number, expires)| !queue.insert(admitted(0, number, expires)));
            assert!(waiting.iter().all(|&(_, expires)| expires > queue.height), "one never got in");
        }
        let mut block = offered(&queue);
        block.truncate(TAKEN);
        block.resize(CAPACITY, Hash::default());
        assert_eq!(finalize(&mut queue, block), []);
    }
    assert!(!slow.is_empty(), "the door never closed");
}
