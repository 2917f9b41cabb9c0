//! Starts and stops a devnet's nodes.

use super::{Devnet, ports};
use anyhow::{Result, ensure};
use std::path::Path;
use stepwise_admin::processes::{Lifetime, Processes, running, stop};
use stepwise_client::Client;

impl Devnet {
    /// Runs `program node` for each validator that is not running, and returns when all are ready.
    pub async fn start(&mut self, program: &Path, lifetime: Lifetime) -> Result<Processes> {
        self.back_up_keys()?;
        ports::renew(&self.dir)?;
        let mut started = Processes::start(&mut self.nodes, program, lifetime)?;
        self.save()?;
        if self.rival.is_some() {
            started.release();
            self.settle_seat(program).await?;
        }
        let is_ready = async |_, client: &Client| {
            client.ready().await?;
            ensure!(client.status().await?.chain_id == self.chain_id, "another chain's node has its port");
            Ok(())
        };
        started.await_each(&self.nodes, self.params.block_time() * 5, is_ready).await?;
        if lifetime == Lifetime::Detached {
            started.release();
        }
        Ok(started)
    }

    /// The processes of the running nodes.
    pub fn running(&self) -> Result<Vec<u32>> {
        running(&self.nodes)
    }

    /// Stops every running node, and says how many there were.
    pub fn stop(&self) -> Result<usize> {
        stop(&Vec::from_iter(self.nodes.iter().chain(self.rival.as_ref().map(|(_, node)| node)).cloned()))
    }
}
