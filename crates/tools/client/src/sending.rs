//! Sending a transaction so that no answer invites paying twice.
//!
//! A node that refuses signed bytes has seen them, and most refusals end at some later height. So only [`Nodes::vet`],
//! which sends no signature, can refuse a call. After that the only results are a status that the witnesses confirm,
//! or a retryable error that leaves the outcome unknown.

use crate::{
    Client, Error, Nodes, Tip,
    nodes::{POLL, SURVEY, not_yet},
};
use std::time::{Duration, Instant};
use stepwise_types::{
    Hash, Height, Outcome, Transaction,
    api::{BlockResults, Cause, Fate, Problem, TransactionStatus, Unsigned},
};

/// How long the nodes hold one request for a status.
const STATUS_WAIT: Duration = Duration::from_secs(2);

/// How far a sender follows its transaction.
#[derive(Clone, Copy, PartialEq)]
enum Until {
    Taken,
    Final,
}

impl Nodes {
    /// Fails if the witnesses would refuse a transaction at `tip`. Its signature stays here. If the nodes do not say,
    /// it passes: sending it is then slow to fail, but safe.
    pub async fn vet(&self, tip: Tip, transaction: &Transaction) -> Result<(), Problem> {
        let unsigned = &Unsigned::of(transaction);
        let ask = async |node: Self| match node.clients()[0]
            .on_chain(tip.chain_id)
            .check(unsigned, tip.height)
            .await
        {
            Err(Error::Refused(problem))
                if [
                    Cause::BadCall,
                    Cause::NotMember,
                    Cause::ExpiryTooFar,
                    Cause::Forbidden,
                    Cause::PaymentIdReused,
                ]
                .iter()
                .any(|it| problem.is(*it)) =>
            {
                Ok(Err(problem))
            }
            Err(error) if error.is_retryable() => Err(error),
            _ => Ok(Ok(())),
        };
        let judge = |answers: &[Result<(), Problem>]| {
            let refusals = Vec::from_iter(answers.iter().filter(|answer| answer.is_err()));
            let is_passed = answers.len() - refusals.len() >= self.witnesses();
            if is_passed { Some(Ok(())) } else { refusals.get(self.witnesses() - 1).copied().cloned() }
        };
        self.gather(ask, judge, Duration::ZERO).await.unwrap_or(Ok(()))
    }

    /// Sends a transaction until a node holds it, which is `pending`, or it turns out to be final already.
    pub async fn submit(&self, chain_id: &Hash, sent: &Transaction) -> Result<TransactionStatus, Error> {
        self.send(*chain_id, sent, Until::Taken).await
    }

    /// Sends a transaction and waits for its final status, sending it again wherever a node has lost it.
    pub async fn finalize(&self, chain_id: &Hash, sent: &Transaction) -> Result<TransactionStatus, Error> {
        self.send(*chain_id, sent, Until::Final).await
    }

    /// What the nodes know of a transaction, after up to `wait`. It is final only if the witnesses say so.
    pub async fn status_of(&self, id: Hash, wait: Duration) -> Result<TransactionStatus, Error> {
        let started = Instant::now();
        loop {
            let wait = wait.saturating_sub(started.elapsed()).min(STATUS_WAIT);
            let ask = async |nodes: Self| nodes.witnessed_status(id, wait).await;
            let status = self.renewed().seconded(None, ask, forbids_signing_afresh).await?;
            if status.status.is_final() || wait.is_zero() {
                self.cover(status.height.unwrap_or(0)).await;
                return Ok(status);
            }
        }
    }

    async fn witnessed_status(&self, id: Hash, wait: Duration) -> Result<TransactionStatus, Error> {
        let attempt = async |client: Client| {
            let status @ TransactionStatus { reason, expected_height, .. } =
                client.transaction(&id, wait).await?;
            let same = comparable(id, status);
            Ok(if same.status == Fate::Pending {
                TransactionStatus { reason, expected_height, ..same }
            } else {
                same
            })
        };
        let judge = |answers: &[TransactionStatus]| {
            let finals = Vec::from_iter(answers.iter().filter(|it| it.status.is_final()));
            let held = answers.iter().find(|it| it.status == Fate::Pending).cloned();
            let open = held.unwrap_or(TransactionStatus::not_run(id, Fate::Unknown));
            let confirmed = self.witnessed(&finals).map(|status| (*status).clone());
            confirmed.or((answers.len() >= self.witnesses()).then_some(open))
        };
        self.gather(async |node: Self| node.retry(&attempt).await, judge, SURVEY).await
    }

    async fn send(
        &self,
        chain_id: Hash,
        sent: &Transaction,
        until: Until,
    ) -> Result<TransactionStatus, Error> {
        let ask = async |nodes: Self| nodes.send_to_each(chain_id, sent, until).await;
        let result = self.seconded(Some(chain_id), ask, forbids_signing_afresh).await;
        let status =
            result.map_err(|error| if error.is_retryable() { error } else { not_yet(error.to_string()) })?;
        self.cover(status.height.unwrap_or(0)).await;
        Ok(status)
    }

