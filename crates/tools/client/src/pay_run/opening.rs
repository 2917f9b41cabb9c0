//! What a run finds out before it signs anything: how far the list has got, and whether it is safe to go on.

use super::{Part, PayRun};
use crate::{
    Client, Error, Nodes, Tip,
    nodes::SURVEY,
    payment_ids::{AT_ONCE, Stop},
};
use futures::{StreamExt, stream};
use stepwise_types::{
    Signing,
    api::{Cause, Problem, Unsigned},
    limits::{MAX_CALL_BYTES, MAX_PAYMENT_LIFE_BLOCKS},
};
use tokio::{sync::Semaphore, time::timeout};

/// So many envelopes are checked with one reading of the chain's height.
const CHECKED_AT_ONE_TIP: usize = 64;

/// What a node has against an envelope. Releases differ in their words, so those are not compared.
#[derive(Clone)]
struct Objection(Problem);

impl PartialEq for Objection {
    fn eq(&self, other: &Self) -> bool {
        (&self.0.title, self.0.call) == (&other.0.title, other.0.call)
    }
}

impl PayRun<'_> {
    /// Whether the ledger has tied the id to this very list. If so, it reads what has run. It sends nothing.
    pub async fn has_begun(&mut self, nodes: &Nodes, tip: Tip) -> Result<bool, Stop> {
        match self.learn(nodes, tip, 0..1).await {
            Ok(()) if self.is_bound() => self.survey(nodes, tip).await.map(|()| true),
            Ok(()) | Err(Stop::Reused(_)) => Ok(false),
            Err(stop) => Err(stop),
        }
    }

    /// Reads what has run. If nothing has, it has the nodes check every call, since an id cannot be tied to a mended list.
    ///
    /// An earlier try may have sent the list, and nodes that are behind may know neither that nor its key or its calls.
    /// So only a malformed call is refused for good, and only if it still is after the next block.
    pub(crate) async fn open(&mut self, nodes: &Nodes, mut tip: Tip) -> Result<(), Stop> {
        let mut doubted = None;
        loop {
            self.learn(nodes, tip, 0..1).await?;
            if self.is_bound() || doubted.is_some() {
                self.survey(nodes, tip).await?;
            }
            if self.is_bound() {
                return Ok(());
            }
            nodes.renewed().check_new_id(tip, self.key.member, &self.parts[0].payment_id).await?;
            let Some((index, problem)) = self.vet(nodes, tip, doubted.unwrap_or(0)).await? else {
                return Ok(());
            };
            let is_malformed = problem.is(Cause::BadCall) || problem.is(Cause::TooLarge);
            let is_confirmed = doubted.replace(index) == Some(index);
            if is_malformed && is_confirmed {
                let rows = &self.parts[index].rows;
                let place = problem.call.map(|it| rows.start + usize::from(it));
                return Err(Stop::Refused(place.filter(|it| rows.contains(it)), problem));
            }
            let unknown = || Stop::from(Error::Refused(problem.clone()));
            if is_confirmed || !is_malformed && !problem.is(Cause::PaymentIdReused) {
                return Err(unknown());
            }
            let now = nodes.renewed().agreed_tip(tip.chain_id).await.map_err(|_| unknown())?;
            tip = nodes.renewed().tip_after(now).await.map_err(|_| unknown())?;
        }
    }

    /// Reads every record. An envelope without one is sent, so it must be certain that none has had one and lost it.
    async fn survey(&mut self, nodes: &Nodes, tip: Tip) -> Result<(), Stop> {
        self.learn(nodes, tip, 1..self.parts.len()).await?;
        if !self.is_bound() {
            // Another process may have begun the list meanwhile.
            self.learn(nodes, tip, 0..1).await?;
        }
        let (first, last) = (self.heights().min(), self.heights().max());
        let may_have_lost_one = match first {
            None => {
                let taken = self.parts.iter().find(|part| part.is_taken);
                return taken.map_or(Ok(()), |part| Err(Stop::Reused(part.payment_id.clone())));
            }
            Some(_) if !self.is_bound() => true,
            // Records go in the order of their blocks.
            Some(_) if first == last || self.parts.iter().all(Part::has_record) => false,
            Some(first) => !nodes.renewed().keeps_records_from(tip.chain_id, first).await?,
        };
        if may_have_lost_one {
            return Err(Stop::Unsafe(format!(
                "payments of {:?} have run, too long ago for the ledger to tell which. Do not send the file again under \
                 any id; find its payments in your statements, and send only the rest",
                self.parts[0].payment_id
            )));
        }
        Ok(())
    }

    /// The first envelope from this one on that the deciding nodes would refuse, and why.
    async fn vet(&self, nodes: &Nodes, mut tip: Tip, from: usize) -> Result<Option<(usize, Problem)>, Error> {
        for start in (from..self.parts.len()).step_by(CHECKED_AT_ONE_TIP) {
            if start > from {
                tip = nodes.renewed().agreed_tip(tip.chain_id).await?;
            }
            let check = async |(index, part): (usize, &Part)| {
                let unsigned = self.unsigned(part, tip);
                let objection = nodes.renewed().deciding(|nodes| objection(nodes, tip, &unsigned)).await?;
                Ok(objection.map(|Objection(problem)| (index, problem)))
            };
            let parts = self.parts.iter().enumerate().skip(start).take(CHECKED_AT_ONE_TIP);
            let mut checks = std::pin::pin!(stream::iter(parts).map(check).buffered(AT_ONCE));
            while let Some(checked) = checks.next().await {
                if !matches!(checked, Ok(None)) {
                    return checked;
                }
            }
        }
        Ok(None)
    }

    /// It has the longest life, so that no link is too slow for its check. A space changes a later envelope's
    /// digest, so its check also fails if its id has any record. That spares a new list a read of each.
    fn unsigned(&self, part: &Part, tip: Tip) -> Unsigned {
        let (starts, mut calls) = (tip.height.max(1), self.calls[part.rows.clone()].to_vec());
        if part.rows.start > 0
            && let Some(call) = calls.iter_mut().find(|call| call.len() < MAX_CALL_BYTES)
        {
            call.push(' ');
        }
        Unsigned {
            signer: self.key.member,
            starts: Some(starts),
            expires: starts.saturating_add(MAX_PAYMENT_LIFE_BLOCKS),
            payment_id: Some(part.payment_id.clone()),
            call: None,
            calls: Some(calls),
            key: Some(self.key.key.public()),
        }
    }
}

/// What the witnesses have against an envelope. It is long, so further nodes get it only as earlier ones end or lag.
async fn objection(nodes: Nodes, tip: Tip, unsigned: &Unsigned) -> Result<Option<Objection>, Error> {
    let turns = Semaphore::new(nodes.witnesses());
    let ask = async |client: Client| {
        let _turn = timeout(2 * SURVEY, turns.acquire()).await;
        match client.on_chain(tip.chain_id).check(unsigned, tip.height).await {
            Ok(()) => Ok(None),
            Err(Error::Refused(problem)) if !problem.is_retryable() => Ok(Some(Objection(problem))),
            Err(error) => Err(error),
        }
    };
    nodes.agree(ask).await
}
