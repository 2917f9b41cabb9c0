//! Operators accept a loss, and somebody sends again what was signed for the blocks that they gave up.

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_consensus::{Ancestors, App};
use stepwise_node::{Node, Refused, TransactionStatus};
use stepwise_sim::cluster::{BALANCE, BLOCK_TIME, Cluster, member, operators, simulate_on, transfer};
use stepwise_types::{
    Block, Envelope, Hash, Height, Nonce, Protocol, Seal, Transaction,
    governance::{Action, Approval, Message, Motion},
    limits::EXPIRY_WINDOW,
};

const ALL: &[usize] = &[0, 1, 2, 3];

/// It puts these into each of its blocks in which they can run.
struct Replayer {
    node: Node,
    app: Arc<dyn App>,
    messages: Vec<Message>,
    transactions: Vec<Transaction>,
    attempts: Arc<Mutex<u32>>,
    /// Its other blocks are honest.
    heights: std::ops::Range<Height>,
}

impl App for Replayer {
    fn propose(&self, ancestors: Ancestors, parent: Hash) -> BoxFuture<'_, Option<Block>> {
        async move {
            let honest = self.app.propose(ancestors, parent).await?;
            if !self.heights.contains(&honest.header.height) {
                return Some(honest);
            }
            let time_ms = honest.header.time_ms;
            let state = self.node.serving().ok().filter(|state| state.header().hash() == parent)?;
            let (messages, offered) = (self.messages.clone(), self.transactions.clone());
            let block =
                state.draft().unwrap().propose(0, time_ms, messages, offered, &|| true).unwrap().block;
            *self.attempts.lock() += block.body.transactions.len() as u32;
            Some(block)
        }
        .boxed()
    }

    fn verify(&self, block: Arc<Block>, ancestors: Ancestors) -> BoxFuture<'_, bool> {
        self.app.verify(block, ancestors)
    }

    fn finalized(&self, block: Arc<Block>, seal: Option<Seal>) -> BoxFuture<'_, ()> {
        self.app.finalized(block, seal)
    }

    fn entered(&self, view: u64) {
        self.app.entered(view);
    }
}

/// As a client signs that knows nothing of losses.
fn untagged(cluster: &Cluster, expires: Height, to: &str) -> Transaction {
    let call = transfer("a2", to, 1).to_string();
    Transaction::sign(&cluster.genesis.chain_id(), &member(), expires, Nonce::default(), call)
}

/// No node that is left knows how far the lost blocks went. It gives the last transaction that could have failed in
/// them, and one that expired.
async fn lose_blocks(cluster: &mut Cluster, count: Height) -> [Transaction; 2] {
    cluster.crash_all(ALL).await;
    let backups = Vec::from_iter(ALL.iter().map(|&index| cluster.back_up(index)));
    cluster.start_all(ALL).await;
    cluster.reach(cluster.held(0) + count, ALL).await;
    let height = cluster.held(0);
    cluster.crash_all(ALL).await;
    ALL.iter().for_each(|&index| cluster.put_back(index, &backups[index]));
    [untagged(cluster, height + EXPIRY_WINDOW, "a3"), untagged(cluster, height, "a3")]
}

pub async fn accept_the_loss(cluster: &Cluster) {
    accept_amended(cluster, |_| ()).await;
}

/// Such a recovery holds the time, by which voters below protocol 5 require the tag only for a while.
async fn accept_the_loss_as_0_6_0(cluster: &Cluster) {
    accept_amended(cluster, |it| (it.is_bound, it.time_ms) = (false, cluster.host().now_ms())).await;
}

async fn accept_the_loss_as_0_5_0(cluster: &Cluster) {
    accept_with(cluster, |recovery| recovery.occasion = None).await;
}

async fn accept_amended(cluster: &Cluster, amend: impl FnOnce(&mut stepwise_trust::Occasion)) {
    accept_with(cluster, |recovery| amend(recovery.occasion.as_mut().unwrap())).await;
}

