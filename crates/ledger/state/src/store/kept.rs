//! One earlier commit that stays readable through restarts.
//!
//! A copy of its manifest keeps the store from removing the segments that it names. No later commit depends on that file,
//! so it is dropped if anything is wrong with it.

use super::{
    Store, cache::Cache, checkpoint::latest_manifest, copy::remove, manifest::Manifest, open_segments,
    segment, stored_tops,
};
use crate::{Disk, Result, Tree};

const NAME: &str = "manifest.kept";

impl Store {
    /// Keeps the latest commit until [`Self::release`], in place of any that was kept before. A power cut before the next
    /// checkpoint may damage it.
    pub fn keep(&self) -> Result<()> {
        self.write(|_| {
            let manifest = self.shared.latest.read().manifest.clone();
            self.shared.unsynced.lock().keep(&manifest);
            manifest.save_as(&*self.shared.disk, NAME)
        })
    }

    /// The kept commit's tree, which is only for reading, and its note.
    pub fn kept(&self) -> Option<(Tree, Vec<u8>)> {
        let manifest = Manifest::load_from(&*self.shared.disk, NAME).ok()?;
        let files = open_segments(&*self.shared.disk, &manifest, false).ok()?.files(&Cache::off());
        let tops = stored_tops(manifest.tops, &files);
        Some((Tree { tops, origin: Default::default(), ..self.empty() }, manifest.note))
    }

    /// Frees what only the kept commit uses.
    pub fn release(&self) -> Result<()> {
        let Some(removable) = self.shared.unsynced.lock().release() else { return Ok(()) };
        self.remove_segments(removable)?;
        Ok(remove(&*self.shared.disk, NAME)?)
    }

    /// The same for a store that is not open. It writes nothing, so it works on a full disk.
    pub fn release_on(disk: &dyn Disk) -> Result<()> {
        let Ok(kept) = Manifest::load_from(disk, NAME) else { return Ok(()) };
        let _lock = disk.lock()?;
        // Without a manifest, nothing shows which segments are free. Such a store is emptied before it is used again.
        if let (Ok(durable), Ok(latest)) = (Manifest::load(disk), latest_manifest(disk, false)) {
            for number in kept.segments.keys() {
                if !durable.segments.contains_key(number) && !latest.segments.contains_key(number) {
                    remove(disk, &segment::file_name(*number))?;
                }
            }
        }
        Ok(disk.remove(NAME)?)
    }
}

/// The kept commit of a store that opens at `latest`.
pub fn recover(disk: &dyn Disk, latest: &Manifest) -> Result<Option<Manifest>> {
    // A power cut may have taken the store back behind it, and the numbers of its segments would then be used again.
    let kept = Manifest::load_from(disk, NAME).ok().filter(|kept| kept.next_segment <= latest.next_segment);
    if kept.is_none() && disk.open_read_only(NAME).is_ok() {
        disk.remove(NAME)?;
        disk.sync()?;
    }
    Ok(kept)
}
