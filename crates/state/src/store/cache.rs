//! Checked records that payments have used lately.
//!
//! A block looks up some 100,000 records that are not in the processor's caches, so a look-up costs
//! what it waits for memory. Here that is one wait: a record can be in one small set only, which
//! holds its own lock.

use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, MutexGuard};

use super::record::{Location, Record};

/// How many records a set holds.
const WAYS: usize = 5;

/// For each size of record: the longest, the number of sets, and the most bytes in a set.
const CLASSES: [(u32, usize, usize); 2] = [(2 << 10, 32 << 10, 4 << 10), (24 << 10, 4 << 10, 32 << 10)];

/// A cache of at most 256 MiB. It allocates only as it fills.
#[derive(Default)]
pub struct Cache {
    tables: [OnceLock<Box<[Set]>>; CLASSES.len()],
    is_off: bool,
}

/// Its records start with the one that was used last.
#[derive(Default)]
#[repr(align(128))]
struct Set(Mutex<Ways>);

type Ways = [(u64, Option<Record>); WAYS];

impl Cache {
    /// A cache that holds nothing, and so takes no lock.
    pub fn off() -> Arc<Self> {
        Arc::new(Self { is_off: true, ..Self::default() })
    }

    /// The record at `location`, if it is held.
    pub fn get(&self, location: Location) -> Option<Record> {
        let (mut ways, _) = self.set(location)?;
        let index = find(&ways, location)?;
        ways[..=index].rotate_right(1);
        let record = ways[0].1.as_ref()?;
        // Decoding would wait for each line in turn.
        prefetch(&**record);
        Some(record.clone())
    }

    /// Has the processor start loading the set of `location`, which is about to be used.
    #[inline]
    pub fn expect(&self, location: Location) {
        if let Some((set, _)) = self.place(location) {
            prefetch(set);
        }
    }

    /// Whether the record at `location` could be held, and is not. If it is, the processor starts loading it.
    pub fn lacks(&self, location: Location) -> bool {
        let Some((ways, _)) = self.set(location) else { return false };
        find(&ways, location).and_then(|index| ways[index].1.as_deref()).map(prefetch).is_none()
    }

    /// Holds a record in place of those of its set that were used longest ago, unless it is very long.
    pub fn insert(&self, location: Location, record: Record) {
        let Some((mut ways, mut room)) = self.set(location) else { return };
        let index = find(&ways, location).unwrap_or(WAYS - 1);
        ways[index] = (key(location), Some(record));
        ways[..=index].rotate_right(1);
        for (_, record) in ways.iter_mut() {
            match room.checked_sub(record.as_ref().map_or(0, |record| record.len())) {
                Some(left) => room = left,
                None => (room, *record) = (0, None),
            }
        }
    }

    /// Drops a record that the latest commit no longer uses.
    pub fn remove(&self, location: Location) {
        if let Some((mut ways, _)) = self.set(location)
            && let Some(index) = find(&ways, location)
        {
            ways[index].1 = None;
            ways[index..].rotate_left(1);
        }
    }

    /// The set for a record, and the most bytes that it may hold.
    fn set(&self, location: Location) -> Option<(MutexGuard<'_, Ways>, usize)> {
        self.place(location).map(|(set, bytes)| (set.0.lock(), bytes))
    }

    #[inline]
    fn place(&self, location: Location) -> Option<(&Set, usize)> {
        if self.is_off {
            return None;
        }
        let (table, &(_, sets, bytes)) =
            self.tables.iter().zip(&CLASSES).find(|(_, (longest, ..))| location.size <= *longest)?;
        let table = table.get_or_init(|| std::iter::repeat_with(Set::default).take(sets).collect());
        let mixed = key(location).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
        Some((&table[mixed as usize & (sets - 1)], bytes))
    }
}

/// Has the processor start loading the first 2 KiB of a value, and the counts that an `Arc` keeps before it.
#[inline]
#[allow(unsafe_code)]
pub fn prefetch<T: ?Sized>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of_val(value).min(2 << 10) + 80).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        let address = std::ptr::from_ref(value).cast::<i8>().wrapping_sub(16).wrapping_add(offset);
        // SAFETY: a prefetch is only a hint, and is harmless at any address.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address) }
    }
}

fn key(location: Location) -> u64 {
    u64::from(location.segment) << 32 | u64::from(location.offset)
}

fn find(ways: &Ways, location: Location) -> Option<usize> {
    ways.iter().position(|(held, record)| *held == key(location) && record.is_some())
}