async fn accept_with(cluster: &Cluster, amend: impl FnOnce(&mut stepwise_trust::Recovery)) {
    cluster.start_all(ALL).await;
    let mut file = cluster.draft(ALL).await;
    amend(&mut file.signed.recovery);
    operators().iter().for_each(|key| file.approve(key));
    assert!(file.loss().is_some_and(|loss| !loss.is_certain()));
    for &index in ALL {
        cluster.node(index).recover(file.clone()).await.unwrap();
    }
    cluster.reach(0, ALL).await;
}

/// Sends them in every block until they have expired.
async fn replay(cluster: &Cluster, old: &[Transaction]) {
    while old.iter().any(|it| it.expires >= cluster.held(0)) {
        for verdict in cluster.node(0).submit(old.to_vec()).await {
            assert!(verdict.is_err(), "an old transaction was taken");
        }
        cluster.pass(BLOCK_TIME).await;
    }
    assert_eq!(cluster.balance(0, "a3").await, Some(BALANCE));
}

#[test]
fn nothing_that_was_signed_for_the_lost_blocks_runs_and_new_payments_do() {
    for protocol in [Protocol::numbered(1).unwrap(), Protocol::newest()] {
        simulate_on(protocol, 4, 1, async |cluster| {
            let old = lose_blocks(cluster, 60).await;
            accept_the_loss_as_0_6_0(cluster).await;
            let verdict = cluster.node(0).submit(vec![old[1].clone()]).await.remove(0);
            assert!(matches!(verdict, Err(Refused::Void(_))), "{verdict:?}");
            cluster.traffic(3, ALL).await;
            cluster.settle(ALL).await;
            replay(cluster, &old).await;
            let verdict = cluster.node(0).submit(vec![untagged(cluster, cluster.held(0) + 50, "a4")]).await;
            assert!(matches!(verdict[..], [Err(Refused::Void(_))]), "{verdict:?}");
        });
    }
}

#[test]
fn of_two_files_that_are_sent_again_after_a_loss_only_the_lost_one_pays() {
    /// Pays 3 cents into the account of that name, under that id.
    async fn send(cluster: &mut Cluster, name: &str) -> Vec<Transaction> {
        let Transaction { signer, expires, nonce, .. } = cluster.sign(cluster.held(0) + 90, "");
        let calls = [1, 2].map(|cents| transfer("a2", name, cents).to_string());
        let envelope = Envelope::new(signer, None, expires, nonce, Some(name.into()), calls).unwrap();
        let sent = envelope.sign(&cluster.genesis.chain_id(), &member());
        assert!(cluster.node(0).submit(sent.clone()).await.iter().all(Result::is_ok));
        cluster.reach(cluster.held(0) + 4, ALL).await;
        assert_eq!(cluster.balance(0, name).await, Some(BALANCE + 3));
        sent
    }
    simulate_on(Protocol::newest(), 4, 1, async |cluster| {
        cluster.reach(1, ALL).await;
        send(cluster, "a3").await;
        cluster.crash_all(ALL).await;
        let backups = Vec::from_iter(ALL.iter().map(|&index| cluster.back_up(index)));
        cluster.start_all(ALL).await;
        cluster.reach(cluster.held(0) + 2, ALL).await;
        let lost = send(cluster, "a4").await;
        cluster.crash_all(ALL).await;
        ALL.iter().for_each(|&index| cluster.put_back(index, &backups[index]));
        accept_the_loss(cluster).await;

        assert_eq!(cluster.balance(0, "a4").await, Some(BALANCE));
        assert!(cluster.node(0).submit(lost).await.iter().all(|it| matches!(it, Err(Refused::Void(_)))));
        for name in ["a3", "a4", "a4"] {
            send(cluster, name).await;
        }
    });
}

#[test]
fn the_tag_is_required_for_good_even_if_no_clock_shows_that_time_was_lost() {
    let (first, newest) = (Protocol::numbered(1).unwrap(), Protocol::newest());
    for (protocol, offset_ms) in [(first, -3_600_000), (newest, -3_600_000), (first, 0), (newest, 0)] {
        simulate_on(protocol, 4, 1, async |cluster| {
            cluster.reach(3, ALL).await;
            let old = lose_blocks(cluster, 60).await;
            ALL.iter().for_each(|&index| cluster.sites[index].machine.set_clock_offset_ms(offset_ms));
            accept_the_loss(cluster).await;
            replay(cluster, &old).await;
            let verdict = cluster.node(0).submit(vec![untagged(cluster, cluster.held(0) + 50, "a4")]).await;
            assert!(matches!(verdict[..], [Err(Refused::Void(_))]), "{verdict:?}");
            cluster.traffic(3, ALL).await;
            cluster.settle(ALL).await;
        });
    }
}

