//! The operators' steps to recover a stopped chain.

use super::{BLOCK_TIME, Cluster, operators};
use stepwise_trust::{Ending, RecoveryFile, Testimony};

impl Cluster {
    /// What each of these nodes reports for a recovery, if all can.
    pub async fn testimonies(&self, nodes: &[usize]) -> Option<Vec<Testimony>> {
        let mut words = Vec::new();
        for &index in nodes {
            words.push(self.node(index).testify().await.ok()?);
        }
        Some(words)
    }

    /// Drafts from what these nodes say now, and has every operator sign.
    pub async fn try_draft(&self, nodes: &[usize]) -> Option<RecoveryFile> {
        let mut file = Ending::of(&self.testimonies(nodes).await?).ok()?.draft().ok()?;
        operators().iter().for_each(|key| file.approve(key));
        Some(file)
    }

    /// The same, once the nodes have settled.
    pub async fn draft(&self, nodes: &[usize]) -> RecoveryFile {
        self.pass(10 * BLOCK_TIME).await;
        for _ in 0..100 {
            if let Some(file) = self.try_draft(nodes).await {
                return file;
            }
            self.pass(BLOCK_TIME).await;
        }
        panic!("no draft: {:#?}", self.testimonies(nodes).await);
    }
}
