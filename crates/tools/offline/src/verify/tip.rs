//! Checks that an audit has reached the end of the chain. A stale node still gives its blocks, and they do not show
//! that more exist.

use super::Audit;
use futures::future::join_all;
use parking_lot::Mutex;
use stepwise_client::{Error, Nodes};
use stepwise_types::{Hash, Height};

/// A node that is up to date may have run this many blocks whose seal it has yet to store.
const UNSEALED_BLOCKS: Height = 3;

/// The chain and height that a node is up to date with.
type Served = Result<(Hash, Height), Error>;

/// Each node's URL and word.
pub struct Tips(Vec<(String, Served)>);

impl Tips {
    /// Asks every node once, and again while none is up to date, since they may have just started.
    pub async fn ask(nodes: &Nodes) -> Self {
        let round = async || {
            let answers = nodes.clients().iter().map(async |client| {
                (client.url().to_owned(), client.governance().await.map(|it| (it.chain_id, it.height)))
            });
            join_all(answers).await
        };
        let last = Mutex::new(Vec::new());
        let any = nodes.retry(|asked| {
            let (round, last) = (&round, &last);
            async move {
                let answers = round().await;
                let has_one = answers.iter().any(|(_, answer)| answer.is_ok());
                let own =
                    answers.iter().find(|(url, _)| url == asked.url()).map(|(_, answer)| answer.clone());
                *last.lock() = answers;
                own.filter(|_| !has_one).transpose()
            }
        });
        drop(any.await);
        Self(last.into_inner())
    }

    /// Fails the audit unless its blocks reach as far as a node of its chain has said.
    pub fn check(self, report: &mut Audit) {
        let (tip, mut highest) = (report.tip_height, None);
        for (url, answer) in self.0 {
            let cause = match answer {
                Ok((chain, height)) if chain == report.chain_id => {
                    highest = highest.max(Some(height));
                    continue;
                }
                Ok((chain, _)) => format!("it serves chain {chain}"),
                Err(error) => error.to_string(),
            };
            report.warnings.push(format!("{url} did not say how far the chain is: {cause}"));
        }
        let doubt = match highest {
            None => "no named node is up to date".to_owned(),
            Some(height) if height > tip + UNSEALED_BLOCKS => {
                format!("a node is at height {height}, but none gave a block after {tip}")
            }
            Some(_) => return,
        };
        report.passed = false;
        report.problems.push(format!(
            "{doubt}, so the chain may have had further upgrades. Name a node that has the latest, or give --until {tip}"
        ));
    }
}
