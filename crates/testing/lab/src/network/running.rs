//! Starts and stops a devnet's nodes.

use super::{Devnet, ports};
use anyhow::{Context, Result, ensure};
use futures::{FutureExt, future::join_all};
use std::{
    future::pending,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};
use stepwise_admin::{
    marks::{self, LastWitness},
    processes::{Lifetime, Processes, running, stop},
};
use stepwise_client::Client;
use stepwise_home::{Home, running_pid};
use stepwise_types::faults;
use stepwise_witness::{ClockFiles, Memory, Wards};

impl Devnet {
    /// Runs `program node` for each validator that is not running, and returns when all are ready.
    pub async fn start(&mut self, program: &Path, lifetime: Lifetime) -> Result<Processes> {
        self.back_up_keys()?;
        ports::renew(&self.dir)?;
        self.start_witnesses(program, lifetime).await?;
        let joins_others = !self.running()?.is_empty();
        let mut started = Processes::start(&mut self.nodes, program, lifetime)?;
        self.save()?;
        let mut found = started.found_running(&self.nodes);
        if self.rival.is_some() {
            started.release();
            self.settle_seat(program).await?;
        }
        let ready = loop {
            // A node that has just been killed seems to run until its process is gone.
            let has_ended = |home: &PathBuf| matches!(running_pid(home), Ok(None));
            let is_ready = async |_, client: &Client| {
                if !found.iter().any(has_ended) {
                    client.ready().await?;
                    ensure!(
                        client.status().await?.chain_id == self.chain_id,
                        "another chain's node has its port"
                    );
                }
                Ok(())
            };
            let ready = started.await_each(&self.nodes, self.params.block_time() * 5, is_ready).await;
            if ready.is_err() || found.extract_if(.., |home| has_ended(home)).count() == 0 {
                break ready;
            }
            started.add(&mut self.nodes, program, lifetime)?;
            self.save()?;
        };
        // A running network needs the new ones, whichever node has failed.
        if lifetime == Lifetime::Detached && (ready.is_ok() || joins_others) {
            started.release();
        }
        ready.map(|()| started)
    }

    /// Starts the devnet for good. With `vouch`, it says for each home that has lost its mark that it is the latest.
    pub async fn bring_up(&mut self, program: &Path, vouch: bool) -> Result<()> {
        let unmarked = self.homes_to_vouch_for(program, vouch).await?;
        // One machine has one clock, so its user has nothing to compare.
        unmarked.iter().try_for_each(|home| ClockFiles::of(home)?.accept(SystemTime::now()))?;
        let words = join_all(unmarked.iter().map(vouch_until_marked)).then(|_| pending());
        tokio::select! {
            biased;
            started = self.start(program, Lifetime::Detached) => started.map(drop),
            never = words => never,
        }
    }

    /// Brings up the witnesses, and fails if so many marks are lost that the validators would wait for a person.
    async fn homes_to_vouch_for(&mut self, program: &Path, vouch: bool) -> Result<Vec<Home>> {
        self.start_witnesses(program, Lifetime::Detached).await?;
        let (mut lost, mut unmarked) = (0, Vec::new());
        for node in &self.nodes {
            // A home that does not open is reported by its node.
            let Ok(home) = Home::open(&node.home) else { continue };
            if marks::has_mark(&home).await? {
                continue;
            }
            let is_stopped = running_pid(&node.home)?.is_none();
            if !vouch {
                // One that runs may be of 0.6.0, which has no marks.
                lost += usize::from(is_stopped);
            } else if is_stopped && let Err(error) = marks::check_record(&home).await {
                eprintln!("Cannot vouch for {}: {error:#}", node.home.display());
                lost += 1;
            } else {
                unmarked.push(home);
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
        Ok(unmarked)
    }

    pub(super) async fn start_witnesses(&mut self, program: &Path, lifetime: Lifetime) -> Result<()> {
        if self.witnesses.is_empty() {
            return Ok(());
        }
        for (witness, node) in self.witnesses.iter().zip(&self.nodes) {
            node.identity.map_or(Ok(()), |identity| Wards::of(&witness.home).admit(identity))?;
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

/// A node takes no word before it runs, or while it lacks a block that it has been shown.
async fn vouch_until_marked(home: &Home) {
    let mut said = String::new();
    while !marks::has_mark(home).await.unwrap_or(false) {
        if matches!(running_pid(home.dir()), Ok(Some(_)))
            && let Err(error) = marks::vouch(home, &LastWitness::GONE).await
            && std::mem::replace(&mut said, format!("{error:#}")) != said
        {
            eprintln!("Cannot vouch for {} yet: {said}", home.dir().display());
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
