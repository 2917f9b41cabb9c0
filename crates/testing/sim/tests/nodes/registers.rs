//! Random upgrades that build, carry and retire registers, while validators crash and come back empty.
//!
//! Every outcome and every answer must be the model's. `REGISTERS_SEEDS=FIRST..END` runs other seeds.

use crate::recoveries::{ALL, apply};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use std::collections::BTreeMap;
use stepwise_chain::Snapshot;
use stepwise_engine::State;
use stepwise_fixtures::{ledger::RUNTIMES, tally::*};
use stepwise_node::Unanswered;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, genesis_of, seeds, simulate_from};
use stepwise_types::{
    Genesis, Hash, Outcome, Phase, Protocol,
    governance::{Action, Ceiling, Message, Mode, Upgrade},
};
use tempfile::TempDir;

/// The model after each block of node 0, which no fault strikes.
struct Story {
    models: Vec<Model>,
    proposed: BTreeMap<u64, (Tally, Mode)>,
    /// The answers that were checked, and the refusals for a register that was being built.
    counts: [u32; 2],
}

pub fn genesis(code: &[u8], step_weight: u64) -> (TempDir, Snapshot) {
    let (dir, (_, plain)) = (TempDir::new().unwrap(), genesis_of(0, 20_000_000, step_weight));
    let (writer, genesis) = (
        Snapshot::create(dir.path()).unwrap(),
        Genesis { code_hash: Hash::of(code), ..plain.genesis().clone() },
    );
    let state = State::genesis(RUNTIMES.clone(), writer.store().empty(), &genesis, code).unwrap();
    writer.finish(&state).unwrap();
    let snapshot = Snapshot::open(dir.path(), RUNTIMES.clone()).unwrap();
    (dir, snapshot)
}

/// Opens the accounts, with their holds.
pub async fn open(cluster: &mut Cluster) {
    for calls in opening().chunks(ACCOUNTS as usize) {
        send(cluster, calls).await;
        cluster.pass(3 * BLOCK_TIME).await;
    }
}

async fn send(cluster: &mut Cluster, calls: &[Value]) {
    let expires = cluster.held(0) + 20;
    let transactions = calls.iter().map(|call| cluster.sign(expires, call)).collect();
    cluster.node(0).submit(transactions).await;
}

impl Story {
    fn model(&self) -> &Model {
        self.models.last().unwrap()
    }

    /// Waits for another block, and checks the new ones and what every node answers.
    async fn follow(&mut self, cluster: &Cluster) {
        cluster.reach(cluster.held(0) + 1, &[0]).await;
        let mut answers = Vec::new();
        for register in self.model().running.registers.clone() {
            for (site, query) in cluster.sites.iter().rev().zip(questions(register).into_iter().cycle()) {
                let text = query.to_string();
                match site.endpoint.request(|node| async move { node.query(text).await }).await {
                    Some(Ok(answer)) => answers.push((query, answer)),
                    Some(Err(Unanswered::Building(_))) => self.counts[1] += 1,
                    _ => {}
                }
            }
        }
        cluster.reach(answers.iter().map(|(_, (height, _))| *height).max().unwrap_or(0), &[0]).await;
        for height in self.models.len() as u64..=cluster.held(0) {
            let (node, mut model) = (cluster.node(0), self.model().clone());
            let history = node.history().unwrap();
            let (block, receipts) =
                (history.block(height).unwrap().unwrap(), history.receipts(height).unwrap().unwrap());
            if let Some((module, mode)) =
                self.proposed.get(&height).filter(|it| Hash::of(&it.0.code()) == block.header.code_hash)
            {
                model.enact(module, *mode);
            }
            for (transaction, receipt) in block.body.transactions.iter().zip(receipts.iter()) {
                assert_eq!(
                    receipt.outcome == Outcome::Succeeded,
                    model.run(&transaction.call.parse().unwrap()),
                    "{}: {receipt:?}",
                    transaction.call
                );
            }
            self.models.push(model);
        }
        for (query, (height, answer)) in answers {
            assert_eq!(
                answer.parse::<Value>().unwrap(),
                self.models[height as usize].answer(&query),
                "{query} at {height}"
            );
            self.counts[0] += 1;
        }
    }

