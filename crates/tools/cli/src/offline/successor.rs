//! `genesis from-snapshot`.

use crate::{
    arguments::{NodeUrls, Trust, served_genesis},
    files::{read_code, read_genesis, write_json},
    histories::{self, Holder},
    output::{Exit, Output},
};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};
use stepwise_chain::{Disks, Epochs, Handover, Request, Response, Sealed, Snapshot};
use stepwise_client::Client;
use stepwise_consensus::{Cut, Ending, Loss, Testimony};
use stepwise_types::{Block, Genesis, Hash, Header, Height, Outcome};

/// The file in the new folder with the outcomes of the blocks that were run on the snapshot.
const KEPT_RESULTS: &str = "kept-results.json";

#[derive(clap::Args)]
#[command(
    after_help = "Name every old node that is left, with --node or --home. A later block on one of them \
                        holds final payments, and the snapshot is then refused."
)]
pub struct FromSnapshot {
    /// A snapshot of the old chain, from `snapshot save`
    snapshot: PathBuf,
    /// A new or empty folder
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// An old node that runs, in any condition
    #[arg(long = "node", value_name = "URL", value_delimiter = ',')]
    nodes: Vec<Client>,
    /// An old node's home. It is only read, and a validator's needs --accept-loss
    #[arg(long = "home", value_name = "DIR")]
    homes: Vec<PathBuf>,
    /// A repair for items that the open migration fails on. It becomes the new chain's code
    #[arg(long, value_name = "FILE")]
    code: Option<PathBuf>,
    /// Go on even if the old nodes cannot rule out a later final block. Its payments are then lost
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    options: stepwise_offline::SuccessorOptions,
    #[command(flatten)]
    trust: Trust,
}

/// What an old node knows of the end of the chain.
struct Witness {
    name: String,
    /// The highest block that it holds.
    held: Height,
    /// The highest height that it knows to be final.
    known: Height,
    sealed: Option<Sealed>,
    /// Where its recoveries may have given up blocks, if it can say.
    cuts: Option<Vec<Cut>>,
    /// The word of one that runs.
    testimony: Option<Testimony>,
    /// Why it may hold a final block above those heights.
    doubt: Option<String>,
}

/// Where the old chain ended.
struct End {
    /// The blocks after the snapshot that may be final.
    kept: Vec<Arc<Block>>,
    /// The highest height that is known to be final.
    known_height: Height,
    /// Why a later block than those may be final.
    doubts: Vec<String>,
    /// As in [`Ending::advice`].
    advice: Option<&'static str>,
}

impl FromSnapshot {
    pub fn run(self, output: Output) -> Result<()> {
        let mut snapshot = Snapshot::open(&self.snapshot, Default::default())?;
        let (chain_id, header) = (*snapshot.state().chain_id(), snapshot.state().header().clone());
        let expected = self.trust.expected()?.0.unwrap_or(chain_id);
        ensure!(expected == chain_id, "the snapshot is of chain {chain_id}, not {expected}");
        let repair = self.code.as_deref().map(read_code).transpose()?;

        let runtime = tokio::runtime::Handle::current();
        let running = self.nodes.iter().map(|client| runtime.block_on(Witness::running(client, chain_id)));
        let stopped = self.homes.iter().map(|home| Witness::stopped(home, chain_id));
        let witnesses = running.chain(stopped).collect::<Result<Vec<_>>>()?;
        let cuts = cuts_of(snapshot.genesis(), snapshot.handovers())?;
        let rivals = runtime.block_on(self.compare_histories(&header, &witnesses))?;
        let End { kept, known_height, mut doubts, advice } =
            End::after(&header, &cuts, &witnesses).map_err(|error| Exit::CheckFailed(error.to_string()))?;
        doubts.extend(rivals);
        let mut results = Vec::new();
        for block in &kept {
            results.extend(snapshot.run(block)?.into_iter().map(|receipt| {
                let (status, error) = match receipt.outcome {
                    Outcome::Succeeded => ("succeeded", None),
                    Outcome::Failed(error) => ("failed", Some(error)),
                };
                json!({ "id": receipt.id, "height": block.header.height, "status": status, "error": error })
            }));
        }
        // Nobody should accept a loss, only to be refused for something else.
        if !doubts.is_empty() && !self.accept_loss {
            self.options.check(snapshot.state())?;
        }
        if !doubts.is_empty() {
            let loss = Loss { end: header.height, kept: kept.len() as u64, known_height };
            let risk = format!("{}. So {loss}", doubts.join(". Also, "));
            let advice = advice.unwrap_or("If that cannot be cleared up, give --accept-loss");
            let reason = format!("{risk}. {advice}");
            ensure!(self.accept_loss, Exit::CheckFailed(reason));
            eprintln!("Payments may be lost, since {risk}.");
        }
        let successor =
            stepwise_offline::from_snapshot(&snapshot, repair.as_deref(), &self.options, &self.out)?;
        if !kept.is_empty() {
            let path = self.out.join(KEPT_RESULTS);
            write_json(&path, &results)?;
            eprintln!(
                "{} later blocks may have been final, so they were run on the snapshot. No old node shows their \
                 outcomes: give the members {}.",
                kept.len(),
                path.display()
            );
        }
        output.print(&successor, &successor)
    }

