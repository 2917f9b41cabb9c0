//! More traffic than blocks hold, on enough validators that each has a small share of a block.

mod blocked;
mod coming_blocks;
mod first_traffic;
mod large_blocks;
mod relay;
mod slow_validator;

use serde_json::json;
use std::{collections::BTreeSet, mem, time::Duration};
use stepwise_consensus::Committee;
use stepwise_node::{Refused, TransactionStatus};
use stepwise_sim::cluster::{
    ACCOUNTS, BLOCK_TIME, Cluster, genesis_of, simulate, simulate_from, simulate_with, transfer,
};
use stepwise_types::{
    Hash, Height, Nonce, Phase, Protocol, SecretKey, Transaction, encode, governance::Action,
};

const BATCHES: &[u8] = include_bytes!("../../../../../runtimes/dist/marrow-v2.1.wasm");

const VALIDATORS: usize = 16;

/// About as many padded transfers as fill a block.
const BLOCK: usize = 31;
const PADDING: usize = 1490;

/// Clients that offer a refused or queued transfer to the next node, until it has 10 blocks left.
#[derive(Default)]
struct Clients {
    refused: Vec<Transaction>,
    refusals: usize,
    /// All that were ever accepted or queued.
    kept: BTreeSet<Hash>,
    /// Each with the height at which it was accepted.
    taken: Vec<(Hash, Height)>,
    turn: usize,
}

impl Clients {
    /// Spreads `count` new transfers and all refused ones over `nodes`, and lets a block time pass.
    async fn offer(&mut self, cluster: &mut Cluster, count: usize, nodes: &[usize]) {
        let height = cluster.height(0).unwrap();
        let mut offered = mem::take(&mut self.refused);
        offered.retain(|transaction| transaction.expires >= height + 10);
        let call = transfer("a0", "a1", 1).to_string() + &" ".repeat(PADDING);
        offered.extend((0..count).map(|_| cluster.sign(height + 50, &call)));
        for batch in offered.chunks(2) {
            self.turn += 1;
            let verdicts = cluster.node(nodes[self.turn % nodes.len()]).submit(batch.to_vec()).await;
            for (verdict, transaction) in verdicts.into_iter().zip(batch) {
                match verdict {
                    Err(Refused::Full) => self.refusals += 1,
                    _ => _ = self.kept.insert(transaction.id(&cluster.genesis.chain_id())),
                }
                match verdict {
                    Ok(id) => self.taken.push((id, height)),
                    Err(Refused::Full | Refused::Queued) => self.refused.push(transaction.clone()),
                    Err(refusal) => panic!("{refusal:?}"),
                }
            }
        }
        cluster.reach(height + 1, &[0]).await;
        cluster.pass(BLOCK_TIME / 4).await;
    }

    /// How many of their transfers have run.
    fn ran(&self, cluster: &Cluster) -> usize {
        let status = |id| cluster.node(0).transaction(id);
        self.kept.iter().filter(|id| matches!(status(id), Ok(TransactionStatus::Succeeded { .. }))).count()
    }

    /// Checks that all that was accepted runs, and gives the longest wait in blocks.
    async fn longest_wait(&self, cluster: &Cluster) -> Height {
        let is_empty = |index| cluster.node(index).health().pool_transactions == 0;
        cluster.until("drained", || (0..cluster.sites.len()).all(is_empty)).await;
        let wait = |(id, accepted): &(Hash, Height)| match cluster.node(0).transaction(id) {
            Ok(TransactionStatus::Succeeded { height }) => Some(height.saturating_sub(*accepted)),
            _ => None,
        };
        let waits: Vec<Height> = self.taken.iter().filter_map(wait).collect();
        assert_eq!(waits.len(), self.taken.len(), "not all that was accepted has run");
        waits.into_iter().max().unwrap()
    }
}

#[test]
fn nothing_accepted_expires_in_a_long_threefold_overload() {
    accepted_of_a_long_overload();
}

#[test]
#[should_panic(expected = "known issue: it was only queued")]
fn known_issue_a_long_overload_has_a_full_block_accepted_in_each() {
    assert!(accepted_of_a_long_overload() >= 60 * BLOCK, "known issue: it was only queued");
}

fn accepted_of_a_long_overload() -> usize {
    let mut clients = Clients::default();
    simulate_with(VALIDATORS, 1, async |cluster| {
        let everyone = Vec::from_iter(0..VALIDATORS);
        for _ in 0..60 {
            clients.offer(cluster, 3 * BLOCK, &everyone).await;
        }
        let longest = clients.longest_wait(cluster).await;
        assert!(longest <= 40, "a transfer waited {longest} blocks");
        // Every block is full. Near the end the backlog outlasts the clients, who then hear of no 202.
        let history = cluster.node(0).history().unwrap();
        let counts = (1..).map(|height| history.receipts(height).unwrap().unwrap().len());
        let counts = Vec::from_iter(counts.skip_while(|count| *count == 0).take(60));
        assert!(counts.iter().all(|count| *count == counts[0]), "{counts:?}");
        assert!(clients.ran(cluster) >= 60 * BLOCK);
        assert!(clients.taken.len() >= 55 * counts[0], "only {} were taken", clients.taken.len());
    });
    clients.taken.len()
}

