//! The real runtime: loopback TCP, files and fsync.

use crate::toy::{self, Behaviour, Ledger, Toy};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    net::{SocketAddr, TcpListener},
    path::Path,
    sync::Arc,
    time::Duration,
};
use stepwise_consensus::{Discard, Network};
use stepwise_host::{Host, HostConfig};
use stepwise_signer::MemoryWitness;
use stepwise_types::{PublicKey, limits::MAX_TRANSACTIONS_BYTES};
use tokio::net::TcpSocket;

fn config(directory: &Path) -> HostConfig {
    HostConfig { directory: directory.to_owned(), threads: 2 }
}

/// The sockets never listen, so validators can. While they live, the system gives their ports to nobody else.
fn reserve_addresses() -> (Vec<SocketAddr>, [TcpSocket; 4]) {
    let sockets = [(); 4].map(|()| TcpSocket::new_v4().unwrap());
    for socket in &sockets {
        socket.set_reuseaddr(true).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    }
    (sockets.iter().map(|socket| socket.local_addr().unwrap()).collect(), sockets)
}

fn peers(addresses: &[SocketAddr]) -> BTreeMap<PublicKey, String> {
    let names = addresses.iter().map(|address| format!("localhost:{}", address.port()));
    toy::keys(4).iter().map(|keys| keys.identity.public()).zip(names).collect()
}

/// Runs four validators, each on its own runtime, until all have applied `height`.
fn run_to(
    height: usize,
    body_bytes: usize,
    directory: &Path,
    ledgers: &[Ledger],
    witnesses: &[MemoryWitness],
) {
    let (keys, (addresses, _sockets)) = (toy::keys(4), &reserve_addresses());
    let genesis = &toy::genesis(&keys, Duration::from_millis(200));
    std::thread::scope(|scope| {
        for (index, keys) in keys.into_iter().enumerate() {
            scope.spawn(move || {
                Host::run(config(&directory.join(index.to_string())), |host| async move {
                    let behaviour = Arc::new(Mutex::new(Behaviour { body_bytes, ..Behaviour::default() }));
                    let (genesis, ledger) = (genesis.clone(), ledgers[index].clone());
                    let toy = Toy {
                        terms: Arc::default(),
                        epoch: 0,
                        base: 0,
                        host: host.clone(),
                        keys,
                        genesis,
                        ledger,
                        witness: witnesses[index].clone(),
                        behaviour,
                        voter: Arc::default(),
                    };
                    host.spawn("toy", toy.run(addresses[index], peers(addresses)));
                    let done = async {
                        while ledgers.iter().any(|ledger| ledger.lock().len() < height) {
                            host.sleep(Duration::from_millis(20)).await;
                        }
                    };
                    host.timeout(Duration::from_secs(600), done).await.expect("the chain is stuck");
                });
            });
        }
    });
}

/// Has the first validator discard its storage.
fn folders_left(directory: &Path, what: Discard) -> usize {
    let (keys, (addresses, _sockets)) = (toy::keys(4), reserve_addresses());
    let genesis = toy::genesis(&keys, Duration::from_millis(200));
    Host::run(config(directory), async |host| {
        let started = Network::start(&host, &keys[0], &genesis, addresses[0], &peers(&addresses)).await;
        started.unwrap().0.discard(what).await.unwrap();
    });
    directory.read_dir().unwrap().filter(|entry| entry.as_ref().unwrap().path().is_dir()).count()
}

#[test]
fn a_chain_runs_over_tcp_restarts_from_its_files_and_carries_the_largest_block() {
    let directory = tempfile::tempdir().unwrap();
    let ledgers = [(); 4].map(|()| Ledger::default());
    let witnesses = [(); 4].map(|()| MemoryWitness::with_first_mark());
    run_to(6, 1 << 20, directory.path(), &ledgers, &witnesses);
    // One of them keeps only its vote record and join numbers, and a folder that is not its own.
    let first = directory.path().join("0");
    std::fs::create_dir(first.join("lost+found")).unwrap();
    assert_eq!(folders_left(&first, Discard::Blocks), 4);
    let largest = MAX_TRANSACTIONS_BYTES - 200;
    let height = ledgers.iter().map(|ledger| ledger.lock().len()).max().unwrap() + 2;
    run_to(height, largest, directory.path(), &ledgers, &witnesses);
    let last = ledgers[0].lock()[height - 1].block.clone();
    assert_eq!(last.body.transactions[0].call.len(), largest);
    assert!(ledgers.iter().all(|ledger| ledger.lock()[height - 1].block == last));
    assert_eq!(folders_left(&first, Discard::Everything), 1);
}

#[test]
fn a_taken_port_is_an_error() {
    let (directory, keys) = (tempfile::tempdir().unwrap(), toy::keys(4));
    let genesis = toy::genesis(&keys, Duration::from_secs(6));
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap();
    let error = Host::run(config(directory.path()), |host| async move {
        Network::start(&host, &keys[0], &genesis, address, &peers(&[address; 4])).await.err().unwrap()
    });
    assert!(error.to_string().starts_with("cannot listen on 127.0.0.1:"));
}

#[test]
#[should_panic(expected = "planted")]
fn a_panic_in_work_that_nobody_awaits_ends_the_host() {
    let directory = tempfile::tempdir().unwrap();
    Host::run(config(directory.path()), |host| async move {
        drop(host.blocking(|| panic!("planted")));
        host.sleep(Duration::from_secs(600)).await;
    });
}
