//! Asks what is left of a chain whether a new one may be founded on a snapshot of it.

use super::{
    holders::{self, Holder},
    kept::KeptResults,
    refused,
};
use crate::Exit;
use anyhow::{Context, Result, bail, ensure};
use std::{
    path::{Path, PathBuf},
    time::Duration,
};
use stepwise_chain::{Disks, Snapshot};
use stepwise_client::{
    Client, Nodes,
    files::{MAX_FILE_BYTES, read_text},
};
use stepwise_offline::{Staging, SuccessorOptions};
use stepwise_trust::{Cut, Epochs, Handover, Succession, Verdict};
use stepwise_types::{Genesis, Hash};

/// How long a node may take to answer at all.
const PATIENCE: Duration = Duration::from_secs(15);

/// The old nodes that are left.
pub struct OldNodes<'a> {
    /// Those that run.
    pub running: &'a [Client],
    /// The homes of the others.
    pub homes: &'a [PathBuf],
}

/// What was added to a snapshot, and what may be missing.
pub struct Completed {
    /// How many later blocks may have been final, and were run on it.
    pub kept: usize,
    /// The outcomes of their calls.
    pub results: KeptResults,
    /// Whether final payments are lost.
    pub verdict: Verdict,
    /// Why they may be, if the loss had to be accepted.
    pub risk: Option<String>,
    /// It must be kept for as long as the snapshot is read.
    pub staging: Option<Staging>,
}

impl OldNodes<'_> {
    /// Runs on `snapshot` the later blocks that may be final. Unless it may `accept_loss`, it fails if there may be more.
    pub async fn complete(
        &self,
        snapshot: &mut Snapshot,
        (dir, out): (&Path, &Path),
        options: &SuccessorOptions,
        accept_loss: bool,
    ) -> Result<Completed> {
        let succession = self.succession(snapshot, dir).await?;
        let sweeps = succession.kept.iter().any(|block| block.header.sweep_steps > 0);
        let staging = sweeps.then(|| Staging::beside(out, snapshot, &succession.kept)).transpose()?;
        let mut results = KeptResults::default();
        succession.kept.iter().try_for_each(|block| results.run(snapshot, block))?;
        let verdict = succession.verdict();
        let risk = match verdict {
            Verdict::NoLoss => None,
            Verdict::Unproven(_) => Some(format!("the old chain's end is {verdict}")),
            Verdict::Loss(_) => Some(format!("{}. So {verdict}", succession.doubts.join(". Also, "))),
        };
        if let Some(risk) = risk.as_ref().filter(|_| !accept_loss) {
            // Nobody should accept a loss, only to be refused for something else.
            options.check(snapshot.state())?;
            let advice = succession.advice.unwrap_or("If that cannot be cleared up, give --accept-loss");
            bail!(Exit::CheckFailed(format!("{risk}. {advice}")));
        }
        Ok(Completed { kept: succession.kept.len(), results, verdict, risk, staging })
    }

    async fn succession(&self, snapshot: &Snapshot, dir: &Path) -> Result<Succession> {
        let (chain_id, header) = (*snapshot.state().chain_id(), snapshot.state().header());
        let mut holders = vec![Holder::stored(dir)];
        for client in self.running {
            let ask = async {
                // It may have just been started.
                Nodes::new(vec![client.clone()], PATIENCE)?
                    .retry(|it| async move { it.node().await })
                    .await?;
                Holder::running(client, &super::testimony(client, chain_id).await?).await
            };
            holders.push(ask.await.with_context(|| {
                format!("cannot tell how far {} got; ask again, or name its --home instead", client.url())
            })?);
        }
        for home in self.homes {
            holders.push(stopped(home, chain_id)?);
        }
        let rivals = holders::doubts(header, &holders).await?;
        let cuts = cuts_of(snapshot.genesis(), snapshot.handovers())?;
        let survivors = Vec::from_iter(holders.into_iter().map(|holder| holder.survivor));
        let mut succession = Succession::after(header, &cuts, &survivors).map_err(refused)?;
        succession.doubts.extend(rivals);
        Ok(succession)
    }
}

fn stopped(home: &Path, chain_id: Hash) -> Result<Holder> {
    let path = home.join("genesis.json");
    let genesis: Genesis = serde_json::from_str(&read_text(&path, MAX_FILE_BYTES)?)
        .with_context(|| format!("{} is not a genesis document", path.display()))?;
    let theirs = genesis.chain_id();
    ensure!(theirs == chain_id, "{} is of chain {theirs}, not {chain_id}", home.display());
    let disks = Disks::existing(home);
    let (held, reached) = (disks.last_height(), disks.reached()?);
    ensure!(
        held.is_some() || reached.is_some(),
        "{} holds no block that can be read, so it cannot show where the chain ended. Leave it out if it is empty",
        home.display()
    );
    let mut holder = Holder::stored(home);
    let survivor = &mut holder.survivor;
    (survivor.held, survivor.reached) = (held.unwrap_or(0), reached.map(|sealed| sealed.header));
    survivor.has_unread_votes = has_consensus_data(home)?;
    // A home may be named for the very reason that it is too damaged to start.
    survivor.cuts = disks.handovers().ok().and_then(|handovers| cuts_of(&genesis, &handovers).ok());
    survivor.has_unread_handovers = survivor.cuts.is_none();
    Ok(holder)
}

fn cuts_of(genesis: &Genesis, handovers: &[Handover]) -> Result<Vec<Cut>> {
    // A genesis folder has no validators yet.
    Ok(if handovers.is_empty() { Vec::new() } else { Epochs::new(genesis)?.extended(handovers)?.cuts() })
}

/// A follower has the folder too, but only a validator keeps folders of data in it.
fn has_consensus_data(home: &Path) -> Result<bool> {
    let folder = home.join(stepwise_home::CONSENSUS_FOLDER);
    if !folder.try_exists()? {
        return Ok(false);
    }
    let entries = folder.read_dir()?.collect::<Result<Vec<_>, _>>()?;
    Ok(entries.iter().any(|entry| entry.path().is_dir()))
}
