//! Wall clocks that are wrong, on few machines or on all, for a moment or for long.

mod forger;
mod power_cuts;

use serde_json::json;
use std::time::Duration;
use stepwise_fixtures::ledger::code;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, LastWitness, simulate, simulate_on};
use stepwise_types::{
    Hash, Protocol,
    governance::{Action, Message, Upgrade},
};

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

fn is_right(cluster: &Cluster) -> bool {
    error_ms(cluster).abs() < 4 * BLOCK_MS
}

fn set_witnesses_old(cluster: &Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|&index| cluster.sites[index].remote_witness.as_ref().unwrap().set_old(true));
}

async fn resumes_within_five_block_times(cluster: &Cluster) {
    let before = height(cluster);
    cluster.pass(5 * BLOCK_TIME).await;
    assert!(height(cluster) > before, "no block followed {before}");
}

#[test]
fn fewer_than_a_quorum_of_wrong_clocks_move_no_stamp_and_cost_no_block() {
    move_no_stamp_and_cost_no_block(
        Cluster::accept_clocks,
        &[(&[1], DECADE), (&[1, 2], HOUR), (&[1, 2], -DECADE)],
    );
}

#[test]
fn any_number_of_wall_clocks_that_are_set_move_no_stamp_and_cost_no_block() {
    let cases = [(&[1, 2, 3][..], HOUR), (&[1, 2, 3], -HOUR), (ALL, DECADE), (ALL, -DECADE)];
    move_no_stamp_and_cost_no_block(set_clocks, &cases);
}

