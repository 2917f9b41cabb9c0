//! Which motion an operator's request comes to.
//!
//! Operators who make the same request separately must get the same motion, or their approvals would never add up.
//! One who comes after the decision, or repeats a request, must get none.

use super::{
    Failure, Tally, cancelling, replacing, undoing_of,
    views::{decision, recall},
};
use crate::{Nodes, correction::Seen};
use stepwise_types::{
    Height,
    api::{Governance, PausedBy},
    governance::{Action, ChangeKind, Decision, Mode, Motion, Upgrade},
    same_json,
};

/// A drafted motion expires at a multiple of this, unless its action's height comes first.
const ROUND_BLOCKS: u64 = 100;

/// What an operator asks for.
#[derive(Clone, Debug)]
pub enum Wish {
    /// Exactly this.
    Exactly(Action),
    /// This, where its height was given as so many blocks from now.
    Ahead(Action, u64),
    /// This call or these keys of a member once more, after the decision with this number has run it.
    Again(Action, u64),
    /// This correction, if every call since what its file has seen was held or listed.
    Held(Action, Option<Seen>),
    /// To withdraw the pending change of this kind, or else the only one that can be meant.
    Cancel(Option<ChangeKind>),
}

/// What comes of a wish.
#[derive(Clone, Debug)]
pub enum Plan {
    /// This motion needs approvals.
    Approve(Motion),
    /// An earlier decision has done it, and still stands.
    Done(Tally),
}

impl Wish {
    /// The wish for `action` to run once, or once more `after` the decision with this number.
    pub fn once(action: Action, after: Option<u64>) -> Self {
        match after {
            Some(number) => Self::Again(action, number),
            None => Self::Exactly(action),
        }
    }

    /// Whether its motion may be signed on a view that may be old. Submitting shows what became of a motion since, but
    /// not that a cancellation has missed a later change, or that a height was counted from an earlier block.
    pub(super) fn can_skip_present(&self) -> bool {
        !matches!(self, Self::Cancel(None) | Self::Ahead(..))
    }
}

/// What comes of a wish on the nodes' view `chain`. A new motion is open for `blocks` blocks, as in [`draft`].
pub async fn plan(nodes: &Nodes, chain: &Governance, wish: &Wish, blocks: u64) -> Result<Plan, Failure> {
    let mut chain = chain.clone();
    match wish {
        Wish::Exactly(action @ (Action::Call(_) | Action::MemberKeys(_))) => {
            if let Some(earlier) = last_run(nodes, &chain, action, 0).await? {
                return plan_repeat(nodes, &chain, earlier).await;
            }
        }
        Wish::Again(action, after) => {
            check_has_run(nodes, &chain, action, *after).await?;
            if let Some(earlier) = last_run(nodes, &chain, action, after + 1).await? {
                return plan_repeat(nodes, &chain, earlier).await;
            }
        }
        // Nodes refuse to remove a member twice, so its removal must be found however old it is.
        Wish::Exactly(Action::RemoveMembers(_)) => recall(nodes, &mut chain, 0).await?,
        Wish::Held(_, seen) => {
            recall(nodes, &mut chain, Seen::since(*seen)).await?;
            Seen::check(*seen, &chain.decisions, chain.writes_listed_from).map_err(Failure::Declined)?;
        }
        _ => {}
    }
    if let Wish::Exactly(action @ (Action::Correct(_) | Action::Call(_)))
    | Wish::Again(action, _)
    | Wish::Held(action, _) = wish
    {
        let same = chain.motions.iter().filter(|open| is_same(&open.motion.action, action));
        let oldest = same.map(|open| open.motion.sequence).min().unwrap_or(u64::MAX);
        recall(nodes, &mut chain, oldest).await?;
    }
    if let Wish::Exactly(action) | Wish::Ahead(action, _) = wish
        && action.height().is_some()
    {
        let alike = chain.motions.iter().filter(|open| is_alike(action, &open.motion.action));
        let pending = cancelling::pending_like(&chain, action);
        let oldest = alike.map(|open| open.motion.sequence).chain(pending).min().unwrap_or(u64::MAX);
        recall(nodes, &mut chain, oldest).await?;
    }
    plan_on(&chain, wish, blocks)
}

