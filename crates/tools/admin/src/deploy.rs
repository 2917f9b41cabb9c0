//! One party's network on many machines.

use crate::founding::Founding;
use anyhow::{Context, Result, bail, ensure};
use std::{fs::File, io::Write, net::Ipv6Addr, os::unix::fs::OpenOptionsExt, path::Path};
use stepwise_client::files::{MAX_FILE_BYTES, read_text};
use stepwise_home::Config;
use stepwise_types::Hash;

/// The list of the validators' APIs, each with its token.
pub const URLS: &str = "urls.txt";

/// Several times the largest network that has been run.
const MAX_VALIDATORS: usize = 4096;

/// Writes a folder for each machine in the file `hosts`. It gives the chain id and each validator's URL, without its token.
pub fn init(
    hosts: &Path,
    peer_port: u16,
    api_open: bool,
    out: &Path,
    founding: &Founding,
) -> Result<(Hash, Vec<String>)> {
    let text = read_text(hosts, MAX_FILE_BYTES)?;
    let machines = parse_hosts(&text).with_context(|| hosts.display().to_string())?;
    let addresses: Vec<String> = machines
        .iter()
        .flat_map(|(host, count)| {
            (0..*count).map(move |it| format!("{host}:{}", usize::from(peer_port) + it))
        })
        .collect();
    let sites = founding.sites(&addresses, |index, host| out.join(host).join(format!("node{index}")))?;
    let shared = machines.iter().any(|(_, count)| *count > 1);
    let threads = if shared { founding.terms.cores as usize } else { 0 };
    let homes = founding.found(&sites, &Config { threads, api_open, ..Config::default() })?;

    let hosts = machines.iter().flat_map(|(host, count)| std::iter::repeat_n(host, *count));
    let mut list = File::options().write(true).create_new(true).mode(0o600).open(out.join(URLS))?;
    let mut urls = Vec::new();
    for (host, home) in hosts.zip(&homes) {
        let address = format!("{host}:{}", home.config().api.port());
        let password = home.required_token()?.map(|token| format!(":{token}@")).unwrap_or_default();
        writeln!(list, "http://{password}{address}")?;
        urls.push(format!("http://{address}"));
    }
    Ok((homes[0].genesis().chain_id(), urls))
}

/// Each host, as it is written in a URL, with its number of validators.
fn parse_hosts(text: &str) -> Result<Vec<(String, usize)>> {
    let mut hosts: Vec<(String, usize)> = Vec::new();
    let mut total = 0;
    for (line, number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
        let content = line.split('#').next().unwrap_or_default();
        let words: Vec<&str> = content.split([' ', '\t', ',', ';']).filter(|word| !word.is_empty()).collect();
        let (name, count) = match words[..] {
            [] => continue,
            [name] => (name, Some(1)),
            [name, count] => (name, count.parse().ok().filter(|count| (1..=MAX_VALIDATORS).contains(count))),
            _ => bail!("line {number}: expected a host and at most one number, not {line:?}"),
        };
        let count =
            count.with_context(|| format!("line {number}: {line:?} has no usable number of validators"))?;
        let is_name = name.starts_with(|it: char| it.is_ascii_alphanumeric())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || ".-_".contains(it));
        let host = match name.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
            Ok(address) => format!("[{address}]"),
            Err(_) if is_name => name.to_ascii_lowercase(),
            Err(_) => bail!("line {number}: {name:?} is not a host name or address; ports are options"),
        };
        ensure!(hosts.iter().all(|(other, _)| *other != host), "line {number}: {host} is listed twice");
        total += count;
        ensure!(total <= MAX_VALIDATORS, "line {number}: more than {MAX_VALIDATORS} validators");
        hosts.push((host, count));
    }
    Ok(hosts)
}

#[cfg(test)]
mod tests {
    use super::parse_hosts;

    #[test]
    fn a_list_as_people_save_it_gives_the_clean_one() {
        let clean = parse_hosts("a.example 2\n10.0.0.1\n::1 3\n").unwrap();
        assert_eq!(clean, [("a.example".into(), 2), ("10.0.0.1".into(), 1), ("[::1]".into(), 3)]);
        let saved = "\u{feff}# east\r\nA.Example;2\r\n\r\n 10.0.0.1,\r\n[::1]\t3 # spare\r\n";
        assert_eq!(parse_hosts(saved).unwrap(), clean);
    }

    #[test]
    fn a_bad_line_is_named() {
        for bad in ["host count", "a 0", "a 5000", "../b", "b:7701", "b 1 2", "A", "b 4096"] {
            let error = parse_hosts(&format!("a\n{bad}\n")).unwrap_err().to_string();
            assert!(error.starts_with("line 2: "), "{bad}: {error}");
        }
    }
}
