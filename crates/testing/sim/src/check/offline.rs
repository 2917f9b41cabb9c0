//! From each migration's last block on, the ledger equals the offline reference: the state before H,
//! converted in one pass into a new trie, with every later call run on it.

use crate::{
    Final, Record,
    modules::{self, Release},
};
use anyhow::{Context, Result, anyhow, ensure};
use std::sync::Arc;
use stepwise_engine::{Conversion, Replay, State, item::Item};
use stepwise_state::{MemDisk, Range, Store, Tree};
use stepwise_types::{Hash, Phase};

pub fn check(record: &Record) -> Result<()> {
    let Some(upgrade) = record.scenario.upgrade() else { return Ok(()) };
    if let Some(before) = &record.before_earlier_migration {
        check_migration(record, before, modules::V2, modules::V2.sound)?;
    }
    let release = upgrade.release();
    let is_finished = |entry: &Final| {
        entry.layout == release.layout && entry.block.header.migration.phase == Phase::Finished
    };
    let Some(before) = record.before_migration.as_ref().filter(|_| record.chain.iter().any(is_finished))
    else {
        ensure!(record.stall.is_some() || record.is_abandoned, "the run ended without a finished migration");
        return Ok(());
    };
    check_migration(record, before, release, upgrade.enacted())
}

fn check_migration(record: &Record, before: &State, release: Release, enacted: &[u8]) -> Result<()> {
    let compile = |code| modules::runtimes().compile(code);
    let (new, repair) = (compile(enacted)?, compile(release.repair)?);
    // Converting with the sound code shows that a faulty runtime and its repair left no trace.
    let store = Store::create(Arc::new(MemDisk::new()))?;
    let converted =
        convert(before, &Conversion::new(compile(release.old)?, compile(release.sound)?), &store)?;

    let mut replay = Replay::new(before, converted, None)?;
    let entries = record.chain[before.height() as usize..].iter();
    for Final { block, .. } in entries.take_while(|entry| entry.layout == release.layout) {
        let header = &block.header;
        let runtime = [&new, &repair].into_iter().find(|runtime| runtime.hash() == header.code_hash);
        replay.apply(block, runtime.context("a block names unknown code")?)?;
        let root: Hash = replay.tree().ledger_root();
        let is_due = header.migration.phase == Phase::Finished;
        ensure!(
            !is_due || root == header.ledger_root,
            "block {} lacks the offline root {root}",
            header.height
        );
    }
    Ok(())
}

fn convert(before: &State, conversion: &Conversion, store: &Store) -> Result<Tree> {
    let (mut builder, mut converter) = (store.builder(), conversion.converter()?);
    for stored in before.tree().items(Range::Headers, &[]) {
        let (key, value) = stored?;
        let entries = before.tree().items(Range::Entries, &key);
        let entries = entries.take_while(|it| it.as_ref().map_or(true, |it| it.0.starts_with(&key)));
        let (header, entries) =
            (Item::parse(Range::Headers, &key, &value)?, entries.collect::<Result<Vec<_>, _>>()?);
        if conversion.folds() {
            let folded = converter.fold(&header, &entries, u64::MAX)?.1;
            let folded = folded.map_err(|why| anyhow!("an account does not convert: {why:?}"))?;
            builder.push(Range::Headers, &key, &folded.header)?;
            folded.entries.iter().try_for_each(|(key, value)| builder.push(Range::Entries, key, value))?;
            continue;
        }
        let entries = entries.iter().map(|(key, value)| (Range::Entries, key, value));
        for (range, key, value) in [(Range::Headers, &key, &value)].into_iter().chain(entries) {
            let mut out = Vec::new();
            let failure = converter.convert(&Item::parse(range, key, value)?, &mut out)?.failure;
            ensure!(failure.is_none(), "an item does not convert: {failure:?}");
            builder.push(range, key, &out)?;
        }
    }
    let tree = builder.finish()?;
    store.commit(&tree, &[])?;
    Ok(tree)
}
