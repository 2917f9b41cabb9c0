//! Operators who help a stopped chain. They tell the truth, and act only where the product says that a person is
//! needed, so any other stall fails the run.

use super::Run;
use crate::{
    Draft,
    cluster::{Backup, MarkWrite},
};
use std::{sync::Arc, time::Duration};
use stepwise_host::sim::{Choice, SignedVote};
use stepwise_node::Node;
use stepwise_state::Disk;
use stepwise_trust::{Ending, RecoveryFile, Testimony};
use stepwise_types::{Block, Hash, Height, faults};
use stepwise_witness::Saying;

/// They step in after this many block times without a block, and wait as many after a recovery.
const STALL_BLOCKS: u32 = 12;

/// After so many drafts in a row have failed, they start former validators, since the homes may have gone back to
/// an earlier roster. Later they restore a snapshot into the homes that are behind.
const DRAFTS_BEFORE_RECALLING: u32 = 2;
const DRAFTS_BEFORE_RESTORING: u32 = 4;

/// The terms that a home knows, which `snapshot restore` keeps.
const HANDOVERS: &str = "handovers";

#[derive(Default)]
pub struct Operators {
    next_visit: Duration,
    /// When they next read what the nodes ask of them.
    next_look: Duration,
    /// The validators that they have vouched for in this stall.
    vouched: Vec<usize>,
    /// The kept blocks that validators have refused as invalid.
    invalid: Vec<Hash>,
    failed_drafts: u32,
    /// Why the last one failed.
    pub obstacle: Option<String>,
}

impl Run {
    /// Whether more than f validators of a roster lie, or have not voted since they lost their mark or their data.
    pub fn needs_person(&self) -> bool {
        let is_past_f = |roster: &Vec<usize>| {
            roster.iter().filter(|&&site| self.watches[site].counts_as_faulty()).count()
                > faults(roster.len())
        };
        self.world.rosters().iter().any(is_past_f)
    }

    /// Takes the operators' next step, if one is due.
    pub(super) async fn attend(&mut self) {
        let (world, now) = (self.world.clone(), self.world.now());
        if now < *world.last_block.lock() + STALL_BLOCKS * world.block_time() {
            self.operators = Operators::default();
            world.recalled.lock().clear();
            return;
        }
        if now >= self.operators.next_look {
            self.operators.next_look = now + 2 * world.block_time();
            self.release_where_asked().await;
            for site in world.validators() {
                self.cluster.console(&self.cluster.sites[site]).accept_clock_after_recovery();
            }
        }
        if now < self.operators.next_visit || !self.needs_person() {
            return;
        }
        let blocks = match self.vouch_for_one().await {
            true => 2,
            // They first mend machines and links.
            false if !self.is_calm() => 1,
            false => match self.recover().await {
                Ok(()) => STALL_BLOCKS,
                Err(obstacle) => self.work_around(obstacle).await,
            },
        };
        self.operators.next_visit =
            world.now() + world.block_time() * blocks + world.up_to(world.block_time());
    }

    /// Each operator acts at a moment of its own, for a home that is its latest, and releases any other.
    async fn vouch_for_one(&mut self) -> bool {
        let mut due = self.world.validators();
        due.retain(|site| {
            let watch = &self.watches[*site];
            let is_due =
                watch.is_impaired && watch.has_latest_home() && !self.operators.vouched.contains(site);
            is_due && !self.is_typing(*site)
        });
        if due.is_empty() {
            return self.world.validators().into_iter().any(|site| self.is_typing(site));
        }
        let site = self.world.pick(&due);
        self.world.count("homes vouched for");
        // They repeat a command that a fault may have hindered.
        if self.give_word(site, Saying::Latest).await && self.is_calm() {
            self.operators.vouched.push(site);
        }
        true
    }

    /// Answers each validator that a recovery has named, and that asks where its mark is.
    async fn release_where_asked(&mut self) {
        for site in self.world.validators() {
            let reason = self.watches[site].health.as_ref().and_then(|it| it.unavailable.as_ref());
            let asks =
                reason.is_some_and(|it| it.to_string().contains("`stepwise node release` on the home"));
            if asks && !self.is_typing(site) {
                self.give_word(site, Saying::Released).await;
            }
        }
    }

    /// A word is lost with the memory that held it, and a command ends with its machine or its home.
    pub fn forget_word(&mut self, site: usize) {
        self.watches[site].command.take().into_iter().for_each(|command| command.abort());
        self.operators.vouched.retain(|vouched| *vouched != site);
    }

