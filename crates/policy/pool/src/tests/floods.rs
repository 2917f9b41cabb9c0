//! What a flood leaves for the other members.

use super::*;

#[test]
fn a_flooding_member_leaves_room_for_others() {
    let mut queue = queue_among(4);
    let taken = (0..20_000).filter(|&number| queue.pay(0, number)).count();
    assert_eq!((taken, queue.has_room(&key(0))), (383, false));
    let others = (1..=255).filter(|&member| queue.pay(member, 20_000 + u64::from(member)));
    assert!(others.count() >= 160);
    assert_eq!(queue.transactions().filter(|it| number(it) > 20_000).count(), 255);
}

#[test]
fn the_age_of_one_members_flood_does_not_put_it_before_the_others() {
    for calm_blocks in [0, 11] {
        let longest = longest_refusal_beside(1, 0, calm_blocks);
        assert!(longest <= 15, "a payment was refused for {longest} blocks");
    }
}

/// The others' payments of the outage alone fill 15 blocks.
#[test]
fn one_flood_that_went_on_through_an_outage_does_not_keep_the_others_out() {
    let longest = longest_refusal_beside(1, 20, 0);
    assert!(longest <= 20, "a payment was refused for {longest} blocks");
}

#[test]
fn the_age_of_several_equal_floods_does_not_put_them_before_the_others() {
    for flooders in [2, 3, 4, 6, 10, 20] {
        let longest = longest_refusal_beside(flooders, 0, 11);
        assert!(longest <= 20, "beside {flooders}, a payment was refused for {longest} blocks");
    }
}

#[test]
fn several_floods_right_after_an_outage_do_not_keep_the_others_out() {
    for flooders in [3, 20] {
        let longest = longest_refusal_beside(flooders, 0, 0);
        assert!(longest <= 20, "beside {flooders}, a payment was refused for {longest} blocks");
    }
}

#[test]
fn several_floods_that_went_on_through_an_outage_do_not_keep_the_others_out() {
    for (flooders, outage_blocks) in [(3, 20), (20, 20), (10, 30)] {
        let longest = longest_refusal_beside(flooders, outage_blocks, 0);
        assert!(
            longest <= outage_blocks as Height,
            "beside {flooders}, a payment was refused for {longest} blocks"
        );
    }
}

/// So many members together send eight times what blocks take, and the others three quarters of it. They start some
/// blocks after an outage, or have sent through so many blocks of it. The first queue is so long that the others'
/// payments grow old in it.
fn longest_refusal_beside(flooders: u64, outage_blocks: usize, calm_blocks: usize) -> Height {
    let (mut queue, mut numbers, mut flood) = (queue_among(4), 0.., Vec::new());
    queue.restart_after(TRAFFIC * 3 / 4, |number| 1 + ((number * 7919 % 233) as u8 >> (number % 6)));
    (0..calm_blocks).for_each(|_| drop(queue.run([])));
    queue.expect(BlockSize { validators: 4, ..blocks_of(4 * TRAFFIC) });
    let (mut others, mut longest) = (Vec::new(), 0);
    for blocks in iter::once(1 + outage_blocks).chain([1; 99]) {
        let height = queue.height();
        flood.retain(|(_, signed)| signed + 40 >= height);
        flood.extend(numbers.by_ref().take(blocks * 8 * TRAFFIC).map(|number| (number, height)));
        others.extend(numbers.by_ref().take(blocks * TRAFFIC * 3 / 4).map(|number| (number, height)));
        others.retain(|&(number, signed)| {
            !queue.insert(admitted(1 + ((number * 7919 % 233) as u8 >> (number % 6)), number, signed + 50))
        });
        let flooder = |number| ((number % flooders) as u8).wrapping_neg();
        flood.retain(|&(number, signed)| !queue.insert(admitted(flooder(number), number, signed + 50)));
        longest = others.iter().map(|(_, signed)| height + 1 - signed).fold(longest, Height::max);
        queue.take(TRAFFIC);
    }
    longest
}