    /// Every node gets the bytes and reaches a verdict of its own, so none can hold the payment up.
    async fn send_to_each(
        &self,
        chain_id: Hash,
        sent: &Transaction,
        until: Until,
    ) -> Result<TransactionStatus, Error> {
        let ask = async |node: Self| match node
            .retry(async |client: Client| follow(client, chain_id, sent, until).await)
            .await?
        {
            Some(status) => Ok(status),
            None => node.search(chain_id, sent).await,
        };
        let judge = |answers: &[TransactionStatus]| {
            let taken = answers.iter().find(|it| until == Until::Taken && it.status == Fate::Pending);
            taken.or(self.witnessed(answers)).cloned()
        };
        self.gather(ask, judge, Duration::ZERO).await
    }

    /// Looks in every block that could have run it, or its copy with no start. One that is pruned leaves the others to tell.
    async fn search(&self, chain_id: Hash, sent: &Transaction) -> Result<TransactionStatus, Error> {
        let id = sent.id(&chain_id);
        let mut verdict = Ok(TransactionStatus::not_run(id, Fate::Expired));
        let copy =
            Transaction { starts: sent.starts.filter(|_| sent.names_start(&chain_id)), ..sent.clone() };
        let ids = [id, copy.id(&chain_id)];
        for height in *sent.life().start().min(copy.life().start())..=sent.expires {
            let read = async |client: Client| match client.on_chain(chain_id).results(height, POLL).await? {
                block if block.stale => Err(not_yet("its blocks may have been given up".to_owned())),
                BlockResults { member: Some(member), .. } if member != sent.signer => {
                    let detail = format!(
                        "the certificate is of {member}, and shows no transaction of {}",
                        sent.signer
                    );
                    Err(Problem::new(Cause::Forbidden, detail).into())
                }
                block => Ok(block),
            };
            match self.retry(read).await {
                Ok(block) => {
                    if let Some(status) = block.results.into_iter().find(|status| ids.contains(&status.id)) {
                        return Ok(comparable(id, status));
                    }
                }
                Err(error) if error.is(Cause::Pruned) => verdict = Err(error),
                Err(error) => return Err(error),
            }
        }
        // A proxy may drop the header that names the chain, and another chain's blocks lack the id too.
        self.retry(async |client: Client| client.on_chain(chain_id).status().await).await?;
        verdict
    }
}

fn forbids_signing_afresh(status: &TransactionStatus) -> bool {
    !matches!(status.status, Fate::Failed | Fate::Expired)
}

/// One try at one node. It gives no status if it is too late to send, and the node has no record.
async fn follow(
    client: Client,
    chain_id: Hash,
    sent: &Transaction,
    until: Until,
) -> Result<Option<TransactionStatus>, Error> {
    let (client, id) = (client.on_chain(chain_id), sent.id(&chain_id));
    let chain = client.status().await?;
    let blocks_left: Height = sent.expires.saturating_sub(chain.height);
    let refusal = if blocks_left > 0 { client.submit(sent).await.err() } else { None };
    if blocks_left > 0 && refusal.is_none() && until == Until::Taken {
        return Ok(Some(TransactionStatus::not_run(id, Fate::Pending)));
    }
    // A node that has queued it says when it runs, as one that has accepted it does.
    let refusal = refusal.filter(|it| !it.is(Cause::Queued) || until == Until::Taken);
    let wait = match &refusal {
        Some(refusal) if refusal.is_retryable() => Duration::ZERO,
        _ => POLL.min(Duration::from_millis(chain.block_time_ms.saturating_mul(blocks_left))),
    };
    // A long-lived copy that ran long ago is only in the state, and so is what ran under the same payment id.
    let stored = match sent.starts.is_some()
        || sent.payment_key().is_some()
        || blocks_left == 0 && !sent.names_start(&chain_id)
    {
        true => Some(client.outcome(sent).await?).filter(|it| it.status.is_final()),
        false => None,
    };
    let status = match stored {
        Some(status) => comparable(id, status),
        None => comparable(id, client.transaction(&id, wait).await?),
    };
    match (status.status, refusal) {
        (Fate::Succeeded | Fate::Failed, _) => Ok(Some(status)),
        (fate, _) if blocks_left == 0 => Ok((fate == Fate::Expired).then_some(status)),
        (_, Some(refusal)) if refusal.is_retryable() => Err(refusal),
        (_, Some(refusal)) => Err(not_yet(format!("it has not expired, and a copy was refused: {refusal}"))),
        (_, None) => Err(not_yet("the transaction is not final".to_owned())),
    }
}

/// The same status in this release's words, so that those of different releases are equal.
pub(crate) fn comparable(id: Hash, status: TransactionStatus) -> TransactionStatus {
    match (status.status, status.height) {
        (Fate::Succeeded, Some(height)) => TransactionStatus::ran(id, height, Outcome::Succeeded),
        (Fate::Failed, Some(height)) => {
            let reason = status.coded_error.or(status.error).unwrap_or_default();
            TransactionStatus::ran(id, height, Outcome::Failed(reason))
        }
        (Fate::Succeeded | Fate::Failed, None) => TransactionStatus::not_run(id, Fate::Unknown),
        (fate, _) => TransactionStatus::not_run(id, fate),
    }
}
