//! Payments that wait while their member's keys change.

use stepwise_sim::cluster::{Folders, member, simulate, transfer};
use stepwise_types::{MemberKeys, SecretKey, governance::Action};

#[test]
fn a_payment_that_is_signed_again_before_its_node_sees_the_revocation_runs() {
    simulate(1, async |cluster| {
        let follower = cluster.add(Folders::default());
        cluster.start(follower).await;
        let (old, new) = (member().public(), SecretKey::from_seed([77; 32]));
        let keys = |keys| Action::MemberKeys(MemberKeys { member: old, keys });
        cluster.decide(keys([old, new.public()].into())).await;
        let (everyone, height) = ([0, 1, 2, 3, follower], cluster.height(0).unwrap());
        cluster.reach(height, &everyone).await;

        // Node 3 and the follower hear of the revocation only once they hold both copies.
        cluster.split(&[&[0, 1, 2], &[3, follower]]);
        for index in [3, follower] {
            let first = cluster.sign(height + 90, transfer("a0", "a1", 1));
            let again = first.clone().signed_by(&cluster.genesis.chain_id(), &new);
            for copy in [&first, &again] {
                // The follower may first ask validators that it cannot reach.
                for tries in 0.. {
                    let Err(refusal) = cluster.node(index).submit(vec![copy.clone()]).await.remove(0) else {
                        break;
                    };
                    assert!(tries < 4, "node {index}: {refusal:?}");
                }
            }
            cluster.accepted.push(again);
        }
        cluster.decide(keys([new.public()].into())).await;
        cluster.sim.heal();
        cluster.reach(cluster.height(0).unwrap() + 10, &everyone).await;
        cluster.settle(&everyone).await;
    });
}
