//! Merges accounts under layout 5, and calls them by their new numbers.

use super::payments::{draw_account, draw_hold, follow};
use crate::{
    Call, Question,
    jobs::number_of,
    run::{World, account_id},
};
use futures::future::join_all;

const ROUNDS: usize = 12;

/// The account whose future number another member takes as an id.
const VICTIM: usize = 4;

pub async fn run(world: &World) {
    let squatted = number_of(&account_id(VICTIM));
    follow(world, &world.sign(VICTIM + 1, Call::Open { account: squatted.clone() }, 60)).await;
    world.wait(|state| state.system().layout == 5).await;
    let name = |index| if world.one_in(3) { number_of(&account_id(index)) } else { account_id(index) };
    for _ in 0..ROUNDS {
        let (index, other) = (draw_account(world), world.pick(&[VICTIM, draw_account(world)]));
        let (hold, amount) = (draw_hold(world, index), world.below(90) as u64);
        // Every third account has the same owner.
        let calls = [
            Call::Merge { account: name(index), into: name(index + world.pick(&[0, 1, 3, 3, 6, 9])) },
            Call::Transfer { from: name(index), to: name(other), amount },
            Call::ReleaseHold { account: name(index), hold },
            Call::Transfer { from: name(index), to: squatted.clone(), amount },
            Call::Transfer { from: squatted.clone(), to: name(other), amount: 0 },
        ];
        let signed = calls.map(|call| world.sign(index, call, 30));
        join_all(signed.iter().map(|transaction| follow(world, transaction))).await;
        for question in
            [Question::Account { account: name(other) }, Question::Holds { account: name(index), after: 0 }]
        {
            world.read(world.pick(&world.public()), question).await;
        }
        let row = world.latest().query(&Question::Account { account: account_id(index) }.text());
        if row.is_ok_and(|row| row != "null" && !row.contains(&format!("{:?}", account_id(index)))) {
            world.count("merged accounts");
        }
    }
}