/// No node leads a block within a call's life, so each depends on forwarding.
#[test]
#[ignore = "it takes several minutes, and over 4 GB"]
fn nothing_accepted_expires_in_an_overload_of_60_validators() {
    simulate_with(60, 1, async |cluster| {
        let mut clients = Clients::default();
        for _ in 0..45 {
            clients.offer(cluster, 2 * BLOCK, &Vec::from_iter(0..60)).await;
        }
        clients.longest_wait(cluster).await;
        assert!(clients.taken.len() >= 10 * BLOCK, "only {} were taken", clients.taken.len());
    });
}

/// All of it comes before any node has seen a backlog.
#[test]
fn ten_blocks_of_a_burst_are_accepted_and_none_of_that_expires() {
    simulate_with(VALIDATORS, 10, async |cluster| {
        let mut clients = Clients::default();
        clients.offer(cluster, 80 * BLOCK, &Vec::from_iter(0..VALIDATORS)).await;
        clients.longest_wait(cluster).await;
        assert!(clients.taken.len() >= 10 * BLOCK, "only {} were taken", clients.taken.len());
        assert!(clients.ran(cluster) >= 45 * BLOCK);
    });
}

/// A batch has the size of three transfers, and the weight of a dozen.
#[test]
fn nothing_accepted_expires_in_a_sudden_flood_of_batches() {
    simulate_with(VALIDATORS, 11, async |cluster| {
        cluster.upgrade_at_full_pace().await;
        cluster.until("migrated", || cluster.phase(0) == Some(Phase::Finished)).await;
        let height = cluster.authorize(BATCHES, false).await;
        cluster.reach(height + 1, &Vec::from_iter(0..VALIDATORS)).await;
        let (mut clients, mut names) = (Clients::default(), (0..ACCOUNTS).cycle().map(|it| format!("a{it}")));
        for _ in 0..1600 {
            let pay = |_| json!({"from": names.next(), "to": names.next(), "amount": 1});
            let call = json!({"batch": {"transfers": Vec::from_iter((0..16).map(pay))}});
            clients.refused.push(cluster.sign(height + 51, call));
        }
        clients.offer(cluster, 0, &Vec::from_iter(0..VALIDATORS)).await;
        clients.longest_wait(cluster).await;
        assert!(clients.taken.len() >= 100 && clients.ran(cluster) >= 200);
    });
}

/// A block holds 7,500 transfers. One node of four has reserved places for a few blocks of one member's.
#[test]
fn a_node_that_has_seen_no_block_since_its_start_accepts_by_the_limit() {
    simulate_from(genesis_of(ACCOUNTS, 750_000_000, 1_000_000), Protocol::newest(), 4, 12, async |cluster| {
        cluster.traffic(2, &[0]).await;
        cluster.crash(0).await;
        cluster.start(0).await;
        cluster.until("serving", || cluster.node(0).serving().is_ok()).await;
        let expires = cluster.height(0).unwrap() + 50;
        let flood = Vec::from_iter((0..40_000).map(|_| cluster.sign(expires, transfer("a0", "a1", 1))));
        let taken = cluster.node(0).submit(flood).await.into_iter().flatten().count();
        assert!((3 * 7500..5 * 7500).contains(&taken), "{taken} were taken");
    });
}

/// New transfers come first to the room that each block frees, and are as many as it holds.
#[test]
fn after_a_start_the_oldest_of_what_is_refused_get_in_first() {
    let_the_oldest_in_first(usize::MAX);
}

/// An array that finds some room is checked as a whole. These are refused unchecked, unless the line asks for them.
#[test]
fn after_a_start_the_oldest_get_in_first_though_each_comes_alone() {
    let_the_oldest_in_first(1);
}

