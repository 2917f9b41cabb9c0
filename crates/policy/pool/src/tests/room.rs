//! How much a node accepts, and that all of it runs in time.

use super::*;

/// Every node is flooded at once, and each gets an even share of the blocks.
#[test]
fn nothing_that_is_accepted_before_an_overload_shows_expires() {
    for (validators, blocks_left) in [(4, 50), (20, 50), (100, 50), (20, 20)] {
        let mut queue = queue_among(validators);
        let expires = queue.height() + blocks_left;
        let taken = (0..2000).filter(|&number| queue.keep(admitted(number as u8, number, expires))).count();
        assert!(taken >= 10 * CAPACITY / validators, "only {taken} were taken");
        while queue.count() > 0 {
            queue.take(CAPACITY / validators);
        }
    }
}

/// Blocks hold a fifth of what their size suggests.
#[test]
fn nothing_expires_in_a_sudden_flood_of_dear_calls() {
    let mut queue = queue_among(4);
    (0..2000).for_each(|number| _ = queue.pay_dearly(0, number, 5));
    while queue.count() > 0 {
        let expired = queue.run(queue.first(CAPACITY / 20));
        assert!(expired.is_empty(), "{} expired", expired.len());
    }
}

/// The node gets no more than its part, and every fourth leader gives it nothing.
#[test]
fn nothing_expires_in_a_sudden_flood_of_which_blocks_take_only_what_is_reserved() {
    let mut queue = queue_among(4);
    (0..2000).for_each(|number| _ = queue.pay(0, number));
    assert!(queue.totals().accepted >= 3 * CAPACITY as u64);
    while queue.count() > 0 {
        let claimed = queue.entries.values().filter(|it| it.is_claimed).map(|it| number(&it.checked));
        let part = if queue.height().is_multiple_of(4) { 0 } else { (CAPACITY * 5 / 8).div_ceil(4) };
        let taken = Vec::from_iter(claimed.take(part));
        assert_eq!(queue.run(taken), [0; 0]);
    }
}

/// The flood follows common traffic that fills most of each block, or an overload of that. In one case only every
/// other call is dear.
#[test]
fn nothing_expires_when_calls_suddenly_get_dear() {
    const CALLS: usize = 8000;
    for (validators, times, every, before) in [(4, 10, 1, 1), (4, 30, 2, 1), (20, 10, 1, 1), (4, 10, 1, 3)] {
        let (mut queue, mut numbers, share) = (queue_among(validators), 0.., CALLS / validators);
        queue.expect(BlockSize { validators, ..blocks_of(CALLS) });
        for _ in 0..12 {
            numbers.by_ref().take(before * share).for_each(|number| _ = queue.pay(0, number));
            queue.take(share);
        }
        let first = numbers.start;
        let cost = |number: u64| if number >= first && number.is_multiple_of(every) { times } else { 1 };
        numbers.take(5 * CALLS).for_each(|number| _ = queue.pay_dearly(0, number, cost(number)));
        let mut ran = 0;
        while queue.count() > 0 {
            let mut spent = 0;
            let fits = |number: &u64| (spent += cost(*number), spent <= share as u64).1;
            let count = queue.offered().into_iter().take_while(fits).count();
            ran += queue.take(count).iter().filter(|number| **number >= first).count();
        }
        assert!(ran * times as usize >= share, "only {ran} were taken");
    }
}

/// The pace has seen the calls by then, so it expects few of them.
#[test]
fn dear_calls_that_blocks_carry_are_not_refused() {
    let (mut queue, mut numbers) = (queue_among(4), 0..);
    for calls in [8000, 8000, 1000, 1000, 1000, 1000] {
        queue.expect(BlockSize { validators: 4, ..blocks_of(calls) });
        numbers.by_ref().take(900).for_each(|number| _ = queue.pay_dearly(0, number, 8));
        assert_eq!(queue.take(900).len(), 900);
    }
}

#[test]
fn bytes_are_bounded() {
    // The second is the largest block that can be chosen.
    for (transfers, mib, slack) in [(150_000, 512..=512, 101_000), (400_000, 1100..=1200, 201_000)] {
        let mut queue = queue();
        queue.expect(BlockSize { validators: 4, ..blocks_of(transfers) });
        for number in 0..6400 {
            queue.insert(sized(number as u8, number, 50, 100_000));
        }
        let stepwise_types::api::PoolTotals { bytes, limit_bytes, .. } = queue.totals();
        assert!((limit_bytes..=limit_bytes + slack).contains(&bytes), "{bytes} of {limit_bytes}");
        assert!(mib.contains(&(limit_bytes >> 20)), "{limit_bytes}");
    }
}

/// The refusals and the longest wait, while each block takes so many of this node's transactions, of so many
/// that it was expected to hold in all. None may expire.
fn refusals(offered_each: usize, blocks: impl IntoIterator<Item = (usize, usize)>) -> (usize, Height) {
    let (mut queue, mut numbers, mut refused, mut longest) = (queue(), 0.., 0, 0);
    for (taken, expected) in blocks {
        queue.hold(expected);
        refused += numbers.by_ref().take(offered_each).filter(|&number| !queue.pay(0, number)).count();
        queue.take(taken);
        let waits =
            queue.entries.values().filter(|it| it.is_accepted).map(|it| queue.height() + 1 - it.ready_at);
        longest = waits.fold(longest, Height::max);
    }
    (refused, longest)
}

#[test]
fn nothing_accepted_expires_when_this_node_gets_a_twentieth_of_each_full_block() {
    assert!(refusals(CAPACITY / 2, [(CAPACITY / 20, CAPACITY); 300]).0 > 0);
}

