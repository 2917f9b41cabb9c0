//! Calls that share an envelope, and what a client is told about a call that waits.

use super::*;
use stepwise_types::{Envelope, Signature, api::WaitReason};

fn envelope(member: u16, number: u64, calls: usize, bytes: usize) -> Vec<Arc<Checked>> {
    let (nonce, texts) = (Nonce(u128::from(number).to_be_bytes()), vec![" ".repeat(bytes); calls]);
    let envelope = Envelope::new(key(member), None, 50, nonce, None, texts).unwrap();
    envelope
        .calls(None, Signature::default())
        .map(|it| Checked::vouched(&Hash::default(), it).into())
        .collect()
}

fn order(queue: &Queue) -> Vec<(u64, u16)> {
    let offered = queue.in_block_order(0, u64::MAX, &|_| true);
    offered.map(|(it, _)| (number(it), it.part.as_ref().unwrap().index)).collect()
}

#[test]
fn members_calls_are_mixed_and_each_envelopes_keep_their_order() {
    let mut queue = queue();
    queue.hold(10_000);
    // A peer's copy of the envelope's end has come first.
    envelope(0, 0, 100, 2).drain(50..).for_each(|it| queue.insert_copy(key(9), Label::new((0, 0), true), it));
    let own = envelope(0, 0, 100, 2)
        .into_iter()
        .take(50)
        .chain((1..4).flat_map(|it| envelope(it, it.into(), 100, 2)));
    own.for_each(|it| assert!(queue.queue.insert(it, || None).is_some()));
    let order = order(&queue);
    assert!(order.windows(2).all(|pair| pair[0].0 != pair[1].0), "{order:?}");
    assert!((0..4).all(|number| order.iter().filter(|it| it.0 == number).map(|it| it.1).eq(0..100)));
}

#[test]
fn an_envelope_counts_whole_until_its_last_call_leaves() {
    let (mut queue, calls) = (queue(), envelope(0, 0, 100, 2000));
    calls.iter().for_each(|it| assert!(queue.queue.insert(it.clone(), || None).is_some()));
    assert!((400_000..500_000).contains(&queue.totals().bytes));
    queue.finalized(2, &receipts(&calls[1..]), &volume(&calls[1..]), |_| false);
    assert!((200_000..210_000).contains(&queue.totals().bytes));
    queue.finalized(3, &receipts(&calls[..1]), &volume(&calls[..1]), |_| false);
    assert_eq!((queue.totals().bytes, queue.sums.accepted_bytes), (0, 0));
}

#[test]
fn a_batch_of_late_calls_counts_their_whole_envelopes() {
    let mut queue = queue();
    (0..10).for_each(|number| _ = queue.queue.insert(envelope(0, number, 100, 2000).swap_remove(0), || None));
    assert_eq!(queue.batch(1).transactions().count(), 3);
}

#[test]
fn a_waiting_call_is_told_its_reason_and_about_its_block() {
    let mut queue = queue_among(4);
    queue.fill(0, 0..1500);
    let outlook = |queue: &Node, number| queue.outlook(&queue.id(number)).unwrap();
    assert_eq!(outlook(&queue, 0), (WaitReason::NextBlock, Some(queue.height() + 1)));
    (0..2).for_each(|_| drop(queue.take(CAPACITY)));
    let told = [350, 1450].map(|number| (number, outlook(&queue, number)));
    assert_eq!(told.map(|(_, (reason, _))| reason), [WaitReason::Backlog, WaitReason::Queued]);
    let held = queue.id(1499);
    queue.hold_back([(held, true)]);
    assert_eq!(outlook(&queue, 1499), (WaitReason::Held, None));
    for (number, (_, expected)) in told {
        while !queue.take(CAPACITY).contains(&number) {}
        assert_eq!(Some(queue.height()), expected);
    }
}