/// Any other number would let the same command run the call each time.
async fn check_has_run(nodes: &Nodes, chain: &Governance, call: &Action, number: u64) -> Result<(), Failure> {
    if number < chain.sequence && has_run(&decision(nodes, chain, number).await?, call) {
        return Ok(());
    }
    Err(Failure::Declined(format!(
        "decision {number} has not run this call, so nothing was signed. Leave --again-after out: if the call has \
         run, the refusal names its decision"
    )))
}

fn has_run(decision: &Decision, call: &Action) -> bool {
    is_same(&decision.motion.action, call) && decision.refusal.is_none()
}

/// Whether two actions differ at most in how a call's JSON is laid out, or in that one names the replaced module.
pub(super) fn is_same(one: &Action, other: &Action) -> bool {
    match (one, other) {
        (Action::Call(one), Action::Call(other)) => same_json(one, other),
        (Action::Upgrade(one), Action::Upgrade(other)) => {
            Upgrade { replaces: one.replaces.or(other.replaces), ..*one }
                == Upgrade { replaces: other.replaces.or(one.replaces), ..*other }
        }
        _ => one == other,
    }
}

/// The latest decision, from the number `from` on, that has carried `action` out.
async fn last_run(
    nodes: &Nodes,
    chain: &Governance,
    action: &Action,
    from: u64,
) -> Result<Option<Decision>, Failure> {
    for number in (from..chain.sequence).rev() {
        let decision = decision(nodes, chain, number).await?;
        if has_run(&decision, action) {
            return Ok(Some(decision));
        }
    }
    Ok(None)
}

/// Nothing tells a repeated request from one for a second run. So where a second run would change something, only the
/// operator can say which it is.
async fn plan_repeat(nodes: &Nodes, chain: &Governance, earlier: Decision) -> Result<Plan, Failure> {
    let Decision { number, height, .. } = earlier;
    let found = match &earlier.motion.action {
        Action::MemberKeys(set) => {
            if nodes.member_from(set.member, chain.chain_id, chain.height, 0).await?.keys == set.keys {
                return Ok(Plan::Done(Tally::decided(earlier, chain.threshold)));
            }
            format!(
                "these keys were set at height {height} and have been changed since, perhaps to revoke one"
            )
        }
        _ => format!("this call was decided and ran at height {height}"),
    };
    Err(Failure::Declined(format!(
        "{found}, so nothing more was signed. To run it once more, give --again-after {number}"
    )))
}

fn plan_on(chain: &Governance, wish: &Wish, blocks: u64) -> Result<Plan, Failure> {
    let (action, ahead) = match wish {
        Wish::Cancel(kind) => return cancelling::plan(chain, *kind),
        Wish::Exactly(action) | Wish::Again(action, _) | Wish::Held(action, _) => (action, None),
        Wish::Ahead(action, ahead) => (action, Some(*ahead)),
    };
    // Whoever gave the same number of blocks a little before the height `asked` got a lower one.
    let is_meant_at = |asked: Height, other: &Action| match ahead.zip(other.height()) {
        Some((ahead, height)) => {
            let earlier_by = asked.saturating_add(ahead).checked_sub(height);
            is_alike(action, other) && earlier_by.is_some_and(|blocks| blocks <= ahead / 2)
        }
        None => is_same(action, other),
    };
    let is_meant = |other: &Action| is_meant_at(chain.height, other);
    let is_done = |it: &Decision| is_meant(&it.motion.action) || is_meant_at(it.height, &it.motion.action);
    if let Some(decision) = standing(chain, is_done) {
        if let Some(fate) = undoing_of(chain, decision) {
            let height = decision.height;
            return Err(Failure::Declined(format!(
                "this was decided at height {height}, but {fate}, so nothing was signed"
            )));
        }
        return Ok(Plan::Done(Tally::decided(decision.clone(), chain.threshold)));
    }
    let pending = standing(chain, |it| ahead.is_some() && is_alike(action, &it.motion.action));
    if let Some(height) = pending.and_then(|it| it.motion.action.height()) {
        return Err(Failure::Declined(format!(
            "the same change is pending for height {height}, so nothing was signed. To move it, cancel it first"
        )));
    }
    check_protocol(chain, action)?;
    check_keeps_terms(chain, action)?;
    let earliest = chain.height + 1 + chain.notice_for(action);
    if let Some(height) = action.height().filter(|height| *height < earliest) {
        return Err(Failure::Declined(format!(
            "height {height} leaves too little notice: the earliest is {earliest}"
        )));
    }
    if let Some(why) = chain.short_notice(action) {
        return Err(Failure::Declined(format!("{why}, so nothing was signed")));
    }
    let is_timely = |other: &Action| {
        other.height().is_none_or(|height| height >= earliest) && chain.short_notice(other).is_none()
    };
    // A repeat's approvals must not help to bring back what the operators have cancelled since.
    let is_live = |other: &Motion| {
        is_timely(&other.action) && !(ahead.is_some() && cancelling::is_before_cancellation(chain, other))
    };
    if let Some(open) = joinable(chain, |other| is_meant(&other.action) && is_live(other)) {
        return Ok(Plan::Approve(open));
    }
    let rival = joinable(chain, |other| is_alike(action, &other.action) && is_live(other));
    if let (Wish::Ahead(..), Some(height)) = (wish, rival.and_then(|open| open.action.height())) {
        return Err(Failure::Declined(format!(
            "an open motion differs only in its height. Join it with --height {height}, or give another height \
             without a plus"
        )));
    }
    Ok(Plan::Approve(draft(chain, action.clone(), blocks)))
}

