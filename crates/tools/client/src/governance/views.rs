//! Governance as more than a third of the nodes show it. One node may lie, and any may be behind.

use crate::{
    Client, Error, Nodes,
    nodes::{POLL, not_yet},
};
use std::{
    collections::BTreeMap,
    sync::Mutex,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use stepwise_types::{
    Height,
    api::{Governance, Migration, ParkedItems, PendingUpgrade, Scheduled, Status},
    governance::Decision,
    lag::tip_lifetime,
};
use tokio::time::Instant;

/// How far a stamp may be ahead of this machine's clock, beyond a block time, while both count as right.
const SKEW: Duration = Duration::from_secs(1);

/// The furthest view that the witnesses share. It may be some seconds old.
pub async fn view(nodes: &Nodes) -> Result<Governance, Error> {
    view_from(nodes, 0).await
}

/// The same, of this block or a later one.
pub(super) async fn view_from(nodes: &Nodes, height: Height) -> Result<Governance, Error> {
    witnessed(nodes, async |client| own_view(nodes, &client, height).await).await
}

async fn own_view(nodes: &Nodes, client: &Client, height: Height) -> Result<Governance, Error> {
    let mut chain = nodes.governance(client).await?;
    if chain.height < height {
        client.block(height, POLL).await?;
        chain = nodes.governance(client).await?;
    }
    (chain.height >= height).then_some(chain).ok_or_else(|| not_yet(format!("{} went back", client.url())))
}

/// A view with every block that was final when `nodes` were made. A node that is cut off or catching up still serves
/// for a while, so a verdict that a later block could overturn is given only on this one.
pub async fn present(nodes: &Nodes) -> Result<Governance, Error> {
    present_from(nodes, 0).await
}

/// The same, of this block or a later one.
pub(super) async fn present_from(nodes: &Nodes, height: Height) -> Result<Governance, Error> {
    let first_answers = Mutex::new(BTreeMap::new());
    let ask = async |client: Client| {
        let asked = Instant::now();
        let status = nodes.on_chain(&client).status().await?;
        let url = client.url().to_owned();
        let first = *first_answers.lock().expect("it never panics").entry(url).or_insert_with(Instant::now);
        if !is_present(&status, nodes.made(), asked.saturating_duration_since(first)) {
            let (url, height) = (client.url(), status.height);
            return Err(not_yet(format!("{url} may be behind: it shows no block after {height}")));
        }
        own_view(nodes, &client, height.max(status.height)).await
    };
    witnessed(nodes, ask).await
}

/// The block must be stamped since the start. Clocks may be wrong, so it is also enough that the node has gone on
/// serving for longer than it can without reaching the tip.
fn is_present(status: &Status, start: SystemTime, served: Duration) -> bool {
    let block_time = Duration::from_millis(status.block_time_ms.min(u32::MAX.into()));
    let stamp = UNIX_EPOCH.checked_add(Duration::from_millis(status.time_ms));
    stamp.is_some_and(|stamp| (start..SystemTime::now() + block_time + SKEW).contains(&stamp))
        || served > tip_lifetime(block_time)
}

async fn witnessed<F>(nodes: &Nodes, ask: impl Fn(Client) -> F) -> Result<Governance, Error>
where
    F: Future<Output = Result<Governance, Error>>,
{
    let groups = nodes.concur(ask, shared, !nodes.has_chain()).await?;
    let views = Vec::from_iter(groups.into_iter().map(|group| merged(group, nodes.witnesses())));
    let furthest = views.iter().max_by_key(|view| view.height).expect("the nodes have concurred");
    if let Some(other) = views.iter().find(|view| view.chain_id != furthest.chain_id) {
        return Err(Error::two_chains(furthest.chain_id, other.chain_id));
    }
    nodes.pass_over_those_behind(furthest.chain_id, furthest.height);
    Ok(furthest.clone())
}

/// What honest nodes of any release show alike, for as long as governance stands still.
fn shared(view: &Governance) -> Governance {
    fn nameless(upgrade: &mut PendingUpgrade) {
        upgrade.validators.iter_mut().for_each(|it| it.name.clear());
    }
    fn uncounted<T>(change: &mut Scheduled<T>) {
        (change.needed, change.not_ready) = Default::default();
    }
    let mut view = view.clone();
    (view.height, view.names) = Default::default();
    (view.rules.newest_protocol, view.rules.lacking_newest_protocol) = Default::default();
    view.rules.protocol_change.iter_mut().for_each(uncounted);
    view.roster_change.iter_mut().for_each(uncounted);
    view.pending.iter_mut().chain(view.ended.as_mut().map(|it| &mut it.upgrade)).for_each(nameless);
    view.motions.iter_mut().for_each(|open| open.summary.clear());
    let Migration { enactment_height, finish_height, ceiling, paused_by, .. } = view.migration;
    view.migration = Migration { enactment_height, finish_height, ceiling, paused_by, ..Default::default() };
    view
}

/// One of views that are alike, with numbers that no liar among them can have raised.
fn merged(mut group: Vec<Governance>, witnesses: usize) -> Governance {
    let newest_protocol = group.iter().map(|view| view.rules.newest_protocol).max().unwrap_or_default();
    group.sort_by_key(|view| std::cmp::Reverse(view.height));
    let mut view = group.swap_remove(witnesses - 1);
    // A node refuses a motion for a protocol that it lacks.
    view.rules.newest_protocol = newest_protocol;
    view
}

/// The decision with this number, which `chain` has.
pub(super) async fn decision(nodes: &Nodes, chain: &Governance, number: u64) -> Result<Decision, Error> {
    if let Some(listed) = chain.decisions.iter().find(|it| it.number == number) {
        return Ok(listed.clone());
    }
    let ask = async |client| nodes.on_chain(&client).decision(number).await;
    nodes.agree(ask).await
}

/// Has `chain` list every decision from this number on.
pub(super) async fn recall(nodes: &Nodes, chain: &mut Governance, from: u64) -> Result<(), Error> {
    for number in (from..chain.sequence.saturating_sub(chain.decisions.len() as u64)).rev() {
        let earlier = decision(nodes, chain, number).await?;
        chain.decisions.push(earlier);
    }
    Ok(())
}

/// The parked items that the witnesses list.
pub async fn parked(nodes: &Nodes) -> Result<ParkedItems, Error> {
    view(nodes).await?;
    let ask = async |client| nodes.on_chain(&client).parked().await;
    let groups = nodes.concur(ask, |list| list.items.clone(), true).await?;
    let earliest = groups.into_iter().filter_map(|group| group.into_iter().min_by_key(|list| list.height));
    Ok(earliest.max_by_key(|list| list.height).expect("the nodes have concurred"))
}
