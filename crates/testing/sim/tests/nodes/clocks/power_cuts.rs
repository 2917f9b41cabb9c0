//! The time after a power cut, as witnesses keep it or operators confirm it.

use super::*;

/// Cuts every validator's power for so long, and gives them these errors of their wall clocks. It gives the last height.
async fn cut_power(cluster: &mut Cluster, outage_ms: i64, errors: [i64; 4]) -> u64 {
    let last = height(cluster);
    cluster.crash_all(ALL).await;
    cluster.pass(Duration::from_millis(outage_ms as u64)).await;
    ALL.iter().for_each(|&index| set_clocks(cluster, &[index], errors[index]));
    last
}

/// Demands twelve more blocks, each stamped after this call and before it is final. One may be from before the outage.
async fn goes_on_with_right_stamps(cluster: &Cluster, last: u64, up: &[usize]) {
    let start = cluster.host().now_ms() as i64;
    for height in last + 2..=last + 13 {
        cluster.reach(height, up).await;
        let (stamp, now) = (stamp(cluster, height), cluster.host().now_ms() as i64);
        assert!((start - BLOCK_MS..=now).contains(&stamp), "block {height} is {} ms off", stamp - now);
    }
    assert!(is_right(cluster), "{}", error_ms(cluster));
}

const OUTAGE: i64 = HOUR / 3;

/// Clocks that are wrong alike, that stood still in the outage, and that all differ.
const WRONG_CLOCKS: [[i64; 4]; 5] =
    [[DECADE; 4], [-OUTAGE; 4], [60_000; 4], [-OUTAGE, 0, 0, 0], [-DECADE, HOUR, -HOUR, DECADE]];

#[test]
fn after_a_power_cut_with_remote_witnesses_every_stamp_is_right_whatever_all_wall_clocks_say() {
    for errors in WRONG_CLOCKS {
        for (up, has_new_disk) in [(ALL, false), (&[0, 1, 2], false), (ALL, true)] {
            simulate(43, async |cluster| {
                let last = cut_power(cluster, OUTAGE, errors).await;
                if has_new_disk {
                    cluster.wipe(1);
                }
                cluster.start_all(up).await;
                goes_on_with_right_stamps(cluster, last, up).await;
            });
        }
    }
}

#[test]
fn more_than_f_witnesses_that_keep_the_time_are_enough() {
    simulate(44, async |cluster| {
        set_witnesses_old(cluster, &[0, 1]);
        let last = cut_power(cluster, OUTAGE, [-OUTAGE; 4]).await;
        cluster.start_all(ALL).await;
        goes_on_with_right_stamps(cluster, last, ALL).await;
    });
}

#[test]
fn witnesses_that_keep_no_time_bring_the_chain_through_a_brief_power_cut() {
    simulate(45, async |cluster| {
        set_witnesses_old(cluster, ALL);
        let last = cut_power(cluster, 60_000, [0, 0, 0, HOUR]).await;
        cluster.start_all(ALL).await;
        goes_on_with_right_stamps(cluster, last, ALL).await;
    });
}

#[test]
fn a_witness_keeps_the_time_that_operators_have_corrected() {
    simulate(46, async |cluster| {
        for offset_ms in [HOUR, 0] {
            cluster.accept_clocks(ALL, offset_ms);
            cluster.pass(3 * BLOCK_TIME).await;
        }
        let last = cut_power(cluster, 60_000, [HOUR; 4]).await;
        cluster.start_all(ALL).await;
        goes_on_with_right_stamps(cluster, last, ALL).await;
    });
}

/// Cuts the power of the witnesses too, and starts the first three validators.
async fn lose_marks_and_clocks(cluster: &mut Cluster, outage_ms: i64, errors: [i64; 4]) -> u64 {
    let last = cut_power(cluster, outage_ms, errors).await;
    ALL.iter().for_each(|&index| cluster.lose_mark(index));
    cluster.start_all(&[0, 1, 2]).await;
    last
}

async fn vouch(cluster: &Cluster, index: usize, outage_ms: Option<i64>) -> Result<(), String> {
    let (console, outage) =
        (cluster.console(&cluster.sites[index]), outage_ms.map(|it| Duration::from_millis(it as u64)));
    console.vouch_after(outage, LastWitness::Gone).await.map(drop).map_err(|error| format!("{error:#}"))
}

