//! Starts a snapshot or a new home on the right history, and restores a snapshot into a home.

use anyhow::{Context, Result, anyhow, bail, ensure};
use std::time::Duration;
use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};
use stepwise_chain::{Data, Disks, Error, HistoryArchive, Peers, Snapshot, Source, Storage};
use stepwise_client::{Client, Nodes, served_genesis};
use stepwise_engine::Runtimes;
use stepwise_home::Home;
use stepwise_host::Host;
use stepwise_offline::Meter;
use stepwise_state::{Disk, OsDisk};
use stepwise_types::{Genesis, Hash, Height};

/// Saves the state that `clients` serve in `out`, or goes on with that. It fetches only what `base` lacks. Without a
/// `chain_id`, all that answer must agree on one.
pub async fn save(
    (nodes, clients): (&Nodes, &[Client]),
    (chain_id, checkpoint): (Option<Hash>, Option<Hash>),
    base: Option<&Path>,
    out: &Path,
) -> Result<Snapshot> {
    let genesis = served_genesis(nodes, chain_id).await?;
    let peers = agreeing_peers(&genesis, checkpoint, clients).await?;
    if chain_id.is_none() {
        peers.agree_on_chain().await.context("give --chain-id from your own records")?;
    }
    if let Some(base) = base {
        let (base, out) = (base.to_owned(), out.to_owned());
        let copy = move || {
            let base = Snapshot::open(base, Runtimes::default())?;
            base.check_restores(&genesis)?;
            let _meter = Meter::copying(base.store().disk_bytes(), vec![out.clone()]);
            base.lend_to(out)
        };
        tokio::task::spawn_blocking(copy).await??;
    }
    let meter = Meter::of_bytes("downloading", 0);
    let progress = |transfer| meter.follow(transfer);
    let attempt = async || peers.save(out, Runtimes::default(), &progress).await;
    Ok(persevere(attempt).await?)
}

/// The named nodes as peers that know every change of validators which any of them shows. It fails if they show
/// different histories, since nothing in the genesis document says which is the chain's, or one without the `checkpoint`.
pub async fn agreeing_peers(genesis: &Genesis, checkpoint: Option<Hash>, nodes: &[Client]) -> Result<Peers> {
    let sources = nodes.iter().map(|client| Arc::new(client.clone()) as Arc<dyn Source>);
    let peers = Peers::new(Host::current(), genesis, sources.collect())?;
    match peers.agree_on_terms().await {
        Err(Error::Refused(reason)) => bail!(crate::Exit::CheckFailed(reason)),
        agreed => agreed?,
    }
    let required = peers.epochs().require(genesis.chain_id(), checkpoint);
    required.map_err(|error| crate::Exit::CheckFailed(error.to_string()))?;
    Ok(peers)
}

/// Has a home made if these nodes are on one history, and gives it their handovers. No peer can then lead it onto the
/// history of a former quorum, or onto an abandoned branch.
pub async fn home_on_history_of(
    genesis: &Genesis,
    checkpoint: Option<Hash>,
    nodes: &[Client],
    create: impl FnOnce() -> Result<Home>,
) -> Result<Home> {
    let epochs = agreeing_peers(genesis, checkpoint, nodes).await?.epochs();
    let home = create()?;
    if epochs.handovers().next().is_some() {
        home.storage()?.disks.start_with(&epochs)?;
    }
    Ok(home)
}

