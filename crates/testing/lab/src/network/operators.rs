//! Governance with a devnet's own keys, all in one step.

use super::Devnet;
use anyhow::{Context, Result};
use std::time::Duration;
use stepwise_admin::upgrade::{check_follows, return_terms, running_module};
use stepwise_client::{Nodes, governance};
use stepwise_types::{
    Hash, Height,
    api::{EndedUpgrade, Ending, Governance, PendingUpgrade},
    governance::{Action, Ceiling, Decision, Mode, Upgrade},
};

/// How far ahead an upgrade is proposed.
const NOTICE_BLOCKS: u64 = 10;

/// The blocks of the notice that go to the approvals, the upload, the reports and the lock-in.
const BUSY_BLOCKS: u64 = 6;

/// Usually enough for validators that share a few cores to compile a module and try it.
const COMPILE_TIME: Duration = Duration::from_secs(8);

/// How many notices validators get in turn.
const NOTICES: usize = 4;

/// How many times as long the next notice is. A costly conversion takes far longer than the nodes expect, so this
/// goes by the share of the items that the slowest has tried, with half as much again to spare.
fn lengthening(lapsed: &PendingUpgrade) -> u64 {
    let begun = lapsed.validators.iter().filter_map(|it| it.trial).filter(|it| it.items > 0);
    begun.map(|it| (3 * it.total_items).div_ceil(2 * it.items)).max().unwrap_or(0).clamp(2, 16)
}

/// The blocks that a trial of every item adds to the notice.
fn trial_blocks(chain: &Governance) -> Height {
    chain.trial_notice_blocks.saturating_sub(chain.notice_blocks)
}

impl Devnet {
    /// Approves a motion with every operator's key, and waits until it has been carried out.
    pub async fn decide(&self, action: Action) -> Result<Decision> {
        Ok(governance::decide(&self.connect()?, action, &self.operator_keys()?).await?)
    }

    /// The blocks from a proposal to its enactment: ten, or more if they are too short to compile in.
    pub fn notice_blocks(&self, chain: &Governance) -> Height {
        let pending = chain.rules.block_time_change.as_ref().filter(|change| change.ending.is_none());
        let block_time_ms = self.params.at_height(&chain.block_times, chain.height).block_time_ms;
        let shortest_ms = pending.map_or(block_time_ms, |change| change.to.block_time_ms.min(block_time_ms));
        let compiling = (COMPILE_TIME.as_millis() as u64).div_ceil(shortest_ms.max(1));
        // Blocks that a motion has shortened make the notice and the lead so many more.
        NOTICE_BLOCKS.max(BUSY_BLOCKS + compiling)
            + chain.change_notice_blocks.saturating_sub(self.params.notice_blocks)
    }

    /// Authorizes `terms` for the nearest height that leaves time for their trial, and waits for the verdict.
    /// No command can know how long they need, so if the notice ends first, they get a longer one.
    async fn give_notice(
        &self,
        nodes: &Nodes,
        terms: impl Fn(Height) -> Upgrade,
        code: Option<&[u8]>,
    ) -> Result<Upgrade> {
        let is_opposed = |it: &PendingUpgrade| it.validators.iter().any(|it| it.obstacle.is_some());
        let mut chain = governance::view(nodes).await?;
        let mut multiple = 1;
        for _ in 0..NOTICES {
            let (nodes, is_tried) = (&nodes.renewed(), terms(0).gets_full_trial(chain.is_migrating()));
            let notice = self.notice_blocks(&chain) + if is_tried { trial_blocks(&chain) } else { 0 };
            let terms = terms(chain.height + multiple * notice);
            let named = Upgrade { replaces: code.and(chain.naming(chain.code_hash)), ..terms };
            let decision = governance::decide(nodes, Action::Upgrade(named), &self.operator_keys()?)
                .await
                .context("the upgrade was not authorized")?;
            let uploaded = match code {
                Some(code) => {
                    governance::upload(nodes, code).await.map(drop).context("the code was not stored")
                }
                None => Ok(()),
            };
            let is_awaited =
                |it: &PendingUpgrade| uploaded.is_ok() && it.sequence == decision.number && !is_opposed(it);
            chain = governance::await_verdict(nodes, is_awaited).await?;
            let came_too_soon = |it: &EndedUpgrade| {
                it.upgrade.sequence == decision.number
                    && it.ending == Ending::Lapsed
                    && !is_opposed(&it.upgrade)
            };
            let Some(lapsed) = chain.ended.as_ref().filter(|it| came_too_soon(it)) else {
                return uploaded.map(|()| terms);
            };
            multiple *= lengthening(&lapsed.upgrade);
        }
        anyhow::bail!(
            "the validators were not ready even in a long notice: {}",
            governance::nothing_pending(&chain)
        )
    }

    /// Authorizes `code`, uploads it, and waits for the validators' verdict. Afterwards `nodes` pass over any node
    /// that has not seen the upload.
    pub async fn upgrade(
        &self,
        nodes: &Nodes,
        code: &[u8],
        ceiling: Ceiling,
        skip_trial: bool,
        mode: Mode,
    ) -> Result<Upgrade> {
        let manifest = stepwise_vm::check(code).context("this is not a usable runtime")?;
        let (_, running) = running_module(nodes).await?;
        let chain = nodes.retry(|client| async move { client.governance().await }).await?;
        check_follows(&chain, &running, &manifest, mode)?;
        let code_hash = Hash::of(code);
        anyhow::ensure!(chain.code_hash != code_hash, "the devnet runs this code already");
        let terms = |height| Upgrade {
            ceiling,
            skip_trial,
            mode,
            ..Upgrade::new(code_hash, height, manifest.layout)
        };
        self.give_notice(nodes, terms, Some(code)).await
    }

    /// Authorizes the return from the provisional upgrade, for a height a little ahead.
    pub async fn go_back(&self, ceiling: Ceiling) -> Result<Upgrade> {
        let chain = self.governance().await?;
        self.give_notice(&self.connect()?, return_terms(&chain, ceiling)?, None).await
    }

    /// The state of the chain's governance.
    pub async fn governance(&self) -> Result<Governance> {
        Ok(governance::view(&self.connect()?).await?)
    }
}