/// Three members flood from a start on, and come first to free room. Their floods fit a whole block, and they sign for
/// the usual expiry, for a near one, or for that of the outage.
#[test]
fn floods_gain_nothing_by_their_expiry_after_an_outage() {
    let expiries: [fn(Height) -> Height; 3] = [|it| it + 50, |it| it + 14, |it| (it + 12).max(51)];
    for (case, expiry) in expiries.into_iter().enumerate() {
        let (mut queue, mut numbers, mut longest) = (queue_among(4), 0.., 0);
        queue.restart_after(TRAFFIC / 2, |number| 3 + (draw(number) % 200) as u8);
        queue.expect(BlockSize { validators: 4, ..blocks_of(4 * TRAFFIC) });
        let (mut flood, mut others) = (Vec::new(), Vec::new());
        for _ in 0..100 {
            let height = queue.height();
            flood.retain(|(_, expires)| *expires >= height + 10);
            flood.extend(numbers.by_ref().take(2 * TRAFFIC).map(|number| (number, expiry(height))));
            flood.retain(|&(number, expires)| !queue.insert(admitted(number as u8 % 3, number, expires)));
            others.extend(numbers.by_ref().take(TRAFFIC / 2).map(|number| (number, height)));
            let member = |number| 3 + (draw(number) % 200) as u8;
            others.retain(|&(number, signed)| !queue.insert(admitted(member(number), number, signed + 50)));
            longest = others.iter().map(|(_, signed)| height + 1 - signed).fold(longest, Height::max);
            queue.take(TRAFFIC);
        }
        assert!(longest <= 25, "in case {case}, a payment was refused for {longest} blocks");
    }
}

/// As on a bank's own node, three members send two fifths of what blocks take. A fourth floods through an outage of
/// 25 blocks: it signs afresh for the outage's expiry and then for a near one, or it resends as they do.
#[test]
fn after_an_outage_one_flood_does_not_keep_out_a_few_members() {
    let longest = [false, true].map(|resends| {
        let (mut queue, mut numbers, mut longest) = (queue_among(4), 0.., 0);
        queue.restart_after(TRAFFIC * 2 / 5, |number| 1 + (number % 3) as u8);
        queue.expect(BlockSize { validators: 4, ..blocks_of(4 * TRAFFIC) });
        let (mut flood, mut others, outage) = (Vec::new(), Vec::new(), queue.height());
        for blocks in iter::once(26).chain([1; 99]) {
            let height = queue.height();
            flood.retain(|(_, expires)| resends && *expires >= height + 10);
            let (count, expires) = match resends {
                true => (blocks * TRAFFIC, height + 50),
                false => (2 * TRAFFIC, (height + 11).max(outage + 46)),
            };
            flood.extend(numbers.by_ref().take(count).map(|number| (number, expires)));
            flood.retain(|&(number, expires)| !queue.insert(admitted(0, number, expires)));
            others.extend(numbers.by_ref().take(blocks * TRAFFIC * 2 / 5).map(|number| (number, height)));
            others.retain(|&(number, signed)| {
                !queue.insert(admitted(1 + (number % 3) as u8, number, signed + 50))
            });
            longest = others.iter().map(|(_, signed)| height + 1 - signed).fold(longest, Height::max);
            queue.take(TRAFFIC);
        }
        longest
    });
    assert!(longest.iter().all(|blocks| *blocks <= 25), "payments were refused for {longest:?} blocks");
}

#[test]
fn a_flood_that_is_never_resent_gains_nothing_by_its_expiry() {
    let near_the_outages = |height: Height| (height + 12).max(47);
    let longest = [
        longest_refusal_of_few((3, 40), 2, 200, false, near_the_outages),
        longest_refusal_of_few((3, 40), 5, 200, false, near_the_outages),
        longest_refusal_of_few((3, 40), 2, 80, false, near_the_outages),
        longest_refusal_of_few((3, 40), 2, 200, false, |height| height + 12),
    ];
    assert!(longest.iter().all(|blocks| *blocks <= 25), "payments were refused for {longest:?} blocks");
}

/// The member's backlog of the outage is as large as the flood's.
#[test]
fn a_resent_flood_does_not_keep_out_a_busy_member_after_an_outage() {
    let expiries: [fn(Height) -> Height; 3] = [|it| it + 20, |it| it + 30, |it| it + 42];
    let longest = expiries.map(|expiry| longest_refusal_of_few((1, 40), 2, 200, true, expiry));
    let all_got_in = longest.iter().all(|blocks| *blocks < 40);
    assert!(all_got_in, "refused for {longest:?} blocks");
}

/// Their backlog is so large that the flood does not stand out beside it.
#[test]
fn a_resent_flood_does_not_keep_out_a_few_members_that_fill_most_of_each_block() {
    let longest = |flood, resends| longest_refusal_of_few((3, 70), 2, flood, resends, |height| height + 30);
    assert!(longest(0, false).max(longest(200, false)) < 40);
    assert!(longest(200, true) < 40);
}

