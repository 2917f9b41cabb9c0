//! Checks on transactions: each runs at most once, in time, as the books predict, and stays final.

use super::{
    blocks::Blocks,
    books::{Books, DOUBTFUL, LOST_TRACK, may_be_own_rule},
    budget::Budget,
    calls::Op,
    decisions::{GRACE_BLOCKS, is_removed, kept_out, was_removed, was_removed_by},
    parked::Parked,
    rows::Names,
};
use crate::{
    record::{Answer, LAST_OFFER_BLOCKS, Micros, Status, longest_rest},
    report::{Check, Report},
};
use std::collections::{BTreeMap, HashMap, HashSet, hash_map::Entry};
use stepwise_types::{
    Hash, Header, Height, Outcome, Params, PublicKey, Receipt, Receipts, Transaction,
    api::Cause,
    limits::PROMISED_EXPIRY,
    postings::{Origin, Postings},
    reason::in_words,
    receipts_hash,
};

/// The transactions that are not settled yet.
#[derive(Default)]
pub struct Writes {
    all: HashMap<Hash, Write>,
    by_expiry: BTreeMap<Height, Vec<Hash>>,
    /// Those that have expired, and are still to be named by a record.
    lingering: Vec<Hash>,
    /// Each block's transactions until it is run, each with its error if the chain says that it failed.
    postings: BTreeMap<Height, Postings>,
    orders: BTreeMap<Height, Vec<(Hash, Option<String>)>>,
    /// How many no node accepted, for no reason that the record shows.
    shut_out: u64,
}

/// What a transaction's fate is held against.
pub struct Circumstances<'a> {
    /// The last block that the books run.
    pub end: Height,
    /// The last block that is known to have run `marrow-v1`.
    pub last_of_v1: Option<Height>,
    pub params: &'a Params,
    pub parked: &'a Parked,
    pub blocks: &'a Blocks,
    pub names: &'a Names,
    pub budget: &'a Budget,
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
    claims: Vec<(usize, Claim)>,
}

