//! Folders and S3-compatible buckets that hold an archive of the history.

use futures::{TryStreamExt, future::BoxFuture, stream::BoxStream};
use object_store::{
    GetOptions, ObjectStore, PutMode, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path as Name,
    prefix::PrefixStore,
};
use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock, mpsc},
    time::Duration,
};
use stepwise_chain::{Error, Objects, Result};
use tokio::runtime::{Builder, Runtime};

/// Ends the location of a bucket whose credentials the cloud's metadata service may give.
const MACHINE_CREDENTIALS: &str = "?credentials=machine";

/// A read or a listing fails after so long with no progress. An upload shows none, and has ten minutes.
const SILENCE: Duration = Duration::from_secs(10);

/// Callers block on any thread, so requests have threads of their own.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(2).thread_name("objects").enable_all().build();
    runtime.expect("threads can be started")
});

struct Store {
    store: Arc<dyn ObjectStore>,
    location: String,
    /// Its path, unless it is a bucket.
    folder: Option<PathBuf>,
}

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
        Some(("s3", rest)) => bucket(rest, environment),
        None if !location.is_empty() => folder(&base.join(location)),
        _ => Err("name a folder, or s3://BUCKET/PREFIX".into()),
    };
    let store = store.map_err(|why| Error::Refused(format!("cannot use the archive {location:?}: {why}")))?;
    let folder = (!location.contains("://")).then(|| base.join(location));
    Ok(Arc::new(Store { store, location: location.to_owned(), folder }))
}

type Opened = std::result::Result<Arc<dyn ObjectStore>, Box<dyn std::error::Error>>;

/// The folder is never made here: if it is missing, its disk may not be mounted.
fn folder(path: &Path) -> Opened {
    if !path.is_dir() {
        return Err(format!("there is no folder {}", path.display()).into());
    }
    Ok(Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)))
}

fn bucket(address: &str, environment: impl Iterator<Item = (String, String)>) -> Opened {
    let plain = address.strip_suffix(MACHINE_CREDENTIALS).unwrap_or(address);
    let (bucket, prefix) = plain.split_once('/').unwrap_or((plain, ""));
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-._".contains(letter);
    if bucket.is_empty() || !bucket.chars().all(is_plain) || prefix.contains('?') {
        return Err(format!("write s3://BUCKET/PREFIX, which only {MACHINE_CREDENTIALS} may follow").into());
    }
    // A caller that can wait tries again by itself, and a client should not be kept waiting.
    let retry = RetryConfig { max_retries: 3, retry_timeout: Duration::from_secs(10), ..Default::default() };
    let mut builder = AmazonS3Builder::new().with_retry(retry).with_config("aws_timeout".parse()?, "10m");
    for (name, value) in environment.filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty()) {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    // Without keys the library would ask the metadata service.
    let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
    if plain == address && keys.iter().any(|key| builder.get_config_value(key).is_none()) {
        return Err(format!(
            "it has no credentials. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or end the location with \
             {MACHINE_CREDENTIALS} to use this machine's cloud role"
        )
        .into());
    }
    Ok(Arc::new(PrefixStore::new(builder.with_bucket_name(bucket).build()?, Name::parse(prefix)?)))
}

impl Store {
    fn run<T: Send + 'static>(
        &self,
        request: impl FnOnce(Arc<dyn ObjectStore>) -> BoxFuture<'static, object_store::Result<T>>,
    ) -> io::Result<T> {
        let (request, (sender, answer)) = (request(self.store.clone()), mpsc::channel());
        RUNTIME.spawn(async move { sender.send(request.await) });
        answer.recv().map_err(io::Error::other)?.map_err(|error| {
            let kind = match error {
                object_store::Error::NotFound { .. } => io::ErrorKind::NotFound,
                object_store::Error::AlreadyExists { .. } => io::ErrorKind::AlreadyExists,
                _ => io::ErrorKind::Other,
            };
            io::Error::new(kind, error)
        })
    }
}

async fn unless_silent<T>(step: impl Future<Output = T>) -> object_store::Result<T> {
    tokio::time::timeout(SILENCE, step).await.map_err(|_| object_store::Error::Generic {
        store: "archive",
        source: format!("no answer for {} s", SILENCE.as_secs()).into(),
    })
}

async fn gather<T>(mut stream: BoxStream<'_, object_store::Result<T>>) -> object_store::Result<Vec<T>> {
    let mut all = Vec::new();
    while let Some(next) = unless_silent(stream.try_next()).await?? {
        all.push(next);
    }
    Ok(all)
}

impl Objects for Store {
    fn list(&self, after: &str) -> io::Result<Vec<String>> {
        // The library takes a missing folder for an empty one, and fails on subfolders such as `lost+found`.
        if let Some(folder) = &self.folder {
            let names =
                fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
            return names.filter(|name| !name.as_ref().is_ok_and(|it| it.as_str() <= after)).collect();
        }
        self.run(|store| {
            // SeaweedFS lists nothing after a name that lies before the prefix.
            let files =
                if after.is_empty() { store.list(None) } else { store.list_with_offset(None, &after.into()) };
            Box::pin(gather(Box::pin(files.map_ok(|file| String::from(file.location)))))
        })
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<(Vec<u8>, u64)> {
        let name = Name::from(name);
        self.run(|store| {
            Box::pin(async move {
                let start = range.start;
                match unless_silent(store.get_opts(&name, GetOptions::new().with_range(Some(range)))).await? {
                    Ok(found) => {
                        let size = found.meta.size;
                        Ok((gather(found.into_stream()).await?.concat(), size))
                    }
                    // A range that starts past the end is an error like any other.
                    Err(error) => {
                        match unless_silent(store.get_opts(&name, GetOptions::new().with_head(true))).await? {
                            Ok(found) if found.meta.size <= start => Ok((Vec::new(), found.meta.size)),
                            _ => Err(error),
                        }
                    }
                }
            })
        })
    }

    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        // The library would make a missing folder, beneath the mount point of its disk.
        self.folder.iter().try_for_each(|folder| fs::metadata(folder).map(drop))?;
        let name = Name::from(name);
        self.run(|store| {
            Box::pin(
                async move { store.put_opts(&name, bytes.into(), PutMode::Create.into()).await.map(drop) },
            )
        })
    }

    fn location(&self) -> &str {
        &self.location
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
