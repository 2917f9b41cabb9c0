//! One test for each rule of serving, on a node whose time the test moves.

mod properties;

use crate::{Event::*, *};
use std::time::Duration;
use stepwise_types::{Hash, Height};

const BLOCK_TIME: Duration = Duration::from_secs(6);

/// With that block time: how long a node serves without a block, how long a tip counts, and how many blocks it may lack.
const FRESH: Duration = Duration::from_secs(30);
const TIP_LASTS: Duration = Duration::from_secs(40);
const NEAR: Height = 5;

const INSTANT: Duration = Duration::from_nanos(1);

type Wait = &'static str;

struct Node {
    lifecycle: Lifecycle<Wait>,
    now: Duration,
}

impl Node {
    fn new() -> Self {
        Self { lifecycle: Lifecycle::new(BLOCK_TIME), now: Duration::ZERO }
    }

    /// One that has just begun to serve block 10.
    fn serving() -> Self {
        let mut node = Self::new();
        node.tell(Installed { height: 10, time_ms: 0 });
        assert_eq!(node.catch_up(), Phase::Serving);
        node
    }

    fn tell(&mut self, event: Event<Wait>) -> Phase<Wait> {
        self.lifecycle.handle(self.now, event);
        self.phase()
    }

    fn pass(&mut self, time: Duration) -> Phase<Wait> {
        self.now += time;
        self.phase()
    }

    fn commit(&mut self) -> Phase<Wait> {
        self.tell(Committed { height: self.lifecycle.status().height() + 1, time_ms: 0 })
    }

    fn catch_up(&mut self) -> Phase<Wait> {
        self.tell(TipShown { asked: self.now, tip: self.lifecycle.status().height() });
        self.tell(CaughtUp { asked: self.now })
    }

    fn phase(&self) -> Phase<Wait> {
        self.lifecycle.status().phase(self.now, None)
    }
}

fn fault(damaged: bool) -> Halt {
    Halt::Fault { height: 0, reason: "a fault".to_owned(), damaged, unlinked: false }
}

fn disagreement(reason: &str, fork: Option<Fork>) -> Halt {
    Halt::Disagreement {
        height: 0,
        finalized_root: Hash::default(),
        our_root: None,
        reason: reason.to_owned(),
        fork,
    }
}

#[test]
fn a_node_serves_once_it_has_caught_up_and_reached_a_tip_that_peers_showed() {
    let (mut node, asked) = (Node::new(), Duration::ZERO);
    assert_eq!(node.tell(CaughtUp { asked }), Phase::Opening);
    assert_eq!(node.tell(Installed { height: 10, time_ms: 0 }), Phase::Syncing);
    assert_eq!(node.tell(CaughtUp { asked }), Phase::Syncing);
    assert_eq!(node.tell(TipShown { asked, tip: 11 }), Phase::Syncing);
    assert_eq!(node.commit(), Phase::Serving);
}

#[test]
fn an_old_status_stops_serving_without_any_event() {
    let status = Node::serving().lifecycle.status().clone();
    assert_eq!([FRESH, FRESH + INSTANT].map(|now| status.phase(now, None)), [Phase::Serving, Phase::Stale]);
}

#[test]
fn a_block_after_a_long_silence_is_not_served_until_peers_are_asked_again() {
    let mut node = Node::serving();
    assert_eq!(node.pass(FRESH + INSTANT), Phase::Stale);
    assert_eq!(node.commit(), Phase::Syncing);
    assert_eq!(node.catch_up(), Phase::Serving);
}

#[test]
fn a_flow_of_blocks_does_not_keep_a_node_serving_without_a_recent_tip() {
    let mut node = Node::serving();
    for _ in 0..4 {
        node.pass(TIP_LASTS / 4);
        assert_eq!(node.commit(), Phase::Serving);
    }
    assert_eq!(node.pass(INSTANT), Phase::Syncing);
    assert!(node.lifecycle.handle(node.now, TipShown { asked: node.now, tip: 14 }), "nobody is woken");
    assert_eq!(node.phase(), Phase::Serving);
}

#[test]
fn answers_age_from_the_question() {
    let mut node = Node::new();
    node.tell(Installed { height: 10, time_ms: 0 });
    node.pass(FRESH + INSTANT);
    node.tell(TipShown { asked: Duration::ZERO, tip: 10 });
    assert_eq!(node.tell(CaughtUp { asked: Duration::ZERO }), Phase::Stale);
}

