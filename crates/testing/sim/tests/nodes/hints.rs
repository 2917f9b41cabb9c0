//! What a leader sends ahead of its block is only a hint. Whatever becomes of it, each payment runs in the next block.

use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_consensus::{Link, hooks::rewrite_sent};
use stepwise_node::TransactionStatus;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, genesis_of, simulate_from, transfer};
use stepwise_types::{Height, Protocol, encode};

const TAG: [u8; 4] = [0xfc, 0xff, 0xff, 0xff];
const ALL: [usize; 4] = [0, 1, 2, 3];

/// Enough calls for a leader to give hints.
const CALLS: usize = 80;

fn hint(height: Height, headers: Vec<[u8; 4]>, entries: Vec<Vec<u8>>) -> Bytes {
    encode(&(TAG, height, headers, entries)).into()
}

fn height_of(hint: &[u8]) -> Height {
    borsh::from_slice(&hint[4..12]).unwrap()
}

/// Runs a test on four validators, each of which passes its hints through `rewrite`. It gets the last one's link.
fn with_hints(
    rewrite: impl Fn(Bytes) -> Bytes + Send + Sync + 'static,
    test: impl AsyncFnOnce(&mut Cluster, Link) + Send,
) {
    let (rewrite, last_link) = (Arc::new(rewrite), Arc::new(Mutex::new(None)));
    simulate_from(genesis_of(400, 100_000_000, 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        for index in ALL {
            let (rewrite, last_link) = (rewrite.clone(), last_link.clone());
            cluster.kill(index).await;
            cluster.sites[index].tamper = Some(Arc::new(move |_, links| {
                let rewrite = rewrite.clone();
                *last_link.lock() = Some(links.governance.clone());
                rewrite_sent(
                    &mut links.governance,
                    move |it| if it.starts_with(&TAG) { rewrite(it) } else { it },
                );
            }));
            cluster.start(index).await;
            cluster.all_vote(&ALL).await;
        }
        cluster.reach(cluster.held(0) + 4, &ALL).await;
        let link = last_link.lock().take().unwrap();
        test(cluster, link).await;
        cluster.settle(&ALL).await;
    });
}

/// Sends many payments early in each leader's slot, and one late. All must run in that slot's block. Gives the bytes of
/// hints that each block cost each voter.
async fn pay_each_leader(cluster: &mut Cluster) -> Vec<u64> {
    let first = cluster.height(0).unwrap() + 2;
    for height in first..first + 4 {
        while cluster.height(0) < Some(height - 1) {
            cluster.pass(BLOCK_TIME / 100).await;
        }
        let calls = Vec::from_iter((0..CALLS).map(|_| cluster.sign(height + 50, transfer("a0", "a1", 1))));
        cluster.accepted.extend(calls.clone());
        let mut ids = Vec::from_iter(cluster.node(0).submit(calls).await.into_iter().map(Result::unwrap));
        cluster.pass(BLOCK_TIME / 2).await;
        ids.push(cluster.pay(0).await);
        while cluster.height(0) < Some(height) {
            cluster.pass(BLOCK_TIME / 100).await;
        }
        for id in ids {
            assert_eq!(cluster.node(0).transaction(&id).unwrap(), TransactionStatus::Succeeded { height });
        }
    }
    cluster.reach(first + 4, &ALL).await;
    voters_bytes(cluster, first..first + 4)
}

fn voters_bytes(cluster: &Cluster, heights: std::ops::Range<Height>) -> Vec<u64> {
    let work = heights.flat_map(|height| ALL.map(|index| cluster.node(index).work(height).unwrap()));
    work.filter(|work| !work.led).map(|work| work.ahead_bytes).collect()
}

#[test]
fn every_voter_hears_of_the_accounts_of_the_coming_block() {
    let two_accounts = hint(0, vec![[0; 4]; 2], Vec::new()).len() as u64;
    with_hints(|it| it, async |cluster, _| assert_eq!(pay_each_leader(cluster).await, [two_accounts; 12]));
}

#[test]
fn lost_hints_hold_up_no_payment() {
    with_hints(|_| Bytes::new(), async |cluster, _| assert_eq!(pay_each_leader(cluster).await, [0; 12]));
}

#[test]
fn hints_that_come_after_their_block_are_dropped() {
    let held = Mutex::new(Bytes::new());
    let late = move |hint| std::mem::replace(&mut *held.lock(), hint);
    with_hints(late, async |cluster, _| assert_eq!(pay_each_leader(cluster).await, [0; 12]));
}

#[test]
fn hints_of_records_that_no_call_names_change_nothing() {
    let wrong = |it: Bytes| {
        let headers = (0..100_000u32).map(|number| number.wrapping_mul(0x9e37_79b9).to_be_bytes());
        let entries = [0, 1, 34, 40, 70_000].map(|bytes| vec![0xab; bytes]);
        let is_even = height_of(&it).is_multiple_of(2);
        hint(height_of(&it), headers.take(if is_even { 9 } else { usize::MAX }).collect(), entries.into())
    };
    with_hints(wrong, async |cluster, _| {
        assert!(pay_each_leader(cluster).await.iter().all(|it| *it > 70_000))
    });
}

#[test]
fn a_flood_of_hints_is_heard_only_while_its_sender_is_the_coming_leader() {
    with_hints(
        |it| it,
        async |cluster, link| {
            let first = cluster.height(0).unwrap() + 2;
            while let Some(height) = cluster.height(0).filter(|height| *height < first + 4) {
                link.broadcast(hint(height + 1, vec![[1; 4]; 1000], Vec::new()));
                link.broadcast(hint(Height::MAX, vec![[1; 4]], Vec::new()));
                link.broadcast([&TAG[..], &[0xff; 16]].concat().into());
                cluster.pass(BLOCK_TIME / 4).await;
            }
            cluster.reach(first + 4, &ALL).await;
            let is_heard = |height| cluster.node(0).work(height).unwrap().ahead_bytes > 0;
            let leads = |height| cluster.node(3).work(height).unwrap().led;
            let own = (first..first + 4).find(|height| leads(*height)).unwrap();
            let farthest = first + (own - first + 2) % 4;
            assert_eq!((is_heard(own), is_heard(farthest)), (true, false));
            pay_each_leader(cluster).await;
        },
    );
}
