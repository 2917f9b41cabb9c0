//! An archive in an S3-compatible bucket.

use crate::credentials::CredentialsFile;
use futures::{TryStreamExt, future::BoxFuture, stream::BoxStream};
use object_store::{
    Certificate, ClientOptions, GetOptions, ObjectStore, PutMode, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path as Name,
};
use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{Arc, LazyLock, mpsc},
    time::Duration,
};
use stepwise_chain::{NAME_STARTS, Objects};
use stepwise_files::{MAX_FILE_BYTES, read_text};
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

struct Bucket {
    store: AmazonS3,
    prefix: Name,
    location: String,
}

/// Opens the bucket at `address`, which is what follows `s3://`.
pub fn open(address: &str, environment: impl Iterator<Item = (String, String)>) -> crate::Opened {
    let plain = address.strip_suffix(MACHINE_CREDENTIALS).unwrap_or(address);
    let (bucket, prefix) = plain.split_once('/').unwrap_or((plain, ""));
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-._".contains(letter);
    if bucket.is_empty() || !bucket.chars().all(is_plain) || prefix.contains('?') {
        return Err(format!("write s3://BUCKET/PREFIX, which only {MACHINE_CREDENTIALS} may follow").into());
    }
    // A caller that can wait tries again by itself, and a client should not be kept waiting.
    let retry = RetryConfig { max_retries: 3, retry_timeout: Duration::from_secs(10), ..Default::default() };
    let variables = BTreeMap::from_iter(
        environment.filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty()),
    );
    let mut options = ClientOptions::new().with_timeout(Duration::from_secs(600));
    if let Some(path) = variables.get("AWS_CA_BUNDLE") {
        let authorities = Certificate::from_pem_bundle(read_text(path.as_ref(), MAX_FILE_BYTES)?.as_bytes())?;
        options = authorities.into_iter().fold(options, ClientOptions::with_root_certificate);
    }
    // A write-once bucket takes no upload without a checksum.
    let mut builder = AmazonS3Builder::new()
        .with_retry(retry)
        .with_client_options(options)
        .with_checksum_algorithm(Checksum::SHA256);
    for (name, value) in &variables {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
    match variables.get("AWS_SHARED_CREDENTIALS_FILE") {
        _ if keys.iter().all(|key| builder.get_config_value(key).is_some()) => {}
        // Only this lets the library ask the metadata service.
        _ if plain != address => {}
        Some(path) => {
            let profile = variables.get("AWS_PROFILE").map_or("default", String::as_str).to_owned();
            builder = builder.with_credentials(Arc::new(CredentialsFile { path: path.into(), profile }));
        }
        None => {
            return Err(format!(
                "it has no credentials. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE, \
                 or end the location with {MACHINE_CREDENTIALS} to use this machine's cloud role"
            )
            .into());
        }
    }
    let store = builder.with_bucket_name(bucket).build()?;
    Ok(Arc::new(Bucket { store, prefix: Name::parse(prefix)?, location: format!("s3://{address}") }))
}

impl Bucket {
    fn name(&self, name: &str) -> Name {
        self.prefix.clone().join(name)
    }

    fn run<T: Send + 'static>(
        &self,
        request: impl FnOnce(AmazonS3) -> BoxFuture<'static, object_store::Result<T>>,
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

impl Objects for Bucket {
    fn list(&self, after: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        // The library fails a whole listing at one key that is no path, so it gets to see no other program's keys.
        for start in NAME_STARTS.into_iter().filter(|start| after < *start || after.starts_with(start)) {
            let prefix = String::from(self.name(start));
            // SeaweedFS lists nothing after a name that lies before the prefix.
            let offset = after.starts_with(start).then(|| self.name(after).into());
            let mut options =
                PaginatedListOptions { offset, delimiter: Some("/".into()), ..Default::default() };
            loop {
                let (prefix, asked) = (prefix.clone(), options.clone());
                let page = self.run(|store| {
                    Box::pin(async move { unless_silent(store.list_paginated(Some(&prefix), asked)).await? })
                })?;
                names.extend(
                    page.result.objects.iter().filter_map(|it| it.location.filename().map(String::from)),
                );
                options.page_token = page.page_token;
                if options.page_token.is_none() {
                    break;
                }
            }
        }
        Ok(names)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<(Vec<u8>, u64)> {
        let name = self.name(name);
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
        let name = self.name(name);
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
