//! What clients see while nothing fails.

use stepwise_engine::{Ending, Rejection};
use stepwise_node::{Refused, TransactionStatus};
use stepwise_sim::cluster::{
    ACCOUNTS, BALANCE, BLOCK_TIME, Cluster, Folders, genesis_folder, genesis_of, simulate, simulate_from,
    transfer,
};
use stepwise_types::{
    Hash, Nonce, Phase, Protocol, PublicKey, SecretKey, Transaction, encode, governance::Action,
};

const ALL: &[usize] = &[0, 1, 2, 3];

#[test]
fn a_transfer_makes_the_very_next_block_from_any_node() {
    simulate(1, async |cluster| {
        for turn in 0..8 {
            let height = cluster.height(0).unwrap() + 1;
            cluster.reach(height, ALL).await;
            cluster.pass(BLOCK_TIME / 2).await;
            let node = cluster.node(turn / 2);
            let id = cluster.pay(turn / 2).await;
            assert_eq!(node.transaction(&id), Ok(TransactionStatus::Pending));
            cluster.reach(height + 1, ALL).await;
            assert_eq!(node.transaction(&id), Ok(TransactionStatus::Succeeded { height: height + 1 }));
        }
        let history = cluster.node(0).history().unwrap();
        let stamp = |height| history.header(height).unwrap().unwrap().time_ms;
        assert!((3..16).all(|height| stamp(height + 1) - stamp(height) >= BLOCK_TIME.as_millis() as u64));
        cluster.settle(ALL).await;
    });
}

#[test]
fn a_repeat_is_accepted_and_runs_once_even_after_its_expiry() {
    simulate(2, async |cluster| {
        let expires = cluster.height(0).unwrap() + 5;
        let transaction = cluster.sign(expires, transfer("a0", "a1", 1));
        let overdraft = cluster.sign(expires, transfer("a2", "a1", u64::from(u32::MAX)));
        let late = cluster.sign(expires, transfer("a0", "a1", 1));
        let id = transaction.id(&cluster.genesis.chain_id());
        cluster.accepted.push(transaction.clone());
        let failing = cluster.node(0).submit(vec![overdraft]).await.remove(0).unwrap();
        for height in expires - 5..expires + 3 {
            cluster.reach(height, ALL).await;
            for &index in ALL {
                assert_eq!(cluster.node(index).submit(vec![transaction.clone()]).await, [Ok(id)]);
            }
        }
        let mut forged = transaction;
        forged.signature.0[0] ^= 1;
        let verdicts = cluster.node(1).submit(vec![late, forged]).await;
        assert!(matches!(
            verdicts[..],
            [Err(Refused::Invalid(Rejection::Expired { .. })), Err(Refused::Invalid(_))]
        ));
        assert!(matches!(cluster.node(3).transaction(&failing), Ok(TransactionStatus::Failed { .. })));
        assert_eq!(cluster.node(3).transaction(&Hash::default()), Ok(TransactionStatus::Unknown));
        cluster.settle(ALL).await;
    });
}

#[test]
fn a_transaction_that_reaches_no_leader_in_time_ends_as_expired() {
    simulate(3, async |cluster| {
        let height = cluster.height(0).unwrap();
        let transaction = cluster.sign(height + 2, transfer("a0", "a1", 1));
        let machines: Vec<_> = cluster.sites.iter().map(|site| site.machine.clone()).collect();
        cluster.sim.partition(&machines[..1], &machines[1..]);
        let id = transaction.id(&cluster.genesis.chain_id());
        assert_eq!(cluster.node(0).submit(vec![transaction]).await, [Err(Refused::Queued)]);
        cluster.reach(height + 3, &[1, 2, 3]).await;
        cluster.sim.heal();
        cluster.settle(ALL).await;
        assert_eq!(cluster.node(0).transaction(&id), Ok(TransactionStatus::Expired));
    });
}

