//! Builds a migration's reference just behind the engine's sweep, so that the two read the state once.

use super::{Meaning, Modules, meaning::Judging};
use crate::{
    Converted, Error,
    folder::{Folder, unnamed_file},
    ledger::{
        leash::{Gait, Lead, STRETCH_BYTES, leash},
        parts::Rider,
        reader::Logic,
        scan::ledger_bytes,
    },
    migrate::reference::Reference,
};
use std::{
    fs::File,
    io::{BufReader, Seek, Write},
    thread::{self, Scope, ScopedJoinHandle},
};
use stepwise_engine::State;
use stepwise_types::{Block, encode};

/// The blocks that wait for the reference take at most this part of the ledger's size in the scratch space.
const WAITING_PART: u64 = 32;

type Built = (Meaning, (Reference, Converted));

/// A reference that is being built.
pub struct Opening<'s> {
    /// It must be told how far the sweep is.
    pub lead: Lead,
    builder: ScopedJoinHandle<'s, Result<Built, Error>>,
    /// The blocks whose calls it has yet to run, their number, and the room for more.
    waiting: File,
    count: usize,
    room: u64,
}

impl<'s> Opening<'s> {
    /// Starts to convert and compare the accounts of the state `before` H.
    pub fn start<'a>(
        scope: &'s Scope<'s, 'a>,
        (before, logic, modules): (State, Logic, Modules),
        accepted: &'a [String],
        scratch: &'a Folder,
    ) -> Result<Self, Error> {
        let ((lead, leash), waiting) = (leash(before.tree(), &logic, Gait::Together)?, unnamed_file()?);
        let room = STRETCH_BYTES.max(ledger_bytes(before.tree()) / WAITING_PART);
        let build = move || {
            let build =
                |rider: &Rider| Reference::build(&before, before.tree(), &logic, scratch, Some(rider));
            Meaning::along(&before, &modules, Judging { accepted, scratch }, Some(&leash), build)
        };
        let thread = thread::Builder::new().stack_size(stepwise_vm::limits::THREAD_STACK_BYTES);
        let builder = thread.spawn_scoped(scope, build).map_err(Error::io("cannot start a thread"))?;
        Ok(Self { lead, builder, waiting, count: 0, room })
    }

    /// Keeps a block for the reference, and says whether there was room for it.
    pub fn put_off(&mut self, block: &Block) -> Result<bool, Error> {
        let bytes = encode(block);
        let Some(room) = self.room.checked_sub(bytes.len() as u64) else { return Ok(false) };
        (self.room, self.count) = (room, self.count + 1);
        self.waiting.write_all(&bytes).map(|()| true).map_err(failed)
    }

    /// Waits until it is built, and gives the blocks that were put off.
    pub fn finish(mut self) -> Result<(Built, impl Iterator<Item = Result<Block, Error>> + use<>), Error> {
        self.lead.release();
        let built = self.builder.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        self.waiting.rewind().map_err(failed)?;
        let mut file = BufReader::new(self.waiting);
        let read = move |_| borsh::BorshDeserialize::deserialize_reader(&mut file).map_err(failed);
        Ok((built, (0..self.count).map(read)))
    }
}

fn failed(error: std::io::Error) -> Error {
    Error::io("cannot keep blocks in the scratch space")(error)
}
