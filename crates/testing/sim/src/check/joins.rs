//! An honest validator makes a new mark only once a quorum of the others has stored its join number. After that it casts
//! no vote in that term under an earlier mark. Only an operator's word lets a disk stand in for a mark.
//!
//! A fork through a breach of these rules takes several more faults at the right moments, so it seldom shows otherwise.

use crate::{Record, cluster::MarkWrite};
use anyhow::{Result, ensure};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_signer::{Past, Place};
use stepwise_types::quorum;

pub fn check(record: &Record) -> Result<()> {
    // No roster is smaller than the first.
    let needed = quorum(record.first.genesis_document().validators.len());
    let (mut marks, mut joined) = (BTreeSet::new(), BTreeMap::new());
    for (index, MarkWrite { owner, mark, replaced, follows_word, has_voted }) in
        record.mark_writes.iter().enumerate()
    {
        let (Past::In(place), false) = (mark.past, record.excused.contains(owner)) else { continue };
        let is_new = marks.insert((owner, place.term, mark.number));
        let reach = |place: Place| place.voted.max(place.floor);
        match *replaced {
            _ if *follows_word => {}
            (Past::Unknown, _) => ensure!(
                is_new || place.voted == 0,
                "{owner} made its mark again from its disk, with no join and no word"
            ),
            (Past::In(old), number) if (old.term, number) == (place.term, mark.number) => {
                ensure!(reach(old) <= reach(place), "{owner} lowered its mark from {old:?} to {place:?}")
            }
            _ => {}
        }
        if *follows_word {
            joined.remove(&(owner, place.term));
        } else if is_new && place.floor > 0 {
            // A Byzantine validator may say so without having stored it.
            let has_stored =
                |it: &&MarkWrite| it.owner != *owner && it.mark.joins.number(owner) >= mark.number;
            let others = BTreeSet::from_iter(
                record.mark_writes[..index]
                    .iter()
                    .filter(has_stored)
                    .map(|it| it.owner)
                    .chain(record.excused.iter().copied()),
            );
            ensure!(
                others.len() >= needed,
                "{owner} joined when {} others had stored its number",
                others.len()
            );
            joined.insert((owner, place.term), mark.number);
        } else if *has_voted {
            let is_void = joined.get(&(owner, place.term)) > Some(&mark.number);
            ensure!(!is_void, "{owner} voted in view {} under a mark that a join had made void", place.voted);
        }
    }
    Ok(())
}