#[test]
fn slow_clocks_on_half_of_the_machines_bring_back_nothing_that_was_lost() {
    for is_of_0_6_0 in [true, false] {
        simulate_on(Protocol::newest(), 4, 7, async |cluster| {
            let old = lose_blocks(cluster, 60).await;
            [2, 3].iter().for_each(|&index| cluster.sites[index].machine.set_clock_offset_ms(-3_600_000));
            if is_of_0_6_0 {
                accept_the_loss_as_0_6_0(cluster).await
            } else {
                accept_the_loss(cluster).await
            }
            replay(cluster, &old).await;
        });
    }
}

#[test]
fn a_second_and_shorter_loss_does_not_bring_back_what_the_first_made_void() {
    simulate_on(Protocol::newest(), 4, 2, async |cluster| {
        let old = lose_blocks(cluster, 60).await;
        accept_the_loss(cluster).await;
        cluster.traffic(3, ALL).await;
        lose_blocks(cluster, 3).await;
        accept_the_loss(cluster).await;
        replay(cluster, &old).await;
    });
}

#[test]
fn a_lying_leader_cannot_run_what_was_signed_for_the_lost_blocks() {
    replay_as_leader(accept_the_loss);
}

#[test]
fn a_lying_leader_runs_no_lost_payment_under_an_earlier_protocol_after_a_loss_that_0_6_0_signed() {
    // By so slow a clock no time was lost, so those protocols demand the tag for too few blocks.
    let accept = async |cluster: &Cluster| {
        let time_ms = cluster.host().now_ms() - 3_600_000;
        ALL.iter().for_each(|&index| cluster.sites[index].machine.set_clock_offset_ms(-3_600_000));
        accept_amended(cluster, |it| (it.is_bound, it.time_ms) = (false, time_ms)).await;
        cluster.reach(50, ALL).await;
        cluster.reach(100, ALL).await;
    };
    for version in [2, 4] {
        simulate_on(Protocol::numbered(version).unwrap(), 4, 3, async |cluster| {
            let [lost, _] = lose_blocks(cluster, 60).await;
            propose_again(cluster, lost, &accept).await;
        });
    }
}

#[test]
fn the_newest_protocol_brings_nothing_back_after_a_loss_that_0_5_0_signed() {
    replay_as_leader(accept_the_loss_as_0_5_0);
    simulate_on(Protocol::newest(), 4, 1, async |cluster| {
        let old = lose_blocks(cluster, 60).await;
        accept_the_loss_as_0_5_0(cluster).await;
        replay(cluster, &old).await;
        cluster.traffic(3, ALL).await;
        cluster.settle(ALL).await;
    });
}

fn replay_as_leader(accept: impl AsyncFn(&Cluster) + Sync) {
    simulate_on(Protocol::newest(), 4, 3, async |cluster| {
        let [_, expired] = lose_blocks(cluster, 30).await;
        propose_again(cluster, expired, &accept).await;
    });
}

/// From its next start, validator 3 puts this into each of its blocks that stays valid. Gives their count.
pub fn lie_with(cluster: &mut Cluster, transaction: Transaction) -> Arc<Mutex<u32>> {
    let attempts = Arc::<Mutex<u32>>::default();
    let counted = attempts.clone();
    cluster.sites[3].wrap = Some(Arc::new(move |node, app| {
        let (messages, transactions) = (Vec::new(), vec![transaction.clone()]);
        Arc::new(Replayer {
            node,
            app,
            messages,
            transactions,
            attempts: counted.clone(),
            heights: 0..Height::MAX,
        })
    }));
    attempts
}

async fn propose_again(cluster: &mut Cluster, expired: Transaction, accept: &impl AsyncFn(&Cluster)) {
    let (expires, attempts) = (expired.expires, lie_with(cluster, expired));
    accept(cluster).await;
    cluster.reach(expires, ALL).await;
    assert!(*attempts.lock() > 0);
    assert_eq!(cluster.balance(0, "a3").await, Some(BALANCE));
}

