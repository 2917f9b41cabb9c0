//! The folder's two snapshots: the one that is rehearsed on, and the backup from shortly before the upgrade.

use super::{Run, steps::RUNNING_CODE};
use crate::output::{note, text};
use anyhow::{Context, Result, ensure};
use stepwise_admin::{
    runbook::{Running, Settings, renewal_height},
    snapshot,
};
use stepwise_chain::Snapshot;
use stepwise_client::governance;
use stepwise_engine::Runtimes;
use stepwise_types::{Hash, Height};

pub const BEFORE: &str = "before";
pub const BACKUP: &str = "backup";

/// A snapshot while it is fetched. The one that it will replace stays whole meanwhile.
const FETCHED: &str = "fetched";

impl Run {
    pub(super) async fn save_before(&mut self) -> Result<String> {
        let mut chain = governance::present(&self.options.connection.for_writing()?).await?;
        ensure!(
            !chain.is_migrating(),
            "a migration is open. Wait for it, or propose a repair with `upgrade propose`"
        );
        ensure!(chain.code_hash != Hash::of(&self.code), "the chain runs this module already");
        loop {
            self.fetch(BEFORE).await?;
            let saved = self.open(FETCHED)?;
            let (state, system) = (saved.state(), saved.state().system());
            let settings = Settings::new(
                state.rules().version,
                state.last_params().block_time_ms,
                system.block_weight,
                system.capacity.change.as_ref().filter(|it| it.is_pending()).map(|it| it.to.capacity),
            );
            // Nodes may offer a state from just before the last upgrade or change ended.
            if system.code_hash != chain.code_hash
                || system.open_migration().is_some()
                || settings != Settings::on(&chain)
            {
                chain = self.view(chain.height + 1).await?;
                continue;
            }
            let (height, id, module) = (state.height(), *state.chain_id(), system.code_hash);
            let is_in_time = self.folder.progress.drafted.is_none_or(|it| height < it.height);
            ensure!(is_in_time, "the motion's height has passed. Give another attempt a new --dir");
            self.folder.write(RUNNING_CODE, &state.code(&module)?.context("the snapshot lacks its code")?)?;
            drop(saved);
            self.folder.replace(BEFORE, FETCHED)?;
            let progress = &mut self.folder.progress;
            (progress.chain_id, progress.before, progress.settings) =
                (Some(id), Some(Running::on(&chain)), Some(settings));
            return Ok(format!("height {height} of chain {id}, under module {module}"));
        }
    }

    pub(super) async fn back_up(&mut self) -> Result<String> {
        let start = self.view(0).await?.height;
        if start < self.enactment_height()? {
            self.fetch_backup(BEFORE).await?;
            self.folder.progress.backup_blocks = self.view(start).await?.height - start;
        }
        Ok(self.describe_backup())
    }

    /// The height of the backup, unless it cannot be opened or is left from an earlier attempt.
    fn backup_height(&self) -> Option<Height> {
        let height = |name| self.open(name).ok().map(|it| it.state().height());
        height(BACKUP).filter(|it| Some(*it) >= height(BEFORE))
    }

    /// What the folder holds now, for the report.
    pub(super) fn describe_backup(&self) -> String {
        self.backup_height().map_or_else(
            || "WARNING: the folder has no backup from before the upgrade, apart from before/".to_owned(),
            |height| format!("height {height}"),
        )
    }

    /// Brings the backup up to shortly before H, so that the audit needs no block that has waited for days to be
    /// pruned. One that is missing is made again. A failure does not end the watch.
    pub(super) async fn renew_backup(&self) {
        let renew = async {
            let (enactment, mut height) = (self.enactment_height()?, self.view(0).await?.height);
            if self.backup_height().is_none() && height < enactment {
                self.fetch_backup(BEFORE).await?;
            }
            let blocks = self.folder.progress.backup_blocks;
            let Some(due) = self.backup_height().and_then(|saved| renewal_height(saved, blocks, enactment))
            else {
                return Ok(());
            };
            while height < due {
                height = self.view(height + 1).await?.height;
            }
            if height < enactment { self.fetch_backup(BACKUP).await } else { Ok(()) }
        };
        if let Err(error) = renew.await {
            note(format_args!("warning: the backup is not renewed: {}", text::plain(&format!("{error:#}"))));
        }
    }

    /// A state from after the upgrade began is no backup.
    async fn fetch_backup(&self, base: &str) -> Result<()> {
        match self.fetch(base).await? < self.enactment_height()? {
            true => self.folder.replace(BACKUP, FETCHED),
            false => self.folder.remove(FETCHED),
        }
    }

    /// Fetches what the nodes' state has beyond the snapshot `base`, if that exists, and gives its height.
    async fn fetch(&self, base: &str) -> Result<Height> {
        let (connection, base) =
            (&self.options.connection, Some(self.folder.path(base)).filter(|it| it.exists()));
        let trust = (self.folder.progress.chain_id, self.options.known.checkpoint);
        // One that a kill has left whole may be of any age.
        if self.open(FETCHED).is_ok() {
            self.folder.remove(FETCHED)?;
        }
        let (nodes, out) = (connection.for_reading()?, self.folder.path(FETCHED));
        Ok(snapshot::save((&nodes, &connection.nodes.clients), trust, base.as_deref(), &out)
            .await?
            .state()
            .height())
    }

    fn open(&self, name: &str) -> Result<Snapshot> {
        Ok(Snapshot::open(self.folder.path(name), Runtimes::default())?)
    }

    fn enactment_height(&self) -> Result<Height> {
        Ok(self.folder.progress.drafted.context("the folder has no motion")?.height)
    }
}
