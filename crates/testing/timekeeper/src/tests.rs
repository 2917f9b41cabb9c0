//! An honest return passes, and each planted error breaks the rule that is there for it.

use super::*;
use FaultKind::{DataLoss, Outage, Pause};
use std::ops::Range;
use stepwise_types::Params;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Block N is final after 6 N seconds, up to `last`. The budget is 2 s.
fn chain(last: Height) -> Chain {
    Chain::new(&Params::for_devnet(seconds(6), 2), (1..=last).map(|it| (it, seconds(6 * it))).collect())
}

/// One node's run of 300 s. Unless it is changed, the node stores each block a second after it is final.
#[derive(Default)]
struct Story {
    faults: Vec<(FaultKind, Range<u64>)>,
    /// Each block that is stored later, with that second, its work and its wait.
    slow: Vec<(Height, u64, u64, u64)>,
    refuses: Range<u64>,
    abstains: Range<u64>,
    is_empty: Range<u64>,
}

impl Story {
    /// It is down from 62 s to 92 s. It then stages block 11 for ten seconds, and is back at `back`.
    fn restart(back: u64) -> Self {
        let (faults, slow) = (vec![(Outage, 62..92)], vec![(11, 104, 1, 10)]);
        Self { faults, slow, refuses: 62..back, abstains: 62..back, ..Self::default() }
    }

    fn log(&self) -> Log {
        let (mut log, mut stored) = (Log::default(), 0);
        for height in 1..50 {
            let usual = (height, 6 * height + 1, 1, 0);
            let &(_, at, work, wait) = self.slow.iter().find(|it| it.0 == height).unwrap_or(&usual);
            stored = stored.max(at);
            let [told_at, work, wait] = [stored, work, wait].map(seconds);
            log.blocks.push(Spent { height, told_at, work, wait });
        }
        for now in 0..300 {
            let held =
                log.blocks.iter().filter(|it| it.told_at <= seconds(now) && !self.is_empty.contains(&now));
            let (serves, votes) = (!self.refuses.contains(&now), Some(!self.abstains.contains(&now)));
            log.see(seconds(now)..seconds(now), Standing { height: held.count() as Height, serves, votes });
        }
        for (kind, span) in &self.faults {
            log.suffer(*kind, seconds(span.start)..seconds(span.end));
        }
        log
    }

    fn breaches(&self) -> Vec<Breach> {
        judge(&chain(50), &self.log()).breaches
    }

    fn with(mut self, slow: (Height, u64, u64, u64)) -> Self {
        self.slow.insert(0, slow);
        self
    }
}

fn overrun(height: Height, time: u64, wait: u64) -> Breach {
    Breach::Overrun { height, time: seconds(time), wait: seconds(wait) }
}

fn late(took: u64, allowed: u64) -> Breach {
    Breach::Late { height: 10, took: seconds(took), allowed: seconds(allowed) }
}

#[test]
fn a_wait_after_a_fault_is_catching_up() {
    let Verdict { absences, blocks, breaches } = judge(&chain(50), &Story::restart(110).log());
    assert_eq!(breaches, []);
    assert_eq!((absences[0].caught_up, absences[0].allowed), (Some(seconds(110)), seconds(90)));
    assert_eq!((blocks[10].charge, blocks[10].time), (Charge::CatchingUp, seconds(11)));
}

#[test]
fn a_replayed_block_keeps_the_budget() {
    assert_eq!(Story::restart(110).with((12, 107, 3, 0)).breaches(), [overrun(12, 3, 0)]);
}

#[test]
fn a_wait_before_a_fault_or_after_catching_up_is_an_overrun() {
    for height in [9, 21] {
        let story = Story::restart(110).with((height, 6 * height + 1, 1, 2));
        assert_eq!(story.breaches(), [overrun(height, 3, 2)]);
    }
}

#[test]
fn the_same_run_without_the_fault_breaks_two_rules() {
    let story = Story { faults: Vec::new(), ..Story::restart(110) };
    assert_eq!(story.breaches(), [overrun(11, 11, 10), Breach::FellBehind { height: 11, time: seconds(37) }]);
}

#[test]
fn a_node_is_not_behind_while_every_holder_of_its_next_block_is_away() {
    let mut log = Story::default().with((11, 140, 1, 0)).log();
    log.unsupplied.insert(11, seconds(110));
    assert_eq!(judge(&chain(50), &log).breaches, []);
    log.unsupplied.insert(11, seconds(100));
    assert_eq!(judge(&chain(50), &log).breaches, [Breach::FellBehind { height: 11, time: seconds(39) }]);
}

