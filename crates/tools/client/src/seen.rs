//! The latest block that a client has seen. Every node is shown it, so that none answers from a history without it.

use crate::{Error, files::read_text};
use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
};
use stepwise_types::{
    Hash,
    api::{Cause, Checkpoint, Problem},
};

const MAX_FILE_BYTES: usize = 1 << 16;

/// A [`Checkpoint`] of one chain, which clones share. By default it lasts as long as they do.
#[derive(Clone, Debug, Default)]
pub struct Seen {
    latest: Arc<Mutex<Option<(Hash, Checkpoint)>>>,
    file: Option<PathBuf>,
    /// The checkpoint of which each node has last said that a recovery gave it up.
    called_void: Arc<Mutex<BTreeMap<String, Checkpoint>>>,
    /// How many nodes must say so.
    pub(crate) witnesses: usize,
}

impl Seen {
    /// One that is kept in a file, which need not exist yet.
    pub fn in_file(path: &Path) -> io::Result<Self> {
        let file = std::path::absolute(path)?;
        drop(draft_beside(&file)?);
        Ok(Self { latest: Mutex::new(read(&file)?).into(), file: Some(file), ..Self::default() })
    }

    /// The chain, once a node has given a block of it.
    pub fn chain_id(&self) -> Option<Hash> {
        self.latest.lock().unwrap_or_else(PoisonError::into_inner).as_ref().map(|(chain_id, _)| *chain_id)
    }

    /// The block.
    pub fn checkpoint(&self) -> Checkpoint {
        let latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        latest.as_ref().map(|(_, checkpoint)| checkpoint.clone()).unwrap_or_default()
    }

    /// Takes what a node has `given` for the one that it was `shown`. Another block that is no later says that a recovery gave that
    /// up, and the node's answer counts only once the witnesses have said so.
    pub(crate) fn take(
        &self,
        url: &str,
        chain_id: Hash,
        shown: &Checkpoint,
        given: Checkpoint,
    ) -> Result<(), Error> {
        if given.height <= shown.height && !given.to_string().starts_with(&shown.to_string()) {
            let mut said = self.called_void.lock().unwrap_or_else(PoisonError::into_inner);
            said.insert(url.to_owned(), shown.clone());
            if said.values().filter(|void| *void == shown).count() < self.witnesses {
                let detail = format!(
                    "{url} says that a recovery gave up block {}, and too few nodes confirm that",
                    shown.height
                );
                return Err(Problem::new(Cause::NotYet, detail).into());
            }
        }
        let kept = self.advance(chain_id, shown, given);
        kept.map_err(|error| Error::Address(format!("cannot record the latest block: {error}")))
    }

    fn advance(&self, chain_id: Hash, shown: &Checkpoint, given: Checkpoint) -> io::Result<()> {
        let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        // Another command may share the file.
        let _turn = self.file.as_deref().map(lock).transpose()?;
        if let Some(file) = &self.file {
            *latest = read(file)?.or(latest.take());
        }
        if latest
            .as_ref()
            .is_none_or(|(own, it)| *own == chain_id && (given.height > it.height || it == shown))
        {
            if let Some(file) = &self.file {
                let mut draft = draft_beside(file)?;
                writeln!(draft, "{chain_id} {given}")?;
                draft.as_file().sync_all()?;
                draft.persist(file)?;
            }
            *latest = Some((chain_id, given));
        }
        Ok(())
    }
}

/// Locks the file that is at `path` now. Whoever had the lock before may have replaced the one that was.
fn lock(path: &Path) -> io::Result<File> {
    loop {
        let file = File::options().append(true).create(true).mode(0o600).open(path)?;
        file.lock()?;
        if file.metadata()?.ino() == path.metadata()?.ino() {
            return Ok(file);
        }
    }
}

fn draft_beside(file: &Path) -> io::Result<tempfile::NamedTempFile> {
    tempfile::NamedTempFile::new_in(file.parent().unwrap_or(file))
}

fn read(file: &Path) -> io::Result<Option<(Hash, Checkpoint)>> {
    let text = if file.try_exists()? { read_text(file, MAX_FILE_BYTES)? } else { String::new() };
    let parse =
        |(chain_id, checkpoint): (&str, &str)| Some((chain_id.parse().ok()?, checkpoint.parse().ok()?));
    match text.trim().split_once(' ').and_then(parse) {
        None if !text.trim().is_empty() => {
            Err(io::Error::other(format!("{} is not a file of --seen", file.display())))
        }
        latest => Ok(latest),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commands_that_share_a_file_never_set_it_back() {
        let folder = tempfile::tempdir().unwrap();
        let file = &folder.path().join("seen");
        let command = |first: u64| {
            for height in (first..200).step_by(4) {
                let given = format!("{height}-{}", Hash::default()).parse().unwrap();
                Seen::in_file(file).unwrap().advance(Hash::default(), &Checkpoint::default(), given).unwrap();
                assert!(Seen::in_file(file).unwrap().checkpoint().height >= height);
            }
        };
        std::thread::scope(|scope| (1..=4).for_each(|first| drop(scope.spawn(move || command(first)))));
    }

    /// Block 7 with every other field zero, and the seal `abcd`.
    #[test]
    fn the_file_keeps_its_format() {
        let hash = "e78d6bea0b53da69fbeaf647b8475c6c42a1c432083b03d224d264f9a29f8f3e";
        let line = format!("{} 7-{hash}-07{}02000000abcd\n", "11".repeat(32), "00".repeat(268));
        let folder = tempfile::tempdir().unwrap();
        let (old, new) = (folder.path().join("old"), folder.path().join("new"));
        std::fs::write(&old, &line).unwrap();
        let read = Seen::in_file(&old).unwrap();
        assert_eq!((read.chain_id(), read.checkpoint().height), (Some(Hash([0x11; 32])), 7));
        let written = Seen::in_file(&new).unwrap();
        written.advance(Hash([0x11; 32]), &Checkpoint::default(), read.checkpoint()).unwrap();
        assert_eq!(std::fs::read_to_string(new).unwrap(), line);
    }
}
