//! Follows the calls that wait for a large account of a fold or for a new register, as a node's pool does.

use super::pool::PATIENCE_BLOCKS;
use crate::{Error, compare::shortened};
use serde::Serialize;
use std::{collections::BTreeMap, mem};
use stepwise_engine::{Job, State};
use stepwise_types::{Height, Transaction, governance::Message};

/// The kind of change by which calls wait long for a register that the migration builds.
pub const WAITS_FOR_REGISTER: &str = "waits-for-register";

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
    /// Whether the next block cannot read some register.
    is_building: bool,
    /// The calls that need one, the first of all those, and the blocks that this has missed.
    pub for_registers: Vec<Transaction>,
    first_for_register: Option<(String, usize)>,
}

impl Waits {
    /// Keeps calls that a block has set aside, if they wait for a register. Gives how many it has not kept.
    pub fn set_aside(&mut self, state: &State, calls: Vec<Transaction>) -> u64 {
        if !self.is_building || state.system().progress().parked > 0 {
            return calls.len() as u64;
        }
        if let (None, Some(first)) = (&self.first_for_register, calls.first()) {
            self.first_for_register = Some((shortened(&first.call), 1));
        }
        self.for_registers.extend(calls);
        0
    }

    /// Says so if calls have waited for a register for longer than any call may wait.
    pub fn problem(&self) -> Option<String> {
        let (call, blocks) =
            self.first_for_register.as_ref().filter(|(_, blocks)| *blocks > PATIENCE_BLOCKS)?;
        Some(format!(
            "calls such as {call} wait {blocks} blocks for a register that the migration builds, so they may expire. \
             Read it only in a later upgrade, or give --accept {WAITS_FOR_REGISTER}"
        ))
    }

    /// Takes out of `calls` those that wait for an account.
    pub fn hold_back(&mut self, state: &State, calls: &mut Vec<Transaction>) -> Result<(), Error> {
        let awaited = state.awaited_by(&Vec::from_iter(calls.iter().map(|it| it.call.as_str())))?;
        let mut awaited = awaited.into_iter();
        self.held_back.extend(calls.extract_if(.., |_| awaited.next().flatten().is_some()));
        Ok(())
    }

    /// The calls that can run after `state`: those that were held back, and then those `arriving`.
    pub fn runnable(&mut self, state: &State, arriving: Vec<Transaction>) -> Result<Vec<Transaction>, Error> {
        let next = state.as_enacted()?;
        self.is_building = next.system().registers().iter().any(|it| next.system().is_building(it.number));
        let mut calls = mem::take(&mut self.held_back);
        match &mut self.first_for_register {
            Some((_, blocks)) if self.is_building => *blocks += 1,
            // Those that have expired, or would in the pool, stay pending.
            _ => {
                let last = state.height() + PATIENCE_BLOCKS as Height;
                calls.extend(self.for_registers.extract_if(.., |call| call.expires > last));
            }
        }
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