/// Approvals that would have counted in the lost blocks.
fn old_approvals(cluster: &Cluster) -> Vec<Message> {
    let motion =
        Motion { chain_id: cluster.genesis.chain_id(), sequence: 0, expires: 1000, action: Action::Cancel };
    operators().iter().map(|key| Message::Approval(motion.approve(key))).collect()
}

#[test]
fn an_approval_counts_only_on_the_branch_that_it_signs() {
    simulate_on(Protocol::numbered(2).unwrap(), 4, 6, async |cluster| {
        let mut old = old_approvals(cluster);
        let Message::Approval(Approval { motion, .. }) = old[0].clone() else { unreachable!() };
        for _ in 0..2 {
            lose_blocks(cluster, 3).await;
            accept_the_loss(cluster).await;
            for message in &old {
                let verdict = cluster.node(0).govern(message.clone()).await;
                assert!(matches!(verdict, Err(Refused::Stale(_))), "{verdict:?}");
            }
            old.push(Message::Approval(motion.approve_on(cluster.node(0).present_branch(), &operators()[0])));
            cluster.decide(Action::BlockWeight(7_000_000)).await;
        }
    });
}

#[test]
fn a_byzantine_leader_cannot_count_approvals_from_the_lost_blocks() {
    for protocol in [Protocol::numbered(2).unwrap(), Protocol::newest()] {
        replay_approvals(protocol, accept_the_loss, false);
    }
}

#[test]
fn no_lost_approval_counts_on_the_raised_chain_after_a_loss_that_0_6_0_signed_below_protocol_4() {
    replay_approvals(Protocol::numbered(2).unwrap(), accept_the_loss_as_0_6_0, true);
}

fn replay_approvals(protocol: Protocol, accept: impl AsyncFn(&Cluster) + Sync, is_raised: bool) {
    simulate_on(protocol, 4, 3, async |cluster| {
        lose_blocks(cluster, 3).await;
        let old = old_approvals(cluster);
        if is_raised {
            accept(cluster).await;
            cluster.update(ALL).await;
            crate::raise::raised(cluster, ALL).await;
            cluster.crash(3).await;
        }
        cluster.sites[3].wrap = Some(Arc::new(move |node, app| {
            Arc::new(Replayer {
                node,
                app,
                messages: old.clone(),
                transactions: Vec::new(),
                attempts: Arc::default(),
                heights: 0..Height::MAX,
            })
        }));
        if is_raised {
            cluster.start(3).await
        } else {
            accept(cluster).await
        }
        cluster.reach(cluster.held(0) + 30, ALL).await;
        let decided = cluster.node(0).serving().unwrap().system().ballots.sequence;
        assert_eq!(decided, u64::from(is_raised), "lost approvals have counted");
    });
}

#[test]
fn a_payment_that_becomes_void_in_the_pool_stops_no_block() {
    simulate_on(Protocol::numbered(4).unwrap(), 4, 4, async |cluster| {
        lose_blocks(cluster, 3).await;
        // The blocks before the change of protocol stay empty.
        let change = 60;
        for site in &mut cluster.sites {
            site.wrap = Some(Arc::new(move |node, app| {
                let (messages, transactions, attempts) = Default::default();
                Arc::new(Replayer {
                    node,
                    app,
                    messages,
                    transactions,
                    attempts,
                    heights: change - 3..change,
                })
            }));
        }
        accept_the_loss_as_0_5_0(cluster).await;
        cluster.reach(change - 50, ALL).await;
        cluster.schedule_protocol(change, false).await;
        cluster.reach(change - 3, ALL).await;
        let payment = untagged(cluster, change + 50, "a3");
        for index in ALL {
            cluster.node(*index).submit(vec![payment.clone()]).await.remove(0).unwrap();
        }
        cluster.reach(change + 10, ALL).await;
        assert_eq!(cluster.balance(0, "a3").await, Some(BALANCE));
    });
}

