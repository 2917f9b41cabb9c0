//! Checks on transactions: each runs at most once, in time, as the books predict, and stays final.

use super::{
    blocks::Blocks,
    books::{Books, CORRECTED, LOST_TRACK},
    calls::Op,
    decisions::{GRACE_BLOCKS, is_removed, kept_out, was_removed},
    parked::Parked,
    rows::{Item, Name, Names},
};
use crate::{
    record::{Answer, LAST_OFFER_BLOCKS, Micros, Status, longest_rest},
    report::{Check, Report},
};
use std::collections::{BTreeMap, HashMap};
use stepwise_types::{
    Hash, Header, Height, Outcome, Params, PublicKey, Receipt, Transaction, api::Cause,
    limits::PROMISED_EXPIRY, receipts_hash,
};

#[derive(Default)]
pub struct Writes {
    all: Vec<Write>,
    by_id: HashMap<Hash, usize>,
    /// Each block's transactions, with whether the chain says that they succeeded.
    orders: BTreeMap<Height, Vec<(usize, bool)>>,
    statuses: Vec<Claim>,
    /// Each node that said that a valid transaction's signer is no member, with the transaction and its words.
    disowned: Vec<(usize, usize, String)>,
}

pub struct Write {
    id: Hash,
    signer: PublicKey,
    expires: Height,
    pub op: Op,
    /// When it was to be sent, if it is ours.
    pub due: Option<Micros>,
    attempts: u32,
    accepted: bool,
    refused: bool,
    /// Whether a node refused it for good.
    rejected: bool,
    /// Whether it did so for the call, and not for the signer.
    is_faulted: bool,
    /// Its block, and whether it succeeded.
    ran: Option<(Height, bool)>,
}

/// What a node said of a transaction once it had shown block `floor`.
struct Claim {
    node: usize,
    floor: Height,
    write: usize,
    status: Status,
}

impl Writes {
    pub fn add(
        &mut self,
        chain_id: &Hash,
        transaction: &Transaction,
        due: Option<Micros>,
        names: &mut Names,
    ) {
        let Transaction { signer, expires, ref call, .. } = *transaction;
        let id = transaction.id(chain_id);
        let index = *self.by_id.entry(id).or_insert_with(|| {
            let op = Op::parse(call, names);
            self.all.push(Write {
                id,
                signer,
                expires,
                op,
                due,
                attempts: 0,
                accepted: false,
                refused: false,
                rejected: false,
                is_faulted: false,
                ran: None,
            });
            self.all.len() - 1
        });
        // In merged records, one machine's transaction is a stranger's to the others.
        self.all[index].due = self.all[index].due.or(due);
    }

    fn find(&self, id: &Hash, report: &mut Report) -> Option<usize> {
        let index = self.by_id.get(id).copied();
        if index.is_none() {
            report.fail(Check::Coverage, format!("the text of transaction {id} is not in the record"));
        }
        index
    }

    pub fn submitted(&mut self, node: usize, ids: &[Hash], answer: &Answer<()>, report: &mut Report) {
        for id in ids {
            let Some(index) = self.find(id, report) else { continue };
            let write = &mut self.all[index];
            write.attempts += 1;
            write.accepted |= matches!(answer, Answer::Given(()));
            write.refused |= matches!(answer, Answer::Refused(_) | Answer::Rejected(_));
            write.rejected |= matches!(answer, Answer::Rejected(_));
            write.is_faulted |=
                matches!(answer, Answer::Rejected(why) if !why.starts_with(Cause::NotMember.describe().2));
            if let Answer::Rejected(why) = answer
                && write.op.is_valid_everywhere()
            {
                match why.starts_with(Cause::NotMember.describe().2) {
                    true => self.disowned.push((node, index, why.clone())),
                    false => write.blame(node, why, report),
                }
            }
        }
    }

    pub fn status(
        &mut self,
        node: usize,
        floor: Height,
        id: Hash,
        answer: Answer<Status>,
        report: &mut Report,
    ) {
        match (answer, self.find(&id, report)) {
            (Answer::Given(status), Some(write)) => self.statuses.push(Claim { node, floor, write, status }),
            (Answer::Rejected(why), _) => report.fail(Check::Answers, format!("node {node} on {id}: {why}")),
            _ => {}
        }
    }

