use super::{
    lane::{COPY_BLOCKS, Shelf},
    *,
};
use std::{collections::BTreeSet, iter};
use stepwise_types::{Nonce, Outcome};

const CAPACITY: usize = 100;
const VALIDATORS: usize = 20;
const MEMO: usize = 16 << 10;
const MAX_BYTES: usize = 28 << 20;

/// So heavy that only `MAX_BYTES` limits a block of large calls.
const CALL_WEIGHT: u64 = 8 << 20;

/// Tests know a transaction by its number, which is its nonce.
fn number(checked: &Checked) -> u64 {
    u128::from_be_bytes(checked.nonce.0) as u64
}

fn sized(member: u8, number: u64, expires: Height, bytes: usize) -> Admitted {
    let transaction = Transaction {
        signer: PublicKey([member; 32]),
        expires,
        nonce: Nonce(u128::from(number).to_be_bytes()),
        call: " ".repeat(bytes),
        signature: Default::default(),
    };
    Admitted { checked: Checked::vouched(&Hash::default(), transaction).into(), forwarded: None }
}

fn admitted(member: u8, number: u64, expires: Height) -> Admitted {
    sized(member, number, expires, 2)
}

fn copy(peer: u8, since: Height, number: u64) -> Admitted {
    Admitted { forwarded: Some((PublicKey([peer; 32]), since)), ..admitted(0, number, 50) }
}

fn blocks_of(calls: usize) -> BlockSize {
    BlockSize { calls, call_weight: CALL_WEIGHT, max_bytes: MAX_BYTES, validators: VALIDATORS }
}

fn queue() -> Queue {
    queue_among(VALIDATORS)
}

fn queue_among(validators: usize) -> Queue {
    let mut queue = Queue::new([0; 16]);
    queue.expect(BlockSize { validators, ..blocks_of(CAPACITY) });
    queue.run([]);
    queue
}

impl Queue {
    fn height(&self) -> Height {
        self.lanes[0].height
    }

    /// Expects blocks of so many calls.
    fn hold(&mut self, calls: usize) {
        self.expect(blocks_of(calls));
    }

    /// A member's payment, signed now with the usual expiry.
    fn pay(&mut self, member: u8, number: u64) -> bool {
        self.pay_dearly(member, number, 1)
    }

    /// The same for one that weighs so many times as much as a common one.
    fn pay_dearly(&mut self, member: u8, number: u64, times: u64) -> bool {
        let admitted = admitted(member, number, self.height() + 50);
        self.sample(&admitted.checked, || Some(times * CALL_WEIGHT));
        self.insert(admitted)
    }

    fn id(&self, wanted: u64) -> Hash {
        self.transactions().find(|it| number(it) == wanted).unwrap().id()
    }

    fn offered(&self) -> Vec<u64> {
        self.in_block_order(0, |_| true).into_iter().map(|checked| number(checked)).collect()
    }

    /// Finalizes a block that runs these transactions, and gives those that it left expired.
    fn run(&mut self, numbers: impl IntoIterator<Item = u64>) -> Vec<u64> {
        self.run_beside(numbers, CAPACITY, false)
    }

    /// The same in a block of so many `calls`, the rest of which are other nodes'.
    fn run_beside(
        &mut self,
        numbers: impl IntoIterator<Item = u64>,
        calls: usize,
        has_parked_items: bool,
    ) -> Vec<u64> {
        let numbers = BTreeSet::from_iter(numbers);
        let ran = self.transactions().filter(|it| numbers.contains(&number(it)));
        let ids = ran.map(Checked::id).chain(iter::repeat(Hash::default())).take(calls.max(numbers.len()));
        let expires = self.height() + 50;
        let receipts = Vec::from_iter(ids.map(|id| Receipt { id, expires, outcome: Outcome::Succeeded }));
        let gone = self.finalized(self.height() + 1, &receipts, has_parked_items);
        gone.iter().map(|checked| number(checked)).filter(|number| !numbers.contains(number)).collect()
    }

    /// Finalizes a block that takes so many in order. None may expire.
    fn take(&mut self, count: usize) -> Vec<u64> {
        let calls = self.lanes[0].room.block() / COMMON_BYTES;
        let block = Vec::from_iter(self.offered().into_iter().take(count));
        assert_eq!(self.run_beside(block.clone(), calls, false), [0; 0]);
        block
    }

