//! Notes of how far a long check has come, so that a run after a kill goes on from there.
//!
//! A note is named by the hash of all that its result depends on, this program included. It lies in the scratch folder,
//! which the next run takes over.

use crate::{folder, meter::note};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};
use stepwise_types::{Hash, encode};

/// How a note's name ends.
pub const SUFFIX: &str = ".progress";

/// A kill loses about this much work.
const PERIOD: Duration = Duration::from_secs(3);

pub struct Bookmark {
    path: Option<PathBuf>,
    due: Instant,
}

impl Bookmark {
    pub fn new(inputs: &impl BorshSerialize) -> Self {
        let program = std::env::current_exe()
            .and_then(fs::metadata)
            .and_then(|file| Ok(format!("{:?}", (file.len(), file.modified()?))));
        let name = |program| format!("{}{SUFFIX}", Hash::of(&encode(&(program, inputs))));
        let path =
            folder::scratch_in_use().zip(program.ok()).map(|(folder, program)| folder.join(name(program)));
        Self { path, due: Instant::now() + PERIOD }
    }

    /// What an earlier run of this `stage` has noted, if that is whole.
    pub fn read<T: BorshDeserialize>(&self, stage: &str) -> Option<T> {
        let bytes = fs::read(self.path.as_ref()?).ok()?;
        let (body, _) = bytes.split_last_chunk().filter(|(body, sum)| Hash::of(body).0 == **sum)?;
        borsh::from_slice(body)
            .ok()
            .inspect(|_| note(format_args!("{stage}: going on from where an earlier run stopped")))
    }

    /// Writes a note if one is due. Without it the next run only takes longer, so a failure is none of this run's.
    pub fn keep(&mut self, progress: &impl BorshSerialize) {
        if let Some(path) = self.path.as_ref().filter(|_| Instant::now() >= self.due) {
            let (started, mut bytes, draft) = (Instant::now(), encode(progress), path.with_extension("new"));
            bytes.extend(Hash::of(&bytes).0);
            let _ = fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, path));
            self.due = Instant::now() + PERIOD.max(started.elapsed() * 50);
        }
    }
}
