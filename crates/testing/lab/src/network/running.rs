//! Starts and stops a devnet's nodes.

use super::{Devnet, ports};
use anyhow::{Context, Result, ensure};
use std::{path::Path, time::Duration};
use stepwise_admin::{
    marks::{self, LastWitness},
    processes::{Lifetime, Processes, running, stop},
};
use stepwise_client::Client;
use stepwise_home::{Home, running_pid};
use stepwise_types::faults;
use stepwise_witness::Memory;

impl Devnet {
    /// Runs `program node` for each validator that is not running, and returns when all are ready.
    pub async fn start(&mut self, program: &Path, lifetime: Lifetime) -> Result<Processes> {
        self.back_up_keys()?;
        ports::renew(&self.dir)?;
        self.start_witnesses(program, lifetime).await?;
        self.nodes.iter().try_for_each(|node| open_unless_set(&node.home))?;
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

    /// Brings up the witnesses, and fails if so many marks are lost that the validators would wait for a person.
    /// With `vouch`, it says for each home that has lost its mark that it is the latest.
    pub async fn secure_marks(&mut self, program: &Path, vouch: bool) -> Result<()> {
        self.start_witnesses(program, Lifetime::Detached).await?;
        let mut lost = 0;
        for node in &self.nodes {
            // A home that does not open is reported by its node.
            let Ok(home) = Home::open(&node.home) else { continue };
            if marks::has_mark(&home).await? {
                continue;
            }
            if !vouch {
                // One that runs may be of 0.6.0, which has no marks.
                lost += usize::from(running_pid(&node.home)?.is_none());
            } else if let Err(error) = marks::vouch(&home, &LastWitness::GONE).await {
                eprintln!("Cannot vouch for {}: {error:#}", node.home.display());
                lost += 1;
            }
        }
        let dir = self.dir.display();
        let remedy = match vouch {
            true => format!("Run `stepwise devnet recover --dir {dir}`"),
            false => format!(
                "That follows a reboot. If no home has been restored from a backup, run `stepwise devnet up --dir \
                 {dir} --vouch`"
            ),
        };
        ensure!(
            lost <= faults(self.nodes.len()),
            "{lost} validators cannot show that their homes are their latest. {remedy}"
        );
        Ok(())
    }

    pub(super) async fn start_witnesses(&mut self, program: &Path, lifetime: Lifetime) -> Result<()> {
        if self.witnesses.is_empty() {
            return Ok(());
        }
        let mut started = Processes::start(&mut self.witnesses, program, lifetime)?;
        started
            .await_each(&self.witnesses, Duration::ZERO, async |_, client| Ok(client.ready().await?))
            .await?;
        match lifetime {
            Lifetime::Detached => started.release(),
            Lifetime::Attached => self.attached_witnesses = Some(started),
        }
        self.save()
    }

    /// Erases what a stopped validator's machine holds in memory, as a reboot does.
    pub fn reboot(&self, index: usize) -> Result<()> {
        let identity = self.nodes[index].identity.context("a devnet's node has no keys")?;
        Ok(Memory::own()?.forget(&identity)?)
    }

    /// The processes of the running nodes.
    pub fn running(&self) -> Result<Vec<u32>> {
        running(&self.nodes)
    }

    /// Stops every running node, and says how many there were.
    pub fn stop(&self) -> Result<usize> {
        let validators = self.nodes.iter().chain(self.rival.as_ref().map(|(_, node)| node));
        Ok(stop(&Vec::from_iter(validators.cloned()))? + stop(&self.witnesses)?)
    }
}

/// A devnet's nodes ask for no token on loopback. Homes from before 0.8.0 lack the line that says so.
fn open_unless_set(home: &Path) -> Result<()> {
    // The node itself says what is wrong with its home.
    let Ok(mut home) = stepwise_home::Home::open(home) else { return Ok(()) };
    let is_set = std::fs::read_to_string(home.dir().join("config.toml"))?.contains("api_open");
    if !is_set && home.config().api.ip().is_loopback() {
        home.configure(stepwise_home::Config { api_open: true, ..home.config().clone() })?;
    }
    Ok(())
}
