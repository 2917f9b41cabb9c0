//! The index's files: four keyspaces of a log-structured merge tree.
//!
//! Every key but the list of runs, the [cutoffs](crate::cutoffs) and the [marks](crate::soundness) begins with its run's number. Numbers in keys are big-endian, and values are Borsh.
//!
//! | Keyspace | Rest of the key | Value |
//! |---|---|---|
//! | `blocks` | 0, height | [`Stamp`] |
//! | `blocks` | 1, time, height | Nothing. It lists the blocks that no later one is stamped before |
//! | `blocks` | 2 | Nothing. The seed could not read some account, or the run is older than marks |
//! | `calls` | [`Place`] | Up to [`CHUNK_CALLS`] calls, from that place on |
//! | `names` | Digest of an id or a reference, place | Nothing |
//! | `series` | Digest of the account, asset, 0, bucket, 0, [`Part`], place | [`Movement`] |
//! | `series` | Digest of the account | Nothing. The seed could not read this account |

use crate::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{
    CompressionType, Database, Guard, Keyspace, KeyspaceCreateOptions,
    config::{CompressionPolicy, FilterPolicy, PartitioningPolicy},
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, io, path::Path, sync::Arc};
use stepwise_types::{Hash, Height};

/// The calls that are stored together. They fill about one block of a file.
pub const CHUNK_CALLS: usize = 16;

const CACHE_BYTES: u64 = 128 << 20;

/// A node's other work needs most of its open files.
const OPEN_FILES: usize = 256;

/// An index of one chain's postings. One thread may have it [grow](Self::grow) while others ask.
#[derive(Clone)]
pub struct Index {
    pub(crate) database: Database,
    pub(crate) blocks: Keyspace,
    pub(crate) calls: Keyspace,
    pub(crate) names: Keyspace,
    pub(crate) series: Keyspace,
    /// The blocks at which a run could not grow backwards, each with the chain's height from which to try again.
    pub(crate) dead_ends: Arc<Mutex<BTreeMap<Height, Height>>>,
    /// Held while a cutoff is compared and recorded.
    pub(crate) cutoffs: Arc<Mutex<()>>,
    /// Earlier indexes, of which some part cannot be read.
    pub(crate) retired: Arc<[Self]>,
    /// Those of the upgrades that members have asked about, by the hashes of their blocks.
    pub(crate) conversions: Arc<Mutex<BTreeMap<Hash, crate::numbering::Conversions>>>,
}

impl Index {
    pub(crate) fn open_files(folder: &Path) -> Result<Self> {
        let builder = Database::builder(folder);
        let database = builder.cache_size(CACHE_BYTES).max_cached_files(Some(OPEN_FILES)).open()?;
        // Nearly every read is of a range, which no filter helps.
        let options = || {
            KeyspaceCreateOptions::default()
                .filter_policy(FilterPolicy::disabled())
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
                .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
        };
        let [blocks, calls, names, series] =
            ["blocks", "calls", "names", "series"].map(|it| database.keyspace(it, options));
        Ok(Self {
            blocks: blocks?,
            calls: calls?,
            names: names?,
            series: series?,
            database,
            dead_ends: Arc::default(),
            cutoffs: Arc::default(),
            retired: Arc::default(),
            conversions: Arc::default(),
        })
    }

    /// The size of its files.
    pub fn disk_bytes(&self) -> Result<u64> {
        Ok(self.database.disk_space()?)
    }

    /// What a run knows of one of its blocks.
    pub(crate) fn stamp(&self, run: RunId, height: Height) -> Result<Stamp> {
        Ok(borsh::from_slice(&self.blocks.get(run.block(height))?.ok_or_else(missing)?)?)
    }
}

/// A block.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub hash: Hash,
    pub time_ms: u64,
}

/// A call's height, and its position in that block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(pub Height, pub u32);

impl Place {
    pub const BYTES: usize = 12;

    /// The key of this place under `prefix`.
    pub fn under(self, prefix: &[u8]) -> Vec<u8> {
        [prefix, &self.0.to_be_bytes(), &self.1.to_be_bytes()].concat()
    }

    /// The place in which a key ends.
    pub fn ending(key: &[u8]) -> io::Result<Self> {
        let (rest, index) = key.split_last_chunk().ok_or_else(missing)?;
        Ok(Self(Height::from_be_bytes(*rest.last_chunk().ok_or_else(missing)?), u32::from_be_bytes(*index)))
    }
}

