//! The connections to one node. They are direct, whatever proxy the environment names, since a proxy would see the token.

use crate::credentials::{Certificates, Stamps};
use anyhow::Result;
use reqwest::redirect;
use std::{
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Shorter than the server's patience, so that a request never races the closing of its connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// Clones share them.
#[derive(Clone, Debug)]
pub struct Connections {
    /// None for plain HTTP.
    certificates: Option<Arc<Certificates>>,
    /// The pool, and the state of the files from which it was made.
    current: Arc<Mutex<(Option<Stamps>, reqwest::Client)>>,
}

impl Connections {
    pub fn new(certificates: Option<&Certificates>) -> Result<Self> {
        let current = Mutex::new((certificates.map(Certificates::stamps), pool(certificates)?)).into();
        Ok(Self { certificates: certificates.cloned().map(Arc::new), current })
    }

    /// A pool with the present certificates. Files that are half replaced leave the old ones in use.
    pub fn pool(&self) -> reqwest::Client {
        let now = self.certificates.as_deref().map(Certificates::stamps);
        let (stamps, current) = &mut *self.current.lock().unwrap_or_else(PoisonError::into_inner);
        if *stamps != now
            && let Ok(renewed) = pool(self.certificates.as_deref())
        {
            (*stamps, *current) = (now, renewed);
        }
        current.clone()
    }
}

fn pool(certificates: Option<&Certificates>) -> Result<reqwest::Client> {
    let builder = reqwest::Client::builder()
        .http1_only()
        .no_proxy()
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_idle_timeout(IDLE_TIMEOUT)
        .redirect(redirect::Policy::none());
    Ok(match certificates {
        Some(certificates) => certificates.apply(builder)?,
        // Loading the system's certificates is slow, and fails on a machine that has none.
        None => builder.tls_certs_only([]),
    }
    .build()?)
}
