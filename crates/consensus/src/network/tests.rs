use super::*;
use crate::{protocol::tests::founded, sim};

#[test]
fn one_address_that_never_finishes_its_handshakes_keeps_no_validator_out() {
    let (keys, genesis) = founded(60);
    sim::run(1, |sim| async move {
        let machines = Vec::from_iter(keys.iter().map(|_| sim.machine()));
        let places = keys.iter().zip(&machines);
        let peers = places.map(|(keys, at)| (keys.identity.public(), at.address().to_string())).collect();
        let start = async |index: usize| {
            let (host, listen) = (machines[index].boot(), machines[index].address());
            Network::start(&host, &keys[index], &genesis, listen, &peers).await.unwrap().1
        };
        let listener = start(0).await;
        // The simulation's addresses are in one subnet up to this number.
        let stranger = std::iter::repeat_with(|| sim.machine()).nth(256).unwrap().boot();
        let (host, target) = (stranger.clone(), machines[0].address());
        stranger.spawn("dial", async move {
            let mut silent = Vec::new();
            loop {
                silent.extend(host.context().unwrap().dial(target).await);
                host.sleep(Duration::from_millis(1)).await;
            }
        });
        sim.host().sleep(Duration::from_secs(2)).await;
        // These dial validator 0.
        for index in [2, 4, 6] {
            start(index).await;
        }
        sim.host().sleep(Duration::from_secs(3)).await;
        assert_eq!(listener.sync.peers().len(), 3);
    });
}
