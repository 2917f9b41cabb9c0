//! Gathers validators' signatures on one answer, until they make a proof.

use crate::{Client, Error, Nodes, Verifier, nodes::POLL};
use futures::{StreamExt, stream::FuturesUnordered};
use std::time::Duration;
use stepwise_types::{
    Height,
    api::{Cause, Problem, ProofForm, ProvenAnswer, SignedAnswer},
};
use tokio::time::Instant;

/// Once one validator has answered, the others get this long before all are asked again.
const GRACE: Duration = Duration::from_secs(3);

impl Verifier {
    /// Asks all nodes at once. Signatures add up only on the same block, so if the nodes are at different heights, it
    /// has them all wait for the next one.
    pub(crate) async fn gather(
        &self,
        nodes: &Nodes,
        request: &str,
        mut min_height: Height,
    ) -> Result<ProvenAnswer, Error> {
        loop {
            let ask = async |client: &Client| {
                client.proof_as(request, min_height, Some(ProofForm::Signed), Some(POLL), self).await
            };
            let mut asked = FuturesUnordered::from_iter(nodes.clients().iter().map(ask));
            let (mut answers, mut errors, mut lack) = (Vec::<ProvenAnswer>::new(), Vec::new(), String::new());
            let mut end = None;
            while let Some(Some(result)) = nodes.deadline.limit_to(end, asked.next()).await {
                match result {
                    Ok(answer) => {
                        let joined = joined(answer, &answers);
                        match self.check(&joined) {
                            Ok(()) => return Ok(joined),
                            Err(short) => lack = short.0,
                        }
                        answers.push(joined);
                        end = end.or(Some(Instant::now() + GRACE));
                    }
                    Err(error) => errors.push(error),
                }
            }
            let may_mend = !asked.is_empty()
                || errors.iter().any(Error::is_retryable)
                || answers.iter().any(|it| it.height != answers[0].height);
            drop(asked);
            let highest = answers.iter().map(|it| it.height).max();
            let Some(highest) = highest.filter(|_| may_mend && Instant::now() < nodes.deadline()) else {
                let detail = errors
                    .iter()
                    .fold(format!("too few validators have signed; name more. {lack}"), |all, it| {
                        format!("{all}; {it}")
                    });
                return Err(if may_mend {
                    Problem::new(Cause::NotYet, detail).into()
                } else {
                    Error::Address(detail)
                });
            };
            min_height = highest + 1;
        }
    }
}

/// An answer with the signatures of all that say the same.
fn joined(answer: ProvenAnswer, others: &[ProvenAnswer]) -> ProvenAnswer {
    let Some(mut signed) = SignedAnswer::from_proof(&answer.proof) else { return answer };
    let alike = others
        .iter()
        .filter(|it| it.header == answer.header)
        .filter_map(|it| SignedAnswer::from_proof(&it.proof));
    signed.signatures.extend(alike.filter(|it| it.result == signed.result).flat_map(|it| it.signatures));
    ProvenAnswer { proof: signed.to_proof(), ..answer }
}
