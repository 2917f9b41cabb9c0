//! Many queues that forward to each other, with leaders in turn. Each sees only a part of every member's calls.

use super::*;
use std::{collections::BTreeMap, time::Duration};

/// The usual calls in a block, and how many members send them. The busiest has 15% of them.
const USUAL: usize = 455;
const HONEST: u16 = 400;

/// A member with no usual volume.
const STRANGER: u16 = 1000;

struct Network {
    nodes: Vec<Queue>,
    height: Height,
    numbers: std::ops::RangeFrom<u64>,
    /// The member of each call that has not run, the height at which it was sent, and whether it was accepted.
    open: BTreeMap<u64, (u16, Height, bool)>,
    /// The most blocks that a call of each member took.
    waits: BTreeMap<u16, Height>,
    /// The calls that the last leader was sent.
    forwarded: usize,
    block_time: Duration,
    /// Whether the next leader takes nothing.
    is_faulty: bool,
    /// The node that all clients use, if there is one.
    only_node: Option<usize>,
    /// How many calls got a 202 at once.
    accepted: usize,
}

impl Network {
    /// So many validators, after calm blocks of the usual traffic.
    fn new(validators: usize) -> Self {
        Self::with_block_time(validators, blocks_of(0).time)
    }

    fn with_block_time(validators: usize, block_time: Duration) -> Self {
        let nodes = (0..validators).map(|_| Queue::new(SALT)).collect();
        let (height, open, waits, forwarded, is_faulty, only_node, accepted) = Default::default();
        let mut network = Self {
            nodes,
            height,
            numbers: 0..,
            open,
            waits,
            forwarded,
            block_time,
            is_faulty,
            only_node,
            accepted,
        };
        network.block(2 * USUAL);
        for _ in 0..12 {
            network.send_usual(1);
            network.block(2 * USUAL);
        }
        assert!(network.open.is_empty());
        network
    }

    fn send_to(&mut self, node: usize, member: u16, blocks_left: Height) {
        let number = self.numbers.next().unwrap();
        let answer = self.nodes[node].insert(signed(member, number, self.height + blocks_left, 2), || None);
        self.accepted += usize::from(answer == Some(Answer::Accepted));
        self.open.insert(number, (member, self.height, answer == Some(Answer::Accepted)));
    }

    /// Each call goes to a node that is drawn at random.
    fn send(&mut self, member: u16, calls: usize, blocks_left: Height) {
        for _ in 0..calls {
            let node = self.only_node.unwrap_or(draw(!self.numbers.start) as usize % self.nodes.len());
            self.send_to(node, member, blocks_left);
        }
    }

    /// Sends each call that was only queued so many blocks ago to another node, with its usual expiry.
    fn resend_after(&mut self, blocks: Height) {
        for (&number, (member, sent, is_accepted)) in &mut self.open {
            if *sent + blocks == self.height && !*is_accepted {
                let node = draw(number << 8 | blocks) as usize % self.nodes.len();
                let answer = self.nodes[node].insert(signed(*member, number, *sent + 50, 2), || None);
                *is_accepted = answer == Some(Answer::Accepted);
            }
        }
    }

    fn send_usual(&mut self, blocks: usize) {
        let mut sum = 0;
        let ends = Vec::from_iter((1..=HONEST).map(|rank| (sum += (1 << 20) / u32::from(rank), sum).1));
        for _ in 0..blocks * USUAL {
            let drawn = draw(self.numbers.start) % sum;
            self.send(ends.partition_point(|end| *end <= drawn) as u16, 1, 50);
        }
    }

    fn block(&mut self, calls: usize) -> usize {
        self.block_of(calls, calls)
    }

    /// Finalizes a block whose leader's fuse blows after so many `calls` of its `limit`, and gives how many it ran.
    fn block_of(&mut self, calls: usize, limit: usize) -> usize {
        let (view, validators) = (self.height, self.nodes.len());
        let leader = view as usize % validators;
        self.forwarded = 0;
        for node in (0..validators).filter(|node| *node != leader) {
            self.nodes[node].turn_to(view);
            let to = Recipient { number: view, head: Hash::default(), can_run: &|_| true };
            for (label, checked) in self.nodes[node].outgoing(to).transactions() {
                self.nodes[leader].insert_copy(key(node as u16), label, checked.clone());
                self.forwarded += 1;
            }
        }
        let (owed, block) = self.nodes[leader].offer(0, limit as u64 * CALL_WEIGHT, &|_| true);
        let calls = calls.max(owed).min(limit);
        let block = block.take(if self.is_faulty { 0 } else { calls });
        let block = Vec::from_iter(block.map(|(checked, _)| checked.clone()));
        let (receipts, volume) = (receipts(&block), volume(&block));
        self.height += 1;
        for node in &mut self.nodes {
            node.finalized(self.height, &receipts, &volume, |_| false);
            node.expect(BlockSize { time: self.block_time, validators, members: 600, ..blocks_of(limit) });
        }
        for checked in &block {
            let (member, sent, _) = self.open.remove(&number(checked)).expect("it runs once");
            let longest = self.waits.entry(member).or_default();
            *longest = (self.height - sent).max(*longest);
        }
        block.len()
    }

