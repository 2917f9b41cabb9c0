//! Notices about changes that are pending or have lapsed, and about open motions.

use super::{Finding, Kind, words};
use stepwise_types::{
    Hash, Height,
    api::{Ending, MotionSummary, PendingUpgrade, Scheduled, Stage, Status, ValidatorReadiness},
    governance::Mode,
};

/// A lapse stays in view for a day, or until the next change of its kind is authorized.
const LAPSE_SHOWN_MS: u64 = 24 * 3600 * 1000;

pub fn findings(status: &Status) -> impl Iterator<Item = Finding> {
    let pending = status.upgrade.as_ref().map(|it| upgrade(status, it));
    let lapsed = status
        .lapsed_upgrade
        .as_ref()
        .and_then(|it| lapse(status, Kind::UpgradeLapsed, &code(&it.code_hash), it.height, &it.reason));
    let protocol = status.rules.protocol_change.as_ref().and_then(|it| {
        let kinds = [Kind::ProtocolPending, Kind::ProtocolFailing, Kind::ProtocolLapsed];
        scheduled(status, it, format!("Protocol {}", it.to.version), kinds)
    });
    let roster = status.roster_change.as_ref().and_then(|it| {
        let kinds = [Kind::RosterPending, Kind::RosterFailing, Kind::RosterLapsed];
        scheduled(status, it, "A change of validators or operators".to_owned(), kinds)
    });
    let timing = status.rules.block_time_change.as_ref().and_then(|it| {
        let kinds = [Kind::BlockTimePending, Kind::BlockTimeFailing, Kind::BlockTimeLapsed];
        scheduled(status, it, format!("A block time of {} ms", it.to.block_time_ms), kinds)
    });
    let capacity = status.rules.capacity_change.as_ref().and_then(|it| {
        let kinds = [Kind::CapacityPending, Kind::CapacityFailing, Kind::CapacityLapsed];
        scheduled(status, it, format!("A capacity of {} transfers a second", it.to.capacity), kinds)
    });
    let slow = status.machines.as_ref().filter(|it| !it.below_minimum.is_empty()).map(|machines| {
        let capacity = status.rules.capacity.unwrap_or_default();
        Kind::BelowMinimum
            .because(format!("For the capacity of {capacity} transfers a second, machines are {machines}."))
            .then("Their operators must use faster machines, or `stepwise upgrade capacity` must lower it.")
    });
    let untried = status.upgrade.as_ref().filter(|it| it.terms.skip_trial).map(|it| {
        Kind::TrialSkipped
            .because(format!(
                "The operators have decided to {}. So a ready validator has not shown that it works.",
                it.summary
            ))
            .then("Unless that is meant, `stepwise upgrade cancel --change upgrade` withdraws it until its lock height.")
    });
    let provisional = status.provisional.map(|it| {
        let until = it.closes_at_height.map(|height| format!(", but the pending upgrade closes the way back at height {height}"));
        Kind::Provisional
            .because(format!(
                "{}The upgrade of height {} can be undone{}. Calls that layout {} cannot hold fail until it is confirmed.",
                super::words::finish(status), it.enactment_height, until.unwrap_or_default(), it.old_layout
            ))
            .then(match status.migration.finish_height {
                Some(_) => "Once `stepwise verify` has passed, `stepwise upgrade confirm` keeps it. `stepwise upgrade return` undoes it.",
                None => "Once the migration has finished and `stepwise verify` has passed, `stepwise upgrade confirm` keeps it. `stepwise upgrade return` undoes it.",
            })
    });
    [
        pending,
        provisional,
        untried,
        status.upgrade.as_ref().and_then(failed_trial),
        lapsed,
        protocol,
        roster,
        timing,
        capacity,
        slow,
    ]
    .into_iter()
    .flatten()
    .chain(status.motions.iter().map(motion))
}

/// It shows also where this node's report can no longer stop the upgrade.
fn failed_trial(pending: &PendingUpgrade) -> Option<Finding> {
    let first = pending.trial.as_ref()?.findings.first()?;
    let detail = format!("{} failed this node's trial on {first}", code(&pending.terms.code_hash));
    Some(Kind::TrialFailed.because(detail).then(match pending.stage {
        Stage::LockedIn => {
            "It is locked in, so prepare a return or a repair. `stepwise upgrade status` lists the findings."
        }
        _ => "`stepwise upgrade status` lists the findings. Unless they are meant, cancel the upgrade.",
    }))
}