fn move_no_stamp_and_cost_no_block(change: fn(&Cluster, &[usize], i64), cases: &[(&[usize], i64)]) {
    for &(nodes, offset_ms) in cases {
        simulate(20, async |cluster| {
            let first = height(cluster);
            change(cluster, nodes, offset_ms);
            cluster.pass(10 * BLOCK_TIME).await;
            assert!(cluster.node(1).clock_trouble().is_some());
            change(cluster, nodes, 0);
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
        cluster.accept_clocks(&[2], -HOUR);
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
fn stamps_follow_a_quorum_of_accepted_clocks_and_return_in_one_step() {
    for offset_ms in [HOUR, DECADE, -HOUR, -DECADE] {
        simulate(22, async |cluster| {
            let first = height(cluster);
            for offset_ms in [offset_ms, 0] {
                cluster.accept_clocks(&[1, 2, 3], offset_ms);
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
        cluster.accept_clocks(ALL, HOUR);
        cluster.pass(3 * BLOCK_TIME).await;
        cluster.accept_clocks(ALL, 0);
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
            cluster.accept_clocks(ALL, HOUR);
            cluster.pass(wrong_for).await;
            cluster.accept_clocks(&[0], 0);
            cluster.pass(BLOCK_TIME / 2).await;
            waited |= cluster.node(0).clock_trouble().is_some_and(|it| it.starts_with("its vote on block"));
            cluster.accept_clocks(ALL, 0);
            resumes_within_five_block_times(cluster).await;
            cluster.pass(5 * BLOCK_TIME).await;
            assert!((-4 * BLOCK_MS..=0).contains(&error_ms(cluster)), "{wrong_for:?}: {}", error_ms(cluster));
        });
    }
    assert!(waited, "no vote had to wait");
}

#[test]
fn wrong_wall_clocks_move_no_stamp_when_all_are_killed_or_reboot_in_turn() {
    for offset_ms in [HOUR, -HOUR] {
        simulate(26, async |cluster| {
            let first = height(cluster);
            set_clocks(cluster, ALL, offset_ms);
            for &index in ALL {
                cluster.kill(index).await;
            }
            cluster.pass(30 * BLOCK_TIME).await;
            cluster.start_all(ALL).await;
            cluster.reach(first + 5, ALL).await;
            for &index in ALL {
                let before = height(cluster);
                cluster.crash(index).await;
                cluster.start(index).await;
                cluster.reach(before + 10, ALL).await;
                assert!((-2 * BLOCK_MS..BLOCK_MS).contains(&error_ms(cluster)), "{}", error_ms(cluster));
            }
        });
    }
}

/// Operators who accept wrong clocks give a false word.
#[test]
fn stamps_follow_a_quorum_that_boots_with_accepted_wrong_clocks_until_the_operators_accept_right_ones() {
    for offset_ms in [HOUR, DECADE, -HOUR, -DECADE] {
        simulate(22, async |cluster| {
            let first = lose_all_clocks(cluster).await;
            cluster.accept_clocks(&[1, 2, 3], offset_ms);
            cluster.start_all(ALL).await;
            cluster.reach(first + 1, ALL).await;
            for error in [offset_ms, 0] {
                cluster.pass(5 * BLOCK_TIME).await;
                assert!((error - 2 * BLOCK_MS..=error).contains(&error_ms(cluster)), "{}", error_ms(cluster));
                cluster.accept_clocks(&[1, 2, 3], 0);
            }
            let back = (first..height(cluster)).filter(|&it| stamp(cluster, it + 1) < stamp(cluster, it));
            assert_eq!(back.count(), 1);
        });
    }
}

/// Their witnesses run on.
async fn lose_all_clocks(cluster: &mut Cluster) -> u64 {
    let last = height(cluster);
    for &index in ALL {
        cluster.kill(index).await;
        cluster.sites[index].machine.clock_memory().forget();
    }
    last
}

fn is_never_early(cluster: &Cluster, first: u64) -> bool {
    (first..=height(cluster))
        .all(|height| stamp(cluster, height) <= cluster.host().now_ms() as i64 + BLOCK_MS)
}

#[test]
fn clocks_that_are_corrected_after_a_boot_move_no_stamp() {
    for offset_ms in [HOUR, -HOUR] {
        simulate(29, async |cluster| {
            let first = lose_all_clocks(cluster).await;
            set_clocks(cluster, &[0, 1], offset_ms);
            cluster.start_all(&[0, 1]).await;
            cluster.pass(2 * BLOCK_TIME).await;
            set_clocks(cluster, &[0, 1], 0);
            cluster.start(2).await;
            cluster.reach(first + 6, &[0, 1, 2]).await;
            assert!(
                is_never_early(cluster, first) && error_ms(cluster) > -4 * BLOCK_MS,
                "{}",
                error_ms(cluster)
            );
        });
    }
}

#[test]
fn no_block_from_before_a_power_cut_confirms_clocks_that_resume_from_its_time() {
    simulate(33, async |cluster| {
        let first = lose_all_clocks(cluster).await;
        for &index in ALL {
            cluster.lose_mark(index);
        }
        cluster.pass(100 * BLOCK_TIME).await;
        set_clocks(cluster, ALL, -100 * BLOCK_MS);
        cluster.start_all(ALL).await;
        cluster.pass(10 * BLOCK_TIME).await;
        set_clocks(cluster, ALL, 0);
        cluster.pass(2 * BLOCK_TIME).await;
        assert!(error_ms(cluster) < -110 * BLOCK_MS, "a block came before the clocks were right");
        for &index in ALL {
            cluster.vouch(index).await;
        }
        cluster.reach(first + 8, ALL).await;
        assert!(error_ms(cluster).abs() < 4 * BLOCK_MS, "{}", error_ms(cluster));
    });
}

#[test]
fn no_stamp_jumps_to_two_clocks_of_the_three_that_are_heard() {
    simulate(30, async |cluster| {
        let first = lose_all_clocks(cluster).await;
        set_clocks(cluster, &[0, 1], HOUR);
        cluster.start_all(&[0, 1, 2]).await;
        cluster.reach(first + 8, &[0, 1, 2]).await;
        set_clocks(cluster, &[0, 1], 0);
        cluster.start(3).await;
        cluster.reach(first + 16, ALL).await;
        assert!(is_never_early(cluster, first));
        assert_eq!(cluster.node(0).clock_trouble(), None);
    });
}

async fn reboot(cluster: &mut Cluster, nodes: &[usize], offset_ms: i64) {
    let last = height(cluster);
    for &index in nodes {
        cluster.kill(index).await;
        cluster.sites[index].machine.clock_memory().forget();
    }
    set_clocks(cluster, nodes, offset_ms);
    cluster.start_all(nodes).await;
    cluster.reach(last + 8, ALL).await;
}

#[test]
fn two_clocks_that_booted_wrong_move_no_stamp_while_another_validator_restarts() {
    for offset_ms in [HOUR, -HOUR] {
        simulate(34, async |cluster| {
            reboot(cluster, &[0], -3000).await;
            reboot(cluster, &[1, 2], offset_ms).await;
            let first = height(cluster);
            cluster.kill(3).await;
            cluster.reach(first + 16, &[0, 1, 2]).await;
            cluster.start(3).await;
            set_clocks(cluster, ALL, 0);
            cluster.reach(first + 24, ALL).await;
            for height in first..first + 24 {
                let step = stamp(cluster, height + 1) - stamp(cluster, height);
                assert!(step.abs() < 20 * BLOCK_MS, "{step} after {height}");
            }
            assert_eq!(cluster.node(1).clock_trouble(), None);
        });
    }
}

#[test]
fn wall_clocks_that_are_set_move_no_stamp_though_two_have_been_fast_since_a_power_cut() {
    simulate(35, async |cluster| {
        let first = lose_all_clocks(cluster).await;
        set_clocks(cluster, &[0, 1], 60_000);
        cluster.start_all(ALL).await;
        cluster.reach(first + 8, ALL).await;
        set_clocks(cluster, ALL, HOUR);
        cluster.reach(first + 16, ALL).await;
        assert!(is_never_early(cluster, first));
    });
}

#[test]
fn a_stopped_validator_takes_the_time_that_was_accepted_and_not_its_later_clock() {
    simulate(31, async |cluster| {
        let first = lose_all_clocks(cluster).await;
        cluster.accept_clocks(ALL, 0);
        set_clocks(cluster, ALL, DECADE);
        cluster.start_all(ALL).await;
        cluster.reach(first + 5, ALL).await;
        assert!(is_never_early(cluster, first));
    });
}

/// Upgrades to rules with scheduled calls, and places a hold that one of them releases in half an hour.
async fn place_expiring_hold(cluster: &mut Cluster) {
    for layout in 2..=4 {
        let code = code(&format!("marrow-v{layout}"));
        let upgrade =
            Upgrade { skip_trial: true, ..Upgrade::new(Hash::of(&code), height(cluster) + 9, layout) };
        cluster.decide(Action::Upgrade(upgrade)).await;
        cluster.node(0).govern(Message::Upload(code)).await.unwrap();
        let is_done = || {
            let state = cluster.node(0).serving().unwrap();
            state.system().layout == layout && state.system().open_migration().is_none()
        };
        cluster.until("the migration's end", is_done).await;
    }
    let expires_ms = cluster.host().now_ms() + HOUR as u64 / 2;
    let hold = json!({"place_hold": {"account": "a0", "hold": 1, "amount": 1, "expires_ms": expires_ms}});
    let hold = cluster.sign(height(cluster) + 10, hold);
    cluster.node(0).submit(vec![hold]).await.remove(0).unwrap();
    cluster.until("the hold", || has_expiring_hold(cluster)).await;
}

fn has_expiring_hold(cluster: &Cluster) -> bool {
    !cluster.node(0).serving().unwrap().due_by(u64::MAX).unwrap().is_empty()
}

#[test]
fn no_scheduled_call_follows_clocks_that_booted_wrong_however_often_they_restart() {
    for wrong in [&[1, 2, 3], ALL] {
        simulate(36, async |cluster| {
            place_expiring_hold(cluster).await;
            for _ in 0..2 {
                reboot(cluster, wrong, DECADE).await;
                restart_after(cluster, Duration::ZERO).await;
                assert!(is_right(cluster) && has_expiring_hold(cluster));
            }
            assert!(cluster.node(1).clock_trouble().unwrap().contains("ahead of a quorum's"));
            cluster.accept_clocks(ALL, 0);
            cluster.reach(height(cluster) + 8, ALL).await;
            assert!(has_expiring_hold(cluster));
            assert_eq!(cluster.node(1).clock_trouble(), None);
        });
    }
}

#[test]
fn a_validator_that_ran_on_believes_no_leap_that_its_own_clock_has_followed() {
    simulate(42, async |cluster| {
        place_expiring_hold(cluster).await;
        set_clocks(cluster, ALL, DECADE);
        reboot(cluster, &[1, 2, 3], DECADE).await;
        restart_after(cluster, Duration::ZERO).await;
        assert!(is_right(cluster) && has_expiring_hold(cluster));
        assert!(cluster.node(0).clock_trouble().unwrap().contains("ahead of a quorum's"));
    });
}

/// The first validator boots on a new disk after the others have booted with fast clocks. It says whether the hold
/// outlasts that, and a restart.
async fn keeps_the_hold_on_a_new_disk(cluster: &mut Cluster, offset_ms: i64) -> bool {
    place_expiring_hold(cluster).await;
    reboot(cluster, &[1, 2, 3], DECADE).await;
    let last = height(cluster);
    cluster.crash(0).await;
    cluster.wipe(0);
    set_clocks(cluster, &[0], offset_ms);
    cluster.start(0).await;
    cluster.reach(last + 24, ALL).await;
    restart_after(cluster, Duration::ZERO).await;
    has_expiring_hold(cluster)
}

#[test]
fn a_validator_on_a_new_disk_believes_no_leap_that_its_wall_clock_contradicts() {
    simulate(41, async |cluster| {
        assert!(keeps_the_hold_on_a_new_disk(cluster, 0).await);
        assert!(is_right(cluster) && cluster.node(1).clock_trouble().is_some());
        cluster.accept_clocks(ALL, DECADE);
        cluster.until("the hold's release", || !has_expiring_hold(cluster)).await;
    });
}

#[test]
fn a_validator_on_a_new_disk_believes_no_leap_that_its_wall_clock_shares() {
    simulate(41, async |cluster| assert!(keeps_the_hold_on_a_new_disk(cluster, DECADE).await));
}

/// Stops every validator's process for so long.
async fn restart_after(cluster: &mut Cluster, outage: Duration) {
    let last = height(cluster);
    for &index in ALL {
        cluster.kill(index).await;
    }
    cluster.pass(outage).await;
    cluster.start_all(ALL).await;
    cluster.reach(last + 8, ALL).await;
}

#[test]
fn scheduled_calls_follow_a_long_outage_at_once_if_clocks_ran_through_it() {
    simulate(37, async |cluster| {
        place_expiring_hold(cluster).await;
        restart_after(cluster, Duration::from_millis(HOUR as u64)).await;
        assert!(!has_expiring_hold(cluster));
        assert_eq!(cluster.node(1).clock_trouble(), None);
    });
}

#[test]
fn scheduled_calls_follow_a_long_power_cut_once_an_operator_accepts_the_time() {
    simulate(38, async |cluster| {
        place_expiring_hold(cluster).await;
        set_witnesses_old(cluster, ALL);
        let last = lose_all_clocks(cluster).await;
        cluster.pass(Duration::from_millis(HOUR as u64)).await;
        cluster.start_all(ALL).await;
        cluster.pass(20 * BLOCK_TIME).await;
        assert!(height(cluster) <= last + 1, "a block followed a wall clock");
        assert!(cluster.node(1).clock_trouble().unwrap().contains("node accept-clock"));
        cluster.accept_clocks(&[1], 0);
        cluster.reach(last + 8, ALL).await;
        assert!(!has_expiring_hold(cluster));
        restart_after(cluster, Duration::ZERO).await;
        assert_eq!(cluster.node(1).clock_trouble(), None);
    });
}

#[test]
fn the_blocks_that_a_rebooted_validator_skips_are_no_leap() {
    simulate(39, async |cluster| {
        cluster.keep_little_history().await;
        let left = height(cluster);
        cluster.kill(3).await;
        cluster.sites[3].machine.clock_memory().forget();
        cluster.pass(Duration::from_millis(HOUR as u64 / 3)).await;
        cluster.start(3).await;
        cluster.reach(height(cluster) + 8, ALL).await;
        assert!(cluster.node(3).history().unwrap().header(left + 20).unwrap().is_none(), "it skipped none");
        assert_eq!(cluster.node(3).clock_trouble(), None);
    });
}

#[test]
fn two_slow_clocks_take_their_correction_after_their_processes_have_restarted() {
    simulate(40, async |cluster| {
        let last = lose_all_clocks(cluster).await;
        cluster.pass(100 * BLOCK_TIME).await;
        set_clocks(cluster, &[1, 2], -100 * BLOCK_MS);
        cluster.start_all(ALL).await;
        cluster.reach(last + 8, ALL).await;
        for index in [1, 2] {
            cluster.kill(index).await;
            cluster.start(index).await;
            cluster.reach(height(cluster) + 4, ALL).await;
        }
        assert!(is_right(cluster), "the slow clocks held stamps back");
        set_clocks(cluster, ALL, 0);
        cluster.reach(height(cluster) + 8, ALL).await;
        assert!(error_ms(cluster).abs() < 4 * BLOCK_MS, "{}", error_ms(cluster));
    });
}

#[test]
fn a_quorum_that_boots_with_wrong_clocks_sets_nothing_off() {
    simulate(32, async |cluster| {
        let first = lose_all_clocks(cluster).await;
        set_clocks(cluster, &[1, 2, 3], DECADE);
        cluster.start_all(ALL).await;
        cluster.reach(first + 5, ALL).await;
        assert!(is_never_early(cluster, first));
    });
}
