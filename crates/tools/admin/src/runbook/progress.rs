//! How far an upgrade has come, and the inputs for which each of its steps counts.

use super::Outcome;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fmt,
    time::{Duration, SystemTime},
};
use stepwise_types::{
    Hash, Height,
    api::Governance,
    capacity::capacity_of,
    governance::{Ceiling, Decision},
};

/// The steps, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "each has its words below")]
pub enum Step {
    Snapshot,
    Check,
    Rehearsal,
    Draft,
    Signatures,
    Upload,
    Readiness,
    Backup,
    Watch,
    Audit,
}

impl Step {
    const ALL: [(Self, &str); 10] = [
        (Self::Snapshot, "save the state"),
        (Self::Check, "check the module"),
        (Self::Rehearsal, "rehearse"),
        (Self::Draft, "draft the motion"),
        (Self::Signatures, "collect signatures"),
        (Self::Upload, "upload the module"),
        (Self::Readiness, "go or no-go"),
        (Self::Backup, "back up"),
        (Self::Watch, "watch the upgrade"),
        (Self::Audit, "audit"),
    ];
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "step {} of {}, {}", *self as usize + 1, Self::ALL.len(), Self::ALL[*self as usize].1)
    }
}

/// How a step ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ending {
    /// By this machine's clock.
    pub time: String,
    /// What came of it.
    pub result: String,
    /// The module that the step was done for.
    pub module: Option<Hash>,
}

impl Ending {
    fn now(result: String, aim: &Aim) -> Self {
        let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        Self { time, result, module: Some(aim.code_hash) }
    }
}

/// The motion that the operators sign.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Drafted {
    /// Its hash.
    pub motion: Hash,
    /// The first block of the new code.
    pub height: Height,
    /// The block time by which that was chosen, if it stands for a time.
    #[serde(default)]
    pub timed_at_ms: Option<u64>,
}

/// What a command line asks for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Aim {
    /// The new module.
    pub code_hash: Hash,
    /// Whether it keeps a way back.
    pub provisional: bool,
    /// The bound on its sweep.
    pub ceiling: Ceiling,
    /// The option that chooses its height, if one is given.
    pub when: Option<String>,
    /// The options that only the rehearsal takes, with a hash for each file.
    pub rehearsed_with: String,
    /// The kinds of difference that the person who ran the command accepted, in order.
    pub accepted: Vec<String>,
    /// The money that the audit is to expect calls to create.
    pub expected_changes: Vec<(String, String)>,
}

/// The chain's settings on which a rehearsal depends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// The version of the node's own rules.
    pub protocol: u32,
    /// The time between blocks.
    pub block_time_ms: u64,
    /// The limit on a block's weight.
    pub block_weight: u64,
    /// A lower capacity that is decided and still to come. A rehearsal's traffic must fit that too.
    pub lower_capacity: Option<u64>,
}

impl Settings {
    /// Those of a chain on which a change to the `coming` capacity may be pending.
    pub fn new(protocol: u32, block_time_ms: u64, block_weight: u64, coming: Option<u64>) -> Self {
        let lower_capacity = coming.filter(|it| *it < capacity_of(block_weight, block_time_ms));
        Self { protocol, block_time_ms, block_weight, lower_capacity }
    }

    /// As this view shows them.
    pub fn on(chain: &Governance) -> Self {
        let coming = chain.rules.capacity_change.as_ref().filter(|it| it.ending.is_none());
        Self::new(
            chain.rules.protocol,
            chain.block_time_ms,
            chain.block_weight,
            coming.map(|it| it.to.capacity),
        )
    }
}

/// The time that a rehearsal asks for between the upload and H.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Notice {
    /// For the trial and the staging, in the rehearsal's blocks.
    pub blocks: u64,
    /// For the trial alone, on the minimum machine or the named disk.
    pub seconds: u64,
}

