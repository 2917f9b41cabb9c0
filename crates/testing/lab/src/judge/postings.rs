//! Has the books follow a call that they cannot predict, by its postings.

use super::{
    books::Books,
    rows::{Hold, Item, Name, Names, Row, digest},
};
use crate::report::{Check, Report};
use serde_json::Value;
use std::{collections::BTreeMap, iter::Peekable};
use stepwise_types::{
    Height,
    api::Posting,
    postings::{CallPostings, Origin, Posted, PostingRef},
};

/// What conversions took from accounts, by height and then by account, asset and bucket. Several records may tell of it.
#[derive(Default)]
pub struct Taken(BTreeMap<Height, BTreeMap<[String; 3], [u128; 2]>>);

impl Taken {
    pub fn add(&mut self, height: Height, postings: Vec<Posting>) {
        let changes =
            postings.into_iter().map(|it| ([it.account, it.asset, it.bucket], [it.before.0, it.after.0]));
        self.0.entry(height).or_default().extend(changes);
    }

    pub fn book(&mut self, height: Height, books: &mut Books, names: &mut Names, report: &mut Report) {
        for ([account, asset, bucket], &[before, after]) in &self.0.remove(&height).unwrap_or_default() {
            let (asset, bucket, mut postings) =
                (asset.as_bytes(), bucket.as_bytes(), CallPostings::default());
            postings.push("", PostingRef { account, entry: None, asset, bucket, before, after });
            books.follow(height, (Origin::Schedule, "", &postings), names, report);
        }
    }
}

impl Books {
    /// Follows the operators' and scheduled calls that come before a block's next transaction.
    pub fn follow_unsigned(
        &mut self,
        height: Height,
        calls: &mut Peekable<impl Iterator<Item = Posted>>,
        names: &mut Names,
        report: &mut Report,
    ) {
        while let Some(Posted { origin, unsigned: Some((call, _)), postings }) =
            calls.next_if(|it| it.unsigned.is_some())
        {
            self.follow(height, (origin, &call, &postings), names, report);
        }
    }

    /// Checks that each posting starts from the books' amount, and takes the amount that it ends with.
    pub fn follow(
        &mut self,
        height: Height,
        (origin, call, postings): (Origin, &str, &CallPostings),
        names: &mut Names,
        report: &mut Report,
    ) {
        for posting in postings.iter(call) {
            let Ok(posting @ PostingRef { account, before, .. }) = posting else {
                return report.fail(Check::Answers, format!("the postings of block {height} are malformed"));
            };
            match origin {
                Origin::Schedule => report.unjudged.postings_of_rules += 1,
                Origin::Member | Origin::Operators => report.unjudged.postings_of_calls += 1,
            }
            let Some(name) = names.find(account) else { continue };
            // In each of Marrow's layouts, a hold's sub-key ends with its id.
            let hold =
                posting.entry.map(|key| key.last_chunk().map_or(u64::MAX, |id| u64::from_be_bytes(*id)));
            let item = Item { account: name, hold };
            if let Some(held) = self.post(item, posting, call, names).filter(|held| *held != before) {
                let detail = format!(
                    "in block {height}, a posting of {account:?} starts from {before}, and the books have {held}"
                );
                if self.is_doubtful(item) {
                    report.fail_unchecked(detail)
                } else {
                    report.fail(Check::Answers, detail)
                }
            }
        }
        self.doubt_after_call(postings.iter(call).flatten().filter_map(|it| names.find(it.account)), names);
    }

    /// Doubts the accounts of a call that the books do not know. Of an own ledger's accounts they keep only the funds, which
    /// postings show in full, so there the call can only have opened one unseen.
    pub fn doubt_after_call(&mut self, accounts: impl Iterator<Item = Name>, names: &Names) {
        let is_known = |name: &Name| matches!(self.row((*name).into()), Some(Row::Account(_)));
        self.doubt(Vec::from_iter(accounts.filter(|name| names.own_funds.is_none() || !is_known(name))));
    }

