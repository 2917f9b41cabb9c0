//! The folder of one upgrade: its snapshots and reports, and how far it has come.

use crate::files::read_json;
use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fmt,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::SystemTime,
};
use stepwise_types::{Hash, Height, governance::Decision};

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
}

impl Ending {
    fn now(result: String) -> Self {
        Self { time: humantime::format_rfc3339_seconds(SystemTime::now()).to_string(), result }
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

/// How far an upgrade has come. Once it is over, this is its report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Progress {
    /// The chain.
    pub chain_id: Option<Hash>,
    /// The new module.
    pub code_hash: Option<Hash>,
    /// Whether it keeps a way back.
    pub provisional: bool,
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
        self.steps.insert(step, Ending::now(result));
    }

    /// Notes that it has stopped the command.
    pub fn stop(&mut self, step: Step, cause: String) {
        self.stops.push((step, Ending::now(cause)));
    }

    /// Has this step and the later ones done again. No motion may be open.
    pub fn go_back_to(&mut self, step: Step) {
        self.steps.retain(|done, _| *done < step);
        (self.drafted, self.decision) = (None, None);
    }

    /// Takes the module and the mode of this run. Until there is a motion, others than before are checked afresh.
    pub fn aim_at(&mut self, code_hash: Hash, provisional: bool) -> Result<()> {
        let is_same = self.code_hash == Some(code_hash);
        if is_same && (self.provisional || !provisional) {
            return Ok(());
        }
        if let Some((drafted, code)) = self.drafted.zip(self.code_hash) {
            let mode = if self.provisional { "provisional" } else { "final" };
            return Err(anyhow!(
                "this folder's motion is for a {mode} upgrade to module {code} at height {}. Run the command as before, or \
                 give another --dir. If that motion is decided and unwanted, pass `stepwise upgrade cancel`",
                drafted.height
            ));
        }
        self.go_back_to(Step::Check);
        self.accepted.retain(|_| is_same);
        (self.code_hash, self.provisional) = (Some(code_hash), provisional);
        Ok(())
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, hash) in [
            ("chain ", self.chain_id),
            ("module", self.code_hash),
            ("motion", self.drafted.map(|it| it.motion)),
        ] {
            hash.iter().try_for_each(|hash| writeln!(f, "{name}  {hash}"))?;
        }
        self.accepted.iter().try_for_each(|kind| writeln!(f, "accepted  {kind}"))?;
        for (step, name) in Step::ALL {
            for (_, Ending { time, result }) in self.stops.iter().filter(|(stopped, _)| *stopped == step) {
                writeln!(f, "{time}  {name:<18}  STOPPED: {result}")?;
            }
            if let Some(Ending { time, result }) = self.steps.get(&step) {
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
        let mut names = fs::read_dir(dir).with_context(failed)?;
        ensure!(
            is_used
                || names.all(|it| it.is_ok_and(
                    |it| it.file_name() == LOCK || it.file_name() == SCRATCH && dir.join(LOCK).exists()
                )),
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
        folder.remove(SCRATCH)?;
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

    /// Removes a folder in it, if that exists.
    pub fn remove(&self, name: &str) -> Result<()> {
        match fs::remove_dir_all(self.path(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.with_context(|| format!("cannot remove {}", self.path(name).display())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_module_is_checked_afresh_until_there_is_a_motion() {
        let (mut progress, [first, second]) = (Progress::default(), [b"1", b"2"].map(|it| Hash::of(it)));
        let rehearse = |progress: &mut Progress| {
            [Step::Snapshot, Step::Check, Step::Rehearsal].map(|step| progress.finish(step, String::new()))
        };
        for (code, provisional, next) in [
            (first, false, Step::Check),
            (first, false, Step::Draft),
            (first, true, Step::Check),
            (first, false, Step::Draft),
            (second, false, Step::Check),
        ] {
            rehearse(&mut progress);
            progress.aim_at(code, provisional).unwrap();
            assert_eq!(progress.next(), Some(next));
        }
        progress.drafted = Some(Drafted { motion: first, height: 9 });
        assert!(progress.aim_at(first, false).is_err() && progress.aim_at(second, true).is_err());
        progress.aim_at(second, false).unwrap();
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
