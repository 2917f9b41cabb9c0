//! A loopback proxy between each pair of validators, which can hold back either direction.
//!
//! A cut wire stays open and carries nothing, as when packets are dropped. Whatever was sent arrives late
//! if the connection outlives the cut.

use crate::network::Devnet;
use anyhow::{Context, Result};
use std::{
    collections::BTreeSet,
    io,
    net::{Ipv4Addr, SocketAddr},
};
use stepwise_home::Home;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch::{Receiver, Sender},
    task::JoinSet,
};

/// Directions that carry nothing, as (sender, receiver).
pub type Cuts = BTreeSet<(usize, usize)>;

/// The proxies. Dropping them gives the nodes their peers' real addresses again.
#[derive(Default)]
pub struct Wires {
    cuts: Sender<Cuts>,
    proxies: JoinSet<io::Result<()>>,
    homes: Vec<Home>,
}

impl Wires {
    /// Has the nodes of a stopped devnet dial each other through proxies.
    pub async fn insert(devnet: &Devnet) -> Result<Self> {
        let mut wires = Self::default();
        wires.homes = devnet.nodes.iter().map(|node| Home::open(&node.home)).collect::<Result<_, _>>()?;
        for (from, home) in wires.homes.clone().iter().enumerate() {
            let mut config = home.config().clone();
            for to in (0..wires.homes.len()).filter(|&to| to != from) {
                let identity = wires.homes[to].identity().context("a devnet's node has no keys")?;
                let proxy = wires.add((from, to), wires.homes[to].config().listen).await?;
                config.peers.insert(identity, proxy.to_string());
            }
            home.clone().configure(config)?;
        }
        Ok(wires)
    }

    async fn add(&mut self, (from, to): (usize, usize), target: SocketAddr) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (address, cuts) = (listener.local_addr()?, self.cuts.subscribe());
        self.proxies.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let (dialer, _) = listener.accept().await?;
                while connections.try_join_next().is_some() {}
                connections.spawn(connect(dialer, target, (from, to), cuts.clone()));
            }
        });
        Ok(address)
    }

    /// Replaces the cuts.
    pub fn set(&self, cuts: Cuts) {
        self.cuts.send_replace(cuts);
    }
}

impl Drop for Wires {
    fn drop(&mut self) {
        // Only a folder that is kept still has its homes.
        self.homes.iter_mut().for_each(|home| drop(home.configure(home.config().clone())));
    }
}

async fn connect(
    mut dialer: TcpStream,
    target: SocketAddr,
    (from, to): (usize, usize),
    cuts: Receiver<Cuts>,
) -> io::Result<()> {
    let mut dialed = TcpStream::connect(target).await?;
    dialer.set_nodelay(true)?;
    dialed.set_nodelay(true)?;
    let ((dialer_out, dialer_in), (dialed_out, dialed_in)) = (dialer.split(), dialed.split());
    tokio::select! {
        result = carry(dialer_out, dialed_in, (from, to), cuts.clone()) => result,
        result = carry(dialed_out, dialer_in, (to, from), cuts) => result,
    }
}

/// Copies one direction. The news that the sender has hung up waits for a cut like any other.
async fn carry(
    mut source: impl AsyncRead + Unpin,
    mut sink: impl AsyncWrite + Unpin,
    direction: (usize, usize),
    mut cuts: Receiver<Cuts>,
) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 15];
    loop {
        let count = source.read(&mut buffer).await;
        cuts.wait_for(|cuts| !cuts.contains(&direction)).await.map_err(io::Error::other)?;
        match count? {
            0 => return Ok(()),
            count => sink.write_all(&buffer[..count]).await?,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_cut_holds_back_one_direction_until_it_heals() {
        let (server, mut wires) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Wires::default());
        let proxy = wires.add((0, 1), server.local_addr().unwrap()).await.unwrap();
        wires.set([(0, 1)].into());
        let mut near = TcpStream::connect(proxy).await.unwrap();
        let (mut far, _) = server.accept().await.unwrap();

        near.write_u8(7).await.unwrap();
        for byte in 0..100 {
            far.write_u8(byte).await.unwrap();
            assert_eq!(near.read_u8().await.unwrap(), byte);
        }
        assert_eq!(far.try_read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
        wires.set(Cuts::new());
        assert_eq!(far.read_u8().await.unwrap(), 7);
    }
}
