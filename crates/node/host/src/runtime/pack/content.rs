//! What one of a pack's files holds, and where each part of it is.

use super::{frame, slots::Slot};
use commonware_runtime::{Error, IoBuf};
use parking_lot::Mutex;
use rangemap::RangeMap;
use std::sync::Arc;

const SECTOR_BYTES: usize = 512;

/// A longer write is a block, which clients could fill with holes.
const PAGES_BYTES: usize = 16 << 10;

/// The bytes of one write, which later ones may partly hide.
#[derive(Clone)]
pub struct Piece {
    /// Where in the file they start.
    pub offset: u64,
    pub place: Arc<Mutex<Place>>,
}

#[derive(Clone)]
pub enum Place {
    Memory(IoBuf),
    /// At this position of a slot, which is not used again while anything holds it.
    Stored(Arc<Slot>, u64),
}

impl PartialEq for Piece {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.place, &other.place)
    }
}

impl Eq for Piece {}

#[derive(Clone, Default, PartialEq)]
pub struct Content {
    pub size: u64,
    pub pieces: RangeMap<u64, Piece>,
}

impl Content {
    pub fn put(&mut self, offset: u64, length: u64, place: Place) {
        if length > 0 {
            self.size = self.size.max(offset + length);
            self.pieces.insert(offset..offset + length, Piece { offset, place: Arc::new(place.into()) });
        }
    }

    /// The library writes a whole page for each vote. Its blank sectors become holes, which no frame has to hold.
    pub fn write(&mut self, offset: u64, bytes: IoBuf) {
        if bytes.len() > PAGES_BYTES {
            return self.put(offset, bytes.len() as u64, Place::Memory(bytes));
        }
        let sectors =
            Vec::from_iter(bytes.as_ref().chunks(SECTOR_BYTES).map(|it| it.iter().all(|byte| *byte == 0)));
        let mut start = 0;
        for run in sectors.chunk_by(bool::eq) {
            let end = bytes.len().min(start + run.len() * SECTOR_BYTES);
            self.put(offset + start as u64, (end - start) as u64, Place::Memory(bytes.slice(start..end)));
            if run[0] {
                self.pieces.remove(offset + start as u64..offset + end as u64);
            }
            start = end;
        }
    }

    pub fn resize(&mut self, size: u64) {
        self.size = size;
        self.pieces.remove(size..u64::MAX);
    }

    /// The bytes as they are now, whatever is written while they are read.
    pub fn read(&self, offset: u64, length: usize) -> impl Future<Output = Result<Vec<u8>, Error>> + use<> {
        let wanted = offset..offset.saturating_add(length as u64);
        let fits = wanted.end <= self.size;
        let parts = Vec::from_iter(self.pieces.overlapping(&wanted).map(|(range, piece)| {
            let (start, end) = (range.start.max(wanted.start), range.end.min(wanted.end));
            (start, end - start, start - piece.offset, piece.place.lock().clone())
        }));
        async move {
            let mut bytes = fits.then(|| vec![0; length]).ok_or(Error::BlobInsufficientLength)?;
            for (start, count, skipped, place) in parts {
                let part = match place {
                    Place::Memory(whole) => whole.slice(skipped as usize..(skipped + count) as usize),
                    Place::Stored(slot, position) => {
                        frame::read(&slot.file, position + skipped, count).await?
                    }
                };
                bytes[(start - offset) as usize..][..part.len()].copy_from_slice(part.as_ref());
            }
            Ok(bytes)
        }
    }
}
