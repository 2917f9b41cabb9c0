//! From the migration's last block on, the ledger equals the offline reference: the state before H,
//! converted in one pass into a new trie, with every later call run on it.

use crate::{Record, modules};
use anyhow::{Context, Result, ensure};
use std::sync::Arc;
use stepwise_engine::{Conversion, Replay, State, item::Item};
use stepwise_state::{MemDisk, Range, Store, Tree};
use stepwise_types::{Hash, Phase};

pub fn check(record: &Record) -> Result<()> {
    let is_finished = record.chain.iter().any(|entry| entry.block.header.migration.phase == Phase::Finished);
    let Some(before) = record.before_migration.as_ref().filter(|_| is_finished) else {
        ensure!(record.stall.is_some(), "the run ended without a finished migration");
        return Ok(());
    };
    let compile = |code| modules::runtimes().compile(code);
    let (old, repair) = (compile(modules::V1)?, compile(modules::REPAIR)?);
    let new = compile(record.scenario.faulty_runtime.map_or(modules::V2, |index| modules::FAULTY[index]))?;
    // Converting with the sound v2 shows that a faulty runtime and its repair left no trace.
    let store = Store::create(Arc::new(MemDisk::new()))?;
    let converted = convert(before, &Conversion::new(old, compile(modules::V2)?), &store)?;

    let mut replay = Replay::new(before, converted, None);
    for block in record.chain[before.height() as usize..].iter().map(|entry| &entry.block) {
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
    for range in [Range::Headers, Range::Entries] {
        for stored in before.tree().items(range, &[]) {
            let ((key, value), mut out) = (stored?, Vec::new());
            let failure = converter.convert(&Item::parse(range, &key, &value)?, &mut out)?.failure;
            ensure!(failure.is_none(), "an item does not convert: {failure:?}");
            builder.push(range, &key, &out)?;
        }
    }
    let tree = builder.finish()?;
    store.commit(&tree, &[])?;
    Ok(tree)
}
