//! The node's own channels, and what starting a network refuses.

use crate::toy;
use bytes::Bytes;
use std::{collections::BTreeMap, time::Duration};
use stepwise_consensus::{Keys, Links, Network};
use stepwise_host::sim;
use stepwise_types::limits::MAX_BLOCK_BYTES;

#[test]
fn links_carry_a_whole_block_and_refuse_more() {
    sim::run(1, |sim| async move {
        let keys = toy::keys(4);
        let genesis = toy::genesis(&keys, Duration::from_secs(6));
        let machines: Vec<_> = keys.iter().map(|_| sim.machine()).collect();
        let identity = |index: usize| keys[index].identity.public();
        let peers = (0..4).map(|index| (identity(index), machines[index].address().to_string())).collect();
        let mut links: Vec<Links> = Vec::new();
        for (machine, keys) in machines.iter().zip(&keys).take(2) {
            links.push(
                Network::start(&machine.boot(), keys, &genesis, machine.address(), &peers).await.unwrap().1,
            );
        }
        sim.host().sleep(Duration::from_secs(3)).await;
        assert_eq!(links[0].sync.peers(), [identity(1)]);

        let block = Bytes::from(vec![7; MAX_BLOCK_BYTES]);
        assert!(links[0].sync.send(identity(1), block.clone()));
        assert!(links[1].sync.recv().await == (identity(0), block.clone()));
        assert!(!links[0].sync.send(identity(1), vec![0; links[0].sync.max_bytes() + 1].into()));
        assert!(!links[0].transactions.send(identity(1), block.clone()));
        assert!(!links[0].pace.send(Keys::from_seed([99; 32]).identity.public(), Bytes::new()));

        // Only two such messages may wait for one peer.
        assert_eq!((0..5).filter(|_| links[0].sync.send(identity(1), block.clone())).count(), 2);
        sim.host().sleep(Duration::from_secs(1)).await;
        assert!(links[0].sync.send(identity(1), block));

        // A spent quota and an unread queue on one link leave the others open.
        let sent = (0..1000)
            .filter(|_| links[0].transactions.send(identity(1), Bytes::from_static(b"flood")))
            .count();
        assert_eq!(sent, 64);
        assert!(links[0].governance.send(identity(1), Bytes::from_static(b"repair")));
        assert_eq!(links[1].governance.recv().await.1, b"repair"[..]);
    });
}

#[test]
fn bad_settings_get_a_clear_error() {
    sim::run(2, |sim| async move {
        let keys = toy::keys(4);
        let genesis = toy::genesis(&keys, Duration::from_secs(6));
        let machine = sim.machine();
        let host = machine.boot();
        let refusal = async |keys: &Keys, peers: &BTreeMap<_, _>| {
            Network::start(&host, keys, &genesis, machine.address(), peers).await.err().unwrap().to_string()
        };
        let mut peers: BTreeMap<_, _> =
            keys.iter().map(|keys| (keys.identity.public(), "node.test:1".to_owned())).collect();
        peers.insert(keys[1].identity.public(), "node.test".to_owned());
        assert!(refusal(&keys[0], &peers).await.contains("is not host:port"));

        peers.remove(&keys[1].identity.public());
        let (network, _) =
            Network::start(&host, &keys[0], &genesis, machine.address(), &peers).await.unwrap();
        let crowd = toy::keys(100).iter().map(|keys| (keys.identity.public(), None)).collect();
        assert!(network.connect(&crowd).unwrap_err().to_string().contains("it has room for 68 peers"));
    });
}

#[test]
fn a_validator_that_moves_is_found_by_peers_that_never_restart() {
    for mover in 0..4 {
        sim::run(3, |sim| async move {
            let keys = toy::keys(4);
            let genesis = toy::genesis(&keys, Duration::from_secs(6));
            let machines = Vec::from_iter((0..5).map(|_| sim.machine()));
            let peers = keys
                .iter()
                .zip(&machines)
                .map(|(keys, at)| (keys.identity.public(), at.address().to_string()));
            let peers = peers.collect();
            let start = async |index: usize, machine: &sim::Machine, moved: Option<&str>| {
                let (host, listen) = (machine.boot(), machine.address());
                Network::start_at(&host, &keys[index], &genesis, listen, &peers, moved).await.unwrap().1
            };
            let moved = start(mover, &machines[4], Some(&machines[4].address().to_string())).await;
            for (count, index) in (0..4).filter(|index| *index != mover).enumerate() {
                start(index, &machines[index], None).await;
                sim.host().sleep(Duration::from_secs(20)).await;
                assert_eq!(moved.sync.peers().len(), count + 1, "{mover} and {index}");
            }
        });
    }
}

#[test]
fn large_answers_come_over_side_connections_that_only_peers_can_open() {
    sim::run(4, |sim| async move {
        let mut keys = toy::keys(4);
        let genesis = toy::genesis(&keys, Duration::from_secs(6));
        let machines: Vec<_> = keys.iter().map(|_| sim.machine()).collect();
        let server = keys[0].identity.public();
        let peers = BTreeMap::from([(server, machines[0].address().to_string())]);
        keys[2] = Keys::from_seed([99; 32]);
        let mut links = Vec::new();
        for (machine, keys) in machines.iter().zip(&keys).take(3) {
            let started = Network::start(&machine.boot(), keys, &genesis, machine.address(), &peers).await;
            links.push(started.unwrap().1.sync);
        }
        let serving = links[0].clone();
        sim.host().spawn("server", async move {
            loop {
                let (_, question, reply) = serving.recv_aside().await;
                reply(question.repeat(1 << 20).into());
            }
        });
        let ask = |asker: usize, number: u8| links[asker].ask_aside(server, vec![number].into());
        // In the second round they have fallen silent, and are dialed again.
        for _ in 0..2 {
            sim.host().sleep(Duration::from_secs(60)).await;
            assert_eq!((ask(1, 0).await, ask(2, 0).await), (None, None));
            sim.host().sleep(Duration::from_secs(1)).await;
            let answers = futures::future::join_all((0..24).map(|number| ask(1, number))).await;
            assert!(
                answers.into_iter().zip(0..).all(|(answer, number)| answer.unwrap() == vec![number; 1 << 20])
            );
            assert_eq!(ask(2, 0).await, None, "it is no peer");
        }
    });
}
