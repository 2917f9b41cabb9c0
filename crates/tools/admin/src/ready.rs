//! `node ready`: whether the node on this machine is fit for its work and for a coming upgrade.

use crate::{blocks::held_blocks, may_stop, processes::local_client, room::Need};
use anyhow::Context;
use indicatif::{HumanBytes, HumanDuration};
use serde::Serialize;
use std::{fs, num::NonZeroUsize, time::Duration};
use stepwise_client::{Client, governance::nothing_pending, without_login};
use stepwise_home::Home;
use stepwise_offline::machine::{CalibrateOptions, calibrate, rough_capacity};
use stepwise_state::Range;
use stepwise_types::{
    Hash, Height, Params,
    api::{Condition, Governance, Leave, NodeStatus, PendingUpgrade, Stage, Work},
    capacity::{block_weight_for, capacity_of},
};
use stepwise_witness::Custody;

/// The blocks whose times are judged, and how many of them a stall may have made late.
const JUDGED_BLOCKS: usize = 120;
const LATE_BLOCKS: usize = 6;

/// The headers' pages and branches, with the dead ones among them, take this percentage of their keys and values.
const CACHED_PERCENT: u64 = 130;

/// A page and its branch, for each of two accounts.
const READS_PER_TRANSFER: f64 = 4.0;

/// What an operator expects of a node, beyond that it works.
#[derive(clap::Args)]
pub struct Expected {
    /// The hash in the upgrade's notice, which must be the one on chain
    #[arg(long, value_name = "HEX")]
    code_hash: Option<Hash>,
    /// The height in the upgrade's notice, which must be the one on chain
    #[arg(long)]
    height: Option<Height>,
    /// Also time this machine on the dearest full blocks. It takes every core for a while, and up to 2 GB of disk
    #[arg(long)]
    calibrate: bool,
}

/// One finding.
#[derive(Serialize)]
pub struct Check {
    /// What was checked.
    pub name: &'static str,
    /// Whether it is as it should be.
    pub holds: bool,
    /// What was found.
    pub detail: String,
}

fn check(name: &'static str, holds: bool, detail: impl ToString) -> Check {
    Check { name, holds, detail: detail.to_string() }
}

impl Expected {
    /// Checks the node of a home. It also gives the node's condition, if that answers.
    pub async fn check(&self, home: &Home) -> anyhow::Result<(Vec<Check>, Option<Condition>)> {
        let mut checks = vec![match home.check_keys_are_private() {
            Ok(()) => check("keys", true, "no other user can read them"),
            Err(error) => check("keys", false, error),
        }];
        if home.keys().is_some() {
            checks.push(witness(home).await.unwrap_or_else(|error| check("witness", false, error)));
        }
        let client = local_client(home)?;
        let asked = self.ask(home, &client, &mut checks).await;
        checks.extend(asked.as_ref().err().map(|error| check("node", false, format!("{error:#}"))));
        Ok((checks, asked.ok()))
    }

