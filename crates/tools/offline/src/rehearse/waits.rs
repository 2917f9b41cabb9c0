//! Follows the large accounts of a fold, and the calls that wait for them, as a node's pool does.

use crate::Error;
use serde::Serialize;
use std::{collections::BTreeMap, mem};
use stepwise_engine::{Job, State};
use stepwise_types::{Height, Transaction, governance::Message};

/// How long a large account could not be used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Wait {
    /// The account's id.
    pub account: String,
    /// The blocks that a payment missed, if it came for the first block in which the account had a job.
    pub blocks: u64,
}

#[derive(Default)]
pub struct Waits {
    /// The first block of each open job.
    since: BTreeMap<String, Height>,
    pub held_back: Vec<Transaction>,
    pub longest: Option<Wait>,
}

impl Waits {
    /// Takes out of `calls` those that wait for an account.
    pub fn hold_back(&mut self, state: &State, calls: &mut Vec<Transaction>) -> Result<(), Error> {
        let awaited = state.awaited_by(&Vec::from_iter(calls.iter().map(|it| it.call.as_str())))?;
        let mut awaited = awaited.into_iter();
        self.held_back.extend(calls.extract_if(.., |_| awaited.next().flatten().is_some()));
        Ok(())
    }

    /// The calls that can run after `state`: those that were held back, and then those `arriving`.
    pub fn runnable(&mut self, state: &State, arriving: Vec<Transaction>) -> Result<Vec<Transaction>, Error> {
        let mut calls = mem::take(&mut self.held_back);
        calls.extend(arriving);
        self.hold_back(state, &mut calls)?;
        Ok(calls)
    }

    /// Notes the jobs that the block of `state` began or ended.
    pub fn follow(&mut self, state: &State) {
        let is_open = |account: &String| jobs(state).iter().any(|job| job.account == *account);
        for (account, since) in self.since.extract_if(.., |account, _| !is_open(account)) {
            let blocks = state.height() + 1 - since;
            if self.longest.as_ref().is_none_or(|longest| blocks > longest.blocks) {
                self.longest = Some(Wait { account, blocks });
            }
        }
        for job in jobs(state) {
            self.since.entry(job.account.clone()).or_insert(state.height());
        }
    }
}

/// Asks for every large account that the sweep has come upon, so that its wait is measured too.
pub fn demands(state: &State) -> Vec<Message> {
    jobs(state)
        .iter()
        .filter(|job| !job.is_demanded)
        .map(|job| Message::Demand(job.account.clone()))
        .collect()
}

fn jobs(state: &State) -> &[Job] {
    state.system().open_migration().map_or(&[], |migration| migration.jobs.all())
}