#[test]
fn an_upgrade_runs_under_traffic_and_a_follower_keeps_up() {
    simulate(4, async |cluster| {
        let follower = cluster.add(Folders::default());
        cluster.start(follower).await;
        let enactment = cluster.upgrade().await;
        cluster.reach(0, &[follower]).await;
        let everyone = [0, 1, 2, 3, follower];
        cluster.traffic(enactment + ACCOUNTS / 50 + 1 - cluster.height(0).unwrap(), &everyone).await;
        cluster.settle(&everyone).await;

        let history = cluster.node(follower).history().unwrap();
        let phase = |height| history.header(height).unwrap().unwrap().migration.phase;
        assert_eq!([phase(enactment - 1), phase(enactment)], [Phase::None, Phase::Migrating]);
        assert_eq!(phase(enactment + ACCOUNTS / 50), Phase::Finished);
        let state = cluster.node(0).serving().unwrap();
        assert_eq!(state.system().ended.as_ref().unwrap().pending.reports.ready(), 4);
    });
}

#[test]
fn an_overload_is_queued_and_what_is_accepted_runs_in_time() {
    simulate(6, async |cluster| {
        let enactment = cluster.upgrade().await;
        cluster.reach(enactment - 3, ALL).await;
        let (mut taken, mut queued, mut refused) = (Vec::new(), Vec::new(), 0);
        // Many times what the blocks hold.
        for index in (0..400).map(|turn| turn % 4) {
            let height = cluster.height(index).unwrap();
            let batch: Vec<_> =
                (0..100).map(|_| cluster.sign(height + 50, transfer("a0", "a1", 1))).collect();
            for (verdict, transaction) in
                cluster.node(index).submit(batch.clone()).await.into_iter().zip(batch)
            {
                match verdict {
                    Ok(id) => {
                        taken.push((id, height));
                        cluster.accepted.push(transaction);
                    }
                    Err(Refused::Queued) => queued.push(transaction),
                    Err(refusal) => refused += usize::from(refusal == Refused::Full),
                }
            }
            cluster.pass(BLOCK_TIME / 20).await;
        }
        refused += queued.len();
        assert!(
            refused > taken.len() && refused + taken.len() == 40_000,
            "{refused} refused, {} taken",
            taken.len()
        );
        assert_eq!(cluster.phase(0), Some(Phase::Finished));
        let (last, history) = (cluster.height(0).unwrap(), cluster.node(0).history().unwrap());
        let counts: Vec<_> =
            (enactment..=last).map(|height| history.receipts(height).unwrap().unwrap().len()).collect();
        let holds = cluster.node(0).serving().unwrap().limits().transfers() as usize;
        assert!(counts.iter().all(|&count| count >= holds), "{counts:?}");

        cluster.reach(last + 51, ALL).await;
        let (node, chain_id) = (cluster.node(0), cluster.genesis.chain_id());
        queued.retain(|it| {
            matches!(node.transaction(&it.id(&chain_id)), Ok(TransactionStatus::Succeeded { .. }))
        });
        cluster.accepted.extend(queued);
        cluster.settle(ALL).await;
        let waits = taken.iter().map(|(id, since)| match cluster.node(0).transaction(id) {
            Ok(TransactionStatus::Succeeded { height }) => height - since,
            status => panic!("{status:?}"),
        });
        let longest = waits.max().unwrap();
        assert!(longest <= 40, "a transfer waited {longest} blocks");
    });
}

#[test]
fn a_transfer_on_a_parked_account_waits_for_the_repair_and_delays_nobody() {
    const TRAPS: &[u8] = include_bytes!("../../../../../runtimes/dist/faulty/marrow-v2-trap-one.wasm");
    const REPAIR: &[u8] = include_bytes!("../../../../../runtimes/dist/faulty/marrow-v2-repair.wasm");
    /// The balance on which that module's conversion traps.
    const MARKED: u64 = 424_242;
    simulate(7, async |cluster| {
        let marking = cluster.sign(50, transfer("a5", "a6", BALANCE - MARKED));
        cluster.node(0).submit(vec![marking]).await.remove(0).unwrap();
        cluster.reach(cluster.authorize(TRAPS, false).await, ALL).await;
        let ended = cluster.node(0).serving().unwrap().system().ended.clone().unwrap();
        assert!(matches!(ended.ending, Ending::Lapsed(_)));
        assert_eq!(ended.pending.reports.values().flatten().filter(|why| why.contains("a5")).count(), 4);

        let enactment = cluster.authorize(TRAPS, true).await;
        cluster.reach(enactment, ALL).await;
        let waiting = cluster.sign(enactment + 90, transfer("a5", "a6", 2));
        let id = cluster.node(1).submit(vec![waiting]).await.remove(0).unwrap();
        cluster.traffic(10, ALL).await;
        cluster.settle(ALL).await;
        assert_eq!(cluster.node(1).transaction(&id), Ok(TransactionStatus::Pending));
        assert_eq!((cluster.phase(0), cluster.balance(0, "a5").await), (Some(Phase::NeedsRepair), None));

        cluster.reach(cluster.authorize(REPAIR, false).await + 10, ALL).await;
        assert!(matches!(cluster.node(2).transaction(&id), Ok(TransactionStatus::Succeeded { .. })));
        assert_eq!(cluster.balance(3, "a5").await, Some(MARKED - 2));
    });
}

