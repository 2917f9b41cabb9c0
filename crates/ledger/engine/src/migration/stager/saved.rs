//! The table as the store saves it: what it says beside its excerpts.
//!
//! Retries and steps of a merge are left out. They are few, and the next process takes them again.

use super::{
    count::{Count, CountNote},
    job::{StagedTurn, TurnNote, Turns},
    stretch::{Group, Stretch},
    table::{Table, Terms},
};
use crate::{Fault, State, item::Item, migration::unit::Left, registers::Tagged};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{borrow::Cow, sync::Arc};
use stepwise_state::{Range, Saved, SavedExcerpt, Store, Tree};
use stepwise_types::{Hash, Height, encode};

/// Every save writes all cells again, so a stretch with more than this of them is not saved.
const MOST_CELL_BYTES: u64 = 64 << 10;

/// It has one excerpt for each stretch, then the count's, and then one for each turn.
#[derive(BorshSerialize, BorshDeserialize)]
struct Note<'a> {
    terms: Option<Terms>,
    rate: Option<u32>,
    stretches: Vec<StretchNote<'a>>,
    count: Option<CountNote>,
    jobs: Vec<JobNote>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StretchNote<'a> {
    range: Range,
    groups: Cow<'a, [Group]>,
    until: Option<Vec<u8>>,
    left: Cow<'a, [Left]>,
    cells: Vec<Cow<'a, Tagged>>,
    level_at: Height,
    bytes: u64,
    first_bytes: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct JobNote {
    key: Vec<u8>,
    /// A turn has no base. It is taken up again only for the very account that it was made from.
    account: Hash,
    turns: Vec<TurnNote>,
}

impl Stretch {
    pub fn can_be_saved(&self) -> bool {
        self.cell_bytes() <= MOST_CELL_BYTES
    }
}

impl Table {
    /// The stretches that a save includes.
    pub(super) fn saved_stretches(&self) -> impl Iterator<Item = &Arc<Stretch>> {
        self.stretches.iter().filter(|it| it.can_be_saved())
    }

    /// Makes it durable, and gives the size of the index. Its turns are those of the accounts in `tree`.
    pub(super) fn save(&self, store: &Store, tree: &Tree) -> Result<u64, Fault> {
        let mut note = Note {
            terms: self.terms.clone(),
            rate: self.rate,
            stretches: Vec::new(),
            count: None,
            jobs: Vec::new(),
        };
        let mut excerpts = Vec::new();
        for it in self.saved_stretches() {
            excerpts.push(SavedExcerpt {
                excerpt: it.excerpt.clone(),
                seal: it.seal.clone(),
                base: Some(it.held.clone()),
            });
            note.stretches.push(StretchNote {
                range: it.range,
                groups: Cow::Borrowed(&it.groups),
                until: it.until.clone(),
                left: Cow::Borrowed(&it.left),
                cells: it.cells.iter().map(|part| Cow::Borrowed(&**part)).collect(),
                level_at: it.level_at,
                bytes: it.bytes,
                first_bytes: it.first_bytes,
            });
        }
        if let Some(Count { note: own, base, excerpt, seal }) = self.count.as_deref().cloned() {
            excerpts.push(SavedExcerpt { excerpt, seal, base: Some(base) });
            note.count = Some(own);
        }
        for (key, Turns(turns)) in &self.jobs {
            let saved = |it: &Arc<StagedTurn>| SavedExcerpt {
                excerpt: it.excerpt.clone(),
                seal: it.seal.clone(),
                base: None,
            };
            excerpts.extend(turns.iter().map(saved));
            let turns = turns.iter().map(|turn| turn.note()).collect();
            note.jobs.push(JobNote { key: key.clone(), account: hash_of_account(tree, key)?, turns });
        }
        if excerpts.is_empty() {
            return Ok(store.forget_saved().map(|()| 0)?);
        }
        Ok(store.save(excerpts, encode(&note))?)
    }

    /// What is left of the table that `store` has saved, for a node that goes on from `state`.
    pub(super) fn saved_in(store: &Store, state: &State) -> Option<Self> {
        let Saved { excerpts, note, .. } = store.saved();
        let (Note { terms, rate, stretches, count, jobs }, mut excerpts) =
            (borsh::from_slice(&note).ok()?, excerpts.into_iter());
        let latest = store.base(state.tree());
        let stretches = stretches.into_iter().zip(excerpts.by_ref()).filter_map(|(note, saved)| {
            let SavedExcerpt { excerpt, seal, base } = saved?;
            let held = base?;
            Some(Arc::new(Stretch {
                range: note.range,
                groups: note.groups.into_owned(),
                until: note.until,
                left: note.left.into_owned(),
                cells: note.cells.into_iter().map(|part| Arc::new(part.into_owned())).collect(),
                base: held.tree().clone(),
                held,
                level_at: note.level_at,
                resumed: latest.clone().filter(|_| note.level_at < state.height()),
                excerpt,
                seal,
                bytes: note.bytes,
                first_bytes: note.first_bytes,
            }))
        });
        let mut table = Self { terms, rate, stretches: stretches.collect(), ..Self::default() };
        table.count = count.and_then(|note| Count::saved(note, excerpts.next()??)).map(Arc::new);
        // Until then a call may change the account.
        let is_open = state.next_system().is_ok_and(|system| system.open_migration().is_some());
        for JobNote { key, account, turns } in jobs {
            let turns = Vec::from_iter(turns.into_iter().zip(excerpts.by_ref()));
            if is_open && hash_of_account(state.tree(), &key).is_ok_and(|hash| hash == account) {
                let whole = turns
                    .into_iter()
                    .map_while(|(note, saved)| Some(Arc::new(StagedTurn::saved(note, saved?))));
                table.jobs.insert(key, Turns(whole.collect()));
            }
        }
        Some(table)
    }
}

/// A hash of an account's header and of the entries that it names.
fn hash_of_account(tree: &Tree, key: &[u8]) -> Result<Hash, Fault> {
    let Some(header) = tree.get(Range::Headers, key)? else { return Ok(Hash::default()) };
    let prefix = Item::parse(Range::Headers, key, &header)?.entry_prefix(0)?;
    Ok(Hash::of(&encode(&(&header[..], tree.root_under(Range::Entries, &prefix)?))))
}