/// So many `members` send `share` percent of what blocks take, also through an outage of 25 blocks. After it another sends
/// `flood` percent, and comes first to free room. As on real nodes, the first blocks are small, and clients `rest`
/// for some blocks between their tries. Nothing that is accepted may expire.
fn longest_refusal_of_few(
    (members, share): (u64, usize),
    rest: u64,
    flood: usize,
    resends: bool,
    expiry: fn(Height) -> Height,
) -> Height {
    const TICKS: u64 = 4;
    let (mut queue, mut numbers, mut forwarded, mut longest) = (queue_among(4), 0u64.., 0, 0);
    let each_tick = |percent| TRAFFIC * percent / 100 / TICKS as usize;
    let member = |number| 1 + (number % members) as u8;
    let stranded = numbers.by_ref().take(25 * TRAFFIC * share / 100);
    let mut unsent = Vec::from_iter(stranded.map(|it| (member(it), it, 51, it % (rest * TICKS))));
    queue.restart_after(TRAFFIC * share / 100, member);
    for block in 0..100 {
        let (height, percent) = (queue.height(), *[30, 50, 70, 85].get(block as usize).unwrap_or(&100));
        queue.expect(BlockSize { validators: 4, ..blocks_of(TRAFFIC * percent.max(50) * 3 / 200) });
        for tick in block * TICKS..(block + 1) * TICKS {
            unsent.retain(|&(signer, _, expires, _)| (signer > 0 || resends) && expires >= height + 10);
            unsent.extend(numbers.by_ref().take(each_tick(flood)).map(|it| (0, it, expiry(height), tick)));
            unsent.extend(
                numbers.by_ref().take(each_tick(share)).map(|it| (member(it), it, height + 50, tick)),
            );
            unsent.sort_by_cached_key(|&(signer, number, ..)| (signer > 0, draw(number << 12 | tick)));
            unsent.retain(|&(signer, number, expires, first)| {
                tick.abs_diff(first) % (rest * TICKS) != 0 || !queue.insert(admitted(signer, number, expires))
            });
            if tick % TICKS == 1 {
                forwarded = queue.count();
            }
        }
        longest = unsent.iter().filter(|it| it.0 > 0).map(|it| height + 50 - it.2).fold(longest, Height::max);
        let ran = queue.offered().into_iter().take(forwarded.min(TRAFFIC * percent / 100));
        assert_eq!(queue.run(ran), [0; 0]);
    }
    longest
}

/// Most of the members that the node hears from are flooding it, and resend.
#[test]
fn old_floods_do_not_keep_out_a_member_that_sends_less() {
    const TAKEN: usize = 200;
    let (mut queue, mut numbers, mut flood) = (queue_among(4), 0.., Vec::new());
    queue.expect(BlockSize { validators: 4, ..blocks_of(4 * TAKEN) });
    for _ in 0..100 {
        let height = queue.height();
        flood.retain(|(_, expires)| *expires >= height + 10);
        flood.extend(numbers.by_ref().take(2 * TAKEN).map(|number| (number, height + 50)));
        flood.retain(|&(number, expires)| !queue.insert(admitted(number as u8 % 3, number, expires)));
        let sent = Vec::from_iter(numbers.by_ref().take(15));
        queue.fill(9, sent.clone());
        let block = queue.take(TAKEN);
        assert!(sent.iter().all(|number| block.contains(number)), "left out of block {height}");
    }
}

/// The flooder comes first to the room that a block has freed, and quiet members keep the average holding low.
/// Everybody resends what was refused, oldest first, until it has 10 blocks left.
#[test]
fn a_flood_is_refused_before_members_that_are_only_busy() {
    let longest = longest_refusal_of_the_busy(1);
    assert!(longest <= 2, "a payment was refused for {longest} blocks");
}

/// Blocks take one of so many `parts` of their limit from this node.
pub(super) fn longest_refusal_of_the_busy(parts: usize) -> Height {
    const TAKEN: usize = 200;
    let (mut queue, mut numbers, mut longest) = (queue_among(4), 0.., 0);
    queue.expect(BlockSize { validators: 4, ..blocks_of(parts * TAKEN) });
    let (mut flood, mut others) = (Vec::new(), Vec::new());
    for _ in 0..100 {
        let height = queue.height();
        let mut sign = |member| (member, numbers.next().unwrap(), height);
        flood.retain(|(_, _, signed)| signed + 40 >= height);
        flood.extend(iter::repeat_n(0, TAKEN).map(&mut sign));
        others.extend((10..60).chain([1, 2, 3].into_iter().cycle().take(45)).map(&mut sign));
        for unsent in [&mut flood, &mut others] {
            unsent.retain(|&(member, number, signed)| !queue.insert(admitted(member, number, signed + 50)));
        }
        longest = others.iter().map(|(_, _, signed)| height + 1 - signed).fold(longest, Height::max);
        queue.take(TAKEN);
    }
    assert!(flood.len() > 10 * TAKEN, "the flood was taken");
    longest
}

