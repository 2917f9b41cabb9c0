//! Checks that an audit has reached the end of the chain. A stale node still gives its blocks, and they do not show
//! that more exist.

use super::Audit;
use futures::future::join_all;
use parking_lot::Mutex;
use stepwise_client::{Client, Error, Nodes};
use stepwise_types::{Hash, Height, api::MAX_HOPS};

/// A node that is up to date may have run this many blocks whose seal it has yet to store.
pub const UNSEALED_BLOCKS: Height = 3;

/// What a node says of its chain.
#[derive(Clone)]
struct Word {
    chain_id: Hash,
    height: Height,
    /// How far a quorum has told it that the chain is. A node that is cut off still serves for a while.
    confirmed: Result<Height, Error>,
}

type Served = Result<Word, Error>;

async fn word_of(client: &Client) -> Served {
    let (confirmed, chain) = (client.ask_tip(MAX_HOPS).await, client.governance().await?);
    Ok(Word { chain_id: chain.chain_id, height: chain.height, confirmed })
}

fn confirmed(served: &Served) -> Result<Height, Error> {
    served.clone()?.confirmed
}

/// Each node's URL and word.
pub struct Tips(Vec<(String, Served)>);

impl Tips {
    /// Asks every node once, and again while none is up to date, since they may have just started.
    pub async fn ask(nodes: &Nodes) -> Self {
        let round = async || {
            let answers =
                nodes.clients().iter().map(async |client| (client.url().to_owned(), word_of(client).await));
            join_all(answers).await
        };
        let last = Mutex::new(Vec::new());
        let any = nodes.retry(|asked| {
            let (round, last) = (&round, &last);
            async move {
                let answers = round().await;
                let has_one = answers.iter().any(|(_, answer)| confirmed(answer).is_ok());
                let own =
                    answers.iter().find(|(url, _)| url == asked.url()).map(|(_, answer)| confirmed(answer));
                *last.lock() = answers;
                own.filter(|_| !has_one).transpose()
            }
        });
        drop(any.await);
        Self(last.into_inner())
    }

    /// Fails the audit unless its blocks reach as far as a node of its chain has said.
    pub fn check(self, report: &mut Audit) {
        let (tip, mut highest, mut is_confirmed) = (report.tip_height, 0, false);
        for (url, answer) in self.0 {
            let cause = match answer {
                Ok(Word { chain_id, .. }) if chain_id != report.chain_id => {
                    format!("it serves chain {chain_id}")
                }
                Ok(Word { height, confirmed: Ok(confirmed), .. }) => {
                    (highest, is_confirmed) = (highest.max(height).max(confirmed), true);
                    continue;
                }
                Ok(Word { height, confirmed: Err(error), .. }) => {
                    highest = highest.max(height);
                    error.to_string()
                }
                Err(error) => error.to_string(),
            };
            report.warnings.push(format!("{url} did not say how far the chain is: {cause}"));
        }
        let doubt = match highest {
            _ if !is_confirmed => "no named node is up to date".to_owned(),
            height if height > tip + UNSEALED_BLOCKS => {
                format!("a node is at height {height}, but none gave a block after {tip}")
            }
            _ => return,
        };
        report.passed = false;
        report.problems.push(format!(
            "{doubt}, so the chain may have had further upgrades. Name a node that has the latest, or give --until {tip}"
        ));
    }
}