fn let_the_oldest_in_first(at_once: usize) {
    simulate_with(VALIDATORS, 13, async |cluster| {
        let call = transfer("a0", "a1", 1).to_string() + &" ".repeat(PADDING);
        let sign = |cluster: &mut Cluster, count| {
            let expires = cluster.height(0).unwrap() + 50;
            Vec::from_iter((0..count).map(|_| cluster.sign(expires, &call)))
        };
        let refused = async |cluster: &Cluster, offered: &[Transaction]| {
            let mut refused = Vec::new();
            for batch in offered.chunks(at_once) {
                let verdicts = cluster.node(0).submit(batch.to_vec()).await;
                refused.extend(batch.iter().zip(verdicts).filter(|it| it.1.is_err()).map(|it| it.0.clone()));
            }
            refused
        };
        let (mut old, mut new_taken) = (sign(cluster, 25 * BLOCK), 0);
        loop {
            let height = cluster.height(0).unwrap();
            assert!(old[0].expires >= height + 10, "{} were given up", old.len());
            old = refused(cluster, &old).await;
            if old.is_empty() {
                break;
            }
            cluster.reach(height + 1, &[0]).await;
            let new = sign(cluster, BLOCK);
            new_taken += BLOCK - refused(cluster, &new).await.len();
        }
        assert!(new_taken < 4 * BLOCK, "{new_taken} new ones went first");
    });
}

/// Like nodes that have restarted or were cut off, they have no backlog to go by, and refused clients find them.
#[test]
fn nothing_expires_at_nodes_that_clients_reach_only_late_in_an_overload() {
    simulate_with(VALIDATORS, 9, async |cluster| {
        let mut clients = Clients::default();
        for (blocks, nodes) in [(30, VALIDATORS / 2), (10, VALIDATORS)] {
            for _ in 0..blocks {
                clients.offer(cluster, 3 * BLOCK, &Vec::from_iter(0..nodes)).await;
            }
        }
        clients.longest_wait(cluster).await;
    });
}

#[test]
fn a_flood_at_other_nodes_does_not_starve_what_one_node_took_before() {
    simulate_with(VALIDATORS, 2, async |cluster| {
        let (mut gateway, mut flood) = (Clients::default(), Clients::default());
        gateway.offer(cluster, 6 * BLOCK, &[0]).await;
        for _ in 0..15 {
            flood.offer(cluster, 3 * BLOCK, &Vec::from_iter(1..VALIDATORS)).await;
        }
        let longest = gateway.longest_wait(cluster).await;
        assert!(longest <= 12, "a transfer waited {longest} blocks");
    });
}

#[test]
fn bursts_beside_busy_traffic_are_not_refused() {
    simulate_with(VALIDATORS, 3, async |cluster| {
        let (mut clients, everyone) = (Clients::default(), Vec::from_iter(0..VALIDATORS));
        for (burst, nodes) in [(5 * BLOCK, &everyone[..]), (2 * BLOCK, &everyone[..1])] {
            clients.offer(cluster, burst, nodes).await;
            for _ in 0..20 {
                clients.offer(cluster, 2 * BLOCK / 3, &everyone).await;
            }
        }
        assert_eq!(clients.refusals, 0);
        clients.longest_wait(cluster).await;
        assert_eq!(clients.ran(cluster), clients.kept.len());
    });
}

/// The flooders send a block and a half to every node in each block, for good.
#[test]
fn a_quiet_member_pays_in_two_blocks_through_any_flood() {
    for (seed, flooders, padding, each) in [(7, 40, 16 << 10, 24), (8, 2, 0, 360)] {
        simulate(seed, async |cluster| {
            let keys = Vec::from_iter((0..flooders).map(|index| SecretKey::from_seed([100 + index; 32])));
            cluster.decide(Action::AddMembers(keys.iter().map(SecretKey::public).collect())).await;
            cluster.pass(BLOCK_TIME).await;
            let (chain_id, call) = (cluster.genesis.chain_id(), transfer("a2", "a3", 1).to_string());
            let (mut senders, mut refused) = (keys.iter().cycle().zip(0u128..), 0);
            let mut paid = Vec::new();
            for round in 0..14 {
                let height = cluster.height(0).unwrap();
                for node in 0..4 {
                    let sign = |(key, nonce): (_, u128)| {
                        let call = call.clone() + &" ".repeat(padding);
                        Transaction::sign(&chain_id, key, height + 50, Nonce(nonce.to_be_bytes()), call)
                    };
                    let flood = senders.by_ref().take(each).map(sign).collect();
                    refused += cluster.node(node).submit(flood).await.iter().filter(|it| it.is_err()).count();
                }
                for _ in 0..5 {
                    paid.push((cluster.pay(round % 4).await, height));
                }
                cluster.reach(height + 1, &[0, 1, 2, 3]).await;
            }
            assert!(refused > 0, "the flood never filled the pools");
            cluster.pass(2 * BLOCK_TIME).await;
            for (id, sent) in paid {
                let status = cluster.node(0).transaction(&id);
                assert!(matches!(status, Ok(TransactionStatus::Succeeded { height }) if height <= sent + 2));
            }
        });
    }
}