    async fn ask(&self, home: &Home, client: &Client, checks: &mut Vec<Check>) -> anyhow::Result<Condition> {
        let node = may_stop::own_node(home, client).await?;
        let state = node.reason.clone().unwrap_or(format!("serves at height {}", node.applied_height));
        checks.push(check(
            "node",
            node.condition == Condition::Serving,
            format!("version {}: {state}", node.version),
        ));
        if node.identity.is_some() {
            checks.extend(witness_time(home, &node));
            checks.extend(node.voting.then(|| power_cut(&node)));
            checks.extend(voting(&node, may_stop::ask(home, client, &node, true).await?));
        }
        checks.extend(upkeep(&node));
        let chain =
            if node.condition == Condition::Serving { Some(client.governance().await?) } else { None };
        // A node that does not serve cannot say, but its state can.
        let has_upgrade =
            chain.as_ref().is_none_or(|it| it.pending.is_some() || it.migration.progress.phase.is_open());
        checks.extend([disk(&node, Need::of(home, has_upgrade)), memory(&node, header_bytes(home))?]);
        if let Some(chain) = chain {
            let params = home.genesis().params.at_height(&chain.block_times, chain.height);
            let since = chain.block_times.last().map_or(1, |change| change.height);
            let blocks = held_blocks(client, (since..=chain.height).rev().take(JUDGED_BLOCKS)).await?;
            checks.push(budget(
                &Vec::from_iter(blocks.iter().filter_map(|block| block.work)),
                params.budget_ms,
            ));
            checks.push(self.notice(&chain));
            checks.extend(chain.pending.as_ref().and_then(|pending| trial(pending, &node)));
            let now = chain.rules.capacity.unwrap_or(capacity_of(chain.block_weight, params.block_time_ms));
            let coming = chain.rules.capacity_change.as_ref().filter(|change| change.ending.is_none());
            let capacity = coming.map_or(now, |change| change.to.capacity.max(now));
            let (name, timed) = match self.calibrate {
                true => ("speed", speed(home, &params, capacity)),
                false => ("machine", machine(home, &node, capacity)),
            };
            checks.push(timed.unwrap_or_else(|error| check(name, false, format!("{error:#}"))));
        }
        Ok(node.condition)
    }

    fn notice(&self, chain: &Governance) -> Check {
        let Some(PendingUpgrade { terms, sequence, ready, needed, validators, .. }) = &chain.pending else {
            return check(
                "upgrade",
                self.code_hash.is_none() && self.height.is_none(),
                nothing_pending(chain),
            );
        };
        let matches = self.code_hash.is_none_or(|hash| hash == terms.code_hash)
            && self.height.is_none_or(|height| height == terms.height);
        let detail = format!(
            "{}{} at height {}, in about {}, by motion {sequence}; {ready} of {} validators are ready, and {needed} must be",
            if matches { "" } else { "not as in your notice: the chain has " },
            terms.code_hash,
            terms.height,
            HumanDuration(Duration::from_millis(chain.timetable().ms_until(terms.height))),
            validators.len(),
        );
        check("upgrade", matches, detail)
    }
}

async fn witness(home: &Home) -> anyhow::Result<Check> {
    let custody = Custody::open(home)?;
    custody.memory().check()?;
    let held = if custody.holds_mark().await? { "its mark" } else { "no mark" };
    let detail = match &home.config().witness {
        Some(url) => format!("{} holds {held}", without_login(url)),
        None => format!("this machine's memory holds {held}"),
    };
    Ok(check("witness", true, detail))
}

/// The node's notices about its certificates and its archive. One that only warns of an expiry fails nothing.
fn upkeep(node: &NodeStatus) -> impl Iterator<Item = Check> {
    node.notices.iter().filter_map(|notice| match &*notice.kind {
        "certificate-unusable" => Some(check("certificates", false, &notice.detail)),
        "certificate-expiring" => Some(check("certificates", true, &notice.detail)),
        "archive-failing" => Some(check("archive", false, &notice.detail)),
        _ => None,
    })
}

fn witness_time(home: &Home, node: &NodeStatus) -> Option<Check> {
    let (url, time) = (without_login(home.config().witness.as_ref()?), node.witness_ms?);
    let detail = format!("{url} takes {time} ms to record a vote, and each block waits for two or three");
    Some(check("witness-time", node.slow_witness_ms().is_none(), detail))
}

/// Either answer is safe, so neither fails. A validator knows only of the peers that it has heard in a roll call.
fn power_cut(node: &NodeStatus) -> Check {
    let (count, needed) = (node.remotely_witnessed, stepwise_types::quorum(node.validators));
    let outcome =
        if count >= needed { "would come back unattended" } else { "may need its operators to vouch" };
    let detail = format!(
        "after one on all validators, the chain {outcome}: {count} of {} are known to have a remote witness, and a quorum is {needed}",
        node.validators
    );
    check("power-cut", true, detail)
}

/// A network that needs this validator has no failure to spare, which is no state to upgrade in.
fn voting(node: &NodeStatus, leave: Leave) -> [Check; 2] {
    let verb = if node.voting { "votes" } else { "does not vote" };
    let detail = format!("it {verb}, and sees {} others vote", node.peers);
    [check("voting", node.voting, detail), check("margin", leave.may_stop, leave.to_string())]
}

