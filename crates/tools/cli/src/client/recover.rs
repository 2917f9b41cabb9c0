//! `recover`: lets a chain whose vote records are lost go on under its own id.

use crate::{
    arguments::NodeUrls,
    files::write_json,
    histories::{self, Holder},
    output::{Exit, Output},
};
use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use serde_json::json;
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};
use stepwise_client::{Client, files::read_text, keys};
use stepwise_consensus::{Basis, Ending, Loss, Objection, Recovery, RecoveryFile, Testimony};
use stepwise_types::{
    Hash, Header,
    api::{Cause, MAX_RECOVERY_BYTES},
    quorum,
};

/// How often nodes are asked whether blocks come.
const PAUSE: Duration = Duration::from_millis(500);

/// How often a validator is given a recovery for which it is still fetching blocks. It waits 20 s each time.
const HANDINGS: u32 = 6;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Ask the nodes where the chain ended, and write that for the operators to sign
    Draft {
        #[command(flatten)]
        nodes: NodeUrls,
        /// The chain, from your own records
        #[arg(long)]
        chain_id: Hash,
        /// The new file
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Go on even if final payments may be lost
        #[arg(long)]
        accept_loss: bool,
    },
    /// Sign a draft as an operator. No node is contacted
    Sign {
        /// The draft
        file: PathBuf,
        /// An operator's key file, or a folder of them
        #[arg(long, visible_alias = "keys", value_name = "PATH")]
        key: PathBuf,
        /// The new file, with your signature added
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Sign even that final payments may be lost
        #[arg(long)]
        accept_loss: bool,
    },
    /// Give the nodes a recovery that more than two-thirds of the operators have signed
    Apply {
        /// Signed copies of one draft
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        nodes: NodeUrls,
    },
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    let (file, out, accept_loss) = match command {
        Command::Draft { nodes, chain_id, out, accept_loss } => {
            (draft(&nodes, chain_id, accept_loss).await?, out, accept_loss)
        }
        Command::Sign { file, key, out, accept_loss } => {
            let mut file = read(&file)?;
            for key in keys::read(&key)? {
                ensure!(file.operators.contains(&key.public()), "{} is not an operator's key", key.public());
                file.approve(&key);
            }
            (file, out, accept_loss)
        }
        Command::Apply { files, nodes } => return print(&apply(&files, &nodes).await?, output),
    };
    if let Some(loss) = file.loss().filter(|_| !accept_loss) {
        bail!(Exit::CheckFailed(format!("{loss}. Bring back more of the old disks, or give --accept-loss")));
    }
    write_json(&out, &file)?;
    print(&file, output)
}

fn read(path: &Path) -> Result<RecoveryFile> {
    let file: RecoveryFile = serde_json::from_str(&read_text(path, MAX_RECOVERY_BYTES)?)
        .with_context(|| format!("{} is not a recovery", path.display()))?;
    file.basis().with_context(|| path.display().to_string())?;
    Ok(file)
}

/// A node that is named must answer, since it may be the only one that holds the last block.
async fn testimonies(nodes: &NodeUrls, chain_id: Hash) -> Result<Vec<Testimony>> {
    let testimonies = join_all(nodes.clients.iter().map(testimony)).await;
    let testimonies = testimonies.into_iter().collect::<Result<Vec<_>>>()?;
    for (client, testimony) in nodes.clients.iter().zip(&testimonies) {
        ensure!(testimony.chain_id == chain_id, "{} is on chain {}", client.url(), testimony.chain_id);
    }
    Ok(testimonies)
}

async fn testimony(client: &Client) -> Result<Testimony> {
    let error = match client.testimony().await {
        Err(error) if error.problem().is_some() => error,
        answer => return Ok(answer?),
    };
    let advice = match client.node().await {
        Ok(node) if node.applied_height == 0 => {
            ". It holds no block. If its log keeps saying that it waits for a state, stop it, and restore into its \
             home a snapshot of the last final block"
        }
        _ => "",
    };
    Err(error).context(format!("{} cannot say where the chain ended{advice}", client.url()))
}

