//! Adds seeds and blocks to the index.

use crate::{
    Chain, Error, Index, Listed, Result,
    runs::{Run, cuts_of, unrecovered},
    soundness::Mark,
    store::{CHUNK_CALLS, Movement, Name, Part, Place, RunId, Stamp},
};
use fjall::OwnedWriteBatch;
use std::mem::replace;
use stepwise_types::{
    Header, Height,
    api::{RanCall, references},
    encode,
    postings::PostingRef,
};

/// The records of a seed that are written at once.
const SEED_BATCH: usize = 20_000;

/// An old block that could not be read is left alone for so many new ones, which would wait behind each try.
const REST_BLOCKS: Height = 100;

impl Index {
    /// Takes one step towards covering all that the node has, and says whether there was one. The step is one block, or
    /// a seed, which reads the whole state. New blocks come first.
    pub fn grow(&self, chain: &dyn Chain) -> Result<bool> {
        let runs = self.runs()?;
        for run in &runs {
            // The headers that contradict it will be pruned, so this is written down.
            let believed = unrecovered(run, chain);
            let shared = self.uncontradicted(run, believed, chain)?;
            if believed >= run.base && shared != Some(believed) {
                return self.close(run.within(shared.map(|last| (run.base, last))));
            }
        }
        let Some(open) = runs.last().filter(|run| !run.is_closed && run.cuts == cuts_of(chain)) else {
            return Ok(chain.has_postings() && self.seed(RunId(runs.len() as u32), chain).map(|()| true)?);
        };
        // The new code may be the repair that lets another seed read every account.
        if open.upgrades.last().is_some_and(|height| *height > open.seed) && self.is_flawed(open)? {
            return self.close(open.clone());
        }
        if open.last < chain.tip().height {
            return match self.add(open.clone(), open.last + 1, chain)? {
                Listed::Whole => Ok(true),
                // The next run reads back to a block that waits for a repair.
                Listed::Never | Listed::Later => self.close(open.clone()),
            };
        }
        let mut believed = Vec::new();
        for run in self.coverage(chain)?.runs {
            believed.extend((run.id == open.id || !self.is_flawed(&run)?).then_some(run));
        }
        for Run { id, base, .. } in believed.iter().rev() {
            if *base > 0
                && !believed.iter().any(|other| other.has_postings_of(*base))
                && self.add_older(&runs[id.0 as usize], chain)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether another run should read its blocks again.
    fn is_flawed(&self, run: &Run) -> Result<bool> {
        Ok(self.blocks.contains_key(run.id.flaw())?)
    }

    /// Adds the postings of a run's base, if it can. A block that cannot be read costs only the periods that need it.
    fn add_older(&self, run: &Run, chain: &dyn Chain) -> Result<bool> {
        let (height, tip) = (run.base, chain.tip().height);
        if self.dead_ends.lock().get(&height).is_some_and(|retry| tip < *retry) {
            return Ok(false);
        }
        let retry = match self.add(run.clone(), height, chain) {
            Ok(Listed::Never) => 0,
            Ok(listed) => {
                self.dead_ends.lock().remove(&height);
                return Ok(listed == Listed::Whole);
            }
            Err(Error::Chain(error)) => {
                tracing::warn!(height, %error, "the index of statements cannot read an old block");
                tip + REST_BLOCKS
            }
            Err(error) => return Err(error),
        };
        self.dead_ends.lock().insert(height, retry);
        Ok(false)
    }

    /// The first height that the index needs in order to go on with no gap.
    pub fn needs_from(&self, chain: &dyn Chain) -> Result<Height> {
        let mut runs = self.runs()?;
        let open = runs.pop_if(|run| !run.is_closed);
        // A new run has yet to read back to where the last sound one ended.
        let mut sound = None;
        for run in &runs {
            sound = if self.is_flawed(run)? { sound } else { Some(run) };
        }
        let ended = sound.or(runs.last()).map(|run| unrecovered(run, chain));
        let Some(open) = open else { return Ok(ended.unwrap_or(chain.tip().height)) };
        let ended = ended.filter(|end| *end < open.base && !self.dead_ends.lock().contains_key(&open.base));
        Ok(ended.unwrap_or_else(|| unrecovered(&open, chain)))
    }

    fn close(&self, run: Run) -> Result<bool> {
        tracing::warn!(
            last = run.last,
            "the index of statements cannot go on from its last block, and starts again"
        );
        self.commit(self.database.batch(), Run { is_closed: true, ..run }).map(|()| true)
    }

    fn seed(&self, id: RunId, chain: &dyn Chain) -> Result<()> {
        let (tip, mut batch) = (chain.tip(), self.database.batch());
        tracing::info!(height = tip.height, "reading every balance for the index of statements");
        let write_from = |records, batch: &mut OwnedWriteBatch| match batch.len() >= records {
            true => self.write(replace(batch, self.database.batch()), &Mark { run: id, heights: None }),
            false => Ok(()),
        };
        // A crash may have left part of another state's.
        for left in self.series.prefix(id.prefix()) {
            batch.remove(&self.series, left.key()?);
            write_from(SEED_BATCH, &mut batch)?;
        }
        write_from(1, &mut batch)?;
        chain.balances(&mut |account, totals| {
            if totals.is_none() {
                batch.insert(&self.series, id.account(account), []);
                batch.insert(&self.blocks, id.flaw(), []);
            }
            for ((asset, bucket), amount) in totals.into_iter().flatten() {
                let series = Part::Seed.of(&id.bucket(account, asset.as_bytes(), bucket.as_bytes()));
                let movement = Movement { before: 0, after: amount, calls: Vec::new() };
                batch.insert(&self.series, Place(0, 0).under(&series), encode(&movement));
            }
            write_from(SEED_BATCH, &mut batch)
        })?;
        self.add_header(&mut batch, id, tip, true)?;
        self.commit(batch, Run::seeded(id, tip.height, cuts_of(chain)))
    }

    /// Adds the postings of the block after a run's last, or of its base.
    fn add(&self, mut run: Run, height: u64, chain: &dyn Chain) -> Result<Listed> {
        let is_newest = height > run.last;
        let Some((parent, header)) = chain.header(height - 1)?.zip(chain.header(height)?) else {
            return Ok(Listed::Never);
        };
        let (known, new) = if is_newest { (&parent, &header) } else { (&header, &parent) };
        if known.hash() != self.stamp(run.id, known.height)?.hash || header.parent != parent.hash() {
            return Ok(Listed::Never);
        }
        let mut first = Place(height, 0);
        let listed = chain.calls(&header, &mut |calls| {
            self.add_calls(run.id, first, &calls, is_newest)?;
            first.1 += calls.len() as u32;
            Ok(())
        })?;
        if listed == Listed::Whole {
            let mut batch = self.database.batch();
            self.add_header(&mut batch, run.id, new, is_newest)?;
            (run.base, run.last) = (run.base.min(new.height), run.last.max(new.height));
            run.upgrades.extend((header.code_hash != parent.code_hash).then_some(height));
            run.upgrades.sort_unstable();
            self.commit(batch, run)?;
        }
        Ok(listed)
    }

    fn add_header(
        &self,
        batch: &mut OwnedWriteBatch,
        id: RunId,
        header: &Header,
        is_newest: bool,
    ) -> Result<()> {
        let Header { height, time_ms, .. } = *header;
        batch.insert(&self.blocks, id.block(height), encode(&Stamp { hash: header.hash(), time_ms }));
        let key = id.time(time_ms, height);
        if is_newest {
            for overtaken in self.blocks.range(key.clone()..=id.time(u64::MAX, u64::MAX)) {
                batch.remove(&self.blocks, overtaken.key()?);
            }
        }
        if is_newest
            || self.blocks.range(id.time(0, 0)..key.clone()).next().map(|it| it.key()).transpose()?.is_none()
        {
            batch.insert(&self.blocks, key, []);
        }
        Ok(())
    }

    fn add_calls(
        &self,
        id: RunId,
        Place(height, first): Place,
        calls: &[RanCall],
        is_newest: bool,
    ) -> Result<()> {
        let (mut batch, mut names, mut postings) = (self.database.batch(), Vec::new(), Vec::new());
        for (index, chunk) in (first..).step_by(CHUNK_CALLS).zip(calls.chunks(CHUNK_CALLS)) {
            batch.insert(&self.calls, Place(height, index).under(&id.prefix()), encode(&chunk));
        }
        for (index, call) in (first..).zip(calls) {
            let references = references(&call.call);
            let all = references.iter().map(|it| Name::Reference(it)).chain([Name::Id(&call.id)]);
            names.extend(all.map(|name| Place(height, index).under(&id.name(name))));
            for posting in call.postings.iter().flat_map(|it| it.iter(&call.call).flatten()) {
                let PostingRef { account, entry, asset, bucket, before, after } = posting;
                let part = if entry.is_some() { Part::Entries } else { Part::Header };
                postings.push((part.of(&id.bucket(account, asset, bucket)), index, part, before, after));
            }
        }
        // The store takes sorted keys much faster.
        names.sort_unstable();
        names.into_iter().for_each(|key| batch.insert(&self.names, key, []));
        postings.sort_unstable();
        for of_series in postings.chunk_by(|a, b| a.0 == b.0) {
            let (ref series, index, part, mut before, _) = of_series[0];
            let change = of_series
                .iter()
                .fold(0, |sum: u128, (.., before, after)| sum.wrapping_add(*after).wrapping_sub(*before));
            if part == Part::Entries {
                before = if is_newest {
                    Movement::read(self.movements(series, 0..=height - 1).next_back())?
                        .map_or(0, |it| it.after)
                } else {
                    let later = Movement::read(self.movements(series, height + 1..=u64::MAX).next())?;
                    later.map_or(0, |it| it.before.wrapping_sub(change))
                };
            }
            let mut calls = Vec::from_iter(of_series.iter().map(|it| it.1));
            calls.dedup();
            let movement = Movement { before, after: before.wrapping_add(change), calls };
            batch.insert(&self.series, Place(height, index).under(series), encode(&movement));
        }
        self.write(batch, &Mark { run: id, heights: None })
    }
}
