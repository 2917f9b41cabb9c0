//! Whether an authorized upgrade may go on, by one view of the chain.

use super::Progress;
use stepwise_types::{
    Phase,
    api::{Ending, Governance, PendingUpgrade, Signal, Stage},
    governance::{Action, Authorization, ChangeKind, Decision, Mode, Upgrade},
};

/// What a view says of a step. Each text is for a person.
#[derive(Debug, PartialEq)]
pub enum Outlook {
    /// It is done.
    Done(String),
    /// A later block may settle it.
    Wait(String),
    /// Somebody must act first.
    Stop(String),
    /// The motion has ended, and nothing has changed.
    Over(String),
}

/// What the person who runs the command demands beyond a ready quorum.
#[derive(Clone, Copy, Default)]
pub struct Demands {
    at_least: Option<usize>,
    block_time_ms: Option<u64>,
}

impl Demands {
    /// Those of this folder.
    pub fn of(progress: &Progress) -> Self {
        Self { at_least: progress.at_least, block_time_ms: progress.drafted.and_then(|it| it.timed_at_ms) }
    }

    /// Says so if the motion's height no longer stands for the time that was asked for.
    pub fn mistiming(self, chain: &Governance) -> Option<String> {
        let (then, now) = (self.block_time_ms?, chain.block_time_ms);
        (then != now).then(|| {
            format!("The block time has changed from {then} to {now} ms, so the motion's height misses the time of --at.")
        })
    }
}

/// What has become of the upgrade that `decision` authorized.
enum Fate<'a> {
    Pending(&'a PendingUpgrade),
    /// Its height has come, and the chain does not show that it ended before. The audit shows whether it ran.
    Due(Upgrade),
    Ended(Outlook),
}

fn fate<'a>(chain: &'a Governance, decision: &Decision) -> Fate<'a> {
    let Action::Upgrade(terms) = decision.motion.action else {
        return Fate::Ended(Outlook::Stop("the folder's motion is no upgrade".to_owned()));
    };
    if let Some(pending) = chain.pending.as_ref().filter(|it| it.sequence == decision.number) {
        return Fate::Pending(pending);
    }
    let withdrawal =
        Action::Withdraw(Authorization { change: ChangeKind::Upgrade, decision: decision.number });
    let is_withdrawn =
        chain.decisions.iter().any(|it| it.motion.action == withdrawal && it.refusal.is_none());
    // The chain keeps only the latest ending.
    Fate::Ended(match chain.ended.as_ref().filter(|it| it.upgrade.sequence == decision.number) {
        _ if chain.height < decision.height => Outlook::Wait("the node is behind".to_owned()),
        Some(ended) if ended.ending != Ending::Enacted => Outlook::Over(ended.to_string()),
        None if is_withdrawn => Outlook::Over("this upgrade was cancelled".to_owned()),
        None if chain.height < terms.height => {
            Outlook::Over("this upgrade has ended before its height".to_owned())
        }
        _ => return Fate::Due(terms),
    })
}

fn is_opposed(upgrade: &PendingUpgrade) -> bool {
    upgrade.validators.iter().any(|it| it.obstacle.is_some())
}

/// Whether the upgrade has a go, by this view and by what was judged `before`. Nothing if neither tells.
pub fn has_go(
    chain: &Governance,
    decision: &Decision,
    demands: Demands,
    before: Option<bool>,
) -> Option<bool> {
    let upgrades = chain.pending.iter().chain(chain.ended.as_ref().map(|it| &it.upgrade));
    let Some(upgrade) = upgrades.into_iter().find(|it| it.sequence == decision.number) else { return before };
    if is_opposed(upgrade) {
        return Some(false);
    }
    if chain.height >= upgrade.terms.height {
        // The record does not say who was down, so it overturns no earlier judgement.
        return before
            .or(Some(Some(upgrade.ready) >= demands.at_least && demands.mistiming(chain).is_none()));
    }
    let holds =
        upgrade.verdict(demands.at_least).signal != Signal::NoGo && demands.mistiming(chain).is_none();
    Some(holds)
}

