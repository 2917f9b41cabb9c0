//! The report of a run under faults.

use super::{Kind, Soak};
use crate::report::{Check, Report};
use parking_lot::Mutex;
use serde::Serialize;
use std::fmt::{self, Display};
use stepwise_types::{Height, api::NodeStatus};

/// Each promise, and the checks that stand for it.
const PROMISES: [(&str, &[Check]); 5] = [
    ("A final transaction is never lost or reverted", &[Check::Finality]),
    ("There is one state root at each height", &[Check::Agreement]),
    ("Only the authorized code runs, from exactly its height", &[Check::Enactment]),
    ("Every block keeps its budget, and a read is right or refused", &[Check::Budget, Check::Answers]),
    ("The result equals the offline migration, each item converted once", &[Check::Migration]),
];

/// What a run under faults found.
#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    /// The demo's report. It has not `passed` if the run is void.
    #[serde(flatten)]
    pub report: Report,
    /// Why the run does not count, if it does not.
    pub void: Option<String>,
    /// The five promises, in order.
    pub promises: [Promise; 5],
    /// The faults, in the order in which they landed.
    pub faults: Vec<Landed>,
    /// The worst of the faults' timings.
    pub recovery: Timings,
    /// The trend, if the run was a soak.
    pub soak: Option<Soak>,
}

/// The verdict on one promise.
#[derive(Clone, Debug, Serialize)]
pub struct Promise {
    /// The promise.
    pub promise: &'static str,
    /// What the run showed.
    pub verdict: Verdict,
}

/// What a run showed about a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// It held through every fault.
    Held,
    /// One of its checks failed.
    Broken,
    /// None did, but the run is void or incomplete.
    Unproven,
}

/// The place that a fault was meant for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Aim {
    /// The last block of the old code.
    BeforeEnactment,
    /// The first block of the new code.
    Enactment,
    /// The one after it.
    AfterEnactment,
    /// A block that starts with the cursor inside the account with the most entries.
    Giant,
    /// The block that converts the last item.
    LastStep,
    /// Any block of the migration.
    Anywhere,
}

/// One fault that was injected. A timing is null where it does not apply.
#[derive(Clone, Debug, Serialize)]
pub struct Landed {
    /// What it was.
    pub fault: Kind,
    /// The nodes that it hit. For a split, one of the halves.
    pub nodes: Vec<usize>,
    /// Where it was meant to land.
    pub aim: Aim,
    /// Where it did: one more than the last block that any node had shown once it was in place.
    pub height: Height,
    /// Whether that is the place that it was meant for.
    pub on_target: bool,
    /// The longest that a block was late while it lasted.
    pub delay_seconds: Option<f64>,
    /// From its end until its nodes served the tip.
    pub back_seconds: Option<f64>,
    /// The blocks that they applied in that time, over those that the chain makes in it.
    pub catch_up_speed: Option<f64>,
    /// The block times from its end until a block stamped since was final, if it stopped the chain.
    pub finality_after_blocks: Option<f64>,
}

/// The worst timings of a run. They depend on the machine, and fail nothing by themselves.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Timings {
    /// From a quorum's return to finality, in block times. The goal is 3 at most.
    pub finality_after_blocks: Option<f64>,
    /// Catching up against the chain's speed, start-up included. The goal is 3 or more.
    pub catch_up_speed: Option<f64>,
    /// The delay that a dead leader caused. The goal is 3 s at most, at 6 s blocks.
    pub leader_delay_seconds: Option<f64>,
}

impl Promise {
    /// The verdicts that follow from a report.
    pub fn all(report: &Report, is_void: bool) -> [Self; 5] {
        let failed = |checks: &[Check]| report.problems.iter().any(|problem| checks.contains(&problem.check));
        let is_complete = !is_void && !failed(&[Check::Recovery, Check::Capacity, Check::Coverage]);
        let unbroken = if is_complete { Verdict::Held } else { Verdict::Unproven };
        PROMISES.map(|(promise, checks)| Self {
            promise,
            verdict: if failed(checks) { Verdict::Broken } else { unbroken },
        })
    }
}

