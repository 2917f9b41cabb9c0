//! Running peers' blocks on the data of a node that is stopped.

use super::Peers;
use crate::{Data, Error, Result};
use futures::TryStreamExt;
use stepwise_types::{Header, Height};

impl Peers {
    /// Runs and commits every block that the peers have after the state of `data`, and gives the last header.
    /// `progress` is told each height. After [`Error::Retry`], it goes on from where it stopped.
    pub async fn replay(&self, data: &Data, progress: &(dyn Fn(Height) + Sync)) -> Result<Header> {
        let state = data.state().ok_or_else(|| Error::Refused("the node has no state yet".into()));
        let mut last = state?.header().clone();
        self.attach(data);
        self.learn_terms().await?;
        let mut blocks = self.blocks(last.clone());
        while let Some((block, seal)) = blocks.try_next().await? {
            let data = data.clone();
            let commit = move |_: &Self| {
                data.commit(&block, &data.run(&block)?, seal.as_ref())?;
                while data.archive_history(false)? {}
                data.prune().map(|()| block.header)
            };
            last = self.blocking(commit).await?;
            progress(last.height);
        }
        Ok(last)
    }
}
