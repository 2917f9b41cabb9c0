//! The running nodes, as faults see them: who is hit, and how a fault is done and undone.

use super::{
    Kind, Options, disks,
    outcome::Findings,
    wires::{Cuts, Wires},
};
use crate::{
    blocking,
    demo::{Scene, Stage},
    network::{Devnet, Processes},
    record::Event,
    report::Check,
};
use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::{
    fmt::Display,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};
use stepwise_client::Client;
use stepwise_consensus::Committee;
use stepwise_home::Home;
use stepwise_types::{Header, Height, api::NodeStatus};
use tokio::time::{sleep, timeout};

/// How often a recovering node is asked how it is.
pub const POLL: Duration = Duration::from_millis(25);

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The node that never loses data, so that it has every block for the offline migration. In a soak it
/// is hit only by faults that hit all, so that its memory shows a trend.
pub const ARCHIVIST: usize = 0;

/// What faults need that is made before the load starts.
pub struct Rig {
    program: PathBuf,
    wires: Wires,
    /// The nodes in the order in which they lead.
    turns: Vec<usize>,
    /// The node that `restore` hits, and the folder of its backup.
    backup: Option<(usize, PathBuf)>,
    /// The account whose page `damage` hits. Traffic seldom touches it.
    pub quiet_account: String,
    is_soak: bool,
}

impl Rig {
    pub async fn new(stage: &Stage, program: &Path, kinds: &[Kind], options: &Options) -> Result<Self> {
        let devnet = &stage.devnet;
        let homes = devnet.nodes.iter().map(|node| Home::open(&node.home)).collect::<Result<Vec<_>, _>>()?;
        let committee = Committee::new(homes[0].genesis())?;
        let node_of = |member| homes.iter().position(|home| home.identity() == Some(member));
        let restored = 1 + (options.job.seed % (homes.len() as u64 - 1)) as usize;
        let quiet = stage.traffic.owned().last().map_or(stage.traffic.giant(), |account| &account.id);
        Ok(Self {
            program: program.to_owned(),
            wires: match kinds.iter().any(|kind| kind.cuts_wires()) {
                true => Wires::insert(devnet).await?,
                false => Wires::default(),
            },
            turns: committee.members().iter().copied().filter_map(node_of).collect(),
            backup: kinds.contains(&Kind::Restore).then(|| (restored, devnet.dir().join("backup"))),
            quiet_account: quiet.to_owned(),
            is_soak: options.soak.is_some(),
        })
    }

    /// Waits until every node has voted through a few blocks, and takes the backup.
    pub async fn settle_in(&self, devnet: &Devnet, processes: &Processes) -> Result<()> {
        let deadline = Instant::now() + patience(devnet);
        for (node, client) in devnet.clients()?.iter().enumerate() {
            while !client.node().await.is_ok_and(|status| status.voting && status.applied_height >= 2) {
                ensure!(Instant::now() < deadline, "node {node} has not begun to vote");
                sleep(POLL).await;
            }
        }
        if let Some((node, backup)) = self.backup.clone() {
            let home = devnet.nodes[node].home.clone();
            // A frozen process leaves what a snapshot of its disk would hold.
            processes.set_paused(node, true)?;
            sleep(POLL).await;
            blocking(move || disks::copy(&home, &backup)).await.context("cannot take the backup")?;
            processes.set_paused(node, false)?;
        }
        Ok(())
    }
}

/// How long anything may take before the run calls it stuck. It grows with what a node may have to sync.
fn patience(devnet: &Devnet) -> Duration {
    Duration::from_secs(120) + devnet.params.block_time() * 60
}

pub struct Cluster<'a> {
    pub scene: Scene<'a>,
    pub rig: &'a Rig,
    pub findings: &'a Findings,
    pub clients: Vec<Client>,
    pub block_time: Duration,
}

impl<'a> Cluster<'a> {
    pub fn new(scene: Scene<'a>, rig: &'a Rig, findings: &'a Findings) -> Result<Self> {
        let clients =
            scene.devnet.clients()?.into_iter().map(|it| it.with_timeout(REQUEST_TIMEOUT)).collect();
        scene.recorder.add(Event::Faults(Vec::new()));
        Ok(Self { block_time: scene.devnet.params.block_time(), scene, rig, findings, clients })
    }

    /// How many validators may fail.
    pub fn tolerated(&self) -> usize {
        stepwise_types::faults(self.clients.len())
    }

    /// The latest block that any node has shown.
    pub fn tip(&self) -> Header {
        self.scene.tips.borrow().header.clone()
    }

    /// Waits for a block, however long it takes.
    pub async fn reach(&self, wanted: impl Fn(&Header) -> bool) -> Header {
        // The load holds the sender for as long as faults go on.
        let _ = self.scene.tips.clone().wait_for(|tip| wanted(&tip.header)).await;
        self.tip()
    }

