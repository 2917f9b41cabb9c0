//! Clients that write and read through any node, retry, and record what they are told.

use crate::{
    Answer, Call, Question, Said,
    run::{GIANT, MARKED, MARKED_HOLD, World, account_id},
};
use rand::RngExt;
use std::sync::Arc;
use stepwise_engine::Rejection;
use stepwise_node::{Node, Refused, TransactionStatus, Unanswered};
use stepwise_types::{Hash, Height, Nonce, Transaction};

/// The accounts past the ledger's that clients name, and may open.
const UNOPENED: usize = 3;

/// Sends one transaction after another, with reads in between, until the run settles.
pub async fn client(world: Arc<World>) {
    let mut earlier: Vec<Transaction> = Vec::new();
    while !world.is_settling() {
        // Now and then it sends an old one again, as after a lost answer.
        if earlier.is_empty() || !world.one_in(8) {
            let (account, call) = draw_call(&world);
            earlier.push(world.sign(account, call, world.pick(&[2, 10, 10, 60])));
        } else {
            let (old, last) = (world.below(earlier.len()), earlier.len() - 1);
            earlier.swap(old, last);
        }
        follow(&world, &earlier[earlier.len() - 1]).await;
    }
}

/// Sends long-lived transactions to any node, also long after they have run or expired, and asks nodes how they ended.
pub async fn replay_long_lived(world: &World) {
    let (chain_id, mut earlier) = (world.founding.genesis.chain_id(), Vec::new());
    while !world.is_settling() {
        if earlier.is_empty() || world.one_in(4) {
            let ((account, call), starts) =
                (draw_call(world), Some(world.latest().height() + world.pick(&[0, 5])));
            let brief = world.sign(account, call.clone(), world.pick(&[6, 30, 5000]));
            let transaction = world.with_present_key(Transaction { starts, ..brief });
            world.record.lock().calls.insert(transaction.id(&chain_id), call);
            earlier.push(transaction);
        }
        let (transaction, site) = (&earlier[world.below(earlier.len())], world.pick(&world.public()));
        world.submit(site, transaction).await;
        world.host.sleep(world.up_to(world.block_time())).await;
        world.status(site, transaction.id(&chain_id));
        hear_ending(world, site, transaction);
    }
}

pub(super) fn hear_ending(world: &World, site: usize, transaction: &Transaction) -> Option<()> {
    let state = world.endpoints[site].node()?.serving().ok()?;
    let ending = state.ending_of(transaction).ok()??;
    // The API goes on to search the blocks for a copy with no start, of which the state knows nothing.
    let identity = transaction.identity(state.chain_id());
    if ending.height.is_none()
        && transaction.payment_key().is_none()
        && world.record.lock().enclosed.contains_key(&identity)
    {
        return None;
    }
    let status = match (ending.height, ending.coded_error.or(ending.error)) {
        (Some(height), None) => TransactionStatus::Succeeded { height },
        (Some(height), Some(error)) => TransactionStatus::Failed { height, error },
        (None, _) => TransactionStatus::Expired,
    };
    world.count(if ending.height.is_some() {
        "long lives found to have run"
    } else {
        "long lives found expired"
    });
    world.hear(site, state.height(), world.least(site)?, Said::Status(ending.id, status));
    Some(())
}

/// Stays with a node for as long as that holds the transaction, and otherwise tries another.
pub(super) async fn follow(world: &World, transaction: &Transaction) {
    let id = transaction.id(&world.founding.genesis.chain_id());
    let mut transaction = transaction.clone();
    loop {
        let site = world.pick(&world.public());
        let verdict = world.submit(site, &transaction).await;
        loop {
            world.host.sleep(world.up_to(world.block_time())).await;
            world.read(world.pick(&world.public()), draw_question(world)).await;
            match (&verdict, world.status(site, id)) {
                (Some(Err(Refused::Invalid(Rejection::NotItsKey { .. }))), _) => {
                    world.count("payments signed again by another key");
                    transaction = world.with_present_key(transaction);
                    break;
                }
                (Some(Err(Refused::Invalid(_) | Refused::Void(_))), _) => return,
                (Some(Ok(_)), Some(TransactionStatus::Pending)) => {}
                (_, None | Some(TransactionStatus::Unknown | TransactionStatus::Pending)) => break,
                _ => {
                    // A second opinion must agree.
                    world.status(world.pick(&world.public()), id);
                    return;
                }
            }
        }
    }
}

/// An account, with the first ones far more likely.
pub(super) fn draw_account(world: &World) -> usize {
    let limit = world.pick(&[1, 8, world.scenario.accounts + UNOPENED]);
    world.below(limit)
}

/// A hold that exists about half of the time. The marked one is among them.
pub(super) fn draw_hold(world: &World, account: usize) -> u64 {
    match account {
        GIANT if world.one_in(30) => MARKED_HOLD,
        GIANT => world.below(world.scenario.giant_holds as usize * 3 / 2) as u64,
        _ => world.below(48 / account + 2) as u64,
    }
}

