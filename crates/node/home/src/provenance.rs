//! Whether a home holds its validator's latest votes.
//!
//! Birthmarks show a copy. A whole disk image keeps them true, so two things outside the disk are asked too: the
//! machine's memory, which holds the name of the latest mark until it reboots, and else the clock.

use super::{
    Home, HomeError, at,
    birthmarks::{Folder, Mark, cast_in, made_in, sync, vote_in},
    memory::{Memory, Recollection},
};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use stepwise_chain::Disks;
use stepwise_consensus::Provenance;

/// A home whose marks are older than this may be a disk image, unless the machine remembers them.
pub const MAX_AGE: Duration = Duration::from_secs(600);

/// Copies that are older than this found no chain. They may be the second that were made of these homes.
const MAX_FOUNDING_AGE: Duration = Duration::from_secs(24 * 3600);

/// A file that changed this long after it was last written was not changed by a write.
const PUT_BACK_GAP: Duration = Duration::from_secs(1);

/// What a validator's home and its machine know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Findings {
    /// Whether the home is an original.
    pub provenance: Provenance,
    /// The view of the last vote to finalize that either knows of, or zero.
    pub last_vote: u64,
    /// Whether the machine has seen a later vote than the home's marks name.
    pub is_behind: bool,
    /// Since when the home has been an original, if that is only the word of 0.5.0.
    pub inherited_since: Option<SystemTime>,
}

/// Whether the machine remembers a vote from after these marks. Those of 0.5.0 name no vote, and it tells the machine
/// nothing, so only their time can show that it ran last. The vote record is still held to the vote.
fn is_later(recalled: &Recollection, marks: &[Mark]) -> bool {
    let vote = vote_in(&recalled.name).unwrap_or(0);
    let covers = |mark: &Mark| match vote_in(&mark.name) {
        Some(marked) if recalled.is_trusted => marked >= vote,
        marked => marked >= Some(vote) || mark.written > recalled.written,
    };
    vote > 0 && !marks.iter().any(covers)
}

/// Whether the first mark names a higher vote than the second, but an earlier one. Votes go back only with an accepted
/// loss, so the first is of the branch that was given up.
fn is_given_up(mark: &str, other: &str) -> bool {
    vote_in(mark) > vote_in(other) && cast_in(mark).is_some() && cast_in(mark) < cast_in(other)
}

fn touch(path: &Path) -> io::Result<()> {
    if path.exists() {
        return Ok(());
    }
    File::create(path)?;
    path.canonicalize()?.parent().map_or(Ok(()), sync)
}

impl Home {
    /// This file says that the keys have served on this chain. It outlasts the consensus folder.
    fn served(&self) -> PathBuf {
        self.dir.join("served")
    }

    /// What a validator's home and its machine know.
    pub fn examine(&self) -> Result<Findings, HomeError> {
        let (provenance, marks, mut recalled) = self.read_marks()?;
        // After a reboot, an old home that starts first tells the machine its vote.
        recalled.retain(|it| !marks.iter().any(|mark| is_given_up(&it.name, &mark.name)));
        let (trusted, foreign): (Vec<_>, Vec<_>) = recalled.into_iter().partition(|it| it.is_trusted);
        let names = marks.iter().map(|mark| &mark.name).chain(trusted.iter().map(|it| &it.name));
        let last_vote = names.filter_map(|name| vote_in(name)).max().unwrap_or(0);
        let is_behind = trusted.iter().any(|it| is_later(it, &marks));
        let age = |time: SystemTime| time.elapsed().unwrap_or_else(|ahead| ahead.duration());
        let is_no_old_image =
            |mark: &Mark| age(mark.written) <= MAX_AGE || trusted.iter().any(|it| it.name == mark.name);
        // Another user's word can make a home wait for everybody, and no more.
        let is_recent = marks.iter().any(is_no_old_image) && !foreign.iter().any(|it| is_later(it, &marks));
        let inherited_since = Folder::of(&self.consensus_dir()).inherited_since().map_err(at(&self.dir))?;
        let may_found = marks.iter().any(|mark| age(made_in(&mark.name)) <= MAX_FOUNDING_AGE);
        let marked = marks.iter().map(|mark| mark.written).max();
        let inherited_since = inherited_since.map(|since| since.max(self.put_back_before(marked)));
        let provenance = match provenance {
            Provenance::Copy if last_vote == 0 && !may_found => Provenance::OldCopy,
            Provenance::Unmarked if self.served().exists() || is_behind => Provenance::Replacement,
            Provenance::Original if is_behind => Provenance::Copy,
            // 0.5.0 gave true marks to a backup that had been put over its original.
            Provenance::Original if !is_recent || inherited_since.is_some() => Provenance::Aged,
            provenance => provenance,
        };
        Ok(Findings { provenance, last_vote, is_behind, inherited_since })
    }

