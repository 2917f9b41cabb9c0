//! The TLS listener's certificates, and whom a client's certificate names.
//!
//! The files are read again every second, and a connection's certificate is then checked again. So a withdrawal, an
//! expiry or a new authority needs no restart, and reaches requests that are open.

use super::Viewer;
use parking_lot::Mutex;
use rustls::{
    RootCertStore, ServerConfig,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};
use std::{
    collections::HashSet,
    error::Error,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use stepwise_types::{
    Hash,
    api::{Cause, Problem},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::watch,
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use webpki::EndEntityCert;

const CERTIFICATE: &str = "node.crt";
const KEY: &str = "node.key";
const AUTHORITIES: &str = "ca.crt";
const WITHDRAWN: &str = "withdrawn.crt";

/// Starts the URI, among a certificate's alternative names, that names a member or a role.
const NAME_PREFIX: &str = "urn:stepwise:";

/// The length of a full line of an entry.
const PEM_LINE: usize = 64;

const RELOAD: Duration = Duration::from_secs(1);
const HANDSHAKE_TIME: Duration = Duration::from_secs(5);

/// Room for over 10,000 withdrawn certificates.
const MAX_FILE_BYTES: u64 = 16 << 20;

/// The certificates in one folder, kept up to date.
pub struct Tls {
    folder: PathBuf,
    /// A file outside the folder, which exists once the folder has had a list of withdrawn certificates.
    note: PathBuf,
    current: watch::Sender<Arc<Files>>,
}

struct Files {
    keys: Keys,
    /// The public keys of the withdrawn certificates, unless the list cannot be read. A certificate's own bytes would
    /// not do, since anybody can turn an ECDSA signature into another that holds.
    withdrawn: Option<HashSet<Vec<u8>>>,
}

#[derive(Clone)]
struct Keys {
    acceptor: TlsAcceptor,
    verifier: Arc<dyn ClientCertVerifier>,
}

/// The other end of one connection.
pub struct Peer {
    /// The SHA-256 of its certificate.
    pub fingerprint: Hash,
    tls: Arc<Tls>,
    chain: Vec<CertificateDer<'static>>,
    judged: Mutex<Option<(Arc<Files>, Viewer)>>,
}

/// Why a certificate does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bar {
    Invalid,
    Withdrawn,
    UnreadableList,
}

impl Bar {
    pub fn problem(self) -> Problem {
        match self {
            Self::Invalid => {
                Problem::new(Cause::Forbidden, "it has expired, or its authority is no longer trusted")
            }
            Self::Withdrawn => Problem::new(Cause::Forbidden, "it has been withdrawn"),
            // The fault is this node's, so the client should try another.
            Self::UnreadableList => {
                Problem::new(Cause::Certificates, "the node cannot read which certificates are withdrawn")
            }
        }
    }
}

impl Tls {
    /// Reads the folder. A list that cannot be read bars all certificates, as it does later, and stops no vote.
    /// So does one that has vanished, as the file `note` shows.
    pub fn open(folder: PathBuf, note: PathBuf) -> io::Result<Arc<Self>> {
        let is_first = matches!(note.try_exists(), Ok(false));
        let withdrawn = withdrawn_or(&folder, &note, is_first.then(HashSet::new).as_ref()).ok();
        let files = Files { keys: read_keys(&folder)?, withdrawn };
        Ok(Arc::new(Self { folder, note, current: watch::Sender::new(files.into()) }))
    }

    /// Fails unless a listener could use the keys in this folder.
    pub fn check(folder: &Path) -> io::Result<()> {
        read_keys(folder).map(drop)
    }

    /// Follows the folder for ever. Keys that are half replaced leave the old ones in use, but while the withdrawn
    /// certificates are unknown, none counts.
    pub(crate) async fn follow(self: Arc<Self>) {
        let mut reported = None;
        loop {
            tokio::time::sleep(RELOAD).await;
            let tls = self.clone();
            let trouble = tokio::task::spawn_blocking(move || tls.reload()).await.ok().flatten();
            if let Some(error) = trouble.as_ref().filter(|_| trouble != reported) {
                tracing::error!(%error, "cannot read the TLS files");
            }
            reported = trouble;
        }
    }

    fn reload(&self) -> Option<String> {
        let (keys, last) = (read_keys(&self.folder), self.current.borrow().clone());
        let withdrawn = withdrawn_or(&self.folder, &self.note, last.withdrawn.as_ref());
        let trouble = withdrawn.as_ref().err().or(keys.as_ref().err()).map(io::Error::to_string);
        let keys = keys.unwrap_or_else(|_| last.keys.clone());
        self.current.send_replace(Files { keys, withdrawn: withdrawn.ok() }.into());
        trouble
    }

    /// Completes a handshake with a client whose certificate an authority has signed.
    pub(crate) async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        self: Arc<Self>,
        stream: S,
    ) -> Option<(TlsStream<S>, Peer)> {
        let acceptor = self.current.borrow().keys.acceptor.clone();
        let stream = tokio::time::timeout(HANDSHAKE_TIME, acceptor.accept(stream)).await.ok()?.ok()?;
        let chain = stream.get_ref().1.peer_certificates()?.to_vec();
        Some((
            stream,
            Peer { fingerprint: Hash::of(chain.first()?), tls: self, chain, judged: Mutex::default() },
        ))
    }
}