/// The flood is six times what blocks take of it, and its members hold equal shares.
#[test]
fn a_quiet_members_payment_makes_the_next_block_in_any_flood() {
    for (flooders, bytes, taken) in [(1, MEMO, 4), (200, MEMO, 4), (1, 2, 20), (5, 2, 20), (5, 900, 8)] {
        let (mut queue, mut numbers, mut refused) = (queue(), 0.., 0);
        for view in 0..100 {
            for number in numbers.by_ref().take(6 * taken) {
                let flood = sized(1 + (number % flooders) as u8, number, queue.height() + 50, bytes);
                refused += usize::from(!queue.insert(flood));
            }
            queue.turn_to(view);
            queue.sent(view);
            let payment = numbers.next().unwrap();
            assert!(queue.pay(0, payment));
            assert_eq!(queue.sent(view), [payment]);
            assert!(queue.take(taken).contains(&payment), "{flooders} of {bytes} bytes, view {view}");
        }
        assert!(refused > 0);
    }
}

#[test]
fn a_flood_of_either_size_leaves_half_of_a_block_to_the_other() {
    let mut queue = queue_among(4);
    queue.fill(0, 0..1000);
    (1000..1080).for_each(|number| assert!(queue.keep(sized(1, number, 50, MEMO))));
    queue.take(2 * CAPACITY);
    let memos = queue.first(150).into_iter().filter(|number| *number >= 1000).count() as u64;
    let memo = least_of(&sized(1, 0, 50, MEMO));
    assert!((memos * memo).abs_diff((150 - memos) * CALL_WEIGHT) <= memo, "{memos} memos");
}

#[test]
fn modest_members_cannot_starve_what_was_accepted_before() {
    let (mut queue, mut numbers) = (queue(), 1000..);
    queue.fill(0, 0..100);
    assert_eq!(queue.confirmed.len(), 65);
    for _ in 0..40 {
        numbers.by_ref().take(60).for_each(|number| _ = queue.pay(1 + (number % 250) as u8, number));
        queue.take(20);
    }
    assert!(queue.offered().iter().all(|number| *number >= 1000 || !queue.confirmed.contains(number)));
}

/// A start recalls only calm blocks, so this is also the share after one.
#[test]
fn a_flood_gives_its_member_no_larger_share() {
    let mut queue = queue_among(4);
    queue.restart_after(CAPACITY / 2, |number| (number % 10) as u8);
    let (mut numbers, before) = (0.., queue.queue_of(key(0)).share);
    for _ in 0..Volume::RECALLED_BLOCKS {
        queue.fill(0, numbers.by_ref().take(CAPACITY));
        queue.take(CAPACITY);
    }
    assert_eq!(queue.queue_of(key(0)).share, before);
}

/// The flooder usually has a fifth of each block, and its calls become ten times as heavy at the same size.
#[test]
fn a_flood_of_heavy_calls_delays_only_its_member() {
    let longest_wait = |times: u64| {
        let (mut queue, mut numbers, mut longest) = (queue_among(4), 0.., 0);
        queue.restart_after(CAPACITY * 3 / 5, |number| (number % 3) as u8);
        for _ in 0..20 {
            let flood = BTreeSet::from_iter(numbers.by_ref().take(CAPACITY));
            flood.iter().for_each(|&number| _ = queue.pay_dearly(0, number, times));
            (1..3).for_each(|member| queue.fill(member, numbers.by_ref().take(CAPACITY / 5)));
            let order = queue.in_block_order(0, u64::MAX, &|_| true).take(CAPACITY);
            let mut spent = 0;
            let weights = order.map(|(it, _)| if it.signer == key(0) { times } else { 1 });
            let count =
                weights.take_while(|weight| crate::order::add(&mut spent, *weight) < CAPACITY as u64).count();
            queue.take(count);
            let others = queue.entries.values().filter(|it| it.checked.signer != key(0));
            longest = others.map(|it| queue.height() + 1 - it.ready_at).fold(longest, Height::max);
        }
        longest
    };
    assert!(longest_wait(1) <= 2);
    assert!(longest_wait(10) <= 2, "a call took {} blocks", longest_wait(10));
}