#[test]
fn held_calls_are_refused_for_now_and_those_taken_before_run_after_the_lift() {
    simulate(11, async |cluster| {
        let early = cluster.sign(90, transfer("a0", "a1", 1));
        // Its node is cut off until the hold is in force.
        let machines: Vec<_> = cluster.sites.iter().map(|site| site.machine.clone()).collect();
        cluster.sim.partition(&machines[3..], &machines[..3]);
        let id = cluster.node(3).submit(vec![early.clone()]).await.remove(0).unwrap();
        cluster.decide(Action::Hold(Some("transfer".to_owned()))).await;
        cluster.sim.heal();
        cluster.settle(ALL).await;

        let late = cluster.sign(90, transfer("a0", "a1", 1));
        let other = cluster.sign(90, r#"{"open": {"account": "new"}}"#);
        let verdicts = cluster.node(3).submit(vec![early.clone(), late.clone(), other]).await;
        assert_eq!(verdicts[..2], [Ok(id), Err(Refused::Held)]);
        cluster.settle(ALL).await;
        assert_eq!(cluster.balance(0, "new").await, Some(0));
        assert_eq!(cluster.node(3).transaction(&id), Ok(TransactionStatus::Pending));
        assert_eq!(cluster.node(3).calls_held_back(), 1);

        cluster.decide(Action::Lift(None)).await;
        assert!(cluster.node(0).submit(vec![late.clone()]).await[0].is_ok());
        cluster.accepted.extend([early, late]);
        cluster.settle(ALL).await;
    });
}

#[test]
fn a_seed_replays_a_run() {
    let run = || simulate(5, async |cluster| cluster.traffic(3, ALL).await);
    assert_eq!(run(), run());
}

#[test]
fn a_validator_that_back_dates_a_flood_cannot_keep_others_out() {
    simulate(7, async |cluster| {
        cluster.crash(3).await;
        let (_network, links) = cluster.connect(&cluster.sites[3].machine.boot(), 3).await;
        let mut paid = Vec::new();
        for turn in 0..40 {
            let expires = cluster.height(0).unwrap() + 90;
            let flood = (0..330).map(|_| (0u64, cluster.sign(expires, transfer("a2", "a3", 1))));
            links.transactions.broadcast(encode(&Vec::from_iter(flood)).into());
            cluster.pass(BLOCK_TIME / 2).await;
            if (15..18).contains(&turn) {
                paid.push(cluster.pay(turn % 3).await);
            }
        }
        assert!(cluster.balance(0, "a3").await > Some(BALANCE + 1000), "the flood runs");
        for id in paid {
            let status = cluster.node(0).transaction(&id);
            assert!(matches!(status, Ok(TransactionStatus::Succeeded { .. })), "{status:?}");
        }
    });
}

#[test]
fn a_validator_that_forwards_a_former_members_transactions_is_heard_but_not_a_forger() {
    simulate(10, async |cluster| {
        cluster.crash(3).await;
        let (_network, links) = cluster.connect(&cluster.sites[3].machine.boot(), 3).await;
        let (chain_id, stranger) = (cluster.genesis.chain_id(), SecretKey::from_seed([9; 32]));
        let call = transfer("a2", "a3", 1).to_string();
        let sign = |nonce: u128| {
            Transaction::sign(&chain_id, &stranger, 90, Nonce(nonce.to_be_bytes()), call.clone())
        };
        let flood = encode(&Vec::from_iter((0..4096).map(|nonce| (0u64, sign(nonce)))));
        cluster.reach(cluster.height(0).unwrap() + 3, &[0, 1, 2]).await;
        let mut forged = cluster.sign(90, transfer("a2", "a3", 1));
        forged.signature.0[40] ^= 1;
        for (flood, has_run) in [(flood, true), (encode(&vec![(0u64, forged); 4096]), false)] {
            cluster.reach(cluster.height(0).unwrap() + 1, &[0, 1, 2]).await;
            cluster.pass(BLOCK_TIME / 4).await;
            links.transactions.broadcast(flood.into());
            let valid = cluster.sign(90, transfer("a2", "a3", 1));
            let id = valid.id(&chain_id);
            // A whole batch, so that it is checked in this view.
            links.transactions.broadcast(encode(&vec![(0u64, valid); 4096]).into());
            cluster.reach(cluster.height(0).unwrap() + 4, &[0, 1, 2]).await;
            let status = cluster.node(0).transaction(&id);
            assert_eq!(matches!(status, Ok(TransactionStatus::Succeeded { .. })), has_run);
        }
    });
}

/// Blocks run one of the largest calls, so nodes refuse most of a flood. Or they run about 8 MiB, and nodes take it all.
fn simulate_flood(seed: u64, test: impl AsyncFn(&mut Cluster, PublicKey) + Sync) {
    for has_room in [false, true] {
        let genesis = if has_room { genesis_of(ACCOUNTS, 300_000_000, 1_000_000) } else { genesis_folder() };
        simulate_from(genesis, Protocol::newest(), 4, seed, async |cluster| {
            let flooder = SecretKey::from_seed([9; 32]);
            let taken = flood_with_large_calls(cluster, &flooder).await;
            assert!(!has_room || taken.len() == 1200, "{} were taken", taken.len());
            test(cluster, flooder.public()).await;
            for &index in ALL {
                cluster.pay(index).await;
            }
            cluster.settle(ALL).await;
            let has_run = |id: &&Hash| {
                matches!(
                    cluster.node(0).transaction(id),
                    Ok(TransactionStatus::Succeeded { .. } | TransactionStatus::Failed { .. })
                )
            };
            let ran = taken.iter().filter(has_run).count();
            assert!(2 * ran < taken.len(), "{ran} of {} ran, so there was no backlog", taken.len());
        });
    }
}

/// Has a new member send each node another 37 MiB of the largest calls. Gives those that were taken.
async fn flood_with_large_calls(cluster: &Cluster, flooder: &SecretKey) -> Vec<Hash> {
    cluster.decide(Action::AddMembers(vec![flooder.public()])).await;
    cluster.pass(BLOCK_TIME).await;
    let (chain_id, expires) = (cluster.genesis.chain_id(), cluster.height(0).unwrap() + 90);
    let call = transfer("a2", "a3", 1).to_string() + &" ".repeat(127 << 10);
    let sign = |nonce: u128| {
        Transaction::sign(&chain_id, flooder, expires, Nonce(nonce.to_be_bytes()), call.clone())
    };
    let (mut flood, mut answers) = ((0..).map(sign), Vec::new());
    for &index in ALL {
        let sent = Vec::from_iter(flood.by_ref().take(300));
        let ids = Vec::from_iter(sent.iter().map(|it| it.id(&chain_id)));
        answers.extend(ids.into_iter().zip(cluster.node(index).submit(sent).await));
    }
    answers.retain(|(_, answer)| *answer != Err(Refused::Full));
    assert!(answers.iter().all(|(_, answer)| matches!(answer, Ok(_) | Err(Refused::Queued))));
    answers.into_iter().map(|(id, _)| id).collect()
}

#[test]
fn a_members_large_calls_hold_nobody_up() {
    simulate_flood(9, async |_, _| ());
}

#[test]
fn a_removed_members_backlog_holds_nobody_up() {
    simulate_flood(8, async |cluster, flooder| {
        cluster.decide(Action::RemoveMembers(vec![flooder])).await;
        cluster.pass(4 * BLOCK_TIME).await;
    });
}

#[test]
fn a_validator_that_gets_its_peers_messages_ever_later_serves_nothing_old() {
    simulate(31, async |cluster| {
        // The lag grows slowly, so that blocks keep coming.
        for turn in 0..150 {
            cluster.sites[3].machine.set_lag(BLOCK_TIME * turn / 5);
            cluster.serves_nothing_old(3).await;
        }
        cluster.sites[3].machine.set_lag(std::time::Duration::ZERO);
        cluster.all_vote(&[0, 1, 2, 3]).await;
    });
}

#[test]
fn a_validator_that_signs_but_has_fallen_behind_is_not_counted_among_the_voters() {
    simulate(32, async |cluster| {
        let counts = || cluster.node(0).health().voters.len() == 3;
        cluster.until("counted", counts).await;
        // Its consensus runs on, while its node applies hardly a block.
        cluster.sites[3].machine.set_work_time(8 * BLOCK_TIME);
        let lag = || cluster.held(0).saturating_sub(cluster.held(3));
        cluster.until("behind", || lag() > 12).await;
        for _ in 0..100 {
            cluster.pass(BLOCK_TIME / 5).await;
            assert!(!counts() || lag() <= 10, "it counts, {} blocks behind", lag());
        }
        cluster.sites[3].machine.set_work_time(std::time::Duration::ZERO);
        cluster.until("counted again", counts).await;
    });
}

#[test]
fn a_validator_that_wakes_far_behind_counts_only_once_it_has_caught_up() {
    simulate(33, async |cluster| {
        let sleeper = &cluster.sites[3].machine;
        sleeper.set_paused(true);
        cluster.pass(60 * BLOCK_TIME).await;
        sleeper.set_work_time(BLOCK_TIME / 10);
        sleeper.set_paused(false);
        cluster.until("counted", || cluster.node(0).health().voters.len() == 3).await;
        let lag = cluster.held(0).saturating_sub(cluster.held(3));
        assert!(lag <= 6, "it counts, {lag} blocks behind");
    });
}

#[test]
fn a_read_that_meets_a_bug_is_refused_and_only_damage_halts() {
    simulate(1, async |cluster| {
        for &index in ALL {
            let refusal = cluster.node(index).fault(stepwise_engine::Fault::Inconsistent("a bug".into()));
            assert!(matches!(refusal, stepwise_node::Unavailable::Inconsistent(_)), "{refusal}");
        }
        cluster.reach(cluster.height(0).unwrap() + 3, ALL).await;
        let refusal = cluster.node(0).fault(stepwise_chain::Error::Damaged("a flipped bit".into()));
        assert!(matches!(refusal, stepwise_node::Unavailable::Halted(_)), "{refusal}");
    });
}

#[test]
fn a_confirmed_tip_has_a_block_that_only_one_validator_has_applied() {
    simulate(1, async |cluster| {
        cluster.reach(3, ALL).await;
        (1..4).for_each(|index| cluster.sites[index].machine.slow_down_disk("-seals", 4 * BLOCK_TIME));
        let is_ahead = || (1..4).all(|index| cluster.height(0) > cluster.height(index));
        cluster.until("one validator is ahead", is_ahead).await;
        cluster.pass(BLOCK_TIME).await;
        let shown = cluster.height(0).unwrap();
        cluster.split(&[&[0], &[1, 2, 3]]);
        let node = cluster.sites[1].endpoint.request(|node| async move { node.ask_tip(0).await });
        let tip = node.await.flatten().expect("a quorum answers");
        assert!(tip >= shown, "a confirmed tip misses a block: {tip} is before {shown}");
    });
}

#[test]
fn validators_that_restarted_after_voting_confirm_no_tip_before_that_block() {
    simulate(1, async |cluster| {
        cluster.reach(3, ALL).await;
        cluster.crash_after_voting(&[1, 2, 3]).await;
        cluster.pass(BLOCK_TIME).await;
        let shown = cluster.height(0).unwrap();
        cluster.split(&[&[0], &[1, 2, 3]]);
        cluster.start_all(&[1, 2, 3]).await;
        for _ in 0..1000 {
            let asked = cluster.sites[1].endpoint.request(|node| async move { node.ask_tip(0).await });
            if let Some(tip) = asked.await.flatten() {
                return assert!(tip >= shown, "a confirmed tip misses a block: {tip} is before {shown}");
            }
            cluster.pass(BLOCK_TIME / 20).await;
        }
        panic!("no tip is confirmed");
    });
}
