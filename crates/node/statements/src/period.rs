//! Turns dates, timestamps and bookmarks into heights.

use crate::{Chain, Index, Result, refuse, runs::Coverage, store::Place};
use jiff::Timestamp;
use std::{fmt, str::FromStr};
use stepwise_types::{
    Hash, Height,
    api::{Cause, Problem},
};

const DAY_MS: i64 = 24 * 60 * 60 * 1000;

/// A moment this little after the latest block is worth waiting for.
const SOON_MS: u64 = 60_000;
const SOON_BLOCKS: u64 = 100;

/// One end of a period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// A block.
    Block(Height),
    /// A day, or a timestamp, which has no length. Both ends are in Unix milliseconds.
    Span(u64, u64),
}

impl FromStr for Moment {
    type Err = Problem;

    fn from_str(text: &str) -> std::result::Result<Self, Problem> {
        let span = |start: Timestamp, length: i64| {
            // Blocks are stamped in whole milliseconds.
            let start = start.as_millisecond() + i64::from(start.subsec_nanosecond() % 1_000_000 > 0);
            Self::Span(start.max(0) as u64, (start + length).max(0) as u64)
        };
        let moment = if text.bytes().all(|byte| byte.is_ascii_digit()) {
            text.parse().ok().map(Self::Block)
        } else if text.len() == "2027-01-31".len() {
            format!("{text}T00:00:00Z").parse().ok().map(|midnight| span(midnight, DAY_MS))
        } else {
            text.parse().ok().map(|instant| span(instant, 0))
        };
        let forms = "a height, a date such as 2027-01-31, or a timestamp such as 2027-01-31T17:00:00+01:00";
        moment.ok_or_else(|| Problem::new(Cause::Malformed, format!("expected {forms}, and not {text:?}")))
    }
}

/// A period, and how far it has been read. It is written `FROM.TO.HEIGHT.INDEX-HASH`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bookmark {
    pub(crate) from: Height,
    pub(crate) to: Height,
    pub(crate) next: Place,
    /// Whether the index counts only one member's conversions. An `m` then comes first.
    pub(crate) is_members: bool,
    /// The hash of block `to`.
    hash: Hash,
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { from, to, next: Place(height, index), is_members, hash } = self;
        let mark = if *is_members { "m" } else { "" };
        write!(f, "{mark}{from}.{to}.{height}.{index}-{hash}")
    }
}

impl FromStr for Bookmark {
    type Err = Problem;

    fn from_str(text: &str) -> std::result::Result<Self, Problem> {
        let parse = || {
            let is_members = text.starts_with('m');
            let (numbers, hash) = text[usize::from(is_members)..].split_once('-')?;
            let numbers: Vec<u64> = numbers.split('.').map(|it| it.parse().ok()).collect::<Option<_>>()?;
            let [from @ (1..), to, height, index] = numbers[..] else { return None };
            let (next, hash) = (Place(height, index.try_into().ok()?), hash.parse().ok()?);
            (from..=to).contains(&height).then_some(Self { from, to, next, is_members, hash })
        };
        parse().ok_or_else(|| Problem::new(Cause::Malformed, "`after` must be the `next` of a page"))
    }
}

impl Index {
    /// Refuses a period as a statement of any account would.
    pub fn check_period(
        &self,
        chain: &dyn Chain,
        from: &str,
        to: Option<&str>,
        after: Option<&str>,
    ) -> Result<()> {
        self.period((chain, &self.coverage(chain)?), from, to, after).map(drop)
    }

