//! What a client shows to a node: a certificate on the TLS listener, or the home's token on the plain one.

use crate::files::read_text;
use anyhow::{Context, Result, bail};
use reqwest::{Certificate, ClientBuilder, Identity};
use std::{
    env, fs, io,
    path::{Path, PathBuf},
    time::SystemTime,
};

/// For the authority, the certificate and its key: the variable that names the file, and its name in a home.
const FILES: [(&str, &str); 3] =
    [("STEPWISE_TLS_CA", "ca.crt"), ("STEPWISE_TLS_CERT", "client.crt"), ("STEPWISE_TLS_KEY", "client.key")];

/// The folder of a follower's home that holds them.
const FOLDER: &str = "upstream-tls";

const TOKEN_VARIABLE: &str = "STEPWISE_TOKEN_FILE";
const MAX_FILE_BYTES: usize = 1 << 20;

/// The PEM files with which a client speaks TLS. Without an authority it trusts the system's.
#[derive(Clone, Debug, Default)]
pub struct Certificates([Option<PathBuf>; 3]);

/// When each of the files was last written, and its length.
pub(crate) type Stamps = [Option<(SystemTime, u64)>; 3];

impl Certificates {
    /// Those that the environment names.
    pub fn from_env() -> Self {
        Self(FILES.map(|(variable, _)| named_by(variable)))
    }

    /// Those of a node. The environment beats its home, as for every setting.
    pub fn of_home(home: &Path) -> Self {
        let kept = |name| Some(home.join(FOLDER).join(name)).filter(|path| path.exists());
        Self(FILES.map(|(variable, name)| named_by(variable).or_else(|| kept(name))))
    }

    /// The files of the authority and of the certificate.
    pub fn paths(&self) -> [Option<PathBuf>; 2] {
        [self.0[0].clone(), self.0[1].clone()]
    }

    /// What changes when one of them is renewed.
    pub(crate) fn stamps(&self) -> Stamps {
        self.0.each_ref().map(|path| {
            let file = fs::metadata(path.as_ref()?).ok()?;
            Some((file.modified().ok()?, file.len()))
        })
    }

    /// Copies them into a home.
    pub fn keep_in(&self, home: &Path) -> io::Result<()> {
        for (path, (_, name)) in self.0.iter().zip(FILES) {
            let Some(path) = path else { continue };
            fs::create_dir_all(home.join(FOLDER))?;
            fs::write(home.join(FOLDER).join(name), read_text(path, MAX_FILE_BYTES)?)?;
        }
        Ok(())
    }

    pub(crate) fn apply(&self, mut builder: ClientBuilder) -> Result<ClientBuilder> {
        let ([authority, certificate, key], read) = (&self.0, |path: &Path| read_text(path, MAX_FILE_BYTES));
        if let Some(path) = authority {
            let roots = Certificate::from_pem_bundle(read(path)?.as_bytes()).ok().filter(|it| !it.is_empty());
            builder = builder
                .tls_certs_only(roots.with_context(|| format!("{} holds no certificate", path.display()))?);
        }
        match (certificate, key) {
            (None, None) => Ok(builder),
            (Some(certificate), Some(key)) => {
                let identity = Identity::from_pem([read(certificate)?, read(key)?].join("\n").as_bytes());
                let wrong = || {
                    format!(
                        "{} and {} are not a certificate and its key",
                        certificate.display(),
                        key.display()
                    )
                };
                Ok(builder.identity(identity.ok().with_context(wrong)?))
            }
            _ => bail!("set both {} and {}", FILES[1].0, FILES[2].0),
        }
    }
}

/// The token of this machine's node, if the environment names its file.
pub(crate) fn local_token() -> io::Result<Option<String>> {
    named_by(TOKEN_VARIABLE).map(|path| Ok(read_text(&path, MAX_FILE_BYTES)?.trim().to_owned())).transpose()
}

fn named_by(variable: &str) -> Option<PathBuf> {
    env::var_os(variable).filter(|path| !path.is_empty()).map(PathBuf::from)
}