    /// Drafts a recovery from what all validators report, signs it, and gives it to each.
    async fn recover(&mut self) -> Result<(), String> {
        let (world, mut testimonies) = (self.world.clone(), Vec::new());
        let validators = world.validators();
        for &site in &validators {
            let report = world.endpoints[site].request(async |node: Node| node.testify().await);
            match world.host.timeout(world.block_time(), report).await.flatten() {
                Some(Ok(testimony)) => {
                    self.weigh(site, &testimony);
                    testimonies.push(testimony);
                }
                // They wait for a silent validator, until they have tried all else.
                _ if self.operators.failed_drafts > DRAFTS_BEFORE_RESTORING => {}
                silence => return Err(format!("node {site} does not testify: {silence:?}")),
            }
        }
        let is_invalid = |block: &Arc<Block>| self.operators.invalid.contains(&block.header.hash());
        testimonies.retain(|testimony| !testimony.blocks.iter().any(is_invalid));
        let mut file =
            Ending::of(&testimonies).and_then(|it| it.draft()).map_err(|error| error.to_string())?;
        for key in &world.founding.operators {
            if file.operators.contains(&key.public()) {
                file.approve(key);
            }
        }
        self.note_recovery(&file).await;
        let kept = &file.signed.recovery.kept;
        for site in validators {
            let file = file.clone();
            let apply =
                world.endpoints[site].request(async move |node: Node| node.recover(file).await.map(drop));
            match world.host.timeout(world.block_time(), apply).await.flatten() {
                Some(Ok(())) => world.count("recoveries that a validator took"),
                refusal => {
                    let refusal = format!("node {site} refused the recovery: {refusal:?}");
                    tracing::info!(refusal, "REFUSED");
                    let is_named =
                        |hash: &&Hash| refusal.contains("is invalid") && refusal.contains(&hash.to_string());
                    self.operators.invalid.extend(kept.iter().filter(is_named));
                    self.operators.obstacle = Some(refusal);
                }
            }
        }
        Ok(())
    }

    /// Compares a testimony with the votes that its validator has really sent.
    fn weigh(&self, site: usize, testimony: &Testimony) {
        let identity = self.world.identity(site);
        // A home that was left behind cannot know that a join has voided its mark. The others' testimonies show that.
        let is_later = |it: &MarkWrite| it.owner == identity && Some(it.mark.number) > testimony.join;
        let is_void = self.cluster.mark_writes.lock().iter().any(is_later);
        if testimony.is_intact && !is_void && self.watches[site].character.is_honest_validator() {
            let is_denied = |vote: &SignedVote| {
                matches!(vote.choice, Choice::Finalize(_))
                    && vote.term == testimony.term
                    && vote.view > testimony.held_view.max(testimony.final_view)
            };
            let votes = self.cluster.sim.votes_of(&identity);
            self.world.record.lock().denied_votes.extend(votes.into_iter().find(is_denied));
        }
    }

    async fn note_recovery(&mut self, file: &RecoveryFile) {
        let (world, recovery) = (self.world.clone(), &file.signed.recovery);
        let (admits_loss, base) = (file.loss().is_some(), recovery.last.height);
        tracing::info!(recovery.epoch, recovery.number, base, end = recovery.end(), admits_loss, "RECOVERY");
        world.count(if admits_loss { "recoveries with a loss" } else { "recoveries with no loss" });
        let last_final = world.latest().header().clone();
        let follows_loss = world.accepted_loss.lock().is_some();
        world.record.lock().drafts.push(Draft {
            recovery: recovery.clone(),
            admits_loss,
            follows_loss,
            last_final,
        });
        if admits_loss {
            *world.accepted_loss.lock() = Some(recovery.clone());
            self.give_up_blocks_after(base).await;
        }
    }

    /// Nobody need serve those blocks any more, and every copy of them is deleted.
    async fn give_up_blocks_after(&mut self, base: Height) {
        self.well_known = self.well_known.min(base);
        self.past.clear();
        self.world.least.lock().iter_mut().for_each(|least| *least = base.min(*least));
        for site in 0..self.watches.len() {
            if self.stored_height(site).is_some_and(|height| height > base) {
                self.cut_power(site).await;
                self.restore(site, &Backup::default());
            }
            self.watches[site].give_up_blocks_after(base);
        }
    }

    /// Says how many block times they wait before the next draft.
    async fn work_around(&mut self, obstacle: String) -> u32 {
        tracing::info!(obstacle, "NO DRAFT");
        self.operators.obstacle = Some(obstacle);
        self.operators.failed_drafts += 1;
        if self.operators.failed_drafts == DRAFTS_BEFORE_RECALLING {
            let former = (0..self.watches.len()).filter(|&site| self.world.has_had_seat(site));
            self.world.recalled.lock().extend(former);
        }
        if !self.operators.failed_drafts.is_multiple_of(DRAFTS_BEFORE_RESTORING) {
            return 3;
        }
        let validators = self.world.validators();
        // No snapshot can be saved from data that does not open.
        let is_open =
            |site: &usize| self.watches[*site].health.as_ref().is_some_and(|it| it.header.is_some());
        let best = validators.iter().copied().filter(is_open).max_by_key(|&site| self.stored_height(site));
        let (height, folders) = match best.and_then(|site| Some((self.stored_height(site)?, site))) {
            Some((height, site)) => (height, self.cluster.sites[site].folders.copy()),
            None => (0, self.world.founding.folders.copy()),
        };
        for site in validators {
            if self.stored_height(site) < Some(height) {
                tracing::info!(site, height, "RESTORED A SNAPSHOT");
                self.world.count("snapshots restored");
                self.kill(site).await;
                self.watches[site].had_damage |= best.is_some_and(|source| self.watches[source].had_damage);
                let own = &mut self.cluster.sites[site].folders;
                let known = own.history.read(HANDOVERS).unwrap_or_default();
                (own.state, own.history) = (folders.state.copy(), folders.history.copy());
                if known.len() > folders.history.read(HANDOVERS).unwrap_or_default().len() {
                    own.history.replace(HANDOVERS, &known).expect("the disk is new");
                }
            }
        }
        STALL_BLOCKS
    }
}
