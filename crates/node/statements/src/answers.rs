//! Answers statements, past balances and searches.

use crate::{
    Bookmark, Chain, Index, Result,
    period::before_founding,
    refuse,
    runs::{Coverage, Run},
    store::{Movement, Name, Part, Place, RunId, missing},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::{Duration, Instant},
};
use stepwise_engine::Totals;
use stepwise_types::{
    Height,
    api::{
        Amount, Balance, BalanceRequest, Balances, Cause, FinalCall, MAX_STATEMENT_CALLS, PaymentsRequest,
        PeriodCalls, RanCall, Statement, StatementRequest,
    },
};

const DEFAULT_CALLS: usize = 100;

/// A page ends once its calls have about this many bytes.
const PAGE_BYTES: usize = 4 << 20;

/// A page is refused if the calls that are hidden from its reader take this long. To end it at one would give that call away.
const PATIENCE: Duration = Duration::from_secs(20);

/// Narrows a call to what a reader may see of it, and says whether that is anything.
pub type Reader<'a> = &'a mut dyn FnMut(&mut FinalCall) -> Result<bool>;

impl Index {
    /// An account's balances after one block.
    pub fn balance(
        &self,
        chain: &dyn Chain,
        BalanceRequest { account, at, .. }: BalanceRequest,
    ) -> Result<Balances> {
        let coverage = self.coverage(chain)?;
        let height = self.end_of((chain, &coverage), at.as_deref().map(str::parse).transpose()?)?;
        let run = coverage.at(height)?;
        Ok(Balances::new(
            &account,
            height,
            self.stamp(run.id, height)?.hash,
            self.totals(run, &account, height)?,
        ))
    }

    /// A page of an account's statement.
    pub fn statement(
        &self,
        chain: &dyn Chain,
        request: &StatementRequest,
        reader: Reader<'_>,
    ) -> Result<Statement> {
        let (StatementRequest { account, from, to, after, limit, .. }, coverage) =
            (request, self.coverage(chain)?);
        let (limit, period) =
            (checked(*limit)?, self.period((chain, &coverage), from, to.as_deref(), after.as_deref())?);
        let page = self.page(&coverage, period, limit, reader, |run, places, most| {
            let mut found = BTreeSet::new();
            for bucket in self.buckets(run, account)?.values() {
                for series in [Part::Header, Part::Entries].map(|part| part.of(bucket)) {
                    self.add_places(&series, &places, most, &mut found)?;
                }
            }
            Ok(Vec::from_iter(found))
        })?;
        let totals = |height| self.totals(coverage.at(height)?, account, height);
        let ends = [totals(period.from - 1)?, totals(period.to)?];
        let names = BTreeSet::from_iter(ends.iter().flat_map(Totals::keys));
        let [opening, closing] = ends.each_ref().map(|totals| {
            Vec::from_iter(names.iter().map(|name @ (asset, bucket)| {
                let amount = Amount(totals.get(*name).copied().unwrap_or(0));
                Balance { asset: asset.clone(), bucket: bucket.clone(), amount }
            }))
        });
        Ok(Statement { account: account.clone(), opening, closing, page })
    }

    /// A page of the calls that have an id or a reference. An id that is found needs no whole period, since no two calls share one.
    pub fn payments(
        &self,
        chain: &dyn Chain,
        request: &PaymentsRequest,
        reader: Reader<'_>,
    ) -> Result<PeriodCalls> {
        let (PaymentsRequest { id, reference, from, to, after, limit, .. }, coverage) =
            (request, self.coverage(chain)?);
        let name = match (id, reference) {
            (Some(id), None) => Name::Id(id),
            (None, Some(reference)) => Name::Reference(reference),
            _ => return refuse(Cause::Malformed, "give either `id` or `reference`"),
        };
        // The reference may be that of a part which the reader does not see.
        let reader = &mut |call: &mut FinalCall| {
            Ok(reader(call)?
                && (Some(call.id) == *id || reference.iter().any(|it| call.references.contains(it))))
        };
        let find = |run: &Run, places: RangeInclusive<Place>, most| {
            let prefix = run.id.name(name);
            let named = self.names.range(places.start().under(&prefix)..=places.end().under(&prefix));
            named.take(most).map(|record| Ok(Place::ending(&record.key()?)?)).collect::<Result<Vec<_>>>()
        };
        let limit = checked(*limit)?;
        let period =
            self.period((chain, &coverage), from.as_deref().unwrap_or("1"), to.as_deref(), after.as_deref())?;
        for run in coverage.runs.iter().filter(|_| id.is_some()) {
            let mut share = period;
            (share.from, share.to) = (period.from.max(run.base + 1), period.to.min(run.last));
            let page = self.page(&coverage, share, limit, reader, find)?;
            if !page.calls.is_empty() {
                return Ok(PeriodCalls { next: None, ..page });
            }
        }
        let page = self.page(&coverage, period, limit, reader, find)?;
        let finds_none = page.calls.is_empty() && page.next.is_none() && after.is_none();
        if finds_none && from.is_none() && chain.is_successor() {
            return before_founding(chain, "has no such call");
        }
        Ok(page)
    }

