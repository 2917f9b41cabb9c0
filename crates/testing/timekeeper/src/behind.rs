//! Checks what a node does while it lacks a final block.

use crate::{Absence, Breach, Chain, Log, Spent, Standing, log::Stretch};
use std::time::Duration;
use stepwise_types::lag::stale_after;

/// A node is behind once it has waited one budget, and has this long to act on that.
const REACTION: Duration = Duration::from_millis(100);

/// Each wait for a final block's staging during which the node voted or answered.
pub fn deeds<'a>(chain: &'a Chain, log: &'a Log) -> impl Iterator<Item = Breach> + 'a {
    let notice = |spent: &Spent| chain.budget(spent.height) + REACTION;
    log.blocks.iter().filter(move |it| it.wait > notice(it)).filter_map(move |spent| {
        let Spent { height, told_at, work, wait } = *spent;
        // The last look without the block and the first with it bound the moment at which it was shown. Any part
        // of its work may lie between its wait and that moment, so the node surely waited only from `began` to `ended`.
        let last = log.stretches.iter().rposition(|it| it.from <= told_at && it.standing.height < height)?;
        let (lacking, holding) = (log.stretches[last], log.stretches.get(last + 1)?);
        let (began, ended) = (holding.from.saturating_sub(wait), lacking.until.saturating_sub(work));
        let faults = log.faults.iter().filter(|it| it.span.start <= ended).map(|it| it.span.end);
        let noticed = faults.chain([began, chain.final_at(height)?]).max()?.saturating_add(notice(spent));
        let mut waiting = log.since(noticed).take_while(|it| it.from <= ended && noticed < ended);
        let deed = waiting.find_map(|it| match it.standing {
            Standing { serves: true, .. } => Some("answered clients"),
            Standing { votes: Some(true), .. } => Some("voted"),
            _ => None,
        })?;
        Some(Breach::ActedBehind { height, deed })
    })
}

/// The first time that the node was further behind than a serving node may be, outside its absences.
pub fn lags(chain: &Chain, log: &Log, absences: &[Absence]) -> Option<Breach> {
    // It may still be on its way from a fault that came before the first look.
    let mut watched = log.stretches.iter().skip_while(|it| !it.standing.serves);
    watched.find_map(|&Stretch { standing, until, .. }| {
        let height = standing.height + 1;
        let supplied = log.unsupplied.get(&height).copied().unwrap_or_default();
        let time = until.saturating_sub(chain.final_at(height)?.max(supplied));
        (time > stale_after(chain.block_time(height)) && !absences.iter().any(|it| it.covers(until)))
            .then_some(Breach::FellBehind { height, time })
    })
}
