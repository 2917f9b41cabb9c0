//! The folder's two snapshots: the one that is rehearsed on, and the backup from shortly before the upgrade.

use super::{Run, steps::RUNNING_CODE};
use crate::output::{note, text};
use anyhow::{Context, Result, ensure};
use stepwise_admin::{
    runbook::{Running, renewal_height},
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
        self.folder.remove(BACKUP)?;
        loop {
            self.fetch(BEFORE).await?;
            self.folder.replace(BEFORE, FETCHED)?;
            let saved = self.open(BEFORE)?;
            let (state, system) = (saved.state(), saved.state().system());
            if system.code_hash == chain.code_hash && system.open_migration().is_none() {
                let code = state.code(&system.code_hash)?.context("the snapshot lacks its code")?;
                self.folder.write(RUNNING_CODE, &code)?;
                let progress = &mut self.folder.progress;
                (progress.chain_id, progress.before) = (Some(*state.chain_id()), Some(Running::on(&chain)));
                let (height, id) = (state.height(), state.chain_id());
                return Ok(format!("height {height} of chain {id}, under module {}", system.code_hash));
            }
            // Nodes may offer a state from just before the last upgrade ended.
            chain = self.view(chain.height + 1).await?;
        }
    }

    pub(super) async fn back_up(&mut self) -> Result<String> {
        let start = self.view(0).await?.height;
        if start < self.enactment_height()? {
            self.fetch_backup(BEFORE).await?;
            self.folder.progress.backup_blocks = self.view(start).await?.height - start;
        }
        Ok(match self.folder.path(BACKUP).exists() {
            true => format!("height {}", self.open(BACKUP)?.state().height()),
            false => "SKIPPED: the upgrade had begun when the command came to this".to_owned(),
        })
    }

    /// Brings the backup up to shortly before H, so that the audit needs no block that has waited for days to be
    /// pruned. A failure does not end the watch.
    pub(super) async fn renew_backup(&self) -> Result<()> {
        let renew = async {
            let (saved, enactment) = (self.open(BACKUP)?.state().height(), self.enactment_height()?);
            let Some(due) = renewal_height(saved, self.folder.progress.backup_blocks, enactment) else {
                return Ok(());
            };
            let mut height = self.view(0).await?.height;
            while height < due {
                height = self.view(height + 1).await?.height;
            }
            if height < enactment { self.fetch_backup(BACKUP).await } else { Ok(()) }
        };
        if self.folder.path(BACKUP).exists()
            && let Err(error) = renew.await
        {
            note(format_args!("warning: the backup is not renewed: {}", text::plain(&format!("{error:#}"))));
        }
        Ok(())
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
