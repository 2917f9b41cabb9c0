//! Fills one page of the feed. Where it ends depends only on the request and the blocks that the node has, so that clients can compare nodes.

use super::{Cache, Filter};
use crate::{checkpoints, extract};
use stepwise_chain::{Error, History};
use stepwise_engine::{State, Withheld};
use stepwise_types::{
    Header, Height,
    api::{Cause, Conversions, Cursor, FeedPage, FinalCall, Issuer, Problem, RanCall},
};

/// A page ends once its calls have about this many bytes.
const PAGE_BYTES: usize = 4 << 20;

/// A page ends after this many blocks, however empty they are.
const PAGE_BLOCKS: u64 = 1000;

/// A page ends once a filter has seen this many calls, however few it has kept.
const PASSED_CALLS: usize = 20_000;

/// A request for a page.
pub struct Reading<'a> {
    pub state: &'a State,
    pub history: &'a History,
    pub cache: &'a Cache,
    pub filter: Filter<'a>,
    pub limit: usize,
    pub past_corrections: bool,
}

/// A page so far.
struct Page {
    calls: Vec<FinalCall>,
    next: Cursor,
    bytes: usize,
    passed: usize,
}

/// Why a page does not go on to the end of a block.
enum End {
    Full,
    Refused(Problem),
    Failed(Error),
}

impl<E: Into<Error>> From<E> for End {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl Reading<'_> {
    pub fn page(mut self, from: Cursor, until: Option<Height>) -> Result<Result<FeedPage, Problem>, Error> {
        let Self { state, history, .. } = self;
        let hash_at = |cursor: Cursor| checkpoints::hash_at(state, history, cursor.last_read());
        if from.after.is_some() && hash_at(from)?.is_some_and(|own| Some(own) != from.after) {
            return Ok(Err(checkpoints::other_history(from.last_read())));
        }
        // A page's cursor names its branch. In a client's own, only the hash can show that its block was given up.
        if from.issuer == Issuer::Client && from.after.is_some() && from.last_read() > state.height() {
            let detail = format!(
                "it is at height {}, so it cannot check the hash of block {}",
                state.height(),
                from.last_read()
            );
            return Ok(Err(Problem::new(Cause::NotYet, detail)));
        }
        let mut page = Page { calls: Vec::new(), next: from, bytes: 0, passed: 0 };
        let last = state.height().min(until.unwrap_or(Height::MAX));
        while page.next.height <= last && page.next.height - from.height < PAGE_BLOCKS {
            match self.add_block(&mut page) {
                Ok(()) => {}
                Err(End::Failed(error)) => return Err(error),
                Err(End::Refused(problem)) if page.next == from => return Ok(Err(problem)),
                Err(_) => break,
            }
        }
        let Page { calls, mut next, .. } = page;
        if next != from {
            next.after = if state.rules().formats.hashes_cursors { hash_at(next)? } else { None };
        }
        let owner = self.filter.owner();
        Ok(Ok(FeedPage { calls, next, complete_height: next.height - 1, height: state.height(), owner }))
    }

    /// Adds the rest of the block that the page has come to.
    fn add_block(&mut self, page: &mut Page) -> Result<(), End> {
        let (Self { state, history, cache, .. }, height) = (&*self, page.next.height);
        let header = history.header(height)?.ok_or_else(|| pruned(history, height))?;
        let listing = cache.block(state, history, &header)?.ok_or_else(|| pruned(history, height))?;
        if listing.hides_correction && !self.past_corrections {
            return Err(corrected(height));
        }
        if !self.past_corrections && self.hides_fold(&header)? {
            return Err(folded(height));
        }
        self.filter.enter(height, self.past_corrections)?.map_err(End::Refused)?;
        if !self.past_corrections && self.filter.corrects_owners(&header.code_hash, &listing.calls)? {
            return Err(corrected_owner(height));
        }
        let first = self.add_conversions(page, &header)?;
        let Some(rest) = page.next.index.checked_sub(first).and_then(|read| listing.calls.get(read..)) else {
            let detail = format!(
                "block {height} has {} calls, so no page ended at {}",
                listing.calls.len(),
                page.next
            );
            return Err(End::Refused(extract::malformed(detail)));
        };
        rest.iter().try_for_each(|call| self.add(page, &header, call))?;
        page.next = Cursor { height: height + 1, index: 0, conversions: None, ..page.next };
        Ok(())
    }