    async fn propose(&mut self, cluster: &Cluster, (module, mode): (Tally, Mode)) {
        let (code, height) = (module.code(), cluster.held(0) + 9);
        let ceiling = Ceiling { steps: Some(2), items: None };
        let terms = Upgrade {
            mode,
            ceiling,
            skip_trial: true,
            ..Upgrade::new(Hash::of(&code), height, module.layout)
        };
        cluster.decide_on([0; 2], Action::Upgrade(terms)).await;
        if mode != Mode::Return {
            cluster.node(0).govern(Message::Upload(code)).await.unwrap();
        }
        self.proposed.insert(height, (module, mode));
    }
}

fn play(seed: u64) -> [u32; 2] {
    let (first, mut random) =
        (Tally::new(1, &[BY_OWNER, POSITION][..(seed % 3) as usize]), ChaCha8Rng::seed_from_u64(seed));
    let mut story =
        Story { models: vec![Model::new(first.clone())], proposed: BTreeMap::new(), counts: [0; 2] };
    simulate_from(genesis(&first.code(), 50_000), Protocol::newest(), 4, seed, async |cluster| {
        open(cluster).await;
        let mut down = None;
        for round in 0.. {
            story.follow(cluster).await;
            let state = cluster.node(0).serving().unwrap();
            let (is_migrating, is_stuck) = (
                state.system().open_migration().is_some(),
                state.header().migration.phase == Phase::NeedsRepair,
            );
            assert!(round < 200, "the migration does not end");
            if state.system().pending.is_none() && (!is_migrating || is_stuck || random.random_ratio(1, 8)) {
                if round >= 50 && !is_migrating && down.is_none() {
                    break;
                }
                let upgrade = story.model().any_upgrade(is_migrating, &mut random);
                story.propose(cluster, upgrade).await;
            }
            send(cluster, &Vec::from_iter((0..8).map(|_| story.model().any_call(&mut random)))).await;
            match (down, random.random_range(0..4)) {
                (Some(index), 0 | 1) => {
                    cluster.start(index).await;
                    cluster.until("the node votes", || cluster.node(index).health().voting).await;
                    down = None;
                }
                (None, fault @ 0..3) if round < 50 => {
                    let index = *down.insert(random.random_range(1..4));
                    if fault == 0 {
                        cluster.kill(index).await
                    } else {
                        cluster.crash(index).await
                    }
                    if fault == 2 {
                        cluster.wipe(index);
                    }
                }
                _ => {}
            }
        }

        // A recovery and a new validator must have the cells too.
        cluster.crash_all(&[2, 3]).await;
        for index in [2, 3] {
            cluster.wipe(index);
            cluster.lose_mark(index);
        }
        cluster.start_all(&[2, 3]).await;
        apply(cluster, &cluster.draft(ALL).await, ALL).await;
        cluster.all_vote(ALL).await;
        let added = cluster.newcomers(1, ALL).await;
        cluster.change(&[0, 1, 2, 4], &added, &[3]).await;
        cluster.reach(cluster.held(0) + 2, &[0, 1, 2, 4]).await;
        story.follow(cluster).await;
    });
    story.counts
}

seq_macro::seq!(N in 0..2 {
    #[test]
    fn registers_mean_what_the_model_does_under_faults_~N() {
        let counts = Vec::from_iter(seeds("REGISTERS_SEEDS", N, 2).inspect(|seed| println!("seed {seed}")).map(play));
        assert!([0, 1].iter().all(|kind| counts.iter().any(|it| it[*kind] > 0)), "{counts:?}");
    }
});