/// A node that is fetching its state may have none.
fn header_bytes(home: &Home) -> u64 {
    stepwise_chain::Disks::peek(home.dir()).map_or(0, |(tree, _)| tree.totals(Range::Headers).bytes)
}

fn disk(node: &NodeStatus, need: anyhow::Result<Need>) -> Check {
    let (holds, detail) = need.map_or_else(|error| (false, format!("{error:#}")), |it| it.verdict(node));
    check("disk", holds, detail)
}

/// The node must have room to grow by as much as it has ever held. Headers that do not fit beside it cost reads.
fn memory(node: &NodeStatus, header_bytes: u64) -> anyhow::Result<Check> {
    let figures = fs::read_to_string("/proc/meminfo").context("/proc/meminfo")?;
    let line =
        figures.lines().find_map(|line| line.strip_prefix("MemAvailable:")?.trim().strip_suffix(" kB"));
    let available = line.context("/proc/meminfo has no MemAvailable")?.parse::<u64>()? << 10;
    let available = available.min(node.memory_room_bytes.unwrap_or(u64::MAX));
    let peak = node.peak_rss_bytes.unwrap_or(0);
    let headers = header_bytes * CACHED_PERCENT / 100;
    let uncached = headers.saturating_sub(available) as f64 / headers.max(1) as f64;
    let cost = match uncached > 0.0 {
        true => format!(
            ". Without it, 1,000 transfers take up to {:.0} reads from the disk",
            uncached * READS_PER_TRANSFER * 1000.0
        ),
        false => String::new(),
    };
    let detail = format!(
        "{} available; the node has held up to {}, and caching every account's header takes {}{cost}",
        HumanBytes(available),
        HumanBytes(peak),
        HumanBytes(headers)
    );
    Ok(check("memory", available >= peak, detail))
}

/// A node that has just started has timed few blocks, and a stall makes as many of those late.
fn budget(works: &[Work], budget_ms: u64) -> Check {
    let timed = works.iter().filter(|work| !work.catching_up);
    let times: Vec<f64> = timed.map(|work| work.total_ms).collect();
    let late = times.iter().filter(|&&time| time > budget_ms as f64).count();
    let (count, worst) = (times.len(), times.into_iter().fold(0.0, f64::max));
    let detail =
        format!("{late} of the last {count} blocks took over {budget_ms} ms; the worst took {worst:.0} ms");
    check("budget", late <= LATE_BLOCKS && 2 * late <= count, detail)
}

/// The validator's own report on chain, which says that this version compiled the code and tried it.
fn trial(pending: &PendingUpgrade, node: &NodeStatus) -> Option<Check> {
    let report = pending.validators.iter().find(|report| Some(report.identity) == node.identity)?;
    let detail = match &report.obstacle {
        _ if report.ready => "this node holds the authorized module, and has reported that it can run it",
        _ if pending.stage == Stage::Authorized => {
            "nobody has uploaded the module: run `stepwise upgrade upload`"
        }
        Some(obstacle) => obstacle,
        None => "this node's report is not on chain yet",
    };
    Some(check("code", report.ready, detail))
}

/// Whether this is a minimum machine, by the node's own blocks. Until those were busy enough, it times a few small ones.
fn machine(home: &Home, node: &NodeStatus, capacity: u64) -> anyhow::Result<Check> {
    let (carried, least, source) = match node.carries {
        Some(carried) => (carried, capacity, "by its recent blocks it carries about"),
        // That is too rough to fail a machine unless a full block would pass the whole budget.
        None => (
            rough_capacity(home.dir())?,
            capacity / 2,
            "`--calibrate` measures it; by a short trial it carries at most",
        ),
    };
    let detail = format!("the chain's capacity is {capacity} transfers a second; {source} {carried}");
    Ok(check("machine", carried >= least, detail))
}

