//! Recounts a ledger from what calls have changed since its one-shot conversion, and reads nothing else.
//!
//! Every hash is the builder's: from that conversion where a subtree is unchanged, and computed here where it is not.
//! So the root owes as little to the edits in between as a recount of all items does.

use super::{one_shot::Counter, registers::Recount, totals::Sums};
use crate::{
    Error,
    ledger::{parallel::in_order, reader::Logic, scan::Key},
};
use stepwise_engine::item::{Item, SETTINGS};
use stepwise_inspect::Description;
use stepwise_state::{Batch, Fault, Range, Revised, Revision, RootBuilder, Tree, ledger_root_of};
use stepwise_types::Hash;

/// What a recount finds.
pub struct Recounted {
    pub root: Hash,
    pub money: Sums,
    /// The accounts that may have lost an invariant, in order.
    pub doubtful: Vec<Key>,
}

/// Recounts `tree`, which calls have made of one that was `built` with this `money`. It gives nothing if the trie's shape
/// or its cells are wrong, and only a recount of all items can then say what they should be.
pub fn recount(
    (built, money): (&Tree, &Sums),
    tree: &Tree,
    logic: &Logic,
    description: Option<&Description>,
) -> Result<Option<Recounted>, Error> {
    let (mut hasher, mut cells) = (RootBuilder::new(), Recount::new(logic)?);
    let (mut sums, mut doubtful, mut is_sound) = ([Sums::default(), money.clone()], Vec::new(), true);
    for range in [Range::Headers, Range::Entries, Range::Cells] {
        let work = |revision: Result<Revision, Fault>| {
            let revised = revision?.read()?;
            let mut sides = <[Batch; 2]>::default();
            for (key, values) in revised.differences() {
                (0..2).for_each(|side| values[side].into_iter().for_each(|it| sides[side].push(key, it)));
            }
            if range == Range::Cells {
                return Ok((revised, sides, Default::default(), Vec::new(), Vec::new()));
            }
            let (mut counter, mut sums) = (Counter::new(&logic.current)?, <[Sums; 2]>::default());
            (0..2).try_for_each(|side| counter.add_batch(range, &sides[side], &mut sums[side]))?;
            let lists = sides.iter().map(|side| logic.cells_of(tree, range, side));
            let (lists, doubts) = (lists.collect::<Result<_, _>>()?, doubts(range, &revised, description)?);
            Ok((revised, Default::default(), sums, lists, doubts))
        };
        in_order(tree.revisions(built, range), work, |(revised, stored, counted, lists, doubts)| {
            is_sound = is_sound && hasher.add_revised(revised);
            for (side, sums) in sums.iter_mut().enumerate() {
                sums.merge(&counted[side]);
                lists.get(side).map_or(Ok(()), |lists| cells.add(lists, side == 0))?;
                is_sound &= cells.offset(&stored[side], side == 0, sums)?;
            }
            doubtful.extend(doubts);
            Ok(())
        })?;
    }
    cells.finish(|_, _| {
        is_sound = false;
        Ok(())
    })?;
    doubtful.sort_unstable();
    doubtful.dedup();
    let [gone, mut money] = sums;
    money.subtract(&gone);
    let roots = is_sound.then(|| hasher.finish_revised()).flatten();
    Ok(roots.map(|roots| Recounted { root: ledger_root_of(&roots), money, doubtful }))
}

/// The accounts whose changes could break an invariant. A payment's do not, so their entries need not be read.
fn doubts(range: Range, revised: &Revised, description: Option<&Description>) -> Result<Vec<Key>, Error> {
    let (Some(description), mut doubts) = (description.filter(|it| it.needs_entries()), Vec::new()) else {
        return Ok(Vec::new());
    };
    for (key, values) in revised.differences() {
        if let (Range::Headers, [Some(was), Some(is)]) = (range, values) {
            let [was, is] = [Item::parse(range, key, was)?, Item::parse(range, key, is)?];
            let account = is.account()?.0;
            if account != SETTINGS
                && was.entry_prefix(0)? == is.entry_prefix(0)?
                && description.keeps_invariants(account, [was.body, is.body])
            {
                continue;
            }
        }
        doubts.extend(key.first_chunk().copied().filter(|account| doubts.last() != Some(account)));
    }
    Ok(doubts)
}
