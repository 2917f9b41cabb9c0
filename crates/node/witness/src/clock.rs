//! Keeps a validator's steady clock in its own machine's memory, and in its remote witness's.

use crate::{
    Line, Memory, Owner, line,
    wire::{self, Answer, Ask, Claim, KeepClock},
};
use futures::future::BoxFuture;
use std::{collections::BTreeMap, io, time::SystemTime};
use stepwise_home::Home;
use stepwise_host::{ClockMemory, ClockReply, WitnessClock, runtime::since_boot};
use stepwise_types::{Hash, PublicKey, SecretKey};

fn read_offset(memory: &Memory, file: &str) -> Option<i64> {
    let bytes = memory.with(|folder| folder.read(file)).ok()??;
    bytes.try_into().ok().map(i64::from_le_bytes)
}

fn write_offset(memory: &Memory, file: &str, offset_ms: i64) -> io::Result<()> {
    memory.with(|folder| folder.write(file, &offset_ms.to_le_bytes()))
}

/// The files of one validator's clock on its own machine.
pub struct ClockFiles {
    memory: Memory,
    offset: String,
    acceptance: String,
}

impl ClockFiles {
    /// Those of a home's validator.
    pub fn of(home: &Home) -> io::Result<Self> {
        let key = home.identity().ok_or_else(|| io::Error::other("a follower's clock sets no timestamp"))?;
        let (offset, acceptance) = (format!("clock-{key}"), format!("clock-{key}.accepted"));
        Ok(Self { memory: Memory::of(home.dir())?, offset, acceptance })
    }

    /// Has the validator go on from `now`, at once if it runs, and otherwise when it starts.
    pub fn accept(&self, now: SystemTime) -> io::Result<()> {
        let wall = now.duration_since(SystemTime::UNIX_EPOCH).map_err(io::Error::other)?;
        write_offset(
            &self.memory,
            &self.acceptance,
            wall.as_millis() as i64 - since_boot().as_millis() as i64,
        )
    }
}

/// A validator whose memory is unusable says so and does not vote. So here an error only means that nothing is kept.
impl ClockMemory for ClockFiles {
    fn offset_ms(&self) -> Option<i64> {
        read_offset(&self.memory, &self.offset)
    }

    fn keep(&self, offset_ms: i64) {
        let _ = write_offset(&self.memory, &self.offset, offset_ms);
    }

    fn take_acceptance(&self) -> Option<i64> {
        let path = Some(self.memory.path().join(&self.acceptance)).filter(|path| path.exists())?;
        let offset_ms = read_offset(&self.memory, &self.acceptance);
        std::fs::remove_file(path).ok().and(offset_ms)
    }
}

/// The clocks that a witness keeps for others: each one's offset and next challenge, by the name of its mark's file.
#[derive(Default)]
pub(crate) struct WardClocks(BTreeMap<String, (Option<i64>, Hash)>);

impl WardClocks {
    /// Takes a signed request. The file only serves the next process, so a failure to write it refuses nothing.
    pub fn answer(
        &mut self,
        memory: &Memory,
        mark_file: String,
        ask: &KeepClock,
        since_boot_ms: u64,
    ) -> Answer {
        let file = format!("{mark_file}.clock");
        let (held, challenge) =
            self.0.entry(mark_file).or_insert_with(|| (read_offset(memory, &file), Hash(rand::random())));
        if let Some(offset_ms) = ask.offset_ms.filter(|_| ask.challenge == *challenge) {
            (*held, *challenge) = (Some(offset_ms), Hash(rand::random()));
            let _ = write_offset(memory, &file, offset_ms);
        }
        Answer::Clock { since_boot_ms, offset_ms: *held, challenge: *challenge }
    }
}

/// A validator's end of that. It has a line of its own, so no vote waits for it.
pub struct RemoteClock {
    line: Box<dyn Line>,
    witness: PublicKey,
    owner: Owner,
    identity: SecretKey,
    challenge: Hash,
}

impl RemoteClock {
    pub(crate) fn new(line: Box<dyn Line>, witness: PublicKey, owner: Owner, identity: SecretKey) -> Self {
        Self { line, witness, owner, identity, challenge: Hash::default() }
    }
}

impl WitnessClock for RemoteClock {
    fn ask(&mut self, offset_ms: Option<i64>) -> BoxFuture<'_, ClockReply> {
        Box::pin(async move {
            let ask = KeepClock { owner: self.owner, challenge: self.challenge, offset_ms };
            let signature = Claim::KeepClock(&ask).sign(&self.identity);
            match wire::exchange(&*self.line, Ask::KeepClock(ask, signature)).await {
                Ok(wire::Reply {
                    answer: Answer::Clock { since_boot_ms, offset_ms, challenge },
                    signer,
                    ..
                }) if signer == self.witness => {
                    self.challenge = challenge;
                    ClockReply::Kept { since_boot_ms, offset_ms }
                }
                Err(error) if error == line::unreadable(self.line.url()) => ClockReply::Unable,
                _ => ClockReply::Silent,
            }
        })
    }
}
