//! A migration's replicated state: its cursor, counters and brakes.

pub(crate) mod account_run;
pub(crate) mod backlog;
pub(crate) mod chunk;
pub(crate) mod conversion;
pub(crate) mod fold;
pub(crate) mod growth;
pub(crate) mod handovers;
pub(crate) mod inverse;
pub(crate) mod order;
pub(crate) mod owner_check;
mod position;
pub(crate) mod room;
pub(crate) mod rows;
pub(crate) mod stager;
pub(crate) mod sweep;
pub(crate) mod trial;
pub(crate) mod unit;
pub(crate) mod way_back;

use crate::{Fault, Jobs, Ownership, registers::Filing};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_state::Range;
use stepwise_types::{Hash, Height, Layout, Phase, Progress, governance::Ceiling};

/// The latest change of layout.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Migration {
    /// The layout that it replaces. In a return that is the higher one, and its items are the "old" ones.
    pub from: Layout,
    /// The layout in force.
    pub to: Layout,
    /// The code that ran last on the old layout. It says what an old item holds.
    pub old_code: Hash,
    /// The code that opened the migration, then each repair. In a return, the modules with the inverse follow instead.
    pub converters: Vec<Hash>,
    /// H: the first block of the new layout.
    pub enacted_at: Height,
    /// F: the first block after which no old item is stored, and every register is complete.
    pub finished_at: Option<Height>,
    /// The most that a block may sweep.
    pub ceiling: Ceiling,
    /// Why the sweep stands still, if it does.
    pub pause: Option<Pause>,
    /// Where the sweep goes on.
    pub cursor: Cursor,
    /// After a repair, the record of the next parked item to try again. These go before the cursor.
    pub retry: Option<Vec<u8>>,
    /// The counters.
    pub progress: Progress,
    /// In a fold, the large accounts that are being converted. They have a record of their own.
    #[borsh(skip)]
    pub jobs: Jobs,
    /// How many of the first converters must pass the round trip. It follows from the [way back](crate::WayBack).
    #[borsh(skip)]
    pub reversible: usize,
    /// The modules that define the cells of the lower layout, and of the higher. They follow from the catalog.
    #[borsh(skip)]
    pub definers: [Vec<Hash>; 2],
    /// Who reads the owners on both sides, and which converters are checked. It follows from the system's.
    #[borsh(skip)]
    pub ownership: Ownership,
    /// The work on registers that F waits for. It has a record of its own.
    #[borsh(skip)]
    pub filing: Option<Filing>,
}

/// One of the counters that add up to the total.
#[derive(Clone, Copy)]
pub(crate) enum Count {
    Remaining,
    Parked,
    Swept,
    OnAccess,
    Deleted,
}

/// Who stopped the sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Pause {
    /// A motion did.
    Operators,
    /// It stopped itself. A repair or a motion lets it go on.
    TooManyParked,
}

/// The first key that the sweep has not passed. It goes through all headers, then all entries. A fold
/// takes each account's entries with its header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cursor {
    /// Among the headers.
    Headers(Vec<u8>),
    /// Among the entries, possibly inside an account.
    Entries(Vec<u8>),
    /// Past every item.
    End,
}

impl Cursor {
    /// The range and key, unless it is at the end.
    pub fn position(&self) -> Option<(Range, &[u8])> {
        match self {
            Self::Headers(key) => Some((Range::Headers, key)),
            Self::Entries(key) => Some((Range::Entries, key)),
            Self::End => None,
        }
    }
}

/// An item that stays in the old layout because no enacted conversion succeeds on it. In a fold it is a
/// whole account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parked {
    /// Its account's id.
    pub account: String,
    /// Its sub-key, if it is an entry.
    pub entry: Option<Vec<u8>>,
    /// Why the latest conversion failed.
    pub reason: String,
}

impl Parked {
    pub(crate) fn range(&self) -> Range {
        if self.entry.is_some() { Range::Entries } else { Range::Headers }
    }
}

impl Migration {
    /// Whether two layouts are stored.
    pub fn is_open(&self) -> bool {
        self.finished_at.is_none()
    }

    /// Whether it undoes a provisional upgrade.
    pub fn is_return(&self) -> bool {
        self.to < self.from
    }

    /// Whether the blocks before `height` were enough to pass all the items that there were at H, at the ceiling.
    pub(crate) fn is_overdue(&self, height: Height) -> bool {
        let blocks = height - self.enacted_at;
        self.ceiling.items.is_some_and(|most| most.saturating_mul(blocks) >= self.progress.total)
    }

    /// Moves items from one counter to another.
    pub(crate) fn count(&mut self, items: u64, from: Count, to: Count) -> Result<(), Fault> {
        let Progress { remaining, parked, swept, on_access, deleted, .. } = &mut self.progress;
        let counters = [remaining, parked, swept, on_access, deleted];
        *counters[from as usize] = (counters[from as usize].checked_sub(items))
            .ok_or_else(|| Fault::Inconsistent("more old items are stored than were counted".into()))?;
        *counters[to as usize] += items;
        Ok(())
    }

    /// Brings the phase in line with the counters, after any change in block `height`.
    pub(crate) fn settle(&mut self, height: Height) {
        let Progress { remaining, parked, .. } = self.progress;
        self.progress.phase = if remaining + parked == 0 && self.filing.is_some() {
            (self.cursor, self.retry) = (Cursor::End, None);
            self.pause.take_if(|pause| *pause == Pause::TooManyParked);
            if self.pause.is_some() { Phase::Paused } else { Phase::Migrating }
        } else if remaining + parked == 0 {
            self.finished_at.get_or_insert(height);
            (self.cursor, self.retry, self.pause) = (Cursor::End, None, None);
            Phase::Finished
        } else if remaining == 0 && self.retry.is_none() {
            Phase::NeedsRepair
        } else if self.pause.is_some() {
            Phase::Paused
        } else {
            Phase::Migrating
        };
    }

    /// Adds a converter, and has the sweep try the parked items again.
    pub(crate) fn repair(&mut self, code_hash: Hash, ceiling: Ceiling) {
        self.converters.push(code_hash);
        self.ceiling = ceiling;
        self.retry = (self.progress.parked > 0).then(Vec::new);
        self.pause = self.pause.filter(|pause| *pause == Pause::Operators);
    }
}