impl Landed {
    pub(super) fn new(
        fault: Kind,
        aim: Aim,
        nodes: Vec<usize>,
        tip: Height,
        inside_giant: Option<Height>,
    ) -> Self {
        Self {
            fault,
            nodes,
            aim,
            height: tip + 1,
            on_target: inside_giant == Some(tip),
            delay_seconds: None,
            back_seconds: None,
            catch_up_speed: None,
            finality_after_blocks: None,
        }
    }

    fn check_aim(&mut self, report: &Report) {
        let (height, enactment) = (self.height, report.enactment_height);
        self.on_target = match self.aim {
            Aim::BeforeEnactment => enactment == Some(height + 1),
            Aim::Enactment => enactment == Some(height),
            Aim::AfterEnactment => enactment == Some(height - 1),
            Aim::Giant => self.on_target,
            Aim::LastStep => report.finish_height == Some(height),
            Aim::Anywhere => report.finish_height.is_none_or(|finish| height <= finish),
        };
    }
}

/// What the faults have shown so far. It outlives a run that is cut short.
#[derive(Default)]
pub(super) struct Findings(Mutex<Found>);

#[derive(Default)]
struct Found {
    faults: Vec<Landed>,
    missed: Vec<Kind>,
    problems: Vec<(Check, String)>,
    samples: Vec<NodeStatus>,
}

impl Findings {
    pub fn add(&self, fault: Landed) {
        self.0.lock().faults.push(fault);
    }

    /// Adds to what is known of the latest fault.
    pub fn amend(&self, change: impl FnOnce(&mut Landed)) {
        self.0.lock().faults.last_mut().map(change);
    }

    /// Notes a fault for which the migration left no time.
    pub fn miss(&self, kind: Kind) {
        self.0.lock().missed.push(kind);
    }

    pub fn fail(&self, check: Check, detail: String) {
        self.0.lock().problems.push((check, detail));
    }

    pub fn sample(&self, archivist: NodeStatus) {
        self.0.lock().samples.push(archivist);
    }

    pub fn conclude(self, mut report: Report, soak_blocks: Option<u64>) -> Outcome {
        let Found { mut faults, missed, problems, samples, .. } = self.0.into_inner();
        problems.into_iter().for_each(|(check, detail)| report.fail(check, detail));
        faults.iter_mut().for_each(|fault| fault.check_aim(&report));
        let late = faults.iter().filter(|fault| report.finish_height.is_some_and(|end| fault.height > end));
        let late: Vec<String> =
            late.map(|fault| fault.fault).chain(missed).map(|it| it.to_string()).collect();
        let void = (!late.is_empty()).then(|| format!("the migration finished before {}", late.join(", ")));
        let void = void.or_else(|| shortfall(&report, soak_blocks?)).or_else(|| stray(&faults));
        report.passed &= void.is_none();

        let promises = Promise::all(&report, void.is_some());
        let leaders = faults.iter().filter(|fault| fault.fault == Kind::Leader);
        let recovery = Timings {
            finality_after_blocks: faults.iter().filter_map(|it| it.finality_after_blocks).reduce(f64::max),
            catch_up_speed: faults.iter().filter_map(|fault| fault.catch_up_speed).reduce(f64::min),
            leader_delay_seconds: leaders.filter_map(|fault| fault.delay_seconds).reduce(f64::max),
        };
        let soak = soak_blocks.map(|_| Soak::of(&report, &samples));
        Outcome { report, void, promises, faults, recovery, soak }
    }
}

/// Why a soak was too short to count, if it was. It may lose a quarter, since traffic removes items too.
fn shortfall(report: &Report, asked: u64) -> Option<String> {
    let ran = (report.finish_height? + 1).saturating_sub(report.enactment_height?);
    (ran < asked - asked / 4)
        .then(|| format!("the migration took {ran} blocks, and the soak asked for {asked}"))
}