/// Which of an account's money in one bucket a series follows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// All of it, once, in the run's seed. Its place is zero.
    Seed,
    /// What the header holds.
    Header,
    /// The changes of its entries, as a running sum that wraps around and may start anywhere.
    Entries,
}

impl Part {
    /// The start of the keys of this part of a bucket.
    pub fn of(self, bucket: &[u8]) -> Vec<u8> {
        [bucket, &[self as u8]].concat()
    }
}

/// What some calls of one block did to a series. Its key has the place of the first.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Movement {
    pub before: u128,
    pub after: u128,
    /// Their positions in the block.
    pub calls: Vec<u32>,
}

impl Movement {
    pub fn read(record: Option<Guard>) -> Result<Option<Self>> {
        record.map(|record| Ok(borsh::from_slice(&record.value()?)?)).transpose()
    }
}

/// What a call can be found by.
#[derive(Clone, Copy)]
pub enum Name<'a> {
    Id(&'a Hash),
    Reference(&'a str),
}

/// A run's number, which makes its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunId(pub u32);

impl RunId {
    pub fn prefix(self) -> [u8; 4] {
        self.0.to_be_bytes()
    }

    pub fn block(self, height: Height) -> Vec<u8> {
        [&self.prefix()[..], &[0], &height.to_be_bytes()].concat()
    }

    pub fn time(self, time_ms: u64, height: Height) -> Vec<u8> {
        Place(height, 0).under(&[&self.prefix()[..], &[1], &time_ms.to_be_bytes()].concat())
    }

    pub fn flaw(self) -> Vec<u8> {
        [&self.prefix()[..], &[2]].concat()
    }

    /// Two names may share this, so a reader compares the call itself.
    pub fn name(self, name: Name<'_>) -> Vec<u8> {
        let digest = match name {
            Name::Id(id) => *id,
            Name::Reference(text) => Hash::of(text.as_bytes()),
        };
        [&self.prefix(), &digest.0[..8]].concat()
    }

    pub fn account(self, account: &str) -> Vec<u8> {
        [&self.prefix(), &Hash::of(account.as_bytes()).0[..20]].concat()
    }

    pub fn bucket(self, account: &str, asset: &[u8], bucket: &[u8]) -> Vec<u8> {
        [&self.account(account), asset, &[0], bucket, &[0]].concat()
    }
}

pub fn missing() -> io::Error {
    io::Error::other("a record is missing or cut short")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::runs::Run;
    use stepwise_types::{
        Nonce, Outcome, PublicKey,
        api::{CallOrigin, RanCall},
        encode,
        postings::{CallPostings, PostingRef},
    };

    #[test]
    fn keys_and_values_are_pinned() {
        let (run, hash, place) = (RunId(1), Hash([2; 32]), Place(3, 4));
        let bucket = run.bucket("ann", b"MRW", b"held");
        let series = [Part::Seed, Part::Header, Part::Entries].map(|part| place.under(&part.of(&bucket)));
        let names = [Name::Id(&hash), Name::Reference("rent")].map(|name| place.under(&run.name(name)));
        let keys = (run.block(5), run.time(6, 7), run.account("ann"), series, names);

        let (mut postings, account) = (CallPostings::default(), "ann");
        let posting =
            PostingRef { account, entry: None, asset: b"MRW", bucket: b"held", before: 8, after: 9 };
        postings.push(account, posting);
        let call = RanCall {
            origin: CallOrigin::Member,
            id: hash,
            signer: Some(PublicKey([10; 32])),
            nonce: Some(Nonce([11; 16])),
            starts: Some(12),
            expires: 13,
            call: account.to_owned(),
            outcome: Outcome::Failed("no".to_owned()),
            postings: Some(postings),
            envelope: None,
        };
        let (upgrades, cuts) = (vec![17], vec![(18, hash)]);
        let run = Run { id: run, seed: 14, base: 15, last: 16, upgrades, cuts, is_closed: true };
        let movement = Movement { before: 20, after: 21, calls: vec![22] };
        let values = (call, run, Stamp { hash, time_ms: 19 }, movement);
        assert_eq!(
            Hash::of(&encode(&(keys, values))).to_string(),
            "211793eefbdf1eafb22a9645ac0b1d6c08230d0a183ff0763b97e632f53ba881"
        );
    }
}
