//! Loopback ports that no other devnet takes, whether their node runs, is down, or has yet to start.
//!
//! A devnet has an empty file for each of its ports. A link of the same name, in a folder that all of a user's
//! devnets share, points at it. So a port is reserved until its devnet is deleted, and nothing has to release it.

use anyhow::{Context, Result, ensure};
use std::{
    env, fs, io,
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

/// The folder of those files, inside a devnet's.
pub const FOLDER: &str = "ports";

/// Below the ports that systems hand to outgoing connections, one of which could otherwise take a
/// stopped node's place. Above 10,080, where browsers refuse to load the dashboard.
const PORTS: Range<u16> = 10_100..16_384;

/// A reserved port. While the claim lives, it also keeps off other users' devnets, which have other links.
#[derive(Debug)]
pub struct Claim {
    pub address: SocketAddr,
    /// A UDP socket of the same number. Only its holder changes the port's link.
    _marker: UdpSocket,
}

/// Reserves `count` free ports for the devnet in `dir`, which is an absolute path.
pub fn claim(dir: &Path, count: usize) -> Result<Vec<Claim>> {
    let first = rand::random_range(PORTS);
    let is_free = |claim: &Claim| TcpListener::bind(claim.address).is_ok();
    let candidates = (first..PORTS.end).chain(PORTS.start..first);
    let claims: Vec<Claim> = candidates.filter_map(unreserved).filter(is_free).take(count).collect();
    ensure!(
        claims.len() == count,
        "fewer than {count} loopback ports are free in {PORTS:?}. A devnet keeps its ports until its folder is deleted"
    );
    claims.iter().try_for_each(|claim| claim.reserve(dir))?;
    Ok(claims)
}

/// Reserves a devnet's ports again, since a move of its folder or a restart of the machine breaks the links.
pub fn renew(dir: &Path) -> Result<()> {
    let files = fs::read_dir(dir.join(FOLDER)).into_iter().flatten().flatten();
    let ports = files.filter_map(|file| file.file_name().to_str()?.parse().ok());
    ports.filter_map(unreserved).try_for_each(|claim| claim.reserve(dir))
}

fn links() -> PathBuf {
    env::temp_dir().join(format!("stepwise-ports-{}", rustix::process::getuid().as_raw()))
}

/// It never listens on the port, which could get in the way of a node that is starting.
fn unreserved(port: u16) -> Option<Claim> {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let _marker = UdpSocket::bind(address).ok()?;
    (!links().join(port.to_string()).exists()).then_some(Claim { address, _marker })
}

impl Claim {
    fn reserve(&self, dir: &Path) -> Result<()> {
        let name = self.address.port().to_string();
        let (file, link) = (dir.join(FOLDER).join(&name), links().join(&name));
        let write = || -> io::Result<()> {
            fs::create_dir_all(dir.join(FOLDER))?;
            fs::write(&file, "")?;
            fs::create_dir_all(links())?;
            // A deleted devnet leaves a dangling link behind.
            let _ = fs::remove_file(&link);
            symlink(&file, &link)
        };
        write().with_context(|| {
            format!("cannot reserve a port by linking {} to {}", link.display(), file.display())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The claim is kept throughout, so that no devnet beside the test takes the port.
    #[test]
    fn a_port_is_reserved_for_as_long_as_its_devnet_exists() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, moved) = (folder.path().join("net"), folder.path().join("moved"));
        let claimed = claim(&dir, 1).unwrap().remove(0);
        let is_reserved = || links().join(claimed.address.port().to_string()).exists();
        assert!(is_reserved());
        fs::rename(&dir, &moved).unwrap();
        fs::create_dir_all(dir.join(FOLDER)).unwrap();
        assert!(!is_reserved(), "a new devnet in the same place inherits nothing");
        claimed.reserve(&moved).unwrap();
        assert!(is_reserved());
        fs::remove_dir_all(&moved).unwrap();
        assert!(!is_reserved());
    }

    #[test]
    fn a_stopped_devnets_port_is_free_for_its_node_but_for_no_other_devnet() {
        let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let address = claim(dir.path(), 1).unwrap()[0].address;
        assert!(unreserved(address.port()).is_none());

        let name = address.port().to_string();
        fs::create_dir(copy.path().join(FOLDER)).unwrap();
        fs::write(copy.path().join(FOLDER).join(&name), "").unwrap();
        renew(copy.path()).unwrap();
        assert!(fs::read_link(links().join(name)).unwrap().starts_with(dir.path()));
        TcpListener::bind(address).unwrap();
    }
}
