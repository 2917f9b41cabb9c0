//! The real files of a pack. Each holds one frame, and is written over once nothing refers to that.

use super::{
    super::{Context, storage::Blob},
    Named,
    content::{Content, Place},
    frame::{self, Directory, Entry, Extent, HEADER_BYTES, Header},
};
use commonware_runtime::{Blob as _, Error, Storage, WriteOptions};
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

pub struct Slot {
    number: u32,
    pub file: Blob,
}

pub struct Slots {
    context: Context,
    partition: String,
    /// Each with its size.
    all: BTreeMap<u32, (Arc<Slot>, u64)>,
    /// Those that the latest durable frame needs.
    needed: Vec<Arc<Slot>>,
    next_frame: u64,
}

impl Slots {
    /// Gives the files as the latest intact frame has them. Only a frame whose sync never returned can be torn.
    pub async fn open(context: Context, partition: &str) -> Result<(Self, Named<Content>), Error> {
        let names = match context.scan(partition).await {
            Err(Error::PartitionMissing(_)) => Vec::new(),
            names => names?,
        };
        let damaged = || Error::PartitionCorrupt(partition.to_owned());
        let (mut all, mut headers) = (BTreeMap::new(), BTreeMap::new());
        for name in names {
            let number = u32::from_be_bytes(name[..].try_into().map_err(|_| damaged())?);
            let (file, size) = context.open_plain(partition, &name).await?;
            headers.extend(Header::of(&file, size).await?.map(|header| (number, header)));
            all.insert(number, (Arc::new(Slot { number, file }), size));
        }
        let mut frames = Vec::from_iter(headers.clone());
        frames.sort_by_key(|(_, header)| Reverse(header.number));
        let next_frame = frames.first().map_or(0, |(_, header)| header.number.saturating_add(1));
        let mut slots =
            Self { context, partition: partition.to_owned(), all, needed: Vec::new(), next_frame };
        for (number, header) in frames {
            let slot = slots.all[&number].0.clone();
            if let Some(directory) = header.directory(&slot.file).await? {
                headers.retain(|_, other| other.number <= header.number);
                slots.needed.push(slot);
                let files = slots.resolve(directory, &headers).ok_or_else(damaged)?;
                return Ok((slots, files));
            }
        }
        // The first frame is written to the same slot until it has been durable once.
        if slots.all.len() > 1 { Err(damaged()) } else { Ok((slots, Named::new())) }
    }

    /// Fails if a directory names a slot whose frame is not among the `intact` ones.
    fn resolve(&mut self, directory: Directory, intact: &BTreeMap<u32, Header>) -> Option<Named<Content>> {
        let mut files = Named::<Content>::new();
        for (partition, entries) in directory {
            let files = files.entry(partition).or_default();
            for (name, Entry { size, extents }) in entries {
                let content = files.entry(name).or_default();
                for Extent { start, end, slot, position } in extents {
                    let (slot, slot_bytes) = intact.get(&slot).and(self.all.get(&slot))?.clone();
                    let length =
                        end.checked_sub(start).filter(|it| position.saturating_add(*it) <= slot_bytes)?;
                    self.needed.push(slot.clone());
                    content.put(start, length, Place::Stored(slot, position));
                }
                content.size = size;
            }
        }
        Some(files)
    }

    /// Makes exactly these files durable, with one sync.
    pub async fn store(&mut self, files: Named<Content>) -> Result<(), Error> {
        let (mut parts, mut placed, mut end) = (Vec::new(), Vec::new(), HEADER_BYTES);
        for (_, piece) in files.values().flat_map(BTreeMap::values).flat_map(|content| content.pieces.iter())
        {
            if let Place::Memory(bytes) = &*piece.place.lock()
                && !placed.iter().any(|(other, _)| other == piece)
            {
                placed.push((piece.clone(), end));
                parts.push(bytes.clone());
                end += bytes.len() as u64;
            }
        }
        let own = self.vacant(end).await?;
        let (mut needed, mut directory) = (vec![own.clone()], Directory::new());
        for (partition, files) in files {
            let entries = directory.entry(partition).or_default();
            for (name, Content { size, pieces }) in files {
                let extents = pieces.into_iter().map(|(range, piece)| {
                    let (slot, position) = match piece.place.lock().clone() {
                        Place::Stored(slot, position) => (slot, position),
                        Place::Memory(_) => {
                            (own.clone(), placed.iter().find(|it| it.0 == piece).expect("it was placed").1)
                        }
                    };
                    let (number, position) = (slot.number, position + range.start - piece.offset);
                    needed.push(slot);
                    Extent { start: range.start, end: range.end, slot: number, position }
                });
                entries.insert(name, Entry { size, extents: extents.collect() });
            }
        }
        let parts = frame::assemble(self.next_frame, parts, &directory);
        let size = parts.iter().map(|part| part.len() as u64).sum();
        own.file.write_at(0, parts, WriteOptions::default()).await?;
        if self.all.insert(own.number, (own.clone(), size)).is_some_and(|(_, before)| before > size) {
            own.file.resize(size).await?;
        }
        own.file.sync().await?;
        for (piece, position) in placed {
            *piece.place.lock() = Place::Stored(own.clone(), position);
        }
        (self.needed, self.next_frame) = (needed, self.next_frame + 1);
        Ok(())
    }

    /// The unused slot whose size is nearest, so that few are ever large, or else a new one.
    async fn vacant(&self, bytes: u64) -> Result<Arc<Slot>, Error> {
        let unused = self.all.values().filter(|(slot, _)| Arc::strong_count(slot) == 1);
        if let Some((slot, _)) = unused.min_by_key(|(_, size)| size.abs_diff(bytes)) {
            return Ok(slot.clone());
        }
        let number = self.all.keys().next_back().map_or(0, |last| last + 1);
        let (file, _) = self.context.open_plain(&self.partition, &number.to_be_bytes()).await?;
        Ok(Arc::new(Slot { number, file }))
    }
}
