//! Chooses the faster way through missed blocks: running them, or taking the state after them.

use crate::{blocks::Jobs, env::Env, life::Life};
use std::{sync::Arc, time::Duration};
use stepwise_chain::{Data, Error, Peers, Result};
use stepwise_types::{Header, Height};

/// A backlog is always run if that takes under this many block times, which is half of what a return may take.
const SHORT_BLOCKS: u32 = 5;

/// A download is followed by warming, and by staging for the blocks that came meanwhile. However short those are, a
/// node gives up its state only to gain seconds.
const SETTLING_BLOCKS: u32 = 2;
const LEAST_SETTLING: Duration = Duration::from_secs(4);

/// What a block costs beyond its weight, which counts about nanoseconds.
const BLOCK_WEIGHT: u64 = 20_000_000;

/// How long a replay runs before it first looks ahead, and between later looks.
const FIRST_LOOK: Duration = Duration::from_secs(1);
const NEXT_LOOK: Duration = Duration::from_secs(10);

/// A validator at half speed spends two thirds of its time on the new blocks of an eased sweep. So its backlog takes
/// so many times as long.
const OUTRUN_FACTOR: u32 = 3;

/// What one replay has measured.
#[derive(Default)]
pub struct Replay {
    /// Since when it has been timed. Its first block is left out, which waits for connections and warm caches.
    since: Option<Duration>,
    /// The blocks since then, and their weight.
    blocks: u32,
    weight: u64,
    has_looked: bool,
    /// What a download would take, once that has been tried.
    download: Option<Duration>,
}

fn weight(header: &Header) -> u64 {
    header.weight.saturating_add(BLOCK_WEIGHT)
}

/// Times a replay against a download.
pub struct Backlog {
    pub env: Arc<Env>,
    pub life: Arc<Life>,
    pub jobs: Arc<Jobs>,
}

impl Backlog {
    /// Notes a block that was just replayed, and gives the tip if taking the peers' state is now faster than going on.
    pub async fn tip_to_skip_to(
        &self,
        replay: &mut Replay,
        last: &Header,
        data: &Data,
        peers: &Peers,
    ) -> Result<Option<Height>> {
        let verdict = match self.jobs.producer(|producer| producer.outrun_at()) {
            _ if !self.may_skip() || data.may_have_twin() => Ok(None),
            Some(rate) if last.sweep_steps > rate => {
                self.compare_by_steps(replay, rate, last, data, peers).await
            }
            // Later it may have fallen behind by being too slow, which skipping would hide and not cure.
            _ if self.life.status().has_caught_up() => Ok(None),
            _ => self.compare_when_due(replay, last, data, peers).await,
        };
        match verdict {
            Err(Error::Retry(_) | Error::Pruned(_)) => Ok(None),
            verdict => verdict,
        }
    }

    /// For a validator that stages `rate` steps in a slot, which is less than the blocks that it missed hold.
    async fn compare_by_steps(
        &self,
        replay: &mut Replay,
        rate: u32,
        last: &Header,
        data: &Data,
        peers: &Peers,
    ) -> Result<Option<Height>> {
        let coming = peers.headers(last).await?;
        let steps = coming.iter().fold(0u32, |sum, (header, _)| sum.saturating_add(header.sweep_steps));
        let replaying = self.env.block_time() * OUTRUN_FACTOR * steps / rate;
        if replaying <= SHORT_BLOCKS * self.env.block_time() {
            return Ok(None);
        }
        let behind = coming.len() as Height;
        Ok(self.download_beats(replaying, behind, replay, data, peers).await?.then_some(last.height + behind))
    }

    async fn compare_when_due(
        &self,
        replay: &mut Replay,
        last: &Header,
        data: &Data,
        peers: &Peers,
    ) -> Result<Option<Height>> {
        let now = self.env.host.elapsed();
        let Some(spent) = replay.since.map(|since| now.saturating_sub(since)) else {
            replay.since = Some(now);
            return Ok(None);
        };
        (replay.blocks, replay.weight) = (replay.blocks + 1, replay.weight.saturating_add(weight(last)));
        let is_due = replay.blocks > 1 && spent >= if replay.has_looked { NEXT_LOOK } else { FIRST_LOOK };
        if !is_due {
            return Ok(None);
        }
        let verdict = self.compare_ways(replay, spent, last, data, peers).await;
        *replay = Replay {
            since: Some(self.env.host.elapsed()),
            has_looked: true,
            download: replay.download,
            ..Replay::default()
        };
        verdict
    }

    /// A follower is there to run every block.
    fn may_skip(&self) -> bool {
        self.env.identity.is_some()
    }

    async fn compare_ways(
        &self,
        replay: &mut Replay,
        spent: Duration,
        last: &Header,
        data: &Data,
        peers: &Peers,
    ) -> Result<Option<Height>> {
        let tip = peers.tip(1).await?.sealed.map_or(0, |sealed| sealed.header.height);
        let behind = tip.max(self.life.status().network_height()).saturating_sub(last.height);
        if behind <= Height::from(SHORT_BLOCKS) {
            return Ok(None);
        }
        // The coming blocks may hold a migration, where those so far held none.
        let coming = peers.headers(last).await?;
        let sum: u128 = coming.iter().map(|(header, _)| u128::from(weight(header))).sum();
        let left = sum * u128::from(behind) / coming.len().max(1) as u128;
        let replaying: u128 = spent.as_millis() * left / u128::from(replay.weight);
        let replaying = Duration::from_millis(replaying.try_into().unwrap_or(u64::MAX));
        if replaying <= SHORT_BLOCKS * self.env.block_time() {
            return Ok(None);
        }
        Ok(self.download_beats(replaying, behind, replay, data, peers).await?.then_some(last.height + behind))
    }

    async fn download_beats(
        &self,
        replaying: Duration,
        behind: Height,
        replay: &mut Replay,
        data: &Data,
        peers: &Peers,
    ) -> Result<bool> {
        let download = match replay.download {
            Some(download) => download,
            None => *replay.download.insert(peers.time_sync(data).await?),
        };
        let (replay_s, download_s) = (replaying.as_secs(), download.as_secs());
        tracing::info!(behind, replay_s, download_s, "timed both ways to catch up");
        Ok(download + LEAST_SETTLING.max(SETTLING_BLOCKS * self.env.block_time()) < replaying)
    }
}
