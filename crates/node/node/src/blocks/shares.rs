//! Shares out a node's memory between the store's files and its tiles.
//!
//! The page cache holds the one copy that all readers can use: blocks, the stager, the trial and the cleaner. Tiles are a
//! second copy of the headers, which only makes payments faster. So they get what the files would leave over in an
//! upgrade, when the ledger is there twice. The heap then need not shrink for one: memory that goes back to the system costs a
//! block dearly when it is touched again. `journal/decisions/memory.md` has the figures.

use stepwise_engine::CacheRoom;
use stepwise_state::Need;

/// Of larger files of entries nothing is read ahead, even if all would fit. A sweep streams them past the cache.
const MOST_ENTRY_BYTES: u64 = 6 << 30;

/// This much is left to the heap's growth, and to files that are written or read only once.
pub const SPARE_BYTES: u64 = 512 << 20;

/// A block's tiles must stay from its reads to its edits. That takes this much, or a part of a small machine's memory.
const LEAST_TILE_BYTES: u64 = 256 << 20;
const LEAST_TILE_PART: u64 = 8;

/// A share may be exceeded by this much, so that the heap's ups and downs move nothing in and out.
const TOLERATED_BYTES: u64 = 256 << 20;

/// The stager always keeps this much of its headers cached. A cloud disk reads about as much in a slot.
const LEAST_STAGED_BYTES: u64 = 512 << 20;

/// This part of the room for staged headers goes to branches and corrections.
const STAGED_BRANCH_PART: u64 = 8;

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
    /// Whether any file is staged.
    pub has_staged: bool,
    /// What is left for staged files.
    pub staged: CacheRoom,
}

/// The order in which files get memory. In a fold each payment reads its account's entries, so nothing staged goes before those.
pub fn rank(need: Need, folds: bool) -> (bool, Need) {
    (folds && matches!(need, Need::StagedHeaders | Need::StagedEntries), need)
}

impl Shares {
    /// `available_bytes` counts the page cache as free, but not the tiles that are `held`. The `files` are sorted by
    /// [`rank`], and the latest commit uses `live_bytes` of them.
    pub fn of(
        available_bytes: u64,
        held_bytes: u64,
        files: &[(Need, u64)],
        live_bytes: u64,
        folds: bool,
    ) -> Self {
        let bytes_of = |need| files.iter().filter(|it| it.0 == need).map(|it| it.1).sum::<u64>();
        let room = (available_bytes + held_bytes).saturating_sub(SPARE_BYTES);
        let least = LEAST_TILE_BYTES.min((available_bytes + held_bytes) / LEAST_TILE_PART);
        let bytes_before = |need| {
            files.iter().filter(|it| rank(it.0, folds) < rank(need, folds)).map(|it| it.1).sum::<u64>()
        };
        let first_bytes = bytes_before(Need::Entries);
        let entry_bytes = bytes_of(Need::Entries);
        // Entries that cannot all be cached are left to the kernel, which knows the busy ones.
        let has_entries = entry_bytes <= MOST_ENTRY_BYTES && first_bytes + entry_bytes + least <= room;
        // Both ledgers have some dead bytes.
        let upgrade_bytes = files.iter().map(|it| it.1).sum::<u64>().max(live_bytes / 4 * 9);
        let spare = match has_entries {
            true => room.saturating_sub(upgrade_bytes),
            false if entry_bytes > MOST_ENTRY_BYTES => room.saturating_sub(first_bytes) / 2,
            false => 0,
        };
        let share = spare.max(least);
        let drops_tiles = held_bytes > share + TOLERATED_BYTES.min(share);
        let file_room = room.saturating_sub(least);
        let header_bytes = file_room.saturating_sub(bytes_before(Need::StagedHeaders));
        let staged = CacheRoom {
            header_bytes: (header_bytes - header_bytes / STAGED_BRANCH_PART).max(LEAST_STAGED_BYTES),
            has_entries: !folds || upgrade_bytes <= file_room,
        };
        let is_wanted = |need| match need {
            Need::Entries => has_entries,
            Need::StagedEntries => staged.has_entries,
            _ => true,
        };
        let within = |mut room: u64| {
            let wanted = files.iter().take_while(|(need, _)| is_wanted(*need));
            wanted.take_while(|(_, bytes)| room.checked_sub(*bytes).map(|left| room = left).is_some()).count()
        };
        Self {
            read_files: within(file_room),
            fitting_files: within(file_room + TOLERATED_BYTES),
            tile_bytes: if drops_tiles { share } else { share.max(held_bytes) },
            drops_tiles,
            has_staged: bytes_of(Need::StagedHeaders) + bytes_of(Need::StagedEntries) > 0,
            staged,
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

    /// The shares beside a ledger of 3.2 GB.
    fn shares(available_mb: u64, held_mb: u64, staged_mb: [u64; 2]) -> Shares {
        let files = files([200, 1900, staged_mb[0], 1400, staged_mb[1]]);
        Shares::of(available_mb * MB, held_mb * MB, &files, 3200 * MB, false)
    }

    #[test]
    fn an_upgrade_takes_nothing_from_the_tiles_and_staged_entries_give_way_first() {
        for available_mb in [6800, 9000, 14_000] {
            let [calm, staged] = [[0, 0], [2100, 1400]].map(|staged| shares(available_mb, 200, staged));
            assert!(calm.read_files == 35 && calm.tile_bytes == staged.tile_bytes && !staged.drops_tiles);
            assert_eq!(calm.tile_bytes == LEAST_TILE_BYTES, available_mb == 6800);
        }
        let small = shares(6800, 200, [2100, 1400]);
        assert_eq!((small.read_files, small.fitting_files), (61, 64), "all but some staged entries");
    }

    #[test]
    fn in_a_fold_the_whole_ledger_goes_before_all_that_is_staged() {
        let mut files = files([200, 1900, 2100, 1400, 1400]);
        files.sort_by_key(|(need, _)| rank(*need, true));
        let [small, medium, large] =
            [4400, 5600, 9000].map(|mb| Shares::of(mb * MB, 0, &files, 3200 * MB, true));
        assert_eq!([&small, &medium, &large].map(|it| it.read_files), [35, 47, 70]);
        assert_eq!(small.staged, CacheRoom { header_bytes: LEAST_STAGED_BYTES, has_entries: false });
        assert!((1000 * MB..1200 * MB).contains(&medium.staged.header_bytes) && !medium.staged.has_entries);
        assert!(large.staged.header_bytes > 2100 * MB && large.staged.has_entries);
    }

    #[test]
    fn a_small_shortfall_evicts_no_tile_and_a_large_one_all() {
        let [small, large] = [7600, 7000].map(|available_mb| shares(available_mb, 2400, [0, 0]));
        assert_eq!((small.tile_bytes, small.drops_tiles), (2400 * MB, false));
        assert!(large.tile_bytes < 1700 * MB && large.drops_tiles);
    }

    #[test]
    fn of_a_state_beyond_memory_only_branches_and_headers_are_read() {
        let (large, vast) = (files([200, 1900, 0, 50_000, 0]), files([1000, 11_000, 0, 8000, 0]));
        let shares = Shares::of(7000 * MB, 0, &large, 50_000 * MB, false);
        assert!(shares.read_files == 21 && (2000 * MB..2300 * MB).contains(&shares.tile_bytes));
        let shares = Shares::of(7000 * MB, 0, &vast, 19_000 * MB, false);
        assert_eq!((shares.read_files, shares.tile_bytes), (61, LEAST_TILE_BYTES));
    }
}
