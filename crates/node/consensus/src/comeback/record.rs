//! The vote record: the library's journal, and our mark that says from which view it is complete.
//!
//! A journal alone proves nothing, since an emptied disk gets a new one within a view. Storage
//! failures are panics here, as they are in the library.

use super::{
    rules::{MARGIN, Memory},
    witness::{Witness, ballot_in_vote, signer},
};
use crate::{
    Committee, Error, Network, Term,
    protocol::{Certificate, Commitment, Scheme, Vote},
};
use commonware_consensus::{
    Viewable,
    simplex::types::{Artifact, Proposal},
};
use commonware_runtime::{ReadOptions, Storage};
use commonware_storage::{
    journal::segmented::variable::{Config, Journal},
    metadata::{self, Metadata},
};
use commonware_utils::sequence::U64;
use std::fmt::Display;
use stepwise_host::runtime::{BUFFER_BYTES, Context, page_cache};
use tokio::sync::OwnedMutexGuard;

const COMPLETE_FROM: U64 = U64::new(1);
/// The term that the mark speaks of. Without it, the first.
const TERM: U64 = U64::new(2);

/// The suffix of the folder that holds one term's journal of votes.
const JOURNAL: &str = "-votes";

pub struct Record {
    marks: Metadata<Context, U64, u64>,
    term: u64,
    /// As found at the start.
    pub memory: Memory,
    /// The highest proposal that the journal shows us to have voted to finalize.
    pub finalize: Option<Proposal<Commitment>>,
    /// Only one record is open at a time.
    _turn: OwnedMutexGuard<()>,
}

pub fn journal_partition(prefix: &str) -> String {
    format!("{prefix}{JOURNAL}")
}

/// Starts the names of one term's partitions.
pub fn term_prefix(prefix: &str, term: u64) -> String {
    if term == 0 { prefix.to_owned() } else { format!("{prefix}-term{term}") }
}

fn term_of(prefix: &str, partition: &str) -> u64 {
    let number =
        partition.strip_prefix(prefix).and_then(|rest| rest.strip_prefix("-term")?.split('-').next());
    number.and_then(|number| number.parse().ok()).unwrap_or(0)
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
        let marks = marks_partition(&self.prefix());
        let is_record = |name: &str| name == marks || name.ends_with(JOURNAL);
        self.remove(|name| what == Discard::Everything || !is_record(name)).await
    }

    /// Removes the blocks and votes of the terms before `term`.
    pub(crate) async fn forget_before(&self, term: u64) -> Result<(), Error> {
        let prefix = self.prefix();
        self.remove(|name| name != marks_partition(&prefix) && term_of(&prefix, name) < term).await
    }

    /// Removes the blocks and votes of the terms after this one, which the operators have given up, and a mark that
    /// speaks of one of them. The new branch uses their numbers again. It leaves the present term.
    pub async fn forget_after(&self, term: Term) -> Result<(), Error> {
        self.leave();
        let (prefix, term) = (self.prefix(), term.number());
        let is_marked_later = self.open_record(term).await.is_none();
        self.remove(|name| {
            term_of(&prefix, name) > term || is_marked_later && name == marks_partition(&prefix)
        })
        .await
    }

    async fn remove(&self, is_doomed: impl Fn(&str) -> bool) -> Result<(), Error> {
        let refusal = |error: &dyn Display| Error(format!("cannot discard consensus storage: {error}"));
        let prefix = self.prefix();
        let mut doomed = self.context.partitions().map_err(|error| refusal(&error))?;
        doomed.retain(|name| name.starts_with(&prefix) && is_doomed(name));
        // The mark goes first: after a crash it would vouch for a journal that is gone.
        doomed.sort_by_key(|name| *name != marks_partition(&prefix));
        for name in doomed {
            self.context.remove(&name, None).await.map_err(|error| refusal(&error))?;
        }
        Ok(())
    }
}

impl Record {
    /// Opens the mark for a term. A record of an earlier term shows that this disk has cast no vote in this
    /// one, and so is complete for it. `None` means that the disk has gone on to a later term.
    pub async fn open(context: Context, prefix: &str, term: u64, turn: OwnedMutexGuard<()>) -> Option<Self> {
        let config = metadata::Config { partition: marks_partition(prefix), codec_config: () };
        let marks = Metadata::init(context, config).await.expect("cannot open the vote record");
        let marked = marks.get(&TERM).copied().unwrap_or(0);
        let complete_from =
            marks.get(&COMPLETE_FROM).map(|&view| if marked == term { view } else { MARGIN + 1 });
        let memory = Memory { complete_from, ..Memory::default() };
        let record = Self { marks, term, memory, finalize: None, _turn: turn };
        if marked > term { None } else { Some(record.mark(complete_from).await) }
    }

    /// Reads the journal before the library opens it, and gives its certificates to `witness`.
    pub async fn read(
        &mut self,
        context: Context,
        prefix: &str,
        committee: &Committee,
        witness: &mut Witness,
    ) {
        let memory = &mut self.memory;
        let config = Config {
            partition: journal_partition(prefix),
            compression: None,
            codec_config: committee.members().len(),
            page_cache: page_cache(),
            write_buffer: BUFFER_BYTES,
        };
        let journal = Journal::<_, Artifact<Scheme, Commitment>>::init(context, config).await;
        let replay =
            journal.expect("cannot open the vote journal").replay(0, 0, BUFFER_BYTES, ReadOptions::default());
        let mut replay = replay.await.expect("cannot read the vote journal");
        while let Some(entry) = replay.next().await {
            let (.., artifact) = entry.expect("the vote journal is damaged");
            let mut remember = |vote: Vote| memory.ballots.extend(ballot_in_vote(&vote, signer(&vote)));
            match artifact {
                Artifact::Notarize(vote) => remember(Vote::Notarize(vote)),
                Artifact::Finalize(vote) => {
                    self.finalize = Some(vote.proposal.clone());
                    remember(Vote::Finalize(vote));
                }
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
    }

    /// Holds the journal to the vote that the birthmarks name, which is `None` if it is of a later term. The library
    /// takes a damaged page for a torn write, and cuts the journal there without a word.
    pub fn compare(&mut self, last_vote: Option<u64>) {
        self.memory.last_vote = last_vote.unwrap_or(0);
        if last_vote.is_none() || self.memory.lacks_last_vote() {
            tracing::warn!(
                view = last_vote,
                "the vote record lacks our last vote: it is damaged, or an old copy"
            );
            self.memory.complete_from = None;
        }
    }

    /// Makes the mark durable, if it has changed.
    pub async fn mark(mut self, complete_from: Option<u64>) -> Self {
        let term = Some(self.term).filter(|term| *term > 0);
        if [&COMPLETE_FROM, &TERM].map(|key| self.marks.get(key).copied()) != [complete_from, term] {
            if let Some(term) = term {
                self.marks.put(TERM, term);
            }
            match complete_from {
                Some(view) => self.marks.put(COMPLETE_FROM, view),
                None => self.marks.remove(&COMPLETE_FROM),
            };
            self.marks = self.marks.sync().await.expect("cannot write the vote record");
        }
        self
    }
}
