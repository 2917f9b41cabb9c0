//! How long validators wait for each other.

use std::time::Duration;
use stepwise_trust::Committee;
use stepwise_types::Params;

/// Everything that follows from the block time, the budget and the number of validators.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    pub block_time: Duration,
    /// The least that a leader gets to build a block.
    pub build: Duration,
    /// How late a proposal may be.
    pub grace: Duration,
    /// From a proposal's deadline to the deadline for executing it.
    pub certify: Duration,
    /// Between repeats of a vote to give up a view.
    pub retry: Duration,
    /// For one request to a peer.
    pub fetch: Duration,
    /// Before a silent connection is dropped.
    pub silence: Duration,
    /// For how long a peer that sent something invalid is refused.
    pub ban: Duration,
    /// Between the first two roll calls. The pause then doubles.
    pub roll_call: Duration,
    /// The longest pause. Among many, calls that all repeat would crowd out the votes that end them.
    pub last_roll_call: Duration,
}

/// The time within which a validator gives up a view that brings no block, unless many have failed in a row.
pub fn longest_view(committee: &Committee, params: &Params) -> Duration {
    Timeouts::under(committee, params).view()
}

impl Timeouts {
    /// Those of the chain's founding terms. The library takes its timeouts only once, and so gets these.
    pub fn new(committee: &Committee) -> Self {
        Self::under(committee, committee.params())
    }

    pub fn under(committee: &Committee, params: &Params) -> Self {
        let (block_time, build) = (params.block_time(), params.budget());
        // Each validator handles a few messages from every other in each step.
        let validators = committee.members().len() as u32;
        let crowd = Duration::from_millis(validators.into());
        // A network that needs longer blocks has less room for repeated messages too.
        let repeat = crowd.max(block_time * validators / 6000);
        let roll_call = (4 * repeat).max(Duration::from_millis(100));
        let grace = (block_time / 10).max(Duration::from_millis(500)).max(crowd);
        Self {
            block_time,
            build,
            grace,
            certify: 2 * (build + grace) + 2 * crowd,
            retry: (5 * repeat).max(Duration::from_secs(1)),
            fetch: Duration::from_secs(5),
            // Each peer is pinged three times in this time, so up to 300 peers cost no more pings than 60.
            silence: (100 * crowd).clamp(Duration::from_secs(6), Duration::from_secs(30)).max(30 * repeat),
            ban: (5 * block_time).max(Duration::from_secs(10)),
            roll_call,
            last_roll_call: roll_call * (validators / 125).max(1),
        }
    }

    /// The library's leader timeout, which the view clock shortens or lengthens.
    pub fn leader(&self) -> Duration {
        self.block_time + self.grace
    }

    /// The library's timeout for a whole view.
    pub fn view(&self) -> Duration {
        self.leader() + self.certify
    }

    /// How long a validator waits for the shards that it has chosen, before it asks for all. It is then still in time.
    pub fn shards(&self) -> Duration {
        (self.build * 3 / 4).max(self.grace)
    }

    /// A leader that has been silent for this long is skipped at once.
    pub fn skip(&self) -> Duration {
        self.view() + self.retry
    }
}
