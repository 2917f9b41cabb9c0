//! Ends every fault, and demands that the cluster recovers. Liars go on lying, and operators help only past f.

use super::{GIANT, Run, TICK, World, account_id};
use crate::{Call, Character, Question};
use futures::{FutureExt, future::join_all};
use std::{collections::BTreeSet, pin::pin, sync::atomic::Ordering::Relaxed, time::Duration};
use stepwise_node::TransactionStatus;
use stepwise_types::{faults, quorum};

/// The time for each demand. A halted node pauses for up to a minute, and a migration may remain.
const PATIENCE: Duration = Duration::from_secs(300);

/// The blocks within which a transaction that was sent once must run.
const PROBE_BLOCKS: u64 = 40;

/// Anybody may give up the views before this one, with a vote record or without.
const FIRST_VIEW: u64 = 3;

/// Heals the cluster. The error says what it then failed to do.
pub async fn recover(run: &mut Run) -> Result<(), String> {
    let world = run.world.clone();
    tracing::info!("HEALED");
    run.heal();
    world.is_healed.store(true, Relaxed);
    let (healed, mut blocks) = (world.now(), world.latest.subscribe());
    run.demand("finalize a block", blocks.changed().map(drop)).await?;
    world.record.lock().resumed_after = world.now() - healed;
    run.finish_workloads(false).await?;
    world.settle();
    run.finish_workloads(true).await?;
    let mut voters = world.seated();
    voters.retain(|&site| world.scenario.cast[site].is_honest_validator());
    let honest = [voters.clone(), world.scenario.playing(&[Character::Follower])].concat();
    let reads = join_all(honest.iter().map(|&site| read_everything(&world, site)));
    run.demand("answer for every account on every honest node", reads).await?;
    let probes = join_all(honest.iter().map(|&site| probe(&world, site)));
    let outcomes = run.demand("take a transaction on every honest node", probes).await?;
    if let Some((site, _)) = honest.iter().zip(outcomes).find(|(_, has_run)| !has_run) {
        return Err(format!("node {site} took a transaction and let it expire"));
    }
    run.demand("vote on every honest validator", join_all(voters.iter().map(|&site| vote(&world, site))))
        .await?;
    Ok(())
}

impl Run {
    /// Whether the chain stands still after a fault made it begin without some validators, which have not
    /// been able to vote since, and which with the liars that forged a block make more than f.
    pub(super) fn is_past_bound(&self) -> bool {
        let (founders, votes) = (self.world.scenario.founders, self.cluster.sim.votes());
        let voters: BTreeSet<_> =
            votes.iter().filter(|vote| vote.view >= FIRST_VIEW).map(|vote| vote.signer).collect();
        let has_forged = self.world.record.lock().counts.contains_key("forged blocks");
        let is_faulty = |&site: &usize| {
            has_forged && self.watches[site].character == Character::Liar
                || !voters.contains(&self.world.identity(site))
        };
        self.was_struck_at_founding
            && voters.len() >= quorum(founders)
            && (0..founders).filter(is_faulty).count() > faults(founders)
            && self.idle_times().all(|idle| idle > PATIENCE / 2)
    }

    /// How long each running node has seen no block.
    pub fn idle_times(&self) -> impl Iterator<Item = Duration> {
        self.watches.iter().filter_map(|watch| watch.health.as_ref()?.since_last_block)
    }

    async fn finish_workloads(&mut self, in_background: bool) -> Result<(), String> {
        // The last block may have begun a branch, on which workloads start over.
        self.tend().await;
        while let Some(workload) = self.unfinished(in_background) {
            let (goal, end) = (workload.goal(), self.world.now() + PATIENCE);
            while self.unfinished(in_background).is_some_and(|first| first.goal() == goal) {
                if self.world.now() >= end {
                    return Err(self.stall(goal));
                }
                self.pass(TICK).await;
            }
        }
        Ok(())
    }

    /// Keeps the cluster running until `goal` is reached.
    pub async fn demand<T>(&mut self, what: &str, goal: impl Future<Output = T>) -> Result<T, String> {
        let (end, mut goal) = (self.world.now() + PATIENCE, pin!(goal));
        while self.world.now() < end {
            self.tend().await;
            if let Some(output) = self.world.host.timeout(TICK, &mut goal).await {
                return Ok(output);
            }
        }
        Err(self.stall(what))
    }

    /// Says what the cluster has failed to do, and the condition of each machine.
    fn stall(&self, what: &str) -> String {
        let conditions = self.watches.iter().filter_map(|watch| {
            let (site, character, health) = (watch.number, watch.character, watch.health.as_ref()?);
            let (height, view) = (health.header.as_ref().map(|header| header.height), health.view);
            Some(format!(
                "\n  {site} {character:?}: {height:?}, view {view}, voting {}, impaired {}, {:?}",
                health.voting, watch.is_impaired, health.unavailable
            ))
        });
        let operators = match (self.needs_person(), &self.operators.obstacle) {
            (false, _) => "no person should be needed".to_owned(),
            (true, obstacle) => format!("operators may help, and last met {obstacle:?}"),
        };
        format!("the cluster did not {what} in {PATIENCE:?}; {operators}{}", conditions.collect::<String>())
    }
}

/// Reads every first account and hold, which also brings out any damage that is left.
async fn read_everything(world: &World, site: usize) {
    for (id, account) in &world.founding.books.0 {
        let holds = account.holds.keys().step_by(crate::books::PAGE);
        let pages = holds.map(|&after| Question::Holds { account: id.clone(), after });
        for question in pages.chain([Question::Account { account: id.clone() }]) {
            while !world.read(site, question.clone()).await {
                world.host.sleep(world.block_time()).await;
            }
        }
    }
}

/// Sends a transfer to one node alone, and says whether it ran. It starts over if the node forgets it.
async fn probe(world: &World, site: usize) -> bool {
    loop {
        let call = Call::Transfer { from: account_id(GIANT), to: account_id(1), amount: 0 };
        let verdict = world.submit(site, &world.sign(GIANT, call, PROBE_BLOCKS)).await;
        world.host.sleep(world.block_time()).await;
        while let Some(Ok(id)) = verdict {
            match world.status(site, id) {
                Some(TransactionStatus::Pending) => world.host.sleep(world.block_time() / 4).await,
                None | Some(TransactionStatus::Unknown) => break,
                Some(status) => return status != TransactionStatus::Expired,
            }
        }
    }
}

async fn vote(world: &World, site: usize) {
    while !world.endpoints[site].node().is_some_and(|node| node.health().voting) {
        world.host.sleep(TICK).await;
    }
}
