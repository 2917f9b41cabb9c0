//! Decides what an operator should know. The API, the metrics, `stepwise status` and the dashboard all show
//! this one list.

mod chain;
mod governance;
mod node;
mod words;

use chain::Chain;
use stepwise_types::api::{Level, NodeStatus, Notice, RecentBlock, Status};

macro_rules! kinds {
    ($($variant:ident, $name:literal, $level:ident, $headline:literal;)*) => {
        /// Every notice, the gravest first.
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
        enum Kind {
            $($variant,)*
        }

        /// The names of all kinds.
        pub const KINDS: &[&str] = &[$($name),*];

        impl Kind {
            fn describe(self) -> (&'static str, Level, &'static str) {
                match self {
                    $(Self::$variant => ($name, Level::$level, $headline),)*
                }
            }
        }
    };
}

kinds! {
    Halted, "halted", Critical, "Halted";
    NoQuorum, "no-quorum", Critical, "No quorum";
    Stale, "stale", Critical, "Stale";
    PausedItself, "paused-itself", Critical, "Paused itself";
    NeedsRepair, "needs-repair", Critical, "Needs repair";
    Parked, "parked", Critical, "Items parked";
    Stuck, "stuck", Critical, "Stuck";
    CorrectionStopped, "correction-stopped", Critical, "Correction stopped";
    CertificateUnusable, "certificate-unusable", Critical, "Certificate unusable";
    Correcting, "correcting", Warning, "Correcting";
    CallsHeld, "calls-held", Warning, "Calls suspended";
    Syncing, "syncing", Warning, "Syncing";
    WitnessSlow, "witness-slow", Warning, "Slow witness";
    BlocksLate, "blocks-late", Warning, "Blocks late";
    CallsFail, "calls-fail", Warning, "Calls fail";
    CallsOverdue, "calls-overdue", Warning, "Scheduled calls overdue";
    UpgradeFailing, "upgrade-failing", Warning, "Upgrade failing";
    TrialFailed, "trial-failed", Warning, "Trial failed";
    ProtocolFailing, "protocol-failing", Warning, "Protocol change failing";
    RosterFailing, "roster-failing", Warning, "Roster change failing";
    BlockTimeFailing, "block-time-failing", Warning, "Block time change failing";
    CapacityFailing, "capacity-failing", Warning, "Capacity change failing";
    NoMargin, "no-margin", Warning, "No margin";
    NotVoting, "not-voting", Warning, "Not voting";
    TrialSkipped, "trial-skipped", Warning, "Trial skipped";
    Clocks, "clocks", Warning, "Wrong clocks";
    BelowMinimum, "below-minimum", Warning, "Machine too slow";
    PaymentsSlowed, "payments-slowed", Warning, "Payments slowed";
    UpgradeLapsed, "upgrade-lapsed", Warning, "Upgrade lapsed";
    ProtocolLapsed, "protocol-lapsed", Warning, "Protocol change lapsed";
    RosterLapsed, "roster-lapsed", Warning, "Roster change lapsed";
    BlockTimeLapsed, "block-time-lapsed", Warning, "Block time change lapsed";
    CapacityLapsed, "capacity-lapsed", Warning, "Capacity change lapsed";
    ArchiveFailing, "archive-failing", Warning, "Archive failing";
    CertificateExpiring, "certificate-expiring", Warning, "Certificate expiring";
    OverBudget, "over-budget", Warning, "Slow";
    BlownFuse, "blown-fuse", Warning, "Slow";
    Paused, "paused", Info, "Paused";
    UpgradePending, "upgrade-pending", Info, "Upgrade pending";
    ProtocolPending, "protocol-pending", Info, "Protocol change pending";
    RosterPending, "roster-pending", Info, "Roster change pending";
    BlockTimePending, "block-time-pending", Info, "Block time change pending";
    CapacityPending, "capacity-pending", Info, "Capacity change pending";
    Migrating, "migrating", Info, "Migrating";
    Provisional, "provisional", Info, "Provisional upgrade";
    Serving, "serving", Info, "Serving";
    ValidatorsAway, "validators-away", Info, "Validators away";
    MotionOpen, "motion-open", Info, "Motion open";
}

/// A notice before it is put in order.
struct Finding {
    kind: Kind,
    detail: String,
    next_step: Option<&'static str>,
}

impl Kind {
    fn because(self, detail: impl Into<String>) -> Finding {
        Finding { kind: self, detail: detail.into(), next_step: None }
    }
}

impl Finding {
    fn then(self, next_step: &'static str) -> Self {
        Self { next_step: Some(next_step), ..self }
    }
}

/// The notices that apply, the gravest first. A node that serves also has a status and its latest blocks.
pub fn notices(
    node: &NodeStatus,
    app: &crate::App,
    served: Option<(&Status, &[RecentBlock])>,
) -> Vec<Notice> {
    let mut findings = Vec::from_iter(node::findings(node, app.node.abstention()));
    findings.extend(node::upkeep(&app.certificates.get(), app.node.archive_failure()));
    if let Some((status, blocks)) = served {
        findings.extend(Chain { status, blocks }.findings());
        findings.extend(governance::findings(status));
        if findings.iter().all(|finding| finding.kind > Kind::Serving) {
            findings.push(Kind::Serving.because(words::finish(status) + &words::payments(status)));
        }
    }
    findings.sort_by_key(|finding| finding.kind);
    let notice = |Finding { kind, detail, next_step }| {
        let (kind, level, headline) = kind.describe();
        Notice {
            kind: kind.into(),
            level,
            headline: headline.into(),
            detail,
            next_step: next_step.map(Into::into),
        }
    };
    findings.into_iter().map(notice).collect()
}