    fn batch(&mut self, view: u64) -> Batch {
        self.outgoing(Recipient { number: view, is_leader: true, head: Hash::default(), can_run: &|_| true })
    }

    /// All that the leader of a view is sent now.
    fn sent(&mut self, view: u64) -> Vec<u64> {
        let batches = iter::repeat_with(|| self.batch(view)).take_while(|batch| !batch.is_empty());
        batches.flat_map(|batch| Vec::from_iter(batch.transactions().map(|(_, it)| number(it)))).collect()
    }
}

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
fn a_flooding_member_leaves_room_for_others() {
    let mut queue = queue_among(4);
    let taken = (0..10_000).filter(|&number| queue.pay(0, number)).count();
    assert!((3 * CAPACITY..4 * CAPACITY).contains(&taken), "{taken}");
    let others = (1..=255).filter(|&member| queue.pay(member, 10_000 + u64::from(member)));
    assert_eq!(others.count(), taken / 3);
}

/// A block's worth of the payments that reach one node of four.
const TRAFFIC: usize = 200;

fn draw(seed: u64) -> u32 {
    u32::from_be_bytes(Hash::of(&seed.to_le_bytes()).0.as_chunks().0[0])
}

#[test]
fn every_payment_of_a_long_outage_gets_in_if_blocks_carry_the_traffic() {
    all_get_in_after(30, |_| (100, 105));
}

/// The node accepts over 40 of its first blocks' worth at once, and those wait long.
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
        queue.note_outage();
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
    resend_in_lumps_after(34);
}

/// The 40 blocks before clients give up hold 35.95 blocks of traffic.
#[test]
fn every_payment_of_an_outage_gets_in_while_blocks_have_room_for_it() {
    resend_in_lumps_after(35);
}

/// The first blocks after a restart hold as little as on real nodes, and the later ones just the traffic. New payments
/// come all the time, and each client resends after two blocks, so those of the outage come in lumps.
fn resend_in_lumps_after(outage_blocks: u64) {
    const TICKS: u64 = 4;
    let stranded = outage_blocks * TRAFFIC as u64;
    for (kinds_of_member, lump_ticks) in [1, 8].into_iter().flat_map(|it| [(it, 1), (it, 3), (it, 6)]) {
        let member = |number| (draw(number) >> 8) as u8 >> (draw(number) % kinds_of_member);
        let (mut queue, mut numbers, mut forwarded) = (queue_among(4), stranded.., 0);
        let mut unsent = Vec::from_iter((0..stranded).map(|it| (it, 50, it * lump_ticks / stranded)));
        queue.note_outage();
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
                    !is_due || !queue.insert(admitted(member(number), number, expires))
                });
                // What comes in the second half of a slot misses its block.
                if tick % TICKS == 1 {
                    forwarded = queue.count();
                }
            }
            queue.take(forwarded.min(TRAFFIC * percent / 100));
        }
    }
}