#[test]
fn a_payment_that_is_signed_as_nodes_say_runs_through_a_later_outage() {
    simulate_on(Protocol::newest(), 4, 5, async |cluster| {
        lose_blocks(cluster, 3).await;
        accept_the_loss_as_0_6_0(cluster).await;
        cluster.reach(cluster.held(0) + EXPIRY_WINDOW + 40, ALL).await;
        pay_in_an_outage(cluster).await;
    });
    simulate_on(Protocol::newest(), 4, 5, async |cluster| {
        lose_blocks(cluster, 3).await;
        accept_the_loss(cluster).await;
        cluster.reach(cluster.held(0) + 60, ALL).await;
        pay_in_an_outage(cluster).await;
    });
}

async fn pay_in_an_outage(cluster: &Cluster) {
    cluster.split(&[&[0, 1], &[2, 3]]);
    cluster.pass(2 * BLOCK_TIME).await;
    let node = cluster.node(0);
    let void = node.void_after(node.serving().unwrap().header());
    let (nonce, call) = (Nonce::default().after(void), transfer("a2", "a3", 1).to_string());
    let payment =
        Transaction::sign(&cluster.genesis.chain_id(), &member(), cluster.held(0) + 20, nonce, call);
    let (expires, id) = (payment.expires, node.submit(vec![payment]).await.remove(0).unwrap());
    cluster.pass(80 * BLOCK_TIME).await;
    cluster.sim.heal();
    cluster.reach(expires, ALL).await;
    assert!(matches!(node.transaction(&id), Ok(TransactionStatus::Succeeded { .. })));
}

#[test]
fn no_recovery_keeps_a_liars_block_with_a_void_payment_or_a_future_stamp() {
    simulate_on(Protocol::newest(), 4, 2, async |cluster| {
        let [void, _] = lose_blocks(cluster, 5).await;
        accept_the_loss(cluster).await;
        cluster.reach(cluster.held(0) + 3, ALL).await;
        cluster.pass(BLOCK_TIME / 4).await;
        cluster.crash_all(ALL).await;
        ALL.iter().for_each(|&index| cluster.lose_mark(index));
        let copy = cluster.add(cluster.sites[0].folders.copy());
        let state = cluster.open(copy).state().unwrap();
        cluster.start_all(ALL).await;
        let sound = cluster.draft(ALL).await;
        assert_eq!(state.header(), &sound.signed.recovery.last);
        let slot_ms = state.header().time_ms + BLOCK_TIME.as_millis() as u64;
        let mut verdicts = Vec::new();
        for (index, time_ms, transactions) in [(0, slot_ms, vec![void]), (1, slot_ms + 3_600_000, Vec::new())]
        {
            let block =
                state.draft().unwrap().propose(0, time_ms, Vec::new(), transactions, &|| true).unwrap().block;
            let mut file = sound.clone();
            (file.signed.recovery.kept, file.blocks) = (vec![block.header.hash()], vec![block.into()]);
            operators().iter().for_each(|key| file.approve(key));
            verdicts.push(format!("{:?}", cluster.node(index).recover(file).await));
        }
        assert!(verdicts[0].contains("made void") && verdicts[1].contains("in the future"), "{verdicts:?}");
    });
}

#[test]
fn a_loss_that_0_6_0_signed_with_slow_clocks_brings_nothing_back() {
    simulate_on(Protocol::numbered(3).unwrap(), 4, 1, async |cluster| {
        let old = lose_blocks(cluster, 60).await;
        cluster.accept_clocks(ALL, -60 * BLOCK_TIME.as_millis() as i64);
        accept_amended(cluster, |it| (it.is_bound, it.time_ms) = (false, 0)).await;
        replay(cluster, &old).await;
    });
}

#[test]
fn a_loss_that_0_5_0_signed_below_protocol_5_brings_nothing_back_on_the_raised_chain() {
    simulate_on(Protocol::numbered(2).unwrap(), 4, 1, async |cluster| {
        let old = lose_blocks(cluster, 60).await;
        accept_the_loss_as_0_5_0(cluster).await;
        cluster.update(ALL).await;
        crate::raise::raised(cluster, ALL).await;
        assert!(cluster.held(0) < old[1].expires);
        replay(cluster, &old).await;
    });
}
