//! Finding room on a disk that runs short: in staged work for a commit, and in dead bytes for a writer that replaces much of a store.

use super::{Store, pins::Pinned, segment::file_name, space::Cleaning};
use crate::Result;

/// What the cleaner copies for each commit.
const MOVED_BYTES: u64 = 32 << 20;

/// The cleaner's copies take up to three quarters of what is free. The rest must let a node start again, which takes 64 MiB.
pub(super) const LEAST_FREE_BYTES: u64 = 384 << 20;

/// A commit takes from staged work until it can leave this much, for the other files on its disk.
const LEFT_BYTES: u64 = 16 << 20;

impl Store {
    /// Gives up staged work, as far as a commit of so many bytes needs its room.
    pub(super) fn take_room(&self, bytes: u64, pinned: &Pinned) -> Result<()> {
        let lacking = || Ok::<_, crate::Fault>((bytes + LEFT_BYTES).saturating_sub(self.free_bytes()?));
        if pinned.is_empty() || lacking()? == 0 {
            return Ok(());
        }
        self.shared.disk.await_removals();
        pinned.revoke(lacking()?)
    }

    /// Frees the files that only earlier commits use, and the staged ones that nothing holds. Gives the space that is then left.
    pub fn reclaim(&self) -> Result<u64> {
        self.shared.spooled.empty_abandoned()?;
        if self.reclaimable_bytes() > 0 {
            self.checkpoint()?;
            let removable = self.shared.unsynced.lock().owners.take_removable();
            self.remove_segments(removable)?;
        }
        self.shared.disk.await_removals();
        self.free_bytes()
    }

    /// The space left on the device.
    pub fn free_bytes(&self) -> Result<u64> {
        Ok(self.shared.disk.free_bytes()?)
    }

    /// Whether its disk makes a small file durable, as a commit needs it to.
    pub fn takes_writes(&self) -> bool {
        const PROBE: &str = "write.probe";
        let disk = &self.shared.disk;
        disk.replace(PROBE, &[0]).and_then(|()| disk.remove(PROBE)).is_ok()
    }

    /// Whether so little is free that the cleaner must work now, while it still has room for its copies.
    pub fn is_short_of_room(&self) -> Result<bool> {
        Ok(self.free_bytes()? < LEAST_FREE_BYTES.max(self.live_bytes() / 16))
    }

    /// Cleans the emptiest segments of the latest commit, until room is no longer short or little is left to gain.
    /// Older trees must be dropped first, since they keep their files.
    pub(crate) fn make_room(&self) -> Result<()> {
        if self.is_short_of_room()? {
            self.forget_saved()?;
        }
        while self.is_short_of_room()? {
            let before = self.free_bytes()?;
            let leaving = self.emptiest(before / 4 * 3, |number| !self.is_linked(number));
            self.empty_segments(&leaving)?;
            if self.free_bytes()? <= before {
                break;
            }
        }
        Ok(())
    }

    /// The same, until its files are at most a fifth larger than what is live in them.
    pub fn compact(&self) -> Result<()> {
        while self.disk_bytes() > self.live_bytes() / 5 * 6 {
            let before = self.disk_bytes();
            self.empty_segments(&self.emptiest(self.free_bytes()? / 4 * 3, |_| true))?;
            if self.disk_bytes() >= before {
                break;
            }
        }
        Ok(())
    }

    /// Whether another folder has the segment too, so that emptying it would only take room.
    fn is_linked(&self, number: u32) -> bool {
        self.shared.disk.open_read_only(&file_name(number)).is_ok_and(|file| file.is_shared())
    }

    fn empty_segments(&self, leaving: &[u32]) -> Result<()> {
        self.write(|segments| {
            segments.heads.retain(|_, number| !leaving.contains(number));
            Ok(())
        })?;
        while leaving.iter().any(|it| self.shared.latest.read().manifest.segments.contains_key(it)) {
            let ((tree, note), segments) = (self.latest(), leaving.to_vec());
            let all = Cleaning { segments, share_per_million: 1_000_000, moved_bytes: MOVED_BYTES };
            *tree.origin.write() = [all, Cleaning::default()];
            self.commit(&tree.tidy()?, &note)?;
        }
        Ok(())
    }

    /// The emptiest segments whose live records fit in `room`, sorted. Emptying any takes a walk through the whole
    /// trie, so there are none unless that frees a part of the store.
    fn emptiest(&self, mut room: u64, may_leave: impl Fn(u32) -> bool) -> Vec<u32> {
        let mut segments = Vec::from_iter(self.shared.latest.read().manifest.segments.clone());
        segments.retain(|(number, usage)| usage.size - usage.live > usage.size / 16 && may_leave(*number));
        segments.sort_by_key(|(_, usage)| (u64::from(usage.live) << 20) / u64::from(usage.size));
        segments.retain(|(_, usage)| room.checked_sub(usage.live.into()).map(|left| room = left).is_some());
        segments.sort_by_key(|(number, _)| *number);
        let gain: u64 = segments.iter().map(|(_, usage)| u64::from(usage.size - usage.live)).sum();
        let is_worthwhile = gain > self.live_bytes() / 512;
        segments.into_iter().map(|(number, _)| number).filter(|_| is_worthwhile).collect()
    }
}
