//! How a folder knows that it is a copy.
//!
//! A birthmark is an empty file that is named after the moment of its own creation. No copying tool can keep
//! that moment, so in a copy the name is wrong. A validator replaces one of its marks before each vote to finalize
//! leaves. So a backup that is put over the original, by a tool that skips or overwrites the files that both have,
//! has to create one. If the backup missed that mark, the folder is left with none, or with one that names a
//! vote which the backup's record lacks.

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use stepwise_consensus::Provenance;

const FOLDER: &str = "birthmarks";

/// This mark stays, so that a copy of a running home cannot miss them all.
const LASTING: &str = "first";
const CHANGING: &str = "last";
const UNNAMED: &str = "new";

/// The most seconds between making a mark and naming it.
const NAMING_SECONDS: u64 = 1;

pub struct Mark {
    pub name: String,
    is_lasting: bool,
    is_true: bool,
    pub written: SystemTime,
}

/// The vote that a mark's name holds. Those of 0.5.0 hold none.
pub fn vote_in(name: &str) -> Option<u64> {
    number_in(name, 1)
}

/// When a mark first named that vote, in Unix milliseconds. Within one home it rises from vote to vote, whatever the
/// clock does.
pub fn cast_in(name: &str) -> Option<u64> {
    number_in(name, 2)
}

/// When a mark was made, by its name, which every copy keeps. It is 1970 if the name holds no time.
pub fn made_in(name: &str) -> SystemTime {
    let born = name.split_once('-').map_or("", |(_, born)| born);
    let since = match born.split_once('.') {
        Some((_, seconds)) => seconds.parse().map(Duration::from_secs),
        None => born.parse().map(Duration::from_nanos),
    };
    since.ok().and_then(|since| UNIX_EPOCH.checked_add(since)).unwrap_or(UNIX_EPOCH)
}

fn number_in(name: &str, place: usize) -> Option<u64> {
    name.split_once('-')?.0.split('.').nth(place)?.parse().ok()
}

/// The time for a mark of this vote that replaces `marks`.
fn cast_after(marks: &[Mark], vote: u64) -> u64 {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis() as u64);
    match marks.iter().filter_map(|mark| Some((cast_in(&mark.name)?, vote_in(&mark.name)?))).max() {
        _ if vote == 0 => 0,
        Some((cast, marked)) if marked == vote => cast,
        latest => now.max(latest.map_or(0, |(cast, _)| cast.saturating_add(1))),
    }
}

/// The birthmarks of one folder.
pub struct Folder {
    path: PathBuf,
    /// Tests stand in for a filesystem that keeps no creation times.
    created: fn(&Metadata) -> io::Result<SystemTime>,
}

impl Folder {
    pub fn of(dir: &Path) -> Self {
        Self { path: dir.join(FOLDER), created: Metadata::created }
    }

    /// The moment of a file's creation, or its inode and time on a filesystem that keeps no such moment.
    fn birth(&self, file: &Metadata) -> String {
        match (self.created)(file).ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()) {
            Some(time) => time.as_nanos().to_string(),
            None => format!("{}.{}", file.ino(), file.mtime()),
        }
    }

    fn mark(&self, name: String) -> io::Result<Option<Mark>> {
        let Some((kind, born)) = name.split_once('-') else { return Ok(None) };
        let (file, is_lasting) = (fs::metadata(self.path.join(&name))?, kind == LASTING);
        // A file that is put back may get its old inode, and a tool may give it its old time. But that shows in the
        // time of its last change. Marks of 0.5.0 hold the inode alone.
        let is_true = match (self.created)(&file) {
            Ok(_) => born == self.birth(&file),
            Err(_) => {
                (born == self.birth(&file) || born == file.ino().to_string())
                    && (is_lasting || file.ctime().abs_diff(file.mtime()) <= NAMING_SECONDS)
            }
        };
        Ok(Some(Mark { name, is_lasting, is_true, written: file.modified()? }))
    }

    fn list(&self) -> io::Result<Vec<Mark>> {
        let entries = match fs::read_dir(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mark = |entry: io::Result<fs::DirEntry>| self.mark(entry?.file_name().to_string_lossy().into());
        entries.filter_map(|entry| mark(entry).transpose()).collect()
    }

    /// Whether the folder is an original, a copy or unmarked, and the marks that change.
    pub fn read(&self) -> io::Result<(Provenance, Vec<Mark>)> {
        let mut marks = self.list()?;
        let (is_unmarked, are_true) = (marks.is_empty(), marks.iter().all(|mark| mark.is_true));
        marks.retain(|mark| !mark.is_lasting);
        let provenance = match (is_unmarked, are_true && !marks.is_empty()) {
            (true, _) => Provenance::Unmarked,
            (false, true) => Provenance::Original,
            (false, false) => Provenance::Copy,
        };
        Ok((provenance, marks))
    }

    /// When the lasting mark was made, if the others rest on the word of 0.5.0 alone.
    pub fn inherited_since(&self) -> io::Result<Option<SystemTime>> {
        let (lasting, changing): (Vec<_>, Vec<_>) =
            self.list()?.into_iter().partition(|mark| mark.is_lasting);
        let since = lasting
            .iter()
            .chain(changing.first().filter(|_| lasting.is_empty()))
            .map(|mark| mark.written)
            .max();
        Ok(since.filter(|_| changing.iter().any(|mark| mark.is_true && vote_in(&mark.name).is_none())))
    }

    fn create(&self, kind: &str) -> io::Result<Mark> {
        let unnamed = self.path.join(UNNAMED);
        let name = format!("{kind}-{}", self.birth(&File::create(&unnamed)?.metadata()?));
        fs::rename(unnamed, self.path.join(&name))?;
        self.mark(name)?.ok_or_else(|| ErrorKind::InvalidData.into())
    }

    /// Adds a false mark that names this vote, and gives its name.
    pub fn disown(&self, last_vote: u64) -> io::Result<String> {
        let name = format!("{CHANGING}.{last_vote}.{}-0", cast_after(&self.list()?, last_vote));
        fs::create_dir_all(&self.path)?;
        File::create(self.path.join(&name))?;
        self.path.ancestors().take(2).try_for_each(sync).map(|()| name)
    }

    /// Makes the folder an original. `synced` gets the new mark's name once that is durable, while the old mark is
    /// still there. So an original stays one wherever the power fails.
    pub fn renew(&self, last_vote: u64, synced: impl FnOnce(&str)) -> io::Result<()> {
        let mut old = self.list()?;
        let kind = format!("{CHANGING}.{last_vote}.{}", cast_after(&old, last_vote));
        fs::create_dir_all(&self.path)?;
        if old.extract_if(.., |mark| mark.is_lasting && mark.is_true).count() == 0 {
            let new = self.create(LASTING)?;
            old.retain(|mark| mark.name != new.name);
        }
        let mut new = self.create(&kind)?;
        if !new.is_true {
            // The disk stalled while the mark was named.
            old.push(std::mem::replace(&mut new, self.create(&kind)?));
        }
        sync(&self.path)?;
        synced(&new.name);
        // Two that are made within one tick of the clock have the same name.
        old.retain(|mark| mark.name != new.name);
        old.iter().try_for_each(|mark| fs::remove_file(self.path.join(&mark.name)))?;
        if old.is_empty() || old.iter().any(|mark| !mark.is_true) {
            // The false marks must not come back, nor a new folder vanish.
            self.path.ancestors().take(2).try_for_each(sync)?;
        }
        Ok(())
    }
}