    /// Waits for something that must happen without a person, and ends the run if it does not.
    pub async fn expect<T>(&self, what: impl Display, work: impl Future<Output = T>) -> Result<T> {
        let patience = patience(self.scene.devnet);
        let Ok(value) = timeout(patience, work).await else {
            let states = self.statuses().await.into_iter().enumerate().map(|(node, status)| match status {
                Some(NodeStatus { condition, applied_height, voting, reason, .. }) => format!(
                    "node {node} is {condition:?} at {applied_height}{}{}",
                    if voting { "" } else { ", not voting" },
                    reason.map(|reason| format!(" ({reason})")).unwrap_or_default()
                ),
                None => format!("node {node} is silent"),
            });
            let (waited, states) =
                (humantime::format_duration(patience), states.collect::<Vec<_>>().join("; "));
            self.findings.fail(Check::Recovery, format!("waited {waited} for {what}: {states}"));
            return Err(anyhow!("it waited in vain for {what}"));
        };
        Ok(value)
    }

    pub async fn statuses(&self) -> Vec<Option<NodeStatus>> {
        join_all(self.clients.iter().map(async |client| client.node().await.ok())).await
    }

    /// The node that leads after the one that proposed `height`, if any says that it did. A soak
    /// spares the archivist.
    pub async fn leader_after(&self, height: Height) -> Option<usize> {
        let has_led = async |&node: &usize| {
            let block = self.clients[node].block(height, Duration::from_secs(1)).await;
            block.is_ok_and(|block| block.work.is_some_and(|work| work.led))
        };
        let turns = &self.rig.turns;
        let turn = join_all(turns.iter().map(has_led)).await.into_iter().position(|has_led| has_led)?;
        Some(turns[(turn + 1) % turns.len()]).filter(|&node| !(self.rig.is_soak && node == ARCHIVIST))
    }

    /// Draws the nodes that a fault hits. For a split, they are one of the halves.
    pub fn victims(&self, kind: Kind, random: &mut ChaCha8Rng) -> Vec<usize> {
        let all = 0..self.clients.len();
        let count = match (kind, &self.rig.backup) {
            (Kind::KillAll | Kind::PowerCut, _) => return all.collect(),
            (Kind::Restore, Some((node, _))) => return vec![*node],
            (Kind::Split, _) => all.len() / 2,
            (Kind::KillF | Kind::Reboot | Kind::Isolate | Kind::OneWay, _) => self.tolerated(),
            _ => 1,
        };
        let spares_archivist = self.rig.is_soak || kind.loses_data();
        let mut nodes: Vec<usize> = all.filter(|&node| !(spares_archivist && node == ARCHIVIST)).collect();
        nodes.shuffle(random);
        nodes.truncate(count);
        nodes.sort_unstable();
        nodes
    }

    pub fn inject(&self, kind: Kind, victims: &[usize], random: &mut ChaCha8Rng) -> Result<()> {
        let mut processes = self.scene.processes.lock();
        if kind.cuts_wires() {
            let others = (0..self.clients.len()).filter(|node| !victims.contains(node));
            let pairs = others.flat_map(|other| victims.iter().map(move |&it| [(it, other), (other, it)]));
            let direction = usize::from(random.random::<bool>());
            self.rig.wires.set(match kind {
                Kind::OneWay => pairs.map(|pair| pair[direction]).collect(),
                _ => pairs.flatten().collect(),
            });
        } else if kind == Kind::Pause {
            processes.set_paused(victims[0], true)?;
        } else {
            processes.kill(|node| victims.contains(&node));
        }
        if kind.reboots() {
            victims.iter().try_for_each(|&node| self.scene.devnet.reboot(node))?;
        }
        Ok(())
    }

    /// Does to a killed node's disk whatever the fault calls for.
    pub async fn spoil_disk(&self, kind: Kind, node: usize) -> Result<()> {
        let home = self.scene.devnet.nodes[node].home.clone();
        let (backup, account) = (self.rig.backup.clone(), self.rig.quiet_account.clone());
        blocking(move || match (kind, backup) {
            (Kind::Empty, _) => disks::empty(&home),
            (Kind::Restore, Some((_, backup))) => {
                disks::empty(&home).and_then(|()| disks::copy(&backup, &home))
            }
            (Kind::Damage, _) => disks::damage(&home, &account),
            _ => Ok(()),
        })
        .await
    }

    pub fn heal(&self, kind: Kind, victims: &[usize]) -> Result<()> {
        let mut processes = self.scene.processes.lock();
        if kind.cuts_wires() {
            self.rig.wires.set(Cuts::new());
            Ok(())
        } else if kind == Kind::Pause {
            processes.set_paused(victims[0], false)
        } else {
            victims
                .iter()
                .try_for_each(|&node| processes.restart(&self.scene.devnet.nodes, node, &self.rig.program))
        }
    }
}
