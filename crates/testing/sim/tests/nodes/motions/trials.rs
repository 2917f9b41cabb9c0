//! The full trial and the shadow run on whole nodes.

use stepwise_engine::{Ending, Pending};
use stepwise_sim::cluster::{
    ACCOUNTS, BLOCK_TIME, Cluster, genesis_of, simulate, simulate_from, simulate_on, transfer,
};
use stepwise_types::{
    Hash, Protocol,
    governance::{Action, Ceiling, Message, Readiness, Upgrade},
};

/// It differs from sound code only in a transfer of 4242 cents.
const MINTING: &[u8] = include_bytes!("../../../../../../runtimes/dist/faulty/marrow-v2-mint-declared.wasm");

const ALL: &[usize] = &[0, 1, 2, 3];

fn pending(cluster: &Cluster) -> Option<Pending> {
    cluster.node(0).serving().ok()?.system().pending.clone()
}

async fn propose_until_all_are_ready(cluster: &Cluster, notice: u64) -> Pending {
    cluster.decide(Action::Upgrade(Upgrade::new(Hash::of(MINTING), cluster.held(0) + notice, 2))).await;
    cluster.node(0).govern(Message::Upload(MINTING.to_vec())).await.unwrap();
    cluster.until("all were ready", || pending(cluster).is_some_and(|it| it.reports.ready() == 4)).await;
    pending(cluster).unwrap()
}

/// Waits until every node has named the payment.
async fn pay_4242(cluster: &mut Cluster, upgrade: &Pending) -> String {
    let payment = cluster.sign(cluster.held(0) + 20, transfer("a2", "a3", 4242));
    let id = cluster.node(0).submit(vec![payment]).await.remove(0).unwrap().to_string();
    cluster.until("all named it", || all_name(cluster, upgrade, &id)).await;
    id
}

fn all_name(cluster: &Cluster, upgrade: &Pending, id: &str) -> bool {
    let findings = |index| cluster.node(index).trial(upgrade).into_iter().flat_map(|it| it.findings);
    ALL.iter().all(|&index| findings(index).any(|it| it.place.contains(id)))
}

async fn ending(cluster: &Cluster, upgrade: &Pending) -> stepwise_engine::Ended {
    cluster.reach(upgrade.upgrade.height, ALL).await;
    cluster.node(0).serving().unwrap().system().ended.clone().unwrap()
}

#[test]
fn a_difference_after_all_were_ready_makes_the_upgrade_lapse_despite_restarts_and_replays() {
    simulate(410, async |cluster| {
        let upgrade = propose_until_all_are_ready(cluster, 30).await;
        cluster.pass(2 * BLOCK_TIME).await;
        let heard = cluster.node(0).trial_coverage(cluster.sites[3].identity(), &upgrade).unwrap();
        assert!(heard.complete && heard.items == ACCOUNTS && heard.blocks > 0, "{heard}");

        let id = pay_4242(cluster, &upgrade).await;
        assert_eq!(pending(cluster).unwrap().reports.ready(), 4, "only the nodes know of it so far");
        cluster.pass(BLOCK_TIME / 10).await;
        cluster.crash_all(ALL).await;
        cluster.start_all(ALL).await;
        cluster.until("all objected", || pending(cluster).is_some_and(|it| it.reports.ready() == 0)).await;
        for site in &cluster.sites {
            let replayed =
                Readiness::sign(&cluster.genesis.chain_id(), &site.keys.identity, upgrade.sequence, None);
            assert!(cluster.node(0).govern(Message::Readiness(replayed)).await.is_err());
        }
        let ended = ending(cluster, &upgrade).await;
        assert!(matches!(ended.ending, Ending::Lapsed(_)));
        assert_eq!(ended.pending.reports.values().flatten().filter(|it| it.contains(&id)).count(), 4);
    });
}

#[test]
fn a_difference_after_the_lock_height_is_only_shown() {
    simulate(411, async |cluster| {
        let upgrade = propose_until_all_are_ready(cluster, 12).await;
        cluster.reach(upgrade.deadline - 1, &[0]).await;
        pay_4242(cluster, &upgrade).await;
        let ended = ending(cluster, &upgrade).await;
        assert_eq!((ended.ending, ended.pending.reports.ready()), (Ending::Enacted, 4));
    });
}

