//! Answers that count only once more than a third of the nodes give them.

use crate::{
    Client, Error, Nodes,
    nodes::{REST, SURVEY, not_yet},
};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{
    collections::{BTreeMap, VecDeque},
    mem::discriminant,
    time::Duration,
};
use stepwise_types::{
    Hash, Height, NonceTag, Void,
    api::{Problem, Status},
};
use tokio::time::{Instant, sleep, timeout};

/// How soon a node is asked again for an answer that changes with the blocks.
pub(crate) const PAUSE: Duration = Duration::from_millis(100);

/// The different answers of one node that are kept, for a slower node to match.
pub(crate) const REMEMBERED: usize = 8;

/// A chain, and a height that it has reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    /// The chain.
    pub chain_id: Hash,
    /// The height.
    pub height: Height,
    /// What a new transaction must differ from.
    pub void: Option<Void>,
}

impl Tip {
    fn tag(&self) -> Option<NonceTag> {
        self.void.map(|void| void.nonce_tag)
    }

    /// Whether a recovery has given up blocks since the chain was at `earlier`.
    pub(crate) fn follows_loss_since(&self, earlier: Self) -> bool {
        self.tag().is_some() && self.tag() != earlier.tag()
    }
}

impl Nodes {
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
            Status { chain_id, height, void, .. } if is_wanted(&chain_id) => {
                Ok(Tip { chain_id, height, void })
            }
            status => Err(client.on_other_chain(status.chain_id)),
        };
        let judge = |answers: &[Tip]| {
            let mut chains = BTreeMap::<Hash, Vec<Tip>>::new();
            for tip in answers {
                chains.entry(tip.chain_id).or_default().push(*tip);
            }
            let tips = Vec::from_iter(chains.into_values().filter_map(|mut tips| {
                tips.sort_unstable_by_key(|tip| tip.height);
                let has_witnesses = |tip: &&Tip| {
                    let alike = tips.iter().filter(|it| it.height >= tip.height && it.tag() == tip.tag());
                    alike.count() >= self.witnesses()
                };
                tips.iter().rev().find(has_witnesses).copied()
            }));
            (!tips.is_empty()).then_some(tips)
        };
        match self.gather(async |node: Self| node.retry(&attempt).await, judge, SURVEY).await?[..] {
            [one, other, ..] => Err(Error::two_chains(one.chain_id, other.chain_id)),
            ref tips => Ok(tips[0]),
        }
    }

    /// The tip of one chain by the deciding nodes. One of two could otherwise choose how long a payment lives.
    pub async fn agreed_tip(&self, chain_id: Hash) -> Result<Tip, Error> {
        self.deciding(async |nodes: Self| nodes.tip(|served| *served == chain_id).await).await
    }

    /// Waits until the deciding nodes are past `tip`, or have begun again after a loss, from whichever height.
    pub(crate) async fn tip_after(&self, tip: Tip) -> Result<Tip, Error> {
        loop {
            let reached = timeout(SURVEY, self.reach(tip.height + 1)).await;
            let now = self.agreed_tip(tip.chain_id).await?;
            if now.height > tip.height || now.follows_loss_since(tip) {
                return Ok(now);
            }
            reached.unwrap_or(Ok(()))?;
            if Instant::now() >= self.deadline() {
                return Err(not_yet(format!("the nodes agree on no block after {}", tip.height)));
            }
            sleep(PAUSE).await;
        }
    }

    /// Asks every node again and again for an answer that changes with the blocks, until the witnesses have given
    /// answers with one `key`. Gives each such group. If it `surveys`, it gives the other nodes a moment too.
    pub(crate) async fn concur<T: Clone, K: PartialEq, F>(
        &self,
        attempt: impl Fn(Client) -> F,
        key: impl Fn(&T) -> K,
        surveys: bool,
    ) -> Result<Vec<Vec<T>>, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let ask = async |index: usize, rest: Duration| {
            sleep(rest).await;
            (index, attempt(self.clients()[index].clone()).await)
        };
        let places = 0..self.clients().len();
        let mut asked = FuturesUnordered::from_iter(places.clone().map(|index| ask(index, Duration::ZERO)));
        let mut heard = Vec::from_iter(places.map(|_| Heard { answers: VecDeque::new(), error: None }));
        let (survey_end, mut groups) = (self.deadline().min(Instant::now() + SURVEY), Vec::new());
        while groups.is_empty() || surveys && heard.iter().any(Heard::is_silent) {
            let end = (!groups.is_empty()).then_some(survey_end);
            let Some(Some((index, result))) = self.deadline.limit_to(end, asked.next()).await else { break };
            let rest = heard[index].note(result.map(|answer| (key(&answer), answer)));
            asked.extend(rest.map(|rest| ask(index, rest)));
            // A liar can take its word back, but not its witness.
            groups = Some(self.groups(&heard)).filter(|now| !now.is_empty()).unwrap_or(groups);
            if groups.is_empty()
                && let Some(refusal) = self.verdict(&heard)
            {
                return Err(refusal);
            }
            // A refusal too needs its witnesses, so it waits for those that have yet to speak.
            let ruled_out = heard.iter().filter(|node| node.is_ruled_out()).count();
            if heard.len() - ruled_out < self.witnesses()
                && (ruled_out >= self.witnesses() || !heard.iter().any(Heard::is_silent))
            {
                break;
            }
        }
        if groups.is_empty() {
            return Err(self.discord(&heard));
        }
        if surveys {
            self.prefer(heard.iter().position(|node| !node.answers.is_empty()).unwrap_or(0));
        }
        Ok(groups)
    }

    /// The answers that have their witnesses, one from each node.
    fn groups<K: PartialEq, T: Clone>(&self, heard: &[Heard<K, T>]) -> Vec<Vec<T>> {
        let (mut keys, mut groups) = (Vec::new(), Vec::new());
        for (key, _) in heard.iter().flat_map(|node| &node.answers) {
            if !keys.contains(&key) {
                keys.push(key);
                let same =
                    heard.iter().filter_map(|node| node.answers.iter().find(|(other, _)| other == key));
                let same = Vec::from_iter(same.map(|(_, answer)| answer));
                groups.extend((same.len() >= self.witnesses()).then(|| same.into_iter().cloned().collect()));
            }
        }
        groups
    }

    /// A refusal of the request itself, if it has its witnesses. No other node's answer or silence then holds it up.
    fn verdict<K, T>(&self, heard: &[Heard<K, T>]) -> Option<Error> {
        let errors = heard.iter().filter_map(|node| node.error.as_ref());
        let refusals = errors.filter(|error| !error.is_retryable() && !error.rules_out_node());
        let refusals = Vec::from_iter(refusals.filter_map(Error::problem));
        let is_witnessed =
            |one: &&&Problem| refusals.iter().filter(|it| it.title == one.title).count() >= self.witnesses();
        refusals.iter().find(is_witnessed).map(|problem| Error::Refused((*problem).clone()))
    }

    /// Why the nodes did not concur. An error too stands as it is only if it has its witnesses.
    fn discord<K: PartialEq, T>(&self, heard: &[Heard<K, T>]) -> Error {
        let errors = Vec::from_iter(heard.iter().zip(self.clients()).filter_map(|(node, client)| {
            let (url, reason) = (client.url().to_owned(), "none came before the deadline".to_owned());
            node.error.clone().or(node.is_silent().then_some(Error::Unreachable { url, reason }))
        }));
        let kind = |error: &Error| (discriminant(error), error.problem().map(|it| it.title.clone()));
        let is_witnessed = |error: &&Error| {
            errors.iter().filter(|other| kind(other) == kind(error)).count() >= self.witnesses()
        };
        match errors.iter().filter(is_witnessed).max_by_key(|error| error.is_retryable()) {
            Some(error) if heard.iter().all(|node| node.answers.is_empty()) => error.clone(),
            _ => self.too_few(errors.into_iter().next()),
        }
    }

    fn too_few(&self, error: Option<Error>) -> Error {
        let cause = error.map_or("they differ".to_owned(), |error| error.to_string());
        let (needed, named) = (self.witnesses(), self.clients().len());
        let advice = if named == 2 {
            ". To do without one, name a third, or give --trust-either if you run both"
        } else {
            ""
        };
        not_yet(format!("{needed} of the {named} nodes must give one answer; {cause}{advice}"))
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
            error => Err(self.too_few(error)),
        }
    }
}

/// What one node has answered lately, by key.
struct Heard<K, T> {
    answers: VecDeque<(K, T)>,
    error: Option<Error>,
}

impl<K: PartialEq, T> Heard<K, T> {
    fn is_silent(&self) -> bool {
        self.answers.is_empty() && self.error.is_none()
    }

    fn is_ruled_out(&self) -> bool {
        self.answers.is_empty() && self.error.as_ref().is_some_and(|error| !error.is_retryable())
    }

    /// Gives the rest after which the node is asked again, if it ever is.
    fn note(&mut self, result: Result<(K, T), Error>) -> Option<Duration> {
        match result {
            Ok(answer) => {
                self.answers.retain(|(key, _)| *key != answer.0);
                self.answers.push_front(answer);
                self.answers.truncate(REMEMBERED);
                self.error = None;
                Some(PAUSE)
            }
            Err(error) => {
                let error = self.error.insert(error);
                error.is_retryable().then(|| error.retry_after().unwrap_or(REST).max(PAUSE))
            }
        }
    }
}
