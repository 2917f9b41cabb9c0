//! Random events in random order, judged by the crate's rules as they read on the whole history.

use super::*;
use proptest::{collection::vec, prelude::*, test_runner::TestRunner};
use std::cell::Cell;

/// An event, and where the node and the network were after it.
struct Entry {
    at: Duration,
    event: Event<Wait>,
    height: Option<Height>,
    network: Height,
}

/// Most events help, so that runs serve often. Times and heights fall on the rules' limits and on both sides of them.
fn event(kind: u8, amount: u64, now: Duration, height: Height) -> Event<Wait> {
    let (asked, is_rare) = (now.saturating_sub(Duration::from_secs(5 * amount)), amount == 7);
    match kind {
        0..4 => Installed { height: height + amount, time_ms: 0 },
        4..24 => Committed { height: height + 1, time_ms: 0 },
        24..44 => TipShown { asked, tip: height + amount % 3 },
        44..64 => CaughtUp { asked },
        64..70 => HeardFinal(height + amount),
        70..74 => LostAbove(height),
        74 => DroppedState,
        75 => Unseated,
        76..82 => Rejoined,
        82..88 => Waits(is_rare.then_some("silent")),
        88..93 => Disputed(is_rare),
        93..99 if is_rare => Obstructed(fault(false)),
        99 if is_rare => Halted(fault(false)),
        _ => Cleared,
    }
}

fn may_serve(history: &[Entry], now: Duration) -> bool {
    let last = |find: fn(&Event<Wait>) -> bool| history.iter().rposition(|entry| find(&entry.event));
    let is_barred = last(|it| matches!(it, Halted(_))).is_some()
        || last(|it| matches!(it, Obstructed(_))) > last(|it| matches!(it, Cleared))
        || last(|it| matches!(it, Unseated)) > last(|it| matches!(it, Rejoined))
        || last(|it| matches!(it, Waits(Some(_)))) > last(|it| matches!(it, Waits(None)))
        || last(|it| matches!(it, Disputed(true))) > last(|it| matches!(it, Disputed(false)));
    let height = history.last().and_then(|entry| entry.height);
    let is_confirmed = history.iter().any(|entry| {
        matches!(entry.event, TipShown { asked, tip } if Some(tip) <= height && now <= asked + TIP_LASTS)
    });
    let has_kept_up = last(|it| matches!(it, CaughtUp { .. })).is_some_and(|index| {
        let (before, since) = history.split_at(index);
        let CaughtUp { asked } = since[0].event else { unreachable!() };
        let is_block = |entry: &&Entry| matches!(entry.event, Installed { .. } | Committed { .. });
        let start = before.iter().filter(is_block).map(|entry| entry.at).fold(asked, Duration::max);
        let blocks = since.iter().filter(is_block).map(|entry| entry.at);
        let times = Vec::from_iter([start].into_iter().chain(blocks).chain([now]));
        times.windows(2).all(|pair| pair[1] <= pair[0] + FRESH)
            && since.iter().all(|entry| entry.height.is_some_and(|height| entry.network <= height + NEAR))
            && last(|it| matches!(it, Installed { .. })) < Some(index)
    });
    !is_barred && is_confirmed && has_kept_up
}

#[test]
fn a_node_serves_exactly_when_its_history_allows() {
    let steps = vec((prop_oneof![3 => Just(0u64), 1 => 0u64..8], 0u8..100, 0u64..8), 1..200);
    let (served, refused) = (Cell::new(0), Cell::new(0));
    let run = TestRunner::deterministic().run(&steps, |steps| {
        let (mut node, mut history, mut height, mut network) = (Node::new(), Vec::new(), None, 0);
        for (pause, kind, amount) in steps {
            let event = event(kind, amount, node.now, height.unwrap_or(0));
            match event {
                Installed { height: new, .. } | Committed { height: new, .. } => height = Some(new),
                DroppedState => height = None,
                HeardFinal(heard) => network = heard.max(network),
                LostAbove(kept) => network = kept.min(network),
                _ => {}
            }
            let (earlier, was) = (node.lifecycle.status().clone(), node.phase());
            node.tell(event.clone());
            prop_assert_eq!(earlier.phase(node.now, None), was, "a published status changed");
            history.push(Entry { at: node.now, event, height, network });
            for pause in [0, 5 * pause] {
                let serves = node.pass(Duration::from_secs(pause)) == Phase::Serving;
                prop_assert_eq!(serves, may_serve(&history, node.now));
                if serves { &served } else { &refused }.update(|count| count + 1);
            }
        }
        Ok(())
    });
    run.unwrap();
    assert!(served.get().min(refused.get()) > 5000, "{served:?} served, and {refused:?} did not");
}
