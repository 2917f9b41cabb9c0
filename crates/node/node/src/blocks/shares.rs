//! Shares out a node's memory between the store's files and its tiles.
//!
//! The page cache holds the one copy that all readers can use: blocks, the stager, the trial and the cleaner. Tiles are a
//! second copy of the headers, which only makes payments faster. So they get what the files leave over.

use stepwise_state::Need;

/// Of larger files of entries nothing is read ahead, even if all would fit. A sweep streams them past the cache.
const MOST_ENTRY_BYTES: u64 = 6 << 30;

/// This much is left to the heap's growth, and to files that are written or read only once.
pub const SPARE_BYTES: u64 = 512 << 20;

/// A block's tiles must stay from its reads to its edits. That takes this much, or a part of a small machine's memory.
const LEAST_TILE_BYTES: u64 = 192 << 20;
const LEAST_TILE_PART: u64 = 8;

/// A share may be exceeded by this much, so that the heap's ups and downs move nothing in and out.
const TOLERATED_BYTES: u64 = 256 << 20;

/// What each part may take for now.
#[derive(Debug, PartialEq, Eq)]
pub struct Shares {
    /// How many files, from the first, are brought into the page cache.
    pub read_files: usize,
    /// How many may stay there.
    pub fitting_files: usize,
    /// The most that tiles may take.
    pub tile_bytes: u64,
    /// Whether all tiles must go first. Dropping only some would free hardly a page of the allocator's.
    pub drops_tiles: bool,
    /// Whether the files need all that the heap can spare.
    pub is_short: bool,
    /// Whether any file is staged.
    pub has_staged: bool,
}

impl Shares {
    /// `available_bytes` counts the page cache as free, but not the tiles that are `held`. The `files` are sorted by need.
    pub fn of(available_bytes: u64, held_bytes: u64, files: &[(Need, u64)]) -> Self {
        let bytes_of = |need| files.iter().filter(|it| it.0 == need).map(|it| it.1).sum::<u64>();
        let room = (available_bytes + held_bytes).saturating_sub(SPARE_BYTES);
        let least = LEAST_TILE_BYTES.min((available_bytes + held_bytes) / LEAST_TILE_PART);
        let first_bytes =
            [Need::Branches, Need::Headers, Need::StagedHeaders].map(bytes_of).iter().sum::<u64>();
        let entry_bytes = bytes_of(Need::Entries);
        // Entries that cannot all be cached are left to the kernel, which knows the busy ones.
        let has_entries = entry_bytes <= MOST_ENTRY_BYTES && first_bytes + entry_bytes + least <= room;
        let left = room.saturating_sub(first_bytes);
        let spare = match has_entries {
            true => left.saturating_sub(entry_bytes + bytes_of(Need::StagedEntries)),
            false if entry_bytes > MOST_ENTRY_BYTES => left / 2,
            false => 0,
        };
        let share = spare.max(least);
        let drops_tiles = held_bytes > share + TOLERATED_BYTES.min(share);
        let within = |mut room: u64| {
            let wanted = files.iter().take_while(|(need, _)| has_entries || *need < Need::Entries);
            wanted.take_while(|(_, bytes)| room.checked_sub(*bytes).map(|left| room = left).is_some()).count()
        };
        let file_room = room.saturating_sub(least);
        Self {
            read_files: within(file_room),
            fitting_files: within(file_room + TOLERATED_BYTES),
            tile_bytes: if drops_tiles { share } else { share.max(held_bytes) },
            drops_tiles,
            is_short: spare < held_bytes + SPARE_BYTES,
            has_staged: bytes_of(Need::StagedHeaders) + bytes_of(Need::StagedEntries) > 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// Files of 100 MB each, given the megabytes of each need.
    fn files(megabytes: [u64; 5]) -> Vec<(Need, u64)> {
        let needs = [Need::Branches, Need::Headers, Need::StagedHeaders, Need::Entries, Need::StagedEntries];
        let of = |(need, all): (Need, u64)| std::iter::repeat_n((need, 100 * MB), all as usize / 100);
        needs.into_iter().zip(megabytes).flat_map(of).collect()
    }

    #[test]
    fn tiles_give_way_to_staged_files_and_staged_entries_to_all_others() {
        let calm = Shares::of(4600 * MB, 2400 * MB, &files([200, 1900, 0, 1400, 0]));
        assert!(calm.read_files == 35 && calm.tile_bytes > 2400 * MB && !calm.drops_tiles);
        let staging = Shares::of(4600 * MB, 2400 * MB, &files([200, 1900, 1000, 1400, 0]));
        assert!(staging.read_files == 45 && staging.tile_bytes < 2000 * MB && staging.drops_tiles);
        let staged = Shares::of(6800 * MB, 200 * MB, &files([200, 1900, 2100, 1400, 1400]));
        assert_eq!((staged.read_files, staged.fitting_files), (62, 65), "all but some staged entries");
        assert!(staged.tile_bytes == LEAST_TILE_BYTES && staged.is_short && !staged.drops_tiles);
    }

    #[test]
    fn a_small_shortfall_evicts_no_tile() {
        let shares = Shares::of(3900 * MB, 2400 * MB, &files([200, 1900, 0, 1400, 0]));
        assert_eq!((shares.tile_bytes, shares.drops_tiles), (2400 * MB, false));
    }

    #[test]
    fn of_a_state_beyond_memory_only_branches_and_headers_are_read() {
        let (large, vast) = (files([200, 1900, 0, 50_000, 0]), files([1000, 11_000, 0, 8000, 0]));
        let shares = Shares::of(7000 * MB, 0, &large);
        assert!(shares.read_files == 21 && (2000 * MB..2300 * MB).contains(&shares.tile_bytes));
        let shares = Shares::of(7000 * MB, 0, &vast);
        assert_eq!((shares.read_files, shares.tile_bytes), (62, LEAST_TILE_BYTES));
    }
}
