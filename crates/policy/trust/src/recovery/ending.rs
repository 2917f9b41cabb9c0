//! Where a stopped chain ended, by the testimonies of its nodes, and the recovery that this calls for.
//!
//! A final block had a quorum's votes to finalize it, so one of any f + 1 intact records has such a vote, and every
//! block that had a vote in a later view descends from it. The branch of the highest vote therefore has every final
//! block. A recovery that keeps that branch stands in for the vote, with the vote's view, until its own term has votes.
//! That holds within one epoch. If the branch ends it, only the next roster's records can rule out later blocks.
//!
//! With fewer records, a rival of that branch may have been final on the lost disks, and members were then told that its
//! transactions failed or expired. So it runs none unless its own votes rule a rival out. The operators accept that loss.
//!
//! A Byzantine validator can hide its vote, or claim a higher one for another branch. [`Assurance`] allows for both.
//! It counts no record that only an unchecked word shows to be the latest, since the validator that could expose the word
//! is the very one that the recovery does without.

use super::{
    Assurance, Basis, Heard, NextRoster, Occasion, Recovery, RecoveryFile, SignedRecovery, Testimony,
};
use crate::{Error, Relation, Result, compare};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use stepwise_types::{Block, Hash, Header, Height, PublicKey, encode, faults, quorum};

/// Where the chain ended, by the words of several nodes.
pub struct Ending<'a> {
    /// The highest final block that any of them holds.
    pub last: &'a Header,
    /// The later blocks that may be final.
    pub blocks: Vec<Arc<Block>>,
    /// The highest height that is known to be final.
    pub known_height: Height,
    /// Why a still later block may be final, even if every node is honest.
    pub doubts: Vec<String>,
    /// The validators whose vote records are proven to be their latest.
    pub intact: BTreeSet<PublicKey>,
    /// A node that holds `last`.
    highest: &'a Testimony,
    /// As in [`Basis::view`].
    view: u64,
    /// The epoch's validators that testified.
    validators: BTreeMap<PublicKey, &'a Testimony>,
}

impl<'a> Ending<'a> {
    /// Fails if the nodes contradict each other.
    pub fn of(testimonies: &'a [Testimony]) -> Result<Self> {
        let holders = testimonies.iter().filter_map(|it| Some((it, it.last.as_ref()?)));
        let highest = holders.max_by_key(|(it, last)| (last.height, it.recoveries));
        let (highest, last) = highest.ok_or_else(|| Error("no node has a state".to_owned()))?;
        testimonies.iter().try_for_each(|it| check_agreement(it, highest))?;

        let of_epoch = || testimonies.iter().filter(|it| it.speaks_of(highest.epoch));
        let branches = of_epoch().filter_map(|it| {
            let first = it.blocks.iter().position(|block| block.header.parent == last.hash())?;
            Some((it.held_view, &it.blocks[first..]))
        });
        let branch = branches.max_by_key(|(view, blocks)| (*view, blocks.len()));
        let is_latest = |word: &&Testimony| word.is_intact && !testimonies.iter().any(|it| it.voids(word));
        let mut ending = Self {
            last,
            blocks: branch.map_or(Vec::new(), |(_, blocks)| blocks.to_vec()),
            known_height: testimonies.iter().map(|it| it.known_height).fold(last.height, Height::max),
            doubts: Vec::new(),
            intact: of_epoch().filter(is_latest).filter_map(|it| it.join.and(it.identity)).collect(),
            highest,
            view: of_epoch().map(|it| it.held_view).max().unwrap_or(0),
            validators: of_epoch().filter_map(|it| Some((it.identity?, it))).collect(),
        };
        if branch.is_some_and(|(view, _)| ending.may_have_rival(view, testimonies)) {
            let harmless =
                ending.blocks.iter().take_while(|block| block.body.transactions.is_empty()).count();
            ending.blocks.truncate(harmless);
        }
        ending.doubts = ending.find_doubts(testimonies);
        Ok(ending)
    }