/// The others have run the outage's payments for 18 blocks. New ones come first to the room that each block frees.
#[test]
fn a_node_that_comes_back_late_lets_the_oldest_in_first() {
    let (mut queue, mut numbers) = (queue_among(4), 0..);
    queue.note_outage();
    queue.expect(BlockSize { validators: 4, ..blocks_of(4 * TRAFFIC) });
    let receipt = Receipt { id: Hash::default(), expires: 51, outcome: Outcome::Succeeded };
    (2..20).for_each(|height| drop(queue.finalized(height, &vec![receipt.clone(); 4 * TRAFFIC], false)));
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
    queue.note_outage();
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
        queue.note_outage();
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

/// Most of the members that the node hears from are flooding it, and resend.
#[test]
fn old_floods_do_not_keep_out_a_member_that_sends_less() {
    const TAKEN: usize = 200;
    let (mut queue, mut numbers, mut flood) = (queue_among(4), 0.., Vec::new());
    queue.note_outage();
    queue.expect(BlockSize { validators: 4, ..blocks_of(4 * TAKEN) });
    for _ in 0..100 {
        let height = queue.height();
        flood.retain(|(_, expires)| *expires >= height + 10);
        flood.extend(numbers.by_ref().take(2 * TAKEN).map(|number| (number, height + 50)));
        flood.retain(|&(number, expires)| !queue.insert(admitted(number as u8 % 3, number, expires)));
        assert!(numbers.by_ref().take(15).all(|number| queue.pay(9, number)), "refused in block {height}");
        queue.take(TAKEN);
    }
}

/// The flooder comes first to the room that a block has freed, and quiet members keep the average holding low.
/// Everybody resends what was refused, oldest first, until it has 10 blocks left.
#[test]
fn a_flood_is_refused_before_members_that_are_only_busy() {
    const TAKEN: usize = 200;
    let (mut queue, mut numbers, mut longest) = (queue_among(4), 0.., 0);
    queue.expect(BlockSize { validators: 4, ..blocks_of(4 * TAKEN) });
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
    assert!(longest <= 2, "a payment was refused for {longest} blocks");
}

/// Every node is flooded at once, and each gets an even share of the blocks.
#[test]
fn nothing_that_is_accepted_before_an_overload_shows_expires() {
    for (validators, blocks_left) in [(4, 50), (20, 50), (100, 50), (20, 20)] {
        let mut queue = queue_among(validators);
        let expires = queue.height() + blocks_left;
        let taken = (0..2000).filter(|&number| queue.insert(admitted(number as u8, number, expires))).count();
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
        let expired = queue.run_beside(queue.offered().into_iter().take(CAPACITY / 20), CAPACITY / 5, false);
        assert!(expired.is_empty(), "{} expired", expired.len());
    }
}

/// Its calls are slow for their weight. So the node's share is a fifth of an even one.
#[test]
#[should_panic(expected = "known issue: sudden-overload-expires-accepted")]
fn known_issue_nothing_expires_in_a_sudden_flood_that_no_node_can_measure() {
    let mut queue = queue_among(4);
    (0..2000).for_each(|number| _ = queue.pay(0, number));
    while queue.count() > 0 {
        let expired = queue.run(queue.offered().into_iter().take(CAPACITY / 20));
        assert!(expired.is_empty(), "known issue: sudden-overload-expires-accepted: {expired:?}");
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
        assert!(numbers.by_ref().take(900).all(|number| queue.pay_dearly(0, number, 8)));
        queue.take(900);
    }
}

#[test]
fn a_node_that_carries_the_whole_load_has_its_full_room_after_one_block() {
    let (mut queue, mut numbers) = (queue_among(100), 0..);
    let mut flood =
        |queue: &mut Queue| numbers.by_ref().take(1000).filter(|&number| queue.pay(0, number)).count();
    let first = flood(&mut queue);
    queue.run(queue.offered());
    assert_eq!((first, flood(&mut queue)), (27, 375));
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
    (0..300).for_each(|number| assert!(queue.pay(0, number)));
    (1000..1040).for_each(|number| assert!(queue.insert(sized(0, number, 50, MEMO))));
    let memos = queue.offered().into_iter().enumerate().filter(|(_, number)| *number >= 1000);
    assert_eq!(Vec::from_iter(memos.map(|(place, _)| place).take(3)), [64, 129, 195]);
}

#[test]
fn modest_members_cannot_starve_what_was_accepted_before() {
    let (mut queue, mut numbers) = (queue(), 1000..);
    (0..100).for_each(|number| assert!(queue.pay(0, number)));
    for _ in 0..10 {
        numbers.by_ref().take(60).for_each(|number| _ = queue.pay(1 + (number % 250) as u8, number));
        queue.take(20);
    }
    assert!(queue.offered().iter().all(|number| *number >= 1000));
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
fn bytes_are_bounded() {
    let mut queue = queue();
    queue.expect(BlockSize { validators: 4, ..blocks_of(1_000_000) });
    for number in 0..2000 {
        queue.insert(sized(number as u8, number, 50, 100_000));
    }
    assert!((2 * MAX_BYTES..=4 * MAX_BYTES + 100_124).contains(&queue.bytes()));
}

/// The refusals and the longest wait, while each block takes so many of this node's transactions, of so many
/// that it was expected to hold in all. None may expire.
fn refusals(offered_each: usize, blocks: impl IntoIterator<Item = (usize, usize)>) -> (usize, Height) {
    let (mut queue, mut numbers, mut refused, mut longest) = (queue(), 0.., 0, 0);
    for (taken, expected) in blocks {
        queue.hold(expected);
        refused += numbers.by_ref().take(offered_each).filter(|&number| !queue.pay(0, number)).count();
        queue.take(taken);
        let waits = queue.lanes[0].shelf(Shelf::Own).values().map(|entry| queue.height() + 1 - entry.arrived);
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
    assert_eq!(refusals(10, blocks).0, 0);
}

#[test]
fn the_door_closes_two_blocks_into_an_overload_and_bounds_every_wait() {
    assert_eq!(refusals(10, [(2, CAPACITY); 2]).0, 0);
    assert_eq!(refusals(10, [(2, CAPACITY); 3]).0, 10);
    let (_, longest) = refusals(10, [(2, CAPACITY); 100]);
    assert!(longest <= 10, "one waited {longest} blocks");
}

#[test]
fn nothing_accepted_expires_when_full_blocks_shrink_fourfold() {
    for expected in [CAPACITY / 4, CAPACITY] {
        assert!(refusals(30, [(8, CAPACITY); 30].into_iter().chain([(2, expected); 70])).0 > 0);
    }
}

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
fn refuses_what_would_expire_in_the_queue() {
    let mut queue = queue_among(1);
    (0..2 * CAPACITY as u64).for_each(|number| assert!(queue.pay(0, number)));
    assert!(!queue.insert(admitted(1, 1000, queue.height() + 2)));
    assert!(queue.insert(admitted(1, 1000, queue.height() + 3)));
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
    assert_eq!(Vec::from_iter((1..=10).rev().filter(offer)), [10, 9, 8]);
    [1, 1, 1, 1, CAPACITY / 4].into_iter().for_each(|count| drop(queue.take(count)));
}

#[test]
fn a_retry_near_its_expiry_is_refused_when_other_nodes_fill_the_blocks() {
    let (mut queue, mut numbers, mut accepted) = (queue(), 1.., 0);
    for round in 0..200 {
        for number in numbers.by_ref().take(CAPACITY / 2) {
            let blocks_left = if round < 20 { 50 } else { 1 + number % 50 };
            accepted += usize::from(queue.insert(admitted(0, number, queue.height() + blocks_left)));
        }
        queue.take(CAPACITY / 4);
    }
    assert!(accepted > 150 * CAPACITY / 4, "only {accepted} were accepted");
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

#[test]
fn a_peers_copy_lapses_unless_a_client_sends_it_too() {
    let mut queue = queue();
    [1, 2].into_iter().for_each(|number| assert!(queue.insert(copy(9, 1, number))));
    assert_eq!(queue.sent(1), [0; 0]);
    queue.insert(admitted(0, 2, 50));
    (0..COPY_BLOCKS).for_each(|_| drop(queue.take(0)));
    assert_eq!((queue.sent(2), queue.count()), (vec![2], 1));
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

#[test]
fn a_block_is_topped_up_with_only_what_has_arrived_since() {
    let mut queue = queue();
    assert!(queue.pay(1, 1) && queue.insert(copy(1, 1, 2)));
    let latest = queue.latest();
    assert!(queue.insert(copy(1, FRONT, 3)) && queue.pay(1, 4) && queue.pay(1, 1));
    assert!(queue.in_block_order(latest, |_| true).into_iter().map(|it| number(it)).eq([3, 4]));
    assert!(queue.in_block_order(queue.latest(), |_| true).is_empty());
}

#[test]
fn a_node_with_no_backlog_takes_an_even_share_only_after_a_sizeable_block_of_old_transactions() {
    for (calls, blocks_left, taken) in [(CAPACITY, 20, 38), (CAPACITY, 48, 132), (CAPACITY / 10, 20, 132)] {
        let mut queue = queue();
        let receipt = Receipt { id: Hash::default(), expires: 2 + blocks_left, outcome: Outcome::Succeeded };
        queue.finalized(2, &vec![receipt; calls], false);
        assert_eq!((0..1000).filter(|&number| queue.pay(0, number)).count(), taken);
    }
}