/// Across a wide area, a node turns to the next leader before it has committed the last block.
#[test]
fn a_transaction_that_links_have_lost_runs_once_they_carry_it() {
    [false, true].into_iter().for_each(lose_a_transaction);
}

fn lose_a_transaction(has_traffic: bool) {
    simulate_with(VALIDATORS, 4, async |cluster| {
        cluster.sim.set_delay(Duration::from_millis(150)..=Duration::from_millis(200));
        let (committee, own) =
            (Committee::new(&cluster.genesis).unwrap(), cluster.genesis.validators[0].identity);
        // It would run the transaction in its own next turn.
        cluster.until("its turn", || committee.leader(cluster.node(0).health().view) == own).await;
        cluster.traffic(2, &[0]).await;
        let height = cluster.height(0).unwrap();
        let transaction = cluster.sign(height + 50, transfer("a2", "a3", 1));
        *cluster.lost.lock() = Some(transaction.clone());
        let id = cluster.node(0).submit(vec![transaction]).await.remove(0).unwrap();
        let reach = async |cluster: &mut Cluster, height| {
            while has_traffic && cluster.held(0) < height {
                let other = cluster.sign(height + 40, transfer("a0", "a1", 1));
                cluster.node(0).submit(vec![other]).await;
                cluster.pass(BLOCK_TIME / 5).await;
            }
            cluster.reach(height, &[0]).await;
        };
        reach(cluster, height + 4).await;
        *cluster.lost.lock() = None;
        assert_eq!(cluster.node(0).transaction(&id), Ok(TransactionStatus::Pending));
        reach(cluster, height + 6).await;
        let status = cluster.node(0).transaction(&id);
        assert!(matches!(status, Ok(TransactionStatus::Succeeded { height: at }) if at <= height + 6));
    });
}

/// As after new code has started, which no longer knows calls that a node accepted before.
#[test]
fn forwarded_calls_that_are_malformed_fail_in_a_block() {
    simulate(6, async |cluster| {
        cluster.crash(3).await;
        let (_network, links) = cluster.connect(&cluster.sites[3].machine.boot(), 3).await;
        cluster.until("connected", || links.transactions.peers().len() == 3).await;
        let height = cluster.height(0).unwrap();
        let mut sent =
            Vec::from_iter((0..100).map(|_| (height, cluster.sign(height + 50, r#"{"mint":{}}"#))));
        sent.push((height, cluster.sign(height + 50, transfer("a0", "a1", 1))));
        let ids = [0, 100].map(|index| sent[index].1.id(&cluster.genesis.chain_id()));
        let outcomes = || ids.map(|id| cluster.node(0).transaction(&id));
        for _ in 0..3 {
            links.transactions.broadcast(encode(&sent).into());
            cluster.pass(BLOCK_TIME).await;
        }
        use TransactionStatus::{Failed, Succeeded};
        assert!(matches!(outcomes(), [Ok(Failed { .. }), Ok(Succeeded { .. })]), "{:?}", outcomes());
    });
}

#[test]
fn with_one_block_left_a_transaction_is_queued() {
    simulate(5, async |cluster| {
        cluster.sim.set_delay(Duration::from_millis(50)..=Duration::from_millis(100));
        let mut taken = Vec::new();
        for _ in 0..200 {
            let transaction = cluster.sign(cluster.height(0).unwrap() + 1, transfer("a0", "a1", 1));
            let id = transaction.id(&cluster.genesis.chain_id());
            // It is taken without a promise.
            match cluster.node(0).submit(vec![transaction]).await.remove(0) {
                Err(Refused::Queued) => taken.push(id),
                verdict => assert!(verdict.is_err()),
            }
            cluster.pass(BLOCK_TIME / 20).await;
        }
        cluster.pass(2 * BLOCK_TIME).await;
        let has_run = |id| matches!(cluster.node(0).transaction(id), Ok(TransactionStatus::Succeeded { .. }));
        assert_eq!(taken.iter().filter(|id| !has_run(id)).count(), 0);
        assert!(taken.len() >= 20, "only {} were taken", taken.len());
    });
}

#[test]
fn a_node_that_restarts_in_a_flood_gives_it_no_larger_share() {
    simulate(14, async |cluster| {
        cluster.traffic(8, &[0]).await;
        let mut clients = Clients::default();
        for _ in 0..20 {
            clients.offer(cluster, 2 * BLOCK, &[0]).await;
        }
        let share = |cluster: &Cluster| cluster.node(0).health().pool.members[0].share;
        let before = share(cluster);
        cluster.kill(0).await;
        cluster.start(0).await;
        cluster.until("serving", || cluster.node(0).serving().is_ok()).await;
        assert!(share(cluster) <= before * 5 / 4, "{before} became {}", share(cluster));
    });
}
