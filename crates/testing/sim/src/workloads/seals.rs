//! A client that keeps the latest seal it has seen. A node that is shown one must serve nothing older.

use crate::{
    Answer, Question, Said,
    run::{World, account_id},
};
use stepwise_chain::{Request, Response};
use stepwise_node::Node;
use stepwise_trust::{Relation, Sealed};

pub async fn run(world: &World) {
    let mut held: Option<Sealed> = None;
    while !world.is_settling() {
        world.host.sleep(world.up_to(4 * world.block_time())).await;
        // Members are told of a loss, and forget its blocks.
        held.take_if(|held| !world.is_kept(&held.header));
        let site = world.pick(&world.public());
        if let Some(sealed) = held.clone() {
            show_and_read(world, site, sealed).await;
        }
        held = held.into_iter().chain(latest_seal(world, site)).max_by_key(|it| it.header.height);
    }
}

fn latest_seal(world: &World, site: usize) -> Option<Sealed> {
    let node = world.endpoints[site].node()?;
    let header = node.serving().ok()?.header().clone();
    Some(Sealed { seal: node.history().ok()?.seal(header.height).ok()??, header })
}

async fn show_and_read(world: &World, site: usize, sealed: Sealed) {
    let (question, header) = (Question::Account { account: account_id(1) }, sealed.header.clone());
    let text = question.text();
    let ask =
        async move |node: Node| (node.answer(Request::Show(sealed.into())).await, node.query(text).await);
    let Some((Response::Shown(relation), read)) = world.endpoints[site].request(ask).await else { return };
    world.count(if relation == Relation::Behind {
        "seals shown to a node that lacked them"
    } else {
        "seals shown"
    });
    if let Ok((height, answer)) = read
        && relation != Relation::Unknown
        && world.is_kept(&header)
    {
        let (time, said) = (world.now(), Said::Read(question, Ok(answer)));
        world.record.lock().answers.push(Answer { site, time, height, least: header.height, said });
    }
}
