//! From protocol 6 on, new indexes and sums are counted over all records, and stored whole after the last item.

use super::*;
use stepwise_engine::{ApplyError, Draft, Worked};
use stepwise_types::{Leg, Position};

const OPENED: u64 = 900;

/// A chain with a node's stager, whose upgrade to an index and a sum is locked in for the height that it gives.
fn pending() -> (Run, u64) {
    let mut run = Run::new(&[]);
    let open = |it| json!({"open": {"account": format!("b{it}"), "owner": it % 200, "cash": it}});
    Vec::from_iter((0..OPENED).map(open)).chunks(70).for_each(|calls| drop(run.block(0, calls)));
    let enactment = run.propose(&Tally::new(2, &[BY_OWNER, POSITION]), Mode::Final).unwrap();
    run.chain.state.compile_ahead().unwrap();
    run.restart();
    (run, enactment)
}

impl Run {
    fn restart(&mut self) {
        self.chain.restart();
        self.stager = Stager::keeping(self.chain.store.clone(), &self.chain.state, None);
    }

    /// Gives the weight of that.
    fn stage_all(&self) -> u64 {
        let piece = || match self.stager.work(&self.chain.state, &|| ()).unwrap() {
            Worked::Piece { weight, .. } => Some(weight),
            Worked::Idle => None,
        };
        std::iter::from_fn(piece).sum()
    }

    /// A block whose calls move accounts from one owner to another, and open one.
    fn edit(&mut self, steps: u32) {
        let height = self.chain.state.height();
        let edit = |it| json!({"edit": {"account": format!("b{}", height * it % OPENED), "owner": it * 9}});
        let open = json!({"open": {"account": format!("c{height}"), "owner": 3, "cash": 5}});
        self.block(steps, &Vec::from_iter((1..12).map(edit).chain([open])));
    }

    /// The next block's sweep, as far as it is staged. A node that stages nothing must agree.
    fn adopted(&self) -> (Draft, Phase) {
        let mut draft = self.chain.state.draft().unwrap().adopting(&self.stager);
        draft.adopt_to(&Position::HIGHEST, u32::MAX).unwrap();
        let block = draft.propose(draft.steps(), 0, Vec::new(), Vec::new(), &|| true).unwrap().block;
        self.chain.state.draft().unwrap().apply(&block).unwrap();
        assert_eq!(draft.unstaged_weight(), 0);
        (draft, block.header.migration.phase)
    }
}

#[test]
fn registers_that_were_counted_in_the_notice_are_complete_in_block_h() {
    let (mut run, enactment) = pending();
    assert!(run.chain.state.height() + 2 < enactment);
    let counting = run.stage_all();
    while run.chain.state.height() + 1 < enactment {
        run.edit(0);
        run.restart();
        assert!(run.stage_all() < counting / 2);
    }
    assert_eq!(run.adopted().1, Phase::Finished);
    run.edit(u32::MAX);
    assert_eq!(run.chain.phase(), Phase::Finished);
}

#[test]
fn a_count_from_before_h_is_used_only_by_way_of_the_state_before_h() {
    let weights = [true, false].map(|is_shown| {
        let (mut run, enactment) = pending();
        run.stage_all();
        while run.chain.state.height() < enactment + 2 {
            run.edit(1);
            if is_shown {
                run.stager.note_commit(&run.chain.state);
            }
        }
        assert_eq!(run.adopted().1, Phase::Migrating);
        let weight = run.stage_all();
        // It does not see this block.
        run.edit(0);
        assert_eq!(run.adopted().1, Phase::Finished);
        assert_eq!(run.sweep(), Phase::Finished);
        weight
    });
    assert!(weights[0] < weights[1], "{weights:?}");
}

#[test]
fn registers_are_completed_under_a_ceiling_while_calls_change_them_and_no_run_is_stored() {
    let (mut run, enactment) = pending();
    while run.chain.state.height() < enactment {
        run.edit(0);
    }
    let ceiling = |run: &mut Run, items| run.govern(Action::Pace(Ceiling { items, steps: None }));
    ceiling(&mut run, Some(300));
    while run.chain.state.header().migration.remaining > 300 {
        run.edit(u32::MAX);
    }
    ceiling(&mut run, Some(12));
    let mut keys = Vec::new();
    while let Some(start) = run.chain.state.position().unwrap() {
        if start.leg == Leg::Merging && keys.is_empty() {
            ceiling(&mut run, Some(4));
            let far = Position { key: vec![u8::MAX], ..start.clone() };
            let mut block = run.chain.propose(0, Vec::new(), Vec::new()).block;
            block.body.governance.push(Message::Sweep(far));
            assert!(matches!(run.chain.state.draft().unwrap().apply(&block), Err(ApplyError::Invalid(_))));
        }
        keys.extend((start.leg == Leg::Merging).then_some(start.key));
        if keys.len() % 3 < 2 {
            run.stage_all();
            assert!(run.adopted().0.steps() > 0);
        }
        run.edit(u32::MAX);
        assert_eq!(run.chain.state.tree().totals_under(Range::Cells, &[0]).unwrap().items, 0);
    }
    assert!(keys.len() > 3 && keys.is_sorted(), "{keys:?}");
}
