//! Accounts that are too large for memory. They are read in parts, and converted into a scratch file.

use super::{
    parallel::in_order,
    reader::{Logic, convert_items},
    scan::{Body, Key, Stored, Unit, owned_body},
};
use crate::{Error, folder::unnamed_file, genesis::import::sorter::ItemSorter};
use bytes::Bytes;
use std::{
    borrow::Cow, cell::RefCell, collections::VecDeque, fs::File, io::Write, ops::Range as Span,
    os::unix::fs::FileExt, rc::Rc,
};
use stepwise_engine::{
    Conversion, Converter,
    item::{ENTRY_PREFIX_BYTES, Item},
};
use stepwise_inspect::{Entries, Items};
use stepwise_state::{Batch, Range, Tree};
use stepwise_types::reason::{Reason, in_words};
use stepwise_vm::{Abort, Block, Ledger, PlaceRef};

/// An account is large if its entries have more than this.
const LARGE_BYTES: u64 = 1 << 20;

/// The size of a part, which is read whole for any of its entries.
const PART_BYTES: usize = 32 << 10;

/// The parts that one thread works on at once, and that a cursor keeps.
const PARTS_TOGETHER: usize = 8;

pub fn is_large(tree: &Tree, key: &Key) -> Result<bool, Error> {
    Ok(tree.totals_under(Range::Entries, key)?.bytes > LARGE_BYTES)
}

/// The large accounts, in order.
pub fn large_accounts(tree: &Tree) -> Result<Vec<Key>, Error> {
    // Each has a cut inside it.
    let mut keys = Vec::from_iter(
        tree.cuts(Range::Entries, LARGE_BYTES)?.iter().filter_map(|cut| cut.first_chunk().copied()),
    );
    keys.dedup();
    keys.into_iter().filter_map(|key| is_large(tree, &key).map(|is| is.then_some(key)).transpose()).collect()
}

/// An account's header, and where its live entries are.
pub struct Large {
    pub name: String,
    pub header: Stored,
    pub entries: usize,
    /// The size of its stored values.
    pub bytes: usize,
    /// Each part's first key, and the number of entries before it.
    parts: Vec<(Vec<u8>, usize)>,
    last_part_bytes: usize,
    source: Source,
}

enum Source {
    Tree(Box<Tree>),
    /// With the bounds of its parts.
    File(File, Vec<u64>),
}

/// An account in the layout that gives it its meaning.
pub struct Meant {
    /// Absent if that is as it is stored.
    pub converted: Option<Large>,
    /// Whether any of it is old and does not convert.
    pub is_parked: bool,
}

impl Large {
    pub fn open(tree: &Tree, key: &Key) -> Result<Self, Error> {
        let header = tree
            .get(Range::Headers, key)?
            .ok_or_else(|| Error::Fault("an entry has no header".to_owned()))?;
        let mut account = Self::new((key.to_vec(), header), Source::Tree(tree.clone().into()))?;
        let prefix = account.header_item()?.entry_prefix(0)?;
        tree.scan(Range::Entries, &prefix, |key, value| {
            Ok::<_, Error>(key.starts_with(&prefix).then(|| account.note(key, value)).is_some())
        })?;
        Ok(account)
    }

    fn new(header: Stored, source: Source) -> Result<Self, Error> {
        let name = Item::parse(Range::Headers, &header.0, &header.1)?.account()?.0.to_owned();
        Ok(Self {
            name,
            bytes: header.1.len(),
            header,
            entries: 0,
            parts: Vec::new(),
            last_part_bytes: PART_BYTES,
            source,
        })
    }

    fn note(&mut self, key: &[u8], value: &[u8]) {
        if self.last_part_bytes >= PART_BYTES {
            self.parts.push((key.to_vec(), self.entries));
            self.last_part_bytes = 0;
        }
        self.last_part_bytes += key.len() + value.len();
        self.bytes += value.len();
        self.entries += 1;
    }