/// What a node said of a transaction, which only its fate can show to be wrong.
enum Claim {
    /// It had shown block `floor` by then.
    Status { floor: Height, status: Status },
    /// That its signer is no member, in these words.
    Disowned { at: Micros, why: String },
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
        match self.all.entry(id) {
            // In merged records, one machine's transaction is a stranger's to the others.
            Entry::Occupied(mut known) => known.get_mut().due = known.get().due.or(due),
            Entry::Vacant(place) => {
                self.by_expiry.entry(expires).or_default().push(id);
                place.insert(Write {
                    id,
                    signer,
                    expires,
                    op: Op::parse(call, names),
                    due,
                    attempts: 0,
                    accepted: false,
                    refused: false,
                    rejected: false,
                    is_faulted: false,
                    ran: None,
                    claims: Vec::new(),
                });
            }
        }
    }

    fn find(&mut self, id: &Hash, report: &mut Report) -> Option<&mut Write> {
        let write = self.all.get_mut(id);
        if write.is_none() {
            report.fail(Check::Coverage, format!("the text of transaction {id} is not in the record"));
        }
        write
    }

    pub fn submitted(
        &mut self,
        (node, at): (usize, Micros),
        ids: &[Hash],
        answer: &Answer<()>,
        books: &Books,
        report: &mut Report,
    ) {
        for id in ids {
            let Some(write) = self.find(id, report) else { continue };
            write.attempts += 1;
            write.accepted |= matches!(answer, Answer::Given(()));
            write.refused |= matches!(answer, Answer::Refused(_) | Answer::Rejected(_));
            write.rejected |= matches!(answer, Answer::Rejected(_));
            write.is_faulted |=
                matches!(answer, Answer::Rejected(why) if !why.starts_with(Cause::NotMember.describe().2));
            if let Answer::Rejected(why) = answer
                && write.op.is_valid_everywhere()
            {
                if why.starts_with(Cause::NotMember.describe().2) {
                    write.claims.push((node, Claim::Disowned { at, why: why.clone() }));
                } else if books.has_own_rules && why.starts_with(Cause::BadCall.describe().2) {
                    report.unjudged.add_refusal(why);
                } else {
                    write.blame(node, why, report);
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
            (Answer::Given(status), Some(write)) => {
                write.claims.push((node, Claim::Status { floor, status }))
            }
            (Answer::Rejected(why), _) => report.fail(Check::Answers, format!("node {node} on {id}: {why}")),
            _ => {}
        }
    }

    /// Takes a block's results, if they are the ones that its header commits to.
    pub fn order(
        &mut self,
        header: &Header,
        results: Vec<(Hash, Option<String>)>,
        postings: Postings,
        report: &mut Report,
    ) {
        let (mut order, mut receipts) = (Vec::new(), Vec::new());
        for (id, error) in results {
            let Some(write) = self.find(&id, report) else { return };
            order.push((id, error.clone()));
            let outcome = error.map_or(Outcome::Succeeded, Outcome::Failed);
            receipts.push(Receipt { id, expires: write.expires, outcome });
        }
        self.postings.entry(header.height).or_insert_with(|| postings.clone());
        if receipts_hash(&Receipts { list: receipts, postings }) != header.receipts_hash {
            report.fail(
                Check::Answers,
                format!("the results of block {} do not match its header", header.height),
            );
        }
        self.orders.entry(header.height).or_insert(order);
    }

    /// Whether the books will learn from postings what the operators' calls in this block did.
    pub fn has_postings(&self, height: Height) -> bool {
        self.postings.get(&height).is_some_and(|postings| !postings.is_empty())
    }

    /// Runs one block on the books, and gives its transactions, if its order is known.
    pub fn run<'a>(
        &'a mut self,
        height: Height,
        books: &mut Books,
        names: &mut Names,
        report: &mut Report,
    ) -> Option<impl Iterator<Item = &'a Write> + use<'a>> {
        let order = self.orders.remove(&height)?;
        let postings = self.postings.remove(&height).unwrap_or_default();
        let mut posted = postings.calls().flatten().peekable();
        for &(id, ref error) in &order {
            books.follow_unsigned(height, &mut posted, names, report);
            let own = posted.next();
            let Some(write) = self.find(&id, report) else { continue };
            let (ours, succeeded) = (write.due.is_some(), error.is_none());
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
            if let (Op::Unknown { mentions, text }, Some(own), true) = (&write.op, own, succeeded) {
                books.follow(height, (Origin::Member, text, &own.postings), names, report);
                books.doubt_after_call(mentions.iter().copied(), names);
                report.foreign_transactions += u64::from(!ours);
                continue;
            }
            let is_doubtful = write.op.items().any(|item| books.is_doubtful(item));
            let own_rule = error.as_deref().filter(|refusal| may_be_own_rule(refusal));
            match books.apply(&write.signer, &write.op, succeeded) {
                None if ours && !matches!(write.op, Op::Unknown { .. }) => {
                    report.writes.unchecked += 1;
                    let call = write.op.describe(names);
                    report.fail_unchecked(format!("in block {height}, {call} {LOST_TRACK} ({id})"));
                }
                None => report.writes.unchecked += u64::from(ours),
                Some(expected) if expected.err() == error.as_deref() => {}
                Some(_) if books.has_own_rules && own_rule.is_some() => {
                    report.writes.unchecked += u64::from(ours);
                    own_rule.into_iter().for_each(|reason| report.unjudged.add_refusal(reason));
                }
                Some(_) if is_doubtful => {
                    report.writes.unchecked += u64::from(ours);
                    let call = write.op.describe(names);
                    report.fail_unchecked(format!("in block {height}, {call} {DOUBTFUL} ({id})"));
                }
                Some(expected) => {
                    report.writes.wrong += u64::from(ours);
                    let what = match (error, expected) {
                        (None, Err(why)) => format!("succeeded, against the books, despite {why:?}"),
                        (Some(error), Err(why)) => {
                            format!(
                                "failed, against the books, with {:?} and not {why:?}",
                                in_words(error.clone())
                            )
                        }
                        (error, Ok(())) => {
                            format!(
                                "failed, against the books, with {:?}",
                                in_words(error.clone().unwrap_or_default())
                            )
                        }
                    };
                    let advice =
                        own_rule.map_or("", |_| ". If that is a rule of the module's own, give --own-rules");
                    let call = write.op.describe(names);
                    report.fail(Check::Answers, format!("in block {height}, {call} {what} ({id}){advice}"));
                }
            }
            report.foreign_transactions += u64::from(!ours);
            report.other_currency_writes += u64::from(ours && succeeded && write.op.uses_other_currency());
        }
        books.follow_unsigned(height, &mut posted, names, report);
        Some(order.into_iter().filter_map(|(id, _)| self.all.get(&id)))
    }

    /// Accounts for the transactions that cannot run after block `height`, and forgets them.
    pub fn settle(
        &mut self,
        height: Height,
        stragglers: &HashSet<Hash>,
        known: &Circumstances,
        report: &mut Report,
    ) {
        while let Some(expired) = self.by_expiry.first_entry().filter(|it| *it.key() <= height) {
            for id in expired.remove() {
                if stragglers.contains(&id) {
                    self.lingering.push(id);
                } else if let Some(write) = self.all.remove(&id) {
                    self.shut_out += u64::from(write.settle(known, report));
                }
            }
        }
    }

    #[cfg(test)]
    pub fn held(&self) -> usize {
        self.all.len() + self.orders.len()
    }

    /// Accounts for the rest, once the books have run every block that they can.
    pub fn close(mut self, known: &Circumstances, report: &mut Report) {
        self.by_expiry.entry(0).or_default().append(&mut self.lingering);
        self.settle(Height::MAX, &HashSet::new(), known, report);
        if self.shut_out > 0 {
            let detail = format!("no node accepted {} transactions before they were given up", self.shut_out);
            report.fail(Check::Capacity, detail);
        }
    }
}

