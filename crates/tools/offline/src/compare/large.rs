//! The comparison of an account that is too large for memory. It makes the same checks as that of any other.

use super::{
    Comparison,
    gains::Given,
    records::{Pair, Side},
};
use crate::{
    Error,
    genesis::import::sorter::ItemSorter,
    ledger::{
        large::{Cursor, Large},
        lookup::block_of,
        parallel::{PART_BYTES, beside, in_order},
        reader::Logic,
        scan::{Key, Unit},
    },
};
use std::{
    collections::{BTreeSet, HashSet},
    ops::Range as Span,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};
use stepwise_engine::item::{ENTRY_PREFIX_BYTES, SETTINGS};
use stepwise_state::{Batch, Range, Tree};

/// Some entries of each side, by their places in the account.
type Places = [Vec<usize>; 2];

impl Comparison<'_> {
    pub(super) fn same_large(&mut self, pair: &Pair, stored: &Large) -> Result<(), Error> {
        let [was, is] = [stored.meant_by(&pair.logics[0])?, stored.meant_by(&pair.logics[1])?];
        let (sides, is_parked) =
            ([&was, &is].map(|it| it.converted.as_ref().unwrap_or(stored)), was.is_parked || is.is_parked);
        self.has_parked |= is_parked;
        let (is_mixed, mut found) = (is_parked && !pair.folds, self.fresh());
        let fields = || {
            let cursors = sides.map(|side| side.cursor(Default::default()));
            let items = [cursors[0].items()?, cursors[1].items()?];
            if !is_mixed
                && found.compare_fields(pair.terms, &stored.name, items, [was.is_parked, is.is_parked])?
            {
                found.records += 1 + sides[0].entries as u64;
            }
            found.check_invariants(
                pair.terms.new.as_ref().filter(|_| !is.is_parked),
                &stored.name,
                items[1],
                "",
            );
            cursors.iter().try_for_each(Cursor::check)
        };
        let rows = || {
            if pair.folds {
                if is_parked || !self.same_rows_in_order(pair, sides)? {
                    self.same_folded_rows(pair, sides, is.is_parked)?;
                }
            } else {
                self.merge(pair.same_items([(Range::Headers, &stored.header)], is_mixed)?);
                let work = |parts| {
                    if !is_mixed {
                        return pair.same_entries(&stored.name, &stored.read(parts)?);
                    }
                    let entries = Vec::from_iter(stored.read(parts)?.into_items());
                    pair.same_items(entries.iter().map(|entry| (Range::Entries, entry)), true)
                };
                in_order(stored.shares(), work, |found| {
                    self.merge(found);
                    Ok(())
                })?;
            }
            if is_parked || stored.name == SETTINGS || !pair.terms.questions.lists {
                return Ok(());
            }
            let pages = if pair.folds { 1 + stored.entries } else { 1 };
            with_excerpts(pair, sides, None, |sides| self.same_list(&stored.name, sides.each_mut(), pages))
        };
        beside(fields, rows)?;
        self.merge(found);
        Ok(())
    }

    /// Most folds keep the entries' order. If so and all their rows and answers are alike, it compares the headers too.
    fn same_rows_in_order(&mut self, pair: &Pair, [was, is]: [&Large; 2]) -> Result<bool, Error> {
        let (is_alike, mut answers) = (AtomicBool::new(was.entries == is.entries), 0);
        let mut given = Given::default();
        let work = |parts: Span<usize>| {
            let (first, old, cursor) =
                (was.entries_before(parts.start), was.read(parts)?, is.cursor(Default::default()));
            let mut new = Batch::default();
            for place in first..first + old.len() {
                cursor.with(place, |key, value| {
                    new.push(key, value);
                    Some(())
                });
            }
            cursor.check()?;
            let (answers, given) = pair.alike_entries(&was.name, [&old, &new])?;
            let answers = answers.into_iter().sum::<Option<u64>>();
            is_alike.fetch_and(answers.is_some(), Relaxed);
            Ok((answers.unwrap_or(0), given))
        };
        in_order(was.shares().take_while(|_| is_alike.load(Relaxed)), work, |(more, fields)| {
            answers += more;
            given.merge(fields);
            Ok(())
        })?;
        if is_alike.load(Relaxed) {
            self.checked += answers;
            self.given.merge(given);
            with_excerpts(pair, [was, is], None, |sides| {
                self.same_rows(pair, sides, &mut HashSet::new(), None)
            })?;
        }
        Ok(is_alike.into_inner())
    }

    /// A fold may give an entry any key. So the records of both sides are sorted by what makes two the same, and compared in groups.
    fn same_folded_rows(&mut self, pair: &Pair, sides: [&Large; 2], stays_parked: bool) -> Result<(), Error> {
        let (mut sorter, unexported) = (ItemSorter::new(ItemSorter::ACCOUNT_BYTES)?, AtomicUsize::new(0));
        for (side, account) in sides.into_iter().enumerate().take(if stays_parked { 1 } else { 2 }) {
            let work = |parts| {
                let (unit, cursor) = (
                    account.excerpt(account.read(parts)?.into_items().collect()),
                    account.cursor(Default::default()),
                );
                let mut reader = pair.logics[side].reader(pair.states[0].tree())?;
                let records = reader.open_excerpt(&unit, &cursor, false)?.records()?;
                unexported.fetch_add(
                    records.iter().filter(|it| side == 0 && it.exported.is_err()).count(),
                    Relaxed,
                );
                let owner = (account.name.as_str(), Some(account.header_item()?.body));
                Ok(Vec::from_iter(records.iter().map(|record| {
                    (pair.identity(side, owner, record), ENTRY_PREFIX_BYTES + record.body.len())
                })))
            };
            let mut places = 0usize..;
            in_order(account.shares(), work, |records| {
                records.into_iter().zip(&mut places).try_for_each(|((identity, bytes), place)| {
                    sorter.push(&identity, &stepwise_types::encode(&(side == 1, place, bytes as u32)))
                })
            })?;
        }
        let mut sorted = sorter.finish()?.peekable();
        let mut next_group = move || {
            let (mut places, mut size, mut last) = (Places::default(), 0, Vec::new());
            while let Some(record) = sorted
                .next_if(|it| size < PART_BYTES || it.as_ref().is_ok_and(|[identity, _]| *identity == last))
            {
                let [identity, place] = record?;
                let (is_new, place, bytes): (bool, usize, u32) =
                    borsh::from_slice(&place).map_err(Error::io("the scratch space is damaged"))?;
                places[usize::from(is_new)].push(place);
                (size, last) = (size + bytes as usize, identity);
            }
            Ok::<_, Error>((size > 0).then_some(Some(places)))
        };
        let work = |places: Result<_, Error>| {
            let mut found = Comparison::on(pair.terms);
            with_excerpts(pair, sides, places?, |sides| {
                found.same_rows(pair, sides, &mut HashSet::new(), Some(&unexported))
            })?;
            Ok(found)
        };
        in_order(
            [Ok(None)].into_iter().chain(std::iter::from_fn(move || next_group().transpose())),
            work,
            |found| {
                self.merge(found);
                Ok(())
            },
        )
    }
}

