//! Loopback ports that stay free while a node is down.

use anyhow::{Result, ensure};
use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
};

/// Below the ports that systems hand to outgoing connections, one of which could otherwise take a
/// stopped node's place.
const PORTS: Range<u16> = 10_000..16_384;

/// A free TCP port. Until its node listens, a UDP socket of the same number tells other devnets that
/// it is spoken for.
#[derive(Debug)]
pub struct Claim {
    pub address: SocketAddr,
    _marker: UdpSocket,
}

/// Claims `count` ports, from a random place so that a stopped devnet's are rarely reused.
pub fn claim(count: usize) -> Result<Vec<Claim>> {
    let first = rand::random_range(PORTS);
    let candidates = (first..PORTS.end).chain(PORTS.start..first);
    let claims: Vec<Claim> = candidates.filter_map(try_claim).take(count).collect();
    ensure!(claims.len() == count, "fewer than {count} loopback ports are free in {PORTS:?}");
    Ok(claims)
}

fn try_claim(port: u16) -> Option<Claim> {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let marker = UdpSocket::bind(address).ok()?;
    TcpListener::bind(address).ok()?;
    Some(Claim { address, _marker: marker })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claimed_port_is_free_for_its_node_but_not_for_another_devnet() {
        let address;
        {
            let claims = claim(1).unwrap();
            address = claims[0].address;
            assert!(try_claim(address.port()).is_none());
        }
        let _node = TcpListener::bind(address).unwrap();
        assert!(try_claim(address.port()).is_none());
    }
}
