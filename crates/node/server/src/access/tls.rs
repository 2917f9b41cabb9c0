//! The TLS listener's certificates, and whom a client's certificate names.
//!
//! The files are read again every second, and a connection's certificate is then checked again. So a withdrawal, an
//! expiry or a new authority needs no restart, and reaches requests that are open.

use super::{
    Viewer,
    expiry::{Term, Trouble},
    pem::{certificates, public_key, read, withdrawn_keys},
};
use parking_lot::Mutex;
use rustls::{
    RootCertStore, ServerConfig,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};
use std::{
    collections::HashSet,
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

const HANDSHAKE_TIME: Duration = Duration::from_secs(5);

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
    /// When the authority and the node's own certificate are valid.
    terms: [Option<Term>; 2],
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

    /// Reads the folder again, and says what is wrong with it. Keys that are half replaced leave the old ones in use,
    /// but while the withdrawn certificates are unknown, none counts.
    pub(super) fn reload(&self) -> Vec<Trouble> {
        let (keys, last) = (read_keys(&self.folder), self.current.borrow().clone());
        let withdrawn = withdrawn_or(&self.folder, &self.note, last.withdrawn.as_ref());
        let unread = keys
            .as_ref()
            .err()
            .map(|error| Trouble::Coming(format!("{error}. The old keys stay in use until the node stops")));
        let unlisted = withdrawn
            .as_ref()
            .err()
            .map(|error| Trouble::Present(format!("{error}. So every certificate is refused")));
        let keys = keys.unwrap_or_else(|_| last.keys.clone());
        let terms = keys.terms.into_iter().zip([AUTHORITIES, CERTIFICATE]);
        let dates = terms.filter_map(|(term, name)| term?.trouble(&self.folder.join(name), UnixTime::now()));
        self.current.send_replace(Files { keys, withdrawn: withdrawn.ok() }.into());
        dates.chain(unlisted).chain(unread).collect()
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
        // A client's file often ends with its issuer's certificate, which so comes into the list too.
        if public_key(own).is_ok_and(|key| withdrawn.contains(&key)) {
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
    let (verifier, trusted) = read(&folder.join(AUTHORITIES), |text| {
        let mut roots = RootCertStore::empty();
        let authorities = certificates(text)?;
        let term = Term::of_any(&authorities);
        authorities.into_iter().try_for_each(|authority| roots.add(authority))?;
        Ok((WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build()?, term))
    })?;
    let key = read(&folder.join(KEY), |text| Ok(PrivateKeyDer::from_pem_slice(text.as_bytes())?))?;
    let server = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let server = server.map_err(io::Error::other)?.with_client_cert_verifier(verifier.clone());
    let (own, server) = read(&folder.join(CERTIFICATE), |text| {
        let chain = certificates(text)?;
        Ok((Term::of_all(&chain), server.with_single_cert(chain, key)?))
    })?;
    Ok(Keys { acceptor: Arc::new(server).into(), verifier, terms: [trusted, own] })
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
    read(&path, withdrawn_keys).map(Some)
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::PublicKey;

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
