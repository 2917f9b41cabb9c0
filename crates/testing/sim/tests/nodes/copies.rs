//! One payment that is signed with several starts, and sent to nodes that do not know of each other's copy.

use stepwise_node::TransactionStatus;
use stepwise_sim::cluster::{BALANCE, member, simulate, simulate_on, transfer};
use stepwise_types::{
    Protocol, Transaction,
    governance::{Action, ProtocolChange},
};

const ALL: [usize; 4] = [0, 1, 2, 3];

#[test]
fn it_runs_once_and_every_copy_gets_that_outcome() {
    for (seed, starts) in
        (1..).zip([[None, Some(0), Some(1)], [Some(0), Some(1), None], [Some(1), None, Some(0)]])
    {
        simulate(seed, async |cluster| {
            cluster.reach(2, &ALL).await;
            let (chain_id, expires) = (cluster.genesis.chain_id(), cluster.height(0).unwrap() + 40);
            let payment = cluster.sign(expires, transfer("a0", "a1", 1));
            let copies = starts
                .map(|starts| Transaction { starts, ..payment.clone() }.signed_by(&chain_id, &member()));

            // The second copy waits on a node that is cut off while the first runs.
            cluster.split(&[&[0, 1, 2], &[3]]);
            for (index, copy) in [0, 3].into_iter().zip(&copies) {
                cluster.node(index).submit(vec![copy.clone()]).await.remove(0).unwrap();
            }
            let first = || cluster.node(0).transaction(&copies[0].id(&chain_id));
            cluster.until("it runs", || matches!(first(), Ok(TransactionStatus::Succeeded { .. }))).await;
            let outcome = first().unwrap();
            cluster.sim.heal();

            // The third goes to a node that has seen neither, since it has fetched its state.
            cluster.kill(2).await;
            cluster.wipe(2);
            cluster.start(2).await;
            cluster.reach(expires - 10, &ALL).await;
            cluster.node(2).submit(vec![copies[2].clone()]).await.remove(0).unwrap();

            cluster.reach(expires + 3, &ALL).await;
            for (index, copy) in [0, 3, 2].into_iter().zip(&copies) {
                assert_eq!(
                    cluster.node(index).transaction(&copy.id(&chain_id)).unwrap(),
                    outcome,
                    "{starts:?}"
                );
                assert_eq!(cluster.balance(index, "a1").await, Some(BALANCE + 1));
            }
        });
    }
}

#[test]
fn a_copy_that_a_pool_holds_across_the_raise_to_protocol_6_does_not_run() {
    simulate_on(Protocol::numbered(5).unwrap(), 4, 1, async |cluster| {
        cluster.reach(2, &ALL).await;
        let (chain_id, now) = (cluster.genesis.chain_id(), cluster.height(0).unwrap());
        let payment = cluster.sign(now + 90, transfer("a0", "a1", 1));
        let copies = [Some(0), Some(1)]
            .map(|starts| Transaction { starts, ..payment.clone() }.signed_by(&chain_id, &member()));

        cluster.split(&[&[0, 1, 2], &[3]]);
        for (index, copy) in [0, 3].into_iter().zip(&copies) {
            cluster.node(index).submit(vec![copy.clone()]).await.remove(0).unwrap();
        }
        let (protocol, height) = (Protocol::numbered(6).unwrap(), now + 20);
        cluster.decide(Action::Protocol(ProtocolChange { protocol, height, leave_behind: true })).await;
        cluster.reach(height + 1, &[0, 1, 2]).await;
        assert_eq!(cluster.node(0).serving().unwrap().system().protocols.current, protocol);
        cluster.sim.heal();

        cluster.reach(height + 30, &ALL).await;
        assert_eq!(cluster.balance(3, "a1").await, Some(BALANCE + 1));
        let [first, second] = copies.map(|copy| cluster.node(3).transaction(&copy.id(&chain_id)).unwrap());
        assert_eq!(first, second);
    });
}

#[test]
fn a_lying_leader_of_protocol_6_runs_no_copy_of_a_payment_of_protocol_5() {
    simulate_on(Protocol::numbered(5).unwrap(), 4, 1, async |cluster| {
        cluster.reach(2, &ALL).await;
        let (chain_id, now) = (cluster.genesis.chain_id(), cluster.height(0).unwrap());
        let copy = cluster.sign(now + 90, transfer("a0", "a1", 1));
        let payment = Transaction { starts: Some(0), ..copy.clone() }.signed_by(&chain_id, &member());
        cluster.node(0).submit(vec![payment]).await.remove(0).unwrap();
        let (protocol, height) = (Protocol::numbered(6).unwrap(), now + 20);
        cluster.decide(Action::Protocol(ProtocolChange { protocol, height, leave_behind: true })).await;
        cluster.reach(height + 1, &ALL).await;

        cluster.crash(3).await;
        let attempts = crate::void::lie_with(cluster, copy);
        cluster.start(3).await;
        cluster.reach(height + 40, &[0, 1, 2]).await;
        assert_eq!(cluster.node(0).serving().unwrap().system().protocols.current, protocol);
        assert!(*attempts.lock() > 0);
        assert_eq!(cluster.balance(0, "a1").await, Some(BALANCE + 1));
    });
}
