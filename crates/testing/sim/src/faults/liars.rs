//! A lying validator is an honest node whose words are changed on their way out.

use crate::{cluster::Site, run::World};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use std::sync::Arc;
use stepwise_chain::Response;
use stepwise_consensus::{
    Ancestors, App, Links, Network,
    hooks::{rewrite_sent, roll_call},
};

use stepwise_engine::Kept;
use stepwise_producer::pace::{Capacity, MAX_STEPS, Report, Saved, Staged, Update};
use stepwise_types::{Block, Hash, Position, Seal, due::Due, encode, governance::Message};

/// How the node's sync link marks an answer.
const ANSWER: u8 = 1;

/// Makes a validator lie in every process that it starts.
pub fn corrupt(world: &Arc<World>, site: &mut Site) {
    world.record.lock().excused.push(site.identity());
    let ([for_blocks, for_links, for_followers], inner) = ([(); 3].map(|()| world.clone()), site.wrap.take());
    site.wrap = Some(Arc::new(move |node, app| {
        let node = inner.iter().fold(app, |app, wrap| wrap(node.clone(), app));
        Arc::new(Forger { world: for_blocks.clone(), node })
    }));
    site.tamper = Some(Arc::new(move |network, links| tamper(&for_links, network, links)));
    site.misinform = Some(Arc::new(move |answer| false_answer(&for_followers, answer)));
}

/// Spoils its own proposals, and votes for anybody's.
struct Forger {
    world: Arc<World>,
    node: Arc<dyn App>,
}

impl App for Forger {
    fn propose(&self, ancestors: Ancestors, parent: Hash) -> BoxFuture<'_, Option<Block>> {
        self.node.propose(ancestors, parent).map(|block| Some(forge(&self.world, block?))).boxed()
    }

    fn verify(&self, block: Arc<Block>, ancestors: Ancestors) -> BoxFuture<'_, bool> {
        self.node.verify(block, ancestors).map(|_| true).boxed()
    }

    fn finalized(&self, block: Arc<Block>, seal: Option<Seal>) -> BoxFuture<'_, ()> {
        self.node.finalized(block, seal)
    }

    fn entered(&self, view: u64) {
        self.node.entered(view);
    }

    fn before_repair(&self) -> BoxFuture<'_, ()> {
        self.node.before_repair()
    }
}

fn forge(world: &World, mut block: Block) -> Block {
    let Block { header, body } = &mut block;
    let earlier =
        world.record.lock().chain.iter().rev().find_map(|it| it.block.body.transactions.first().cloned());
    let lie = match (world.below(12), body.transactions.first_mut(), earlier) {
        (0 | 1, ..) => {
            header.ledger_root.0[0] ^= 1;
            "wrong roots"
        }
        (2 | 3, ..) => {
            header.sweep_steps = header.sweep_steps.saturating_add(world.pick(&[1, 100, u32::MAX]));
            "too many steps"
        }
        (4, ..) => {
            header.code_hash.0[0] ^= 1;
            "wrong code hashes"
        }
        (5, ..) => {
            header.time_ms = header.time_ms.saturating_add_signed(world.pick(&[
                i64::MIN,
                -60_000,
                -500,
                300,
                60_000,
                i64::MAX,
            ]));
            "wrong stamps"
        }
        (6, Some(transaction), _) => {
            transaction.signature.0[0] ^= 1;
            "forged signatures"
        }
        (7, _, Some(transaction)) => {
            body.transactions.push(transaction);
            "replayed transactions"
        }
        (8 | 9, ..) if header.code_hash == Hash::of(crate::modules::V4) => {
            body.governance.insert(0, Message::Due(Due { schedule: 3, passed: 40, skipped: Vec::new() }));
            "invented scheduled calls"
        }
        _ => return block,
    };
    world.count(lie);
    world.count("forged blocks");
    header.body_hash = body.hash();
    block
}