    /// The longest that a call of these members has waited, or still does.
    fn longest_wait(&self, members: std::ops::Range<u16>) -> Height {
        let open = self.open.values().filter(|(member, ..)| members.contains(member));
        let waits = open.map(|(_, sent, _)| self.height + 1 - sent);
        waits.chain(self.waits.range(members.clone()).map(|(_, wait)| *wait)).max().unwrap()
    }

    fn assert_no_accepted_call_expired(&self) {
        let lost =
            self.open.values().filter(|(_, sent, is_accepted)| *is_accepted && sent + 50 <= self.height);
        assert_eq!(lost.count(), 0);
    }
}

/// The others fill over 60% of each block. The flooder is the busiest member or a stranger, and signs for the usual
/// expiry or a near one.
#[test]
fn a_flood_delays_only_its_member() {
    for (validators, flooder, blocks_left) in [(4, 0, 50), (4, STRANGER, 5), (60, 0, 12), (60, STRANGER, 50)]
    {
        let mut network = Network::new(validators);
        for _ in 0..60 {
            network.send(flooder, 2 * USUAL, blocks_left);
            network.send_usual(1);
            assert_eq!(network.block(600), 600);
        }
        let longest = network.longest_wait(1..HONEST);
        assert!(longest <= 2, "beside member {flooder} on {validators} nodes, a call took {longest} blocks");
        network.assert_no_accepted_call_expired();
    }
}

/// It sends twenty blocks of the usual traffic to its own node at once.
#[test]
fn a_payday_gets_all_the_room_that_others_leave() {
    for validators in [4, 60] {
        let mut network = Network::new(validators);
        (0..20 * USUAL).for_each(|_| network.send_to(0, STRANGER, 50));
        for _ in 0..22 {
            network.send_usual(1);
            network.block(2 * USUAL);
        }
        assert_eq!(network.open.len(), 0);
        assert!(network.longest_wait(0..HONEST) <= 2);
    }
}

#[test]
fn a_flood_that_came_first_leaves_a_payday_its_half() {
    let mut network = Network::new(4);
    for block in 0..70 {
        network.send(STRANGER, 2 * USUAL, 50);
        network.send(STRANGER + 1, if block == 40 { 10 * USUAL } else { 0 }, 50);
        network.send_usual(1);
        network.block(2 * USUAL);
    }
    let longest = network.longest_wait(STRANGER + 1..STRANGER + 2);
    assert!(longest <= 25, "the payday took {longest} blocks");
}

/// The payments that expire after an outage of 30 blocks, if the `first` 30 blocks and the `later` ones hold so many.
fn lost_after_an_outage(validators: usize, first: usize, later: usize) -> usize {
    let mut network = Network::new(validators);
    network.send_usual(30);
    for block in 0..120 {
        network.send_usual(1);
        network.block(if block < 30 { first } else { later });
    }
    network.assert_no_accepted_call_expired();
    network.open.values().filter(|(_, sent, _)| sent + 50 <= network.height).count()
}

/// As in a fold, blocks first hold less than the traffic, and then hardly more. Those of 60 nodes have a quarter to spare.
#[test]
fn no_payment_expires_after_an_outage_though_blocks_have_little_room_to_spare() {
    assert_eq!([lost_after_an_outage(4, 403, 475), lost_after_an_outage(60, 570, 570)], [0, 0]);
}

/// Among 60 nodes a small member seldom looks late, so its new calls pass the backlog until that is overdue.
#[test]
fn no_payment_expires_after_an_outage_of_60_nodes_with_no_room_to_spare() {
    assert_eq!(lost_after_an_outage(60, 403, 475), 0);
}