impl Notice {
    /// The blocks of this chain that meet it, and the chain's own demands.
    pub fn blocks_on(self, chain: &Governance) -> u64 {
        let trial = chain.timetable().blocks_in(Duration::from_secs(self.seconds));
        self.blocks.max(trial).max(chain.notice_blocks).max(chain.trial_notice_blocks)
    }
}

/// The code that a chain runs. A return, a repair and any other upgrade change this.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Running {
    /// The module.
    pub code_hash: Hash,
    /// The first block of the latest migration.
    pub migration_height: Option<Height>,
}

impl Running {
    /// As this view shows it.
    pub fn on(chain: &Governance) -> Self {
        Self { code_hash: chain.code_hash, migration_height: chain.migration.enactment_height }
    }
}

/// How far an upgrade has come. Once it is over, this is its report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Progress {
    /// The chain.
    pub chain_id: Option<Hash>,
    /// What the finished steps were done for.
    #[serde(flatten)]
    pub aim: Aim,
    /// What the chain ran at the first step.
    pub before: Option<Running>,
    /// Its settings then.
    pub settings: Option<Settings>,
    /// What the rehearsal asks for.
    pub notice: Notice,
    /// Whether the upgrade has a go. Nothing until that is judged.
    pub has_go: Option<bool>,
    /// Whether the upgrade may have run. The folder is then a record, and serves no other attempt.
    pub has_begun: bool,
    /// What the chain ran when the audit began.
    pub audited: Option<Running>,
    /// What it found.
    pub outcome: Option<Outcome>,
    /// The blocks that passed while the backup was made.
    pub backup_blocks: u64,
    /// The ready validators that the person who ran the command demanded.
    pub at_least: Option<usize>,
    /// The motion.
    pub drafted: Option<Drafted>,
    /// Its decision, with the operators' signatures.
    pub decision: Option<Decision>,
    /// The steps that are done.
    pub steps: BTreeMap<Step, Ending>,
    /// Each time that a step stopped the command.
    pub stops: Vec<(Step, Ending)>,
}

impl Progress {
    /// The first step that is not done.
    pub fn next(&self) -> Option<Step> {
        Step::ALL.into_iter().map(|(step, _)| step).find(|step| !self.steps.contains_key(step))
    }

    /// Notes that a step is done.
    pub fn finish(&mut self, step: Step, result: String) {
        self.steps.insert(step, Ending::now(result, &self.aim));
    }

    /// Notes that it has stopped the command.
    pub fn stop(&mut self, step: Step, cause: String) {
        self.stops.push((step, Ending::now(cause, &self.aim)));
    }

    /// Has this step and the later ones done again.
    pub fn go_back_to(&mut self, step: Step) {
        self.steps.retain(|done, _| *done < step);
    }

    /// Has only these steps done again.
    pub fn repeat(&mut self, steps: &[Step]) {
        self.steps.retain(|done, _| !steps.contains(done));
    }

    /// What the steps show of the go, for a folder of 0.9.0, which did not note it. A stop of the watch may have been a no-go.
    pub(super) fn go_by_steps(&self) -> Option<bool> {
        let result = &self.steps.get(&Step::Readiness)?.result;
        if result.starts_with("NO-GO") {
            return Some(false);
        }
        let has_stopped = self.stops.iter().any(|(step, _)| *step == Step::Watch);
        (!has_stopped && !result.starts_with("NOT DECIDED")).then_some(true)
    }

    /// Whether the folder holds what an audit needs, or has found.
    pub fn is_record(&self) -> bool {
        self.has_begun || self.outcome.is_some()
    }

    /// Has all steps done again, on a new snapshot, unless the folder [is a record](Self::is_record). No motion may be open.
    pub fn start_over(&mut self) {
        if !self.is_record() {
            self.go_back_to(Step::Snapshot);
            (self.drafted, self.decision, self.before, self.has_go) = Default::default();
        }
    }

    /// Whether the first steps ran under other settings than the undecided upgrade would get.
    pub fn has_other_settings(&self, chain: &Governance) -> bool {
        self.decision.is_none()
            && self.before == Some(Running::on(chain))
            && self.settings != Some(Settings::on(chain))
    }

