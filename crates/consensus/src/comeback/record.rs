//! The vote record: the library's journal, and our mark that says from which view it is complete.
//!
//! A journal alone proves nothing, since an emptied disk gets a new one within a view. Storage
//! failures are panics here, as they are in the library.

use super::{
    rules::Memory,
    witness::{Witness, ballot_in_vote, signer},
};
use crate::{
    Committee,
    engine::{BUFFER_BYTES, page_cache},
    envelope::{Certificate, Commitment, Vote},
    runtime::Context,
    scheme::Scheme,
};
use commonware_consensus::{Viewable, simplex::types::Artifact};
use commonware_runtime::{ReadOptions, Supervisor};
use commonware_storage::{
    journal::segmented::variable::{Config, Journal},
    metadata::{self, Metadata},
};
use commonware_utils::sequence::U64;
use std::{fs, io, path::Path};

const COMPLETE_FROM: U64 = U64::new(1);

pub struct Record {
    marks: Metadata<Context, U64, u64>,
    /// As found at the start.
    pub memory: Memory,
}

pub fn journal_partition(prefix: &str) -> String {
    format!("{prefix}-votes")
}

fn marks_partition(prefix: &str) -> String {
    format!("{prefix}-record")
}

/// Whether a partition, which is a folder on a real disk, is part of the vote record.
pub fn is_vote_record(partition: &str) -> bool {
    [journal_partition(""), marks_partition("")].iter().any(|suffix| partition.ends_with(suffix))
}

/// Removes the recent blocks from a consensus folder, and keeps the vote record. It cures damage that
/// makes [`crate::Network::vote`] panic, since the blocks are fetched again. Call it before voting.
///
/// Emptying the whole folder is safe too, but the chain stops if over a third of the validators do so.
pub fn discard_blocks(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() && !is_vote_record(&entry.file_name().to_string_lossy()) {
            fs::remove_dir_all(entry.path())?;
        }
    }
    fs::File::open(directory)?.sync_all()
}

impl Record {
    /// Reads the record before the library opens it, and gives its certificates to `witness`.
    pub async fn open(context: Context, prefix: &str, committee: &Committee, witness: &mut Witness) -> Self {
        let config = metadata::Config { partition: marks_partition(prefix), codec_config: () };
        let marks =
            Metadata::init(context.child("marks"), config).await.expect("cannot open the vote record");
        let mut memory = Memory { complete_from: marks.get(&COMPLETE_FROM).copied(), ..Memory::default() };

        let config = Config {
            partition: journal_partition(prefix),
            compression: None,
            codec_config: committee.members().len(),
            page_cache: page_cache(),
            write_buffer: BUFFER_BYTES,
        };
        let journal =
            Journal::<_, Artifact<Scheme, Commitment>>::init(context.child("journal"), config).await;
        let replay =
            journal.expect("cannot open the vote journal").replay(0, 0, BUFFER_BYTES, ReadOptions::default());
        let mut replay = replay.await.expect("cannot read the vote journal");
        while let Some(entry) = replay.next().await {
            let (.., artifact) = entry.expect("the vote journal is damaged");
            let mut remember = |vote: Vote| memory.ballots.extend(ballot_in_vote(&vote, signer(&vote)));
            match artifact {
                Artifact::Notarize(vote) => remember(Vote::Notarize(vote)),
                Artifact::Finalize(vote) => remember(Vote::Finalize(vote)),
                Artifact::Notarization(inner) => witness.certified(Certificate::Notarization(inner)),
                Artifact::Nullification(inner) => witness.certified(Certificate::Nullification(inner)),
                Artifact::Finalization(inner) => {
                    memory.finalized = memory.finalized.max(inner.view().get());
                    witness.certified(Certificate::Finalization(inner));
                }
                Artifact::Nullify(_) | Artifact::Certification(..) => {}
            }
        }
        let journal = replay.finish().expect("the vote journal is damaged");
        journal.sync_all().await.expect("cannot sync the vote journal");
        Self { marks, memory }
    }

    /// Makes the mark durable, if it has changed.
    pub async fn mark(mut self, complete_from: Option<u64>) -> Self {
        if self.marks.get(&COMPLETE_FROM).copied() != complete_from {
            match complete_from {
                Some(view) => self.marks.put(COMPLETE_FROM, view),
                None => self.marks.remove(&COMPLETE_FROM),
            };
            self.marks = self.marks.sync().await.expect("cannot write the vote record");
        }
        self
    }
}