    /// Gives the amount that it has replaced, if the books keep that one.
    fn post(&mut self, item: Item, posting: PostingRef<'_>, call: &str, names: &mut Names) -> Option<u128> {
        let PostingRef { asset, bucket, after, .. } = posting;
        let (currency, bucket) = match &names.own_funds {
            None => (names.currency(Some(String::from_utf8_lossy(asset).into_owned())).other(), bucket),
            Some(funds) => {
                let is_asset = funds.asset.as_ref().is_none_or(|it| it.as_bytes() == asset);
                (is_asset && funds.bucket.as_bytes() == bucket && item.hold.is_none())
                    .then_some((None, &b"available"[..]))?
            }
        };
        let (held, row) = match (self.row(item)?.clone(), bucket) {
            (Row::Account(account), b"available") => (
                account.purse(currency).0,
                Row::Account(account.adjust(currency, |_, held| Some((after, held))).ok()?),
            ),
            (Row::Account(account), b"held") if currency.is_some() => (
                account.purse(currency).1,
                Row::Account(account.adjust(currency, |free, _| Some((free, after))).ok()?),
            ),
            (Row::Hold(hold), b"hold") if after == 0 => (hold.amount, Row::Absent),
            (Row::Hold(hold), b"hold") => (hold.amount, Row::Hold(Hold { amount: after, ..hold })),
            (Row::Absent, b"hold") if item.hold.is_some() => {
                (0, Row::Hold(Hold { currency, amount: after, memo: memo(call) }))
            }
            (Row::Absent, _) if item.hold.is_none() => {
                self.lose_track(item.account);
                return None;
            }
            _ => return None,
        };
        self.open(item, row);
        Some(held)
    }
}

/// The memo that a call probably gives to a hold that it places.
fn memo(call: &str) -> [u8; 8] {
    let call: Value = serde_json::from_str(call).unwrap_or_default();
    digest(call.as_object().and_then(|kinds| kinds.values().next()?["memo"].as_str()).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::{super::rows::Account, *};

    #[test]
    fn a_posting_must_start_from_the_books_amount() {
        for (before, problems) in [(100, vec![]), (101, vec![Check::Answers])] {
            let (mut books, mut names, mut report) = (Books::default(), Names::default(), Report::default());
            let row =
                |balance| Row::Account(Account { owner: Default::default(), balance, purses: Vec::new() });
            let (item, mut postings) = (names.add("a").into(), CallPostings::default());
            books.open(item, row(100));
            postings.push(
                "",
                PostingRef {
                    account: "a",
                    entry: None,
                    asset: b"MRW",
                    bucket: b"available",
                    before,
                    after: 93,
                },
            );
            books.follow(1, (Origin::Member, "", &postings), &mut names, &mut report);
            assert_eq!(Vec::from_iter(report.problems.iter().map(|it| it.check)), problems);
            assert_eq!(books.row(item), Some(&row(93)));
            assert_eq!(report.unjudged.postings_of_calls, 1);
        }
    }

    #[test]
    fn an_own_ledgers_funds_follow_their_bucket_and_leave_no_doubt() {
        for (before, problems) in [(100, vec![]), (101, vec![Check::Answers])] {
            let (mut books, mut names, mut report) = (Books::default(), Names::default(), Report::default());
            names.own_funds = serde_json::from_str(r#"{"field": "cash", "bucket": "free"}"#).unwrap();
            let (item, mut postings) = (names.add("a").into(), CallPostings::default());
            let mut row = |cash: &str| {
                let answer = serde_json::json!({"account": "a", "owner": "00".repeat(32), "cash": cash});
                Row::parse(item, &answer, &mut names).unwrap()
            };
            let (opening, closing) = (row("100"), row("93"));
            books.open(item, opening);
            for (bucket, before, after) in [(&b"free"[..], before, 93), (b"available", 5, 12)] {
                postings
                    .push("", PostingRef { account: "a", entry: None, asset: b"EUR", bucket, before, after });
            }
            books.follow(1, (Origin::Member, "", &postings), &mut names, &mut report);
            assert_eq!(Vec::from_iter(report.problems.iter().map(|it| it.check)), problems);
            assert_eq!((books.row(item), books.is_doubtful(item)), (Some(&closing), false));
        }
    }
}