    /// The term of the folder's motion that `aim` contradicts. An option that is left out contradicts none.
    pub fn conflict(&self, aim: &Aim) -> Option<String> {
        let (height, own) = (self.drafted?.height, &self.aim);
        let is_its_height =
            |when: &String| Some(when) == own.when.as_ref() || *when == format!("--height {height}");
        let term = if aim.code_hash != own.code_hash {
            "another module".to_owned()
        } else if aim.provisional && !own.provisional {
            "--provisional".to_owned()
        } else if aim.ceiling != own.ceiling && aim.ceiling != Ceiling::default() {
            "another ceiling".to_owned()
        } else {
            aim.when.clone().filter(|when| !is_its_height(when))?
        };
        let mode = if own.provisional { "provisional" } else { "final" };
        Some(format!(
            "this folder's motion is for a {mode} upgrade to module {} at height {height}, so it cannot take {term}",
            own.code_hash
        ))
    }

    /// Takes a command line that has no [conflict](Self::conflict), and has each step done again whose inputs it changes.
    pub fn aim_at(&mut self, aim: Aim) {
        let aim = if self.drafted.is_some() { self.aim.amended(aim) } else { aim };
        let Aim { code_hash, provisional, ceiling, when: _, rehearsed_with, accepted, expected_changes } =
            std::mem::replace(&mut self.aim, aim);
        if code_hash != self.aim.code_hash {
            self.start_over();
        }
        // Once there is a motion the accepted kinds only grow, which fails no step that has passed.
        if accepted != self.aim.accepted && self.drafted.is_none() {
            self.go_back_to(Step::Check);
        }
        let own = &self.aim;
        if (provisional, ceiling, &rehearsed_with) != (own.provisional, own.ceiling, &own.rehearsed_with) {
            self.repeat(&[Step::Rehearsal]);
        }
        if accepted != self.aim.accepted || expected_changes != self.aim.expected_changes {
            self.repeat(&[Step::Audit]);
        }
    }
}

