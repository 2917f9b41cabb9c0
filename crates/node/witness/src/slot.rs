//! One mark in a machine's memory.

use crate::{Memory, memory::Folder, stamp, unusable};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use std::{
    fmt,
    fs::File,
    io::{self, Seek},
    os::unix::fs::FileExt,
};
use stepwise_signer::{MARGIN, Mark, Past, Place, WitnessError, Writer};
use stepwise_types::{Hash, PublicKey, encode};

/// Whose mark it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Owner {
    /// The chain.
    pub chain_id: Hash,
    /// The validator.
    pub identity: PublicKey,
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-on-{}", self.identity, self.chain_id)
    }
}

/// A compare and swap. The expected mark is named by its hash, so that only one crosses the network.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Swap {
    expected: Hash,
    pub new: Option<Mark>,
}

impl Swap {
    pub fn new(expected: Option<&Mark>, new: Option<&Mark>) -> Self {
        Self { expected: Hash::of(&encode(&expected)), new: new.cloned() }
    }

    fn writer(&self) -> Writer {
        self.new.as_ref()?.writer()
    }

    /// Whether a witness that holds this may make it.
    pub fn fits(&self, held: &Option<Mark>) -> bool {
        *held == self.new || Hash::of(&encode(held)) == self.expected
    }
}

pub fn bounds_votes(mark: Option<&Mark>) -> bool {
    mark.is_some_and(|mark| mark.past != Past::Unknown)
}

/// Whether this is a first mark under which nothing was done.
pub fn is_unused(mark: &Mark) -> bool {
    let has_no_vote = match mark.past {
        // Nobody votes for a block in the first views of a term.
        Past::In(place) => {
            place == Place { term: place.term, voted: place.voted.min(MARGIN), ..Place::default() }
        }
        past => past == Past::Unused,
    };
    has_no_vote && mark.number == 0 && mark.joins == Default::default()
}

/// Stays where a mark was taken. It stops a process that still runs.
pub fn tombstone() -> Mark {
    Mark { token: rand::random(), past: Past::Unknown, ..Mark::first() }
}

/// The file for one mark.
pub struct Slot {
    pub(crate) memory: Memory,
    name: String,
    /// The file in which each process that takes over names itself. It stays readable if the folder is cleared.
    register: Mutex<Option<File>>,
    /// The file that this process wrote last.
    written: Mutex<Option<File>>,
}

impl Slot {
    pub(crate) fn new(memory: Memory, name: String) -> Self {
        Self { memory, name, register: Mutex::default(), written: Mutex::default() }
    }

    /// Where a validator that has no remote witness keeps its mark.
    pub fn own(memory: Memory, owner: Owner) -> Self {
        Self::new(memory, format!("mark-{owner}"))
    }

    /// Where the witness with this key leaves a mark for its next process.
    pub fn kept_by(memory: Memory, witness: PublicKey, owner: Owner) -> Self {
        Self::new(memory, format!("{}{owner}", Self::prefix(witness)))
    }

    /// What the names of that witness's files start with.
    pub(crate) fn prefix(witness: PublicKey) -> String {
        format!("by-{witness}-")
    }

    /// What it holds.
    pub fn read(&self) -> Result<Option<Mark>, WitnessError> {
        self.memory.with(|folder| self.read_in(folder)).map_err(unusable)
    }

    /// If the folder was cleared, only the last process that wrote knows all that the mark held, and may put it back.
    pub(crate) fn swap(&self, swap: &Swap) -> Result<(), WitnessError> {
        let make = |folder: &Folder| {
            let held = self.read_in(folder)?;
            match held {
                _ if swap.fits(&held) => {}
                Some(_) => return Ok(Err(WitnessError::Conflict)),
                // Whoever has copied an old mark back may have done that to the register too.
                None if self.last_writer() == swap.writer() && folder.read(&self.name)?.is_none() => {}
                None => return Ok(Err(WitnessError::Lost)),
            }
            if held.is_none_or(|held| held.writer() != swap.writer()) {
                self.note_writer(folder, swap.writer())?;
            }
            self.put_in(folder, swap.new.as_ref()).map(Ok)
        };
        self.memory.locked(&self.name, make).map_err(unusable)?
    }

    fn last_writer(&self) -> Writer {
        let register = self.register.lock();
        let mut file = register.as_ref()?;
        file.rewind().and_then(|()| Writer::deserialize_reader(&mut file)).ok()?
    }

    fn note_writer(&self, folder: &Folder, writer: Writer) -> io::Result<()> {
        let file = folder.open_in_place(&format!("{}.writer", self.name))?;
        self.register.lock().insert(file).write_all_at(&encode(&writer), 0)
    }

    /// Erases the mark, and gives it. Of several callers, only one gets it.
    pub(crate) fn take(&self) -> Result<Option<Mark>, WitnessError> {
        self.take_if(|mark| bounds_votes(Some(mark)))
    }

    pub(crate) fn take_if(&self, is_wanted: impl Fn(&Mark) -> bool) -> Result<Option<Mark>, WitnessError> {
        let take = |folder: &Folder| {
            let wanted = self.read_in(folder)?.filter(is_wanted);
            wanted.map(|mark| self.put_in(folder, Some(&tombstone())).map(|()| mark)).transpose()
        };
        self.memory.locked(&self.name, take).map_err(unusable)
    }

    /// Replaces the mark, for a caller that is the only writer.
    pub fn put(&self, mark: Option<&Mark>) -> Result<(), WitnessError> {
        self.memory.with(|folder| self.put_in(folder, mark)).map_err(unusable)
    }

    fn put_in(&self, folder: &Folder, mark: Option<&Mark>) -> io::Result<()> {
        let Some(mark) = mark else { return folder.remove(&self.name) };
        let mut written = self.written.lock();
        *written =
            Some(folder.write_stamped(&self.name, written.as_ref(), |stamp| stamp::stamped(mark, stamp))?);
        Ok(())
    }

    fn read_in(&self, folder: &Folder) -> io::Result<Option<Mark>> {
        folder.read_stamped(&self.name)?.map_or(Ok(None), |(bytes, stamp)| stamp::original(&bytes, stamp))
    }
}
