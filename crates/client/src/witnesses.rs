//! Answers that count only once more than a third of the nodes give them.

use crate::{
    Client, Error, Nodes,
    nodes::{SURVEY, not_yet},
};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeMap, time::Duration};
use stepwise_types::{Hash, Height};
use tokio::time::timeout;

/// A chain, and a height that it has reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    /// The chain.
    pub chain_id: Hash,
    /// The height.
    pub height: Height,
}

impl Nodes {
    /// More than a third of the nodes, so that one of them is honest unless over a third lie.
    pub fn witnesses(&self) -> usize {
        self.clients().len() / 3 + 1
    }

    /// Asks all nodes at once, each until it answers, and gives the first answer that has its witnesses.
    pub async fn agree<T: Clone + PartialEq, F>(&self, attempt: impl Fn(Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let ask = async |node: Self| node.retry(&attempt).await;
        self.gather(ask, |answers| self.witnessed(answers).cloned(), Duration::ZERO).await
    }

    /// The one chain that the witnesses serve, of those that `is_wanted`, and the highest block that they have reached.
    pub async fn tip(&self, is_wanted: impl Fn(&Hash) -> bool) -> Result<Tip, Error> {
        let attempt = async |client: Client| match client.status().await? {
            status if is_wanted(&status.chain_id) => Ok((status.chain_id, status.height)),
            status => Err(client.on_other_chain(status.chain_id)),
        };
        let judge = |answers: &[(Hash, Height)]| {
            let mut chains = BTreeMap::<Hash, Vec<Height>>::new();
            for &(chain_id, height) in answers {
                chains.entry(chain_id).or_default().push(height);
            }
            let tips = Vec::from_iter(chains.into_iter().filter_map(|(chain_id, mut heights)| {
                heights.sort_unstable();
                Some(Tip { chain_id, height: *heights.iter().nth_back(self.witnesses() - 1)? })
            }));
            (!tips.is_empty()).then_some(tips)
        };
        match self.gather(async |node: Self| node.retry(&attempt).await, judge, SURVEY).await?[..] {
            [one, other, ..] => Err(Error::Address(format!(
                "the nodes serve different chains, {} and {}: name only those of one",
                one.chain_id, other.chain_id
            ))),
            ref tips => Ok(tips[0]),
        }
    }

    pub(crate) fn witnessed<'a, T: PartialEq>(&self, answers: &'a [T]) -> Option<&'a T> {
        answers.iter().find(|one| answers.iter().filter(|other| other == one).count() >= self.witnesses())
    }

    /// Runs `ask` on every node at once, until `judge` can tell from the answers so far. Slower nodes then have
    /// `grace` to add theirs.
    pub(crate) async fn gather<T, V, F>(
        &self,
        ask: impl Fn(Self) -> F,
        judge: impl Fn(&[T]) -> Option<V>,
        grace: Duration,
    ) -> Result<V, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut asked = FuturesUnordered::from_iter(self.one_by_one().map(ask));
        let (mut answers, mut errors) = (Vec::new(), Vec::new());
        while let Some(result) = asked.next().await {
            match result {
                Ok(answer) => answers.push(answer),
                Err(error) => errors.push(error),
            }
            let Some(verdict) = judge(&answers) else { continue };
            if grace.is_zero() {
                return Ok(verdict);
            }
            let late = async {
                while let Some(result) = asked.next().await {
                    answers.extend(result);
                }
            };
            let _ = timeout(grace, late).await;
            return Ok(judge(&answers).unwrap_or(verdict));
        }
        match errors.into_iter().max_by_key(Error::is_retryable) {
            Some(error) if answers.is_empty() => Err(error),
            error => {
                let cause = error.map_or("they differ".to_owned(), |error| error.to_string());
                let (needed, named) = (self.witnesses(), self.clients().len());
                Err(not_yet(format!("{needed} of the {named} nodes must give one answer; {cause}")))
            }
        }
    }
}
