//! A member that sends more than blocks hold.

use crate::{
    Call,
    run::{World, account_id},
};
use stepwise_node::{Node, Refused, TransactionStatus};

/// A transfer is padded with so many spaces, and then weighs about this much.
const PADDING: usize = 1490;
const CALL_WEIGHT: u64 = 200_000;

/// The flood lasts at least this many blocks, and each call may wait as many as this.
const FLOOD_BLOCKS: u64 = 10;
const EXPIRY_BLOCKS: u64 = 30;

/// The account that pays.
const FLOODER: usize = 2;

pub async fn run(world: &World) {
    let start = world.latest().height() + world.below(12) as u64;
    world.wait(|state| state.height() >= start).await;
    let (mut taken, mut was_refused) = (Vec::new(), false);
    while !was_refused || world.latest().height() < start + FLOOD_BLOCKS {
        let call = Call::Transfer { from: account_id(FLOODER), to: account_id(1), amount: 1 };
        let sign = |_| world.sign_padded(FLOODER, call.clone(), PADDING, EXPIRY_BLOCKS);
        let batch = Vec::from_iter((0..3 * world.scenario.params.block_weight / CALL_WEIGHT).map(sign));
        let (site, height) = (world.pick(&world.public()), world.latest().height());
        let verdicts = world.endpoints[site].request(async move |node: Node| node.submit(batch).await).await;
        for verdict in verdicts.unwrap_or_default() {
            match verdict {
                Ok(id) => taken.push((site, id)),
                Err(Refused::Full | Refused::Queued) => {
                    was_refused = true;
                    world.count("calls refused by a full pool");
                }
                Err(_) => {}
            }
        }
        world.wait(|state| state.height() > height).await;
    }
    for (site, id) in taken {
        while world.status(site, id) == Some(TransactionStatus::Pending) {
            world.host.sleep(world.block_time()).await;
        }
    }
}