    /// Takes a block's results, if they are the ones that its header commits to.
    pub fn order(&mut self, header: &Header, results: Vec<(Hash, Option<String>)>, report: &mut Report) {
        let (mut order, mut receipts) = (Vec::new(), Vec::new());
        for (id, error) in results {
            let Some(index) = self.find(&id, report) else { return };
            order.push((index, error.is_none()));
            let outcome = error.map_or(Outcome::Succeeded, Outcome::Failed);
            receipts.push(Receipt { id, expires: self.all[index].expires, outcome });
        }
        if receipts_hash(&receipts) != header.receipts_hash {
            report.fail(
                Check::Answers,
                format!("the results of block {} do not match its header", header.height),
            );
        }
        self.orders.entry(header.height).or_insert(order);
    }

    pub fn last_height(&self) -> Option<Height> {
        self.orders.keys().next_back().copied()
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        self.orders.values().flatten().flat_map(|&(index, _)| self.all[index].op.items())
    }

    pub fn currencies(&self) -> impl Iterator<Item = Name> {
        self.orders.values().flatten().flat_map(|&(index, _)| self.all[index].op.other_currencies())
    }

    /// The transactions of one block.
    pub fn in_block(&self, height: Height) -> impl Iterator<Item = &Write> {
        self.orders.get(&height).into_iter().flatten().map(|&(index, _)| &self.all[index])
    }

    /// Runs one block on the books. False if its order is unknown.
    pub fn run(&mut self, height: Height, books: &mut Books, names: &Names, report: &mut Report) -> bool {
        let Some(order) = self.orders.get(&height) else { return false };
        for &(index, succeeded) in order {
            let write = &mut self.all[index];
            let (id, ours) = (write.id, write.due.is_some());
            if let Some((first, _)) = write.ran {
                report.fail(
                    Check::Finality,
                    format!("transaction {id} ran in block {first} and again in {height}"),
                );
                continue;
            }
            write.ran = Some((height, succeeded));
            if height > write.expires {
                report.fail(
                    Check::Finality,
                    format!("transaction {id} ran in block {height}, after its expiry"),
                );
            }
            let is_corrected = write.op.items().any(|item| books.is_corrected(item));
            match books.apply(&write.signer, &write.op, succeeded) {
                None if ours && !matches!(write.op, Op::Unknown { .. }) => {
                    report.writes.unchecked += 1;
                    let call = write.op.describe(names);
                    report.fail_unchecked(format!("in block {height}, {call} {LOST_TRACK} ({id})"));
                }
                None => report.writes.unchecked += u64::from(ours),
                Some(expected) if expected.is_ok() == succeeded => {}
                Some(_) if is_corrected => {
                    report.writes.unchecked += u64::from(ours);
                    let call = write.op.describe(names);
                    report.fail_unchecked(format!("in block {height}, {call} {CORRECTED} ({id})"));
                }
                Some(expected) => {
                    report.writes.wrong += u64::from(ours);
                    let what =
                        expected.map_or_else(|why| format!("succeeded despite {why}"), |()| "failed".into());
                    let call = write.op.describe(names);
                    report.fail(
                        Check::Answers,
                        format!("in block {height}, {call} {what}, against the books ({id})"),
                    );
                }
            }
            report.foreign_transactions += u64::from(!ours);
            report.other_currency_writes += u64::from(ours && succeeded && write.op.uses_other_currency());
        }
        true
    }

    /// A well-formed call that never got in was rightly rejected only if the code lacks it. The books know that of v1 alone,
    /// whose last block was `last_of_v1`.
    pub fn check_rejections(&self, last_of_v1: Option<Height>, names: &Names, report: &mut Report) {
        for Write { id, op, expires, .. } in
            self.all.iter().filter(|it| it.is_faulted && !it.accepted && it.ran.is_none())
        {
            let may_have_met_v1 = last_of_v1.is_some_and(|last| *expires <= last + 1 + PROMISED_EXPIRY);
            if !op.is_valid_everywhere() && op.is_valid_later(names) && !may_have_met_v1 {
                let call = op.describe(names);
                report.fail(
                    Check::Coverage,
                    format!("{call} was rejected, and the books cannot tell that the code lacks it ({id})"),
                );
            }
        }
    }

