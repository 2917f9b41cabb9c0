//! What validators make of changes of code, protocol and roster.

pub mod misused;
mod trials;

use std::sync::Arc;
use stepwise_consensus::hooks;
use stepwise_node::{MIN_FREE_BYTES, Unavailable};
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, keys, operators, simulate, simulate_on};
use stepwise_types::{
    Hash, Height, Protocol, RosterChange, SecretKey, encode,
    governance::{Action, Ceiling, Message, Motion, ProtocolChange, Readiness, Upgrade},
    limits::ROLL_CALL_BLOCKS,
};

fn ready_for_roster(cluster: &Cluster) -> usize {
    cluster.node(0).serving().unwrap().system().pending_roster().unwrap().reports.ready()
}

#[test]
fn a_later_protocol_is_refused_while_a_validator_lacks_it() {
    simulate_on(Protocol::numbered(2).unwrap(), 4, 61, async |cluster| {
        let protocol = Protocol { version: 99, fingerprint: Hash([7; 32]) };
        let action = Action::Protocol(ProtocolChange { protocol, height: 50, leave_behind: false });
        let motion = Motion { chain_id: cluster.genesis.chain_id(), sequence: 0, expires: 40, action };
        let refusal = cluster.node(0).govern(Message::Approval(motion.approve(&operators()[0]))).await;
        assert!(refusal.unwrap_err().to_string().contains("have not said that they have protocol 99"));
    });
}

#[test]
fn a_node_that_lacks_the_next_protocol_says_so_although_no_peer_answers() {
    simulate_on(Protocol::newest(), 4, 61, async |cluster| {
        let (protocol, height) = (Protocol { version: 99, fingerprint: Hash([7; 32]) }, 12);
        let action = Action::Protocol(ProtocolChange { protocol, height, leave_behind: true });
        cluster.decide_on([0, 0], action).await;
        // As the next release would report.
        for keys in keys() {
            let report = Readiness::sign(&cluster.genesis.chain_id(), &keys.identity, 0, None);
            cluster.node(0).govern(Message::Readiness(report)).await.unwrap();
        }
        cluster.until("the last block", || cluster.held(0) == height - 1).await;
        cluster.crash_all(&[0, 1, 2, 3]).await;
        cluster.start(0).await;
        cluster.pass(BLOCK_TIME / 2).await;
        let why = cluster.node(0).serving().err().unwrap();
        assert!(
            matches!(why, Unavailable::Halted(_)) && why.to_string().contains("lacks protocol 99"),
            "{why}"
        );
    });
}

#[test]
fn a_validator_that_failed_long_before_a_change_of_roster_does_not_count_as_ready() {
    for version in [2, 3] {
        simulate_on(Protocol::numbered(version).unwrap(), 4, 62, async |cluster| {
            let add_operators = vec![SecretKey::from_seed([99; 32]).public()];
            let height = ROLL_CALL_BLOCKS + 14;
            cluster
                .decide(Action::Roster(RosterChange { height, add_operators, ..Default::default() }))
                .await;
            cluster.reach(9, &[0]).await;
            assert_eq!(ready_for_roster(cluster), if version == 3 { 4 } else { 0 });
            cluster.crash(3).await;
            cluster.reach(height, &[0]).await;
            let system = cluster.node(0).serving().unwrap().system().clone();
            let reports = system.roster_change.unwrap().reports;
            assert_eq!(keys().map(|it| reports.is_ready(&it.identity.public())), [true, true, true, false]);
            assert_eq!(system.epoch.number, 1);
        });
    }
}

#[test]
fn the_chain_outlasts_newcomers_that_die_just_after_confirming() {
    simulate_on(Protocol::newest(), 4, 62, async |cluster| {
        let new = cluster.newcomers(2, &[0, 1, 2, 3]).await;
        let last = cluster.schedule_in(ROLL_CALL_BLOCKS + 14, 0, &new, &[]).await;
        cluster.reach(last - 8, &[0]).await;
        assert_eq!(ready_for_roster(cluster), 6);
        cluster.crash_all(&new).await;
        cluster.reach(last, &[0]).await;
        cluster.sim.host().sleep(cluster.genesis.params.block_time() * 30).await;
        assert!(cluster.height(0) > Some(last), "dead newcomers count as ready");
    });
}

#[test]
fn a_chain_that_waits_for_two_dead_newcomers_resumes_with_one() {
    simulate_on(Protocol::newest(), 4, 62, async |cluster| {
        let new = cluster.newcomers(2, &[0, 1, 2, 3]).await;
        let last = cluster.schedule_in(ROLL_CALL_BLOCKS + 14, 0, &new, &[]).await;
        cluster.lock_in(0, last).await;
        cluster.crash_all(&new).await;
        cluster.reach(last, &[0]).await;
        cluster.sim.host().sleep(cluster.genesis.params.block_time() * 30).await;
        cluster.start(new[0]).await;
        cluster.reach(last + 3, &[0, new[0]]).await;
    });
}