/// Members that are not late can then fill every block by themselves. Clients send queued calls to other nodes.
#[test]
fn nothing_accepted_expires_while_blocks_hold_less_than_the_usual_traffic() {
    let cases = [(4, 250, 400, 400), (20, 250, 275, 275), (4, 6000, 90, 275), (20, 6000, 150, 275)];
    for (validators, block_ms, held, expected) in cases {
        let mut network = Network::with_block_time(validators, Duration::from_millis(block_ms));
        for _ in 0..100 {
            network.send_usual(1);
            [15, 30, 39].into_iter().for_each(|blocks| network.resend_after(blocks));
            network.block_of(held, expected);
        }
        network.assert_no_accepted_call_expired();
    }
}

#[test]
fn a_strangers_accepted_burst_runs_though_blocks_then_shrink() {
    let mut network = Network::with_block_time(4, Duration::from_millis(250));
    network.block(USUAL * 5 / 4);
    network.send(STRANGER, USUAL, 50);
    assert!(network.open.values().all(|(.., is_accepted)| *is_accepted));
    for _ in 0..50 {
        network.send_usual(1);
        network.block(USUAL / 2);
    }
    network.assert_no_accepted_call_expired();
}

/// It forwards a stranger's flood, and labels all of it as accepted long ago.
#[test]
fn a_node_gains_little_by_calling_a_flood_overdue() {
    let mut network = Network::new(4);
    for _ in 0..30 {
        let leader = &mut network.nodes[network.height as usize % 4];
        for number in network.numbers.by_ref().take(USUAL) {
            leader.insert_copy(
                key(9),
                Label::new((0, 0), true),
                signed(STRANGER, number, network.height + 1, 2),
            );
            network.open.insert(number, (STRANGER, network.height, false));
        }
        network.send_usual(1);
        network.block(600);
    }
    assert!(network.longest_wait(0..HONEST) <= 2);
}

/// Blocks hold a fifth of what nodes expect, and 200 members flood every node.
#[test]
fn nothing_accepted_expires_when_many_flood_at_once() {
    for validators in [4, 60] {
        let mut network = Network::new(validators);
        for _ in 0..55 {
            (STRANGER..STRANGER + 200).for_each(|member| network.send(member, 10, 50));
            network.send(0, 5, 50);
            network.block_of(100, 500);
        }
        network.assert_no_accepted_call_expired();
        assert!(network.longest_wait(0..1) <= 3);
    }
}

#[test]
fn in_a_backlog_a_leader_is_sent_a_few_blocks_however_many_nodes_there_are() {
    for validators in [4, 60, 300] {
        let mut network = Network::new(validators);
        network.send_usual(40);
        for block in 0..10 {
            assert_eq!(network.block(USUAL), USUAL);
            assert!(block < 3 || network.forwarded <= 8 * USUAL, "{} of {validators}", network.forwarded);
        }
    }
}

/// How many blocks each call waited from its 202 on, while blocks hold half of the traffic. Clients send queued calls to
/// other nodes.
fn waits_of_the_accepted(validators: usize) -> Vec<Height> {
    let mut network = Network::with_block_time(validators, Duration::from_secs(1));
    let (mut accepted_at, mut waits) = (BTreeMap::new(), Vec::new());
    while network.height < 30 {
        network.send_usual(1);
        network.block(2 * USUAL);
    }
    for _ in 0..90 {
        network.send_usual(2);
        [15, 30].into_iter().for_each(|blocks| network.resend_after(blocks));
        for (number, _) in network.open.iter().filter(|(_, (.., is_accepted))| *is_accepted) {
            accepted_at.entry(*number).or_insert(network.height);
        }
        network.block(USUAL);
        let ran = accepted_at.extract_if(.., |number, _| !network.open.contains_key(number));
        waits.extend(ran.map(|(_, height)| network.height - height));
    }
    network.assert_no_accepted_call_expired();
    waits.extend(accepted_at.values().map(|height| network.height + 1 - height));
    waits.sort();
    waits
}

#[test]
fn in_a_long_overload_every_accepted_call_runs_ten_blocks_before_its_expiry() {
    for validators in [4, 24, 60] {
        let waits = waits_of_the_accepted(validators);
        assert!(waits.len() > 30 * USUAL, "{validators} nodes accepted only {}", waits.len());
        assert!(waits.last() <= Some(&40), "on {validators} nodes, one took {:?} blocks", waits.last());
    }
}