    /// The period of a request. A later page keeps that of the first, however far the chain has come since.
    pub(crate) fn period(
        &self,
        (chain, coverage): (&dyn Chain, &Coverage),
        from: &str,
        to: Option<&str>,
        after: Option<&str>,
    ) -> Result<Bookmark> {
        let hash_at = |height| Ok::<_, crate::Error>(self.stamp(coverage.at(height)?.id, height)?.hash);
        let (start, end) = (from.parse()?, to.map(str::parse).transpose()?);
        if let Some(bookmark) = after.map(Bookmark::from_str).transpose()? {
            if hash_at(bookmark.to)? != bookmark.hash {
                return refuse(
                    Cause::OtherHistory,
                    "the earlier pages are of other blocks; start again from the first",
                );
            }
            return Ok(bookmark);
        }
        let reversed = || refuse(Cause::Malformed, "the period ends before it begins");
        if let (Moment::Span(start, _), Some(Moment::Span(last, end))) = (start, end)
            && start > last
            && start >= end
        {
            return reversed();
        }
        let to = self.end_of((chain, coverage), end)?;
        let from = match start {
            Moment::Block(height) => height.max(1),
            Moment::Span(start, _) => self.last_before((chain, coverage), start)? + 1,
        };
        if end.is_none() && from > to + 1 {
            return still_ahead(chain, from - to <= SOON_BLOCKS);
        }
        if from > to + 1 {
            return reversed();
        }
        Ok(Bookmark { from, to, next: Place(from, 0), is_members: false, hash: hash_at(to)? })
    }

    /// The last block up to the end of a moment, which by default is the latest block.
    pub(crate) fn end_of(
        &self,
        view @ (chain, _): (&dyn Chain, &Coverage),
        moment: Option<Moment>,
    ) -> Result<Height> {
        let latest = chain.tip().height;
        match moment.unwrap_or(Moment::Block(latest)) {
            Moment::Block(height) if height > latest => still_ahead(chain, height - latest <= SOON_BLOCKS),
            Moment::Block(height) => Ok(height),
            Moment::Span(_, end) => self.last_before(view, end),
        }
    }

    /// The last block that is stamped before a time. So days follow each other without a gap or an overlap, and a block
    /// whose stamp proves to be in the future counts towards the day of the next sound one.
    fn last_before(&self, (chain, coverage): (&dyn Chain, &Coverage), time_ms: u64) -> Result<Height> {
        if time_ms > chain.tip().time_ms {
            return still_ahead(chain, time_ms - chain.tip().time_ms <= SOON_MS);
        }
        // Stamps that are ahead go back once the validators' clocks are corrected, and the period would then grow.
        if let Some(early @ 1..) = time_ms.checked_sub(chain.now_ms()) {
            let detail = "the blocks' stamps have passed that time, but this node's clock has not; give a height, or a time that is over";
            return refuse(if early <= SOON_MS { Cause::NotYet } else { Cause::Malformed }, detail);
        }
        let mut last = None;
        for run in &coverage.runs {
            let mut earlier = self.blocks.range(run.id.time(0, 0)..run.id.time(time_ms.max(1), 0));
            if let Some(record) = earlier.next_back() {
                last = last.max(Some(Place::ending(&record.key()?)?.0.min(run.last)));
            }
        }
        let Some(last) = last else { return coverage.lacks(0) };
        // Only the next block's stamp shows that no other came before the time.
        let next = self.stamp(coverage.at(last + 1)?.id, last + 1)?;
        if last == 0 && time_ms < next.time_ms {
            return before_founding(chain, "that time is before its first block");
        }
        self.hold_cutoff(coverage, time_ms, (last + 1, next.hash)).map(|()| last)
    }
}

/// A chain knows nothing of the time before it, in which its first accounts may have had other balances.
pub fn before_founding<T>(chain: &dyn Chain, lack: &str) -> Result<T> {
    let detail = match chain.is_successor() {
        true => format!(
            "this chain has replaced another, and {lack}. Start at block 1, and ask a follower of the former chain for what came before"
        ),
        false => {
            format!("the chain is younger: {lack}. Start at block 1, or ask for the balances at block 0")
        }
    };
    refuse(Cause::Pruned, detail)
}

fn still_ahead<T>(chain: &dyn Chain, is_soon: bool) -> Result<T> {
    let detail = format!(
        "that ends after the latest block, {}; give that height, or a day or time that is over",
        chain.tip().height
    );
    refuse(if is_soon { Cause::NotYet } else { Cause::Malformed }, detail)
}