/// Four validators on protocol 2, and two newcomers that lack the newest.
fn with_older_newcomers(seed: u64, test: impl AsyncFnOnce(&mut Cluster, &[usize]) + Send) {
    simulate_on(Protocol::numbered(2).unwrap(), 4, seed, async |cluster| {
        let new = cluster.newcomers(2, &[0, 1, 2, 3]).await;
        cluster.seem_older(&new).await;
        test(cluster, &new).await;
    });
}

/// The epoch and the protocol at this height.
async fn outcome(cluster: &Cluster, height: Height) -> (u64, Protocol) {
    cluster.reach(height, &[0]).await;
    let state = cluster.node(0).serving().unwrap();
    (state.epoch().number, state.system().protocols.current)
}

#[test]
fn a_protocol_does_not_start_while_the_newcomers_of_a_pending_roster_lack_it() {
    with_older_newcomers(64, async |cluster, new| {
        let last = cluster.schedule(0, new, &[]).await;
        cluster.until("all were ready", || ready_for_roster(cluster) == 6).await;
        let terms = ProtocolChange { protocol: Protocol::newest(), height: last + 4, leave_behind: false };
        let (chain_id, action) = (cluster.genesis.chain_id(), Action::Protocol(terms));
        let motion = Motion { chain_id, sequence: 1, expires: last, action };
        let refusal = cluster.node(0).govern(Message::Approval(motion.approve(&operators()[0]))).await;
        assert!(refusal.unwrap_err().to_string().contains("2 of the validators"));

        // Leaving them behind would leave no quorum.
        cluster.schedule_protocol(last + 1, true).await;
        assert_eq!(outcome(cluster, last + 2).await, (1, Protocol::numbered(2).unwrap()));
    });
}

#[test]
fn a_roster_lapses_if_its_newcomers_lack_a_protocol_that_starts_before_or_after_it() {
    for ahead in [9, 24] {
        with_older_newcomers(65, async |cluster, new| {
            cluster.reach(5, &[0]).await;
            let height = cluster.held(0) + ahead;
            cluster.schedule_protocol(height, false).await;
            cluster.reach(cluster.held(0) + 2, &[0]).await;
            let last = cluster.schedule(0, new, &[]).await;
            assert_eq!(outcome(cluster, height.max(last) + 2).await, (0, Protocol::newest()));
        });
    }
}

#[test]
fn a_roster_and_a_protocol_start_together_if_the_newcomers_have_it() {
    simulate_on(Protocol::numbered(2).unwrap(), 4, 66, async |cluster| {
        let new = cluster.newcomers(2, &[0, 1, 2, 3]).await;
        let last = cluster.schedule(0, &new, &[]).await;
        cluster.until("all were ready", || ready_for_roster(cluster) == 6).await;
        cluster.schedule_protocol(last + 1, false).await;
        assert_eq!(outcome(cluster, last + 2).await, (1, Protocol::newest()));
    });
}

#[test]
fn a_newcomer_that_has_no_room_for_a_pending_upgrade_is_not_ready() {
    simulate(67, async |cluster| {
        let new = cluster.newcomers(1, &[0, 1, 2, 3]).await;
        cluster.pass(BLOCK_TIME).await;
        cluster.sites[4].folders.state.set_capacity(Some(MIN_FREE_BYTES));
        let (code_hash, ceiling) = (Hash([7; 32]), Ceiling::default());
        cluster.decide(Action::Upgrade(Upgrade { ceiling, ..Upgrade::new(code_hash, 50, 2) })).await;
        let last = cluster.schedule(0, &new, &[]).await;
        assert_eq!(outcome(cluster, last + 2).await.0, 0);
        let change = cluster.node(0).serving().unwrap().system().roster_change.clone().unwrap();
        assert_eq!(change.reports.values().flatten().filter(|it| it.contains("its disk")).count(), 1);
    });
}

#[test]
fn the_votes_of_a_release_before_0_6_0_are_refused_until_it_is_updated() {
    simulate_on(Protocol::numbered(2).unwrap(), 4, 63, async |cluster| {
        cluster.crash(3).await;
        cluster.sites[3].tamper = Some(Arc::new(|_, links| {
            let advert = encode(&([0xff_u8; 4], &Protocol::known()[..2]));
            hooks::rewrite_sent(&mut links.governance, move |message| {
                if message.starts_with(&advert[..4]) { advert.clone().into() } else { message }
            });
        }));
        cluster.start(3).await;
        cluster.reach(cluster.held(0) + 10, &[0, 1, 2, 3]).await;
        cluster.crash(2).await;
        cluster.pass(2 * BLOCK_TIME).await;
        let stalled = cluster.held(0);
        cluster.pass(20 * BLOCK_TIME).await;
        assert_eq!(cluster.held(0), stalled, "its votes made a quorum");

        cluster.kill(3).await;
        cluster.sites[3].tamper = None;
        cluster.start(3).await;
        cluster.reach(stalled + 3, &[0, 1, 3]).await;
    });
}