/// Fails under a protocol that lets a leader run a correction twice or without its hold, or turn a cancellation on
/// another change.
pub fn check_safe_protocol(chain: &Governance) -> Result<(), Failure> {
    let rules = chain.rules.in_force();
    if !(rules.guards_corrections && rules.names_cancelled_change && rules.requires_buckets) {
        return Err(Failure::Declined(format!(
            "the chain is at protocol {}, which does not keep upgrades and corrections safe, so nothing was signed. First \
             move it to the newest with `stepwise upgrade protocol`, which works during a migration too",
            rules.version
        )));
    }
    Ok(())
}

fn check_protocol(chain: &Governance, action: &Action) -> Result<(), Failure> {
    let rules = chain.rules.in_force();
    if matches!(action, Action::Upgrade(_) | Action::Correct(_)) {
        check_safe_protocol(chain)?;
    }
    if let Action::Pace(ceiling) = action
        && let Some(terms) = replacing(chain, ceiling)
        && !rules.binds_latest_ceiling
    {
        return Err(Failure::Declined(format!(
            "at protocol {}, the upgrade that is pending for height {} may replace this ceiling, so nothing was signed. \
             Set it after that height. Until then `stepwise upgrade pause` stops the sweep",
            rules.version, terms.height
        )));
    }
    if matches!(action, Action::Upgrade(terms) if terms.mode == Mode::Provisional)
        && rules.returns
        && !rules.returns_to_owner
        && chain.provisional.is_none()
    {
        return Err(Failure::Declined(format!(
            "the chain is at protocol {}, under which a return can change an account's owner, so nothing was signed. \
             First move it to the newest with `stepwise upgrade protocol`",
            rules.version
        )));
    }
    if matches!(action, Action::Upgrade(terms) if !terms.mode.is_final()) && !rules.returns {
        return Err(Failure::Declined(format!(
            "the chain is at protocol {}, which has no provisional upgrades, so nothing was signed. First move it \
             to the newest with `stepwise upgrade protocol`",
            rules.version
        )));
    }
    Ok(())
}

/// Nodes let no change of protocol or block time land between an upgrade's decision and its height, unless the upgrade
/// is a repair or a return.
fn check_keeps_terms(chain: &Governance, action: &Action) -> Result<(), Failure> {
    let is_guarded = |terms: &Upgrade| {
        terms.mode != Mode::Return && !chain.is_migrating() && chain.rules.in_force().guards_corrections
    };
    let conflict = match action {
        Action::Upgrade(terms) if is_guarded(terms) => {
            let notice = chain.notice_for(action);
            let change = chain.change_of_terms_by(terms.height);
            change.filter(|it| terms.height < it.saturating_add(notice)).map(|change| {
                format!(
                    "the upgrade can be decided only after the change of protocol or block time at height {change}, and then \
                     needs {notice} blocks of notice"
                )
            })
        }
        Action::Protocol(_) | Action::BlockTime(_) => {
            let pending = chain.pending.as_ref().map(|it| it.terms).filter(is_guarded);
            let upgrade = pending.filter(|it| action.height() <= Some(it.height));
            upgrade.map(|it| format!("it would change the terms of the upgrade at height {}", it.height))
        }
        _ => None,
    };
    conflict.map_or(Ok(()), |why| {
        Err(Failure::Declined(format!(
            "{why}, so nothing was signed. Choose a later height, or cancel that first"
        )))
    })
}

