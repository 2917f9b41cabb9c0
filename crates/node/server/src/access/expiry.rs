//! Watches the certificates that a node shows or trusts, as a server and as a client.

use super::{Tls, pem};
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, UnixTime};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};
use webpki::{EndEntityCert, KeyUsage};

const RELOAD: Duration = Duration::from_secs(1);

/// How long before its end a certificate gets a warning. A short-lived one gets it in the last quarter of its life.
const WARNING_SECONDS: u64 = 30 * 24 * 3600;

/// What is wrong with a certificate or its files, in words.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// Connections fail.
    Present(String),
    /// They will, unless somebody acts.
    Coming(String),
}

/// The first and last second in which a certificate is valid.
#[derive(Clone, Copy)]
pub struct Term(u64, u64);

impl Term {
    /// The library gives a certificate's dates only when it refuses a time outside them.
    fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let parsed = EndEntityCert::try_from(certificate).ok()?;
        let bound = |seconds| {
            let time = UnixTime::since_unix_epoch(Duration::from_secs(seconds));
            match parsed.verify_for_usage(&[], &[], &[], time, KeyUsage::server_auth(), None, None) {
                Err(webpki::Error::CertNotValidYet { not_before, .. }) => not_before.as_secs(),
                Err(webpki::Error::CertExpired { not_after, .. }) => not_after.as_secs(),
                _ => seconds,
            }
        };
        Some(Self(bound(0), bound(u64::MAX)))
    }

    /// The term of a chain, which needs each of its certificates.
    pub fn of_all(chain: &[CertificateDer<'_>]) -> Option<Self> {
        chain.iter().filter_map(Self::of).min_by_key(|term| term.1)
    }

    /// The term of a list of authorities, in which an old one may stand beside its successor.
    pub fn of_any(authorities: &[CertificateDer<'_>]) -> Option<Self> {
        let terms = authorities.iter().filter_map(Self::of);
        terms.reduce(|one, other| Self(one.0.min(other.0), one.1.max(other.1)))
    }

    pub fn trouble(self, path: &Path, now: UnixTime) -> Option<Trouble> {
        let (Self(first, last), now, path) = (self, now.as_secs(), path.display());
        let date = |seconds| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds));
        match now {
            _ if now < first => Some(Trouble::Present(format!("{path} is not valid before {}", date(first)))),
            _ if now > last => Some(Trouble::Present(format!("{path} expired at {}", date(last)))),
            _ if last - now < WARNING_SECONDS.min((last - first) / 4) => {
                Some(Trouble::Coming(format!("{path} expires at {}", date(last))))
            }
            _ => None,
        }
    }
}

/// The latest troubles.
#[derive(Default)]
pub struct Troubles(Mutex<Vec<Trouble>>);

impl Troubles {
    pub fn get(&self) -> Vec<Trouble> {
        self.0.lock().clone()
    }

    /// Keeps reading the listener's folder, and the files of the authority and the certificate that the node has as a `client`.
    pub async fn follow(&self, tls: Option<Arc<Tls>>, client: [Option<PathBuf>; 2]) {
        while tls.is_some() || client.iter().any(Option::is_some) {
            let (tls, client) = (tls.clone(), client.clone());
            let look = move || tls.iter().flat_map(|tls| tls.reload()).chain(as_client(&client)).collect();
            let found: Vec<Trouble> = tokio::task::spawn_blocking(look).await.unwrap_or_default();
            let known = std::mem::replace(&mut *self.0.lock(), found.clone());
            for trouble in found.iter().filter(|trouble| !known.contains(trouble)) {
                match trouble {
                    Trouble::Present(error) => tracing::error!(%error, "cannot use the TLS files"),
                    Trouble::Coming(error) => tracing::warn!(%error, "the TLS files need attention"),
                }
            }
            tokio::time::sleep(RELOAD).await;
        }
    }
}

fn as_client(paths: &[Option<PathBuf>; 2]) -> impl Iterator<Item = Trouble> {
    paths.iter().zip([Term::of_any, Term::of_all]).filter_map(|(path, term)| {
        let path = path.as_ref()?;
        match pem::read(path, pem::certificates) {
            Ok(certificates) => term(&certificates)?.trouble(path, UnixTime::now()),
            Err(error) => Some(Trouble::Coming(error.to_string())),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warning_comes_a_month_before_the_end_or_in_the_last_quarter() {
        let is_present = |days: u64, day: u64| {
            let now = UnixTime::since_unix_epoch(Duration::from_secs(day * 86_400));
            let trouble = Term(86_400, days * 86_400).trouble(Path::new("node.crt"), now);
            trouble.map(|it| matches!(it, Trouble::Present(_)))
        };
        let days = [0, 1, 335, 336, 365, 366];
        assert_eq!(
            days.map(|day| is_present(365, day)),
            [Some(true), None, None, Some(false), Some(false), Some(true)]
        );
        assert_eq!([7, 8].map(|day| is_present(9, day)), [None, Some(false)]);
    }
}
