//! Turns of a large account's job that were taken ahead of the blocks.
//!
//! An old account never changes, so a turn depends on its bookmark and its limit alone.

use crate::{
    Fault,
    item::Item,
    migration::fold::{Bookmark, Chain, End, MOST_BATCHES, Steps, Turn},
    migration::unit::{Units, stored},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::VecDeque, sync::Arc};
use stepwise_state::{Excerpt, Limit, Range, SavedExcerpt, Seal, Spans, Tree};

/// Turns that follow each other.
#[derive(Clone, Default)]
pub(super) struct Turns(pub Vec<Arc<StagedTurn>>);

/// A turn whose limit was a whole step.
pub(super) struct StagedTurn {
    from: Bookmark,
    pub weight: u64,
    visited: u64,
    end: End,
    /// What it changes in a tree that has the turns before it.
    pub excerpt: Excerpt,
    pub seal: Seal,
    /// What it takes on disk.
    pub bytes: u64,
}

/// A turn without its excerpt.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct TurnNote {
    from: Bookmark,
    weight: u64,
    visited: u64,
    end: End,
    bytes: u64,
}

type Ready = VecDeque<Arc<Steps>>;

/// The steps of one job that were called ahead of its turns, so that the one core which can call them never waits
/// while a turn is stored.
#[derive(Default)]
pub(super) struct Lead {
    /// The account and the last turn that was staged.
    last: Option<(Vec<u8>, Arc<StagedTurn>)>,
    chain: Option<Chain>,
    ready: Ready,
}

impl Lead {
    /// Has `stage` take the turn from a bookmark. If that follows the last one, it calls the next one's steps meanwhile.
    pub fn beside(
        &mut self,
        units: Units<'_>,
        base: &Tree,
        (key, from): (&[u8], &Bookmark),
        stage: impl FnOnce(Ready) -> Result<StagedTurn, Fault> + Send,
    ) -> Result<Arc<StagedTurn>, Fault> {
        let Self { last, mut chain, mut ready } = std::mem::take(self);
        let last = last.filter(|(account, turn)| account == key && turn.next() == Some(from));
        let visited = last.zip(from.next_key()).map(|((_, turn), _)| turn.visited);
        let count = |batch: &Arc<Steps>| from.next_key().map_or(0, |next| batch.count_from(next) as u64);
        ready.retain(|batch| visited.is_some() && count(batch) > 0);
        if ready.is_empty() {
            chain = if visited.is_some() { from.chain(units.conversion, base)? } else { None };
        }
        // Each turn takes about as many steps as the last.
        let mut fill = |ready: &mut Ready, turns: u64| {
            let wanted = visited.unwrap_or(0) * (16 * turns + 1) / 16 + 1;
            let limit = Limit {
                weight: units.step_weight,
                items: wanted.saturating_sub(ready.iter().map(count).sum()),
            };
            let chain = chain.as_mut().filter(|_| ready.len() < MOST_BATCHES);
            chain
                .map_or(Ok(()), |chain| chain.advance(units.conversion, limit).map(|more| ready.extend(more)))
        };
        fill(&mut ready, 1)?;
        let own = ready.clone();
        let (filled, turn) = rayon::join(|| fill(&mut ready, 2), || stage(own));
        let turn = Arc::new(filled.and(turn)?);
        if turn.next().is_some() {
            *self = Self { last: Some((key.to_vec(), turn.clone())), chain, ready };
        }
        Ok(turn)
    }
}

impl Turns {
    /// Those from a bookmark on.
    pub fn from(&self, bookmark: &Bookmark) -> &[Arc<StagedTurn>] {
        &self.0[self.0.iter().position(|turn| turn.from == *bookmark).unwrap_or(self.0.len())..]
    }
}

impl StagedTurn {
    /// Takes a turn on the account with this key, in memory. `tree` has the turns before it, on disk.
    pub fn take(
        units: Units<'_>,
        tree: &Tree,
        key: &[u8],
        from: Bookmark,
        ready: Ready,
    ) -> Result<Self, Fault> {
        let value = stored(tree, Range::Headers, key)?;
        let (header, limit) =
            (Item::parse(Range::Headers, key, &value)?, Limit { weight: units.step_weight, items: u64::MAX });
        let Turn { tree, weight, visited, end, .. } =
            units.conversion.turn(tree, &header, from.clone(), limit, ready)?;
        let header = matches!(end, End::Converted).then_some(key);
        let excerpt =
            tree.excerpt([Spans::under(header), Spans::under([key]), Spans::default(), Spans::default()])?;
        Ok(Self { from, weight, visited, end, excerpt, seal: Seal::default(), bytes: 0 })
    }

    /// One that an earlier process has saved.
    pub fn saved(TurnNote { from, weight, visited, end, bytes }: TurnNote, saved: SavedExcerpt) -> Self {
        Self { from, weight, visited, end, excerpt: saved.excerpt, seal: saved.seal, bytes }
    }

    pub fn note(&self) -> TurnNote {
        let Self { weight, visited, bytes, .. } = *self;
        TurnNote { from: self.from.clone(), weight, visited, end: self.end.clone(), bytes }
    }

    /// Where the job goes on after it, if it does.
    pub fn next(&self) -> Option<&Bookmark> {
        if let End::Unfinished(bookmark) = &self.end { Some(bookmark) } else { None }
    }

    /// Whether a turn under `limit` would end where this one did.
    pub fn fits(&self, limit: Limit, step_weight: u64) -> bool {
        (limit.weight == step_weight || self.weight < limit.weight) && self.visited <= limit.items
    }

    pub fn on(&self, tree: &Tree) -> Result<Turn, Fault> {
        Ok(Turn::adopted(tree.overlaid(&self.excerpt)?, self.weight, self.visited, self.end.clone()))
    }
}