/// Whether two actions differ at most in their heights.
fn is_alike(one: &Action, other: &Action) -> bool {
    let timeless = |action: &Action| {
        let mut action = action.clone();
        match &mut action {
            Action::Upgrade(terms) => terms.height = 0,
            Action::Protocol(terms) => terms.height = 0,
            Action::BlockTime(terms) => terms.height = 0,
            Action::Capacity(terms) => terms.height = 0,
            Action::Roster(terms) => terms.height = 0,
            _ => {}
        }
        action
    };
    is_same(&timeless(one), &timeless(other))
}

/// The recent decision that `is_meant`, if what it did is still so.
fn standing(chain: &Governance, is_meant: impl Fn(&Decision) -> bool) -> Option<&Decision> {
    let carried_out = Vec::from_iter(chain.decisions.iter().filter(|it| it.refusal.is_none()));
    let index = carried_out.iter().position(|it| is_meant(it))?;
    let (decision, migration, correction) = (carried_out[index], &chain.migration, chain.correction.as_ref());
    let action = &decision.motion.action;
    let stands = match action {
        Action::Upgrade(_)
        | Action::Protocol(_)
        | Action::Roster(_)
        | Action::BlockTime(_)
        | Action::Capacity(_) => cancelling::ending_of(chain, decision.number) == Some(None),
        Action::Pause => migration.paused_by == Some(PausedBy::Operators),
        Action::Resume => migration.ceiling.is_some() && migration.paused_by.is_none(),
        Action::Pace(ceiling) => migration.ceiling == Some(*ceiling) && replacing(chain, ceiling).is_none(),
        Action::Correct(terms) => {
            correction.is_some_and(|it| it.terms == *terms && it.is_running() && it.failure.is_none())
        }
        Action::BeginCorrection => chain.writes_listed_from.is_some(),
        Action::Call(_) | Action::Cancel | Action::Withdraw(_) | Action::MemberKeys(_) => false,
        Action::BlockWeight(weight) => chain.block_weight == *weight,
        Action::Hold(_)
        | Action::Lift(_)
        | Action::AddMembers(_)
        | Action::RemoveMembers(_)
        | Action::Confirm(_)
        | Action::StopCorrection => true,
    };
    let is_undone = carried_out[..index].iter().any(|later| later.motion.action.undoes(action));
    (stands && !is_undone).then_some(decision)
}

/// The open motion with the most approvals that `is_meant`, and that no later decision has outdated.
pub(super) fn joinable(chain: &Governance, is_meant: impl Fn(&Motion) -> bool) -> Option<Motion> {
    let is_current = |motion: &Motion| {
        let unseen = chain.sequence.saturating_sub(motion.sequence) as usize;
        let mut since = chain.decisions.iter().take(unseen).map(|it| &it.motion.action);
        match motion.action {
            // It was meant for an earlier migration.
            Action::Pause | Action::Resume | Action::Pace(_) => !since.any(|it| {
                matches!(it, Action::Upgrade(_)) && it.height() == chain.migration.enactment_height
            }),
            // It stays open after some decisions, though nodes refuse it.
            Action::RemoveMembers(_) | Action::Correct(_) | Action::Call(_) => {
                unseen <= chain.decisions.len() && !since.any(|it| it.outdates(&motion.action))
            }
            _ => true,
        }
    };
    let open = chain.motions.iter().filter(|open| open.motion.expires > chain.height);
    let same = open.filter(|open| is_meant(&open.motion) && is_current(&open.motion));
    same.max_by_key(|open| (open.approved_by.len(), open.hash)).map(|open| open.motion.clone())
}

/// The open motion for `action`, or a new one that is open for at least `blocks` blocks, but closes before the
/// action's height. Its expiry is rounded, so that two who draft at once get the same motion.
pub fn draft(chain: &Governance, action: Action, blocks: u64) -> Motion {
    if let Some(open) = joinable(chain, |open| is_same(&open.action, &action)) {
        return open;
    }
    let mut expires = chain.height.saturating_add(blocks).div_ceil(ROUND_BLOCKS).saturating_mul(ROUND_BLOCKS);
    if let Some(height) = action.height() {
        expires = expires.min(height.saturating_sub(1));
    }
    Motion { chain_id: chain.chain_id, sequence: chain.sequence, expires, action }
}