    /// Whether other blocks may have become final in place of those that had a vote in `view`. More than f votes to
    /// finalize leave no quorum that could give the view up.
    fn may_have_rival(&self, view: u64, testimonies: &[Testimony]) -> bool {
        let faults = faults(self.highest.validators as usize);
        let has_voted = |it: &&&Testimony| it.held_view == view && it.blocks.last() == self.blocks.last();
        (self.intact.len() <= faults || self.follows_loss(testimonies))
            && self.validators.values().filter(has_voted).count() <= faults
            && testimonies.iter().all(|it| it.final_view != view)
    }

    /// Whether no block has been final since the operators last accepted a loss.
    fn follows_loss(&self, testimonies: &[Testimony]) -> bool {
        let height = self.last.height;
        testimonies.iter().any(|it| it.height() == height && it.cuts.iter().any(|cut| cut.end >= height))
    }

    /// The height of the last block that is kept.
    fn end(&self) -> Height {
        self.last.height.saturating_add(self.blocks.len() as u64)
    }

    /// The roster that takes over within the kept blocks, or right after them.
    fn next_roster(&self) -> Option<&NextRoster> {
        self.highest.next_roster.as_ref().filter(|roster| roster.first_height <= self.end().saturating_add(1))
    }

    fn find_doubts(&self, testimonies: &[Testimony]) -> Vec<String> {
        let (mut doubts, height, known_height) = (Vec::new(), self.last.height, self.known_height);
        if known_height > self.end() {
            doubts.push(format!("block {known_height} is final, but these nodes hold only {height}"));
        } else if testimonies.iter().any(|it| it.final_view > self.view) {
            doubts.push(
                "a validator has the certificate of a later final block, and none has the block".to_owned(),
            );
        }
        let (count, needed) = (self.intact.len(), faults(self.highest.validators as usize) + 1);
        if count < needed {
            doubts.push(format!(
                "{count} vote records are intact, and it takes {needed} to rule out later blocks"
            ));
        }
        doubts.extend(self.doubt_of_next_epoch());
        if self.follows_loss(testimonies) {
            doubts.push("an earlier recovery could not rule out later blocks".to_owned());
        }
        doubts
    }

    /// An intact validator has cast no vote in the next epoch, so more than f of its members rule out blocks there.
    fn doubt_of_next_epoch(&self) -> Option<String> {
        let with_motions =
            self.blocks.iter().find(|block| block.body.governance.len() > block.chunk_end().iter().len());
        if let Some(decided) = with_motions.map(|block| block.header.height)
            && decided.saturating_add(self.highest.notice_blocks) <= self.end().saturating_add(1)
        {
            return Some(format!("block {decided} or a later one may have decided a change of validators"));
        }
        let NextRoster { first_height, validators } = self.next_roster()?;
        let count = validators.iter().filter(|identity| self.intact.contains(identity)).count();
        let needed = faults(validators.len()) + 1;
        (count < needed).then(|| {
            format!(
                "other validators take over at block {first_height}. {count} of them have intact vote records, \
                 and it takes {needed} to rule out blocks of theirs"
            )
        })
    }

    /// How well the testimonies rule out a final block that is not kept, if some of them are false.
    pub fn assurance(&self) -> Assurance {
        let is_kept = |block: &Arc<Block>| {
            block.header.height <= self.last.height || self.blocks.iter().any(|it| it.header == block.header)
        };
        let backs = |identity: &&PublicKey| {
            let word = self.validators.get(identity).filter(|_| self.intact.contains(identity));
            word.is_some_and(|word| {
                !word.is_renewed && !word.rests_on_word && word.blocks.iter().all(is_kept)
            })
        };
        let of = |members: &[PublicKey], size| Assurance {
            records: members.iter().filter(backs).count(),
            faults: faults(size),
        };
        let present = of(&Vec::from_iter(self.intact.iter().copied()), self.highest.validators as usize);
        self.next_roster().map_or(present, |next| present.weaker(of(&next.validators, next.validators.len())))
    }

