//! What validators make of changes of protocol and roster.

use crate::cluster::{Cluster, keys, operators, simulate_on};
use stepwise_consensus::{Ancestors, App};
use stepwise_types::{
    Hash, Protocol, RosterChange, SecretKey,
    governance::{Action, Message, Motion, ProtocolChange},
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
            let reports = system.v2.roster_change.unwrap().reports;
            assert_eq!(keys().map(|it| reports.is_ready(&it.identity.public())), [true, true, true, false]);
            assert_eq!(system.epoch.number, 1);
        });
    }
}

/// A validator that is away stands in for one on 0.4.0: neither has said that it has the protocol.
#[test]
#[should_panic(expected = "known issue: lying-leader-stops-old-release")]
fn known_issue_a_leader_cannot_put_in_an_approval_that_a_validator_could_not_read() {
    simulate_on(Protocol::numbered(1).unwrap(), 4, 63, async |cluster| {
        cluster.crash(3).await;
        cluster.reach(8, &[0]).await;
        let terms = ProtocolChange { protocol: Protocol::newest(), height: 50, leave_behind: false };
        let (node, chain_id) = (cluster.node(0), cluster.genesis.chain_id());
        let motion = Motion { chain_id, sequence: 0, expires: 40, action: Action::Protocol(terms) };
        let approval = Message::Approval(motion.approve(&operators()[0]));
        assert!(node.govern(approval.clone()).await.is_err());

        let parent = node.serving().unwrap();
        let time_ms = parent.header().time_ms + cluster.genesis.params.block_time_ms;
        let proposal = parent.draft().unwrap().propose(0, time_ms, vec![approval], Vec::new(), &|| true);
        let is_valid = node.verify(proposal.unwrap().block.into(), Ancestors::from_blocks(Vec::new())).await;
        assert!(!is_valid, "known issue: lying-leader-stops-old-release");
    });
}
