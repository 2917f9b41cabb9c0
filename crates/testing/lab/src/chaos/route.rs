//! Which fault comes when.
//!
//! Three hit the enactment and its neighbours, one the inside of the giant account, one the last step,
//! and the rest the stretches between. The operators set the pace so that the sweep cannot pass the next
//! of these places while a node is still recovering.

use super::{
    Aim, Kind, Options,
    cluster::{ARCHIVIST, Cluster, POLL},
    strike::Strike,
    sweep::Map,
};
use crate::demo::Stage;
use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::{
    SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use std::{ops::Range, time::Duration};
use stepwise_types::{
    Height, Phase,
    api::{self, Status},
};
use tokio::time::sleep;

const SOAK_KINDS: [Kind; 3] = [Kind::Kill, Kind::KillF, Kind::Leader];

/// What one fault is given, from its landing until every node is back.
const FAULT_BLOCKS: u64 = 30;
const FAULT_TIME: Duration = Duration::from_secs(40);

/// The blocks of peace between two faults of a soak.
const SOAK_REST_BLOCKS: u64 = 50;

/// The sweep slows down this many blocks before a place, since a motion takes a few to be decided.
const BRAKING_BLOCKS: u64 = 6;

/// More than an ordinary item weighs, so that a ceiling worked out from it fits into one step.
const ITEM_WEIGHT: u64 = 4000;

pub struct Route {
    pub kinds: Vec<Kind>,
    map: Map,
    /// The giant account's entries, if they leave room for a fault.
    giant: Option<Range<u64>>,
    random: ChaCha8Rng,
    /// The blocks that one fault is given.
    allowance: u64,
    /// The most items that a block ever sweeps.
    top_pace: u64,
    /// A pace that every block can keep, so that the last step can be foreseen.
    steady_pace: u64,
    is_soak: bool,
}

impl Route {
    pub fn new(options: &Options, stage: &mut Stage) -> Result<Self> {
        let (map, params) =
            (Map::new(stage.opening.tree().clone(), stage.traffic.giant())?, stage.devnet.params);
        let kinds = match (options.faults.as_slice(), options.soak) {
            ([], None) => Kind::value_variants(),
            ([], Some(_)) => &SOAK_KINDS,
            (kinds, _) => kinds,
        };
        let top_pace = options
            .soak
            .map(|blocks| soak_pace(map.items, blocks))
            .transpose()?
            .or(options.job.items_per_block);
        let allowance = FAULT_BLOCKS + FAULT_TIME.as_millis() as u64 / params.block_time_ms;
        let has_room =
            map.giant.end - map.giant.start >= BRAKING_BLOCKS && map.items - map.giant.start >= allowance;
        if !has_room {
            stage.notes.push("No account is large enough to aim a fault at its inside.".to_owned());
        }
        Ok(Self {
            kinds: kinds.to_vec(),
            random: ChaCha8Rng::seed_from_u64(options.job.seed.rotate_left(16) ^ 3),
            giant: has_room.then(|| map.giant.clone()),
            allowance,
            top_pace: top_pace.unwrap_or(u64::MAX),
            steady_pace: (map.items / 50).min(params.step_weight / ITEM_WEIGHT),
            is_soak: options.soak.is_some(),
            map,
        })
    }

    /// The ceiling that the upgrade is authorized with.
    pub fn first_pace(&self) -> u64 {
        self.bounded(self.giant.as_ref().map_or(self.map.items, |giant| giant.start) / self.allowance)
    }

    fn bounded(&self, pace: u64) -> u64 {
        pace.clamp(1, self.top_pace)
    }

    pub async fn follow(&mut self, cluster: &Cluster<'_>) -> Result<()> {
        let mut deck = self.kinds.clone();
        deck.shuffle(&mut self.random);
        self.hit_enactment(cluster, &mut deck).await?;
        // The demo's own motion, which adds a currency, takes the next sequence number.
        let nodes = cluster.nodes()?;
        while nodes.retry(|client| async move { client.governance().await }).await?.sequence < 2 {
            cluster.next_status().await?;
        }
        let at_end = self.draw_any(&mut deck);
        let items = self.map.items;
        if let Some(giant) = self.giant.clone() {
            let at_giant = self.draw_any(&mut deck);
            // Each side of the giant gets its share of the other faults.
            let before = deck.drain(..(deck.len() as u64 * giant.end).div_ceil(items) as usize).collect();
            self.hit_stretch(cluster, before, giant.start).await?;
            self.hit_giant(cluster, at_giant, giant).await?;
        }
        self.hit_stretch(cluster, deck, items).await?;
        let pace = self.bounded(self.steady_pace);
        self.approach(cluster, items, pace).await?;
        // Traffic converts a few items too, about as many as in the block before.
        let (mut last, mut expected) = (cluster.tip(), pace);
        while last.migration.remaining > expected {
            let tip = cluster.reach(|tip| tip.height > last.height).await;
            let converted = last.migration.remaining.saturating_sub(tip.migration.remaining);
            expected = (converted / (tip.height - last.height)).clamp(pace, pace + pace / 10);
            last = tip;
        }
        self.hit(cluster, at_end, Aim::LastStep, None).await
    }

    /// Takes a fitting kind that has not been used yet, or else any fitting kind.
    fn draw(&mut self, deck: &mut Vec<Kind>, fits: impl Fn(Kind) -> bool) -> Option<Kind> {
        if let Some(index) = deck.iter().position(|&kind| fits(kind)) {
            return Some(deck.remove(index));
        }
        let fitting: Vec<Kind> = self.kinds.iter().copied().filter(|&kind| fits(kind)).collect();
        fitting.choose(&mut self.random).copied()
    }

    fn draw_any(&mut self, deck: &mut Vec<Kind>) -> Kind {
        self.draw(deck, |_| true).expect("a run has at least one kind")
    }

    /// Hits H-1, H and H+1 without a rest. They are too brief to test a kind in full, so it stays in the deck.
    async fn hit_enactment(&mut self, cluster: &Cluster<'_>, deck: &mut Vec<Kind>) -> Result<()> {
        let enactment = authorized_height(cluster).await?;
        let mut brief = deck.clone();
        brief.shuffle(&mut self.random);
        let aims = [Aim::BeforeEnactment, Aim::Enactment, Aim::AfterEnactment];
        for (aim, parent) in aims.into_iter().zip(enactment - 2..) {
            let (kind, is_brief) = match self.draw(&mut brief, Kind::may_overlap) {
                Some(kind) => (kind, aim != Aim::AfterEnactment),
                None if aim == Aim::Enactment => (self.draw_any(deck), false),
                None => continue,
            };
            cluster.expect(format_args!("block {parent}"), cluster.reach(|tip| tip.height >= parent)).await?;
            cluster.strike(Strike { kind, aim, is_brief, inside_giant: None }, &mut self.random).await?;
        }
        Ok(())
    }

    async fn hit_giant(&mut self, cluster: &Cluster<'_>, kind: Kind, giant: Range<u64>) -> Result<()> {
        let pace =
            ((giant.end - giant.start) / BRAKING_BLOCKS).min((self.map.items - giant.start) / self.allowance);
        self.approach(cluster, giant.start, self.bounded(pace)).await?;
        let mut status = cluster.status().await?;
        while self.map.position(&status)? <= giant.start {
            status = cluster.next_status().await?;
        }
        self.hit(cluster, kind, Aim::Giant, Some(&status)).await
    }

    /// Injects `kinds` before the sweep reaches `end`. A soak goes on for as long as there is room.
    async fn hit_stretch(&mut self, cluster: &Cluster<'_>, mut kinds: Vec<Kind>, end: u64) -> Result<()> {
        loop {
            let room = end.saturating_sub(self.map.position(&cluster.status().await?)?);
            let pace = room / self.allowance;
            if kinds.is_empty()
                && !(self.is_soak && room / (self.allowance + SOAK_REST_BLOCKS) > self.top_pace)
            {
                return Ok(());
            }
            cluster.set_pace(self.bounded(pace)).await?;
            for _ in 0..if self.is_soak { SOAK_REST_BLOCKS } else { 0 } {
                cluster.next_status().await?;
            }
            let kind = self.draw_any(&mut kinds);
            self.hit(cluster, kind, Aim::Anywhere, Some(&cluster.next_status().await?)).await?;
        }
    }

    /// Hurries towards `place`, and slows down so as to arrive at `last_pace`.
    async fn approach(&self, cluster: &Cluster<'_>, place: u64, last_pace: u64) -> Result<()> {
        let distance = |status: Status| anyhow::Ok(place.saturating_sub(self.map.position(&status)?));
        loop {
            let pace = self.bounded(distance(cluster.status().await?)? / (2 * BRAKING_BLOCKS)).max(last_pace);
            cluster.set_pace(pace).await?;
            if pace == last_pace {
                return Ok(());
            }
            while distance(cluster.next_status().await?)? > pace * BRAKING_BLOCKS {}
        }
    }

    async fn hit(
        &mut self,
        cluster: &Cluster<'_>,
        kind: Kind,
        aim: Aim,
        status: Option<&Status>,
    ) -> Result<()> {
        if cluster.tip().migration.phase == Phase::Finished {
            cluster.findings.miss(kind);
            return Ok(());
        }
        let inside_giant = status.and_then(|status| self.map.inside_giant(status));
        cluster.strike(Strike { kind, aim, is_brief: false, inside_giant }, &mut self.random).await?;
        if let Ok(archivist) = cluster.clients[ARCHIVIST].node().await {
            cluster.findings.sample(archivist);
        }
        Ok(())
    }
}

/// The pace that spreads `items` over at least `blocks`. No block sweeps less than one.
fn soak_pace(items: u64, blocks: u64) -> Result<u64> {
    ensure!(
        items >= blocks,
        "a soak of {blocks} blocks needs as many items, and the ledger has {items}; raise --accounts, or lower --soak"
    );
    Ok(items / blocks)
}

/// Waits until a quorum is ready for the upgrade. Before that it may lapse, and come again at another height.
async fn authorized_height(cluster: &Cluster<'_>) -> Result<Height> {
    loop {
        if let Some(upgrade) = cluster.status().await?.upgrade.filter(|it| it.stage >= api::Stage::Ready) {
            return Ok(upgrade.terms.height);
        }
        sleep(POLL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_soak_needs_an_item_for_each_block() {
        assert!(soak_pace(4999, 5000).is_err());
        assert_eq!([5000, 14_999].map(|items| soak_pace(items, 5000).unwrap()), [1, 2]);
    }
}
