//! The latest block that enough nodes have shown a client. Every node is shown it, so that none answers from a history without it.

use crate::{Error, files::read_text, witnesses::REMEMBERED};
use std::{
    collections::{BTreeMap, VecDeque},
    fs::File,
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
};
use stepwise_types::{Hash, Height, api::Checkpoint};

const MAX_FILE_BYTES: usize = 1 << 16;

/// A [`Checkpoint`] of one chain, which clones share. By default it lasts as long as they do.
#[derive(Clone, Debug, Default)]
pub struct Seen {
    latest: Arc<Mutex<Option<(Hash, Checkpoint)>>>,
    file: Option<PathBuf>,
    /// What each node has given lately, the last first.
    words: Arc<Mutex<BTreeMap<String, VecDeque<Word>>>>,
    /// How many nodes must give one block.
    pub(crate) deciding: usize,
}

/// The checkpoint that a node has given for the one that it was shown.
#[derive(Clone, Debug)]
struct Word {
    chain_id: Hash,
    shown: Checkpoint,
    given: Checkpoint,
}

impl Word {
    /// A block that is no later than the one shown says that a recovery gave that up, and says nothing of any other.
    fn is_like(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|Self { chain_id, shown, given }| {
            (chain_id, given.height, given.hash, (given.height <= shown.height).then_some(shown))
        });
        ours == theirs
    }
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

    /// Notes what a node has `given` for the one that it was `shown`, and takes a block that enough nodes have given.
    pub(crate) fn note(
        &self,
        url: &str,
        chain_id: Hash,
        shown: &Checkpoint,
        given: Checkpoint,
    ) -> Result<(), Error> {
        let mut words = self.words.lock().unwrap_or_else(PoisonError::into_inner);
        let word = Word { chain_id, shown: shown.clone(), given };
        let own = words.entry(url.to_owned()).or_default();
        own.retain(|it| !it.is_like(&word));
        own.push_front(word.clone());
        own.truncate(REMEMBERED);
        let alike = Vec::from_iter(words.values().flatten().filter(|it| it.is_like(&word)));
        // Honest nodes have different seals, and a liar must not leave the client without one.
        match alike.iter().max_by_key(|it| it.given.sealed.is_some()) {
            Some(word) if alike.len() >= self.deciding => self.take(word),
            _ => Ok(()),
        }
    }

    /// Takes the last block that one node has given.
    pub(crate) fn trust(&self, url: &str) -> Result<(), Error> {
        let words = self.words.lock().unwrap_or_else(PoisonError::into_inner);
        words.get(url).and_then(VecDeque::front).map_or(Ok(()), |word| self.take(word))
    }

    /// Whether it lacks a block of which some node has given a checkpoint.
    pub(crate) fn is_short_of(&self, height: Height) -> bool {
        let words = self.words.lock().unwrap_or_else(PoisonError::into_inner);
        self.checkpoint().height < height && words.values().flatten().any(|it| it.given.height >= height)
    }

    fn take(&self, Word { chain_id, shown, given }: &Word) -> Result<(), Error> {
        let kept = self.advance(*chain_id, shown, given.clone());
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
