//! `last-votes` in a witness's home: how far each of its validators had voted a moment ago.
//!
//! A disk may be old, so this never becomes a mark. It only exposes a word for a home that is older still.

use crate::Owner;
use parking_lot::Mutex;
use std::{collections::BTreeMap, io, path::Path};
use stepwise_signer::Place;
use stepwise_state::{Disk, OsDisk};
use stepwise_types::encode;

const FILE: &str = "last-votes";

pub struct LastVotes {
    disk: OsDisk,
    /// By each owner's name, and whether the disk lacks any of them.
    places: Mutex<(BTreeMap<String, Place>, bool)>,
}

impl LastVotes {
    /// A damaged file counts as a missing one, since a damaged disk must need no person.
    pub fn read(home: &Path) -> Self {
        let disk = OsDisk::new(home);
        let places = disk.read(FILE).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
        Self { disk, places: Mutex::new((places.unwrap_or_default(), false)) }
    }

    pub fn of(&self, owner: Owner) -> Option<Place> {
        self.places.lock().0.get(&owner.to_string()).copied()
    }

    pub fn note(&self, owner: Owner, place: Place) {
        let (places, is_unstored) = &mut *self.places.lock();
        *is_unstored |= places.insert(owner.to_string(), place) != Some(place);
    }

    /// No vote waits for this.
    pub fn store(&self) -> io::Result<()> {
        let bytes = {
            let (places, is_unstored) = &mut *self.places.lock();
            std::mem::take(is_unstored).then(|| encode(places))
        };
        bytes.map_or(Ok(()), |bytes| self.disk.replace(FILE, &bytes))
    }
}