    async fn compare_histories(&self, end: &Header, witnesses: &[Witness]) -> Result<Vec<String>> {
        let folders = [&self.snapshot].into_iter().chain(&self.homes);
        let mut holders = Vec::from_iter(folders.map(|folder| Holder::stored(folder)));
        for (client, word) in self.nodes.iter().zip(witnesses.iter().flat_map(|it| &it.testimony)) {
            holders.push(Holder::running(client, &word.last).await?);
        }
        histories::compare(end, &holders).await
    }
}

impl End {
    /// It fails if a better snapshot can be had, or may be once the nodes have settled.
    fn after(header: &Header, cuts: &[Cut], witnesses: &[Witness]) -> Result<Self> {
        let height = header.height;
        for Witness { name, known, cuts: own, .. } in witnesses {
            let shared = height.min(*known);
            ensure!(
                own.as_ref().is_none_or(|own| Cut::last_below(own, shared) == Cut::last_below(cuts, shared)),
                "{name} and the snapshot are on different branches, and a recovery gave up one of those. Save a \
                 snapshot from a node of the branch that went on, and name only its nodes"
            );
        }
        if let Some(Witness { name, held, .. }) = witnesses.iter().max_by_key(|it| it.held) {
            ensure!(
                *held <= height,
                "the snapshot is at height {height}, and {name} holds block {held}. A chain founded on it would \
                 revert payments: save a snapshot from that node"
            );
        }
        let mut doubts = Vec::new();
        for Witness { name, sealed, testimony, doubt, .. } in witnesses {
            let had_rival =
                sealed.as_ref().is_some_and(|it| it.header.height == height && it.header != *header);
            ensure!(!had_rival, "{name} has held another block {height} than the snapshot");
            ensure!(
                testimony.as_ref().is_none_or(|it| it.is_stopped),
                "{name} does not find that the chain has stopped, so it may yet get a later block. Ask again"
            );
            doubts.extend(doubt.iter().map(|doubt| format!("{name} may hold a later final block: {doubt}")));
        }
        let testimonies = Vec::from_iter(witnesses.iter().filter_map(|it| it.testimony.clone()));
        let ending = (!testimonies.is_empty()).then(|| Ending::of(&testimonies)).transpose()?;
        let later = ending.iter().flat_map(|ending| ending.blocks.iter().cloned());
        let kept = Vec::from_iter(later.skip_while(|block| block.header.parent != header.hash()));
        let known_height = witnesses.iter().map(|it| it.known).fold(height, Height::max);
        if known_height > height + kept.len() as u64 {
            doubts
                .push(format!("block {known_height} is final, and a chain without it would revert payments"));
        }
        let advice = ending.as_ref().and_then(Ending::advice);
        match ending.filter(|ending| ending.highest.last == *header) {
            Some(ending) => doubts.extend(ending.doubts),
            None => {
                doubts.push(format!("no running node was named that shows block {height} to be the last"))
            }
        }
        Ok(Self { kept, known_height, doubts, advice })
    }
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

impl Witness {
    async fn running(client: &Client, chain_id: Hash) -> Result<Self> {
        let ask = async {
            let nodes = NodeUrls { clients: vec![client.clone()] }.for_reading(None)?;
            served_genesis(&nodes, Some(chain_id)).await?;
            let testimony = client.testimony().await?;
            let sealed = match client.sync(&Request::Tip).await? {
                Response::Tip(sealed) => sealed.map(|sealed| *sealed),
                _ => None,
            };
            let witness = Self::new(client.url().to_owned(), testimony.last.height, sealed, None);
            let known = witness.known.max(testimony.known_height);
            let cuts = testimony.term.map(|_| testimony.cuts.clone());
            anyhow::Ok(Self { known, cuts, testimony: Some(testimony), ..witness })
        };
        ask.await.with_context(|| {
            format!("cannot tell how far {} got; ask again, or name its --home instead", client.url())
        })
    }