/// Whether the node has taken this recovery, and the chain has made blocks since.
fn has_used(word: &Testimony, recovery: &Recovery, basis: &Basis) -> bool {
    word.recovery == Some(recovery.hash()) && word.is_past(recovery, basis)
}

/// The nodes' words on a recovery. One that they have used is a harmless repeat only while blocks come, and a node takes
/// some seconds to find that they have stopped. So it waits for either.
async fn settled_testimonies(nodes: &NodeUrls, file: &RecoveryFile) -> Result<Vec<Testimony>> {
    let (recovery, basis) = (&file.signed.recovery, file.basis()?);
    let mut words = testimonies(nodes, recovery.chain_id).await?;
    let tip = words.iter().map(|word| word.last.height).max().unwrap_or(0);
    while words.iter().any(|word| has_used(word, recovery, basis) && !word.is_stopped) {
        tokio::time::sleep(PAUSE).await;
        let statuses = join_all(nodes.clients.iter().map(Client::status)).await;
        if statuses.iter().flatten().any(|status| status.height > tip) {
            break;
        }
        words = testimonies(nodes, recovery.chain_id).await?;
    }
    Ok(words)
}

/// Refuses nodes of another history than `end`, and says which cannot be compared with it.
async fn compare_histories(nodes: &NodeUrls, testimonies: &[Testimony], end: &Header) -> Result<Vec<String>> {
    let mut holders = Vec::new();
    for (client, word) in nodes.clients.iter().zip(testimonies) {
        holders.push(Holder::running(client, &word.last).await?);
    }
    holders.iter().try_for_each(Holder::check_met_no_fork)?;
    histories::compare(end, &holders).await
}

async fn draft(nodes: &NodeUrls, chain_id: Hash, accept_loss: bool) -> Result<RecoveryFile> {
    let testimonies = testimonies(nodes, chain_id).await?;
    for (client, testimony) in nodes.clients.iter().zip(&testimonies) {
        let record = if testimony.is_intact { "an intact" } else { "no intact" };
        eprintln!("{} holds block {}, and {record} vote record", client.url(), testimony.last.height);
    }
    let refused = |error: stepwise_consensus::Error| Exit::CheckFailed(error.to_string());
    let mut ending = Ending::of(&testimonies).map_err(refused)?;
    ending.doubts.extend(compare_histories(nodes, &testimonies, &ending.highest.last).await?);
    let file = ending.draft().map_err(refused)?;
    ending.doubts.iter().for_each(|doubt| eprintln!("In doubt: {doubt}"));
    match ending.advice() {
        Some(advice) if accept_loss => eprintln!("This loss may be needless. {advice}"),
        Some(advice) => bail!(Exit::Retryable(advice.to_owned())),
        None => {}
    }
    Ok(file)
}

async fn apply(files: &[PathBuf], nodes: &NodeUrls) -> Result<RecoveryFile> {
    let mut file = read(&files[0])?;
    for path in &files[1..] {
        ensure!(file.merge(read(path)?), "{} is of another draft", path.display());
    }
    let missing = file.missing();
    ensure!(missing == 0, Exit::CheckFailed(format!("{missing} more operators must sign it")));
    let testimonies = settled_testimonies(nodes, &file).await?;
    // The operators have weighed the doubts.
    compare_histories(nodes, &testimonies, &file.signed.recovery.last).await?;
    let verdicts = testimonies.iter().map(|word| foresee(word, &file)).collect::<Result<Vec<_>>>()?;
    let (mut behind, mut willing) = (Vec::new(), Vec::new());
    for ((client, word), verdict) in nodes.clients.iter().zip(&testimonies).zip(&verdicts) {
        match verdict {
            Ok(()) if word.last.height < file.signed.recovery.last.height => behind.push(client),
            Ok(()) => willing.push(client),
            Err(objection) => eprintln!("{} does not take it: {objection}", client.url()),
        }
    }
    check_worth_sending(&file, &testimonies, &verdicts)
        .map_err(|reason| Exit::CheckFailed(format!("nothing was sent, since {reason}")))?;

    // Those that are behind can fetch the last block only until the others have sealed a new one.
    for clients in [behind, willing] {
        let answers = join_all(clients.iter().map(|client| hand_over(client, &file))).await;
        for (client, answer) in clients.iter().zip(&answers) {
            match answer {
                Ok(()) => eprintln!("{} has taken it", client.url()),
                Err(error) => eprintln!("{} has not taken it: {error}", client.url()),
            }
        }
        answers.into_iter().collect::<Result<(), _>>()?;
    }
    Ok(file)
}