impl Aim {
    /// What a later command line makes of a drafted motion's aim. An option that it leaves out stays.
    fn amended(&self, later: Self) -> Self {
        let mut aim = self.clone();
        if !later.rehearsed_with.is_empty() {
            aim.rehearsed_with = later.rehearsed_with;
        }
        if !later.expected_changes.is_empty() {
            aim.expected_changes = later.expected_changes;
        }
        aim.accepted.extend(later.accepted);
        aim.accepted.sort();
        aim.accepted.dedup();
        aim
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let own = self.aim.code_hash;
        let module_of = |(_, ending): &(Step, Ending)| ending.module.unwrap_or(own);
        let stopped = |(step, Ending { time, result, .. }): &(Step, Ending)| {
            format!("{time}  {:<18}  STOPPED: {result}", Step::ALL[*step as usize].1)
        };
        self.chain_id.iter().try_for_each(|chain| writeln!(f, "chain   {chain}"))?;
        for stops in self.stops.chunk_by(|a, b| module_of(a) == module_of(b)) {
            if module_of(&stops[0]) != own {
                writeln!(f, "earlier module, given up  {}", module_of(&stops[0]))?;
                stops.iter().try_for_each(|stop| writeln!(f, "{}", stopped(stop)))?;
            }
        }
        writeln!(f, "module  {own}")?;
        self.drafted.iter().try_for_each(|it| writeln!(f, "motion  {}", it.motion))?;
        self.aim.accepted.iter().try_for_each(|kind| writeln!(f, "accepted  {kind}"))?;
        for (step, name) in Step::ALL {
            for stop in self.stops.iter().filter(|stop| stop.0 == step && module_of(stop) == own) {
                writeln!(f, "{}", stopped(stop))?;
            }
            if let Some(Ending { time, result, .. }) = self.steps.get(&step) {
                writeln!(f, "{time}  {name:<18}  {result}")?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_module_is_checked_afresh_until_there_is_a_motion() {
        let (mut progress, [first, second]) = (Progress::default(), [b"1", b"2"].map(|it| Hash::of(it)));
        let aim = |code_hash, provisional| Aim { code_hash, provisional, ..Aim::default() };
        let at = |when: &str| Aim { when: Some(when.to_owned()), ..aim(second, false) };
        let slow = Aim { ceiling: Ceiling { items: Some(5), steps: None }, ..aim(second, false) };
        for (aim, next) in [
            (aim(first, false), Step::Snapshot),
            (aim(first, false), Step::Draft),
            (aim(first, true), Step::Rehearsal),
            (aim(first, false), Step::Rehearsal),
            (slow.clone(), Step::Snapshot),
            (Aim { rehearsed_with: "more".to_owned(), ..slow.clone() }, Step::Rehearsal),
            (aim(second, false), Step::Rehearsal),
            (at("--height +5"), Step::Draft),
        ] {
            for step in [Step::Snapshot, Step::Check, Step::Rehearsal] {
                progress.finish(step, String::new());
            }
            assert_eq!(progress.conflict(&aim), None);
            progress.aim_at(aim);
            assert_eq!(progress.next(), Some(next));
        }
        progress.drafted = Some(Drafted { motion: first, height: 9, timed_at_ms: None });
        let conflicts = |aim: Aim| progress.conflict(&aim).is_some();
        assert!([aim(first, false), aim(second, true), slow, at("--height 10")].into_iter().all(conflicts));
        assert!(![aim(second, false), at("--height +5"), at("--height 9")].into_iter().any(conflicts));
    }

    #[test]
    fn each_stop_is_reported_once_under_its_own_module() {
        let (mut progress, [faulty, mended]) = (Progress::default(), [b"1", b"2"].map(|it| Hash::of(it)));
        for (code_hash, step) in [(faulty, Step::Rehearsal), (mended, Step::Check)] {
            progress.aim_at(Aim { code_hash, ..Aim::default() });
            progress.stop(step, format!("cause {code_hash}"));
        }
        let report = progress.to_string();
        assert_eq!(report.lines().count(), 4, "{report}");
        for (line, hash) in report.lines().zip([faulty, faulty, mended, mended]) {
            assert!(line.ends_with(&hash.to_string()), "{report}");
        }
    }

    fn finish_until(progress: &mut Progress, end: Step) {
        while let Some(step) = progress.next().filter(|step| *step < end) {
            progress.finish(step, String::new());
        }
    }

    #[test]
    fn a_step_counts_only_for_the_inputs_that_it_ran_with() {
        let mut progress = Progress::default();
        let aim = |rehearsed_with: &str, accepted: &[&str]| Aim {
            rehearsed_with: rehearsed_with.to_owned(),
            accepted: accepted.iter().map(ToString::to_string).collect(),
            ..Aim::default()
        };
        progress.aim_at(aim("--rate 5", &["memo"]));
        finish_until(&mut progress, Step::Draft);
        progress.aim_at(aim("--rate 5", &[]));
        assert_eq!((progress.next(), progress.aim.accepted.len()), (Some(Step::Check), 0));

        // A motion fixes the upgrade's terms, and an option that is left out then changes nothing.
        progress.drafted = Some(Drafted { motion: Hash::default(), height: 9, timed_at_ms: None });
        for (aim, next) in [
            (aim("", &[]), None),
            (aim("--rate 6", &[]), Some(Step::Rehearsal)),
            (aim("", &["memo"]), Some(Step::Audit)),
            (Aim { expected_changes: vec![Default::default()], ..aim("", &[]) }, Some(Step::Audit)),
            (aim("--rate 6", &[]), None),
        ] {
            finish_until(&mut progress, Step::Audit);
            progress.finish(Step::Audit, String::new());
            progress.aim_at(aim);
            assert_eq!(progress.next(), next);
            assert!(progress.steps.contains_key(&Step::Draft));
        }
    }
}