#[test]
fn a_node_that_falls_far_behind_must_catch_up_again() {
    let mut node = Node::serving();
    assert_eq!(node.tell(HeardFinal(10 + NEAR)), Phase::Serving);
    assert_eq!(node.tell(HeardFinal(11 + NEAR)), Phase::Syncing);
    assert_eq!(node.catch_up(), Phase::Syncing);
    assert_eq!(node.tell(LostAbove(10)), Phase::Syncing);
    assert_eq!(node.catch_up(), Phase::Serving);
}

#[test]
fn a_validator_serves_only_once_it_has_rejoined_and_consensus_waits_for_nobody() {
    let mut node = Node::serving();
    assert_eq!(node.tell(Unseated), Phase::Rejoining(None));
    assert!(node.lifecycle.status().keeps_up(node.now));
    node.tell(Waits(Some("silent")));
    assert_eq!(node.tell(Rejoined), Phase::Rejoining(Some("silent")));
    assert_eq!(node.tell(Waits(None)), Phase::Serving);
}

#[test]
fn a_disputed_history_is_not_served() {
    let mut node = Node::serving();
    assert_eq!(node.tell(Disputed(true)), Phase::Disputed);
    assert_eq!(node.commit(), Phase::Disputed);
    assert_eq!(node.tell(Disputed(false)), Phase::Serving);
}

#[test]
fn a_recovered_chain_is_served_from_its_first_new_block() {
    let status = Node::serving().lifecycle.status().clone();
    let phases = [9, 10, 11].map(|kept| status.phase(Duration::ZERO, Some(kept)));
    assert_eq!(phases, [Phase::Serving, Phase::Syncing, Phase::Syncing]);
}

#[test]
fn an_obstacle_passes_and_a_halt_gives_way_only_to_a_graver_one() {
    let mut node = Node::serving();
    assert_eq!(node.tell(Obstructed(fault(false))), Phase::Halted(fault(false)));
    assert_eq!(node.tell(Cleared), Phase::Serving);
    let given_up = disagreement("a recovery", Some(Fork::GivenUp));
    let halts = [fault(false), fault(true), disagreement("a root", None), given_up];
    for (index, halt) in halts.iter().enumerate() {
        assert_eq!(node.tell(Halted(halt.clone())), Phase::Halted(halt.clone()));
        for event in halts[..index].iter().cloned().map(Halted).chain([Cleared]) {
            assert_eq!(node.tell(event), Phase::Halted(halt.clone()));
        }
    }
}

#[test]
fn the_last_runs_halt_is_remembered_until_the_node_has_caught_up() {
    let mut node = Node::new();
    node.tell(Restarted(fault(true)));
    node.tell(Installed { height: 10, time_ms: 0 });
    assert_eq!(node.lifecycle.status().earlier_halt(), Some(&fault(true)));
    assert_eq!(node.catch_up(), Phase::Serving);
    assert_eq!(node.lifecycle.status().earlier_halt(), None);
}

#[test]
#[should_panic(expected = "block 10 was committed after block 10")]
fn a_commit_that_does_not_advance_is_a_bug() {
    Node::serving().tell(Committed { height: 10, time_ms: 0 });
}

#[test]
fn a_promised_expiry_is_in_reach_of_every_node_that_still_serves() {
    for block_time in [50, 100, 250, 7000].map(Duration::from_millis) {
        let mut lifecycle = Lifecycle::<Wait>::new(block_time);
        let is_near = |tip: &Height| {
            lifecycle.handle(Duration::ZERO, HeardFinal(*tip));
            !lifecycle.status().is_far_behind()
        };
        let tip = (0..).take_while(is_near).last().unwrap();
        assert!(may_be_in_reach(tip + 50, 0, block_time) && !may_be_in_reach(tip + 52, 0, block_time));
    }
}

#[test]
fn words_that_a_reason_quotes_do_not_make_it_a_fork() {
    let halt = disagreement(
        "the validators have sealed two histories. A recovery gave up the branch that this home is on",
        None,
    );
    assert!(!halt.is_fork() && !halt.is_given_up());
    assert!(halt.to_string().starts_with("it cannot reproduce block"));
}
