//! Governance with a devnet's own keys, all in one step.

use super::Devnet;
use anyhow::{Context, Result};
use std::time::Duration;
use stepwise_admin::upgrade::{check_follows, return_terms, running_module};
use stepwise_client::{Nodes, governance};
use stepwise_types::{
    Hash, Height,
    api::Governance,
    governance::{Action, Ceiling, Decision, Mode, Upgrade},
};

/// How far ahead an upgrade is proposed.
const NOTICE_BLOCKS: u64 = 10;

/// The blocks of the notice that go to the approvals, the upload, the reports and the lock-in.
const BUSY_BLOCKS: u64 = 6;

/// Enough for validators that share a few cores to compile a module and try it.
const COMPILE_TIME: Duration = Duration::from_secs(8);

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

    /// Authorizes `code` for a height a little ahead, and uploads it. Afterwards `nodes` pass over any node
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
        check_follows(&chain, running.as_deref(), &manifest, mode)?;
        let code_hash = Hash::of(code);
        anyhow::ensure!(chain.code_hash != code_hash, "the devnet runs this code already");
        let height = chain.height + self.notice_blocks(&chain);
        let upgrade =
            Upgrade { ceiling, skip_trial, mode, ..Upgrade::new(code_hash, height, manifest.layout) };
        governance::decide(nodes, Action::Upgrade(upgrade), &self.operator_keys()?)
            .await
            .context("the upgrade was not authorized")?;
        governance::upload(nodes, code).await.context("the code was not stored")?;
        Ok(upgrade)
    }

    /// Authorizes the return from the provisional upgrade, for a height a little ahead.
    pub async fn go_back(&self, ceiling: Ceiling) -> Result<Upgrade> {
        let chain = self.governance().await?;
        let terms = return_terms(&chain, ceiling)?(chain.height + self.notice_blocks(&chain));
        self.decide(Action::Upgrade(terms)).await.context("the return was not authorized")?;
        Ok(terms)
    }

    /// The state of the chain's governance.
    pub async fn governance(&self) -> Result<Governance> {
        Ok(governance::view(&self.connect()?).await?)
    }
}
