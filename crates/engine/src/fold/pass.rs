//! The sweep's pass over small accounts.

use super::{Accounts, Unfolded, Whole};
use crate::{
    Converter, Fault,
    item::Item,
    sweep::{Left, Pass, Sweep},
    weight,
};
use stepwise_state::{Change, Limit, Range, Rewriter, Tree, Verdict};

/// What became of an old account, apart from its header.
enum Note {
    /// It had this many entries, which these changes replace.
    Converted(u64, Vec<Change>),
    Left(Unfolded),
}

struct Worker<'a> {
    converter: Converter,
    accounts: Accounts<'a>,
    step_weight: u64,
}

/// Converts the small accounts whose headers come from `from` on, on all cores.
pub(crate) fn pass(sweep: &Sweep<'_>, tree: &Tree, from: &[u8], limit: Limit) -> Result<Pass, Fault> {
    let Sweep { conversion, step_weight, .. } = *sweep;
    let worker = || {
        Ok(Worker {
            converter: conversion.converter()?,
            accounts: Accounts::new(tree, step_weight),
            step_weight,
        })
    };
    let (mut pass, notes) = Pass::of(tree.rewrite(Range::Headers, from, limit, worker)?);
    let mut entries = Vec::new();
    for (key, note) in notes {
        match note {
            Note::Converted(old_entries, changes) => {
                pass.converted += old_entries;
                entries.extend(changes);
            }
            Note::Left(why) => pass.left.push(Left { key, why }),
        }
    }
    let bytes = entries.iter().filter_map(|(key, value)| Some(key.len() + value.as_ref()?.len()));
    pass.bytes += bytes.sum::<usize>() as u64;
    pass.tree = pass.tree.apply_bulk(Range::Entries, entries)?;
    Ok(pass)
}

impl Rewriter for Worker<'_> {
    type Note = Note;
    type Error = Fault;

    fn item(&mut self, key: &[u8], value: &[u8], out: &mut Vec<u8>) -> Result<(u64, Verdict<Note>), Fault> {
        let (header, scan) = (Item::parse(Range::Headers, key, value)?, weight::of_scan(key, value));
        if header.layout == self.converter.to {
            return Ok((scan.min(self.step_weight), Verdict::Keep));
        }
        let Whole { weight, old_keys, result } = self.accounts.convert_next(&mut self.converter, &header)?;
        let verdict = match result {
            Err(why) => Verdict::Flag(Note::Left(why)),
            Ok(folded) => {
                out.extend(folded.header);
                let count = old_keys.len() as u64;
                // The old generation sorts before the new one.
                let old = old_keys.into_iter().map(|key| (key, None));
                let new = folded.entries.into_iter().map(|(key, value)| (key, Some(value)));
                match Vec::from_iter(old.chain(new)) {
                    changes if changes.is_empty() => Verdict::Replace,
                    changes => Verdict::ReplaceAndFlag(Note::Converted(count, changes)),
                }
            }
        };
        Ok(((scan + weight).min(self.step_weight), verdict))
    }
}