#[test]
fn the_door_stays_open_while_blocks_grow_after_a_start() {
    let blocks = [2, 4, 4, 6, 8, 10, 12, 15, 15, 15].map(|taken| (taken, taken * VALIDATORS));
    let (mut queue, mut numbers) = (queue(), 0..);
    for (taken, expected) in blocks {
        queue.hold(expected);
        queue.fill(0, numbers.by_ref().take(10));
        assert_eq!(queue.take(taken).len(), taken);
    }
}

/// Blocks take less than the node's part.
#[test]
fn the_door_closes_in_a_lasting_overload_and_bounds_every_wait() {
    assert_eq!(refusals(10, [(2, CAPACITY); 4]).0, 0);
    let (refused, longest) = refusals(10, [(2, CAPACITY); 100]);
    assert!(refused > 800 && longest <= 40, "{refused} were queued, and one waited {longest} blocks");
}

#[test]
fn nothing_accepted_expires_when_full_blocks_shrink_fourfold() {
    for expected in [CAPACITY / 4, CAPACITY] {
        assert!(refusals(30, [(8, CAPACITY); 30].into_iter().chain([(2, expected); 70])).0 > 0);
    }
}

/// Members with nothing waiting go to the front. The next four blocks take one of this node's transactions each.
#[test]
fn under_a_backlog_what_could_not_outlive_a_few_lean_blocks_is_refused() {
    let (mut queue, mut numbers) = (queue_among(4), 0..);
    for _ in 0..10 {
        numbers.by_ref().take(CAPACITY).for_each(|number| _ = queue.pay(0, number));
        queue.take(CAPACITY / 4);
    }
    let offer = |left: &Height| queue.insert(admitted(*left as u8, 5000 + left, queue.height() + left));
    assert_eq!(Vec::from_iter((1..=10).rev().chain([50]).filter(offer)), [50]);
    [1, 1, 1, 1, CAPACITY / 4].into_iter().for_each(|count| drop(queue.take(count)));
}

#[test]
fn a_retry_near_its_expiry_is_refused_when_other_nodes_fill_the_blocks() {
    let (mut queue, mut numbers, mut ran) = (queue(), 1.., 0);
    for round in 0..200 {
        for number in numbers.by_ref().take(CAPACITY / 2) {
            let blocks_left = if round < 20 { 50 } else { 1 + number % 50 };
            queue.insert(admitted(0, number, queue.height() + blocks_left));
        }
        ran += queue.take(CAPACITY / 4).len();
    }
    assert!(ran > 150 * CAPACITY / 4, "only {ran} ran");
}

/// Six blocks' worth of quick clients wait for room, and each that gets in is replaced. The slow ones
/// try once a block, always after the quick ones have taken the room that it freed.
#[test]
fn a_client_that_retries_slowly_gets_in_before_it_is_too_late() {
    const TAKEN: usize = 20;
    let (mut queue, mut numbers) = (queue(), 0u64..);
    let (mut quick, mut slow) = (Vec::new(), Vec::new());
    for round in 0..200 {
        let expires = queue.height() + 50;
        let mut sign = || (numbers.next().unwrap(), expires);
        quick.resize_with(6 * TAKEN, &mut sign);
        quick.sort_by_key(|&(number, _)| Hash::of(&(number * 1000 + round).to_le_bytes()));
        slow.push(sign());
        for waiting in [&mut quick, &mut slow] {
            waiting.retain(|&(number, expires)| !queue.insert(admitted(0, number, expires)));
            assert!(waiting.iter().all(|&(_, expires)| expires > queue.height()), "one never got in");
        }
        queue.take(TAKEN);
    }
    assert!(!slow.is_empty(), "nobody was refused");
}

/// Blocks hold half of the traffic for 24 blocks, and then a fifth more than all of it. Clients resend in no order.
#[test]
fn every_payment_gets_in_after_blocks_were_small_for_a_while() {
    let (mut queue, mut numbers, mut unsent) = (queue_among(4), 0u64.., Vec::new());
    let member = |number| (draw(number) >> 8) as u8 >> (draw(number) % 8);
    queue.restart_after(TRAFFIC, member);
    for block in 0..80 {
        let (height, taken) = (queue.height(), TRAFFIC * if block < 24 { 50 } else { 120 } / 100);
        queue.expect(BlockSize { validators: 4, ..blocks_of(4 * taken) });
        unsent.extend(numbers.by_ref().take(TRAFFIC).map(|number| (number, height + 50)));
        unsent.sort_by_cached_key(|(number, _)| draw(number << 8 | height));
        unsent.retain(|&(number, expires)| {
            assert!(expires >= height + 10, "one was given up");
            (number + height) % 2 == 0 || !queue.insert(admitted(member(number), number, expires))
        });
        queue.take(taken);
    }
}

#[test]
fn an_accepted_call_outlives_four_blocks_that_it_misses() {
    let mut queue = queue_among(4);
    let accepted = (1..9).filter(|&blocks| queue.insert(admitted(0, blocks, queue.height() + blocks)));
    assert_eq!(accepted.count(), 4);
    assert!((0..4).all(|_| queue.run([]).is_empty()));
}

#[test]
fn only_calls_that_got_a_202_count_as_accepted() {
    let mut queue = queue_among(4);
    assert!(queue.pay(0, 1) && !queue.insert(admitted(0, 2, queue.height() + 3)));
    let (all, own) = (queue.totals(), queue.queue_of(key(0)));
    assert_eq!([all.accepted, all.queued, own.accepted, own.queued], [1; 4]);
}
