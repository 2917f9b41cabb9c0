//! Seals that others show, and peers that are on different histories.

use stepwise_chain::{Data, Error};
use stepwise_fixtures::{
    chain::{Machine, honest, operators, simulate},
    epochs::{after_changes, approach_a_change, blocks, founded, peers, recovery, seal},
};
use stepwise_trust::{Handover, Relation, Sealed};
use stepwise_types::{Hash, Header, Height};

fn at(height: Height) -> Data {
    let data = founded().run().unwrap();
    blocks(&data, height);
    data
}

/// A block that the first validators seal, and that no history here has.
fn forged(height: Height) -> Sealed {
    let data = at(1);
    let header = Header { height, weight: 77, ..data.sealed().unwrap().header };
    Sealed { seal: seal(&data.epochs().latest().committee, &header), header }
}

fn term(data: &Data) -> Hash {
    data.epochs().latest().committee.id()
}

/// A chain that gave up everything after block 1, and made one more.
fn after_a_loss(is_of_0_5_0: bool) -> Data {
    let data = at(1);
    let mut signed = recovery(&data, &[]);
    signed.recovery.may_lose_payments = true;
    signed.recovery.occasion.take_if(|_| is_of_0_5_0);
    operators().iter().for_each(|key| signed.approve(key));
    data.adopt(&[Handover::Recovery(signed)], || Ok(())).unwrap();
    blocks(&data, 1);
    data
}

#[test]
fn a_seal_that_is_ahead_stays_in_dispute_until_the_history_has_that_very_block() {
    let data = at(2);
    assert_eq!(data.show(Vec::new(), at(1).sealed().unwrap()), Ok(Relation::Ahead));
    assert_eq!(data.show(Vec::new(), at(4).sealed().unwrap()), Ok(Relation::Behind));
    assert_eq!(data.show(Vec::new(), at(3).sealed().unwrap()), Ok(Relation::Behind));
    blocks(&data, 1);
    assert_eq!(data.believe_shown(term(&data)), Ok(Some(4)));
    blocks(&data, 1);
    assert!(data.dispute().unwrap().is_none());

    assert_eq!(data.show(Vec::new(), forged(5)), Ok(Relation::Behind));
    blocks(&data, 2);
    assert_eq!(data.show(Vec::new(), at(9).sealed().unwrap()), Ok(Relation::Behind));
    assert!(matches!(data.believe_shown(term(&data)), Err(Error::Conflict { height: 5, .. })));
}

#[test]
fn no_seal_of_a_former_quorum_or_of_an_abandoned_branch_counts() {
    for data in [after_changes(1).1, after_a_loss(false), after_a_loss(true)] {
        for height in [2, 1000] {
            assert_eq!(data.show(Vec::new(), forged(height)), Ok(Relation::Unknown));
        }
        assert!(data.dispute().unwrap().is_none());
    }
}

#[test]
fn a_node_that_is_behind_forgets_a_former_quorums_seal_once_it_learns_that_they_have_left() {
    let (behind, live) = (at(0), after_changes(1).1);
    assert_eq!(behind.show(Vec::new(), forged(1000)), Ok(Relation::Behind));
    assert_eq!(behind.believe_shown(term(&live)), Ok(None));
    behind.learn(&Vec::from_iter(live.epochs().handovers().cloned())).unwrap();
    assert!(behind.dispute().unwrap().is_none());
}

#[test]
fn a_newcomer_takes_no_side_between_two_histories_whichever_is_named_first() {
    let (live, made_up) = (after_changes(1).1, at(1));
    for _ in 0..2 {
        approach_a_change(&made_up);
        blocks(&made_up, 1);
    }
    let agree = |first: &Data, second: &Data| {
        simulate(0, async |host| {
            let peers = peers(host, [honest(host, first), honest(host, second)]);
            peers.agree_on_chain().await?;
            peers.agree_on_terms().await.map(|()| peers.epochs().term().epoch)
        })
    };
    let stranger = Machine::at(0).open().unwrap();
    for (one, other) in
        [(&live, &made_up), (&live, &at(20)), (&after_a_loss(false), &at(5)), (&live, &stranger)]
    {
        assert!(matches!(
            [agree(one, other), agree(other, one)],
            [Err(Error::Refused(_)), Err(Error::Refused(_))]
        ));
    }
    assert_eq!(agree(&live, &after_changes(2).1), Ok(2));
}
