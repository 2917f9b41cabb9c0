//! What goes into a producer, and what comes out.

use crate::{Done, Job, Work, pace::Update};
use std::sync::{Arc, mpsc::Receiver};
use stepwise_engine::{Fault, Stager, State};
use stepwise_types::{Block, Hash, Header, Height, PublicKey, Seal, Transaction, governance::Message};

/// Pairs an answer with its request. The driver chooses it.
pub type Ticket = u64;

/// Something that has happened.
pub enum Event {
    /// The node continues from this durable state, and every fork is forgotten. The stager is of its store.
    Start(State, Stager),
    /// Time has passed, and blocks are known to be final up to this height. It is due several times in a budget.
    Tick(Height),
    /// The node has read its state into memory.
    Warmed,
    /// Another validator has said something on the pace link.
    Heard(PublicKey, Update),
    /// The driver wants something. Each request gets one [`Output::Answer`].
    Asked(Ticket, Request),
    /// A job has ended.
    Done(Done),
}

/// What a driver may ask for. Requests are served in order, but for `Prepare`, which gives way to all,
/// and for those whose block waits until its steps are staged.
pub enum Request {
    /// Adopts what is staged on an executed block, as far as it fits in its child, and reports that.
    /// It is due [`crate::pace::preparing_time`] before the slot. Gives [`Answer::Prepared`].
    Prepare {
        /// That block.
        parent: Hash,
    },
    /// Builds a block. Gives [`Answer::Built`].
    Build(Offer),
    /// Decides on the first vote for a proposal, once its steps are staged. Gives [`Answer::Screened`].
    Screen(Header),
    /// Runs a block, whose body matches its header. Gives [`Answer::Ran`] or [`Answer::Invalid`].
    Verify(Arc<Block>),
    /// Runs a final block if need be, and makes it durable. Gives [`Answer::Stored`] or [`Answer::Old`].
    Commit {
        /// The block.
        block: Arc<Block>,
        /// Its own seal, if it has one.
        seal: Option<Seal>,
        /// Whether the node is replaying what it has missed. A validator then checks no member's signature, so a checked
        /// seal must cover the header: its own, or a descendant's.
        catching_up: bool,
    },
}

/// What a leader may put in its block.
pub struct Offer {
    /// The executed block to extend.
    pub parent: Hash,
    /// The stamp.
    pub time_ms: u64,
    /// Governance messages.
    pub governance: Vec<Message>,
    /// Transactions in order, with their signatures checked.
    pub transactions: Vec<Transaction>,
    /// So many of the first have reserved places, and the fuse does not keep them out.
    pub owed: usize,
    /// Those that arrive while the block is built.
    pub late: Option<Late>,
}

/// Transactions that a block takes after the offered ones, if it has room. They would otherwise wait for a whole slot.
///
/// They come in order, with their signatures checked. The leader never waits for one, and hangs up when it takes no more.
pub type Late = Receiver<Vec<Transaction>>;

/// What a driver must do, or know.
pub enum Output {
    /// Run this, and hand back its end.
    Job(Job),
    /// A request has been served.
    Answer(Ticket, Answer),
    /// Tell the coming leaders this.
    Say(Update),
    /// A notarized block has waited for staging for most of a budget. This validator must catch up before it votes or answers.
    FellBehind,
    /// The stager has failed, and dropped its work. It tries again after the next commit.
    StagingFailed(Fault),
    /// A block is durable, and this is what it cost.
    Committed {
        /// The state after it.
        state: State,
        /// The transactions in it.
        transactions: usize,
        /// Its cost.
        work: Work,
    },
    /// This node cannot reproduce this final block, and the producer has stopped.
    Disagrees(Arc<Block>, Box<Disagreement>),
    /// This machine has failed, and the producer has stopped.
    Fault(Fault),
}

/// How a request ended.
pub enum Answer {
    /// The parent is not here or was dropped, a later request replaced this one, or the producer has stopped.
    Unknown,
    /// The steps have run.
    Prepared,
    /// Whether the proposal's steps are staged. If not, staging them would take too long.
    Screened(bool),
    /// A leader's block.
    Built(Box<Built>),
    /// The state after the block.
    Ran(State),
    /// Why no node may accept the block.
    Invalid(String),
    /// The block is durable now.
    Stored,
    /// A block of that height was durable already. Only the history can say which.
    Old,
}

/// A block that this node has built and run.
pub struct Built {
    /// The block.
    pub block: Block,
    /// The state after it.
    pub state: State,
    /// The offered transactions that cannot run yet.
    pub set_aside: Vec<Hash>,
    /// The bug that something of the offer met. That was left out.
    pub bug: Option<Fault>,
}

/// How a block differs from what this node makes of it.
pub struct Disagreement {
    /// What differs.
    pub reason: String,
    /// The header that this node computed, unless it refused the block outright.
    pub ours: Option<Header>,
    /// The state behind that header. It is kept only for a final block.
    pub state: Option<State>,
}
