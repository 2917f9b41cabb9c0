//! Governance as more than a third of the nodes show it. One node may lie, and any may be behind.

use crate::{
    Client, Error, Nodes,
    nodes::{POLL, not_yet},
};
use stepwise_types::{
    Height,
    api::{Governance, MAX_HOPS, Migration, ParkedItems, PendingUpgrade, Scheduled},
    governance::Decision,
};

/// The furthest view that the witnesses share. It may be some seconds old.
pub async fn view(nodes: &Nodes) -> Result<Governance, Error> {
    view_from(nodes, 0).await
}

/// The same, of this block or a later one.
pub async fn view_from(nodes: &Nodes, height: Height) -> Result<Governance, Error> {
    witnessed(nodes, async |client| own_view(nodes, &client, height).await, shared).await
}

async fn own_view(nodes: &Nodes, client: &Client, height: Height) -> Result<Governance, Error> {
    let mut chain = nodes.governance(client).await?;
    if chain.height < height {
        client.block(height, POLL).await?;
        chain = nodes.governance(client).await?;
    }
    (chain.height >= height).then_some(chain).ok_or_else(|| not_yet(format!("{} went back", client.url())))
}

/// A view with every block that was final when this was called. A node that is cut off or catching up still serves
/// for a while, so a verdict that a later block could overturn is given only on this one.
pub async fn present(nodes: &Nodes) -> Result<Governance, Error> {
    present_from(nodes, 0).await
}

/// The same, of this block or a later one.
pub(super) async fn present_from(nodes: &Nodes, height: Height) -> Result<Governance, Error> {
    let ask = async |nodes: Nodes| {
        let ask = async |client: Client| {
            let tip = nodes.on_chain(&client).ask_tip(MAX_HOPS).await?;
            own_view(&nodes, &client, height.max(tip)).await
        };
        // The witnesses must show one height, or a liar among them could lower it.
        witnessed(&nodes, ask, |view| (view.height, shared(view))).await
    };
    nodes.seconded(None, ask, |_| true).await
}

async fn witnessed<F, K: PartialEq>(
    nodes: &Nodes,
    ask: impl Fn(Client) -> F,
    key: impl Fn(&Governance) -> K,
) -> Result<Governance, Error>
where
    F: Future<Output = Result<Governance, Error>>,
{
    let groups = nodes.concur(ask, key, !nodes.has_chain()).await?;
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
        upgrade
            .validators
            .iter_mut()
            .for_each(|it| (it.name, it.state, it.trial, it.tried) = Default::default());
        (upgrade.down, upgrade.approvals, upgrade.summary, upgrade.readiness, upgrade.trial) =
            Default::default();
    }
    fn uncounted<T>(change: &mut Scheduled<T>) {
        (change.needed, change.down, change.not_ready) = Default::default();
    }
    let mut view = view.clone();
    (view.height, view.names, view.trial_notice_blocks) = Default::default();
    (view.fold_notice_blocks, view.register_notice_blocks) = Default::default();
    (view.rules.newest_protocol, view.rules.lacking_newest_protocol, view.rules.keeping_protocol) =
        Default::default();
    if view.rules.block_time_change.as_ref().is_some_and(|change| change.ending.is_none()) {
        // The notices then differ from one height to the next.
        (view.notice_blocks, view.change_notice_blocks) = Default::default();
        view.provisional.iter_mut().for_each(|it| it.notice_blocks = 0);
    }
    view.rules.protocol_change.iter_mut().for_each(uncounted);
    view.rules.block_time_change.iter_mut().for_each(uncounted);
    // Release 0.8.0 gives none. It follows from the block weight and the latest change.
    view.rules.capacity = None;
    view.rules.capacity_change.iter_mut().for_each(uncounted);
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
    // Each node tells for itself who is down, and no liar may hide one.
    let pending = group.iter().filter_map(|view| view.pending.as_ref()).max_by_key(|it| it.down).cloned();
    let least = |notice: fn(&Governance) -> u64| group.iter().map(notice).min().unwrap_or_default();
    let notices = (least(|it| it.notice_blocks), least(|it| it.change_notice_blocks));
    let trial_notice_blocks = least(|it| it.trial_notice_blocks);
    let longer = (least(|it| it.fold_notice_blocks), least(|it| it.register_notice_blocks));
    let return_notice = least(|it| it.provisional.map_or(0, |it| it.notice_blocks));
    group.sort_by_key(|view| std::cmp::Reverse(view.height));
    let mut view = Governance { pending, trial_notice_blocks, ..group.swap_remove(witnesses - 1) };
    (view.notice_blocks, view.change_notice_blocks) = notices;
    (view.fold_notice_blocks, view.register_notice_blocks) = longer;
    view.provisional.iter_mut().for_each(|it| it.notice_blocks = return_notice);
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
pub async fn recall(nodes: &Nodes, chain: &mut Governance, from: u64) -> Result<(), Error> {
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