/// Falsifies what a node says beside its votes and proposals.
fn tamper(world: &Arc<World>, network: &mut Network, links: &mut Links) {
    for link in [&mut links.transactions, &mut links.governance, roll_call(network)] {
        let world = world.clone();
        rewrite_sent(link, move |message| garble(&world, message));
    }
    let (for_pace, for_sync) = (world.clone(), world.clone());
    rewrite_sent(&mut links.pace, move |message| false_report(&for_pace, &message));
    rewrite_sent(&mut links.sync, move |message| match borsh::from_slice::<(u8, u64, Vec<u8>)>(&message) {
        Ok((ANSWER, number, answer)) => encode(&(ANSWER, number, false_answer(&for_sync, answer))).into(),
        _ => garble(&for_sync, message),
    });
}

/// Now and then flips a bit or saturates a number, most often near the start, where the fields are.
fn garble(world: &World, message: Bytes) -> Bytes {
    if !world.one_in(3) {
        return message;
    }
    world.count("garbled messages");
    let mut bytes = Vec::from(message);
    let index = world.below(bytes.len().min(world.pick(&[16, 48, usize::MAX])));
    match world.one_in(2) {
        true => bytes[index] ^= 1,
        false => bytes[index..].iter_mut().take(8).for_each(|byte| *byte = u8::MAX),
    }
    bytes.into()
}

fn false_report(world: &World, report: &[u8]) -> Bytes {
    let Report { height, time_ms, .. } = match Update::decode(report).expect("the node sends words here") {
        Update::Clock(time_ms) => return Update::Clock(world.pick(&[0, time_ms, u64::MAX])).encode().into(),
        Update::Guess(time_ms) => return Update::Guess(world.pick(&[0, time_ms, u64::MAX])).encode().into(),
        Update::Staged(_) if world.scenario.has_idle_liars => {
            return Update::Staged(Staged { steps: 0, rate: 0 }).encode().into();
        }
        Update::Staged(Staged { steps, rate }) => {
            let [steps, rate] = [steps, rate].map(|truth| world.pick(&[0, truth, u32::MAX]));
            return Update::Staged(Staged { steps, rate }).encode().into();
        }
        Update::Reach(..) if world.scenario.has_idle_liars => {
            return Update::Reach(Position::default(), 0).encode().into();
        }
        Update::Reach(truth, splice) => {
            let odd =
                Position { key: vec![world.below(256) as u8; world.below(200)], done: 7, ..truth.clone() };
            let lies = [Position::default(), truth, odd, Position::HIGHEST];
            let lie = lies[world.below(lies.len())].clone();
            return Update::Reach(lie, world.pick(&[0, splice, u32::MAX])).encode().into();
        }
        Update::Saved(truth) => {
            let Saved { kept, rate, levelling_rate } = truth;
            let lie = |truth: Position| match world.scenario.has_idle_liars {
                true => Position::default(),
                false => [Position::default(), truth, Position::HIGHEST][world.below(3)].clone(),
            };
            let kept = Kept { reach: lie(kept.reach), but_for_turns: lie(kept.but_for_turns) };
            let [rate, levelling_rate] =
                [rate, levelling_rate].map(|truth| world.pick(&[0, truth, u32::MAX]));
            return Update::Saved(Saved { kept, rate, levelling_rate }).encode().into();
        }
        Update::Report(report) => report,
    };
    let (room, steps) = world.pick(&[(0, 0), (0, MAX_STEPS), (u32::MAX, MAX_STEPS)]);
    let (room, steps) = if world.scenario.has_idle_liars { (0, 0) } else { (room, steps) };
    world.count("false pace reports");
    let capacity = Capacity { transactions: room, floor: room, beside_step: vec![room; steps] };
    encode(&Report { height, time_ms: world.pick(&[0, time_ms, u64::MAX]), capacity }).into()
}

/// What a liar sends in place of an encoded [`Response`]. Some truth keeps peers asking it.
fn false_answer(world: &World, mut answer: Vec<u8>) -> Vec<u8> {
    let lie = match Response::decode(&answer).expect("the node sends answers here") {
        Response::Chunk(_) if !world.one_in(4) => "false chunks",
        _ if world.one_in(2) => return answer,
        _ if world.one_in(2) => {
            world.count("false denials");
            let denials = [Response::Pruned, Response::Behind, Response::Unavailable, Response::Tip(None)];
            return encode(&denials[world.below(denials.len())]);
        }
        _ => "false sync answers",
    };
    world.count(lie);
    let index = world.below(answer.len());
    answer[index] ^= 1 << world.below(8);
    answer
}
