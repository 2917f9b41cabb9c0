//! Founds a network: keys, settings and one genesis document for all its validators.

use crate::{Config, Home, HomeError, check_unused};
use rayon::prelude::*;
use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    path::PathBuf,
};
use stepwise_signer::Keys;
use stepwise_types::{Genesis, Names, Params, PublicKey};

/// Where one validator will run.
#[derive(Clone, Debug)]
pub struct Site {
    /// The folder to write.
    pub home: PathBuf,
    /// Where its HTTP API listens.
    pub api: SocketAddr,
    /// Where it listens for peers.
    pub listen: SocketAddr,
    /// The `host:port` that its peers dial.
    pub address: String,
}

/// Gives the host of a validator's `host:port`, and where the validator listens.
pub fn split_address(address: &str) -> Result<(&str, SocketAddr), String> {
    let is_host = |host: &str| {
        !host.is_empty() && host.chars().all(|it| it.is_ascii_alphanumeric() || "-._:[]%".contains(it))
    };
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let Some((host, port @ 1..)) = parts.filter(|(host, _)| is_host(host)) else {
        return Err(format!("{address:?} is not HOST:PORT"));
    };
    let listen = match address.parse::<SocketAddr>() {
        Ok(literal) if literal.ip().is_loopback() => literal,
        Ok(SocketAddr::V4(_)) => (Ipv4Addr::UNSPECIFIED, port).into(),
        // A name may have addresses of either family, and this socket takes both.
        _ => (Ipv6Addr::UNSPECIFIED, port).into(),
    };
    Ok((host, listen))
}

/// Writes a home for each site, with fresh keys and no state. `accounts` is the document of a genesis
/// folder, and `template` gives the settings that a site does not.
pub fn found(
    accounts: &Genesis,
    params: Params,
    operators: Vec<PublicKey>,
    sites: &[Site],
    template: &Config,
) -> Result<Vec<Home>, HomeError> {
    sites.iter().try_for_each(|site| check_unused(&site.home))?;
    let keys: Vec<Keys> = sites.iter().map(|_| Keys::generate()).collect();
    let validators = keys.par_iter().map(Keys::validator).collect();
    let genesis = Genesis { operators, validators, params, ..accounts.clone() };
    genesis.check_new().map_err(|error| HomeError::new(super::GENESIS.as_ref(), error))?;
    let peers: BTreeMap<_, _> = genesis
        .validators
        .iter()
        .zip(sites)
        .map(|(validator, site)| (validator.identity, site.address.clone()))
        .collect();
    let nodes =
        genesis.validators.iter().enumerate().map(|(index, it)| (it.identity, format!("node{index}")));
    let operators =
        genesis.operators.iter().enumerate().map(|(index, key)| (*key, format!("operator{index}")));
    let names = Names(nodes.chain(operators).collect());
    // The document is checked once, since that takes a signature check for each of its keys.
    let homes = sites.par_iter().zip(keys).map(|(site, keys)| {
        let config = Config { api: site.api, listen: site.listen, peers: peers.clone(), ..template.clone() };
        let home =
            Home { dir: site.home.clone(), config, genesis: genesis.clone(), keys: Some(keys) }.save()?;
        home.add_names(&names).map(|()| home)
    });
    homes.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::{IpAddr, TcpListener, TcpStream};

    #[test]
    fn a_validator_with_a_name_is_reached_by_each_family_that_its_machine_has() {
        let (_, mut listen) = split_address("first.example:7701").unwrap();
        listen.set_port(0);
        let listener = TcpListener::bind(Config { listen, ..Config::default() }.listen_here()).unwrap();
        let loopbacks: [IpAddr; 2] = [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
        for loopback in loopbacks.into_iter().filter(|&it| TcpListener::bind((it, 0)).is_ok()) {
            TcpStream::connect((loopback, listener.local_addr().unwrap().port())).unwrap();
        }
    }
}
