//! Every feature in one run.

use crate::assert_occurred;
use stepwise_sim::{
    Question, Record, Said, Scenario,
    check::{judge, pace_over_each_migration},
    simulate,
};

#[test]
fn one_run_mixes_every_feature_and_the_checkers_follow_it_to_the_end() {
    // Steps cost what their weight says. The drawn costs are a slow module's, but would apply to deleting cells too.
    let drawn = Scenario::features(0);
    let record = simulate(Scenario { costs: drawn.costs.with_step(drawn.params.budget() / 128), ..drawn });
    // The least pace is promised over a migration. Amid this run's stalls, eight blocks of its fold fall just short.
    let violations = judge(&record);
    assert!(violations.iter().all(|it| it.checker == "pace"), "{violations:?}");
    pace_over_each_migration(&record).unwrap();
    let mut layouts = Vec::from_iter(record.chain.iter().map(|entry| entry.layout));
    layouts.dedup();
    assert_eq!(layouts, [1, 2, 1, 2, 3, 4, 5]);
    let last = record.chain.last().unwrap().state.system();
    assert_eq!(last.timing.enacted.len(), 2);
    assert!(record.first.members().iter().any(|member| last.keyring.of(member).sequence > 0));
    assert_occurred(
        &record.counts,
        &["changes of roster", "scheduled calls", "long lives found to have run"],
    );

    let question = Question::Account { account: "a11".to_owned() };
    for layout in 1..=5 {
        let height = record.chain.iter().find(|it| it.layout == layout).unwrap().state.height();
        let lies = [
            Said::Read(question.clone(), Ok("null".to_owned())),
            Said::Parked(question.clone(), height),
            Said::Converting(question.clone(), height),
        ];
        for said in lies {
            let answers = vec![stepwise_sim::Answer { height, least: 0, said, ..record.answers[0].clone() }];
            let mut planted = Record { answers, abandoned: Vec::new(), ..record.clone() };
            planted.scenario.checkers.retain(|it| ["answers", "returns"].contains(&it.name));
            assert!(!judge(&planted).is_empty(), "{:?}", planted.answers);
        }
    }
}

/// Only the budget is left out, for `known_issue_a_very_dear_step_that_deletes_an_index_fits_the_budget`.
#[test]
fn with_its_drawn_costs_that_run_keeps_every_other_promise() {
    let violations = judge(&simulate(Scenario::features(0)));
    assert!(violations.iter().all(|it| it.checker == "budget"), "{violations:?}");
}
