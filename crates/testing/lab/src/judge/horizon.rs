//! Finds how long the second reading of a record must remember things, so that it can forget the rest.

use crate::record::{Answer, Event};
use std::collections::{HashMap, HashSet};
use stepwise_types::{Hash, Height, Transaction};

/// What comes late in the records. A request may be held up for any time, so no fixed margin would do.
#[derive(Default)]
pub struct Horizon {
    /// The most blocks by which an answer or an order lies behind the orders that precede it.
    pub lag: Height,
    /// The transactions that are named after the order of their last block.
    pub stragglers: HashSet<Hash>,
    /// The highest order in any record.
    pub last_order: Option<Height>,
    /// The highest in this one so far.
    ordered: Height,
    /// Its transactions that can run after that, and their expiry.
    live: HashMap<Hash, Height>,
}

impl Horizon {
    pub fn begin_record(&mut self) {
        (self.ordered, self.live) = (0, HashMap::new());
    }

    pub fn observe(&mut self, chain_id: &Hash, event: &Event) {
        match event {
            Event::Signed { transaction, .. } => self.add(chain_id, transaction),
            Event::Submitted { ids, .. } => ids.iter().for_each(|id| self.name(id)),
            Event::Status { id, .. } => self.name(id),
            Event::Read { answer: Answer::Given(reading), .. } => self.look_back(reading.height),
            Event::Order { header, results, foreign, .. } => {
                self.last_order = self.last_order.max(Some(header.height));
                self.look_back(header.height);
                self.pass(header.height.saturating_sub(1));
                foreign.iter().for_each(|transaction| self.add(chain_id, transaction));
                results.iter().for_each(|(id, _)| self.name(id));
                self.pass(header.height);
            }
            _ => {}
        }
    }

    fn add(&mut self, chain_id: &Hash, transaction: &Transaction) {
        let id = transaction.id(chain_id);
        if transaction.expires > self.ordered {
            self.live.insert(id, transaction.expires);
        }
        self.name(&id);
    }

    fn name(&mut self, id: &Hash) {
        if !self.live.contains_key(id) {
            self.stragglers.insert(*id);
        }
    }

    fn look_back(&mut self, height: Height) {
        self.lag = self.lag.max(self.ordered.saturating_sub(height));
    }

    fn pass(&mut self, height: Height) {
        if height > self.ordered {
            self.ordered = height;
            self.live.retain(|_, expires| *expires > height);
        }
    }
}