impl Peer {
    /// Waits until its certificate no longer counts, and gives the reason.
    pub async fn barred(&self) -> Bar {
        let mut reloads = self.tls.current.subscribe();
        loop {
            if let Viewer::Barred(reason) = self.viewer() {
                return reason;
            }
            reloads.changed().await.expect("this peer keeps the sender");
        }
    }

    pub fn viewer(&self) -> Viewer {
        let (files, mut judged) = (self.tls.current.borrow().clone(), self.judged.lock());
        judged.take_if(|(by, _)| !Arc::ptr_eq(by, &files));
        judged
            .get_or_insert_with(|| (files.clone(), files.judge(&self.chain).unwrap_or_else(Viewer::Barred)))
            .1
    }
}

impl Files {
    fn judge(&self, chain: &[CertificateDer<'_>]) -> Result<Viewer, Bar> {
        let withdrawn = self.withdrawn.as_ref().ok_or(Bar::UnreadableList)?;
        let (own, issuers) = chain.split_first().ok_or(Bar::Invalid)?;
        self.keys.verifier.verify_client_cert(own, issuers, UnixTime::now()).map_err(|_| Bar::Invalid)?;
        if chain.iter().any(|it| public_key(it).is_ok_and(|key| withdrawn.contains(&key))) {
            return Err(Bar::Withdrawn);
        }
        let own = EndEntityCert::try_from(own).map_err(|_| Bar::Invalid)?;
        Ok(named(own.valid_uri_names()).unwrap_or(Viewer::Unnamed))
    }
}

fn named<'a>(uris: impl Iterator<Item = &'a str>) -> Option<Viewer> {
    match Vec::from_iter(uris.filter_map(|uri| uri.strip_prefix(NAME_PREFIX)))[..] {
        ["role:operator"] => Some(Viewer::Operator),
        ["role:monitor"] => Some(Viewer::Monitor),
        [name] => name.strip_prefix("member:")?.parse().ok().map(Viewer::Member),
        _ => None,
    }
}

fn read_keys(folder: &Path) -> io::Result<Keys> {
    let provider = Arc::new(aws_lc_rs::default_provider());
    let verifier = read(&folder.join(AUTHORITIES), |text| {
        let mut roots = RootCertStore::empty();
        certificates(text)?.into_iter().try_for_each(|authority| roots.add(authority))?;
        Ok(WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build()?)
    })?;
    let key = read(&folder.join(KEY), |text| Ok(PrivateKeyDer::from_pem_slice(text.as_bytes())?))?;
    let server = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let server = server.map_err(io::Error::other)?.with_client_cert_verifier(verifier.clone());
    let server =
        read(&folder.join(CERTIFICATE), |text| Ok(server.with_single_cert(certificates(text)?, key)?))?;
    Ok(Keys { acceptor: Arc::new(server).into(), verifier })
}

