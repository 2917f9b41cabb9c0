//! One fault from start to end: it lands, lasts and heals, and what must hold meanwhile is checked.

use super::{
    Aim, Kind, Landed,
    cluster::{Cluster, POLL},
};
use crate::{
    record::{Event, Fault},
    report::Check,
};
use anyhow::Result;
use futures::future::join_all;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use stepwise_timekeeper::FaultKind;
use stepwise_types::Height;
use tokio::time::{sleep, timeout};

/// A node must refuse clients once it has seen no block for this many block times and this long.
const STALE_BLOCKS: u32 = 5;
const STALE_AFTER: Duration = Duration::from_secs(15);

/// The longest that a cut lasts while the chain goes on. Transactions expire after 50 blocks.
const MAX_CUT_BLOCKS: u64 = 30;

/// A fault that is about to land.
pub struct Strike {
    pub kind: Kind,
    pub aim: Aim,
    /// Whether it heals after one block, so that the next fault can hit the next.
    pub is_brief: bool,
    /// The last block after which the sweep was seen inside the giant account.
    pub inside_giant: Option<Height>,
}

impl Cluster<'_> {
    /// Injects a fault into the block under way, and returns once it has healed. Unless it is brief,
    /// every node has recovered by then.
    pub async fn strike(&self, strike: Strike, random: &mut ChaCha8Rng) -> Result<()> {
        let Strike { kind, aim, is_brief, inside_giant } = strike;
        let leader = match (kind, aim) {
            (Kind::Leader, Aim::Anywhere) => Some(self.expect("a leader", self.coming_leader()).await?),
            (Kind::Leader, _) => self.leader_after(self.tip().height).await,
            _ => None,
        };
        // An aimed fault cannot wait for a better block.
        let kind = if kind == Kind::Leader && leader.is_none() { Kind::Kill } else { kind };
        let victims = leader.map_or_else(|| self.victims(kind, random), |leader| vec![leader]);
        // The other nodes commit a block just after the first has shown it, so many faults come at once.
        let share = random.random_range(-0.9f64..0.9).max(0.0);
        if aim != Aim::LastStep {
            // The next block cannot be final until a whole block time after the tip's stamp.
            let age = Duration::from_millis(now_ms().saturating_sub(self.tip().time_ms));
            sleep(self.block_time.mul_f64(share).saturating_sub(age)).await;
        }
        let landed_ms = now_ms();
        self.inject(kind, &victims, random)?;
        let landed = Landed::new(kind, aim, victims.clone(), self.tip().height, inside_giant);
        self.scene.line.say(format_args!("Fault: {landed}"));
        let height = landed.height;
        self.findings.add(landed);

        let blocks = random.random_range(4..=12);
        if is_brief {
            let _ = timeout(self.block_time * 2, self.reach(|tip| tip.height >= height)).await;
        } else {
            self.hold(kind, &victims, height + blocks).await?;
        }
        self.spoil_disk(kind, victims[0]).await?;
        if !is_brief {
            return self.recover(kind, &victims, landed_ms).await;
        }
        self.heal(kind, &victims)?;
        self.record_fault(kind, &victims, landed_ms);
        Ok(())
    }

    /// Tells the judge of a fault that has lasted until now.
    pub fn record_fault(&self, kind: Kind, victims: &[usize], landed_ms: u64) {
        let nodes =
            self.clients.iter().enumerate().filter(|(node, _)| kind == Kind::Split || victims.contains(node));
        let kind = match kind {
            Kind::Pause => FaultKind::Pause,
            _ if kind.loses_data() => FaultKind::DataLoss,
            _ => FaultKind::Outage,
        };
        let (from, until) = (landed_ms as f64 / 1000.0, Some(now_ms() as f64 / 1000.0));
        let faults = nodes.map(|(_, client)| Fault { node: client.url().to_owned(), kind, from, until });
        self.scene.recorder.add(Event::Faults(faults.collect()));
    }

    /// Waits for a new block, and names the node that should propose the next.
    async fn coming_leader(&self) -> usize {
        loop {
            let last = self.tip().height;
            let height = self.reach(|tip| tip.height > last).await.height;
            if let Some(node) = self.leader_after(height).await
                && self.tip().height == height
            {
                return node;
            }
        }
    }

    /// Keeps a fault in place. With a quorum, the chain must reach `until` meanwhile.
    async fn hold(&self, kind: Kind, victims: &[usize], until: Height) -> Result<()> {
        match kind {
            Kind::KillAll | Kind::PowerCut => sleep(self.block_time * 2).await,
            Kind::Split => {
                let (cut_ms, all) = (now_ms(), Vec::from_iter(0..self.clients.len()));
                self.expect("the split to settle", self.check_stale(&all)).await?;
                // Nobody votes for a block before its stamp.
                let tip = self.tip();
                if tip.time_ms > cut_ms {
                    let detail = format!("block {} became final while no side had a quorum", tip.height);
                    self.findings.fail(Check::Finality, detail);
                }
            }
            Kind::Isolate => {
                let longest = self.tip().height + MAX_CUT_BLOCKS;
                tokio::select! {
                    () = self.check_stale(victims) => {}
                    result = self.go_on(kind, longest) => result?,
                }
                self.go_on(kind, until).await?;
            }
            _ => self.go_on(kind, until).await?,
        }
        Ok(())
    }

    /// Follows the chain up to `until`, and notes the longest delay of a block.
    async fn go_on(&self, kind: Kind, until: Height) -> Result<()> {
        let mut last = self.scene.tips.borrow().clone();
        while last.header.height < until {
            let next = self.reach(|tip| tip.height > last.header.height);
            self.expect(format_args!("a block during {kind}"), next).await?;
            let tip = self.scene.tips.borrow().clone();
            let late = tip.seen.duration_since(last.seen).saturating_sub(self.block_time).as_secs_f64();
            self.findings
                .amend(|fault| fault.delay_seconds = Some(fault.delay_seconds.unwrap_or(0.0).max(late)));
            last = tip;
        }
        Ok(())
    }

    /// Waits until these nodes have been without a block for too long, and checks that they refuse reads.
    async fn check_stale(&self, nodes: &[usize]) {
        let limit = (self.block_time * STALE_BLOCKS).max(STALE_AFTER) + Duration::from_secs(1);
        let check = async |&node: &usize| {
            let (mut height, mut since) = (None, Instant::now());
            loop {
                let is_overdue = since.elapsed() > limit;
                match self.clients[node].status().await {
                    Ok(status) if height != Some(status.height) => {
                        (height, since) = (Some(status.height), Instant::now());
                    }
                    Ok(status) if is_overdue => {
                        let (height, seconds) = (status.height, limit.as_secs());
                        let detail =
                            format!("node {node} still served block {height} after {seconds} s cut off");
                        return self.findings.fail(Check::Answers, detail);
                    }
                    Err(stepwise_client::Error::Refused(_)) => return,
                    _ => sleep(POLL).await,
                }
            }
        };
        join_all(nodes.iter().map(check)).await;
    }
}

/// The wall clock, which the nodes share.
pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
