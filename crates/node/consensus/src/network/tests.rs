use super::*;
use crate::protocol::tests::founded;
use stepwise_host::sim;

#[test]
fn addresses_that_never_finish_their_handshakes_keep_no_validator_out() {
    [1, 12].into_iter().for_each(validators_get_in_beside);
}

fn validators_get_in_beside(strangers: usize) {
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
        // The simulation's addresses are in one subnet up to this number.
        for stranger in std::iter::repeat_with(|| sim.machine()).skip(256).step_by(256).take(strangers) {
            let (host, target) = (stranger.boot(), machines[0].address());
            host.clone().spawn("dial", async move {
                let mut silent = Vec::new();
                loop {
                    silent.extend(host.context().unwrap().dial(target).await);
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
        assert_eq!(listener.sync.peers().len(), 3);
    });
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
        Directory::new(oracle, keys[1].identity.public(), committee.clone(), 4).set(&known).unwrap();
        let mut ends =
            Vec::from_iter((0..=10).map(|number| bare.register(number, Quota::per_second(NZU32!(8)))));
        let _running = bare.start();
        sim.host().sleep(Duration::from_secs(3)).await;
        for (number, (sender, _)) in (0u8..).zip(&mut ends) {
            commonware_p2p::Sender::send(sender, Recipients::All, vec![number], false);
        }
        sim.host().sleep(Duration::from_secs(1)).await;

        let Channels { votes, certificates, certificate_repair, shards, block_repair } =
            network.open(committee).0;
        let library = [votes, certificates, certificate_repair, shards, block_repair].map(|(_, inbox)| inbox);
        let own = [network.roll_call, links.transactions, links.governance, links.pace, links.sync];
        let inboxes = library.into_iter().chain(own.map(|link| link.inbox));
        let received = inboxes.map(|inbox| inbox.try_pop().unwrap().1.as_ref()[0]);
        assert_eq!(Vec::from_iter(received), [0, 1, 2, 3, 4, 5, 7, 8, 9, 10]);
    });
}
