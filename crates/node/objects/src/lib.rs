//! Folders and S3-compatible buckets that hold an archive of the history.

mod bucket;
mod credentials;
mod folder;

use std::{path::Path, sync::Arc};
use stepwise_chain::{Error, Objects, Result};

/// Opens `s3://BUCKET/PREFIX`, or a folder whose path may be relative to `base`. It sends no request.
pub fn open(location: &str, base: &Path) -> Result<Arc<dyn Objects>> {
    let text = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
        name.into_string().ok().zip(value.into_string().ok())
    };
    open_with(location, base, std::env::vars_os().filter_map(text))
}

fn open_with(
    location: &str,
    base: &Path,
    environment: impl Iterator<Item = (String, String)>,
) -> Result<Arc<dyn Objects>> {
    let store = match location.split_once("://") {
        Some((_, rest)) if rest.contains('@') => {
            return Err(Error::Refused("an archive's location must hold no credentials".into()));
        }
        Some(("s3", rest)) => bucket::open(rest, environment),
        None if !location.is_empty() => folder::open(base.join(location), location),
        _ => Err("name a folder, or s3://BUCKET/PREFIX".into()),
    };
    store.map_err(|why| Error::Refused(format!("cannot use the archive {location:?}: {why}")))
}

type Opened = std::result::Result<Arc<dyn Objects>, Box<dyn std::error::Error>>;

#[cfg(test)]
mod tests {
    use super::*;
    use std::{fs, io, os::unix::fs::symlink};

    /// Opening sends nothing, so none of these reaches a network.
    fn refusal(location: &str, variables: &[&str]) -> Option<String> {
        let environment = variables.iter().map(|name| (name.to_string(), "test".to_owned()));
        open_with(location, Path::new("/nowhere"), environment).err().map(|error| error.to_string())
    }

    #[test]
    fn a_bucket_needs_both_keys() {
        let keys = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
        for given in [&keys[..0], &keys[..1], &keys[1..]] {
            assert!(refusal("s3://bucket/a", given).unwrap().contains("it has no credentials"));
        }
        assert_eq!(refusal("s3://bucket/a", &keys), None);
    }

    #[test]
    fn a_bad_location_is_refused_without_its_secret() {
        for location in ["", "missing", "gs://bucket", "s3://", "s3://a b", "s3://b/a?x", "s3://me:secret@b"]
        {
            assert!(!refusal(location, &[]).unwrap().contains("secret"));
        }
    }

    #[test]
    fn a_folder_that_has_gone_is_neither_empty_nor_made_again() {
        let dir = tempfile::tempdir().unwrap();
        let objects = open_with(".", dir.path(), std::iter::empty()).unwrap();
        fs::remove_dir(&dir).unwrap();
        assert!(objects.list("").is_err() && objects.create("a", Vec::new()).is_err());
        assert!(!dir.path().exists());
    }

    #[test]
    fn a_link_that_is_changed_leads_every_call_to_the_new_folder() {
        let dir = tempfile::tempdir().unwrap();
        let [old, new, link] = ["old", "new", "link"].map(|name| dir.path().join(name));
        fs::create_dir(&old).and(fs::create_dir(&new)).and(symlink(&old, &link)).unwrap();
        let objects = open_with("link", dir.path(), std::iter::empty()).unwrap();
        objects.create("a", b"old".to_vec()).unwrap();
        fs::remove_file(&link).and(symlink(&new, &link)).unwrap();
        assert_eq!(objects.read("a", 0..9).unwrap_err().kind(), io::ErrorKind::NotFound);
        objects.create("b", b"new".to_vec()).unwrap();
        assert_eq!((objects.list("").unwrap(), old.join("b").exists()), (vec!["b".into()], false));
    }

    #[test]
    fn those_who_may_write_to_a_folder_may_read_its_files() {
        use std::os::unix::fs::PermissionsExt;
        for (folder, file) in [(0o755, 0o600), (0o770, 0o640), (0o777, 0o644)] {
            let dir = tempfile::tempdir().unwrap();
            fs::set_permissions(&dir, fs::Permissions::from_mode(folder)).unwrap();
            open_with(".", dir.path(), std::iter::empty()).unwrap().create("a", Vec::new()).unwrap();
            assert_eq!(fs::metadata(dir.path().join("a")).unwrap().permissions().mode() & 0o777, file);
        }
    }

    #[test]
    fn a_listing_enters_no_subfolder() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("lost+found")).unwrap();
        fs::write(dir.path().join("lost+found/inner"), "").unwrap();
        let objects = open_with(".", dir.path(), std::iter::empty()).unwrap();
        assert_eq!(objects.list("").unwrap(), ["lost+found"]);
    }

    #[test]
    fn a_folder_keeps_each_file_as_it_was_first_written() {
        let dir = tempfile::tempdir().unwrap();
        let objects = open_with(".", dir.path(), std::iter::empty()).unwrap();
        ["a", "b"].iter().for_each(|name| objects.create(name, b"first".to_vec()).unwrap());
        assert_eq!(objects.create("a", Vec::new()).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(objects.read("a", 1..9).unwrap(), (b"irst".to_vec(), 5));
        assert_eq!(objects.read("a", 7..9).unwrap(), (Vec::new(), 5));
        assert_eq!(objects.read("c", 0..9).unwrap_err().kind(), io::ErrorKind::NotFound);
        assert_eq!((objects.list("").unwrap().len(), objects.list("a").unwrap()), (2, vec!["b".into()]));
    }
}
