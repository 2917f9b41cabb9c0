//! The life of one upgrade as a row of steps, from its proposal to its confirmation.

use serde::Serialize;
use stepwise_types::{
    Height, Phase,
    api::{EndedUpgrade, Ending, Governance, OpenMotion, PendingUpgrade, Stage, Trial},
    governance::{Action, Mode, Upgrade},
};
use utoipa::ToSchema;

/// One upgrade's steps.
#[derive(Serialize, ToSchema)]
pub struct Timeline {
    /// Its terms in words.
    summary: String,
    /// The same as figures.
    terms: Upgrade,
    /// Whether nothing of it is left to do.
    is_over: bool,
    /// How it was cancelled or lapsed, if so.
    setback: Option<String>,
    /// The steps, in order.
    steps: Vec<TimelineStep>,
}

/// One step of an upgrade.
#[derive(Serialize, ToSchema)]
struct TimelineStep {
    /// Its title.
    name: &'static str,
    /// How far it is.
    state: StepState,
    /// Its figures, or why it is left out.
    detail: String,
    /// Its block, if that is known.
    height: Option<Height>,
    /// The time from the latest block until it is expected, if it lies ahead.
    due_in_ms: Option<u64>,
}

/// How far a step is.
#[derive(Clone, Copy, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
enum StepState {
    Done,
    Current,
    Ahead,
    Skipped,
    Failed,
}

use StepState::{Ahead, Current, Done, Failed, Skipped};

/// A step without its name and place.
type Standing = (StepState, String);

impl Timeline {
    /// `decided_at` is the height that decided the pending upgrade, or else the ended one.
    pub fn of(chain: &Governance, open: &[&OpenMotion], decided_at: Option<Height>) -> Option<Self> {
        let decided = |upgrade: &PendingUpgrade, ended| {
            let (terms, approvals) = (upgrade.terms, upgrade.approvals.unwrap_or(chain.threshold));
            Course { chain, terms, approvals, upgrade: Some(upgrade), ended }.timeline(decided_at)
        };
        if let Some(pending) = &chain.pending {
            return Some(decided(pending, None));
        }
        let proposed = open.iter().find_map(|it| {
            let Action::Upgrade(terms) = it.motion.action else { return None };
            let is_timely = terms.height > chain.height + chain.notice_for(&it.motion.action);
            is_timely.then_some(Course {
                chain,
                terms,
                approvals: it.approved_by.len(),
                upgrade: None,
                ended: None,
            })
        });
        match chain.ended.as_ref().map(|ended| decided(&ended.upgrade, Some(ended))) {
            Some(last) if !last.is_over => Some(last),
            last => proposed.map(|it| it.timeline(None)).or_else(|| Self::under_way(chain)).or(last),
        }
    }

    /// That of an unfinished or provisional upgrade, once a later one has been cancelled or has lapsed. If that was its
    /// return, it stays after its confirmation too.
    fn under_way(chain: &Governance) -> Option<Self> {
        let has_stayed = (chain.ended.as_ref())
            .is_some_and(|it| it.upgrade.terms.mode == Mode::Return && it.ending != Ending::Enacted);
        let is_provisional = chain.provisional.is_some() || has_stayed;
        let height = chain.migration.enactment_height.filter(|_| chain.is_migrating() || is_provisional)?;
        let mode = if chain.migration.is_return { Mode::Return } else { Mode::forward(is_provisional) };
        let ceiling = chain.migration.ceiling.unwrap_or_default();
        let terms = Upgrade { mode, ceiling, ..Upgrade::new(chain.code_hash, height, chain.layout) };
        let course = Course { chain, terms, approvals: chain.threshold, upgrade: None, ended: None };
        Some(Self {
            summary: format!("the change to layout {} that began at height {height}", chain.layout),
            setback: chain.ended.as_ref().map(EndedUpgrade::to_string),
            ..course.timeline(None)
        })
    }
}