async fn hand_over(client: &Client, file: &RecoveryFile) -> Result<(), stepwise_client::Error> {
    for _ in 1..HANDINGS {
        match client.recover(file).await {
            Err(error) if error.is(Cause::NotYet) => eprintln!("Waiting for {}: {error}", client.url()),
            answer => return answer,
        }
    }
    client.recover(file).await
}

/// What a node will say to a recovery, by its testimony.
fn foresee(word: &Testimony, file: &RecoveryFile) -> Result<Result<(), Objection>> {
    let recovery = &file.signed.recovery;
    let (theirs, ours) = ((word.epoch, word.recoveries), (recovery.epoch, recovery.number));
    let has_taken = word.recovery == Some(recovery.hash());
    Ok(match word.weigh(recovery, file.basis()?) {
        _ if has_used(word, recovery, file.basis()?) && word.is_stopped => Err(Objection::Ahead(format!(
            "this is an earlier recovery, and the chain has gone on to block {} since",
            word.known_height
        ))),
        _ if has_taken => word.identity.map(drop).ok_or(Objection::NoValidator),
        _ if theirs >= ours => Err(Objection::Ahead("it is in another or a later term".to_owned())),
        _ if word.must_be_led_by(recovery, file.basis()?) => Ok(()),
        Ok(()) if !word.term.is_some_and(|term| recovery.follows(&term)) => {
            Err(Objection::Behind(recovery.last.height))
        }
        verdict => verdict,
    })
}

/// A validator that takes a recovery never returns to the old term, so it must not be left alone in the new one.
fn check_worth_sending(
    file: &RecoveryFile,
    testimonies: &[Testimony],
    verdicts: &[Result<(), Objection>],
) -> Result<(), String> {
    if verdicts.iter().any(|verdict| matches!(verdict, Err(Objection::Ahead(_)))) {
        return Err("the draft no longer holds".to_owned());
    }
    let willing =
        Vec::from_iter(testimonies.iter().zip(verdicts).filter(|(_, it)| it.is_ok()).map(|it| it.0));
    let validators = willing.first().ok_or("no validator that was named can take it")?.validators as usize;
    let lost = file.basis.iter().flat_map(|basis| &basis.heard).filter(|heard| !heard.is_intact).count();
    let may_go_on = validators.saturating_sub(lost) >= quorum(validators);
    let has_begun = willing.iter().any(|word| word.recovery == Some(file.signed.recovery.hash()));
    let (count, needed) =
        (BTreeSet::from_iter(willing.iter().map(|it| it.identity)).len(), quorum(validators));
    if may_go_on && !has_begun && count < needed {
        return Err(format!(
            "a quorum may still have its vote records, and have gone on. Name {needed} validators that can take it, \
             not {count}"
        ));
    }
    Ok(())
}

fn print(file: &RecoveryFile, output: Output) -> Result<()> {
    let (recovery, missing) = (&file.signed.recovery, file.missing());
    let Recovery { chain_id, last, kept, may_lose_payments, .. } = recovery;
    let (draft, loss) = (file.basis()?.hash(recovery), file.loss());
    let text = format!(
        "recovery     {}\ndraft        {draft}\nchain        {chain_id}\nlast final   block {} with root {}\n\
         also kept    {} later blocks\npayments     {}\nto sign      {missing} more operators",
        recovery.hash(),
        last.height,
        last.state_root(),
        kept.len(),
        loss.map_or("no final one is lost".to_owned(), |loss| loss.to_string()),
    );
    let facts = json!({
        "hash": recovery.hash(), "draft": draft, "height": last.height, "kept": kept.len(),
        "may_lose_payments": may_lose_payments, "missing_approvals": missing,
        "lost_through": loss.filter(Loss::is_certain).map(|loss| loss.known_height),
    });
    output.print(&facts, text)
}