#[test]
fn under_protocol_3_a_report_waits_for_the_shadow_run_and_then_stands() {
    simulate_on(Protocol::numbered(3).unwrap(), 4, 412, async |cluster| {
        let upgrade = propose_until_all_are_ready(cluster, 1000).await;
        assert!(cluster.node(0).trial(&upgrade).unwrap().coverage.blocks >= 20);
        pay_4242(cluster, &upgrade).await;
        cluster.reach(cluster.held(0) + 4, ALL).await;
        assert_eq!(pending(cluster).unwrap().reports.ready(), 4);
    });
}

/// Sees an upgrade to its end, and fails if the chain ever counts a validator whose trial is not complete.
async fn watched_ending(cluster: &Cluster, upgrade: &Pending) -> stepwise_engine::Ended {
    let has_ended = || {
        let Some(now) = pending(cluster) else { return cluster.held(0) >= upgrade.deadline };
        for index in ALL.iter().filter(|index| now.reports.is_ready(&cluster.sites[**index].identity())) {
            assert!(
                cluster.node(*index).trial(upgrade).is_some_and(|it| it.coverage.complete),
                "node {index}"
            );
        }
        false
    };
    cluster.until("it ended", has_ended).await;
    ending(cluster, upgrade).await
}

#[test]
fn slow_and_restarted_validators_are_ready_only_after_a_complete_trial() {
    simulate_from(genesis_of(150_000, 100_000_000, 1_000_000), Protocol::newest(), 4, 413, async |cluster| {
        let propose = async |cluster: &Cluster, notice| {
            let terms = Upgrade::new(Hash::of(MINTING), cluster.held(0) + notice, 2);
            let ceiling = Ceiling { steps: None, items: Some(1) };
            cluster.decide(Action::Upgrade(Upgrade { ceiling, ..terms })).await;
            cluster.node(0).govern(Message::Upload(MINTING.to_vec())).await.unwrap();
            let upgrade = pending(cluster).unwrap();
            cluster.until("it began", || cluster.node(3).trial(&upgrade).is_some()).await;
            upgrade
        };
        cluster.sites[2..].iter().for_each(|site| site.machine.set_work_time(BLOCK_TIME / 2));
        let upgrade = propose(cluster, 9).await;
        let ended = watched_ending(cluster, &upgrade).await;
        assert!(matches!(ended.ending, Ending::Lapsed(_)) && ended.pending.reports.ready() == 2, "{ended:?}");

        let upgrade = propose(cluster, 40).await;
        cluster.crash_all(&[2, 3]).await;
        cluster.start_all(&[2, 3]).await;
        assert!(cluster.node(3).trial(&upgrade).is_none_or(|it| !it.coverage.complete));
        let ended = watched_ending(cluster, &upgrade).await;
        assert_eq!((ended.ending, ended.pending.reports.ready()), (Ending::Enacted, 4));
    });
}

#[test]
fn slow_validators_compare_every_block_while_their_full_trial_runs() {
    simulate_from(genesis_of(150_000, 100_000_000, 1_000_000), Protocol::newest(), 4, 414, async |cluster| {
        cluster.sites.iter().for_each(|site| site.machine.set_work_time(BLOCK_TIME / 2));
        cluster.decide(Action::Upgrade(Upgrade::new(Hash::of(MINTING), cluster.held(0) + 80, 2))).await;
        cluster.node(0).govern(Message::Upload(MINTING.to_vec())).await.unwrap();
        cluster.until("the code was stored", || pending(cluster).is_some_and(|it| it.code_stored)).await;
        let upgrade = pending(cluster).unwrap();
        // The first comes before the short check has ended, and the others keep every block busy.
        let mut first = None;
        for amount in [4242].into_iter().chain(1..10) {
            let expires = cluster.held(0) + 20;
            let calls = [amount].into_iter().chain([1; 40]).map(|it| transfer("a2", "a3", it));
            let payments = Vec::from_iter(calls.map(|call| cluster.sign(expires, call)));
            first.get_or_insert(cluster.node(0).submit(payments).await.remove(0).unwrap().to_string());
            cluster.pass(BLOCK_TIME).await;
        }
        assert!(matches!(ending(cluster, &upgrade).await.ending, Ending::Lapsed(_)));
        assert!(all_name(cluster, &upgrade, &first.unwrap()));
        for index in ALL {
            let coverage = cluster.node(*index).trial(&upgrade).unwrap().coverage;
            assert!(coverage.has_every_call() && coverage.calls == 410, "node {index}: {coverage}");
        }
    });
}