/// Names the faults that missed their aim, if any did. Those places are untested.
fn stray(faults: &[Landed]) -> Option<String> {
    let missed = Vec::from_iter(faults.iter().filter(|fault| !fault.on_target).map(Landed::to_string));
    (!missed.is_empty()).then(|| format!("not every fault hit its aim: {}", missed.join("; ")))
}

impl Display for Landed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} on nodes {:?} in block {}", self.fault, self.nodes, self.height)?;
        f.write_str(match self.aim {
            Aim::BeforeEnactment => ", aimed at H-1",
            Aim::Enactment => ", aimed at H",
            Aim::AfterEnactment => ", aimed at H+1",
            Aim::Giant => ", aimed inside the giant account",
            Aim::LastStep => ", aimed at the last step",
            Aim::Anywhere => "",
        })
    }
}

impl Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.report.write_findings(f)?;
        for fault in &self.faults {
            let missed = if fault.on_target { "" } else { " (missed)" };
            let back = fault.back_seconds.map(|seconds| format!("; back after {seconds:.1} s"));
            writeln!(f, "{:<14}{fault}{missed}{}", "Fault", back.unwrap_or_default())?;
        }
        let Timings { finality_after_blocks, catch_up_speed, leader_delay_seconds } = self.recovery;
        let timings = [
            finality_after_blocks
                .map(|blocks| format!("finality within {blocks:.1} block times of a quorum's return")),
            catch_up_speed.map(|speed| format!("catching up at {speed:.1} times the chain's speed or more")),
            leader_delay_seconds
                .map(|seconds| format!("a dead leader delayed a block by {seconds:.1} s at most")),
        ];
        for timing in timings.into_iter().flatten() {
            writeln!(f, "{:<14}{timing}", "Recovery")?;
        }
        for stretch in self.soak.iter().flat_map(|soak| &soak.stretches) {
            writeln!(f, "{:<14}{stretch}", "Node 0")?;
        }
        for (number, Promise { promise, verdict }) in (1..).zip(&self.promises) {
            writeln!(f, "Promise {number:<6}{:<10}{promise}", format!("{verdict:?}"))?;
        }
        match &self.void {
            Some(why) if self.report.problem_count == 0 => write!(f, "\nVOID: {why}."),
            _ => self.report.write_result(f),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn conclude(aim: Aim, height: Height, soak_blocks: Option<u64>) -> Outcome {
        let findings = Findings::default();
        findings.add(Landed::new(Kind::Kill, aim, vec![1], height - 1, None));
        let report =
            Report { passed: true, enactment_height: Some(10), finish_height: Some(20), ..Report::default() };
        findings.conclude(report, soak_blocks)
    }

    #[test]
    fn a_soak_that_ends_far_too_early_is_void() {
        for (asked, counts) in [(1, true), (11, true), (14, true), (15, false), (5000, false)] {
            let outcome = conclude(Aim::LastStep, 20, Some(asked));
            assert_eq!((outcome.report.passed, outcome.void.is_none()), (counts, counts), "{asked}");
            assert_eq!(outcome.promises.iter().all(|promise| promise.verdict == Verdict::Held), counts);
        }
    }

    #[test]
    fn a_fault_that_misses_its_aim_voids_the_run() {
        let aims =
            [(Aim::BeforeEnactment, 9), (Aim::Enactment, 10), (Aim::AfterEnactment, 11), (Aim::LastStep, 20)];
        for (aim, place) in aims {
            for height in [place - 1, place, place + 1] {
                let Outcome { report, void, promises, faults, .. } = conclude(aim, height, None);
                assert_eq!([faults[0].on_target, report.passed, void.is_none()], [height == place; 3]);
                let verdict = if height == place { Verdict::Held } else { Verdict::Unproven };
                assert!(promises.iter().all(|promise| promise.verdict == verdict));
            }
        }
        assert!(conclude(Aim::Giant, 15, None).void.is_some());
        assert_eq!([20, 21].map(|height| conclude(Aim::Anywhere, height, None).report.passed), [true, false]);
    }
}