    /// Whether a block from before postings starts a fold, which may merge or split entries.
    fn hides_fold(&self, header: &Header) -> Result<bool, Error> {
        let Self { state, history, .. } = self;
        if state.has_postings_at(header.height) {
            return Ok(false);
        }
        let Some(parent) = history.header(header.height - 1)?.filter(|it| it.code_hash != header.code_hash)
        else {
            return Ok(false);
        };
        let (old, new) = (state.compiled(&parent.code_hash)?, state.compiled(&header.code_hash)?);
        Ok(new.manifest().folds && new.manifest().layout != old.manifest().layout)
    }

    /// Adds what an upgrade in this block took from accounts, and gives the index of the block's first real call.
    fn add_conversions(&mut self, page: &mut Page, header: &Header) -> Result<usize, End> {
        let (Self { state, history, .. }, height) = (&*self, header.height);
        let from = match page.next.conversions {
            Some(Conversions::Done(count)) => return Ok(count),
            Some(Conversions::From(key)) => key,
            None if page.next.index == 0 && state.may_give(header)? => 0,
            None => return Ok(0),
        };
        let parent = history.header(height - 1)?.ok_or_else(|| pruned(history, height - 1))?;
        let counts = |account: &str| self.filter.may_know_of(account);
        let gifts = self.state.gifts_for(counts, [&parent, header], from)?.map_err(|why| {
            let cause = if why == Withheld::Retired { Cause::Pruned } else { Cause::Parked };
            End::Refused(Problem::new(cause, format!("block {height} cannot be listed: {why}")))
        })?;
        for (key, call) in &gifts.calls {
            // Neither a member's cursor nor its count of calls shows anything of others' accounts.
            if self.filter.may_count(call)? {
                page.next.conversions = Some(Conversions::From(*key));
                self.add(page, header, call)?;
            }
        }
        let count = page.next.index;
        page.next.conversions =
            gifts.next.map(Conversions::From).or((count > 0).then_some(Conversions::Done(count)));
        if gifts.next.is_some() { Err(End::Full) } else { Ok(count) }
    }

    fn add(&mut self, page: &mut Page, header: &Header, call: &RanCall) -> Result<(), End> {
        if page.calls.len() == self.limit || page.bytes >= PAGE_BYTES || page.passed == PASSED_CALLS {
            return Err(End::Full);
        }
        if call.postings.is_none() && !self.filter.is_open() {
            let detail = format!("block {} is older, so nothing tells whom its calls concern", header.height);
            return Err(End::Refused(Problem::new(Cause::NoPostings, detail)));
        }
        let index = page.next.index;
        if self.filter.concerns(call)? {
            let mut call = call.at(header.height, index, header.time_ms);
            if self.filter.keeps(&mut call)?.map_err(End::Refused)? {
                page.bytes += call.bytes();
                page.calls.push(call);
            }
        }
        // The cursor passes a call only once the filter has decided on it.
        (page.passed, page.next.index) = (page.passed + 1, index.saturating_add(1));
        Ok(())
    }
}

fn corrected(height: Height) -> End {
    let detail = format!(
        "block {height} has calls of a correction. Start a copy of the ledger again from an export that is taken after \
         the correction has ended. To read on all the same, give past_corrections=true"
    );
    End::Refused(Problem::new(Cause::Corrected, detail))
}

fn folded(height: Height) -> End {
    let detail = format!(
        "the upgrade in block {height} may merge or split holds. Start a copy of the ledger again from an export that is taken \
         after it. To read on all the same, give past_corrections=true"
    );
    End::Refused(Problem::new(Cause::Corrected, detail))
}