    /// Accounts for each of our transactions, once the books have run every block up to `end`.
    pub fn close(&self, end: Height, params: &Params, parked: &Parked, blocks: &Blocks, report: &mut Report) {
        let decisions = &blocks.decisions;
        let was_removed = |write: &Write| was_removed(decisions, &write.signer, write.expires);
        for (node, write, why) in self.disowned.iter().filter(|(_, write, _)| !was_removed(&self.all[*write]))
        {
            self.all[*write].blame(*node, why, report);
        }
        for Write { id, signer, ran, .. } in &self.all {
            if let Some((height, _)) = ran.filter(|(height, _)| is_removed(decisions, signer, *height)) {
                let detail =
                    format!("transaction {id} ran in block {height}, though its signer was no member");
                report.fail(Check::Answers, detail);
            }
        }
        // With short blocks, a rest may begin under a hold and outlast the grace after it.
        let rest_blocks = longest_rest(params).div_duration_f64(params.block_time()).ceil() as Height;
        let unoffered = rest_blocks.saturating_sub(GRACE_BLOCKS);
        let mut shut_out = 0;
        for write in self.all.iter().filter(|write| write.due.is_some()) {
            let (counts, excused) = (&mut report.writes, &mut report.excused);
            counts.submitted += 1;
            counts.refused += u64::from(write.refused);
            counts.resent += u64::from(write.attempts > 1);
            let last_offer = write.expires.saturating_sub(LAST_OFFER_BLOCKS).min(end);
            let last_chance = if write.accepted { write.expires.min(end) } else { last_offer };
            if let Some((_, succeeded)) = write.ran {
                counts.finalized += 1;
                counts.failed += u64::from(!succeeded);
            } else if parked.kept_out(&write.op, last_chance, blocks) {
                counts.set_aside += 1;
                excused.on_parked_account += 1;
            } else if was_removed(write) {
                counts.set_aside += 1;
                excused.of_removed_member += 1;
            } else if !write.accepted {
                counts.never_accepted += 1;
                let was_held = (0..=unoffered)
                    .any(|back| kept_out(decisions, &write.op, (last_offer + 1).saturating_sub(back)));
                excused.refused_under_hold += u64::from(was_held);
                shut_out += u64::from(!was_held && !write.rejected);
            } else if write.expires > end {
                counts.unresolved += 1;
            } else if kept_out(decisions, &write.op, write.expires) {
                counts.set_aside += 1;
                excused.expired_under_hold += 1;
            } else {
                counts.lost += 1;
                report.fail(Check::Finality, format!("transaction {} was accepted and never ran", write.id));
            }
        }
        if shut_out > 0 {
            report.fail(
                Check::Capacity,
                format!("no node accepted {shut_out} transactions before they were given up"),
            );
        }
        for Claim { node, floor, write, status } in &self.statuses {
            let write = &self.all[*write];
            if !write.allows(*status, *floor, end) {
                let (id, ran) = (write.id, write.ran);
                let detail = format!(
                    "node {node}, past block {floor}, said {status:?} of {id}; the order says {ran:?}"
                );
                report.fail(Check::Finality, detail);
            }
        }
    }
}

impl Write {
    fn blame(&self, node: usize, why: &str, report: &mut Report) {
        report.fail(Check::Answers, format!("node {node} rejected the valid transaction {}: {why}", self.id));
    }

    fn allows(&self, status: Status, floor: Height, end: Height) -> bool {
        match status {
            Status::Succeeded(height) => {
                self.ran == Some((height, true)) || (self.ran.is_none() && height > end)
            }
            Status::Failed(height) => {
                self.ran == Some((height, false)) || (self.ran.is_none() && height > end)
            }
            Status::Expired => self.ran.is_none(),
            // A node may forget a transaction once it has expired.
            Status::Open => self.ran.is_none_or(|(height, _)| floor < height || floor >= self.expires),
        }
    }
}
