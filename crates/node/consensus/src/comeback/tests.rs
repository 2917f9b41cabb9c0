//! How often one validator calls the roll. No peer runs, so a large committee is cheap.

use crate::{Ancestors, App, Network, Seat, StartingPoint, protocol::tests::founded};
use futures::future::{BoxFuture, pending};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use stepwise_host::sim;
use stepwise_types::{Block, Hash, Header, Seal, quorum};

struct Idle;

impl App for Idle {
    fn propose(&self, _: Ancestors, _: Hash) -> BoxFuture<'_, Option<Block>> {
        Box::pin(pending())
    }

    fn verify(&self, _: Arc<Block>, _: Ancestors) -> BoxFuture<'_, bool> {
        Box::pin(pending())
    }

    fn finalized(&self, _: Arc<Block>, _: Option<Seal>) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn entered(&self, _: u64) {}
}

/// The pauses between the calls of one minute that nobody answers, in milliseconds. Before that minute
/// the validator is one peer short of a quorum, and must not call.
fn pauses_ms(size: usize) -> Vec<u128> {
    let (keys, genesis) = founded(size);
    let first: Header = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    sim::run(1, |sim| async move {
        let (machine, absent) = (sim.machine(), sim.machine().address().to_string());
        let (host, identities) = (machine.boot(), Vec::from_iter(keys.iter().map(|it| it.identity.public())));
        let peers = identities.iter().map(|&peer| (peer, absent.clone())).collect();
        let (mut network, _links) =
            Network::start(&host, &keys[0], &genesis, machine.address(), &peers).await.unwrap();
        let connected = Arc::new(Mutex::new(identities[1..quorum(size) - 1].to_vec()));
        network.roll_call.connected = connected.clone();
        let calls = Arc::new(Mutex::new(Vec::new()));
        let (seen, clock) = (calls.clone(), host.clone());
        crate::hooks::rewrite_sent(&mut network.roll_call, move |call| {
            seen.lock().push(clock.elapsed());
            call
        });
        let _voter = network
            .vote(Arc::new(Idle), Seat::new(network.committee().clone(), StartingPoint::Anchor(first)))
            .await
            .unwrap();

        host.sleep(Duration::from_secs(10)).await;
        assert_eq!(*calls.lock(), []);
        connected.lock().push(identities[size - 1]);
        host.sleep(Duration::from_secs(60)).await;
        calls.lock().windows(2).map(|pair| (pair[1] - pair[0]).as_millis()).collect()
    })
}

#[test]
fn among_many_the_pause_doubles_up_to_a_limit() {
    let seconds: Vec<_> = pauses_ms(500).iter().map(|ms| ms / 1000).collect();
    assert_eq!(seconds, [2, 4, 8, 8, 8, 8, 8, 8]);
}

#[test]
fn among_sixty_the_pause_stays_short() {
    let pauses = pauses_ms(60);
    assert!(pauses.len() > 200 && pauses.iter().all(|&ms| ms < 300), "{pauses:?}");
}

#[test]
fn a_roll_call_and_its_answers_are_pinned() {
    use super::{Answer, Message, Testimony, encode};
    let nonce = [7; 32];
    assert_eq!(encode(&Message::Call { nonce }), [&[0], &nonce[..]].concat());
    let answer = || {
        let (certificates, votes) = ([Some(vec![8]), None, None, None], [None, Some(vec![9])]);
        let testimony = Box::new(Testimony { certificates, votes, tip: None });
        Answer { nonce, informed: true, stuck: false, testimony }
    };
    let bytes = [&nonce[..], b"\x01\0", b"\x01\x01\0\0\0\x08\0\0\0", b"\0\x01\x01\0\0\0\x09", b"\0"].concat();
    for (tag, kind) in (1..).zip([Message::Answer, Message::Restarted, Message::Doubtful]) {
        assert_eq!(encode(&kind(answer())), [&[tag], &bytes[..]].concat());
    }
    assert_eq!(encode(&[Message::LostRecord, Message::Stopped]), [4, 5]);
}
