//! Founds a network: keys, settings and one genesis document for all its validators.

use super::{Config, Home, HomeError, check_unused};
use std::{collections::BTreeMap, net::SocketAddr, path::PathBuf};
use stepwise_consensus::Keys;
use stepwise_types::{Genesis, Params, PublicKey};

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
    let validators = keys.iter().map(Keys::validator).collect();
    let genesis = Genesis { operators, validators, params, ..accounts.clone() };
    genesis.check().map_err(|error| HomeError::new(super::GENESIS.as_ref(), error))?;
    let peers: BTreeMap<_, _> = genesis
        .validators
        .iter()
        .zip(sites)
        .map(|(validator, site)| (validator.identity, site.address.clone()))
        .collect();
    let homes = sites.iter().zip(&keys).map(|(site, keys)| {
        let config = Config { api: site.api, listen: site.listen, peers: peers.clone(), ..template.clone() };
        Home::create(&site.home, &config, &genesis, Some(keys))
    });
    homes.collect()
}