    fn stopped(home: &Path, chain_id: Hash) -> Result<Self> {
        let genesis = read_genesis(&home.join("genesis.json"))?;
        let theirs = genesis.chain_id();
        ensure!(theirs == chain_id, "{} is of chain {theirs}, not {chain_id}", home.display());
        let disks = Disks::existing(home);
        let (height, sealed) = (disks.last_height(), disks.reached()?);
        ensure!(
            height.is_some() || sealed.is_some(),
            "{} holds no block that can be read, so it cannot show where the chain ended. Leave it out if it is empty",
            home.display()
        );
        let doubt = "only a running node can read its consensus folder. Start it, and name it with --node";
        let doubt = has_consensus_data(home)?.then(|| doubt.to_owned());
        // A home may be named for the very reason that it is too damaged to start.
        let cuts = disks.handovers().ok().and_then(|handovers| cuts_of(&genesis, &handovers).ok());
        Ok(Self { cuts, ..Self::new(home.display().to_string(), height.unwrap_or(0), sealed, doubt) })
    }

    fn new(name: String, held: Height, sealed: Option<Sealed>, doubt: Option<String>) -> Self {
        let known = held.max(sealed.as_ref().map_or(0, |sealed| sealed.header.height));
        Self { name, held, known, sealed, cuts: None, testimony: None, doubt }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_consensus::RecoveryFile;

    #[test]
    fn a_block_that_a_survivor_voted_for_is_kept_and_only_enough_intact_records_rule_out_more() {
        let file = include_str!("../../../../node/consensus/tests/network/recovery.json");
        let RecoveryFile { signed, blocks, .. } = serde_json::from_str(file).unwrap();
        let last = signed.recovery.last;
        let survivor = |index: u8, is_intact: bool, is_stopped: bool| {
            let key = Hash([index; 32]);
            let mut word: Testimony = serde_json::from_value(json!({
                "chain_id": Hash::default(), "identity": key, "run": key, "epoch": 0, "recoveries": 0, "validators": 4,
                "operators": [], "last": last, "is_stopped": is_stopped, "known_height": last.height,
                "may_know_more": false, "is_intact": is_intact, "view": 0, "blocks": "00000000",
            }))
            .unwrap();
            if index == 0 {
                let header = Header { parent: last.hash(), ..blocks[0].header.clone() };
                (word.view, word.held_view) = (9, 9);
                word.blocks = vec![Arc::new(Block { header, body: Default::default() })];
            }
            Witness { testimony: Some(word), ..Witness::new(index.to_string(), last.height, None, None) }
        };
        let end = |second| End::after(&last, &[], &[survivor(0, true, true), second]);
        let sure = end(survivor(1, true, true)).unwrap();
        assert_eq!((sure.kept.len(), sure.doubts), (1, Vec::new()));
        for second in [survivor(1, false, true), survivor(0, true, true)] {
            assert!(end(second).unwrap().doubts[0].starts_with("1 vote records are intact"));
        }
        assert!(end(survivor(1, true, false)).is_err());
    }

    #[test]
    fn a_snapshot_of_another_branch_than_a_named_nodes_is_refused() {
        let file = include_str!("../../../../node/consensus/tests/network/recovery.json");
        let header = serde_json::from_str::<RecoveryFile>(file).unwrap().signed.recovery.last;
        let [cut, rival] = [1, 2].map(|name| Cut { end: 3, recovery: Hash([name; 32]) });
        let agree = |snapshot: &[Cut], held, node: &[Cut]| {
            let witness =
                Witness { cuts: Some(node.to_vec()), ..Witness::new(String::new(), held, None, None) };
            End::after(&header, snapshot, &[witness]).is_ok()
        };
        assert!(agree(&[cut], 5, &[cut]) && agree(&[cut], 3, &[]));
        assert!(!agree(&[], 5, &[cut]) && !agree(&[rival], 5, &[cut]) && !agree(&[cut], 5, &[]));

        let restored =
            Witness { cuts: Some(vec![cut]), known: 5, ..Witness::new(String::new(), 2, None, None) };
        assert!(End::after(&header, &[], &[restored]).is_err());
    }
}
