//! Consensus storage in a home: each term's blocks and journal of votes, and one record for all terms.
//!
//! None of it proves that the home is the latest. A disk that fails is a panic here, as it is in the library. A record that
//! is damaged is reported, so that the validator can stay out of consensus and still be heard.

use crate::{
    certificates::Certificates,
    protocol::{Certificate, Commitment, Error, Scheme, Vote, chain_namespace},
};
use commonware_consensus::{Viewable, simplex::types::Artifact};
use commonware_cryptography::certificate::Verifier;
use commonware_runtime::{Error as DiskError, ReadOptions, Storage, Supervisor};
use commonware_storage::{
    journal::{
        self,
        segmented::variable::{Config, Journal},
    },
    metadata::{self, Metadata},
};
use commonware_utils::sequence::U64;
use std::{fmt::Display, sync::Arc};
use stepwise_host::{
    Host,
    runtime::{BUFFER_BYTES, Context, page_cache},
};
use stepwise_signer::{Joins, MARGIN, Mark, Recorded, Refusal, Signer};
use stepwise_types::{Hash, PublicKey, encode};
use tokio::sync::{Mutex, OwnedMutexGuard};

/// The journal holds every vote from this view on. An emptied disk gets a new journal within a view.
const COMPLETE_FROM: U64 = U64::new(1);
/// The term that the record speaks of. Without it, the first.
const TERM: U64 = U64::new(2);
/// See [`Recorded::gap`].
const GAP: U64 = U64::new(4);
const JOIN_NUMBERS: U64 = U64::new(1);

/// The suffixes of the folders for the record, the join numbers, and one term's journal.
const RECORD: &str = "-record";
const JOINS: &str = "-joins";
const JOURNAL: &str = "-votes";

/// Is in the name of each pack.
const PACKED: &str = "-packed";

pub fn journal_partition(prefix: &str) -> String {
    format!("{prefix}{JOURNAL}")
}

/// What was stored cannot be read back, although the disk works.
#[derive(Debug)]
pub struct Damage(pub String);

impl From<DiskError> for Damage {
    fn from(error: DiskError) -> Self {
        use DiskError::{
            BlobCorrupt, BlobInsufficientLength, InvalidChecksum, OffsetOverflow, PartitionCorrupt,
        };
        match error {
            BlobCorrupt(..)
            | BlobInsufficientLength
            | InvalidChecksum
            | OffsetOverflow
            | PartitionCorrupt(_) => Self(error.to_string()),
            _ => panic!("cannot use the vote record: {error}"),
        }
    }
}

impl From<journal::Error> for Damage {
    fn from(error: journal::Error) -> Self {
        if let journal::Error::Runtime(error) = error { error.into() } else { Self(error.to_string()) }
    }
}

impl From<metadata::Error> for Damage {
    fn from(error: metadata::Error) -> Self {
        if let metadata::Error::Runtime(error) = error { error.into() } else { Self(error.to_string()) }
    }
}

/// A context for the journal of the term whose partitions have this `prefix`.
pub async fn for_votes(context: Context, prefix: &str) -> Result<Context, Damage> {
    let (pack, journal) = (format!("{prefix}{PACKED}{JOURNAL}"), journal_partition(prefix));
    Ok(context.with_pack(&pack, |name| name == journal).await?)
}

/// The same for its blocks and certificates. They have a pack of their own, since they can be discarded alone.
pub async fn for_blocks(context: Context, prefix: &str) -> Context {
    let starts = ["marshal", "seals", "blocks"].map(|part| format!("{prefix}-{part}-"));
    let is_its_own = |name: &str| starts.iter().any(|start| name.starts_with(start));
    context.with_pack(&format!("{prefix}{PACKED}-blocks"), is_its_own).await.expect("cannot open the blocks")
}

/// What [`crate::Network::discard`] removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discard {
    /// The recent blocks and certificates. The chain stops for good if no validator keeps them.
    Blocks,
    /// The vote record too. The chain may stop for good if over a third of the validators lose it at once.
    Everything,
}

/// Whether the node of a stopped validator would take an operator's word for its home, while its witness holds `mark`.
pub async fn check_word(
    host: &Host,
    chain_id: &Hash,
    identity: &PublicKey,
    mark: Option<&Mark>,
) -> Result<(), Refusal> {
    let store = Store::new(host.context().expect("the host has storage").child("word"), chain_id, identity);
    let recorded = store.read_as_left(&mut Certificates::new(0)).await;
    recorded.map_err(|_| Refusal::Damaged)?.check_word(mark)
}

/// One validator's partitions.
pub struct Store {
    context: Context,
    /// Starts the name of each, so that another chain's or validator's files are never taken for ours.
    prefix: String,
    /// Held by whoever has the record open.
    turn: Arc<Mutex<()>>,
}

pub struct Record {
    views: Metadata<Context, U64, u64>,
    stored_joins: Metadata<Context, U64, Vec<u8>>,
    joins: Joins,
    _turn: OwnedMutexGuard<()>,
}

