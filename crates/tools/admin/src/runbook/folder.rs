//! The folder of one upgrade. Nothing in it is replaced before its successor is whole.

use super::Progress;
use crate::files::read_json;
use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::Value;
use std::{
    fs::{self, DirEntry, File},
    io::{self, Write},
    path::{Path, PathBuf},
};
use stepwise_client::files::contents;

const PROGRESS: &str = "progress.json";
const LOCK: &str = "lock";

/// Holds whatever is not whole yet, so each run starts it empty.
const SCRATCH: &str = "scratch";

/// Starts the name of a file in that folder while it is written.
const UNFINISHED: &str = ".tmp";

/// Ends the name of a folder between the two renamings that replace it.
const REPLACED: &str = ".replaced";

/// Every release has written these fields of the progress, so they tell it from another program's file.
const OWN_FIELDS: [&str; 4] = ["code_hash", "drafted", "steps", "stops"];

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
        let is_used = || dir.join(PROGRESS).exists();
        let is_own = match is_used() {
            true => {
                let found: Value = read_json(&dir.join(PROGRESS), "an upgrade's progress")?;
                OWN_FIELDS.iter().all(|field| found.get(field).is_some())
            }
            false => contents(dir).with_context(failed)?.iter().all(|it| is_left_by_first_start(dir, it)),
        };
        ensure!(is_own, "{} holds other files; give each upgrade a new or empty folder", dir.display());
        let lock = File::create(dir.join(LOCK)).with_context(failed)?;
        lock.try_lock().with_context(|| format!("another `upgrade run` is at work in {}", dir.display()))?;
        let progress = if is_used() { read_progress(&dir.join(PROGRESS))? } else { Progress::default() };
        let folder = Self { dir: dir.to_owned(), _lock: lock, progress };
        unless_absent(fs::remove_dir_all(folder.scratch())).with_context(failed)?;
        fs::create_dir(folder.scratch()).with_context(failed)?;
        folder.end_replacements().with_context(failed)?;
        folder.save().map(|()| folder)
    }

    /// Keeps the new folder of each replacement that has come so far, and otherwise the old one.
    fn end_replacements(&self) -> Result<()> {
        for entry in contents(&self.dir)? {
            let old = entry.file_name().to_string_lossy().into_owned();
            match old.strip_suffix(REPLACED) {
                Some(name) if self.path(name).exists() => self.remove(&old)?,
                Some(name) => self.rename(&old, name)?,
                None => {}
            }
        }
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path(from), self.path(to))?;
        File::open(&self.dir)?.sync_all()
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
            let mut file = tempfile::NamedTempFile::with_prefix_in(UNFINISHED, self.scratch())?;
            file.write_all(bytes)?;
            file.as_file().sync_all()?;
            file.persist(self.path(name))?;
            File::open(&self.dir)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", self.path(name).display()))
    }

    /// Puts one folder in it in the place of another.
    pub fn replace(&self, name: &str, new: &str) -> Result<()> {
        let old = format!("{name}{REPLACED}");
        let renamed = unless_absent(self.rename(name, &old)).and_then(|()| self.rename(new, name));
        self.end_replacements()?;
        renamed.with_context(|| format!("cannot write {}", self.path(name).display()))
    }

    /// Removes a folder in it, if that exists.
    pub fn remove(&self, name: &str) -> Result<()> {
        // A kill must not leave half of it under its name.
        let removed = tempfile::tempdir_in(self.scratch()).and_then(|bin| {
            fs::rename(self.path(name), bin.path().join(name.trim_end_matches(REPLACED)))?;
            bin.close()
        });
        unless_absent(removed).with_context(|| format!("cannot remove {}", self.path(name).display()))
    }
}

fn read_progress(file: &Path) -> Result<Progress> {
    let mut progress: Progress = read_json(file, "an upgrade's progress")?;
    if read_json::<Value>(file, "an upgrade's progress")?.get("has_go").is_none() {
        progress.has_go = progress.go_by_steps();
    }
    Ok(progress)
}

/// Whether a run that was killed before it wrote any progress can have left this.
fn is_left_by_first_start(dir: &Path, entry: &DirEntry) -> bool {
    let is_unfinished = |file: &DirEntry| file.file_name().to_string_lossy().starts_with(UNFINISHED);
    let has_lock = fs::metadata(dir.join(LOCK)).is_ok_and(|it| it.is_file() && it.len() == 0);
    let is_scratch = entry.file_name() == SCRATCH
        && contents(&entry.path()).is_ok_and(|files| files.iter().all(is_unfinished));
    has_lock && (entry.file_name() == LOCK || is_scratch)
}

fn unless_absent(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::runbook::Step;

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

    #[test]
    fn a_folder_of_0_9_0_has_the_go_that_its_steps_show() {
        for (result, has_stopped, go) in [
            ("4 of 4 are ready", false, Some(true)),
            ("4 of 4 are ready", true, None),
            ("NO-GO, BUT TOO LATE TO CANCEL", false, Some(false)),
            ("NOT DECIDED", false, None),
        ] {
            let (dir, mut progress) = (tempfile::tempdir().unwrap(), Progress::default());
            progress.finish(Step::Readiness, result.to_owned());
            if has_stopped {
                progress.stop(Step::Watch, String::new());
            }
            let mut old = serde_json::to_value(progress).unwrap();
            old.as_object_mut().unwrap().remove("has_go").unwrap();
            fs::write(dir.path().join(PROGRESS), old.to_string()).unwrap();
            assert_eq!(Folder::open(dir.path()).unwrap().progress.has_go, go, "{result}");
        }
    }

    #[test]
    fn another_programs_folder_is_left_as_it_is() {
        for files in [[PROGRESS, "backup/ledger"], [LOCK, "scratch/notes"]] {
            let dir = tempfile::tempdir().unwrap();
            for path in files.map(|name| dir.path().join(name)) {
                fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, "{}")).unwrap();
            }
            assert!(Folder::open(dir.path()).err().unwrap().to_string().contains("other files"));
            assert_eq!(files.map(|name| fs::read(dir.path().join(name)).unwrap()), [b"{}"; 2]);
        }
    }

    #[test]
    fn a_kill_in_a_replacement_leaves_the_old_folder_or_the_new() {
        for (renamings, kept) in ["old", "old", "new"].into_iter().enumerate() {
            let dir = tempfile::tempdir().unwrap();
            let folder = Folder::open(dir.path()).unwrap();
            for path in ["backup/old", "fetched/new"] {
                fs::create_dir_all(folder.path(path)).unwrap();
            }
            for (from, to) in [("backup", "backup.replaced"), ("fetched", "backup")].iter().take(renamings) {
                folder.rename(from, to).unwrap();
            }
            drop(folder);
            let folder = Folder::open(dir.path()).unwrap();
            assert!(folder.path("backup").join(kept).exists() && !folder.path("backup.replaced").exists());
            assert!(folder.replace("backup", "absent").is_err());
            assert!(folder.path("backup").join(kept).exists());
        }
    }
}
