//! A leader that ignores the reports, and fills its blocks with all the steps that the rules allow.

use super::{ALL, STEP_WEIGHT, assert_within_budget, cost, works};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use stepwise_consensus::{Ancestors, App};
use stepwise_node::Node;
use stepwise_producer::Effort;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, genesis_of, simulate_unprepared};
use stepwise_types::{Block, Hash, Height, Phase, Protocol, Seal};

#[derive(Default)]
struct Plot {
    /// It lies from this height on, and claims so many steps more than it has run.
    from: Option<Height>,
    extra_steps: u32,
    most_steps: u32,
    lies: Vec<Height>,
    /// What each node has spent on steps that were not staged, also in blocks that never became final.
    swept: [Duration; 4],
}

/// It votes for every block.
struct Liar {
    node: Node,
    app: Arc<dyn App>,
    plot: Arc<Mutex<Plot>>,
}

impl App for Liar {
    fn propose(&self, ancestors: Ancestors, parent: Hash) -> BoxFuture<'_, Option<Block>> {
        async move {
            let height = self.node.health().header?.height;
            if self.plot.lock().from.is_none_or(|from| height < from) {
                return self.app.propose(ancestors, parent).await;
            }
            // It does not wait for the slot, so the others have had no time to stage.
            let mut heights = self.node.heights();
            heights
                .wait_for(|_| self.node.serving().is_ok_and(|it| it.header().hash() == parent))
                .await
                .ok()?;
            let parent = self.node.serving().ok()?;
            let mut draft = parent.draft().unwrap();
            while draft.can_step() && draft.steps() < self.plot.lock().most_steps {
                draft.step().unwrap();
            }
            let time_ms = parent.header().time_ms + BLOCK_TIME.as_millis() as u64;
            let mut block =
                draft.propose(draft.steps(), time_ms, Vec::new(), Vec::new(), &|| true).unwrap().block;
            let mut plot = self.plot.lock();
            block.header.sweep_steps += plot.extra_steps;
            plot.lies.push(block.header.height);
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

/// Has node 0 lie in a migration, and runs `check` once a block of that height is final.
fn lie(
    percents: [u32; 4],
    (most_steps, extra_steps): (u32, u32),
    check: impl FnOnce(&Cluster, Height, [Duration; 4]) + Send,
) {
    let genesis = genesis_of(160_000, 40 * STEP_WEIGHT, STEP_WEIGHT);
    simulate_unprepared(genesis, Protocol::newest(), 4, 31, async |cluster| {
        let plot = Arc::new(Mutex::new(Plot { extra_steps, ..Plot::default() }));
        let shared = plot.clone();
        cluster.crash(0).await;
        cluster.sites[0].wrap =
            Some(Arc::new(move |node, app| Arc::new(Liar { node, app, plot: shared.clone() })));
        cluster.start(0).await;
        cluster.reach(12, ALL).await;
        for (index, percent) in percents.into_iter().enumerate() {
            let plot = plot.clone();
            cluster.node(index).model_costs(move |effort| {
                let time = cost(effort, percent);
                if matches!(effort, Effort::Step { unstaged_weight } if unstaged_weight > 0) {
                    plot.lock().swept[index] += time;
                }
                time
            });
        }
        let enactment = cluster.upgrade_at_full_pace().await;
        cluster.reach(enactment + 2, ALL).await;
        *plot.lock() = Plot { from: Some(enactment + 2), extra_steps, most_steps, ..Plot::default() };
        cluster.until("lied", || !plot.lock().lies.is_empty()).await;
        let height = plot.lock().lies[0];
        cluster.reach(height + 1, ALL).await;
        assert_eq!(cluster.phase(1), Some(Phase::Migrating));
        let swept = plot.lock().swept;
        check(cluster, height, swept);
    });
}

fn no_honest_validator_passes_its_budget(cluster: &Cluster, height: Height, swept: [Duration; 4]) {
    for (index, swept) in swept.into_iter().enumerate().skip(1) {
        assert_within_budget(cluster, index, height..height + 1);
        assert!(swept <= cluster.genesis.params.budget() / 4, "node {index} swept for {swept:?}");
    }
}

#[test]
fn a_block_that_ignores_the_reports_costs_no_validator_its_budget() {
    for steps in [70, u32::MAX] {
        lie([150; 4], (steps, 0), no_honest_validator_passes_its_budget);
    }
}

#[test]
fn the_heaviest_block_gets_no_quorum_even_beside_a_slow_validator() {
    lie([100, 100, 100, 200], (u32::MAX, 0), no_honest_validator_passes_its_budget);
}

#[test]
fn a_block_that_claims_too_many_steps_costs_no_validator_its_budget() {
    lie([150; 4], (u32::MAX, 1), no_honest_validator_passes_its_budget);
}

/// The faster validators have piled up staged steps, and make a quorum with the liar.
#[test]
#[should_panic(expected = "known issue: lying-leader")]
fn known_issue_a_lying_leaders_block_that_a_quorum_can_take_fits_the_slowest_validator() {
    lie([100, 100, 100, 200], (70, 0), |cluster, height, _| {
        let work = works(cluster, 3, height..height + 1).next().unwrap();
        assert!(
            work.total() + work.recovery <= cluster.genesis.params.budget(),
            "known issue: lying-leader: {work:?}"
        );
    });
}