    pub fn header_item(&self) -> Result<Item<'_>, Error> {
        Ok(Item::parse(Range::Headers, &self.header.0, &self.header.1)?)
    }

    /// All its parts, in shares for one thread each.
    pub fn shares(&self) -> impl Iterator<Item = Span<usize>> + Send + use<> {
        let parts = self.parts.len();
        (0..parts).step_by(PARTS_TOGETHER).map(move |first| first..parts.min(first + PARTS_TOGETHER))
    }

    pub fn entries_before(&self, part: usize) -> usize {
        self.parts[part].1
    }

    /// The entries of one or more parts.
    pub fn read(&self, parts: Span<usize>) -> Result<Batch, Error> {
        let (from, before) = &self.parts[parts.start];
        match &self.source {
            Source::Tree(tree) => {
                let count = self.parts.get(parts.end).map_or(self.entries, |next| next.1) - before;
                Ok(tree.batch(Range::Entries, from, None, count)?)
            }
            Source::File(file, bounds) => {
                let mut bytes = vec![0; (bounds[parts.end] - bounds[parts.start]) as usize];
                file.read_exact_at(&mut bytes, bounds[parts.start]).map_err(failed)?;
                let (mut rest, mut batch) = (&bytes[..], Batch::with_capacity(bytes.len()));
                let mut next = || {
                    let length = rest.split_off(..4)?.first_chunk()?;
                    rest.split_off(..u32::from_le_bytes(*length) as usize)
                };
                while let Some((key, value)) = next().zip(next()) {
                    batch.push(key, value);
                }
                Ok(batch)
            }
        }
    }

    /// Its header with some of its entries, which must be in order.
    pub fn excerpt(&self, entries: Vec<Stored>) -> Unit {
        Unit { range: Range::Headers, first: self.header.clone(), entries: Some(entries) }
    }

    /// What `logic` makes of it. It waits for rayon's threads, so none of them may call it.
    pub fn meant_by(&self, logic: &Logic) -> Result<Meant, Error> {
        let layout = self.header_item()?.layout;
        let conversion = logic.migration.as_ref().map(|(_, conversion)| conversion);
        let Some(conversion) = conversion.filter(|it| !it.folds() || layout == it.from()) else {
            return Ok(Meant { converted: None, is_parked: false });
        };
        let converted = self.converted_by(conversion)?.ok();
        Ok(Meant { is_parked: converted.is_none(), converted })
    }

    /// The same account with its old items converted, or the first failure. No thread of rayon's may call it.
    pub fn converted_by(&self, conversion: &Conversion) -> Result<Result<Self, String>, Error> {
        if conversion.folds() {
            return Ok(self.folded(&mut conversion.converter()?)?.1);
        }
        let convert = |range, old: &mut dyn Iterator<Item = (&[u8], &[u8])>| {
            convert_items(
                &mut conversion.converter()?,
                conversion.from(),
                old.map(|(key, value)| (range, key, value)),
            )
        };
        let (header, mut failure) =
            convert(Range::Headers, &mut [(&self.header.0[..], &self.header.1[..])].into_iter())?;
        let mut writer = Writer::new(header.into_items().next().expect("one went in"))?;
        in_order(
            self.shares(),
            |parts| convert(Range::Entries, &mut self.read(parts)?.iter()),
            |(entries, failed)| {
                failure = failure.take().or(failed);
                entries.iter().try_for_each(|(key, value)| writer.push(key, value))
            },
        )?;
        failure.map_or_else(|| writer.finish().map(Ok), |reason| Ok(Err(reason)))
    }

    /// The sub-key, if any, and the body of its header and of each entry, in order.
    pub fn bodies(&self) -> impl Iterator<Item = Result<Body, Error>> {
        let entries = self.shares().flat_map(|parts| match self.read(parts) {
            Ok(batch) => Vec::from_iter(batch.into_items().map(|entry| owned_body(Range::Entries, &entry))),
            Err(error) => vec![Err(error)],
        });
        [owned_body(Range::Headers, &self.header)].into_iter().chain(entries)
    }

    /// The work of folding it, and the result or why the last converter failed. No thread of rayon's may call it.
    pub fn folded(&self, converter: &mut Converter) -> Result<(u64, Result<Self, String>), Error> {
        let (header, mut weight, mut reason) = (self.header_item()?, 0, String::new());
        'converters: for attempt in 0..converter.converters() {
            let mut sorter = ItemSorter::new(ItemSorter::ACCOUNT_BYTES)?;
            let parts = self.shares().map(|parts| self.read(parts).map(|batch| batch.into_items().collect()));
            let keep = |made: &Batch| {
                made.iter().try_for_each(|(key, value)| sorter.push(&key[ENTRY_PREFIX_BYTES..], value))
            };
            let (work, folded) = converter.fold_in_parts(attempt, &header, parts, keep)?;
            weight += work;
            let Ok(new) = folded.map_err(|failure| reason = failure) else { continue };
            let (mut writer, mut key) =
                (Writer::new((self.header.0.clone(), new.into()))?, header.entry_prefix(1)?);
            for entry in sorter.finish()? {
                let [sub_key, value] = entry?;
                if writer.account.entries > 0 && key[ENTRY_PREFIX_BYTES..] == sub_key {
                    reason = Reason::SameKeyAt.with(&[&hex::encode(sub_key)]);
                    continue 'converters;
                }
                key.splice(ENTRY_PREFIX_BYTES.., sub_key);
                writer.push(&key, &value)?;
            }
            return Ok((weight, Ok(writer.finish()?)));
        }
        Ok((weight, Err(in_words(reason))))
    }

    /// Reads its entries in any order. Queries see `block`.
    pub fn cursor(&self, block: Block) -> Cursor<'_> {
        Cursor { account: self, block, recent: RefCell::default(), error: RefCell::default() }
    }
}

fn failed(error: std::io::Error) -> Error {
    Error::io("cannot keep a large account in the scratch space")(error)
}