impl Store {
    pub fn new(context: Context, chain_id: &Hash, identity: &PublicKey) -> Self {
        let prefix = format!("v1-{:.16}", Hash::of_parts(&[&chain_namespace(chain_id), &identity.0]));
        Self { context, prefix, turn: Arc::default() }
    }

    /// Starts the names of one term's partitions.
    pub fn term_prefix(&self, term: u64) -> String {
        if term == 0 { self.prefix.clone() } else { format!("{}-term{term}", self.prefix) }
    }

    pub async fn discard(&self, what: Discard) -> Result<(), Error> {
        let is_record = |name: &str| term_of(name).is_none() || name.ends_with(JOURNAL);
        self.remove(|name| what == Discard::Everything || !is_record(name)).await
    }

    /// Removes the blocks and votes of the terms before `term`.
    pub async fn forget_before(&self, term: u64) -> Result<(), Error> {
        self.remove(|name| term_of(name).is_some_and(|its| its < term)).await
    }

    /// Removes those of the terms after it, and a record that speaks of one of them.
    pub async fn forget_after(&self, term: u64) -> Result<(), Error> {
        let is_later = self.open(term).await.is_none();
        self.remove(|name| term_of(name) > Some(term) || is_later && name == RECORD).await
    }

    /// `is_doomed` is given each name without the prefix.
    async fn remove(&self, is_doomed: impl Fn(&str) -> bool) -> Result<(), Error> {
        let refusal = |error: &dyn Display| Error(format!("cannot discard consensus storage: {error}"));
        let mut doomed = self.context.partitions().map_err(|error| refusal(&error))?;
        doomed.retain(|name| name.strip_prefix(&self.prefix).is_some_and(&is_doomed));
        // The record goes first: after a crash it would speak for a journal that is gone.
        doomed.sort_by_key(|name| !name.ends_with(RECORD));
        for name in doomed {
            self.context.remove(&name, None).await.map_err(|error| refusal(&error))?;
        }
        Ok(())
    }

    /// Reads the record and the journal of the last term that the home entered.
    pub async fn read_as_left(&self, seen: &mut Certificates) -> Result<Recorded, Damage> {
        self.read(&self.open_as_left().await?, seen).await
    }

    /// Gives `seen` whatever can be read of the journal, if that is this term's.
    pub async fn read_of_term(&self, term: u64, seen: &mut Certificates) {
        if let Some(record) = self.open_as_left().await.ok().filter(|record| record.term() == term) {
            drop(self.read(&record, seen).await);
        }
    }

    async fn open_as_left(&self) -> Result<Record, Damage> {
        let _turn = self.turn.clone().lock_owned().await;
        let config = metadata::Config { partition: format!("{}{RECORD}", self.prefix), codec_config: () };
        let views = Metadata::init(self.context.child("record"), config).await?;
        let stored_joins = self.open_joins().await.expect("cannot open the join numbers");
        let joins = stored_joins.get(&JOIN_NUMBERS).and_then(|bytes| borsh::from_slice(bytes).ok());
        Ok(Record { views, stored_joins, joins: joins.unwrap_or_default(), _turn })
    }

    /// Damaged join numbers count as none, as on an empty disk. The mark and the peers have them too.
    async fn open_joins(&self) -> Result<Metadata<Context, U64, Vec<u8>>, metadata::Error> {
        let partition = format!("{}{JOINS}", self.prefix);
        let open = || {
            let config = metadata::Config { partition: partition.clone(), codec_config: ((..).into(), ()) };
            Metadata::init(self.context.child("joins"), config)
        };
        match open().await {
            Err(metadata::Error::Runtime(damage @ DiskError::BlobCorrupt(..))) => {
                tracing::warn!(%damage, "discarding the stored join numbers");
                self.context.remove(&partition, None).await?;
                open().await
            }
            opened => opened,
        }
    }

    /// Opens the record for a term. One of an earlier term shows that this home has cast no vote in this
    /// one, and so is complete for it. `None` means that the home has gone on to a later term.
    pub async fn open(&self, term: u64) -> Option<Record> {
        self.try_open(term).await.expect("cannot open the vote record")
    }

    /// The same for a record that may be damaged.
    pub async fn try_open(&self, term: u64) -> Result<Option<Record>, Damage> {
        let mut record = self.open_as_left().await?;
        if record.term() < term {
            record.views.put(TERM, term);
            record.views.remove(&GAP);
            if record.complete_from().is_some() {
                record.views.put(COMPLETE_FROM, MARGIN + 1);
            }
            record.views = record.views.sync().await.expect("cannot write the vote record");
        }
        Ok((record.term() == term).then_some(record))
    }

