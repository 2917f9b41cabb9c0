//! What a folder holds, apart from what its filesystem put there.

use std::{
    fs::{self, DirEntry},
    io::{self, ErrorKind},
    path::Path,
};

/// What a new ext4 disk, ZFS, Btrfs and NFS servers show in a folder that nobody has written to.
const OF_THE_FILESYSTEM: [&str; 4] = ["lost+found", ".zfs", ".snapshot", ".snapshots"];

/// A folder's entries. A missing folder has none.
pub fn contents(folder: &Path) -> io::Result<Vec<DirEntry>> {
    let mut entries: Vec<_> = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<Result<_, _>>()?,
    };
    entries.retain(|entry| OF_THE_FILESYSTEM.iter().all(|name| entry.file_name() != *name));
    Ok(entries)
}

/// Fails, and names an entry, unless a folder is missing or has nothing but the `allowed` names.
pub fn require_empty(folder: &Path, allowed: &[&str]) -> io::Result<()> {
    let names = contents(folder)?.into_iter().map(|entry| entry.file_name());
    match names.filter(|name| allowed.iter().all(|it| name != it)).min() {
        Some(name) => Err(io::Error::new(
            ErrorKind::DirectoryNotEmpty,
            format!("the folder is not empty: it holds {name:?}. Name a new or empty folder"),
        )),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_disk_is_empty_and_any_other_entry_is_named() {
        let disk = tempfile::tempdir().unwrap();
        fs::create_dir(disk.path().join("lost+found")).unwrap();
        require_empty(disk.path(), &[]).and(require_empty(&disk.path().join("missing"), &[])).unwrap();
        fs::write(disk.path().join(".hidden"), "").unwrap();
        assert!(require_empty(disk.path(), &[]).unwrap_err().to_string().contains(".hidden"));
        require_empty(disk.path(), &[".hidden"]).unwrap();
    }
}