/// What is known of one upgrade.
struct Course<'a> {
    chain: &'a Governance,
    terms: Upgrade,
    approvals: usize,
    /// Its authorization, once it is decided.
    upgrade: Option<&'a PendingUpgrade>,
    ended: Option<&'a EndedUpgrade>,
}

impl Course<'_> {
    fn timeline(&self, decided_at: Option<Height>) -> Timeline {
        let Self { chain, terms, .. } = *self;
        let setback = self.ended.filter(|it| it.ending != Ending::Enacted);
        let migration = Some(&chain.migration).filter(|_| self.is_enacted() && self.migrates());
        let step = |name, (state, detail): Standing, height: Option<Height>| match state {
            Current | Ahead if setback.is_some() => TimelineStep {
                name,
                state: Skipped,
                detail: "Not reached".into(),
                height: None,
                due_in_ms: None,
            },
            _ => {
                let due_in_ms =
                    height.filter(|it| *it > chain.height).map(|it| chain.timetable().ms_until(it));
                TimelineStep { name, state, detail, height, due_in_ms }
            }
        };
        let lock_height = setback.map(|it| it.height).or(self.upgrade.map(|it| it.lock_height));
        let start = (
            if self.is_enacted() { Done } else { self.after(Stage::LockedIn) },
            format!("Layout {}", terms.layout),
        );
        let steps = vec![
            step("Proposal", self.proposal(), decided_at),
            step("Upload", self.upload(), None),
            step("Full trial", self.trial(false), None),
            step("Shadow run", self.trial(true), None),
            step("Lock-in", self.lock(), lock_height),
            step("Start (H)", start, Some(terms.height)),
            TimelineStep {
                due_in_ms: migration
                    .filter(|it| it.progress.parked == 0)
                    .and_then(|it| it.seconds_left)
                    .map(|it| it.saturating_mul(1000)),
                ..step("Finish (F)", self.finish(), migration.and_then(|it| it.finish_height))
            },
            step("Confirmation", self.confirmation(), self.confirmed_at()),
        ];
        let is_under_way =
            migration.is_some_and(|it| it.finish_height.is_none()) || chain.provisional.is_some();
        Timeline {
            summary: Action::Upgrade(terms).to_string(),
            terms,
            is_over: setback.is_some() || self.is_enacted() && !is_under_way,
            setback: setback.map(EndedUpgrade::to_string),
            steps,
        }
    }

    fn is_enacted(&self) -> bool {
        self.ended.map_or(self.terms.height <= self.chain.height, |it| it.ending == Ending::Enacted)
    }

    fn has_reached(&self, stage: Stage) -> bool {
        self.is_enacted() || self.upgrade.is_some_and(|it| it.stage >= stage)
    }

    /// The state of an unfinished step that begins with `stage`.
    fn after(&self, stage: Stage) -> StepState {
        if self.has_reached(stage) { Current } else { Ahead }
    }

    /// Whether it opens a migration, or repairs one.
    fn migrates(&self) -> bool {
        let (Self { chain, terms, .. }, finish) = (self, self.chain.migration.finish_height);
        terms.layout != chain.layout
            || chain.is_migrating()
            || self.is_enacted() && finish >= Some(terms.height)
    }

    fn proposal(&self) -> Standing {
        match self.upgrade {
            Some(it) => {
                (Done, format!("Approved by {} operators in decision {}", self.approvals, it.sequence))
            }
            None if self.is_enacted() => (Done, "Approved".into()),
            None => (Current, format!("{} of {} approvals", self.approvals, self.chain.threshold)),
        }
    }

    fn upload(&self) -> Standing {
        match self.has_reached(Stage::CodeStored) {
            true => (Done, "The module is on chain".into()),
            false => (self.after(Stage::Authorized), "Anybody can send the module".into()),
        }
    }

    /// This node's full trial, whose findings are about items, or its shadow run, whose findings are about transactions.
    fn trial(&self, is_shadow: bool) -> Standing {
        let Some(Trial { coverage: trial, findings, .. }) = self.upgrade.and_then(|it| it.trial.as_ref())
        else {
            return match self.terms {
                terms if terms.skip_trial => (Failed, "Skipped by the operators".into()),
                _ if self.ended.is_some() || self.is_enacted() => {
                    (Skipped, "This node has no record of one".into())
                }
                terms if terms.mode == Mode::Return || terms.gets_full_trial(self.chain.is_migrating()) => {
                    (Ahead, String::new())
                }
                _ => (Skipped, "A repair has none".into()),
            };
        };
        let (is_done, covered) = match is_shadow {
            true => (self.ended.is_some(), format!("{} calls in {} blocks here", trial.calls, trial.blocks)),
            false => (trial.complete, format!("{}% of the items here", trial.percent())),
        };
        match findings.iter().filter(|it| it.place.starts_with("transaction ") == is_shadow).count() {
            // A restart leaves no count.
            0 if is_done && is_shadow && trial.calls == 0 => {
                (Skipped, "This node has no record of a call".into())
            }
            0 if is_done => (Done, covered),
            0 if self.ended.is_some() => (Skipped, covered),
            0 => (Current, covered),
            _ => (Failed, format!("{covered}; it has found a fault")),
        }
    }

    fn lock(&self) -> Standing {
        let ready = self
            .upgrade
            .map(|it| format!("{} of {} ready; {} needed", it.ready_now(), it.validators.len(), it.needed))
            .unwrap_or_default();
        match self.ended.map(|it| it.ending) {
            Some(Ending::Cancelled) => (Failed, "Cancelled".into()),
            Some(Ending::Lapsed) => (Failed, "Lapsed".into()),
            _ if self.has_reached(Stage::LockedIn) => (Done, ready),
            _ => (self.after(Stage::Ready), ready),
        }
    }

    fn finish(&self) -> Standing {
        let migration = &self.chain.migration;
        match migration.progress.phase {
            _ if !self.migrates() => (Skipped, "The layout stays".into()),
            _ if !self.is_enacted() => (Ahead, format!("With {}", self.terms.ceiling)),
            Phase::None | Phase::Finished => (Done, "Every item is converted".into()),
            _ if migration.progress.parked > 0 => (Failed, "Parked items need a repair".into()),
            Phase::Paused => (Current, "The sweep is paused".into()),
            Phase::Migrating | Phase::NeedsRepair => (Current, "The sweep runs".into()),
        }
    }

    fn confirmed_at(&self) -> Option<Height> {
        let confirms = Action::Confirm(self.chain.migration.enactment_height?);
        let found =
            self.chain.decisions.iter().find(|it| it.motion.action == confirms && it.refusal.is_none());
        found.map(|it| it.height).filter(|height| self.is_enacted() && *height >= self.terms.height)
    }

    fn confirmation(&self) -> Standing {
        let (Self { chain, terms, .. }, is_enacted) = (self, self.is_enacted());
        let stays_open = chain.provisional.is_some()
            && chain.way_back_closed_by(&Action::Upgrade(*terms), false).is_none();
        let (state, detail) = match terms.mode {
            Mode::Return => (Skipped, "A return needs none"),
            _ if is_enacted && stays_open && chain.is_migrating() => {
                (Ahead, "A return is possible until then")
            }
            _ if is_enacted && stays_open => (Current, "Confirm it, or return"),
            _ if self.confirmed_at().is_some() => (Done, "Confirmed"),
            Mode::Provisional if is_enacted => (Done, "It is final"),
            Mode::Provisional => (Ahead, "A return is possible until then"),
            Mode::Final if stays_open => (Ahead, "The upgrade before it is provisional"),
            Mode::Final if self.migrates() => (Skipped, "Not provisional: no way back after H"),
            Mode::Final => (Skipped, "Not provisional"),
        };
        (state, detail.into())
    }
}