fn code(hash: &Hash) -> String {
    format!("Code {}", hex::encode(&hash.0[..4]))
}

fn upgrade(status: &Status, pending: &PendingUpgrade) -> Finding {
    let PendingUpgrade { terms, lock_height, needed, validators, unlisted, .. } = pending;
    let what = match terms.mode {
        Mode::Return => format!("The return to layout {}", terms.layout),
        Mode::Final | Mode::Provisional => code(&terms.code_hash),
    };
    let validators = (&validators[..], validators.len() + unlisted);
    let change = Change {
        what,
        height: terms.height,
        lock_height: *lock_height,
        ready: pending.ready_now(),
        reported: pending.ready,
        needed: *needed,
        validators,
    };
    if pending.stage == Stage::Authorized {
        let detail = format!(
            "{}, but is not on chain. Without it the upgrade lapses at height {lock_height}.",
            change.due(status)
        );
        return Kind::UpgradePending.because(detail).then("Send it with `stepwise upgrade upload`.");
    }
    change.judge(status, Kind::UpgradePending, Kind::UpgradeFailing)
}

fn scheduled<T>(
    status: &Status,
    change: &Scheduled<T>,
    what: String,
    [pending, failing, lapsed]: [Kind; 3],
) -> Option<Finding> {
    let Scheduled { height, lock_height, ready: reported, needed, .. } = *change;
    let ready = change.ready_now();
    let validators = (&change.not_ready[..], ready + change.not_ready.len());
    match change.ending {
        None => Some(
            Change { what, height, lock_height, ready, reported, needed, validators }
                .judge(status, pending, failing),
        ),
        Some(Ending::Lapsed) => lapse(status, lapsed, &what, lock_height, change.reason.as_ref()?),
        Some(Ending::Enacted | Ending::Cancelled) => None,
    }
}

/// Anything that starts at a height if enough validators are ready.
struct Change<'a> {
    what: String,
    height: Height,
    lock_height: Height,
    /// Those that are ready now, and those that have reported so.
    ready: usize,
    reported: usize,
    needed: usize,
    /// Reports that include those who are not ready, and the count of all validators.
    validators: (&'a [ValidatorReadiness], usize),
}

impl Change<'_> {
    fn due(&self, status: &Status) -> String {
        let wait = words::time(status.timetable().ms_until(self.height));
        format!("{} is due at height {}, in about {wait}", self.what, self.height)
    }

    /// It fails while too few are ready and one of the others has said why.
    fn judge(&self, status: &Status, pending: Kind, failing: Kind) -> Finding {
        let (Self { lock_height, ready, needed, validators: (reports, all), .. }, due) =
            (self, self.due(status));
        let mut count = format!("{ready} of {all} validators are ready, and {needed} must be.");
        if ready < all {
            let absent = reports.iter().filter(|it| !it.is_ready_now());
            let absent =
                absent.map(|it| if it.ready { format!("{} (down)", it.name) } else { it.name.clone() });
            count += &format!(" Not ready: {}.", words::names(absent, all - ready));
        }
        match reports.iter().find_map(|it| Some((&it.name, it.obstacle.as_ref()?))) {
            Some((name, obstacle)) if self.reported < *needed => failing
                .because(format!(
                    "{due}, but lapses at {lock_height} as things stand. {count} {name} reports: {obstacle}"
                ))
                .then("`stepwise upgrade status` gives each reason. Cure them, or cancel it."),
            _ if status.height >= *lock_height => {
                pending.because(format!("{due}, and is locked in. {count}"))
            }
            _ => pending.because(format!("{due}. {count} It can be cancelled until height {lock_height}.")),
        }
    }
}

fn lapse(status: &Status, kind: Kind, what: &str, height: Height, reason: &str) -> Option<Finding> {
    let age_ms = status.height.saturating_sub(height).saturating_mul(status.block_time_ms);
    let detail = format!("{what} lapsed at height {height}: {reason}. Nothing has changed.");
    (age_ms < LAPSE_SHOWN_MS).then(|| kind.because(detail).then("Cure the cause, and propose it again."))
}

fn motion(
    MotionSummary { summary, approvals, needed, operators, not_signed, .. }: &MotionSummary,
) -> Finding {
    let absent = words::names(not_signed.iter().map(|it| &it.name), operators.saturating_sub(*approvals));
    Kind::MotionOpen.because(format!("{approvals} of {needed} approvals to {summary}. Not signed: {absent}."))
        .then("Read it in `stepwise upgrade status`, and sign it with `stepwise upgrade approve --motion HASH`.")
}