fn corrected_owner(height: Height) -> End {
    let detail = format!(
        "a correction in block {height} may give an account back to this member, or take one from it. Pages that were read \
         since the wrong upgrade then lack calls, or have another member's. Read them again with past_corrections=true, or \
         start again from balances that are taken after the correction"
    );
    End::Refused(Problem::new(Cause::Corrected, detail))
}

fn pruned(history: &History, height: Height) -> End {
    let held = history.first().map_or("it holds no whole block yet".to_owned(), |first| {
        format!("its unbroken history starts at block {first}")
    });
    End::Refused(Problem::new(
        Cause::Pruned,
        format!("block {height} is gone, and {held}; ask another node or an archive"),
    ))
}

#[cfg(test)]
mod tests {
    use super::{super::Subject, *};
    use serde_json::json;
    use stepwise_fixtures::{ledger::Chain, tally::*};
    use stepwise_types::{Phase, api::CallOrigin, governance::Mode};

    /// Reads one block in pages of `limit`, and passes each cursor on as text.
    fn read(
        chain: &Chain,
        height: Height,
        limit: usize,
        account: Option<&str>,
    ) -> Result<Vec<FinalCall>, Problem> {
        let subject = Subject { account: account.map(str::to_owned), ..Subject::default() };
        let calls = pages(chain, height, limit, &subject)?.into_iter().flat_map(|page| page.calls);
        Ok(calls.filter(|call| call.height == height).collect())
    }

    fn pages(
        chain: &Chain,
        height: Height,
        limit: usize,
        subject: &Subject,
    ) -> Result<Vec<FeedPage>, Problem> {
        let history =
            &History::open(std::sync::Arc::new(stepwise_state::MemDisk::new()), Default::default()).unwrap();
        chain.history.iter().for_each(|(block, receipts, _)| history.append(block, receipts, None).unwrap());
        let (state, cache, mut pages, mut next) =
            (&chain.state, &Cache::default(), Vec::new(), height.to_string());
        let upgrades = &Default::default();
        loop {
            let filter = Filter::new(subject.clone(), state, upgrades, cache).unwrap()?;
            let reading = Reading { state, history, cache, filter, limit, past_corrections: false };
            let page = reading.page(next.parse().unwrap(), None).unwrap()?;
            assert!(page.calls.len() <= limit);
            next = Cursor { issuer: Issuer::Chain, ..page.next }.to_string();
            let is_last = page.complete_height >= height;
            pages.push(page);
            if is_last {
                return Ok(pages);
            }
        }
    }

    /// Goes up to the first block of an upgrade, which has two payments.
    fn upgraded(module: &Tally) -> Chain {
        let mut chain = Chain::of_code(&Tally::new(1, &[]).code());
        opening().chunks(70).for_each(|calls| drop(chain.block(0, calls)));
        chain.prepare_code(module.code(), Mode::Final);
        chain.block(0, &vec![json!({"pay": {"account": "a47", "to": "a48", "amount": 3}}); 2]);
        chain
    }

    #[test]
    fn conversions_come_first_and_are_the_same_for_any_page_size_filter_and_progress() {
        let mut chain = upgraded(&Tally { gives: true, ..Tally::new(2, &[DUST]) });
        let height = chain.state.height();
        let all = read(&chain, height, 1000, None).unwrap();
        let given = all.iter().take_while(|call| call.origin == Some(CallOrigin::Conversion)).count();
        assert!(given > 70 && all.iter().map(|call| call.index).eq(0..given + 2));
        for steps in [1, u32::MAX] {
            chain.block(steps, &[]);
            [1, given, given + 1]
                .into_iter()
                .for_each(|limit| assert_eq!(read(&chain, height, limit, None).unwrap(), all));
            let own = read(&chain, height, 1, Some("a47")).unwrap();
            assert!(own.len() == 3 && own.iter().all(|call| all[call.index].id == call.id));
        }

        assert_eq!(chain.sweep(), Phase::Finished);
        chain.block(0, &[2, 3].map(|key| json!({"collect": {"account": "a50", "key": key, "extra": 0}})));
        for later in [Tally::new(3, &[]), Tally::new(4, &[DUST])] {
            chain.prepare_code(later.code(), Mode::Final);
            chain.sweep();
            assert!(read(&chain, height, 1000, None).unwrap_err().is(Cause::Pruned));
        }
    }

