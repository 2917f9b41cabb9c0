use super::*;
use crate::protocol::tests::founded;
use stepwise_host::sim;

#[test]
fn addresses_that_never_finish_their_handshakes_keep_no_validator_out() {
    assert_eq!([1, 12].map(|strangers| validators_that_get_in(strangers, false)), [3, 3]);
}

#[test]
fn a_replayed_greeting_keeps_no_validator_out() {
    assert_eq!(validators_that_get_in(12, true), 3, "a replayed greeting holds a place");
}

#[test]
fn no_flood_from_other_subnets_ends_a_handshake_from_a_validators_address() {
    assert_eq!(handshakes_that_outlast_a_flood(), [true, false]);
}

/// As from behind another router. Until the handshake ends, nothing tells it from a stranger.
#[test]
#[should_panic(expected = "known issue: k01-replayed-greeting")]
fn known_issue_no_flood_ends_the_handshake_of_a_validator_that_calls_from_an_unlisted_address() {
    assert!(handshakes_that_outlast_a_flood()[1], "known issue: k01-replayed-greeting");
}

/// Whether one from a validator's listed address does, and one from any other.
fn handshakes_that_outlast_a_flood() -> Vec<bool> {
    use commonware_runtime::Stream as _;
    let (keys, genesis) = founded(4);
    sim::run(1, |sim| async move {
        let machines = Vec::from_iter(keys.iter().map(|_| sim.machine()));
        let places = keys.iter().zip(&machines);
        let peers = places.map(|(keys, at)| (keys.identity.public(), at.address().to_string())).collect();
        let target = machines[0].address();
        let _listener =
            Transport::start(&machines[0].boot(), &keys[0], &genesis, target, &peers, None).await.unwrap();
        let moment = Duration::from_millis(300);
        sim.host().sleep(moment).await;
        let mut early = Vec::new();
        for host in [machines[1].boot(), sim.machine().boot()] {
            early.push(host.context().unwrap().dial(target).await.unwrap());
        }
        sim.host().sleep(moment).await;
        let mut flood = Vec::new();
        for stranger in std::iter::repeat_with(|| sim.machine()).skip(256).step_by(256).take(12) {
            let host = stranger.boot();
            for _ in 0..60 {
                flood.push(host.context().unwrap().dial(target).await.unwrap());
            }
        }
        let mut stay = Vec::new();
        for (_, stream) in &mut early {
            stay.push(sim.host().timeout(moment, stream.recv(1)).await.is_none());
        }
        stay
    })
}

/// Three validators dial while strangers do, who are silent unless they replay a fourth one's greeting.
fn validators_that_get_in(strangers: usize, replays: bool) -> usize {
    use commonware_runtime::{Listener as _, Sink as _, Stream as _};
    let (keys, genesis) = founded(60);
    sim::run(1, |sim| async move {
        let machines = Vec::from_iter(keys.iter().map(|_| sim.machine()));
        let places = keys.iter().zip(&machines);
        let peers = places.map(|(keys, at)| (keys.identity.public(), at.address().to_string())).collect();
        let start = async |index: usize| {
            let (host, listen) = (machines[index].boot(), machines[index].address());
            Transport::start(&host, &keys[index], &genesis, listen, &peers, None).await.unwrap().1
        };
        let listener = start(0).await;
        let mut greeting = Vec::new();
        if replays {
            let tap = sim.machine();
            let (host, mut misled) = (tap.boot(), BTreeMap::clone(&peers));
            let mut socket = host.context().unwrap().bind(tap.address()).await.unwrap();
            misled.insert(keys[0].identity.public(), tap.address().to_string());
            let (caller, listen) = (machines[8].boot(), machines[8].address());
            Transport::start(&caller, &keys[8], &genesis, listen, &misled, None).await.unwrap();
            let (_, _sink, mut stream) = socket.accept().await.unwrap();
            while let Some(Ok(byte)) = host.timeout(Duration::from_secs(1), stream.recv(1)).await {
                greeting.extend_from_slice(byte.coalesce().as_ref());
            }
        }
        // The simulation's addresses are in one subnet up to this number.
        for stranger in std::iter::repeat_with(|| sim.machine()).skip(256).step_by(256).take(strangers) {
            let (host, target, greeting) = (stranger.boot(), machines[0].address(), greeting.clone());
            host.clone().spawn("dial", async move {
                let mut silent = Vec::new();
                loop {
                    let mut dialled = host.context().unwrap().dial(target).await;
                    if replays && let Ok((sink, _)) = &mut dialled {
                        sink.send(greeting.clone()).await.ok();
                    }
                    silent.extend(dialled);
                    host.sleep(Duration::from_millis(1)).await;
                }
            });
        }
        sim.host().sleep(Duration::from_secs(2)).await;
        // These dial validator 0.
        for index in [2, 4, 6] {
            start(index).await;
        }
        sim.host().sleep(Duration::from_secs(3)).await;
        listener.sync.peers().len()
    })
}

/// A peer that knows only the numbers sends each one on its own channel.
#[test]
fn the_channels_numbers_are_pinned() {
    let (keys, genesis) = founded(4);
    sim::run(1, |sim| async move {
        let machines = Vec::from_iter(keys.iter().map(|_| sim.machine()));
        let places = keys.iter().zip(&machines);
        let peers = places.map(|(keys, at)| (keys.identity.public(), at.address().to_string())).collect();
        let (network, links) =
            Transport::start(&machines[0].boot(), &keys[0], &genesis, machines[0].address(), &peers, None)
                .await
                .unwrap();

        let (host, committee) = (machines[1].boot(), network.committee());
        let config =
            config(handshake(&keys[1]), committee, 4, machines[1].address(), &Timeouts::new(committee));
        let (mut bare, oracle) = lookup::Network::new(host.context().unwrap().child("p2p"), config);
        let known = peers.into_iter().map(|(peer, address)| (peer, Some(address))).collect();
        Directory::new(
            host.context().unwrap().child("directory"),
            oracle,
            keys[1].identity.public(),
            committee.clone(),
            4,
        )
        .set(&known)
        .unwrap();
        let mut ends =
            Vec::from_iter((0..=10).map(|number| bare.register(number, Quota::per_second(NZU32!(8)))));
        let _running = bare.start();
        sim.host().sleep(Duration::from_secs(3)).await;
        for (number, (sender, _)) in (0u8..).zip(&mut ends) {
            commonware_p2p::Sender::send(sender, Recipients::All, vec![number], false);
        }
        sim.host().sleep(Duration::from_secs(1)).await;

        let Channels { votes, certificates, certificate_repair, shards, block_repair, .. } =
            network.open(committee).0;
        let library = [votes, certificates, certificate_repair, shards, block_repair].map(|(_, inbox)| inbox);
        let own = [network.roll_call, links.transactions, links.governance, links.pace, links.sync];
        let inboxes = library.into_iter().chain(own.map(|link| link.inbox));
        let received = inboxes.map(|inbox| inbox.try_pop().unwrap().1.as_ref()[0]);
        assert_eq!(Vec::from_iter(received), [0, 1, 2, 3, 4, 5, 7, 8, 9, 10]);
    });
}
