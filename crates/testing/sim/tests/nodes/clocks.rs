//! Wall clocks that are wrong, on few machines or on all, for a moment or for long.

use std::time::Duration;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, simulate, simulate_on};
use stepwise_types::Protocol;

const ALL: &[usize] = &[0, 1, 2, 3];
const HOUR: i64 = 3_600_000;
const DECADE: i64 = 10 * 365 * 24 * HOUR;
const BLOCK_MS: i64 = BLOCK_TIME.as_millis() as i64;

fn set_clocks(cluster: &Cluster, nodes: &[usize], offset_ms: i64) {
    nodes.iter().for_each(|&index| cluster.sites[index].machine.set_clock_offset_ms(offset_ms));
}

fn height(cluster: &Cluster) -> u64 {
    *cluster.node(0).heights().borrow()
}

fn stamp(cluster: &Cluster, height: u64) -> i64 {
    cluster.node(0).history().unwrap().header(height).unwrap().unwrap().time_ms as i64
}

/// How far the latest stamp is ahead of the true time.
fn error_ms(cluster: &Cluster) -> i64 {
    stamp(cluster, height(cluster)) - cluster.host().now_ms() as i64
}

async fn resumes_within_five_block_times(cluster: &Cluster) {
    let before = height(cluster);
    cluster.pass(5 * BLOCK_TIME).await;
    assert!(height(cluster) > before, "no block followed {before}");
}

#[test]
fn fewer_than_a_quorum_of_wrong_clocks_move_no_stamp_and_cost_no_block() {
    for (nodes, offset_ms) in [(&[1][..], DECADE), (&[1, 2], HOUR), (&[1, 2], -DECADE)] {
        simulate(20, async |cluster| {
            let first = height(cluster);
            set_clocks(cluster, nodes, offset_ms);
            cluster.pass(10 * BLOCK_TIME).await;
            assert!(cluster.node(1).clock_trouble().is_some());
            set_clocks(cluster, nodes, 0);
            cluster.pass(5 * BLOCK_TIME).await;
            assert!(height(cluster) >= first + 14, "{} after {first}", height(cluster));
            let steps =
                (first..height(cluster)).map(|height| stamp(cluster, height + 1) - stamp(cluster, height));
            assert!(
                steps.clone().all(|step| (BLOCK_MS..2 * BLOCK_MS).contains(&step)),
                "{:?}",
                Vec::from_iter(steps)
            );
            assert_eq!(cluster.node(1).clock_trouble(), None);
        });
    }
}

#[test]
fn a_validator_that_reboots_with_a_fast_clock_while_another_is_down_stops_nothing() {
    simulate(21, async |cluster| {
        cluster.crash(3).await;
        cluster.crash(2).await;
        set_clocks(cluster, &[2], HOUR);
        cluster.start(2).await;
        cluster.reach(height(cluster) + 1, &[0, 1, 2]).await;
        for _ in 0..4 {
            resumes_within_five_block_times(cluster).await;
            assert!(error_ms(cluster) <= 0);
        }
    });
}

#[test]
fn stamps_make_up_for_a_stall_while_one_clock_is_slow_and_another_validator_is_down() {
    simulate(25, async |cluster| {
        set_clocks(cluster, &[2], -HOUR);
        cluster.crash(3).await;
        cluster.crash(1).await;
        cluster.pass(30 * BLOCK_TIME).await;
        cluster.start(1).await;
        cluster.reach(height(cluster) + 6, &[0, 1, 2]).await;
        assert!((-4 * BLOCK_MS..=0).contains(&error_ms(cluster)), "{}", error_ms(cluster));
    });
}

/// Calls read their block's stamp, so this is also how their time moves: with a quorum's clocks, in one step.
#[test]
fn stamps_follow_a_quorum_of_wrong_clocks_and_return_in_one_step() {
    for offset_ms in [HOUR, DECADE, -HOUR, -DECADE] {
        simulate(22, async |cluster| {
            let first = height(cluster);
            for offset_ms in [offset_ms, 0] {
                set_clocks(cluster, &[1, 2, 3], offset_ms);
                cluster.pass(5 * BLOCK_TIME).await;
                assert!(
                    (offset_ms - 2 * BLOCK_MS..=offset_ms).contains(&error_ms(cluster)),
                    "{}",
                    error_ms(cluster)
                );
            }
            let back = (first..height(cluster))
                .filter(|&height| stamp(cluster, height + 1) < stamp(cluster, height));
            assert_eq!(back.count(), 1);
        });
    }
}

#[test]
fn under_the_first_protocol_blocks_go_on_and_stamps_stay_ahead() {
    simulate_on(Protocol::FIRST, 4, 23, async |cluster| {
        set_clocks(cluster, ALL, HOUR);
        cluster.pass(3 * BLOCK_TIME).await;
        set_clocks(cluster, ALL, 0);
        let before = height(cluster);
        cluster.pass(10 * BLOCK_TIME).await;
        assert!(height(cluster) >= before + 7 && error_ms(cluster) > HOUR - 10 * BLOCK_MS);
        assert!(cluster.node(0).clock_trouble().unwrap().starts_with("the last block's stamp is 59m"));
    });
}

/// Some have voted to finalize a block when the others' clocks are corrected, so its view cannot be given up.
#[test]
fn blocks_resume_whenever_the_clocks_are_corrected() {
    let mut waited = false;
    for wrong_for in (0..24).map(|step| BLOCK_TIME * step / 12) {
        simulate(24, async |cluster| {
            cluster.sim.set_delay(Duration::from_millis(20)..=Duration::from_millis(200));
            cluster.crash(3).await;
            set_clocks(cluster, ALL, HOUR);
            cluster.pass(wrong_for).await;
            set_clocks(cluster, &[0], 0);
            cluster.pass(BLOCK_TIME / 2).await;
            waited |= cluster.node(0).clock_trouble().is_some_and(|it| it.starts_with("its vote on block"));
            set_clocks(cluster, ALL, 0);
            resumes_within_five_block_times(cluster).await;
            cluster.pass(5 * BLOCK_TIME).await;
            assert!((-4 * BLOCK_MS..=0).contains(&error_ms(cluster)), "{wrong_for:?}: {}", error_ms(cluster));
        });
    }
    assert!(waited, "no vote had to wait");
}

#[test]
#[should_panic(expected = "known issue: wrong-quorum-of-clocks")]
fn known_issue_stamps_stay_right_while_a_quorum_of_clocks_is_wrong() {
    simulate(26, async |cluster| {
        set_clocks(cluster, &[1, 2, 3], HOUR);
        cluster.pass(5 * BLOCK_TIME).await;
        assert!(error_ms(cluster) < BLOCK_MS, "known issue: wrong-quorum-of-clocks");
    });
}
