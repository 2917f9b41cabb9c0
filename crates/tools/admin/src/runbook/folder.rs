//! The folder of one upgrade: its snapshots and reports, and how far it has come.

use super::Outcome;
use crate::files::read_json;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fmt,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::SystemTime,
};
use stepwise_types::{
    Hash, Height,
    api::Governance,
    governance::{Ceiling, Decision},
};

const PROGRESS: &str = "progress.json";
const LOCK: &str = "lock";

/// Holds whatever is not whole yet, so each run starts it empty.
const SCRATCH: &str = "scratch";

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
    /// The options that only the rehearsal takes.
    pub rehearsed_with: String,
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
    /// What it ran when the audit began.
    pub audited: Option<Running>,
    /// What it found.
    pub outcome: Option<Outcome>,
    /// The blocks that passed while the backup was made.
    pub backup_blocks: u64,
    /// The kinds of difference that the person who ran the command accepted.
    pub accepted: Vec<String>,
    /// The ready validators that they demanded.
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

    /// Has all steps done again, on a new snapshot. No motion may be open.
    pub fn start_over(&mut self) {
        self.go_back_to(Step::Snapshot);
        (self.drafted, self.decision, self.before, self.audited, self.outcome) = Default::default();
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

    /// Until there is a motion, the command line holds, and whatever was done for another is done again.
    pub fn aim_at(&mut self, aim: Aim) {
        if self.drafted.is_some() {
            return;
        }
        if aim.code_hash != self.aim.code_hash {
            self.accepted.clear();
            self.start_over();
        } else if (Aim { when: self.aim.when.clone(), ..aim.clone() }) != self.aim {
            self.go_back_to(Step::Rehearsal);
        }
        self.aim = aim;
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
        self.accepted.iter().try_for_each(|kind| writeln!(f, "accepted  {kind}"))?;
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

/// A folder that only this process works in.
pub struct Folder {
    dir: PathBuf,
    _lock: File,
    /// As last saved, or changed since.
    pub progress: Progress,
}

impl Folder {
    /// Opens an upgrade's folder, or makes one of a new or empty folder.
    pub fn open(dir: &Path) -> Result<Self> {
        let failed = || format!("cannot use {}", dir.display());
        fs::create_dir_all(dir).with_context(failed)?;
        let is_used = dir.join(PROGRESS).exists();
        let mut names =
            stepwise_client::files::contents(dir).with_context(failed)?.into_iter().map(|it| it.file_name());
        ensure!(
            is_used || names.all(|it| it == LOCK || it == SCRATCH && dir.join(LOCK).exists()),
            "{} holds other files; give each upgrade a new or empty folder",
            dir.display()
        );
        let lock = File::create(dir.join(LOCK)).with_context(failed)?;
        lock.try_lock().with_context(|| format!("another `upgrade run` is at work in {}", dir.display()))?;
        let progress = if is_used {
            read_json(&dir.join(PROGRESS), "an upgrade's progress")?
        } else {
            Progress::default()
        };
        let folder = Self { dir: dir.to_owned(), _lock: lock, progress };
        unless_absent(fs::remove_dir_all(folder.scratch())).with_context(failed)?;
        fs::create_dir(folder.scratch()).with_context(failed)?;
        folder.save().map(|()| folder)
    }

    /// A file or a folder in it.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    /// Where to put what a later run does not need.
    pub fn scratch(&self) -> PathBuf {
        self.path(SCRATCH)
    }

    /// Writes the progress.
    pub fn save(&self) -> Result<()> {
        self.write_json(PROGRESS, &self.progress)
    }

    /// As [`Self::write`].
    pub fn write_json(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.write(name, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
    }

    /// Replaces a file, whole and durably.
    pub fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let write = || {
            let mut file = tempfile::NamedTempFile::new_in(self.scratch())?;
            file.write_all(bytes)?;
            file.as_file().sync_all()?;
            file.persist(self.path(name))?;
            File::open(&self.dir)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", self.path(name).display()))
    }

    /// Puts one folder in it in the place of another.
    pub fn replace(&self, name: &str, new: &str) -> Result<()> {
        self.remove(name)?;
        let renamed =
            fs::rename(self.path(new), self.path(name)).and_then(|()| File::open(&self.dir)?.sync_all());
        renamed.with_context(|| format!("cannot write {}", self.path(name).display()))
    }

    /// Removes a folder in it, if that exists.
    pub fn remove(&self, name: &str) -> Result<()> {
        // A kill must not leave half of it under its name.
        let removed = tempfile::tempdir_in(self.scratch()).and_then(|bin| {
            fs::rename(self.path(name), bin.path().join(name))?;
            bin.close()
        });
        unless_absent(removed).with_context(|| format!("cannot remove {}", self.path(name).display()))
    }
}

fn unless_absent(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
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
        progress.drafted = Some(Drafted { motion: first, height: 9 });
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

    #[test]
    fn a_folder_has_one_user_and_no_other_files() {
        let dir = tempfile::tempdir().unwrap();
        let refusal = |path: &Path| Folder::open(path).err().unwrap().to_string();
        let (own, mut folder) = (dir.path().join("up"), Folder::open(&dir.path().join("up")).unwrap());
        assert!(refusal(&own).contains("is at work") && refusal(dir.path()).contains("other files"));
        folder.progress.finish(Step::Snapshot, String::new());
        folder.save().unwrap();
        drop(folder);
        assert_eq!(Folder::open(&own).unwrap().progress.next(), Some(Step::Check));
    }
}
