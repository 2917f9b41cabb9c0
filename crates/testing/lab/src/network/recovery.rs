//! Recovers a devnet that has lost more than f disks, as its operators would.

use super::{Devnet, Lifetime, Processes, Validator, ports};
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};
use stepwise_admin::marks::{self, LastWitness};
use stepwise_client::{Client, Nodes};
use stepwise_home::{Home, running_pid};
use stepwise_trust::{Ending, RecoveryFile};
use stepwise_types::api::Condition;

/// How long a node that already runs may take to answer.
const ANSWER_PATIENCE: Duration = Duration::from_secs(10);

/// A node that seemed settled may yet commit a block from its consensus storage, which outdates a draft.
const DRAFTS: u32 = 5;

impl Devnet {
    pub(super) fn key_backups(&self) -> PathBuf {
        self.dir.join("key-backups")
    }

    /// A home with no data, from which a lost one can be made again.
    pub(super) fn key_backup(&self, node: &Validator) -> PathBuf {
        self.key_backups().join(node.home.file_name().unwrap_or_default())
    }

    pub(super) fn back_up_keys(&self) -> Result<()> {
        for node in self.nodes.iter().filter(|node| !self.key_backup(node).exists()) {
            copy_settings(&node.home, &self.key_backup(node))?;
        }
        Ok(())
    }

    /// Makes lost homes again, starts every node, and has the operators sign where the chain ended. It returns once
    /// blocks are final again, with no recovery if the chain needed none. They sign that payments may be lost only
    /// if they `accept_loss`.
    pub async fn recover(&mut self, program: &Path, accept_loss: bool) -> Result<Option<RecoveryFile>> {
        let (kept, lost): (Vec<_>, Vec<_>) =
            self.nodes.iter().partition(|node| node.home.join("config.toml").exists());
        for node in &lost {
            ensure!(
                self.key_backup(node).exists(),
                "the keys of {} are gone: its home is lost, and {} has no copy, as on a devnet that only 0.4.0 has \
                 started. Put back a copy of the home, or found a new chain as docs/operate/disaster-recovery.md describes",
                node.home.display(),
                self.key_backups().display()
            );
        }
        ensure!(
            !kept.is_empty(),
            "every home is lost, so no node has a block to go on from. Put back a copy of a home, or found a new \
             chain on a snapshot as docs/operate/disaster-recovery.md describes"
        );
        try_join_all(kept.into_iter().map(check_awake)).await?;
        for node in lost {
            eprintln!("Making {} again from the backup of its keys", node.home.display());
            // An emptied home may have been given a log since.
            let _ = fs::remove_file(node.log());
            copy_settings(&self.key_backup(node), &node.home)?;
        }
        // A reboot may have erased every steady clock.
        for home in self.nodes.iter().filter_map(|node| stepwise_home::Home::open(&node.home).ok()) {
            stepwise_witness::ClockFiles::of(&home)?.accept(std::time::SystemTime::now())?;
        }
        ports::renew(&self.dir)?;
        self.start_witnesses(program, Lifetime::Detached).await?;
        let mut started = Processes::start(&mut self.nodes, program, Lifetime::Detached)?;
        self.save()?;
        let (clients, patience) = (self.clients()?, self.params.block_time() * 20);
        let draft = async || {
            let testimonies = try_join_all(clients.iter().map(Client::testimony)).await?;
            let ending = Ending::of(&testimonies)?;
            ensure!(testimonies.iter().all(|it| it.holds(ending.last)), "a node lacks the last block");
            ensure!(ending.advice().is_none(), "consensus is failing, and vote records do not count yet");
            anyhow::Ok(ending.draft()?)
        };
        let heights = futures::future::join_all(clients.iter().map(Client::node)).await;
        let height = heights.iter().flatten().map(|node| node.applied_height).max();
        let has_settled = async |_, client: &Client| {
            let node = client.node().await?;
            let moves = node.voting && height.is_none_or(|height| node.applied_height > height);
            ensure!(
                moves || node.condition == Condition::Stale,
                node.reason.unwrap_or("it has no new block".into())
            );
            if moves { Ok(()) } else { draft().await.map(drop) }
        };
        let mut recovery = None;
        for attempt in 1..=DRAFTS {
            started.await_each(&self.nodes, patience, &has_settled).await?;
            if clients[0].node().await?.condition == Condition::Serving {
                break;
            }
            let drafted = draft().await;
            if let Some(loss) = drafted.iter().find_map(RecoveryFile::loss) {
                ensure!(
                    !loss.is_certain(),
                    "no node holds the last final blocks: {loss}. Only `recover draft --accept-loss` gives them up"
                );
                ensure!(accept_loss, "{loss}. Put back more homes, or give --accept-loss");
            }
            let sign_and_send = async {
                let mut file = drafted?;
                for node in &self.nodes {
                    marks::release(&Home::open(&node.home)?, &LastWitness::GONE).await?;
                }
                self.operator_keys()?.iter().for_each(|key| file.approve(key));
                let file = &*recovery.insert(file);
                anyhow::Ok(try_join_all(clients.iter().map(|client| client.recover(file))).await?)
            };
            match sign_and_send.await {
                Ok(_) => break,
                Err(error) if attempt == DRAFTS => return Err(error),
                Err(_) => {}
            }
        }
        let end = recovery.as_ref().map_or(0, |it| it.signed.recovery.end());
        let is_final_again = async |_, client: &Client| {
            client.ready().await?;
            ensure!(client.status().await?.height > end, "it has no new block");
            Ok(())
        };
        started.await_each(&self.nodes, patience, is_final_again).await?;
        started.release();
        Ok(recovery)
    }
}

/// Fails if the node runs and does not answer. A recovery cannot leave it out, since it may hold the last final block.
async fn check_awake(node: &Validator) -> Result<()> {
    let Some(pid) = running_pid(&node.home)? else { return Ok(()) };
    let nodes = Nodes::new(vec![Client::new(&node.api)?], ANSWER_PATIENCE)?;
    nodes.retry(|client| async move { client.node().await }).await.map(drop).with_context(|| {
        format!(
            "{} runs but does not answer, and it may hold the last final block. Wake it with `kill -CONT {pid}`, \
             or end it, and recover again",
            node.home.display()
        )
    })
}

fn copy_settings(from: &Path, to: &Path) -> Result<Home> {
    let home = Home::open(from)?;
    let copy = Home::create(to, home.config(), home.genesis(), home.keys())?;
    copy.add_names(&home.names()?)?;
    Ok(copy)
}
