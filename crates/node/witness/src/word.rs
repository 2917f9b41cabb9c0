//! An operator's word for a stopped validator, which waits in its machine's memory until the node starts.
//!
//! It holds a hash of the consensus data that it was given for, so it never passes to a home that is restored later.

use crate::{Memory, slot::Owner};
use std::{
    fs, io,
    path::{Path, PathBuf},
};
use stepwise_home::CONSENSUS_FOLDER;
use stepwise_types::Hash;

pub struct Word {
    memory: Memory,
    name: String,
    data: PathBuf,
}

impl Word {
    pub fn new(memory: Memory, owner: Owner, home: &Path) -> Self {
        Self { memory, name: format!("word-{owner}"), data: home.join(CONSENSUS_FOLDER) }
    }

    pub fn give(&self) -> io::Result<()> {
        let hash = self.hash()?;
        self.memory.with(|folder| folder.write(&self.name, &hash.0))
    }

    /// Whether it was given for the data as it is now.
    pub fn stands(&self) -> bool {
        let given = self.memory.with(|folder| folder.read(&self.name)).ok().flatten();
        given.is_some_and(|given| self.hash().is_ok_and(|hash| given == hash.0))
    }

    pub fn erase(&self) -> io::Result<()> {
        self.memory.with(|folder| folder.remove(&self.name))
    }

    /// Consensus keeps its data in folders of plain files.
    fn hash(&self) -> io::Result<Hash> {
        let mut hash = Hash::default();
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
