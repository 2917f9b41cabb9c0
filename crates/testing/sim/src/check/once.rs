//! No transaction runs twice or late, and what a client was told of one is what the chain holds.

use super::Payments;
use crate::{Answer, Record, Said};
use anyhow::{Result, ensure};
use std::collections::BTreeMap;
use stepwise_engine::Rejection;
use stepwise_node::TransactionStatus::{Expired, Failed, Pending, Succeeded, Unknown};
use stepwise_types::{Outcome, limits::EXPIRY_WINDOW};

pub fn check(record: &Record) -> Result<()> {
    let mut ran = BTreeMap::new();
    for (height, entry) in (1..).zip(&record.chain) {
        for (transaction, receipt) in entry.block.body.transactions.iter().zip(&entry.receipts) {
            let id = transaction.id(record.first.chain_id());
            ensure!(height <= transaction.expires, "{id} ran at {height}, after its expiry");
            ensure!(ran.insert(id, (height, &receipt.outcome)).is_none(), "{id} ran again at {height}");
        }
    }
    let payments = Payments::of(record)?;
    for answer @ Answer { height: served, said, .. } in &record.answers {
        let (Said::Status(id, _) | Said::Rejected(id, ..)) = said else { continue };
        let (own, enclosed) = (ran.get(id).copied(), record.enclosed.get(id));
        // A call that has not run itself ends as its payment does.
        let ending = enclosed.and_then(|call| payments.ending(call));
        let truth = own.or(ending.as_ref().map(|(height, outcome)| (*height, outcome)));
        // A node may have forgotten what ran before its window.
        let must_know = own.is_some_and(|(height, _)| height <= *served && height + EXPIRY_WINDOW > *served);
        let is_right = match said {
            Said::Status(_, Succeeded { height }) => truth == Some((*height, &Outcome::Succeeded)),
            Said::Status(_, Failed { height, error }) => {
                truth == Some((*height, &Outcome::Failed(error.clone())))
            }
            Said::Status(_, Expired) => truth.is_none(),
            Said::Status(_, Pending) => truth.is_none_or(|(height, _)| height > *served),
            Said::Status(_, Unknown) => !must_know,
            Said::Rejected(_, Rejection::Expired { next }, _) => {
                !must_know && truth.is_none_or(|(height, _)| height < *next)
            }
            Said::Rejected(_, Rejection::PaymentIdReused, _) => {
                enclosed.and_then(|call| payments.reused_from(call)).is_some_and(|height| height <= *served)
            }
            // It may have been signed at a height that operators then gave up.
            Said::Rejected(_, Rejection::TooEarly { .. }, _) => {
                record.drafts.iter().any(|draft| draft.admits_loss)
            }
            // The checker of keys judges this.
            Said::Rejected(_, Rejection::NotItsKey { .. }, _) => true,
            // A node that lags may not know a call yet.
            Said::Rejected(_, Rejection::Malformed(_), sent_at) => {
                let is_before =
                    |layout| record.chain.iter().take(*sent_at as usize).all(|it| it.layout < layout);
                match record.calls.get(id) {
                    Some(crate::Call::PlaceExpiring { .. }) => is_before(4),
                    Some(crate::Call::Merge { .. }) => is_before(5),
                    _ => false,
                }
            }
            _ => false,
        };
        ensure!(is_right, "the chain has {truth:?}, against {answer:?}, for {enclosed:?}");
    }
    Ok(())
}
