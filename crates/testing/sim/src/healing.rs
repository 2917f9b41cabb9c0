//! Ends every fault, and demands that the cluster recovers with no help. Liars go on lying.

use crate::{
    Call, Question,
    founding::{GIANT, account_id},
    run::{Cluster, TICK},
    scenario::Character,
    site::Site,
    world::World,
};
use futures::{FutureExt, future::join_all};
use std::{collections::BTreeSet, pin::pin, time::Duration};
use stepwise_node::TransactionStatus;
use stepwise_types::{faults, quorum};

/// The time for each demand. A halted node pauses for up to a minute, and a migration may remain.
const PATIENCE: Duration = Duration::from_secs(300);

/// The blocks within which a transaction that was sent once must run.
const PROBE_BLOCKS: u64 = 40;

/// Anybody may give up the views before this one, with a vote record or without.
const FIRST_VIEW: u64 = 3;

/// Heals the cluster. The error says what it then failed to do.
pub async fn recover(
    cluster: &mut Cluster,
    operators: impl Future,
    clients: impl Future,
) -> Result<(), String> {
    let world = cluster.world.clone();
    tracing::info!("HEALED");
    cluster.heal();
    let (healed, mut blocks) = (world.now(), world.latest.subscribe());
    cluster.demand("finalize a block", blocks.changed().map(drop)).await?;
    world.record.lock().resumed_after = world.now() - healed;
    cluster.demand("finish the migration", operators).await?;
    cluster.demand("settle every transaction", clients).await?;
    let honest = world.scenario.honest();
    let reads = join_all(honest.iter().map(|&site| read_everything(&world, site)));
    cluster.demand("answer for every account on every honest node", reads).await?;
    let probes = join_all(honest.iter().map(|&site| probe(&world, site)));
    let outcomes = cluster.demand("take a transaction on every honest node", probes).await?;
    if let Some((site, _)) = honest.iter().zip(outcomes).find(|(_, has_run)| !has_run) {
        return Err(format!("node {site} took a transaction and let it expire"));
    }
    let voters = world.scenario.playing(&[Character::Steady, Character::Frail]);
    cluster
        .demand("vote on every honest validator", join_all(voters.iter().map(|&site| vote(&world, site))))
        .await?;
    Ok(())
}

impl Cluster {
    /// Whether the chain stands still after a fault made it begin without some validators, which have not
    /// been able to vote since, and which with the liars that forged a block make more than f.
    pub fn is_past_bound(&self) -> bool {
        let (validators, votes) = (&self.sites[..self.world.scenario.validators], self.sim.votes());
        let voters: BTreeSet<_> =
            votes.iter().filter(|vote| vote.view >= FIRST_VIEW).map(|vote| vote.signer).collect();
        let has_forged = self.world.record.lock().counts.contains_key("forged blocks");
        let is_faulty = |site: &&Site| {
            has_forged && site.character == Character::Liar
                || site.identity().is_some_and(|identity| !voters.contains(&identity))
        };
        let mut idle = self.health.iter().flatten().filter_map(|health| health.since_last_block);
        self.was_struck_at_founding
            && voters.len() >= quorum(validators.len())
            && validators.iter().filter(is_faulty).count() > faults(validators.len())
            && idle.all(|idle| idle > PATIENCE / 2)
    }

    /// Keeps the cluster running until `goal` is reached.
    async fn demand<T>(&mut self, what: &str, goal: impl Future<Output = T>) -> Result<T, String> {
        let (end, mut goal) = (self.world.now() + PATIENCE, pin!(goal));
        while self.world.now() < end {
            self.tend().await;
            if let Some(output) = self.world.host.timeout(TICK, &mut goal).await {
                return Ok(output);
            }
        }
        let conditions = self.health.iter().enumerate().filter_map(|(site, health)| {
            let health = health.as_ref()?;
            let (height, view) = (health.header.as_ref().map(|header| header.height), health.view);
            let (character, voting) = (self.sites[site].character, health.voting);
            Some(format!(
                "\n  {site} {character:?}: {height:?}, view {view}, voting {voting}, {:?}",
                health.unavailable
            ))
        });
        Err(format!("the cluster did not {what} in {PATIENCE:?}{}", conditions.collect::<String>()))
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
    while !world.processes.lock()[site].as_ref().is_some_and(|process| process.node.health().voting) {
        world.host.sleep(TICK).await;
    }
}