/// Shows `compare` the entries in these places, or else the headers. Queries see the whole accounts.
fn with_excerpts(
    pair: &Pair,
    accounts: [&Large; 2],
    mut places: Option<Places>,
    compare: impl FnOnce(&mut [Side; 2]) -> Result<(), Error>,
) -> Result<(), Error> {
    let (block, [mut old, mut new]) = (block_of(pair.states[0]), pair.readers()?);
    let cursors = accounts.map(|account| account.cursor(block));
    places.iter_mut().flatten().for_each(|places| places.sort_unstable());
    let units = [0, 1].map(|side| {
        accounts[side].excerpt(
            places.iter().flat_map(|it| &it[side]).filter_map(|place| cursors[side].stored(*place)).collect(),
        )
    });
    let [was, is] = [(0, &mut old), (1, &mut new)].map(|(side, reader)| {
        reader.open_excerpt(&units[side], &cursors[side], places.is_none()).map(|opened| Side {
            opened,
            state: pair.asked[side],
            block,
        })
    });
    compare(&mut [was?, is?])?;
    cursors.iter().try_for_each(Cursor::check)
}

/// What `logic` makes of an account in two ledgers, without the entries that both have alike and no call has `written`.
/// It gives nothing if either is parked.
pub fn differing(
    trees: [&Tree; 2],
    logic: &Logic,
    key: &Key,
    written: &BTreeSet<Option<Vec<u8>>>,
) -> Result<[Option<Unit>; 2], Error> {
    let [one, other] = trees.map(|tree| {
        let stored = Large::open(tree, key)?;
        stored.meant_by(logic).map(|meant| (!meant.is_parked).then(|| meant.converted.unwrap_or(stored)))
    });
    let Some((one, other)) = one?.zip(other?) else { return Ok([None, None]) };
    let (cursors, mut places, mut kept) =
        ([&one, &other].map(|it| it.cursor(Default::default())), [0, 0], [Vec::new(), Vec::new()]);
    loop {
        let next = [0, 1].map(|side| cursors[side].stored(places[side]));
        let Some(key) = next.iter().flatten().map(|(key, _)| key).min() else { break };
        let is_kept = next[0] != next[1] || written.contains(&Some(key[ENTRY_PREFIX_BYTES..].to_vec()));
        for side in [0, 1].into_iter().filter(|side| next[*side].as_ref().is_some_and(|(own, _)| own == key))
        {
            places[side] += 1;
            kept[side].extend(next[side].as_ref().filter(|_| is_kept).cloned());
        }
    }
    cursors.iter().try_for_each(Cursor::check)?;
    let [first, second] = kept;
    Ok([Some(one.excerpt(first)), Some(other.excerpt(second))])
}