/// One node of four starts with no shares in the middle of a flood.
#[test]
fn a_new_node_lets_a_flood_delay_no_other_member() {
    for flooder in [0, STRANGER] {
        let mut network = Network::new(4);
        for block in 0..80 {
            if block == 20 {
                network.nodes[3].members.all.iter_mut().for_each(|member| member.history = 0);
                network.nodes[3].calm_blocks = 0;
            }
            network.send(flooder, 2 * USUAL, 50);
            network.send_usual(1);
            network.block(600);
        }
        let longest = network.longest_wait(1..HONEST);
        assert!(longest <= 2, "beside member {flooder}, a call took {longest} blocks");
        network.assert_no_accepted_call_expired();
    }
}

/// All send twice their usual for 20 blocks, which hold a quarter more than that usual. In the order of their arrival,
/// no call would take over 13 blocks.
#[test]
fn a_backlog_that_all_members_share_runs_oldest_first() {
    let mut network = Network::new(60);
    for block in 0..90 {
        network.send_usual(if block < 20 { 2 } else { 1 });
        network.block(USUAL * 5 / 4);
    }
    let longest = network.longest_wait(0..HONEST);
    assert!(longest <= 13 + 3, "a call took {longest} blocks");
}

#[test]
fn what_is_accepted_of_a_sudden_burst_of_all_members_runs_at_the_full_rate_of_blocks() {
    let mut network = Network::new(24);
    (0..600).for_each(|member| network.send(member, 20, 50));
    (0..(600 * 20usize).div_ceil(2 * USUAL)).for_each(|_| _ = network.block(2 * USUAL));
    assert_eq!(network.open.len(), 0);
}

/// Strangers flood every node with five times what blocks hold, for any expiry. The faulty leaders come first, when
/// the nodes begin to claim their parts, or just before the usual expiry.
#[test]
fn nothing_accepted_expires_while_all_are_flooded_and_f_leaders_in_a_row_take_nothing() {
    for (validators, first_faulty) in [(4, 0), (13, 0), (60, 0), (60, 15), (60, 31)] {
        let (mut network, faulty) = (Network::new(validators), (validators - 1) / 3);
        network.block(100);
        network.accepted = 0;
        for block in 0..75 {
            for member in (STRANGER..STRANGER + 250).take_while(|_| block < 25) {
                for blocks_left in [50, 1 + Height::from(draw(network.numbers.start)) % 50] {
                    network.send(member, 1, blocks_left);
                }
            }
            network.is_faulty = (block + validators - first_faulty) % validators < faulty;
            network.block(100);
        }
        let lost = Vec::from_iter(network.open.values().filter(|(.., is_accepted)| *is_accepted));
        assert!(lost.is_empty(), "on {validators} nodes, with faults from block {first_faulty}: {lost:?}");
        assert!(network.accepted >= 10 * 100 && network.open.len() >= 50 * 100, "{}", network.accepted);
    }
}

/// A third of 160 leaders outlast any usual life.
#[test]
#[should_panic(expected = "known issue: accepted calls expired")]
fn known_issue_nothing_accepted_expires_while_a_third_of_160_leaders_take_nothing() {
    let mut network = Network::new(160);
    network.send_usual(1);
    network.is_faulty = true;
    (0..(160 - 1) / 3).for_each(|_| _ = network.block(100));
    assert!(
        network.open.values().all(|(.., is_accepted)| !is_accepted),
        "known issue: accepted calls expired"
    );
}

/// In the first block a node cannot know that it is the only one.
#[test]
fn ordinary_traffic_that_all_goes_to_one_node_is_accepted_and_runs_at_once() {
    for validators in [4, 13, 60, 300] {
        let mut network = Network::new(validators);
        network.only_node = Some(1);
        for block in 0..6 {
            network.send_usual(1);
            let queued = network.open.values().filter(|it| it.1 == network.height && !it.2).count();
            assert!(
                queued == 0 || block == 0 && validators > 13,
                "{queued} of block {block} on {validators}"
            );
            network.block(USUAL * 3 / 2);
        }
        assert!(network.longest_wait(0..HONEST) <= 2);
    }
}

/// It claims its reserved part, and all the rest, for a stranger's flood.
#[test]
fn a_node_that_claims_all_gains_under_a_third_of_a_block() {
    let mut network = Network::new(4);
    for _ in 0..20 {
        let leader = &mut network.nodes[network.height as usize % 4];
        for number in network.numbers.by_ref().take(USUAL) {
            let label = Label::new((0, 0), true).claimed();
            leader.insert_copy(key(9), label, signed(STRANGER, number, network.height + 1, 2));
            network.open.insert(number, (STRANGER, network.height, false));
        }
        network.send_usual(1);
        network.block(USUAL * 3 / 2);
    }
    assert!(network.longest_wait(0..HONEST) <= 2);
}