#[test]
fn vouching_fails_for_wrong_clocks_and_for_an_outage_that_nobody_has_confirmed() {
    simulate(47, async |cluster| {
        let last = lose_marks_and_clocks(cluster, OUTAGE, [HOUR; 4]).await;
        for (errors, outage_ms, reason) in [
            ([HOUR; 3], None, "--outage"),
            ([HOUR; 3], Some(OUTAGE), "you do not confirm"),
            ([-OUTAGE; 3], Some(OUTAGE), "you do not confirm"),
            ([-HOUR; 3], Some(OUTAGE), "behind the last block"),
            ([-OUTAGE, 0, 0], None, "only 1 of"),
            ([0, HOUR, HOUR], Some(OUTAGE), "only 1 of"),
            ([0; 3], None, "--outage"),
        ] {
            (0..3).for_each(|index| set_clocks(cluster, &[index], errors[index]));
            cluster.pass(BLOCK_TIME).await;
            let refusal = vouch(cluster, 0, outage_ms).await.unwrap_err();
            assert!(refusal.contains(reason), "{errors:?} {outage_ms:?}: {refusal}");
            assert!(!cluster.sites[0].has_mark());
        }
        for index in 0..3 {
            vouch(cluster, index, Some(OUTAGE)).await.unwrap();
        }
        cluster.start(3).await;
        goes_on_with_right_stamps(cluster, last, &[0, 1, 2]).await;
    });
}

#[test]
fn once_more_than_f_operators_have_confirmed_the_outage_slow_clocks_hold_no_stamp_back() {
    simulate(48, async |cluster| {
        let last = lose_marks_and_clocks(cluster, OUTAGE, [-OUTAGE, 0, 0, -OUTAGE]).await;
        for (index, outage_ms) in [(1, Some(OUTAGE)), (2, Some(OUTAGE)), (0, None)] {
            vouch(cluster, index, outage_ms).await.unwrap();
        }
        cluster.start(3).await;
        goes_on_with_right_stamps(cluster, last, &[0, 1, 2]).await;
    });
}

#[test]
fn after_a_brief_outage_operators_vouch_one_by_one_with_no_word_on_the_time() {
    simulate(49, async |cluster| {
        let last = cut_power(cluster, 60_000, [0; 4]).await;
        for &index in ALL {
            cluster.lose_mark(index);
            cluster.start(index).await;
            vouch(cluster, index, None).await.unwrap();
        }
        goes_on_with_right_stamps(cluster, last, &[0, 1, 2]).await;
    });
}

#[test]
fn two_fast_clocks_of_four_set_no_time_against_the_true_outage() {
    for outage_ms in [15_000, OUTAGE] {
        simulate(50, async |cluster| {
            let cut_ms = cluster.host().now_ms();
            let last = lose_marks_and_clocks(cluster, outage_ms, [270_000, 270_000, 0, 0]).await;
            cluster.start(3).await;
            cluster.pass(3 * BLOCK_TIME).await;
            let outage = || Some((cluster.host().now_ms() - cut_ms) as i64);
            for index in [0, 1] {
                let refusal = vouch(cluster, index, outage()).await.unwrap_err();
                assert!(refusal.contains("does not rule that one out"), "{refusal}");
            }
            for index in [2, 3] {
                vouch(cluster, index, outage()).await.unwrap();
            }
            vouch(cluster, 0, outage()).await.unwrap();
            goes_on_with_right_stamps(cluster, last, &[0, 2, 3]).await;
        });
    }
}

#[test]
fn two_fast_clocks_of_four_set_no_time_before_the_others_have_started() {
    simulate(51, async |cluster| {
        cut_power(cluster, OUTAGE, [270_000, 270_000, 0, 0]).await;
        ALL.iter().for_each(|&index| cluster.lose_mark(index));
        cluster.start_all(&[0, 1]).await;
        let refusal = vouch(cluster, 0, Some(OUTAGE)).await.unwrap_err();
        assert!(refusal.contains("only 2 validators show their clocks"), "{refusal}");
    });
}

#[test]
#[should_panic(expected = "known issue: it took the wrong time")]
fn known_issue_clocks_that_all_stood_still_through_an_outage_set_no_time() {
    simulate(52, async |cluster| {
        set_witnesses_old(cluster, ALL);
        let last = cut_power(cluster, OUTAGE, [-OUTAGE; 4]).await;
        cluster.start_all(ALL).await;
        cluster.pass(20 * BLOCK_TIME).await;
        assert!(height(cluster) <= last + 1 || is_right(cluster), "known issue: it took the wrong time");
    });
}
