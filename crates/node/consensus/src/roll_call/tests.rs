//! How often one validator calls the roll. No peer runs, so a large committee is cheap.

use super::wire::{Call, Message, Reply};
use crate::{Ancestors, App, Network, Seat, StartingPoint, certificates::Evidence, protocol::tests::founded};
use futures::future::{BoxFuture, pending};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use stepwise_host::sim;
use stepwise_signer::{Answer, Join, Standing};
use stepwise_types::{Block, Hash, Header, Seal, encode, quorum};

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
        let connected = tokio::sync::watch::Sender::new(identities[1..quorum(size) - 1].to_vec());
        network.transport.roll_call.connected = connected.clone();
        let calls = Arc::new(Mutex::new(Vec::new()));
        let (seen, clock) = (calls.clone(), host.clone());
        crate::hooks::rewrite_sent(&mut network.transport.roll_call, move |call| {
            if matches!(borsh::from_slice(&call), Ok(Message::Call(_))) {
                seen.lock().push(clock.elapsed());
            }
            call
        });
        let _voter = network
            .vote(Arc::new(Idle), Seat::new(network.committee().clone(), StartingPoint::Anchor(first)))
            .await
            .unwrap();

        host.sleep(Duration::from_secs(10)).await;
        assert_eq!(*calls.lock(), []);
        connected.send_modify(|peers| peers.push(identities[size - 1]));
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
    let nonce = [7; 32];
    let (certificates, votes) = ([Some(vec![8]), None, None, None], [None, Some(vec![9])]);
    let bytes = [&b"\x01\x01\0\0\0\x08\0\0\0"[..], b"\0\x01\x01\0\0\0\x09", b"\0"].concat();
    assert_eq!(encode(&Evidence { certificates, votes, tip: None }), bytes);
    assert_eq!(encode(&Message::Inquiry { nonce, end: 9 }), encode(&(6u8, nonce, 9u64)));
    assert_eq!(encode(&Message::TermIsOpen { nonce }), encode(&(7u8, nonce)));
    assert_eq!(encode(&[Message::Stopped, Message::WitnessIsDown]), [5, 10]);
}

#[test]
fn a_call_with_a_mark_and_its_reply_are_pinned() {
    let (nonce, key) = ([7; 32], &founded(4).0[0].identity);
    let join = Join::sign(&Hash([2; 32]), key, 5);
    let signature = key.sign(&[&b"stepwise-join-v1"[..], &[2; 32], &[5, 0, 0, 0]].concat());
    let (standing, numbers) = (Standing::Joining, vec![5, 6]);
    let call = Call {
        nonce,
        standing,
        is_signing: false,
        has_remote_witness: true,
        join: Some(join.clone()),
        numbers,
    };
    assert_eq!(
        encode(&Message::Call(call)),
        encode(&(8u8, nonce, [1u8, 0, 1, 1], 5u32, signature, [2u32, 5, 6]))
    );
    let answer = Some(Answer { standing: Standing::Informed, number: 6, acknowledged: 5 });
    let evidence =
        Box::new(Evidence { certificates: Default::default(), votes: Default::default(), tip: None });
    let joins = vec![(key.public(), join)];
    let reply = Reply { nonce, answer, is_stuck: true, has_remote_witness: false, joins, evidence };
    let bytes = (9u8, nonce, [1u8, 3], [6u32, 5], [1u8, 0], 1u32, key.public(), 5u32, signature, [0u8; 7]);
    assert_eq!(encode(&Message::Reply(reply)), encode(&bytes));
}

/// Starts one of four validators with no mark, among peers that answer each call as 0.6.0 would, with this `tag`.
fn standing_among_0_6_0(tag: u8, has_record: bool) -> Standing {
    let (keys, genesis) = founded(4);
    let first: Header = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    sim::run(1, |sim| async move {
        let machines = Vec::from_iter(keys.iter().map(|_| sim.machine()));
        let places = keys.iter().zip(&machines);
        let peers =
            places.clone().map(|(keys, at)| (keys.identity.public(), at.address().to_string())).collect();
        let mut networks = Vec::new();
        for (keys, machine) in places {
            networks.push(
                Network::start(&machine.boot(), keys, &genesis, machine.address(), &peers).await.unwrap().0,
            );
        }
        let seat = Seat::new(networks[0].committee().clone(), StartingPoint::Anchor(first));
        networks[0].vote(Arc::new(Idle), seat).await.unwrap().unwrap().caught_up();
        let mut standing = None;
        for _ in 0..100 {
            sim.host().sleep(Duration::from_millis(50)).await;
            for link in networks[1..].iter().map(|network| &network.roll_call) {
                while let Some((caller, message)) = link.try_recv() {
                    if let Message::Call(call) = borsh::from_slice(&message).unwrap() {
                        standing = Some(call.standing);
                        link.send(
                            caller,
                            encode(&(tag, call.nonce, has_record, false, Evidence::default())).into(),
                        );
                    }
                }
            }
        }
        standing.unwrap()
    })
}

#[test]
fn no_answer_of_0_6_0_allows_a_join() {
    for (tag, has_record) in [(1, true), (1, false), (2, true), (3, true)] {
        assert_eq!(standing_among_0_6_0(tag, has_record), Standing::Unmarked);
    }
}