/// Writes an account's entries, in order, to a scratch file. Each key and value follows its length.
struct Writer {
    account: Large,
    part: Vec<u8>,
}

impl Writer {
    fn new(header: Stored) -> Result<Self, Error> {
        Ok(Self { account: Large::new(header, Source::File(unnamed_file()?, vec![0]))?, part: Vec::new() })
    }

    fn push(&mut self, key: &[u8], value: &[u8]) -> Result<(), Error> {
        self.account.note(key, value);
        borsh::to_writer(&mut self.part, &(key, value)).map_err(failed)?;
        if self.account.last_part_bytes >= PART_BYTES { self.end_part() } else { Ok(()) }
    }

    fn end_part(&mut self) -> Result<(), Error> {
        if let Source::File(file, bounds) = &mut self.account.source {
            file.write_all(&self.part).map_err(failed)?;
            bounds.push(bounds[bounds.len() - 1] + self.part.len() as u64);
        }
        self.part.clear();
        Ok(())
    }

    fn finish(mut self) -> Result<Large, Error> {
        self.end_part().map(|()| self.account)
    }
}

/// One thread's way to any entry of a large account. Whoever uses it must end with [`Cursor::check`].
pub struct Cursor<'a> {
    account: &'a Large,
    block: Block,
    /// The parts that were read last, the latest first.
    recent: RefCell<VecDeque<(usize, Rc<Batch>)>>,
    error: RefCell<Option<Error>>,
}

impl Cursor<'_> {
    /// Fails if an entry could not be read.
    pub fn check(&self) -> Result<(), Error> {
        self.error.take().map_or(Ok(()), Err)
    }

    /// The account as a schema takes it.
    pub fn items(&self) -> Result<Items<'_>, Error> {
        Ok(Items::Stored(
            Some(stepwise_inspect::Item { key: None, body: self.account.header_item()?.body }),
            self,
        ))
    }

    /// Shows `visit` the key and the value of one entry.
    pub fn with<T>(&self, index: usize, visit: impl FnOnce(&[u8], &[u8]) -> Option<T>) -> Option<T> {
        let parts = &self.account.parts;
        let number = parts
            .partition_point(|(_, before)| *before <= index)
            .checked_sub(1)
            .filter(|_| index < self.account.entries)?;
        let (part, index) = (self.part(number)?, index - parts[number].1);
        visit(part.key(index), part.value(index))
    }

    /// One entry.
    pub fn stored(&self, index: usize) -> Option<Stored> {
        self.with(index, |key, value| Some((key.to_vec(), Bytes::copy_from_slice(value))))
    }

    fn part(&self, number: usize) -> Option<Rc<Batch>> {
        let mut recent = self.recent.borrow_mut();
        let read =
            || self.account.read(number..number + 1).map_err(|error| self.error.replace(Some(error))).ok();
        let part = match recent.iter().position(|(held, _)| *held == number) {
            Some(place) => recent.remove(place)?.1,
            None => Rc::new(read()?),
        };
        recent.push_front((number, part.clone()));
        recent.truncate(PARTS_TOGETHER);
        Some(part)
    }

    /// How many entries have a sub-key that `is_below`.
    fn rank(&self, is_below: impl Fn(&[u8]) -> bool) -> Option<usize> {
        let is_below = |key: &[u8]| is_below(&key[ENTRY_PREFIX_BYTES..]);
        let Some(number) = self.account.parts.partition_point(|(first, _)| is_below(first)).checked_sub(1)
        else {
            return Some(0);
        };
        let part = self.part(number)?;
        Some(self.account.parts[number].1 + part.partition_point(0..part.len(), is_below))
    }
}

impl Entries for Cursor<'_> {
    fn count(&self) -> usize {
        self.account.entries
    }

    fn entry(&self, index: usize) -> Option<(Vec<u8>, Vec<u8>)> {
        self.with(index, |key, value| {
            let item = Item::parse(Range::Entries, key, value)
                .map_err(|fault| self.error.replace(Some(fault.into())))
                .ok()?;
            Some((item.entry?.to_vec(), item.body.to_vec()))
        })
    }

    fn position(&self, wanted: &[u8]) -> Option<usize> {
        let index = self.rank(|key| key <= wanted)?.checked_sub(1)?;
        self.with(index, |key, _| (key[ENTRY_PREFIX_BYTES..] == *wanted).then_some(index))
    }
}

/// It stops a query that reads another account.
impl Ledger for &Cursor<'_> {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        match place.entry {
            _ if place.account != self.account.name => Err(Abort),
            None => Ok(Some(self.account.header_item().map_err(|_| Abort)?.body.into())),
            Some(key) => {
                Ok(self.position(key).and_then(|index| self.entry(index)).map(|(_, body)| body.into()))
            }
        }
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        let next = || self.entry(self.rank(|key| key <= after)?).map(|(key, body)| (key, body.into()));
        (account == self.account.name).then(next).ok_or(Abort)
    }

    fn block(&self) -> Block {
        self.block
    }
}
