//! Reading records.

use std::{io, sync::Arc};

use bytes::Bytes;

use super::{cache::Cache, record::Location, segment::file_name};
use crate::{DiskFile, Fault, Result};

/// The open segment files of one commit.
///
/// Whoever holds this can read every record of that commit. A later commit may remove a file's
/// name, but its bytes stay until the last handle closes.
pub struct Files {
    /// Sorted by number.
    pub segments: Vec<(u32, Arc<dyn DiskFile>)>,
    /// Shared by all commits of a store, which never uses a location twice.
    pub cache: Arc<Cache>,
}

impl Files {
    /// Reads bytes from disk, unchecked.
    pub fn read(&self, location: Location) -> Result<Bytes> {
        let Ok(index) = self.segments.binary_search_by_key(&location.segment, |(number, _)| *number) else {
            return Err(damaged(location, "is in no file of this commit"));
        };
        let mut bytes = vec![0; location.size as usize];
        match self.segments[index].1.read_at(location.offset.into(), &mut bytes) {
            Ok(()) => Ok(bytes.into()),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(damaged(location, "is cut short"))
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// The fault for a bad record.
pub fn damaged(location: Location, problem: &str) -> Fault {
    Fault::Damaged(format!(
        "the record at byte {} of {} {problem}",
        location.offset,
        file_name(location.segment)
    ))
}
