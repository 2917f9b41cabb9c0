//! The latest blocks' receipts, which a state needs in order to run no transaction twice.

use super::History;
use crate::{Error, Result, Sealed};
use std::ops::RangeInclusive;
use stepwise_engine::{Runtimes, State};
use stepwise_state::Tree;
use stepwise_types::{Header, Height, Receipts, Seal, limits::EXPIRY_WINDOW, receipts_hash};

/// The blocks whose headers and receipts go with the state at `height`.
pub fn window_of(height: Height) -> RangeInclusive<Height> {
    height.saturating_sub(EXPIRY_WINDOW - 1)..=height
}

/// The latest blocks that a snapshot has whole. After a disaster, the other nodes may get them only from there.
pub const SNAPSHOT_BLOCKS: usize = 16;

impl History {
    /// Opens the state that `header` names, with the window that leads to that header.
    pub(crate) fn open_state(&self, runtimes: Runtimes, tree: Tree, header: Header) -> Result<State> {
        let (mut expected, mut failure) = (header.hash(), None);
        let window = window_of(header.height).rev().map_while(|height| {
            let checked = self.result(height).and_then(|(header, _, receipts)| {
                if header.hash() != expected || header.receipts_hash != receipts_hash(&receipts) {
                    return Err(Error::Damaged(format!(
                        "the history's block {height} does not lead to the state"
                    )));
                }
                expected = header.parent;
                Ok((height, receipts))
            });
            checked.map_err(|error| failure = Some(error)).ok()
        });
        let state = State::open(runtimes, tree, header, window);
        failure.map_or(Ok(state), Err)?.map_err(|fault| Error::from(fault).into_damage())
    }

    /// Fills an empty history with the window at `height`, and up to [`SNAPSHOT_BLOCKS`] of its last blocks whole.
    /// `source` gives the history that has each height.
    pub(crate) fn copy_window<'a>(
        &self,
        source: impl Fn(Height) -> &'a History,
        height: Height,
    ) -> Result<()> {
        let latest = window_of(height).rev().take(SNAPSHOT_BLOCKS);
        let mut whole =
            Vec::from_iter(latest.map_while(|height| source(height).block(height).ok().flatten()));
        window_of(height).try_for_each(|height| {
            let (header, seal, receipts) = source(height).result(height)?;
            match whole.pop_if(|block| block.header == header) {
                Some(block) => self.append(&block, &receipts, seal.as_ref()),
                None => self.append_header(&header, &receipts, seal.as_ref()),
            }
        })
    }

    /// Whether a peer that takes the state at `height` can get its window and every later block here.
    pub(crate) fn supports_state_at(&self, height: Height) -> bool {
        let heights = self.heights();
        let held =
            heights.start.max(self.0.receipts.heights().start).min(self.first().unwrap_or(Height::MAX));
        let has_successors =
            heights.end == height + 1 || self.first().is_some_and(|first| first <= height + 1);
        heights.contains(&height) && held <= *window_of(height).start() && has_successors
    }

    /// The first block from `height` on that has a seal.
    pub(crate) fn sealed_from(&self, height: Height) -> Result<Option<Sealed>> {
        for height in height..self.heights().end {
            if let Some((header, Some(seal))) = self.header_and_seal(height)? {
                return Ok(Some(Sealed { header, seal }));
            }
        }
        Ok(None)
    }

    /// All of a block but its body, where its absence would be damage.
    pub(crate) fn result(&self, height: Height) -> Result<(Header, Option<Seal>, Receipts)> {
        match (self.header_and_seal(height)?, self.receipts(height)?) {
            (Some((header, seal)), Some(receipts)) => Ok((header, seal, receipts)),
            _ => Err(Error::Damaged(format!("the history lacks block {height}"))),
        }
    }
}