/// The list, or else the `known` one. A list may vanish in a renewal of the folder, which readmits nobody.
fn withdrawn_or(
    folder: &Path,
    note: &Path,
    known: Option<&HashSet<Vec<u8>>>,
) -> io::Result<HashSet<Vec<u8>>> {
    let list = read_withdrawn(folder);
    if !matches!(list, Ok(None)) && !note.exists() {
        // A full disk bars nobody, and the next reading tries again.
        let _ = fs::File::create(note).and_then(|file| file.sync_all());
    }
    let gone = || io::Error::other(format!("{WITHDRAWN} is gone: write it again, even if it is empty"));
    list?.or_else(|| known.cloned()).ok_or_else(gone)
}

/// The list, unless the folder has none. A link to nothing is a list that cannot be read.
fn read_withdrawn(folder: &Path) -> io::Result<Option<HashSet<Vec<u8>>>> {
    let path = folder.join(WITHDRAWN);
    if !path.try_exists()? && !path.is_symlink() {
        return Ok(None);
    }
    read(&path, |text| {
        // A PEM reader skips what it does not know, and so would pass over a key, a CRL or a damaged entry.
        let listed = certificates(text)?;
        let is_blank = text.lines().map(str::trim).all(|line| line.is_empty() || line.starts_with('#'));
        if whole_entries(text) != Some(listed.len()) || listed.is_empty() != is_blank {
            return Err("it may hold only certificates in PEM form".into());
        }
        Ok(Some(listed.iter().map(public_key).collect::<Result<_, _>>()?))
    })
}

/// How many certificates a text holds, unless something between them may be the remains of one. The descriptions that
/// OpenSSL writes there are not.
fn whole_entries(text: &str) -> Option<usize> {
    let (mut count, mut is_inside) = (0, false);
    for line in text.lines().map(str::trim) {
        let is_encoded = line.chars().all(|it| it.is_ascii_alphanumeric() || "+/=".contains(it));
        match (is_inside, line) {
            (false, "-----BEGIN CERTIFICATE-----") => is_inside = true,
            (true, "-----END CERTIFICATE-----") => (count, is_inside) = (count + 1, false),
            (true, _) if is_encoded => {}
            (false, _) if line.starts_with('#') && !line.contains("CERTIFICATE-") && !line.contains('\0') => {
            }
            (false, _)
                if !(is_encoded && line.len() >= PEM_LINE
                    || line.contains("----")
                    || line.contains('\0')) => {}
            _ => return None,
        }
    }
    (!is_inside).then_some(count)
}

fn public_key(certificate: &CertificateDer<'_>) -> Result<Vec<u8>, webpki::Error> {
    Ok(EndEntityCert::try_from(certificate)?.subject_public_key_info().to_vec())
}

fn certificates(text: &str) -> Result<Vec<CertificateDer<'static>>, Box<dyn Error>> {
    Ok(CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?)
}

fn read<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T, Box<dyn Error>>) -> io::Result<T> {
    let text = fs::File::open(path).and_then(|file| io::read_to_string(io::Read::take(file, MAX_FILE_BYTES)));
    let parsed = text.map_err(Box::from).and_then(|text| match (text.len() as u64) < MAX_FILE_BYTES {
        true => parse(&text),
        false => Err(format!("it must be smaller than {} MiB", MAX_FILE_BYTES >> 20).into()),
    });
    parsed.map_err(|error| io::Error::other(format!("{}: {error}", path.display())))
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::PublicKey;

    #[test]
    fn an_endless_file_is_refused_and_not_cut_short() {
        let error = read("/dev/zero".as_ref(), |_| Ok(())).unwrap_err();
        assert_eq!(error.to_string(), "/dev/zero: it must be smaller than 16 MiB");
    }

    #[test]
    fn a_certificate_with_no_name_or_two_names_nobody() {
        let (key, operator) = (PublicKey([7; 32]), "urn:stepwise:role:operator");
        let member = &*format!("urn:stepwise:member:{key}");
        assert_eq!(named(["spiffe://bank", member].into_iter()), Some(Viewer::Member(key)));
        for uris in [&[][..], &[member, operator], &["urn:stepwise:role:root"], &["urn:stepwise:member:07"]] {
            assert_eq!(named(uris.iter().copied()), None);
        }
    }
}
