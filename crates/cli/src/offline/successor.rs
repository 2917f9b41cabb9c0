//! `genesis from-snapshot`.

use crate::{
    arguments::{NodeUrls, Trust, served_genesis},
    files::{read_code, read_genesis},
    output::{Exit, Output},
};
use anyhow::{Context, Result, ensure};
use std::path::{Path, PathBuf};
use stepwise_chain::{Disks, Request, Response, Sealed, Snapshot};
use stepwise_client::Client;
use stepwise_types::{Hash, Height};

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
    /// Go on even if a validator's consensus folder may hold a later final block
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
    /// The highest height that it knows to be final.
    height: Height,
    sealed: Option<Sealed>,
    /// Why it may hold a final block above that height.
    doubt: Option<String>,
}

impl FromSnapshot {
    pub fn run(self, output: Output) -> Result<()> {
        let snapshot = Snapshot::open(&self.snapshot, Default::default())?;
        let (chain_id, header) = (*snapshot.state().chain_id(), snapshot.state().header());
        let expected = self.trust.expected()?.0.unwrap_or(chain_id);
        ensure!(expected == chain_id, "the snapshot is of chain {chain_id}, not {expected}");
        let repair = self.code.as_deref().map(read_code).transpose()?;

        let runtime = tokio::runtime::Handle::current();
        let running = self.nodes.iter().map(|client| runtime.block_on(Witness::running(client, chain_id)));
        let stopped = self.homes.iter().map(|home| Witness::stopped(home, chain_id));
        let witnesses = running.chain(stopped).collect::<Result<Vec<_>>>()?;
        if let Some(Witness { name, height, .. }) =
            witnesses.iter().filter(|it| it.height > header.height).max_by_key(|it| it.height)
        {
            let reason = format!(
                "the snapshot is at height {}, and {name} knows block {height} to be final. A chain founded \
                 on it would revert payments: save a snapshot from a node that holds that block",
                header.height
            );
            return Err(Exit::CheckFailed(reason).into());
        }
        for Witness { name, sealed, .. } in &witnesses {
            let is_rival = |it: &Sealed| it.header.height == header.height && it.header != *header;
            let reason = format!("{name} holds another block {} than the snapshot", header.height);
            ensure!(!sealed.as_ref().is_some_and(is_rival), Exit::CheckFailed(reason));
        }
        for Witness { name, doubt, .. } in &witnesses {
            let Some(doubt) = doubt else { continue };
            let risk = format!("{name} may hold a final block after {}: {doubt}", header.height);
            let reason = format!("{risk}. If that cannot be cleared up, give --accept-loss");
            ensure!(self.accept_loss, Exit::CheckFailed(reason));
            eprintln!("Payments may be lost, since {risk}.");
        }
        if witnesses.is_empty() {
            eprintln!("No old node was named, so nothing shows that block {} was the last.", header.height);
        }
        let successor =
            stepwise_offline::from_snapshot(&snapshot, repair.as_deref(), &self.options, &self.out)?;
        output.print(&successor, &successor)
    }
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
            let (known, doubt) = match client.testimony().await {
                Ok(word) => {
                    let doubt = "it has halted before reading its consensus folder, or has yet to get a block that is \
                                 certified there. Ask again, with the other old nodes running";
                    (word.known_height, word.may_know_more.then(|| doubt.to_owned()))
                }
                Err(error) => {
                    (0, Some(format!("it does not say what its consensus folder holds ({error}). Ask again")))
                }
            };
            let status = client.node().await?;
            let sealed = match client.sync(&Request::Tip).await? {
                Response::Tip(sealed) => sealed.map(|sealed| *sealed),
                _ => None,
            };
            let height = known.max(status.applied_height + status.lag_blocks);
            anyhow::Ok(Self::new(client.url().to_owned(), height, sealed, doubt))
        };
        ask.await
            .with_context(|| format!("cannot tell how far {} got; name its --home instead", client.url()))
    }

    fn stopped(home: &Path, chain_id: Hash) -> Result<Self> {
        let theirs = read_genesis(&home.join("genesis.json"))?.chain_id();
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
        Ok(Self::new(home.display().to_string(), height.unwrap_or(0), sealed, doubt))
    }

    fn new(name: String, height: Height, sealed: Option<Sealed>, doubt: Option<String>) -> Self {
        let height = height.max(sealed.as_ref().map_or(0, |sealed| sealed.header.height));
        Self { name, height, sealed, doubt }
    }
}