/// Replaces the data of a locked home with a checked snapshot. Unless `discard_newer`, it gives up no final block.
/// It never removes one that the node's archive lacks.
pub fn restore(home: &Home, snapshot: &Snapshot, discard_newer: bool) -> Result<Data> {
    snapshot.check_restores(home.genesis())?;
    home.note_inherited_height()?;

    let storage = storage_as_last_run(home)?;
    let has_met_fork = stepwise_node::recorded_halt(&*storage.home).is_some_and(|halt| halt.is_fork());
    ensure!(
        discard_newer || !has_met_fork,
        "nothing was restored: the node has halted on two histories, and may hold the only copy of final \
             payments. Follow docs/operate/disaster-recovery.md (--discard-newer gives them up)"
    );
    let open =
        || Data::open(storage.disks.clone(), home.genesis(), Runtimes::default(), storage.options.clone());
    let keep_unarchived = |reason: &str| {
        let aside = set_aside(home, storage.disks.last_height().unwrap_or(0))?;
        eprintln!("The node's blocks cannot be archived ({reason}). So they stay in {}.", aside.display());
        anyhow::Ok(())
    };
    let archives = storage.options.history_archive.is_some();
    let opened = match open() {
        Err(Error::Damaged(_)) if discard_newer && archives => {
            Data::mend(&storage.disks).and_then(|()| open())
        }
        opened => opened,
    };
    let data = match opened {
        Err(Error::Damaged(reason)) if discard_newer => {
            if archives {
                keep_unarchived(&reason)?;
            }
            Data::reset(&storage.disks).and_then(|()| open())
        }
        opened => opened,
    }
    .map_err(unusable_data)?;
    let hint = "nothing was restored (--discard-newer lets a node give up final blocks)";
    let may_lack_blocks = !discard_newer && !data.is_continued_by(snapshot).context(hint)?;
    match data.archive_before_restoring(snapshot, has_met_fork) {
        Ok(()) if has_met_fork && archives => keep_unarchived("some may be of an abandoned branch")?,
        Err(Error::Damaged(reason)) if discard_newer => keep_unarchived(&reason)?,
        archived => archived.with_context(archive_first)?,
    }
    if may_lack_blocks {
        let held = data.history().last().unwrap_or(0);
        let aside = set_aside(home, held)?;
        eprintln!(
            "The snapshot is too far ahead to show that its chain has the node's block {held}. So the node's \
                 blocks stay in {}. Remove that unless the chain has forked.",
            aside.display()
        );
    }
    let meter = Meter::copying(snapshot.store().disk_bytes(), vec![home.dir().join("state")]);
    data.restore(snapshot, discard_newer)?;
    drop(meter);
    // Otherwise the next start would stay halted, or drop the state.
    stepwise_node::remove_record(&*home.storage()?.home)?;
    Ok(data)
}

/// Why a restore cannot keep a node's data.
pub(crate) fn unusable_data(error: Error) -> anyhow::Error {
    match error {
        Error::Damaged(reason) => {
            anyhow!("the node's data is damaged ({reason}): --discard-newer replaces it")
        }
        error => error.into(),
    }
}

/// The home's storage, with the archive that its node last ran with. A flag or a variable may have named that.
pub(crate) fn storage_as_last_run(home: &Home) -> Result<Storage> {
    let mut storage = home.storage()?;
    if let Some(location) = storage.disks.noted_archive().with_context(archive_first)? {
        let objects = stepwise_objects::open(&location, home.dir()).with_context(archive_first)?;
        storage.options.history_archive = Some(HistoryArchive::new(objects));
    }
    Ok(storage)
}

fn archive_first() -> String {
    format!(
        "nothing was restored, since the node's archive must get its blocks first (to give that archive up, remove \
         the setting and the home's file history/{})",
        Disks::ARCHIVE_NOTE
    )
}

/// Keeps the history's files, which reach up to `held`, where a restore does not remove them.
fn set_aside(home: &Home, held: Height) -> Result<PathBuf> {
    let history = home.dir().join("history");
    let aside = history.join(format!("until-{held}"));
    link_files(&history, &aside).with_context(|| format!("cannot make {}", aside.display()))?;
    Ok(aside)
}

/// Gives each file of a folder a second name in another, durably. It takes no room, and can be repeated.
fn link_files(from: &Path, to: &Path) -> io::Result<()> {
    let (source, target) = (OsDisk::new(from), OsDisk::create_folder(to)?);
    let linked = target.list()?;
    for name in source.list()?.iter().filter(|name| !linked.contains(name)) {
        fs::hard_link(from.join(name), to.join(name))?;
    }
    target.sync()?;
    source.sync()
}

/// How often a download is tried. Each attempt goes on from the one before.
const ATTEMPTS: u32 = 10;

/// Repeats `attempt` a few times while it may still work.
pub async fn persevere<T>(attempt: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    for _ in 1..ATTEMPTS {
        match attempt().await {
            Err(error @ (Error::Retry(_) | Error::Pruned(_))) => eprintln!("{error}; trying again"),
            result => return result,
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    attempt().await
}