pub fn sync(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Command;

    fn shell(dir: &Path, script: &str) {
        // File times move in ticks of up to 10 ms.
        let script = format!("sleep 0.02; {script}; sleep 0.02");
        assert!(Command::new("sh").args(["-ec", &script]).current_dir(dir).status().unwrap().success());
    }

    fn provenance(folder: &Folder) -> Provenance {
        folder.read().unwrap().0
    }

    #[test]
    fn a_backup_is_known_however_it_is_put_back() {
        for restore in [
            "rm -r home; cp -a backup home",
            "cp -a backup/. home",
            "cp -rn backup/. home || true",
            "tar -C backup -c . | tar -C home -x",
            // As `rsync --delete` leaves it, from a backup that missed the changing mark.
            "rm home/birthmarks/last*",
        ] {
            let dir = tempfile::tempdir().unwrap();
            let home = Folder::of(&dir.path().join("home"));
            assert_eq!(provenance(&home), Provenance::Unmarked);
            home.renew(3, |_| ()).unwrap();
            shell(dir.path(), "cp -a home backup; chmod -R go-rwx home; mv home away; mv away home");
            assert_eq!(provenance(&home), Provenance::Original);
            home.renew(4, |_| ()).unwrap();
            shell(dir.path(), restore);
            assert_eq!(provenance(&home), Provenance::Copy, "{restore}");
            home.renew(5, |_| ()).unwrap();
            assert_eq!((provenance(&home), home.list().unwrap().len()), (Provenance::Original, 2));
        }
    }

    #[test]
    fn an_original_stays_one_while_its_mark_is_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let home = Folder::of(dir.path());
        home.renew(3, |_| ()).unwrap();
        let halfway = |_: &str| {
            let (provenance, marks) = home.read().unwrap();
            let votes = marks.iter().filter_map(|mark| vote_in(&mark.name));
            assert_eq!((provenance, votes.sum()), (Provenance::Original, 3 + 4));
        };
        home.renew(4, halfway).unwrap();
    }

    #[test]
    fn without_creation_times_a_mark_that_is_put_back_on_its_old_inode_is_false() {
        let dir = tempfile::tempdir().unwrap();
        let home = Folder { created: |_| Err(ErrorKind::Unsupported.into()), ..Folder::of(dir.path()) };
        home.renew(3, |_| ()).unwrap();
        let (found, marks) = home.read().unwrap();
        assert_eq!(found, Provenance::Original);
        let (path, then) = (home.path.join(&marks[0].name), SystemTime::now() - Duration::from_secs(60));
        let file = File::open(&path).unwrap();
        let inode = file.metadata().unwrap().ino();

        // A tool makes a mark of a minute ago, and may then give it its old time.
        let old =
            home.path.join(format!("last.2-{inode}.{}", then.duration_since(UNIX_EPOCH).unwrap().as_secs()));
        fs::rename(path, &old).unwrap();
        assert_eq!(provenance(&home), Provenance::Copy);
        file.set_modified(then).unwrap();
        assert_eq!(provenance(&home), Provenance::Copy);

        // The same under the name that 0.5.0 gave it.
        fs::rename(old, home.path.join(format!("last-{inode}"))).unwrap();
        assert_eq!(provenance(&home), Provenance::Copy);
    }
}
