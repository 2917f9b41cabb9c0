//! An archive in a folder. Each call follows the path anew, since a link or a mount on the way may have changed.

use std::{
    fs::{self, File, Metadata, Permissions},
    io::{self, Read, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::PathBuf,
    sync::Arc,
};
use stepwise_chain::Objects;

struct Folder {
    path: PathBuf,
    location: String,
}

/// The folder is never made here: if it is missing, its disk may not be mounted.
pub fn open(path: PathBuf, location: &str) -> crate::Opened {
    if !path.is_dir() {
        return Err(format!("there is no folder {}", path.display()).into());
    }
    Ok(Arc::new(Folder { path, location: location.to_owned() }))
}

/// Lets those read a file who may write to its folder, since the archive's other writers must check it.
fn share(file: &File, folder: &Metadata) -> io::Result<()> {
    let readers = match folder.mode() & 0o022 {
        0 => 0,
        // A user who is not of the folder's group cannot share with it.
        0o020 => fchown(file, None, Some(folder.gid())).map_or(0, |()| 0o040),
        _ => 0o044,
    };
    let mode = file.metadata()?.mode();
    if mode & readers == readers {
        Ok(())
    } else {
        file.set_permissions(Permissions::from_mode(mode | readers))
    }
}

impl Objects for Folder {
    fn list(&self, after: &str) -> io::Result<Vec<String>> {
        let names =
            fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        names.filter(|name| !name.as_ref().is_ok_and(|it| it.as_str() <= after)).collect()
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<(Vec<u8>, u64)> {
        let (mut file, mut bytes) = (File::open(self.path.join(name))?, Vec::new());
        let size = file.metadata()?.len();
        file.seek(SeekFrom::Start(range.start))?;
        file.take(range.end - range.start).read_to_end(&mut bytes)?;
        Ok((bytes, size))
    }

    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        // If the path changes meanwhile, the rename finds no file to move.
        let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
        share(file.as_file(), &fs::metadata(&self.path)?)?;
        file.write_all(&bytes)?;
        file.as_file().sync_all()?;
        let path = self.path.join(name);
        if let Err(refused) = file.persist_noclobber(&path) {
            if path.try_exists()? {
                return Err(io::ErrorKind::AlreadyExists.into());
            }
            // exFAT and many shares have no hard links. Two writers that meet here have the same sealed blocks.
            refused.file.persist(&path)?;
        }
        File::open(&self.path)?.sync_all()
    }

    fn location(&self) -> &str {
        &self.location
    }
}