/// A call, and the account whose owner signs it. The marked account keeps its balance.
pub(super) fn draw_call(world: &World) -> (usize, Call) {
    let (index, other) = (draw_account(world), draw_account(world));
    let (account, hold) = (account_id(index), draw_hold(world, index));
    let amount = if index == MARKED || other == MARKED { 0 } else { world.below(600) as u64 };
    let call = match world.below(20) {
        0 => Call::Open { account: account_id(world.scenario.accounts + world.below(UNOPENED)) },
        1..5 => Call::PlaceHold { account, hold, amount, memo: "n".repeat(world.below(100)) },
        5..9 if index != MARKED => Call::ReleaseHold { account, hold },
        _ => Call::Transfer { from: account, to: account_id(other), amount },
    };
    (index + usize::from(world.one_in(30)), call)
}

fn draw_question(world: &World) -> Question {
    let index = draw_account(world);
    let (account, hold) = (account_id(index), draw_hold(world, index));
    match world.below(4) {
        0 => Question::Hold { account, hold },
        1 => Question::Holds { account, after: hold },
        _ => Question::Account { account },
    }
}

impl World {
    /// Signs a call as an account's owner, to run within `blocks`.
    pub fn sign(&self, account: usize, call: Call, blocks: Height) -> Transaction {
        self.sign_padded(account, call, 0, blocks)
    }

    /// The same, with so many spaces after the call.
    pub fn sign_padded(&self, account: usize, call: Call, padding: usize, blocks: Height) -> Transaction {
        let mut nodes = self.endpoints.iter().filter_map(|endpoint| endpoint.node());
        let void = nodes.find_map(|node| node.void_after(node.serving().ok()?.header()));
        let (chain_id, nonce) = (self.founding.genesis.chain_id(), Nonce(self.random().random()).after(void));
        let (expires, text) = (self.latest.borrow().height() + blocks, call.text() + &" ".repeat(padding));
        let transaction = self.with_present_key(Transaction::unsigned(
            self.founding.owner(account).public(),
            expires,
            nonce,
            text,
        ));
        self.record.lock().calls.insert(transaction.id(&chain_id), call);
        transaction
    }

    pub async fn submit(&self, site: usize, transaction: &Transaction) -> Option<Result<Hash, Refused>> {
        self.submit_all(site, vec![transaction.clone()]).await?.pop()
    }

    pub async fn submit_all(
        &self,
        site: usize,
        batch: Vec<Transaction>,
    ) -> Option<Vec<Result<Hash, Refused>>> {
        let (least, chain_id) = (self.least(site)?, self.founding.state.chain_id());
        let ids = Vec::from_iter(batch.iter().map(|transaction| transaction.id(chain_id)));
        let submit = async move |node: Node| {
            let sent_at = *node.heights().borrow();
            (sent_at, node.submit(batch).await, *node.heights().borrow())
        };
        let (sent_at, verdicts, height) = self.endpoints[site].request(submit).await?;
        for (id, verdict) in ids.into_iter().zip(&verdicts) {
            if let Err(Refused::Invalid(rejection)) = verdict {
                self.hear(site, height, least, Said::Rejected(id, rejection.clone(), sent_at));
            }
        }
        Some(verdicts)
    }

    pub fn status(&self, site: usize, id: Hash) -> Option<TransactionStatus> {
        let node = self.endpoints[site].node()?;
        let (status, height) = (node.transaction(&id).ok()?, *node.heights().borrow());
        self.hear(site, height, self.least(site)?, Said::Status(id, status.clone()));
        Some(status)
    }

    /// Asks a question, and says whether there was a final answer.
    pub async fn read(&self, site: usize, question: Question) -> bool {
        let (Some(least), text) = (self.least(site), question.text()) else { return false };
        let read = async move |node: Node| {
            let before = *node.heights().borrow();
            (node.query(text).await, before..=*node.heights().borrow())
        };
        let (height, said) = match self.endpoints[site].request(read).await {
            Some((Ok((height, answer)), _)) => (height, Said::Read(question, Ok(answer))),
            Some((Err(Unanswered::Rejected(reason) | Unanswered::Private(reason)), heights)) => {
                (*heights.end(), Said::Read(question, Err(reason)))
            }
            Some((Err(Unanswered::Parked(_)), heights)) => {
                (*heights.end(), Said::Parked(question, *heights.start()))
            }
            Some((Err(Unanswered::Converting(_)), heights)) => {
                (*heights.end(), Said::Converting(question, *heights.start()))
            }
            Some((Err(Unanswered::Unavailable(_) | Unanswered::Building(_)), _)) | None => return false,
        };
        let is_final = matches!(said, Said::Read(..));
        self.count(match said {
            Said::Parked(..) => "reads of parked items",
            Said::Converting(..) => "reads of accounts being converted",
            _ => "reads",
        });
        self.hear(site, height, least, said);
        is_final
    }

    fn least(&self, site: usize) -> Option<Height> {
        self.endpoints[site].node().map(|_| self.least.lock()[site])
    }

    fn hear(&self, site: usize, height: Height, least: Height, said: Said) {
        self.record.lock().answers.push(Answer { site, time: self.now(), height, least, said });
    }
}