    /// When a tool last gave a file of the history an earlier time, before `end`. That is the only trace of a backup
    /// that was put over the home, once 0.5.0 has replaced its mark. A node only appends to those files.
    fn put_back_before(&self, end: Option<SystemTime>) -> SystemTime {
        let put_back = |entry: io::Result<fs::DirEntry>| {
            let file = entry.ok()?.metadata().ok()?;
            let changed = UNIX_EPOCH + Duration::new(file.ctime().try_into().ok()?, file.ctime_nsec() as u32);
            (changed > file.modified().ok()? + PUT_BACK_GAP && Some(changed) < end).then_some(changed)
        };
        let [_, history] = Disks::FOLDERS;
        let files = fs::read_dir(self.dir.join(history)).into_iter().flatten();
        files.filter_map(put_back).max().unwrap_or(UNIX_EPOCH)
    }

    /// What the birthmarks say by themselves, those of them that change, and what the machine remembers.
    fn read_marks(&self) -> Result<(Provenance, Vec<Mark>, Vec<Recollection>), HomeError> {
        let (provenance, marks) = Folder::of(&self.consensus_dir()).read().map_err(at(&self.dir))?;
        Ok((provenance, marks, Memory::of(self).and_then(|memory| memory.read()).unwrap_or_default()))
    }

    /// Durably marks the home as the one that holds the validator's latest votes, the last of them in this view.
    pub fn mark_original(&self, last_vote: u64) -> Result<(), HomeError> {
        Folder::of(&self.consensus_dir()).renew(last_vote, |name| self.remember(name)).map_err(at(&self.dir))
    }

    /// Durably names the home's last vote, and makes it a copy.
    pub fn mark_copy(&self, last_vote: u64) -> Result<(), HomeError> {
        let mark = Folder::of(&self.consensus_dir()).disown(last_vote).map_err(at(&self.dir))?;
        self.remember(&mark);
        Ok(())
    }

    fn remember(&self, mark: &str) {
        drop(Memory::of(self).and_then(|memory| memory.write(mark)));
    }

    /// Keeps an original from ageing, unless the machine knows it to be of a given-up branch. Its vote would take the
    /// place of the live home's.
    pub fn keep_original(&self, last_vote: u64) -> Result<(), HomeError> {
        let (_, marks, recalled) = self.read_marks()?;
        let is_outlived = |it: &Recollection| marks.iter().all(|mark| is_given_up(&mark.name, &it.name));
        match recalled.iter().filter(|it| it.is_trusted).any(is_outlived) {
            true => Ok(()),
            false => self.mark_original(last_vote),
        }
    }

    /// Takes an operator's word that a stopped validator's home is its latest, unless the machine knows better.
    pub fn vouch(&self) -> Result<(), HomeError> {
        let (_lock, findings) = (self.lock_as_owner()?, self.examine()?);
        if findings.is_behind {
            return Err(HomeError::new(
                &self.dir,
                "this is not the validator's latest home: this machine has seen it cast a vote that the home \
                 lacks. Put back the latest home, or see docs/disaster-recovery.md",
            ));
        }
        self.mark_original(findings.last_vote)
    }

    /// Notes that the chain has begun, so that this home never founds it again.
    pub fn mark_served(&self) -> Result<(), HomeError> {
        touch(&self.served()).map_err(at(&self.dir))
    }

    /// Tells a new home and the folder that its keys came from of each other. It says whether the folder has noted this
    /// as its first join. A copy of the folder may have joined all the same.
    pub fn note_join(&self, keys: &Path) -> Result<bool, HomeError> {
        let joined = keys.join(format!("joined-{:.16}", self.genesis.chain_id()));
        if joined.exists() || self.examine()?.is_behind {
            return self.mark_served().map(|()| false);
        }
        Ok(touch(&joined).is_ok())
    }