    #[test]
    fn no_cursor_or_index_tells_a_member_of_others_conversions() {
        let chain = upgraded(&Tally { gives: true, ..Tally::new(2, &[DUST]) });
        let subject =
            Subject { reader: Some(stepwise_fixtures::ledger::member().public()), ..Subject::default() };
        let pages = pages(&chain, chain.state.height(), 1, &subject).unwrap();
        assert!(pages.iter().all(|page| page.next.conversions.is_none()));
        assert!(pages.iter().flat_map(|page| &page.calls).map(|call| call.index).eq(0..2));
    }

    #[test]
    fn the_feed_waits_for_the_repair_of_an_account_that_may_give_money() {
        let faulty = Tally { gives: true, conversion_fails: 1, ..Tally::new(2, &[DUST]) };
        let (mut chain, sound) = (upgraded(&faulty), upgraded(&faulty.repaired()));
        let height = chain.state.height();
        assert!(read(&chain, height, 1000, None).unwrap_err().is(Cause::Parked));
        chain.prepare_code(faulty.repaired().code(), Mode::Final);
        chain.block(0, &[]);
        assert_eq!(read(&chain, height, 1000, None).unwrap(), read(&sound, height, 1000, None).unwrap());
    }

    #[test]
    fn a_member_does_not_wait_for_the_repair_of_anothers_account() {
        let faulty = Tally { gives: true, conversion_fails: 1, ..Tally::new(2, &[DUST]) };
        let (chain, sound) = (upgraded(&faulty), upgraded(&faulty.repaired()));
        let read = |chain: &Chain, subject: &Subject| {
            let pages = pages(chain, chain.state.height(), 1000, subject)?;
            Ok::<_, Problem>(Vec::from_iter(pages.into_iter().map(|it| (it.calls, it.complete_height))))
        };
        let member = Some(stepwise_fixtures::ledger::member().public());
        for (reader, owner) in [(member, None), (None, member)] {
            let subject = &Subject { reader, owner, account: None };
            assert_eq!(read(&chain, subject).unwrap(), read(&sound, subject).unwrap());
        }
    }

    #[test]
    fn a_members_feed_waits_at_an_account_that_a_provisional_upgrade_has_given_away() {
        use stepwise_fixtures::ledger::{accounts, member, transfer, validator};
        let (rows, bank) = (accounts(3, 0), member().public());
        for (module, keeps_owners) in [("marrow-v2", true), ("faulty/marrow-v2-mirrored", false)] {
            // From protocol 6 the state says whose the account was before.
            let mut chain = Chain::on_protocol(5, &rows);
            chain.block(0, &[transfer("a1", "a2", 7)]);
            chain.prepare_as(module, Mode::Provisional);
            for steps in [0, u32::MAX] {
                chain.block(steps, &[]);
                let first =
                    |owner| pages(&chain, 1, 9, &Subject { owner: Some(owner), ..Subject::default() });
                match first(bank) {
                    Ok(pages) => assert_eq!((keeps_owners, pages[0].calls.len()), (true, 1)),
                    Err(problem) => assert!(!keeps_owners && problem.is(Cause::Parked)),
                }
                assert!(first(validator(8).public()).unwrap()[0].calls.is_empty());
            }
        }
    }

