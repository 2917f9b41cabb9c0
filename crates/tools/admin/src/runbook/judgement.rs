//! Whether an authorized upgrade may go on, by one view of the chain.

use super::Running;
use stepwise_client::governance::nothing_pending;
use stepwise_types::{
    Phase,
    api::{Ending, Governance, PendingUpgrade, Signal, Stage},
    governance::{Action, Decision, Mode, Upgrade},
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

/// A decided upgrade, and what the chain ran before it.
type Motion<'a> = (&'a Decision, Running);

/// What has become of the upgrade that `decision` authorized.
enum Fate<'a> {
    Pending(&'a PendingUpgrade),
    /// Its height has come, and the chain runs other code than before. The audit shows whose.
    Enacted(Upgrade),
    Ended(Outlook),
}

fn fate<'a>(chain: &'a Governance, (decision, before): Motion) -> Fate<'a> {
    let Action::Upgrade(terms) = decision.motion.action else {
        return Fate::Ended(Outlook::Stop("the folder's motion is no upgrade".to_owned()));
    };
    // The chain keeps only the latest ending.
    let has_run = match chain.ended.as_ref() {
        Some(ended) if ended.upgrade.sequence == decision.number => ended.ending == Ending::Enacted,
        other => {
            chain.height >= terms.height
                && (Running::on(chain) != before || other.is_some_and(|it| it.ending == Ending::Enacted))
        }
    };
    match chain.pending.as_ref().filter(|it| it.sequence == decision.number) {
        Some(pending) => Fate::Pending(pending),
        None if chain.height < decision.height => Fate::Ended(Outlook::Wait("the node is behind".to_owned())),
        None if has_run => Fate::Enacted(terms),
        None if chain.pending.is_none() => Fate::Ended(Outlook::Over(nothing_pending(chain))),
        None => Fate::Ended(Outlook::Over("this upgrade has ended, and another is pending".to_owned())),
    }
}

/// Go needs a quorum, `at_least` so many validators, and no objection. A quorum alone starts the upgrade, so if the rest
/// is lacking, this says no while a quarter of the time for cancelling is left.
pub fn go_or_no_go(chain: &Governance, motion @ (decision, _): Motion, at_least: Option<usize>) -> Outlook {
    let pending = match fate(chain, motion) {
        Fate::Pending(pending) => pending,
        Fate::Enacted(_) => {
            return Outlook::Done(
                "NOT DECIDED: the upgrade had begun when the command came to this".to_owned(),
            );
        }
        Fate::Ended(outlook) => return outlook,
    };
    let verdict = pending.verdict(at_least);
    let details = verdict.reasons.iter().map(|it| it.detail.as_str());
    let is_opposed = pending.validators.iter().any(|it| it.obstacle.is_some());
    let words = Vec::from_iter(details.chain([&*verdict.outlook])).join(" ");
    let is_short = verdict.signal == Signal::NoGo;
    let is_late = 4 * pending.lock_height.saturating_sub(chain.height)
        <= pending.lock_height.saturating_sub(decision.height);
    let lacks_margin = pending.ready_now() == pending.needed && pending.needed < chain.validators.len();
    match pending.stage {
        Stage::LockedIn if is_opposed || is_short => {
            Outlook::Done(format!("NO-GO, BUT TOO LATE TO CANCEL. {words}"))
        }
        stage if is_opposed || is_short && is_late && stage == Stage::Ready => Outlook::Stop(format!(
            "No-go. {words} Cure that, or have the operators pass `stepwise upgrade cancel`"
        )),
        _ if is_short || lacks_margin && !is_late => Outlook::Wait(words),
        _ => Outlook::Done(format!("{}. {words}", verdict.headline)),
    }
}

/// Follows the upgrade until its code runs and its migration has finished, and so any repair or return.
pub fn watch(chain: &Governance, motion: Motion, at_least: Option<usize>) -> Outlook {
    let terms = match fate(chain, motion) {
        // A validator may still go down, or object.
        Fate::Pending(pending) if pending.stage < Stage::LockedIn => {
            return match go_or_no_go(chain, motion, at_least) {
                Outlook::Done(_) => Outlook::Wait(format!("it starts at height {}", pending.terms.height)),
                other => other,
            };
        }
        Fate::Pending(pending) => {
            return Outlook::Wait(format!("it is locked in for height {}", pending.terms.height));
        }
        Fate::Enacted(terms) => terms,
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
