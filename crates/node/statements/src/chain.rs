//! The finalized chain, as the index reads it.

use crate::Result;
use stepwise_chain::History;
use stepwise_engine::{State, Totals, Withheld};
use stepwise_trust::Cut;
use stepwise_types::{Header, Height, api::RanCall};

/// Whether all of a block's postings were given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listed {
    /// They were.
    Whole,
    /// Some are not known before a repair.
    Later,
    /// The node lacks some, or the block is older than postings.
    Never,
}

/// One view of a chain, which does not change while it is used.
pub trait Chain {
    /// The latest block.
    fn tip(&self) -> &Header;

    /// The time by the node's own clock, in Unix milliseconds.
    fn now_ms(&self) -> u64;

    /// Whether it was founded on another chain's state, whose calls it does not have.
    fn is_successor(&self) -> bool {
        false
    }

    /// The recoveries that have given up blocks.
    fn cuts(&self) -> &[Cut];

    /// A block's header, if the node has it.
    fn header(&self, height: Height) -> Result<Option<Header>>;

    /// Shows `visit` a block's calls, in order and in parts.
    fn calls(&self, header: &Header, visit: &mut dyn FnMut(Vec<RanCall>) -> Result<()>) -> Result<Listed>;

    /// Whether the blocks after the latest have postings.
    fn has_postings(&self) -> bool;

    /// Shows `visit` every account after the latest block, as [`State::balances`] does.
    fn balances(&self, visit: &mut dyn FnMut(&str, Option<Totals>) -> Result<()>) -> Result<()>;
}

/// A node's chain.
pub struct NodeChain {
    /// Its latest state.
    pub state: State,
    /// Its blocks.
    pub history: History,
    /// See [`Chain::cuts`].
    pub cuts: Vec<Cut>,
    /// See [`Chain::now_ms`].
    pub now_ms: u64,
}

impl Chain for NodeChain {
    fn tip(&self) -> &Header {
        self.state.header()
    }

    fn now_ms(&self) -> u64 {
        self.now_ms
    }

    fn is_successor(&self) -> bool {
        self.state.genesis_document().params.is_successor()
    }

    fn cuts(&self) -> &[Cut] {
        &self.cuts
    }

    fn header(&self, height: Height) -> Result<Option<Header>> {
        Ok(if height == self.tip().height {
            Some(self.tip().clone())
        } else {
            self.history.header(height)?
        })
    }

    fn calls(&self, header: &Header, visit: &mut dyn FnMut(Vec<RanCall>) -> Result<()>) -> Result<Listed> {
        let (Self { state, history, .. }, height) = (self, header.height);
        let Some((block, receipts)) = history.block(height)?.zip(history.receipts(height)?) else {
            return Ok(Listed::Never);
        };
        let calls = state.calls_of(block, receipts)?;
        if calls.iter().any(|call| call.postings.is_none()) {
            return Ok(Listed::Never);
        }
        let mut next = state.may_give(header)?.then_some(0);
        while let Some(from) = next {
            let Some(parent) = history.header(height - 1)? else { return Ok(Listed::Never) };
            let page = match state.gifts_in([&parent, header], from)? {
                Ok(page) => page,
                Err(Withheld::Parked) => return Ok(Listed::Later),
                Err(Withheld::Retired) => return Ok(Listed::Never),
            };
            visit(page.calls.into_iter().map(|(_, call)| call).collect())?;
            next = page.next;
        }
        visit(calls).map(|()| Listed::Whole)
    }

    fn has_postings(&self) -> bool {
        self.state.rules().commits_postings
    }

    fn balances(&self, visit: &mut dyn FnMut(&str, Option<Totals>) -> Result<()>) -> Result<()> {
        self.state.balances(visit)
    }
}
