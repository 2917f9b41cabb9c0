//! What a watcher of commits sees through crashes.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    sync::{Arc, Mutex},
};
use stepwise_chain::{Options, Watcher};
use stepwise_engine::State;
use stepwise_fixtures::chain::{H, Machine, advance};
use stepwise_state::Store;
use stepwise_types::{Height, encode};

/// The blocks that it has seen, each with whether the store had committed it.
#[derive(Debug, Default)]
struct Seen(Mutex<BTreeSet<(Height, bool)>>);

impl Watcher for Seen {
    fn before_commit(&self, [parent, state]: [&State; 2], store: &Store) {
        assert_eq!(store.latest().1, encode(parent.header()));
        self.0.lock().unwrap().insert((state.height(), false));
    }

    fn after_commit(&self, state: &State, store: &Store) {
        assert_eq!(store.latest().1, encode(state.header()));
        self.0.lock().unwrap().insert((state.height(), true));
    }

    fn before_checkpoint(&self) {}
}

#[test]
fn no_crash_hides_either_side_of_a_block_from_the_watcher() {
    let seen = RefCell::<Arc<Seen>>::default();
    let run = |machine: &Machine| {
        let options = Options { watcher: Some(seen.borrow().clone()), ..Options::default() };
        machine.open_with(options).and_then(|data| advance(&data, H + 1)).is_ok()
    };
    Machine::at(H - 1).crash_at_every_write(run, |machine, _| {
        assert!(run(machine));
        assert!(seen.take().0.lock().unwrap().is_superset(&[(H, false), (H, true)].into()));
    });
}