/// Whether this machine runs the dearest full block in half the budget.
fn speed(home: &Home, params: &Params, capacity: u64) -> anyhow::Result<Check> {
    let threads = NonZeroUsize::new(home.config().threads);
    let report = calibrate(&CalibrateOptions {
        threads: threads.map_or_else(std::thread::available_parallelism, Ok)?,
        snapshot: None,
        budget: Some(params.budget()),
        scratch: home.dir().to_owned(),
        full_weight: Some(block_weight_for(capacity, params.block_time_ms)),
    })?;
    let mut detail = format!(
        "the chain's capacity is {capacity} transfers a second, and this machine carries {}",
        report.capacity
    );
    detail.extend(report.problems.iter().map(|problem| format!(": {problem}")));
    Ok(check("speed", report.problems.is_empty(), detail))
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_engine::MigrationRoom;
    use stepwise_types::api::Voters;

    fn node() -> NodeStatus {
        let text = r#"{"version": "1", "condition": "serving", "voting": true, "applied_height": 9, "lag_blocks": 0,
            "over_budget_blocks": 0, "peers": 40, "pool_transactions": 0, "peak_rss_bytes": 1,
            "disk_bytes": 1000000000, "free_bytes": 600000000}"#;
        serde_json::from_str(text).unwrap()
    }

    #[test]
    fn a_shortage_of_votes_disk_or_memory_fails() {
        let holds = |voting, may_stop| {
            let voters =
                Voters { validators: 60, quorum: 41, voting: 41, spare: 0, may_stop, not_voting: vec![] };
            let identity = Some(Default::default());
            let node = NodeStatus { identity, voting, voters: Some(voters), ..node() };
            super::voting(&node, node.verdict()).map(|it| it.holds)
        };
        assert_eq!(
            [holds(true, true), holds(true, false), holds(false, true)],
            [[true, true], [true, false], [false, true]]
        );
        let room = MigrationRoom {
            records: 0,
            registers: 0,
            under_way: 200 << 20,
            slack: 220 << 20,
            shared: 0,
            audit_copy: 0,
        };
        let need = Need { room, has_growth: true, archive_free: None };
        let larger =
            [MigrationRoom { shared: 1 << 30, ..room }, MigrationRoom { registers: 1 << 30, ..room }];
        assert!(larger.into_iter().all(|room| !disk(&node(), Ok(Need { room, ..need })).holds));
        let room = MigrationRoom { audit_copy: 1 << 30, ..room };
        let audits = |free| disk(&node(), Ok(Need { room, archive_free: Some(free), ..need })).holds;
        assert!(!audits(node().free_bytes) && audits(2 << 30));
        assert!(!disk(&node(), Err(anyhow::anyhow!("its state cannot be read"))).holds);
        let reads = |headers| memory(&node(), headers).unwrap().detail.contains("reads from the disk");
        assert!(reads(1 << 50) && !reads(1 << 20));
        let (disk, memory) = (|node: &_| disk(node, Ok(need)), |node: &_| memory(node, 1 << 20));
        assert!(disk(&node()).holds && memory(&node()).unwrap().holds);
        assert!(!disk(&NodeStatus { free_bytes: 400_000_000, ..node() }).holds);
        assert!(!memory(&NodeStatus { memory_room_bytes: Some(0), ..node() }).unwrap().holds);
        assert!(!memory(&NodeStatus { peak_rss_bytes: Some(u64::MAX), ..node() }).unwrap().holds);
    }

    #[test]
    fn six_late_blocks_are_forgiven_unless_they_are_most_of_those_timed() {
        let holds = |late, catching_up| {
            let block = |height| {
                let total_ms = if height < late { 2001.0 } else { 2000.0 };
                Work { total_ms, catching_up, ..Work::default() }
            };
            budget(&(0..20).map(block).collect::<Vec<_>>(), 2000).holds
        };
        assert_eq!([holds(6, false), holds(7, false), holds(20, true)], [true, false, true]);
        assert!(!budget(&[Work { total_ms: 2001.0, ..Work::default() }; 6], 2000).holds);
    }
}