#[test]
fn a_download_earns_no_more_than_its_bound() {
    let story =
        Story { faults: vec![(DataLoss, 62..63)], is_empty: 63..200, refuses: 62..200, ..Story::default() };
    let is_late = |longest| {
        let log = Log { longest_download: Some(seconds(longest)), ..story.log() };
        judge(&chain(50), &log).breaches.iter().any(|it| matches!(it, Breach::Late { .. }))
    };
    assert!(is_late(30) && !is_late(140));
    let mut large = story.log();
    large.may_download(80 << 20);
    assert_eq!(large.longest_download, Some(seconds(140)));
}

#[test]
fn load_does_not_excuse_a_download_that_never_ends() {
    let is_late = |kind| {
        let story =
            Story { faults: vec![(kind, 62..63)], is_empty: 63..999, refuses: 62..999, ..Story::default() };
        story.breaches().iter().any(|it| matches!(it, Breach::Late { .. }))
    };
    assert!(is_late(Outage));
    assert!(is_late(DataLoss));
}

#[test]
fn a_node_has_its_absence_and_ten_blocks_to_serve_and_vote() {
    assert_eq!(Story::restart(183).breaches(), []);
    assert_eq!(Story::restart(184).breaches(), [late(91, 90)]);
    assert_eq!(Story { abstains: 62..184, ..Story::restart(110) }.breaches(), [late(91, 90)]);
    assert_eq!(Story::restart(999).breaches(), [late(207, 90)]);
}

#[test]
fn a_node_that_goes_on_waiting_for_staging_has_not_caught_up() {
    let waits_until = |last| (19..=last).fold(Story::restart(110), |it, at| it.with((at, 6 * at + 1, 1, 2)));
    assert_eq!(waits_until(30).breaches(), []);
    assert_eq!(waits_until(31).breaches(), [late(94, 90)]);
}

#[test]
fn a_second_fault_prolongs_an_absence_only_before_the_deadline() {
    let again = |from| Story { faults: vec![(Outage, 62..92), (Outage, from..200)], ..Story::restart(210) };
    assert_eq!(again(180).breaches(), []);
    assert_eq!(again(190).breaches(), [late(98, 90)]);
}

#[test]
fn a_block_that_is_run_again_after_a_later_fault_does_not_undo_a_return() {
    let mut log = Story::restart(110).log();
    log.suffer(DataLoss, seconds(250)..seconds(251));
    log.blocks.push(Spent { height: 19, told_at: seconds(255), work: seconds(1), wait: seconds(2) });
    assert_eq!(judge(&chain(50), &log).breaches, []);
}

#[test]
fn the_download_is_added_only_after_a_loss_of_data() {
    let after =
        |kind, back| Story { faults: vec![(kind, 62..92)], is_empty: 92..103, ..Story::restart(back) };
    assert_eq!(after(DataLoss, 193).breaches(), []);
    assert_eq!(after(DataLoss, 194).breaches(), [late(101, 100)]);
    assert_eq!(after(Outage, 193).breaches(), [late(100, 90)]);
}

#[test]
fn the_deadline_waits_for_a_chain_that_stands_still() {
    assert_eq!(judge(&chain(29), &Story::restart(250).log()).breaches, []);
    assert_eq!(judge(&chain(30), &Story::restart(250).log()).breaches, [late(157, 90)]);
}

#[test]
fn a_node_neither_votes_nor_answers_while_it_stages_a_final_block() {
    let acted = |deed| [Breach::ActedBehind { height: 11, deed }];
    assert_eq!(Story { refuses: 62..98, ..Story::restart(110) }.breaches(), acted("answered clients"));
    assert_eq!(Story { abstains: 62..98, ..Story::restart(110) }.breaches(), acted("voted"));
    // After a cut it takes a moment to learn what it has missed.
    assert_eq!(Story { refuses: 94..110, abstains: 94..110, ..Story::restart(110) }.breaches(), []);
}

#[test]
fn a_pause_explains_its_own_length_of_one_block() {
    let paused = |work| Story { faults: vec![(Pause, 65..75)], ..Story::default() }.with((11, 76, work, 0));
    assert_eq!(paused(12).breaches(), []);
    assert_eq!(paused(13).breaches(), [overrun(11, 13, 0)]);
    assert_eq!(paused(12).with((12, 79, 3, 0)).breaches(), [overrun(12, 3, 0)]);
}
