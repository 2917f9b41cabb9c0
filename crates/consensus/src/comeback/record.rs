//! The vote record: the library's journal, and our mark that says from which view it is complete.
//!
//! A journal alone proves nothing, since an emptied disk gets a new one within a view. Storage
//! failures are panics here, as they are in the library.

use super::{
    rules::Memory,
    witness::{Witness, ballot_in_vote, signer},
};
use crate::{
    Committee, Error, Network,
    protocol::{Certificate, Commitment, Scheme, Vote},
};
use commonware_consensus::{Viewable, simplex::types::Artifact};
use commonware_runtime::{ReadOptions, Storage, Supervisor};
use commonware_storage::{
    journal::segmented::variable::{Config, Journal},
    metadata::{self, Metadata},
};
use commonware_utils::sequence::U64;
use std::fmt::Display;
use stepwise_host::runtime::{BUFFER_BYTES, Context, page_cache};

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

/// What [`Network::discard`] removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discard {
    /// The recent blocks and certificates. The chain stops for good if no validator keeps them.
    Blocks,
    /// The vote record too. The chain stops for good if over a third of the validators lose it at once.
    Everything,
}

impl Network {
    /// Removes storage whose damage makes [`Network::vote`] panic. It is safe once the chain has been
    /// seen to move without this validator.
    pub async fn discard(&self, what: Discard) -> Result<(), Error> {
        let refusal = |error: &dyn Display| Error(format!("cannot discard consensus storage: {error}"));
        let prefix = self.prefix();
        let record = [marks_partition(&prefix), journal_partition(&prefix)];
        let mut doomed = self.context.partitions().map_err(|error| refusal(&error))?;
        doomed.retain(|name| {
            name.starts_with(&prefix) && (what == Discard::Everything || !record.contains(name))
        });
        // The mark goes first: after a crash it would vouch for a journal that is gone.
        doomed.sort_by_key(|name| *name != record[0]);
        for name in doomed {
            self.context.remove(&name, None).await.map_err(|error| refusal(&error))?;
        }
        Ok(())
    }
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
