//! What gets in after an outage.

use super::*;

#[test]
fn every_payment_of_a_long_outage_gets_in_if_blocks_carry_the_traffic() {
    all_get_in_after(30, |_| (100, 105));
}

/// The first blocks hold under half of what the node expects.
#[test]
fn a_long_first_queue_after_an_outage_shuts_out_none_of_the_oldest() {
    all_get_in_after(35, |height| (if height < 3 { 150 } else { 100 }, if height < 10 { 70 } else { 120 }));
}

/// Clients resend each refused payment every other block, in no order, until it has 10 blocks left. `percents` gives
/// what the node expects of each block, and what that takes, in percent of the traffic.
fn all_get_in_after(outage_blocks: usize, percents: fn(Height) -> (usize, usize)) {
    // The members send alike, or the busiest hundreds of times as much as most.
    let members: [fn(u32) -> u8; 3] = [|_| 0, |it| (it % 30) as u8, |it| (it >> 8) as u8 >> (it % 8)];
    // What waited through the outage may come again in one lump.
    for (member, lump) in members.into_iter().flat_map(|it| [(it, 0), (it, (outage_blocks * TRAFFIC) as u64)])
    {
        let (mut queue, mut numbers) = (queue_among(4), 0u64..);
        let mut sign =
            |count, height| Vec::from_iter(numbers.by_ref().take(count).map(|it| (it, height + 50)));
        let mut unsent = sign(outage_blocks * TRAFFIC, queue.height());
        queue.restart_after(TRAFFIC, |number| member(draw(number)));
        for _ in 0..100 {
            let height = queue.height();
            let (expected, taken) = percents(height);
            queue.expect(BlockSize { validators: 4, ..blocks_of(4 * TRAFFIC * expected / 100) });
            unsent.extend(sign(TRAFFIC, height));
            unsent.sort_by_cached_key(|(number, _)| draw(number << 8 | height));
            unsent.retain(|&(number, expires)| {
                assert!(
                    expires >= height + 10,
                    "one of member {} was given up in block {height}",
                    member(draw(number))
                );
                (number.max(lump) + height) % 2 == 0
                    || !queue.insert(admitted(member(draw(number)), number, expires))
            });
            queue.take(TRAFFIC * taken / 100);
        }
    }
}

#[test]
fn new_payments_do_not_take_the_room_between_the_resends_of_the_oldest() {
    resend_in_lumps_after(34, true);
}

/// The 40 blocks before clients give up hold 35.95 blocks of traffic.
#[test]
fn every_payment_of_an_outage_gets_in_while_blocks_have_room_for_it() {
    resend_in_lumps_after(35, true);
}

/// As on a node that holds a state, and none of the blocks before it.
#[test]
fn no_payment_of_an_outage_expires_where_no_shares_are_known() {
    resend_in_lumps_after(34, false);
}

/// The first blocks after a restart hold as little as on real nodes, and the later ones just the traffic. New payments
/// come all the time, and each client resends after two blocks, so those of the outage come in lumps.
fn resend_in_lumps_after(outage_blocks: u64, has_blocks: bool) {
    const TICKS: u64 = 4;
    let stranded = outage_blocks * TRAFFIC as u64;
    for (kinds_of_member, lump_ticks) in [1, 8].into_iter().flat_map(|it| [(it, 1), (it, 3), (it, 6)]) {
        let member = |number| (draw(number) >> 8) as u8 >> (draw(number) % kinds_of_member);
        let (mut queue, mut numbers, mut forwarded) = (queue_among(4), stranded.., 0);
        let mut unsent = Vec::from_iter((0..stranded).map(|it| (it, 50, it * lump_ticks / stranded)));
        queue.restart_after(TRAFFIC * usize::from(has_blocks), member);
        for height in 0..100 {
            let percent = [10, 25, 30, 45, 55, 65, 85, 80].get(height as usize).copied().unwrap_or(100);
            queue.expect(BlockSize { validators: 4, ..blocks_of(4 * TRAFFIC * percent.max(50) / 100) });
            for tick in height * TICKS..(height + 1) * TICKS {
                unsent.extend(
                    numbers.by_ref().take(TRAFFIC / TICKS as usize).map(|it| (it, height + 50, tick)),
                );
                unsent.sort_by_cached_key(|(number, ..)| draw(number << 12 | tick));
                unsent.retain(|&(number, expires, first)| {
                    assert!(expires >= height + 10, "one that expires at {expires} was given up");
                    let is_due = tick.checked_sub(first).is_some_and(|ticks| ticks % (2 * TICKS) == 0);
                    !is_due || !queue.keep(admitted(member(number), number, expires))
                });
                // What comes in the second half of a slot misses its block.
                if tick % TICKS == 1 {
                    forwarded = queue.count();
                }
            }
            queue.take(forwarded.min(TRAFFIC * percent / 100));
        }
        assert_eq!(queue.expired.len(), 0);
    }
}

/// The others have run the outage's payments for 18 blocks. New ones come first to the room that each block frees.
#[test]
fn a_node_that_comes_back_late_lets_the_oldest_in_first() {
    let (mut queue, mut numbers) = (queue_among(4), 0..);
    queue.restart_after(TRAFFIC, |number| draw(number) as u8);
    queue.expect(BlockSize { validators: 4, ..blocks_of(4 * TRAFFIC) });
    let block = Vec::from_iter((0..4 * TRAFFIC as u64).map(|it| admitted(draw(it) as u8, !it, 51)));
    (2..20).for_each(|height| drop(queue.finalized(height, &receipts(&block), &volume(&block), |_| false)));
    let (mut old, mut new) = (Vec::from_iter(numbers.by_ref().take(20 * TRAFFIC)), Vec::new());
    while !old.is_empty() {
        assert!(queue.height() <= 41, "{} were given up", old.len());
        new.extend(numbers.by_ref().take(TRAFFIC).map(|number| (number, queue.height() + 50)));
        new.retain(|&(number, expires)| !queue.insert(admitted(draw(number) as u8, number, expires)));
        old.retain(|&number| !queue.insert(admitted(draw(number) as u8, number, 51)));
        queue.take(TRAFFIC);
    }
}

#[test]
fn a_stall_of_two_seconds_between_short_blocks_queues_no_payment() {
    let (mut queue, mut numbers) = (queue_among(4), 0..);
    queue.restart_after(TRAFFIC, |number| draw(number) as u8);
    let time = std::time::Duration::from_millis(500);
    queue.expect(BlockSize { validators: 4, time, ..blocks_of(2 * TRAFFIC) });
    for blocks in [1, 1, 1, 1, 1, 1, 1, 1, 5, 1, 1, 1, 1, 1, 1] {
        for number in numbers.by_ref().take(blocks * TRAFFIC) {
            assert!(queue.pay(draw(number) as u8, number), "payment {number} was only queued");
        }
        queue.take(2 * TRAFFIC);
    }
}

/// So is one with under five blocks left.
#[test]
fn a_call_whose_last_block_comes_within_a_second_is_only_queued() {
    for (block_ms, least_blocks) in [(125, 8), (250, 5), (1000, 5), (6000, 5)] {
        let (mut queue, time) = (queue(), std::time::Duration::from_millis(block_ms));
        queue.expect(BlockSize { validators: 4, time, ..blocks_of(4 * TRAFFIC) });
        let first = (1..9).find(|&blocks| queue.insert(admitted(0, blocks, queue.height() + blocks)));
        assert_eq!((first, queue.count() as u64), (Some(least_blocks), least_blocks));
    }
}
