//! Networks large enough for runs of dead leaders, and for certificates to be relayed. Times are simulated.

use crate::cluster::{BLOCK_TIME, Cluster, run_started};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

fn spread_out(cluster: &Cluster) {
    cluster.sim.set_delay(Duration::from_millis(10)..=Duration::from_millis(105));
    cluster.nodes.iter().for_each(|node| node.behaviour.lock().work = SECOND / 2);
}

#[test]
fn a_run_of_dead_leaders_costs_little_more_than_one() {
    // A frozen machine closes no connection, so only its silence shows.
    for (is_frozen, most) in [(false, SECOND), (true, 2 * SECOND)] {
        run_started(1, 13, async |cluster| {
            spread_out(cluster);
            cluster.turn_of(9).await;
            let height = cluster.nodes[0].height();
            match is_frozen {
                true => cluster.nodes[9..].iter().for_each(|node| node.machine.set_paused(true)),
                false => cluster.crash(9..13).await,
            }
            cluster.advance(3).await;
            let delay = cluster.longest_interval(0, height) - BLOCK_TIME;
            println!("4 leaders in a row, frozen {is_frozen}: {delay:?} late");
            assert!(delay <= most, "{delay:?}");
        });
    }
}

#[test]
fn a_needed_validator_that_missed_a_certificate_gets_it() {
    run_started(2, 16, async |cluster| {
        spread_out(cluster);
        // The others pass on each certificate while it is cut off, and then stall without it.
        cluster.partition(&[15], &Vec::from_iter(0..15));
        cluster.advance(2).await;
        cluster.crash(10..15).await;
        cluster.sleep(20 * SECOND).await;
        let height = cluster.height();
        cluster.sim.heal();
        assert!(cluster.advance(1).await <= 3 * BLOCK_TIME);
        cluster.until("it has the block", || cluster.nodes[15].height() > height).await;
    });
}

#[test]
fn validators_that_collect_no_votes_keep_up_while_a_third_are_away() {
    run_started(3, 130, async |cluster| {
        spread_out(cluster);
        // It hears half of the others at most, and of the collectors only 21 will be left.
        let leader = cluster.view() as usize;
        let (outsider, away) =
            (leader + 100, (leader + 1..leader + 65).filter(|it| !(it - leader).is_multiple_of(3)));
        assert_eq!(cluster.nodes[outsider].status().unwrap().voters.len(), 129);
        let height = cluster.nodes[outsider].height();
        cluster.crash(away).await;
        cluster.until("four blocks", || cluster.nodes[outsider].height() >= height + 4).await;
        let delay = cluster.longest_interval(outsider, height) - BLOCK_TIME;
        assert!(delay <= SECOND, "{delay:?}");
        assert_eq!(cluster.nodes[outsider].status().unwrap().voters.len(), 86);
    });
}
