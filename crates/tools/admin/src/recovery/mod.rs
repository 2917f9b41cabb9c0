//! Drafts and applies the recovery of a stopped chain. It gathers the facts, and [`stepwise_trust`] judges them.

mod holders;
pub mod kept;
pub mod successor;

use crate::Exit;
use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use holders::Holder;
use std::time::Duration;
use stepwise_client::Client;
use stepwise_trust::{Ending, RecoveryFile, Testimony, Verdict};
use stepwise_types::{Hash, Header, Signing, api::Cause};

/// How often nodes are asked whether blocks come.
const PAUSE: Duration = Duration::from_millis(500);

/// How often a validator is given a recovery for which it is still fetching blocks. It waits 20 s each time.
const HANDINGS: u32 = 6;

fn refused(error: stepwise_trust::Error) -> Exit {
    Exit::CheckFailed(error.0)
}

/// A node that is named must answer, since it may be the only one that holds the last block.
async fn testimonies(nodes: &[Client], chain_id: Hash) -> Result<Vec<Testimony>> {
    join_all(nodes.iter().map(|client| testimony(client, chain_id))).await.into_iter().collect()
}

async fn testimony(client: &Client, chain_id: Hash) -> Result<Testimony> {
    let word = client
        .testimony()
        .await
        .with_context(|| format!("{} cannot say where the chain ended", client.url()))?;
    ensure!(word.chain_id == chain_id, "{} is on chain {}, not {chain_id}", client.url(), word.chain_id);
    Ok(word)
}

/// The nodes' words on a recovery. One that they have used is a harmless repeat only while blocks come, and a node takes
/// some seconds to find that they have stopped. So it waits for either.
async fn settled_testimonies(nodes: &[Client], file: &RecoveryFile) -> Result<Vec<Testimony>> {
    let (recovery, basis) = (&file.signed.recovery, file.basis()?);
    let mut words = testimonies(nodes, recovery.chain_id).await?;
    let tip = words.iter().map(|word| word.height()).max().unwrap_or(0);
    while words.iter().any(|word| word.has_used(recovery, basis) && !word.is_stopped) {
        tokio::time::sleep(PAUSE).await;
        let statuses = join_all(nodes.iter().map(Client::status)).await;
        if statuses.iter().flatten().any(|status| status.height > tip) {
            break;
        }
        words = testimonies(nodes, recovery.chain_id).await?;
    }
    Ok(words)
}

/// Refuses nodes of another history than `end`, and says which cannot be compared with it.
async fn compare_histories(nodes: &[Client], testimonies: &[Testimony], end: &Header) -> Result<Vec<String>> {
    let holders = nodes.iter().zip(testimonies).map(|(client, word)| Holder::running(client, word));
    let holders = try_join_all(holders).await?;
    holders.iter().try_for_each(|holder| holder.survivor.check_met_no_fork()).map_err(refused)?;
    holders::doubts(end, &holders).await
}

/// Asks the nodes where the chain ended, and drafts its recovery.
pub async fn draft(nodes: &[Client], chain_id: Hash, accept_loss: bool) -> Result<RecoveryFile> {
    let testimonies = testimonies(nodes, chain_id).await?;
    let ending = Ending::of(&testimonies);
    for (client, word) in nodes.iter().zip(&testimonies) {
        let record = match ending.as_ref().map(|it| word.identity.is_some_and(|key| it.intact.contains(&key)))
        {
            Ok(true) if word.rests_on_word => {
                ", and a vote record that may be intact by its operator's word alone"
            }
            Ok(true) => ", and an intact vote record",
            Ok(false) => ", and no intact vote record",
            Err(_) => "",
        };
        eprintln!("{} holds block {}{record}", client.url(), word.height());
        for block in &word.blocks {
            eprintln!("  It voted for block {}, {}", block.header.height, block.header.hash());
        }
    }
    let mut ending = ending.map_err(refused)?;
    ending.doubts.extend(compare_histories(nodes, &testimonies, ending.last).await?);
    let file = ending.draft().map_err(refused)?;
    ending.doubts.iter().for_each(|doubt| eprintln!("In doubt: {doubt}"));
    match ending.advice() {
        Some(advice) if accept_loss => eprintln!("This loss may be needless. {advice}"),
        Some(advice) => bail!(Exit::Retryable(advice.to_owned())),
        None => {}
    }
    check_loss_is_accepted(&file, accept_loss)?;
    Ok(file)
}

/// Adds the signatures of these operators.
pub fn sign(file: &mut RecoveryFile, operators: &[stepwise_client::Signer], accept_loss: bool) -> Result<()> {
    if let Some(stranger) = operators.iter().map(Signing::public).find(|key| !file.operators.contains(key)) {
        bail!("{stranger} is not an operator's key");
    }
    check_loss_is_accepted(file, accept_loss)?;
    if file.verdict() != Verdict::NoLoss && !accept_loss {
        bail!(Exit::CheckFailed(format!("{}, and then give --accept-loss", file.verdict())));
    }
    operators.iter().try_for_each(|key| file.approve_with(key))
}

fn check_loss_is_accepted(file: &RecoveryFile, accept_loss: bool) -> Result<()> {
    if let Some(loss) = file.loss().filter(|_| !accept_loss) {
        bail!(Exit::CheckFailed(format!("{loss}. Bring back more of the old disks, or give --accept-loss")));
    }
    Ok(())
}

/// Gives the nodes a signed recovery. It sends nothing if the draft no longer holds for one of them.
pub async fn apply(file: &RecoveryFile, nodes: &[Client]) -> Result<()> {
    let (recovery, basis, missing) = (&file.signed.recovery, file.basis()?, file.missing());
    ensure!(missing == 0, Exit::CheckFailed(format!("{missing} more operators must sign it")));
    let testimonies = settled_testimonies(nodes, file).await?;
    // The operators have weighed the doubts.
    compare_histories(nodes, &testimonies, &recovery.last).await?;
    let (mut behind, mut willing) = (Vec::new(), Vec::new());
    for (client, word) in nodes.iter().zip(&testimonies) {
        match word.foresee(recovery, basis) {
            Ok(()) if word.last.is_none() || word.height() < recovery.last.height => behind.push(client),
            Ok(()) => willing.push(client),
            Err(objection) => eprintln!("{} does not take it: {objection}", client.url()),
        }
    }
    file.check_worth_sending(&testimonies)
        .map_err(|reason| Exit::CheckFailed(format!("nothing was sent, since {reason}")))?;

    // Those that are behind can fetch the last block only until the others have sealed a new one.
    for clients in [behind, willing] {
        let answers = join_all(clients.iter().map(|client| hand_over(client, file))).await;
        for (client, answer) in clients.iter().zip(&answers) {
            match answer {
                Ok(()) => eprintln!("{} has taken it", client.url()),
                Err(error) => eprintln!("{} has not taken it: {error}", client.url()),
            }
        }
        answers.into_iter().collect::<Result<(), _>>()?;
    }
    let statuses = join_all(nodes.iter().map(Client::node)).await;
    if statuses.iter().flatten().any(|node| node.time_guess.is_some_and(|guess| !guess.is_evident())) {
        eprintln!(
            "The validators have lost the time. Check one's clock, and run `stepwise node accept-clock` there"
        );
    }
    Ok(())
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