    /// How the doubts may clear up by themselves.
    pub fn advice(&self) -> Option<&'static str> {
        (!self.doubts.is_empty() && self.validators.values().any(|it| it.is_failing)).then_some(
            "Consensus is failing on some validators, whose vote records count only from its third failure. Wait \
             until they log that it keeps failing, or mend the fault that they name, and then try again",
        )
    }

    /// Checks that a quorum of validators has stopped, and holds the last final block or needs a loss's word to fetch it.
    fn check_can_recover(&self) -> Result<()> {
        let is_ready =
            |it: &Testimony| it.holds(self.last) || it.knows_later_epoch && !self.doubts.is_empty();
        let ready = Vec::from_iter(self.validators.iter().filter(|(_, it)| is_ready(it)));
        let (count, height, needed) =
            (ready.len(), self.last.height, quorum(self.highest.validators as usize));
        if count < needed {
            return Err(Error(format!(
                "{count} validators hold the last final block, {height}, and {needed} must. If the others cannot \
                 fetch it, restore a snapshot of it into their homes"
            )));
        }
        // Only one that finds the chain stopped holds back its votes.
        let may_vote = |it: &Testimony| !it.is_stopped && (is_ready(it) || it.is_intact);
        if let Some((identity, _)) = self.validators.iter().find(|(_, it)| may_vote(it)) {
            return Err(Error(format!("validator {identity} does not find that the chain has stopped")));
        }
        match self.validators.iter().find(|(_, it)| it.join.is_none()) {
            Some((identity, _)) => Err(Error(format!("validator {identity} must run 0.7.0 or later"))),
            None => Ok(()),
        }
    }

    /// The recovery that it calls for.
    pub fn draft(&self) -> Result<RecoveryFile> {
        self.check_can_recover()?;
        let Testimony { chain_id, epoch, recoveries, operators, .. } = self.highest;
        let heard = Vec::from_iter(self.validators.iter().map(|(&identity, it)| Heard {
            identity,
            run: it.run,
            view: it.highest_view(),
            is_intact: self.intact.contains(&identity),
        }));
        let runs = Hash::of(&encode(&Vec::from_iter(heard.iter().map(|heard| heard.run))));
        let holders = self.validators.values().filter(|it| it.holds(self.last));
        let follows = BTreeSet::from_iter(holders.map(|it| it.term)).into_iter().collect();
        let may_lose_payments = !self.doubts.is_empty();
        let recovery = Recovery {
            chain_id: *chain_id,
            epoch: *epoch,
            number: recoveries
                .checked_add(1)
                .ok_or_else(|| Error("the epoch has had too many recoveries".to_owned()))?,
            last: self.last.clone(),
            kept: self.blocks.iter().map(|block| block.header.hash()).collect(),
            may_lose_payments,
            occasion: Some(Occasion { runs, follows, time_ms: 0, is_bound: may_lose_payments }),
        };
        assert!(
            may_lose_payments || recovery.end() >= self.known_height,
            "a final block is dropped in silence"
        );
        Ok(RecoveryFile {
            signed: SignedRecovery { recovery, approvals: Vec::new() },
            operators: operators.clone(),
            basis: Some(Basis {
                view: self.view,
                known_height: self.known_height,
                heard,
                approvals: Vec::new(),
            }),
            assurance: Some(self.assurance()),
            blocks: self.blocks.clone(),
        })
    }
}

/// Refuses a testimony that cannot be true if that of the `highest` node is, or that has yet to settle.
fn check_agreement(word: &Testimony, highest: &Testimony) -> Result<()> {
    let (height, end) = (word.height(), highest.height());
    // The thresholds follow from these, so no single node may choose them.
    let roster = |it: &Testimony| {
        (it.epoch, it.validators, it.operators.clone(), it.next_roster.clone(), it.notice_blocks)
    };
    let relation = match word.chain_id == highest.chain_id {
        true => compare(&word.outline(), &highest.outline()),
        false => Relation::Forked,
    };
    Err(Error(match relation {
        Relation::Forked => format!("the nodes hold different chains at height {end}"),
        Relation::Abandoned(_) => format!(
            "the nodes that hold blocks {height} and {end} are on different branches, and a recovery gave up one of \
             those. Leave out its old homes"
        ),
        _ if word.last == highest.last && roster(word) != roster(highest) => {
            format!("the nodes that hold block {end} report different rosters for it, so one of them lies")
        }
        _ if word.last.is_none() && word.identity.is_some() && word.epoch <= highest.epoch => {
            "a validator is still fetching the state".to_owned()
        }
        _ => return Ok(()),
    }))
}