    /// Makes a founder's new home an original if its keys' folder is one, and has not joined before. A folder that
    /// cannot be written to knows nothing. It gives the home's provenance.
    pub fn inherit_from(&self, keys: &Path) -> Result<Provenance, HomeError> {
        if self.note_join(keys)? && Folder::of(keys).read().map_err(at(keys))?.0 == Provenance::Original {
            self.mark_original(0)?;
        }
        Ok(self.examine()?.provenance)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;
    use std::process::Command;
    use stepwise_consensus::Keys;
    use stepwise_types::{Genesis, Hash, Params};

    /// The homes in one folder are of one validator, and share a chain unless their block times differ.
    fn home(dir: PathBuf, block_seconds: u64) -> Home {
        let genesis = Genesis {
            ledger_root: Hash::of(dir.parent().unwrap().as_os_str().as_encoded_bytes()),
            code_hash: Hash::default(),
            members: Vec::new(),
            operators: Vec::new(),
            validators: Vec::new(),
            params: Params::for_devnet(Duration::from_secs(block_seconds), 1),
        };
        Home { dir, config: Config::default(), genesis, keys: None }.save().unwrap()
    }

    fn shell(dir: &Path, script: &str) {
        assert!(Command::new("sh").args(["-ec", script]).current_dir(dir).status().unwrap().success());
    }

    fn reboot(home: &Home) {
        fs::remove_file(Memory::of(home).unwrap().path()).unwrap();
    }

    #[test]
    fn only_the_first_home_from_the_original_keys_may_found_a_chain() {
        let dir = tempfile::tempdir().unwrap();
        let (keys, backup) = (dir.path().join("keys"), dir.path().join("backup"));
        crate::write_new_keys(&keys, &Keys::generate()).unwrap();
        shell(dir.path(), "sleep 0.02; cp -a keys backup; cp -a keys other");
        let join = |name: &str, keys: &Path, block_seconds| {
            home(dir.path().join(name), block_seconds).inherit_from(keys).unwrap()
        };
        assert_eq!(join("first", &keys, 6), Provenance::Original);
        assert_eq!(join("again", &keys, 6), Provenance::Replacement);
        assert_eq!(join("restored", &backup, 6), Provenance::Unmarked);
        assert_eq!(join("another-chain", &keys, 5), Provenance::Original);

        // The machine remembers that a home has voted, although the keys' backup does not.
        home(dir.path().join("voted"), 6).mark_original(7).unwrap();
        shell(dir.path(), "rm -r voted");
        assert_eq!(join("elsewhere", &dir.path().join("other"), 6), Provenance::Replacement);
    }

    #[test]
    fn a_disk_that_goes_back_under_a_running_machine_is_known_and_cannot_be_vouched_for() {
        let dir = tempfile::tempdir().unwrap();
        let home = home(dir.path().join("home"), 6);
        home.mark_original(3).unwrap();
        // A file keeps its creation time when it is moved, as it does in an image.
        shell(dir.path(), "mv home/consensus image");
        home.mark_original(4).unwrap();
        shell(dir.path(), "rm -r home/consensus; mv image home/consensus");
        let behind =
            Findings { provenance: Provenance::Copy, last_vote: 4, is_behind: true, inherited_since: None };
        assert_eq!(home.examine().unwrap(), behind);
        assert!(home.vouch().unwrap_err().to_string().contains("not the validator's latest home"));
        assert_eq!(home.examine().unwrap(), behind);
        reboot(&home);
    }

    #[test]
    fn a_copy_that_never_voted_knows_its_age_however_it_was_made() {
        let dir = tempfile::tempdir().unwrap();
        let [first, copy] = ["first", "copy"].map(|name| home(dir.path().join(name), 6));
        first.mark_original(0).unwrap();
        shell(dir.path(), "sleep 0.02; cp -r first/consensus copy");
        assert_eq!(copy.examine().unwrap().provenance, Provenance::Copy);
        for (hours, provenance) in [(23, Provenance::Copy), (25, Provenance::OldCopy)] {
            // With a creation time, without one, and as 0.5.0 names it.
            for name in ["last.0.0-%s%N", "last.0.0-77.%s", "last-%s%N"] {
                let rename = format!("mv last* $(date -d '-{hours} hours' +{name})");
                shell(&copy.consensus_dir().join("birthmarks"), &rename);
                assert_eq!(copy.examine().unwrap().provenance, provenance, "{name}");
            }
        }
        copy.vouch().unwrap();
        assert_eq!(copy.examine().unwrap().provenance, Provenance::Original);
        reboot(&copy);
    }

    #[test]
    fn nobody_but_its_owner_vouches_for_a_home() {
        let dir = tempfile::tempdir().unwrap();
        let home = home(dir.path().join("home"), 6);
        // Only root can give a file away, and any other user does not own `/`.
        shell(dir.path(), "chown 998 home/genesis.json 2>/dev/null || ln -sfn / home/genesis.json");
        assert!(home.vouch().is_err_and(|error| error.to_string().contains("sudo -u")));
    }

    #[test]
    fn an_old_home_is_an_original_only_while_its_machine_remembers_it_or_an_operator_vouches() {
        let dir = tempfile::tempdir().unwrap();
        let home = home(dir.path().join("home"), 6);
        let provenance = || home.examine().unwrap().provenance;
        for time in ["-9 minutes", "-11 minutes", "+11 minutes"] {
            home.vouch().unwrap();
            shell(dir.path(), &format!("touch -d '{time}' home/consensus/birthmarks/*"));
            assert_eq!(provenance(), Provenance::Original);
            reboot(&home);
            assert_eq!(
                provenance(),
                if time.contains("11") { Provenance::Aged } else { Provenance::Original }
            );
        }
    }

    #[test]
    fn a_home_that_is_marked_as_a_copy_names_its_vote_and_can_be_vouched_for() {
        let dir = tempfile::tempdir().unwrap();
        let home = home(dir.path().join("home"), 6);
        for last_vote in [3, 4] {
            home.mark_copy(last_vote).unwrap();
            let copy =
                Findings { provenance: Provenance::Copy, last_vote, is_behind: false, inherited_since: None };
            assert_eq!(home.examine().unwrap(), copy);
            home.vouch().unwrap();
            assert_eq!(home.examine().unwrap(), Findings { provenance: Provenance::Original, ..copy });
        }
        reboot(&home);
    }

    #[test]
    fn a_home_that_was_left_behind_is_no_original_once_its_copy_has_voted_elsewhere() {
        let dir = tempfile::tempdir().unwrap();
        let [left, moved] = ["left", "moved"].map(|name| home(dir.path().join(name), 6));
        left.mark_original(3).unwrap();
        shell(dir.path(), "sleep 0.02; cp -a left/consensus moved");
        moved.vouch().unwrap();
        assert_eq!(left.examine().unwrap().provenance, Provenance::Original);
        moved.mark_original(4).unwrap();
        assert_eq!(
            left.examine().unwrap(),
            Findings { provenance: Provenance::Copy, last_vote: 4, is_behind: true, inherited_since: None }
        );
        assert!(left.vouch().is_err());
        reboot(&moved);
    }

    /// A home of a given-up branch, the live one with its later and lower vote, and what that must be found to be.
    fn two_branches(dir: &Path) -> (Home, Home, Findings) {
        let [old, live] = ["old", "live"].map(|name| home(dir.join(name), 6));
        old.mark_original(9).unwrap();
        shell(dir, "sleep 0.02");
        live.mark_original(4).unwrap();
        let original = Findings {
            provenance: Provenance::Original,
            last_vote: 4,
            is_behind: false,
            inherited_since: None,
        };
        (old, live, original)
    }

    #[test]
    fn starting_a_home_of_a_given_up_branch_leaves_the_live_one_an_original() {
        let dir = tempfile::tempdir().unwrap();
        let (old, live, original) = two_branches(dir.path());
        for _ in 0..2 {
            old.keep_original(9).unwrap();
        }
        assert_eq!(live.examine().unwrap(), original);

        shell(dir.path(), "touch -d '-11 minutes' live/consensus/birthmarks/*");
        live.keep_original(4).unwrap();
        reboot(&live);
        assert_eq!(live.examine().unwrap(), original);
    }

    #[test]
    fn a_given_up_home_that_starts_first_after_a_reboot_leaves_the_live_one_an_original() {
        let dir = tempfile::tempdir().unwrap();
        let (old, live, original) = two_branches(dir.path());
        for _ in 0..2 {
            reboot(&live);
            shell(dir.path(), "sleep 0.02");
            old.keep_original(9).unwrap();
            assert_eq!(live.examine().unwrap(), original);
        }
        reboot(&live);
    }

    #[test]
    fn a_vote_that_a_home_told_after_a_reboot_shows_its_own_image_even_if_the_clock_went_back() {
        let dir = tempfile::tempdir().unwrap();
        let [image, home] = ["image", "home"].map(|name| home(dir.path().join(name), 6));
        image.mark_original(3).unwrap();
        shell(
            &image.consensus_dir().join("birthmarks"),
            "for mark in last*; do mv $mark last.3.99999999999999-${mark#*-}; done; cp -a ../../consensus ../../../home",
        );
        home.mark_original(4).unwrap();
        reboot(&home);
        image.keep_original(3).unwrap();
        home.keep_original(4).unwrap();
        assert!(image.examine().unwrap().is_behind);
        reboot(&home);
    }

    #[test]
    fn another_users_word_counts_only_until_the_home_is_marked_again() {
        let dir = tempfile::tempdir().unwrap();
        let home = home(dir.path().join("home"), 6);
        home.mark_original(3).unwrap();
        let (_, marks) = Folder::of(&home.consensus_dir()).read().unwrap();
        let (before, after) = (marks[0].written - MAX_AGE, marks[0].written + MAX_AGE);
        let counts = |name: &str, written, is_trusted| {
            is_later(&Recollection { name: name.to_owned(), written, is_trusted }, &marks)
        };
        assert!(counts("last.4-0", after, false) && counts("last.4-0", before, true));
        assert!(!counts("last.4-0", before, false) && !counts("last.3-0", after, false));
        reboot(&home);
    }

    /// Replaces the changing mark as 0.5.0 does.
    fn run_0_5_0(home: &Home) {
        let folder = home.consensus_dir().join("birthmarks");
        shell(&folder, "sleep 0.02; rm last*; touch new; sleep 0.02");
        let new = fs::metadata(folder.join("new")).unwrap();
        let born = new
            .created()
            .map_or(new.ino().into(), |time| time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_nanos());
        fs::rename(folder.join("new"), folder.join(format!("last-{born}"))).unwrap();
    }

    #[test]
    fn a_home_that_0_5_0_ran_last_counts_as_aged_unless_the_machine_has_seen_a_vote_since() {
        let dir = tempfile::tempdir().unwrap();
        let home = home(dir.path().join("home"), 6);
        home.mark_original(3).unwrap();
        run_0_5_0(&home);
        let Findings { provenance, last_vote, is_behind, .. } = home.examine().unwrap();
        assert_eq!((provenance, last_vote, is_behind), (Provenance::Aged, 3, false));
        shell(dir.path(), "mv home/consensus image");
        home.mark_original(4).unwrap();
        shell(dir.path(), "rm -r home/consensus; mv image home/consensus");
        assert!(home.examine().unwrap().is_behind);
        reboot(&home);
    }

    #[test]
    fn a_history_that_was_put_back_before_0_5_0_last_ran_dates_its_word() {
        let dir = tempfile::tempdir().unwrap();
        let home = home(dir.path().join("home"), 6);
        let since = || home.examine().unwrap().inherited_since.unwrap();
        home.mark_original(0).unwrap();
        shell(dir.path(), "sleep 0.02; mkdir home/history; echo block >home/history/receipts");
        run_0_5_0(&home);
        let first = since();
        assert!(first < fs::metadata(home.dir.join("history/receipts")).unwrap().modified().unwrap());

        // A `chown` at the update leaves the same times.
        shell(dir.path(), "touch -d '-1 minute' backup; cp -a backup home/history/receipts");
        assert_eq!(since(), first);
        run_0_5_0(&home);
        assert!(since() > first);
        reboot(&home);
    }

    #[test]
    fn marks_of_0_5_0_stay_known_as_such_until_a_vote_or_an_operators_word() {
        let dir = tempfile::tempdir().unwrap();
        let home = home(dir.path().join("home"), 6);
        home.mark_original(0).unwrap();
        for earn in [Home::vouch, |home: &Home| home.mark_original(4)] {
            run_0_5_0(&home);
            let found = home.examine().unwrap();
            assert!(found.provenance == Provenance::Aged && found.inherited_since.is_some());
            earn(&home).unwrap();
            let found = home.examine().unwrap();
            assert_eq!((found.provenance, found.inherited_since), (Provenance::Original, None));
        }
        reboot(&home);
    }
}