/// Go needs a quorum, all that is demanded, and no objection. A quorum alone starts the upgrade, so if validators are
/// lacking, this says no while a quarter of the time for cancelling is left.
pub fn go_or_no_go(chain: &Governance, decision: &Decision, demands: Demands) -> Outlook {
    let pending = match fate(chain, decision) {
        Fate::Pending(pending) => pending,
        Fate::Due(_) => {
            return Outlook::Done(
                "NOT DECIDED: the upgrade had begun when the command came to this".to_owned(),
            );
        }
        Fate::Ended(outlook) => return outlook,
    };
    let (verdict, mistiming) = (pending.verdict(demands.at_least), demands.mistiming(chain));
    let details = mistiming.as_deref().into_iter().chain(verdict.reasons.iter().map(|it| it.detail.as_str()));
    let words = Vec::from_iter(details.chain([&*verdict.outlook])).join(" ");
    let is_wrong = is_opposed(pending) || mistiming.is_some();
    let is_short = verdict.signal == Signal::NoGo;
    let is_late = 4 * pending.lock_height.saturating_sub(chain.height)
        <= pending.lock_height.saturating_sub(decision.height);
    let lacks_margin = pending.ready_now() == pending.needed && pending.needed < chain.validators.len();
    match pending.stage {
        Stage::LockedIn if is_wrong || is_short => {
            Outlook::Done(format!("NO-GO, BUT TOO LATE TO CANCEL. {words}"))
        }
        stage if is_wrong || is_short && is_late && stage == Stage::Ready => Outlook::Stop(format!(
            "No-go. {words} Cure that, or have the operators pass `stepwise upgrade cancel --change upgrade`"
        )),
        _ if is_short || lacks_margin && !is_late => Outlook::Wait(words),
        _ => Outlook::Done(format!("{}. {words}", verdict.headline)),
    }
}

/// Follows the upgrade until its code runs and its migration has finished, and so any repair or return.
pub fn watch(chain: &Governance, decision: &Decision, demands: Demands) -> Outlook {
    let terms = match fate(chain, decision) {
        // A validator may still go down, or object.
        Fate::Pending(pending) if pending.stage < Stage::LockedIn => {
            return match go_or_no_go(chain, decision, demands) {
                Outlook::Done(_) => Outlook::Wait(format!("it starts at height {}", pending.terms.height)),
                other => other,
            };
        }
        Fate::Pending(pending) => {
            return Outlook::Wait(format!("it is locked in for height {}", pending.terms.height));
        }
        Fate::Due(terms) => terms,
        Fate::Ended(outlook) => return outlook,
    };
    let (migration, height) = (&chain.migration, terms.height);
    if let Some(next) = chain.pending.as_ref().map(|it| it.terms)
        && (next.mode == Mode::Return || chain.is_migrating())
    {
        let kind = if next.mode == Mode::Return { "return" } else { "repair" };
        return Outlook::Wait(format!("a {kind} is pending for height {}", next.height));
    }
    let remedy = if chain.provisional.is_some() {
        "Repair it, or pass `stepwise upgrade return`"
    } else {
        "Repair it"
    };
    match (migration.finish_height, migration.progress.phase) {
        _ if migration.enactment_height < Some(height) && chain.code_hash != terms.code_hash => {
            Outlook::Done(format!("due at height {height}, and other code runs now"))
        }
        _ if migration.enactment_height < Some(height) => {
            Outlook::Done(format!("enacted at height {height}, with nothing to convert"))
        }
        (Some(finish), _) if migration.enactment_height > Some(height) => {
            let kind = if migration.is_return { "return" } else { "later migration" };
            Outlook::Done(format!("due at height {height}, and a {kind} had finished by height {finish}"))
        }
        (Some(finish), _) => {
            Outlook::Done(format!("enacted at height {height}, and migrated by height {finish}"))
        }
        (_, Phase::NeedsRepair) => Outlook::Stop(format!(
            "{} items failed to convert, and are intact. `stepwise upgrade parked` lists them. {remedy}",
            migration.progress.parked
        )),
        (_, Phase::Paused) => Outlook::Stop(format!(
            "the migration is paused: {}. Cure that, and pass `stepwise upgrade resume`",
            migration.paused_because.as_deref().unwrap_or("the operators have decided so")
        )),
        _ => Outlook::Wait(format!("migrating: {}%", migration.permille_done / 10)),
    }
}
