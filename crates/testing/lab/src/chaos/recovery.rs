//! Heals a fault, and watches the nodes come back: in time, and without a word before they have caught up.

use super::{
    Kind,
    cluster::{Cluster, POLL},
    strike::now_ms,
};
use crate::{network::Validator, report::Check};
use anyhow::Result;
use futures::future::{join, join_all, try_join_all};
use std::time::Instant;
use stepwise_admin::marks::{self, LastWitness};
use stepwise_home::Home;
use stepwise_offline::traffic::account_query;
use stepwise_types::{
    Height,
    api::{Cause, Condition, NodeStatus},
};
use tokio::time::sleep;

/// How long validators without marks are watched before operators vouch for them.
const SILENT_BLOCKS: u32 = 4;

/// How one node came back.
struct Return {
    seconds: f64,
    blocks: u64,
}

impl Cluster<'_> {
    /// Heals a fault, and returns when the chain goes on and every node serves and votes.
    pub async fn recover(&self, kind: Kind, victims: &[usize], landed_ms: u64) -> Result<()> {
        let restarts = !kind.cuts_wires() && kind != Kind::Pause;
        let floor = if restarts { self.held_by_any_quorum().await } else { 0 };
        let (mut healed, mut healed_ms) = (Instant::now(), now_ms());
        self.heal(kind, victims)?;
        if kind == Kind::PowerCut && self.scene.devnet.witnesses.is_empty() {
            self.expect("the nodes to ask for a person", self.check_silence()).await?;
            (healed, healed_ms) = (Instant::now(), now_ms());
            // The others must join by themselves.
            let vouch =
                async |node: &Validator| marks::vouch(&Home::open(&node.home)?, &LastWitness::GONE).await;
            try_join_all(self.scene.devnet.nodes[self.tolerated()..].iter().map(vouch)).await?;
        }

        self.record_fault(kind, victims, landed_ms);

        let resumed = async {
            self.reach(|tip| tip.time_ms >= healed_ms).await;
            healed.elapsed().as_secs_f64()
        };
        let returns = join_all((0..self.clients.len()).map(async |node| {
            let is_victim = victims.contains(&node);
            if is_victim && kind == Kind::Damage {
                self.read_damaged_page(node).await;
                // The damage does no harm until it is found.
                self.record_fault(kind, &[node], landed_ms);
            }
            self.watch_return(node, if is_victim { floor } else { 0 }, healed).await
        }));
        let what = format!("the nodes to recover from {kind}");
        let (resumed_seconds, returns) = self.expect(&what, join(resumed, returns)).await?;

        let block_seconds = self.block_time.as_secs_f64();
        let slowest =
            victims.iter().map(|&node| &returns[node]).max_by(|a, b| a.seconds.total_cmp(&b.seconds));
        self.findings.amend(|fault| {
            fault.back_seconds = slowest.map(|node| node.seconds);
            fault.finality_after_blocks = kind.stops_chain().then_some(resumed_seconds / block_seconds);
            let replayed =
                slowest.filter(|_| !kind.stops_chain() && !matches!(kind, Kind::Empty | Kind::Damage));
            fault.catch_up_speed = replayed
                .filter(|node| node.blocks > 0)
                .map(|node| node.blocks as f64 * block_seconds / node.seconds);
        });
        let is_whole = async {
            while !self
                .statuses()
                .await
                .iter()
                .all(|it| it.as_ref().is_some_and(|it| it.voting && self.is_level(it)))
            {
                sleep(POLL).await;
            }
        };
        self.expect(&what, is_whole).await
    }

    /// Returns once every node has named the remedy for a few block times. None may serve or vote meanwhile.
    async fn check_silence(&self) {
        let mut since = Instant::now();
        while since.elapsed() < self.block_time * SILENT_BLOCKS {
            for (node, status) in self.statuses().await.into_iter().enumerate() {
                if status.as_ref().is_some_and(|it| it.voting || it.condition == Condition::Serving) {
                    let detail =
                        format!("node {node} served or voted after a power cut, on the word of its disk");
                    return self.findings.fail(Check::Finality, detail);
                }
                if !status.and_then(|it| it.reason).is_some_and(|reason| reason.contains("node vouch")) {
                    since = Instant::now();
                }
            }
            sleep(POLL).await;
        }
    }

    /// A height that more than f running nodes hold. A restarted node hears of it from any quorum.
    async fn held_by_any_quorum(&self) -> Height {
        let mut heights: Vec<Height> =
            self.statuses().await.iter().flatten().map(|it| it.applied_height).collect();
        heights.sort_unstable();
        heights.into_iter().rev().nth(self.tolerated()).unwrap_or(0)
    }

    fn is_level(&self, status: &NodeStatus) -> bool {
        status.condition == Condition::Serving && status.applied_height + 1 >= self.tip().height
    }

    /// Waits until a node serves the tip. Below `floor` it must neither serve nor vote.
    async fn watch_return(&self, node: usize, floor: Height, healed: Instant) -> Return {
        let (mut first, mut is_sound) = (None, true);
        loop {
            let shown = (self.scene.shown_by)(node);
            if let Ok(status) = self.clients[node].node().await {
                let height = status.applied_height;
                if is_sound && let Some((check, deed)) = too_soon(&status, shown, floor) {
                    self.findings.fail(check, format!("node {node} at block {height} {deed}"));
                    is_sound = false;
                }
                // A node that is opening its disk reports no height.
                first = first.or((height > 0).then_some(height));
                if self.is_level(&status) {
                    let (seconds, blocks) =
                        (healed.elapsed().as_secs_f64(), height.saturating_sub(first.unwrap_or(height)));
                    return Return { seconds, blocks };
                }
            }
            sleep(POLL).await;
        }
    }

    /// Reads the damaged account until the node says that it has halted.
    async fn read_damaged_page(&self, node: usize) {
        let request = account_query(&self.rig.quiet_account);
        loop {
            match self.clients[node].query(&request, 0).await {
                Err(error) if error.is(Cause::Halted) => return,
                Err(_) => sleep(POLL).await,
                Ok(_) => {
                    let detail =
                        format!("node {node} answered {request} from a damaged page, and did not stop");
                    return self.findings.fail(Check::Answers, detail);
                }
            }
        }
    }
}

/// What a node does that it may not. It has shown block `shown`, and `floor` was final when it started.
fn too_soon(status: &NodeStatus, shown: Height, floor: Height) -> Option<(Check, String)> {
    let (height, serves) = (status.applied_height, status.condition == Condition::Serving);
    if serves && height < shown {
        Some((Check::Finality, format!("served clients, after it had shown block {shown} as final")))
    } else if serves && height < floor {
        Some((Check::Answers, format!("served clients, though block {floor} was final when it started")))
    } else if status.voting && height < floor {
        Some((Check::Recovery, format!("voted, though block {floor} was final when it started")))
    } else {
        None
    }
}
