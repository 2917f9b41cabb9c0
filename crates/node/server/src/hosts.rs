//! Refuses requests that are addressed to a stranger's name.
//!
//! A web page can point its own name at 127.0.0.1, and its script may then read every answer of a node
//! on the visitor's machine. Only the `Host` header gives that away.

use axum::http::{HeaderMap, header, uri::Authority};
use std::net::{IpAddr, Ipv4Addr};
use stepwise_types::api::{Cause, Problem};

/// The names by which clients may address a node.
pub enum Hosts {
    Any,
    /// Addresses, names that no public DNS can give, and these.
    LocalAnd(Vec<String>),
}

impl Hosts {
    /// A node that listens beyond loopback is known by names that it cannot guess, unless it is told them.
    pub fn new(listening: IpAddr, names: Vec<String>) -> Self {
        if listening.to_canonical().is_loopback() || !names.is_empty() {
            Self::LocalAnd(names)
        } else {
            Self::Any
        }
    }

    fn allows(&self, authority: &[u8]) -> bool {
        let Self::LocalAnd(names) = self else { return true };
        let Ok(authority) = Authority::try_from(authority) else { return authority.is_empty() };
        let host = authority.host().to_ascii_lowercase();
        let name = host.strip_suffix('.').unwrap_or(&host);
        // One label covers `localhost`, the machine's own name, and an upstream's name in nginx.
        !host.contains('.')
            || host.starts_with('[')
            || host.parse::<Ipv4Addr>().is_ok()
            || name.rsplit('.').next() == Some("localhost")
            || names.iter().any(|listed| listed.eq_ignore_ascii_case(name))
    }

    /// A request without the header passes, since a browser always sends it.
    pub fn check(&self, headers: &HeaderMap) -> Result<(), Problem> {
        let Some(host) = headers.get(header::HOST).filter(|host| !self.allows(host.as_bytes())) else {
            return Ok(());
        };
        let detail = format!(
            "the request is for {host:?}; if that is this node, add the name to its `api_hosts`, without a port"
        );
        Err(Problem::new(Cause::WrongHost, detail))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allows(listening: &str, names: &[&str], host: &str) -> bool {
        let names = names.iter().map(|name| name.to_string()).collect();
        Hosts::new(listening.parse().unwrap(), names).allows(host.as_bytes())
    }

    #[test]
    fn loopback_takes_only_names_that_no_stranger_can_own() {
        for listening in ["127.0.0.1", "::1", "::ffff:127.0.0.1"] {
            for own in
                ["127.0.0.1:7700", "10.0.0.5", "[::1]:80", "LOCALHOST:1", "a.localhost.", "stepwise_node", ""]
            {
                assert!(allows(listening, &[], own), "{own}");
            }
            for other in ["a.example:7700", "localhost.example", "127.0.0.1.example", "example.", "a b"] {
                assert!(!allows(listening, &[], other), "{other}");
            }
        }
    }

    #[test]
    fn another_address_takes_any_name_until_some_are_listed() {
        assert!(allows("0.0.0.0", &[], "a.example"));
        for listening in ["0.0.0.0", "127.0.0.1"] {
            assert!(allows(listening, &["Node.example"], "node.EXAMPLE.:7743"));
            assert!(!allows(listening, &["node.example"], "a.node.example"));
        }
    }
}
