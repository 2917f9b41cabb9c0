//! An archive in a folder. Each call follows the path anew, since a link or a mount on the way may have changed.

use std::{
    fs::{self, File, Permissions},
    io::{self, Read, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::PermissionsExt,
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
        let mut file =
            tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(&self.path)?;
        file.write_all(&bytes)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(self.path.join(name))?;
        File::open(&self.path)?.sync_all()
    }

    fn location(&self) -> &str {
        &self.location
    }
}
