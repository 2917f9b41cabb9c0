//! What became of a payment id. Only the record on which the deciding nodes agree says that.

use crate::{Client, Error, Nodes, Tip, sending::comparable};
use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use stepwise_types::{
    Hash, Height, PublicKey, Transaction,
    api::{Fate, PaymentRecord, Problem, TransactionStatus},
    limits::{MAX_PAYMENT_ID_BYTES, PAYMENT_ID_BLOCKS, PAYMENT_ID_MS},
    payment_list::{Mark, id_at, later_place},
};

/// The requests to one node at a time.
pub(crate) const AT_ONCE: usize = 8;

/// Why paying under a payment id has ended before every call had an outcome.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    /// The deciding nodes find a call malformed, at this place if they name one. Nothing was sent this time.
    #[error("{1}")]
    Refused(Option<usize>, Problem),
    /// The ledger has other calls under this id.
    #[error("the payment id {0:?} has been used for other calls (payment-id-reused)")]
    Reused(String),
    /// Sending under this id could pay twice, for the reason given. Nothing was sent this time.
    #[error("{0}")]
    Unsafe(String),
    /// Some calls have no outcome, and no repeat would give them one.
    #[error("{0}")]
    Stuck(String),
    /// Nothing has run for too long, or a key or a certificate does not count. The same run is safe to repeat.
    #[error("{0:#}")]
    Unknown(anyhow::Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Unknown(error.into())
    }
}

/// Refuses what cannot be a payment id, or be asked for in a URL.
pub fn check_payment_id(id: &str) -> Result<()> {
    ensure!((1..=MAX_PAYMENT_ID_BYTES).contains(&id.len()), stepwise_types::BadEnvelope::PaymentId);
    ensure!(!matches!(id, "." | ".."), "no URL can name the payment id {id:?}");
    Ok(())
}

/// Refuses an id with something that nobody sees. Another machine may read the same id without it, and would pay again.
pub fn check_visible(id: &str) -> Result<(), Stop> {
    let is_unseen = |it: char| it.is_control() || matches!(it, '\u{200b}' | '\u{feff}');
    if id.trim() != id || id.contains(is_unseen) {
        return Err(Stop::Unsafe(format!(
            "the payment id {id:?} has a blank at one end or an invisible character, so it is another id than it \
             seems; remove that"
        )));
    }
    Ok(())
}

impl Nodes {
    /// The outcome of each call under a payment id, with those of a list's later envelopes. An envelope of which nothing
    /// has run stands as one call without an outcome.
    pub async fn paid(
        &self,
        tip: Tip,
        member: PublicKey,
        id: &str,
    ) -> Result<Vec<Option<TransactionStatus>>, Error> {
        let Some(first) = self.payment_record(tip, member, id).await? else { return Ok(vec![None]) };
        let Some(mark) = Mark::begun_by(first.nonce, &first.digest) else { return Ok(first.calls) };
        let ask = async |place| {
            let record = self.renewed().payment_record(tip, member, &id_at(id, place)).await?;
            Ok::<_, Error>(
                record.filter(|it| Mark::leading(it.nonce) == mark).map_or(vec![None], |it| it.calls),
            )
        };
        let later = stream::iter(1..mark.envelopes()).map(ask).buffered(AT_ONCE);
        Ok([first.calls, later.try_concat().await?].concat())
    }

    /// How a call has run under its payment id, in whichever copy. The feed and statements know it by the id given here.
    pub async fn ran_under_id(
        &self,
        tip: Tip,
        call: &Transaction,
    ) -> Result<Option<TransactionStatus>, Stop> {
        let Some((part, id)) = call.part.as_ref().and_then(|it| Some((it, it.envelope.payment_id()?))) else {
            return Ok(None);
        };
        match self.payment_record(tip, call.signer, id).await? {
            Some(record) if record.digest != *part.envelope.digest() => Err(Stop::Reused(id.to_owned())),
            record => Ok(record.and_then(|it| it.calls.into_iter().nth(part.index.into())?)),
        }
    }

    /// What has run under a member's payment id, at `tip` or later. It counts once the deciding nodes give the same.
    pub async fn payment_record(
        &self,
        tip: Tip,
        member: PublicKey,
        id: &str,
    ) -> Result<Option<PaymentRecord>, Error> {
        let ask = async |client: Client| {
            let mut record = client.on_chain(tip.chain_id).payment_id(&member, id, tip.height).await?.record;
            for call in record.iter_mut().flat_map(|it| &mut it.calls) {
                *call = call.take().map(|it| comparable(it.id, it)).filter(|it| it.height.is_some());
            }
            Ok(record)
        };
        let concur = async |nodes: Self| {
            Ok(nodes.concur(&ask, Clone::clone, false).await?.swap_remove(0).swap_remove(0))
        };
        // A failure invites another payment.
        let may_stand_alone = |record: &Option<PaymentRecord>| {
            record.iter().flat_map(|it| &it.calls).flatten().all(|call| call.status == Fate::Succeeded)
        };
        let record = self.seconded(Some(tip.chain_id), concur, may_stand_alone).await?;
        let heights = record.iter().flat_map(|it| &it.calls).flatten().filter_map(|call| call.height);
        self.cover(heights.max().unwrap_or(0)).await;
        Ok(record)
    }

    /// Refuses a new id that could be mistaken for another, or that a list which has begun needs for an envelope.
    pub(crate) async fn check_new_id(&self, tip: Tip, member: PublicKey, id: &str) -> Result<(), Stop> {
        check_visible(id)?;
        let later = later_place(id).filter(|(list_id, _)| check_payment_id(list_id).is_ok());
        let Some((list_id, place)) = later else { return Ok(()) };
        let first = self.payment_record(tip, member, list_id).await?;
        match first.and_then(|it| Mark::begun_by(it.nonce, &it.digest)) {
            Some(mark) if place < mark.envelopes() => Err(Stop::Unsafe(format!(
                "the payment id {id:?} belongs to the file {list_id:?}; choose another"
            ))),
            _ => Ok(()),
        }
    }

    /// Whether every record of a call that ran at `height` or later is still there. If that block is gone, nobody can tell.
    pub(crate) async fn keeps_records_from(&self, chain_id: Hash, height: Height) -> Result<bool, Error> {
        let ask = async |client: Client| {
            let client = client.on_chain(chain_id);
            let now = client.status().await?;
            if now.height < height + PAYMENT_ID_BLOCKS {
                return Ok(true);
            }
            match client.block(height, std::time::Duration::ZERO).await {
                Ok(block) => Ok(now.time_ms < block.header.time_ms.saturating_add(PAYMENT_ID_MS)),
                Err(error) if error.is_retryable() => Err(error),
                Err(_) => Ok(false),
            }
        };
        self.deciding(async |nodes: Self| nodes.agree(&ask).await).await
    }
}
