//! Drops what is damaged in a node's data, once peers can replace it.

use super::record::write_record;
use crate::{env::Env, life::Life, sync::Tips};
use std::{sync::Arc, time::Duration};
use stepwise_chain::{Data, Peers, Result};
use stepwise_lifecycle::Halt;
use stepwise_types::Height;

/// How long a damaged node waits for peers that could replace its data, before it tries its own again.
const DAMAGE_PATIENCE: Duration = Duration::from_secs(60);

/// Deals with the damage that ended the last run.
pub struct Damage {
    pub env: Arc<Env>,
    pub life: Arc<Life>,
    pub tips: Arc<Tips>,
}

impl Damage {
    /// Drops damaged data, if the peers soon show that they hold as much as it does.
    ///
    /// They may all be waiting too, for a bug that has been fixed since. Using the data again is safe:
    /// damage is found by the read that meets it, which halts the node.
    pub async fn drop_damaged(&self, peers: &Peers, halted_at: Height) -> Result<()> {
        let height =
            halted_at.max(self.env.on_disk(|storage| storage.disks.last_height()).await.unwrap_or(0));
        let learner = peers.clone();
        if let Err(error) = self.env.on_disk(move |storage| learner.learn(&storage.disks.handovers()?)).await
        {
            tracing::warn!(%error, "could not read the handovers, so they are fetched again");
        }
        let mut wait = String::new();
        let replaceable = async {
            loop {
                wait = match self.tips.ask(peers).await {
                    Ok(tip) if tip < height => format!("they have only reached block {tip}"),
                    Ok(_) if peers.offer_state_from(height).await => break,
                    Ok(_) => "too few offer a state that is as recent".to_owned(),
                    Err(wait) => wait,
                };
                self.env.host.sleep(self.life.retry_pause()).await;
                // The validators may have changed. Without data, this stores nothing and so cannot fail.
                drop(peers.learn_terms().await);
            }
        };
        if self.env.host.timeout(DAMAGE_PATIENCE, replaceable).await.is_none() {
            tracing::warn!(height, wait, "too few peers can replace the damaged data, so it is tried again");
            return Ok(());
        }
        tracing::warn!("dropping damaged data, to fetch it again from peers");
        self.env
            .on_disk(move |storage| {
                Data::mend(&storage.disks)?;
                // A restart from here on must resume the sync, and not drop it.
                let reason = "it dropped damaged data".to_owned();
                write_record(&*storage.home, Halt::Fault { height, reason, damaged: false, unlinked: false });
                Ok(())
            })
            .await
    }
}
