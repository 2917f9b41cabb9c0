//! Compares a stopped node's state, or a snapshot's, with that of running nodes.

use crate::{Exit, files::read_genesis, snapshot::persevere};
use serde::Serialize;
use std::{fmt, path::Path, sync::Arc};
use stepwise_chain::{Difference, Differences, Disks, Peers, Source};
use stepwise_client::{Nodes, served_genesis};
use stepwise_engine::item::ENTRY_PREFIX_BYTES;
use stepwise_host::Host;
use stepwise_node::{Halt, recorded_differences, recorded_halt};
use stepwise_offline::Meter;
use stepwise_state::{Fault, OsDisk, Range};
use stepwise_types::Height;

/// How two states differ.
#[derive(Serialize)]
pub struct Report {
    local_height: Height,
    node_height: Height,
    /// Whether this is the list that the node made when it halted, from its own result of the block.
    recorded_at_halt: bool,
    /// Why the node could not reproduce a block, with each field of the header that differs.
    disagreement: Option<String>,
    /// What is wrong with the folder's own pages. The comparison reads none whose stored hash is the node's.
    damage: Option<String>,
    complete: bool,
    differences: Vec<Line>,
}

/// One differing key. Keys and values are hex.
#[derive(Serialize)]
struct Line {
    kind: &'static str,
    account: Option<String>,
    /// An entry's sub-key, and otherwise the whole key.
    key: String,
    local: Option<String>,
    node: Option<String>,
}

/// Lists up to `limit` keys in which the state in `folder` differs from that of `nodes`, which are also the `sources`.
pub async fn diff(
    folder: &Path,
    nodes: &Nodes,
    sources: Vec<Arc<dyn Source>>,
    limit: usize,
) -> anyhow::Result<Report> {
    let disagreement = match recorded_halt(&OsDisk::new(folder)) {
        Some(Halt::Disagreement { reason, .. }) => Some(reason),
        _ => None,
    };
    let (tree, header) = Disks::peek(folder)?;
    let recorded = recorded_differences(&OsDisk::new(folder))?;
    if let Some(mut found) = recorded.filter(|found| found.height == header.height + 1) {
        found.is_complete &= found.listed.len() <= limit;
        found.listed.truncate(limit);
        return Ok(Report { recorded_at_halt: true, disagreement, ..Report::of(found.height, found) });
    }
    let genesis = read_genesis(&folder.join("genesis.json"))?;
    // A genesis folder that no network has adopted can be compared with any chain.
    let chain_id = (!genesis.validators.is_empty()).then(|| genesis.chain_id());
    let genesis = served_genesis(nodes, chain_id).await?;
    let peers = Peers::new(Host::current(), &genesis, sources)?;
    let attempt = async || peers.differences(&tree, header.height, limit).await;
    let report = Report { disagreement, ..Report::of(header.height, persevere(attempt).await?) };
    let meter = Meter::of_bytes("checking", Range::ALL.iter().map(|range| tree.totals(*range).bytes).sum());
    match tree.check(&|bytes| meter.add(bytes)) {
        Err(damage @ Fault::Damaged(_)) => Ok(Report { damage: Some(damage.to_string()), ..report }),
        checked => Ok(checked.map(|()| report)?),
    }
}

impl Report {
    /// Fails unless the states are whole and equal, and so are their headers.
    pub fn verdict(&self) -> Result<(), Exit> {
        let fault = match &self.damage {
            Some(damage) => damage,
            None if !self.complete || !self.differences.is_empty() => "the states differ",
            None if self.recorded_at_halt => "the states are equal, but the headers differ",
            None => return Ok(()),
        };
        Err(Exit::CheckFailed(fault.to_owned()))
    }

    fn of(local_height: Height, found: Differences) -> Self {
        Self {
            local_height,
            node_height: found.height,
            recorded_at_halt: false,
            disagreement: None,
            damage: None,
            complete: found.is_complete,
            differences: found.listed.into_iter().map(Line::of).collect(),
        }
    }
}

impl Line {
    fn of(difference: Difference) -> Self {
        let (kind, skipped) = match difference.range {
            Range::Headers => ("header", 0),
            Range::Entries => ("entry", ENTRY_PREFIX_BYTES),
            Range::System => ("system", 0),
            Range::Cells => ("cell", 0),
        };
        Self {
            kind,
            account: difference.account,
            key: hex::encode(difference.key.get(skipped..).unwrap_or_default()),
            local: difference.ours.map(hex::encode),
            node: difference.theirs.map(hex::encode),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(reason) = &self.disagreement {
            writeln!(f, "The node halted: {reason}.")?;
        }
        if let Some(damage) = &self.damage {
            writeln!(f, "This folder's pages do not all match their hashes: {damage}.")?;
        }
        for line in &self.differences {
            let how = match (&line.local, &line.node) {
                (Some(_), Some(_)) => "differs",
                (Some(_), None) => "only here",
                (None, _) => "only there",
            };
            match &line.account {
                Some(account) if line.kind == "header" => writeln!(f, "{how:<10}  account {account:?}")?,
                Some(account) => writeln!(f, "{how:<10}  account {account:?}, entry {}", line.key)?,
                None => writeln!(f, "{how:<10}  {} key {}", line.kind, line.key)?,
            }
        }
        let (count, Self { local_height, node_height, .. }) = (self.differences.len(), self);
        let more = if self.complete { "" } else { "More than " };
        write!(
            f,
            "{more}{count} keys differ between height {local_height} here and height {node_height} there."
        )?;
        if self.recorded_at_halt {
            write!(f, "\nThe node recorded this when it halted, from its own result of that block.")?;
        } else if local_height != node_height {
            write!(
                f,
                "\nThe node has no state at height {local_height}, so this includes the blocks between."
            )?;
        }
        Ok(())
    }
}