    /// What a payee reads of a payment to its number, once its account has gone through a long row of merges.
    fn payment_before_many_merges(module: &str) -> [Result<Vec<FinalCall>, Problem>; 2] {
        use stepwise_fixtures::ledger::accounts;
        const MERGES: usize = 1100;
        let mut chain = Chain::on_v2(&accounts(MERGES + 3, 0));
        for module in ["marrow-v3", "marrow-v4", module] {
            chain.prepare(module);
            chain.sweep();
        }
        let row = chain.state.query(r#"{"account": {"account": "a2"}}"#).unwrap();
        let number = row.parse::<serde_json::Value>().unwrap()["number"].take();
        let leg = |to| json!({"from": "a0", "to": to, "amount": 7, "reference": "INV"});
        chain.block(0, &[json!({"batch": {"transfers": [leg(number), leg(json!("a1"))]}})]);
        let height = chain.state.height();
        for at in 2..MERGES + 2 {
            chain
                .block(0, &[json!({"merge": {"account": format!("a{at}"), "into": format!("a{}", at + 1)}})]);
        }
        ["a2", "a1"].map(|account| read(&chain, height, 1, Some(account)))
    }

    #[test]
    fn no_row_of_merges_hides_a_payment_to_a_number() {
        for calls in payment_before_many_merges("marrow-jobs") {
            assert_eq!(calls.unwrap()[0].references, ["INV"]);
        }
    }

    #[test]
    fn an_alias_that_the_module_cannot_follow_stops_only_the_reader_that_it_may_mean() {
        let [payee, other] = payment_before_many_merges("../released/0.9.0/marrow-jobs");
        assert!(payee.unwrap_err().is(Cause::Pruned));
        assert_eq!(other.unwrap()[0].references, ["INV"]);
    }

    #[test]
    #[should_panic(expected = "known issue: one parked account stops every feed")]
    fn known_issue_a_parked_account_holds_up_no_other_accounts_feed() {
        let chain = upgraded(&Tally { gives: true, conversion_fails: 1, ..Tally::new(2, &[DUST]) });
        read(&chain, chain.state.height(), 1000, Some("nobody"))
            .expect("known issue: one parked account stops every feed");
    }

    #[test]
    fn before_protocol_4_a_call_has_the_fields_of_0_6_0_and_cannot_be_filtered() {
        let mut chain = Chain::on_protocol(3, &stepwise_fixtures::ledger::accounts(3, 0));
        chain.block(0, &[stepwise_fixtures::ledger::transfer("a1", "a2", 1)]);
        assert_eq!(json!(read(&chain, 1, 9, None).unwrap()[0]).as_object().unwrap().len(), 10);
        assert!(read(&chain, 1, 9, Some("a2")).unwrap_err().is(Cause::NoPostings));
    }

    #[test]
    fn before_protocol_4_the_feed_stops_at_an_upgrade_that_may_merge_or_split_holds() {
        for protocol in [3, 4] {
            let mut chain = Chain::on_protocol(protocol, &stepwise_fixtures::ledger::accounts(3, 2));
            for (module, stops) in [("marrow-v2", false), ("faulty/marrow-v3-split", protocol == 3)] {
                chain.prepare(module);
                chain.block(0, &[]);
                let refusal = read(&chain, chain.state.height(), 9, None).err();
                assert_eq!(refusal.map(|it| it.is(Cause::Corrected)), stops.then_some(true));
                chain.sweep();
            }
        }
    }

    #[test]
    fn a_released_module_that_does_not_describe_its_buckets_has_postings_too() {
        use stepwise_fixtures::ledger::{code, member};
        let mut chain = Chain::of_code_on(5, &code("../released/marrow-v2"));
        assert!(chain.state.runtime().unwrap().buckets().is_none());
        let add = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
        assert_eq!(chain.decide(stepwise_types::governance::Action::Call(add.to_string())), None);
        chain.block(
            0,
            &[
                json!({"open": {"account": "a"}}),
                json!({"issue": {"currency": "USD", "to": "a", "amount": 5}}),
            ],
        );
        let calls = read(&chain, 2, 9, Some("a")).unwrap();
        let posting =
            json!({"account": "a", "asset": "USD", "bucket": "available", "before": "0", "after": "5"});
        assert_eq!(json!(calls[0].postings), json!([posting]));
    }
}
