//! An operator's word, which waits in the machine's memory until the validator's process takes it.
//!
//! It names what it was given for: one run of the process, or the consensus data of a stopped home. A process that takes
//! it erases it, so it ends with that run, and never passes to a home that is restored later.

use crate::{Memory, slot::Owner};
use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};
use stepwise_home::CONSENSUS_FOLDER;
use stepwise_types::Hash;

/// What an operator can say of a validator.
#[derive(Clone, Copy, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Saying {
    /// This home is its latest.
    Latest,
    /// No other witness holds its mark.
    Released,
}

pub struct Word {
    memory: Memory,
    name: String,
    data: PathBuf,
    is_taken: AtomicBool,
}

impl Word {
    pub fn new(saying: Saying, memory: Memory, owner: Owner, home: &Path) -> Self {
        let name = match saying {
            Saying::Latest => format!("word-{owner}"),
            Saying::Released => format!("released-{owner}"),
        };
        Self { memory, name, data: home.join(CONSENSUS_FOLDER), is_taken: false.into() }
    }

    /// Gives it for a run, or else for the data as it is now.
    pub fn give(&self, run: Option<Hash>) -> io::Result<()> {
        let subject = self.subject(run)?;
        self.memory.with(|folder| folder.write(&self.name, &subject.0))
    }

    /// Whether it waits for that run, or else for the data as it is now.
    pub fn waits(&self, run: Option<Hash>) -> bool {
        let given = self.memory.with(|folder| folder.read(&self.name)).ok().flatten();
        given.is_some_and(|given| self.subject(run).is_ok_and(|subject| given == subject.0))
    }

    /// Moves it into this process, if it [waits](Self::waits).
    pub fn take(&self, run: Option<Hash>) {
        if self.waits(run) && self.erase().is_ok() {
            self.hear();
        }
    }

    /// Notes that this process has been given it.
    pub fn hear(&self) {
        self.is_taken.store(true, SeqCst);
    }

    /// Whether this process has taken it, and has yet to use it.
    pub fn is_taken(&self) -> bool {
        self.is_taken.load(SeqCst)
    }

    pub fn use_up(&self) {
        self.is_taken.store(false, SeqCst);
    }

    pub fn erase(&self) -> io::Result<()> {
        self.memory.with(|folder| folder.remove(&self.name))
    }

    fn subject(&self, run: Option<Hash>) -> io::Result<Hash> {
        run.map_or_else(|| self.hash(), Ok)
    }

    /// Consensus keeps its data in folders of plain files.
    fn hash(&self) -> io::Result<Hash> {
        let mut hash = Hash::default();
        if !self.data.try_exists()? {
            return Ok(hash);
        }
        for folder in sorted_entries(&self.data)?.iter().filter(|it| it.is_dir()) {
            for file in sorted_entries(folder)? {
                hash = Hash::of_parts(&[&hash.0, &fs::read(file)?]);
            }
        }
        Ok(hash)
    }
}

fn sorted_entries(dir: &Path) -> io::Result<std::collections::BTreeSet<PathBuf>> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect()
}