    /// Up to `limit` calls of a period that is covered whole. `find` gives a run's first places in a range, in order.
    fn page(
        &self,
        coverage: &Coverage,
        mut period: Bookmark,
        limit: usize,
        reader: Reader<'_>,
        find: impl Fn(&Run, RangeInclusive<Place>, usize) -> Result<Vec<Place>>,
    ) -> Result<PeriodCalls> {
        let (mut page, mut bytes) = (
            PeriodCalls { from: period.from, to: period.to, calls: Vec::new(), next: None, member: None },
            0,
        );
        let began = Instant::now();
        for (run, heights) in coverage.of(period.from..=period.to)? {
            let (mut first, last) =
                (period.next.max(Place(*heights.start(), 0)), Place(*heights.end(), u32::MAX));
            while first <= last {
                let places = find(run, first..=last, limit + 1)?;
                for &place in &places {
                    let mut call = self.call(run.id, place)?;
                    if !reader(&mut call)? {
                        continue;
                    }
                    // A full page ends at a call that the reader may see, since `next` gives that call's place away.
                    if page.calls.len() == limit || bytes >= PAGE_BYTES {
                        period.next = place;
                        return Ok(PeriodCalls { next: Some(period.to_string()), ..page });
                    }
                    bytes += call.bytes();
                    page.calls.push(call);
                }
                let Some(&Place(height, index)) = places.get(limit) else { break };
                if began.elapsed() > PATIENCE {
                    return refuse(Cause::Malformed, "the search takes too long; give a shorter period");
                }
                first = Place(height, index + 1);
            }
        }
        Ok(page)
    }

    /// Adds the places of a series' calls to `found`, which keeps the first `most`.
    fn add_places(
        &self,
        series: &[u8],
        places: &RangeInclusive<Place>,
        most: usize,
        found: &mut BTreeSet<Place>,
    ) -> Result<()> {
        for record in self.movements(series, places.start().0..=places.end().0) {
            let (key, value) = record.into_inner()?;
            let Place(height, _) = Place::ending(&key)?;
            let calls = borsh::from_slice::<Movement>(&value)?.calls.into_iter();
            for place in calls.map(|index| Place(height, index)).filter(|place| places.contains(place)) {
                found.insert(place);
                if found.len() > most && found.pop_last() == Some(place) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn call(&self, run: RunId, place @ Place(height, index): Place) -> Result<FinalCall> {
        let mut chunks = self.calls.range(Place(height, 0).under(&run.prefix())..=place.under(&run.prefix()));
        let (key, chunk) = chunks.next_back().ok_or_else(missing)?.into_inner()?;
        let calls: Vec<RanCall> = borsh::from_slice(&chunk)?;
        let call = calls.get((index - Place::ending(&key)?.1) as usize).ok_or_else(missing)?;
        Ok(call.at(height, index as usize, self.stamp(run, height)?.time_ms))
    }

    pub(crate) fn movements(&self, series: &[u8], heights: RangeInclusive<Height>) -> fjall::Iter {
        self.series
            .range(Place(*heights.start(), 0).under(series)..=Place(*heights.end(), u32::MAX).under(series))
    }

    /// Each asset and bucket in which a run has seen an account hold anything, with the start of its keys.
    fn buckets(&self, run: &Run, account: &str) -> Result<BTreeMap<(String, String), Vec<u8>>> {
        let (prefix, mut buckets) = (run.id.account(account), BTreeMap::new());
        let past = |start: &[u8]| [start, &[u8::MAX]].concat();
        let mut from = prefix.clone();
        while let Some(record) = self.series.range(from..past(&prefix)).next() {
            let key = record.key()?;
            if *key == *prefix {
                return refuse(
                    Cause::Pruned,
                    format!("its index could not read this account at block {}; ask another node", run.seed),
                );
            }
            let start = key.get(..key.len() - Place::BYTES - 1).ok_or_else(missing)?;
            let names =
                String::from_utf8_lossy(start.get(prefix.len()..start.len() - 1).ok_or_else(missing)?);
            let (asset, bucket) = names.split_once('\0').ok_or_else(missing)?;
            buckets.insert((asset.to_owned(), bucket.to_owned()), start.to_vec());
            from = past(start);
        }
        Ok(buckets)
    }

    /// The seed's balances, with the changes between the seed and `height` added or taken back.
    fn totals(&self, run: &Run, account: &str, height: Height) -> Result<Totals> {
        let (first, end) = (run.seed.min(height) + 1, run.seed.max(height) + 1);
        // A series runs on unbroken between upgrades, so each stretch needs only its two ends.
        let upgrades = run.upgrades.iter().copied().filter(|upgrade| (first..end).contains(upgrade));
        let bounds = Vec::from_iter(BTreeSet::from_iter(upgrades.chain([first, end])));
        let mut totals = Totals::new();
        for (name, bucket) in self.buckets(run, account)? {
            let mut amount = self.change(&Part::Seed.of(&bucket), 0..=0)?;
            for series in [Part::Header, Part::Entries].map(|part| part.of(&bucket)) {
                for stretch in bounds.windows(2) {
                    let change = self.change(&series, stretch[0]..=stretch[1] - 1)?;
                    amount = if height > run.seed {
                        amount.wrapping_add(change)
                    } else {
                        amount.wrapping_sub(change)
                    };
                }
            }
            totals.extend((amount > 0).then_some((name, amount)));
        }
        Ok(totals)
    }

    fn change(&self, series: &[u8], heights: RangeInclusive<Height>) -> Result<u128> {
        let Some(first) = Movement::read(self.movements(series, heights.clone()).next())? else {
            return Ok(0);
        };
        let last = Movement::read(self.movements(series, heights).next_back())?.ok_or_else(missing)?;
        Ok(last.after.wrapping_sub(first.before))
    }
}

fn checked(limit: Option<usize>) -> Result<usize> {
    match limit.unwrap_or(DEFAULT_CALLS) {
        limit @ 1..=MAX_STATEMENT_CALLS => Ok(limit),
        _ => refuse(Cause::Malformed, format!("`limit` must be from 1 to {MAX_STATEMENT_CALLS}")),
    }
}