impl Write {
    /// Checks and counts it, now that nothing more can become of it. True if it was shut out.
    fn settle(&self, known: &Circumstances, report: &mut Report) -> bool {
        let (Self { id, signer, ran, .. }, decisions) = (self, &known.blocks.decisions);
        if let Some((height, _)) = ran.filter(|(height, _)| is_removed(decisions, signer, *height)) {
            let detail = format!("transaction {id} ran in block {height}, though its signer was no member");
            report.fail(Check::Answers, detail);
        }
        for (node, claim) in &self.claims {
            match *claim {
                Claim::Disowned { at, ref why } => {
                    // A pool may learn of a block just before its node shows that one.
                    let next = known.budget.height_after(*node, at).map_or(Height::MAX, |height| height + 2);
                    if !was_removed_by(decisions, signer, self.expires, next) {
                        self.blame(*node, why, report)
                    }
                }
                Claim::Status { floor, status } if !self.allows(status, floor, known.end) => {
                    let detail = format!(
                        "node {node}, past block {floor}, said {status:?} of {id}; the order says {ran:?}"
                    );
                    report.fail(Check::Finality, detail);
                }
                _ => {}
            }
        }
        self.check_rejection(known, report);
        self.due.is_some() && self.count(known, report)
    }

    /// A well-formed call that never got in was rightly rejected only if the code lacks it. The books know that of v1 alone.
    fn check_rejection(&self, &Circumstances { last_of_v1, names, .. }: &Circumstances, report: &mut Report) {
        let Self { id, op, expires, .. } = self;
        let is_rejected = self.is_faulted && !self.accepted && self.ran.is_none();
        let may_have_met_v1 = last_of_v1.is_some_and(|last| *expires <= last + 1 + PROMISED_EXPIRY);
        if is_rejected && !op.is_valid_everywhere() && op.is_valid_later(names) && !may_have_met_v1 {
            let call = op.describe(names);
            report.fail(
                Check::Coverage,
                format!("{call} was rejected, and the books cannot tell that the code lacks it ({id})"),
            );
        }
    }

    /// Counts one of ours by its fate. True if it was shut out.
    fn count(&self, known: &Circumstances, report: &mut Report) -> bool {
        let &Circumstances { end, params, parked, blocks, .. } = known;
        let (counts, excused, decisions) = (&mut report.writes, &mut report.excused, &blocks.decisions);
        counts.submitted += 1;
        counts.refused += u64::from(self.refused);
        counts.resent += u64::from(self.attempts > 1);
        let last_offer = self.expires.saturating_sub(LAST_OFFER_BLOCKS).min(end);
        let last_chance = if self.accepted { self.expires.min(end) } else { last_offer };
        if let Some((_, succeeded)) = self.ran {
            counts.finalized += 1;
            counts.failed += u64::from(!succeeded);
        } else if parked.kept_out(&self.op, last_chance, blocks) {
            counts.set_aside += 1;
            excused.on_parked_account += 1;
        } else if was_removed(decisions, &self.signer, self.expires) {
            counts.set_aside += 1;
            excused.of_removed_member += 1;
        } else if !self.accepted {
            counts.never_accepted += 1;
            // With short blocks, a rest may begin under a hold and outlast the grace after it.
            let params = &params.at_height(&blocks.block_times, self.expires);
            let rest_blocks = longest_rest(params).div_duration_f64(params.block_time()).ceil() as Height;
            let was_held = (0..=rest_blocks.saturating_sub(GRACE_BLOCKS))
                .any(|back| kept_out(decisions, &self.op, (last_offer + 1).saturating_sub(back)));
            excused.refused_under_hold += u64::from(was_held);
            return !was_held && !self.rejected;
        } else if self.expires > end {
            counts.unresolved += 1;
        } else if kept_out(decisions, &self.op, self.expires) {
            counts.set_aside += 1;
            excused.expired_under_hold += 1;
        } else if parked.may_have_kept_out(&self.op, self.expires, blocks) {
            counts.set_aside += 1;
            let detail = format!(
                "transaction {} never ran, and no node said in time whether an item that it needs was parked",
                self.id
            );
            report.fail(Check::Coverage, detail);
        } else {
            counts.lost += 1;
            report.fail(Check::Finality, format!("transaction {} was accepted and never ran", self.id));
        }
        false
    }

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