    /// Reads the record's journal before the library opens it, and gives its certificates and votes to `seen`, as far
    /// as any damage.
    pub async fn read(&self, record: &Record, seen: &mut Certificates) -> Result<Recorded, Damage> {
        let prefix = self.term_prefix(record.term());
        let context = for_votes(self.context.child("journal"), &prefix).await?;
        let config = Config {
            partition: journal_partition(&prefix),
            compression: None,
            codec_config: Scheme::certificate_codec_config_unbounded(),
            page_cache: page_cache(),
            write_buffer: BUFFER_BYTES,
        };
        let journal = Journal::<_, Artifact<Scheme, Commitment>>::init(context, config).await?;
        let mut replay = journal.replay(0, 0, BUFFER_BYTES, ReadOptions::default()).await?;
        let (mut voted, mut finalized, mut nullified) = (0, 0, 0);
        while let Some(entry) = replay.next().await {
            let (.., artifact) = entry?;
            let view = artifact.view().get();
            voted = voted.max(view);
            match artifact {
                Artifact::Finalize(vote) => {
                    finalized = finalized.max(view);
                    seen.saw(Vote::Finalize(vote));
                }
                Artifact::Nullify(_) => nullified = nullified.max(view),
                Artifact::Notarization(inner) => seen.certified(Certificate::Notarization(inner)),
                Artifact::Nullification(inner) => seen.certified(Certificate::Nullification(inner)),
                Artifact::Finalization(inner) => seen.certified(Certificate::Finalization(inner)),
                Artifact::Notarize(_) | Artifact::Certification(..) => {}
            }
        }
        let journal = replay.finish()?;
        journal.sync_all().await.expect("cannot sync the vote journal");
        Ok(Recorded {
            term: record.term(),
            complete_from: record.complete_from(),
            gap: record.gap(),
            // A vote to nullify that was refused at first leaves later without an entry.
            voted: voted.max(seen.sight().certified + 1),
            // Votes up to the last final view may have been pruned.
            finalized: finalized.max(seen.final_view()),
            nullified,
            joins: record.joins.clone(),
        })
    }
}

/// The term that a partition belongs to, by its name after the prefix.
fn term_of(name: &str) -> Option<u64> {
    let number = name.strip_prefix("-term").and_then(|rest| rest.split('-').next()?.parse().ok());
    (name != RECORD && name != JOINS).then(|| number.unwrap_or(0))
}

impl Record {
    fn term(&self) -> u64 {
        self.views.get(&TERM).copied().unwrap_or(0)
    }

    fn complete_from(&self) -> Option<u64> {
        self.views.get(&COMPLETE_FROM).copied()
    }

    pub fn gap(&self) -> u64 {
        self.views.get(&GAP).copied().unwrap_or(0)
    }

    pub async fn store_gap(mut self, gap: u64) -> Self {
        self.views.put(GAP, gap);
        self.views = self.views.sync().await.expect("cannot write the vote record");
        self
    }

    /// What to [store](Self::store), if the signer knows more.
    pub fn lacks(&self, signer: &Signer) -> Option<(Option<u64>, Joins)> {
        let is_stored = self.complete_from() == signer.complete_from() && self.joins == *signer.joins();
        (!is_stored).then(|| (signer.complete_from(), signer.joins().clone()))
    }

    /// Syncs whichever of the two has changed.
    pub async fn store(mut self, complete_from: Option<u64>, joins: Joins) -> Self {
        if joins != self.joins {
            self.stored_joins.put(JOIN_NUMBERS, encode(&joins));
            self.stored_joins = self.stored_joins.sync().await.expect("cannot write the join numbers");
            self.joins = joins;
        }
        if let Some(view) = complete_from.filter(|view| Some(*view) != self.complete_from()) {
            self.views.put(COMPLETE_FROM, view);
            self.views = self.views.sync().await.expect("cannot write the vote record");
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_signer::Join;
    use stepwise_types::SecretKey;

    #[test]
    fn stored_join_numbers_are_pinned_and_outlast_their_term() {
        stepwise_host::sim::run(1, |sim| async move {
            let (host, key, chain_id) = (sim.machine().boot(), SecretKey::from_seed([1; 32]), Hash([2; 32]));
            let store = Store::new(host.context().unwrap().child("store"), &chain_id, &key.public());
            let joins = Joins([(key.public(), Join::sign(&chain_id, &key, 5))].into());
            drop(store.open(0).await.unwrap().store(None, joins.clone()).await);
            store.forget_before(256).await.unwrap();
            store.discard(Discard::Blocks).await.unwrap();

            assert!(store.context.partitions().unwrap().contains(&format!("{}-joins", store.prefix)));
            let record = store.open(256).await.unwrap();
            let signature = key.sign(&[&b"stepwise-join-v1"[..], &[2; 32], &[5, 0, 0, 0]].concat());
            assert_eq!(
                record.stored_joins.get(&U64::new(1)),
                Some(&encode(&(1u32, key.public(), 5u32, signature)))
            );
            assert_eq!(record.joins, joins);
        });
    }
}
