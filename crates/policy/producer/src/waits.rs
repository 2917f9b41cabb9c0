//! The requests that wait for the stager, and how long each block has.

use crate::{Request, Ticket};
use std::{collections::BTreeMap, mem, time::Duration};
use stepwise_types::{Hash, Header, Height};

#[derive(Default)]
pub(crate) struct Waits {
    /// They hold up no other request, since the stager may need a commit before it can help them.
    held: Vec<(Ticket, Request)>,
    blocks: BTreeMap<(Height, Hash), Wait>,
}

#[derive(Default)]
struct Wait {
    since: Option<Duration>,
    before: Duration,
}

impl Waits {
    pub fn hold(&mut self, ticket: Ticket, request: Request, header: &Header, now: Duration) {
        self.held.push((ticket, request));
        self.blocks.entry(key(header)).or_default().since = Some(now);
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// The most steps that a waiting block has.
    pub fn steps(&self) -> u32 {
        let steps = |(_, request): &(Ticket, Request)| match request {
            Request::Screen(header) => header.sweep_steps,
            Request::Verify(block) | Request::Commit { block, .. } => block.header.sweep_steps,
            Request::Prepare { .. } | Request::Build(_) => 0,
        };
        self.held.iter().map(steps).max().unwrap_or(0)
    }

    /// Gives the requests back, to be tried again.
    pub fn release(&mut self) -> Vec<(Ticket, Request)> {
        mem::take(&mut self.held)
    }

    /// Stops a block's clock, since a job works on it.
    pub fn pause(&mut self, header: &Header, now: Duration) {
        let before = self.of(header, now);
        self.blocks.entry(key(header)).and_modify(|wait| *wait = Wait { since: None, before });
    }

    /// How long a block has waited.
    pub fn of(&self, header: &Header, now: Duration) -> Duration {
        let time = |wait: &Wait| wait.before + now.saturating_sub(wait.since.unwrap_or(now));
        self.blocks.get(&key(header)).map_or(Duration::ZERO, time)
    }

    /// If a block has waited for so long, whether any such is known to be final.
    pub fn longer_than(&self, time: Duration, now: Duration) -> Option<bool> {
        let long = |(_, request): &(Ticket, Request)| {
            let (header, is_final) = match request {
                Request::Screen(header) => (header, false),
                Request::Verify(block) => (&block.header, false),
                Request::Commit { block, .. } => (&block.header, true),
                Request::Prepare { .. } | Request::Build(_) => return None,
            };
            (self.of(header, now) >= time).then_some(is_final)
        };
        self.held.iter().filter_map(long).max()
    }

    /// Whether any block that is not committed yet has waited.
    pub fn has_any(&self) -> bool {
        !self.blocks.is_empty()
    }

    pub fn forget_through(&mut self, height: Height) {
        self.blocks.retain(|(at, _), _| *at > height);
    }
}

fn key(header: &Header) -> (Height, Hash) {
    (header.height, header.hash())
}
