//! Certificates for the TLS listener and its clients: issuing them, and giving a new home its own.

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, SanType,
};
use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};
use stepwise_client::files;
use stepwise_home::{Config, Home};
use stepwise_server::Tls;
use stepwise_state::{Disk, OsDisk};
use stepwise_types::PublicKey;

const AUTHORITY: &str = "ca.crt";
/// Only an authority that was made here has this file, and so the name that [`authority_terms`] gives.
const AUTHORITY_KEY: &str = "authority.key";
const AUTHORITY_DAYS: u32 = 3650;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// What the listener reads. The last may be missing.
const NODE_FILES: [&str; 4] = [AUTHORITY, "node.crt", "node.key", "withdrawn.crt"];

/// Issues one certificate.
#[derive(clap::Args)]
pub struct Certify {
    /// The folder of the network's certificate authority. Whoever has it can let anybody read the ledger
    #[arg(long, value_name = "DIR")]
    authority: PathBuf,
    /// Make the authority first, in that new folder
    #[arg(long)]
    new_authority: bool,
    #[command(flatten)]
    holder: Holder,
    /// How long the certificate is valid
    #[arg(long, default_value_t = 365, value_parser = clap::value_parser!(u32).range(1..=AUTHORITY_DAYS.into()))]
    days: u32,
    /// A new folder, for the certificate, its key, and the authority's certificate
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Holder {
    /// For a node that clients reach under these names or IP addresses
    #[arg(long, value_delimiter = ',', value_name = "HOST")]
    host: Vec<String>,
    /// For the member with this id, which sees its own accounts
    #[arg(long, value_name = "ID")]
    member: Option<PublicKey>,
    /// For an operator, a follower or an auditor, which see everything, or for a monitor, which sees the metrics
    #[arg(long, value_parser = ["operator", "monitor"])]
    role: Option<String>,
}

impl Holder {
    /// The name of its files, and its certificate's terms.
    fn terms(&self) -> Result<(&'static str, CertificateParams)> {
        let is_host = |name: &String| rustls_pki_types::ServerName::try_from(name.as_str()).is_ok();
        ensure!(self.host.iter().all(is_host), "give --host a name or an IP address, with no port");
        let mut terms = CertificateParams::new(self.host.clone())?;
        let role = self.role.as_ref().map(|role| format!("role:{role}"));
        let (files, usage) = match self.member.map(|id| format!("member:{id}")).or(role) {
            Some(name) => {
                terms.subject_alt_names.push(SanType::URI(format!("urn:stepwise:{name}").try_into()?));
                ("client", ExtendedKeyUsagePurpose::ClientAuth)
            }
            None => ("node", ExtendedKeyUsagePurpose::ServerAuth),
        };
        (terms.distinguished_name, terms.extended_key_usages) = (named(files), vec![usage]);
        (terms.is_ca, terms.use_authority_key_identifier_extension) = (IsCa::ExplicitNoCa, true);
        Ok((files, terms))
    }
}

fn named(name: &str) -> DistinguishedName {
    let mut whole = DistinguishedName::new();
    whole.push(DnType::CommonName, format!("Stepwise {name}"));
    whole
}

/// It starts a day early, for clocks that lag.
fn valid_for(days: u32, mut terms: CertificateParams) -> CertificateParams {
    let now = SystemTime::now();
    (terms.not_before, terms.not_after) = ((now - DAY).into(), (now + DAY * days).into());
    terms
}

fn authority_terms() -> CertificateParams {
    let mut terms = CertificateParams::default();
    (terms.distinguished_name, terms.is_ca) =
        (named("authority"), IsCa::Ca(BasicConstraints::Constrained(0)));
    terms.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    valid_for(AUTHORITY_DAYS, terms)
}

fn check_unused(folder: &Path) -> Result<()> {
    files::require_empty(folder, &[]).with_context(|| format!("nothing was written to {}", folder.display()))
}

fn write_all<'a>(folder: &Path, files: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Result<()> {
    let disk = OsDisk::create_folder(folder);
    let written =
        disk.and_then(|disk| files.into_iter().try_for_each(|(name, bytes)| disk.replace(name, bytes)));
    written.with_context(|| format!("cannot write to {}", folder.display()))
}

impl Certify {
    /// Writes the folder, and gives the name that its certificate and its key share.
    pub fn run(&self) -> Result<&'static str> {
        let (name, terms) = self.holder.terms()?;
        check_unused(&self.out)?;
        ensure!(self.out != self.authority, "give --out another folder than the authority's");
        if self.new_authority {
            check_unused(&self.authority)?;
            let key = KeyPair::generate()?;
            let (own, secret) = (authority_terms().self_signed(&key)?.pem(), key.serialize_pem());
            write_all(&self.authority, [(AUTHORITY_KEY, secret.as_bytes()), (AUTHORITY, own.as_bytes())])?;
        }
        let read = |name| {
            let path = self.authority.join(name);
            fs::read_to_string(&path)
                .with_context(|| format!("cannot read {}; --new-authority makes it", path.display()))
        };
        let (authority, key) = (read(AUTHORITY)?, KeyPair::generate()?);
        let issuer = Issuer::new(authority_terms(), KeyPair::from_pem(&read(AUTHORITY_KEY)?)?);
        let (issued, secret) =
            (valid_for(self.days, terms).signed_by(&key, &issuer)?.pem(), key.serialize_pem());
        let [certificate_name, key_name] = ["crt", "key"].map(|ending| format!("{name}.{ending}"));
        let files = [(AUTHORITY, &authority), (&key_name, &secret), (&certificate_name, &issued)];
        write_all(&self.out, files.map(|(name, text)| (name, text.as_bytes()))).map(|()| name)
    }
}

/// The TLS listener of a new home.
#[derive(clap::Args)]
pub struct Listener {
    /// Serve members over TLS, with the folder that `keys certify --host` wrote
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    /// Where that listens
    #[arg(long, default_value = "0.0.0.0:7743", value_name = "IP:PORT", requires = "tls")]
    tls_api: SocketAddr,
}

impl Listener {
    /// Has a home made with these settings and this listener, unless its node could not use the certificates.
    pub fn set_up(&self, config: Config, create: impl FnOnce(&Config) -> Result<Home>) -> Result<Home> {
        let Some(folder) = &self.tls else { return create(&config) };
        Tls::check(folder)?;
        let present = NODE_FILES.into_iter().filter(|name| folder.join(name).exists());
        let files: Vec<_> =
            present.map(|name| Ok((name, fs::read(folder.join(name))?))).collect::<Result<_>>()?;
        let home = create(&Config { tls_api: Some(self.tls_api), ..config })?;
        write_all(&home.tls_dir(), files.iter().map(|(name, bytes)| (*name, &bytes[..]))).map(|()| home)
    }
}
