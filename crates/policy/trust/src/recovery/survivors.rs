//! Whether the nodes and folders that are left after a disaster are on one history, and what a new chain must keep.

use super::{Assurance, Ending, Loss, Testimony, Verdict};
use crate::{Cut, Error, Outline, Relation, Result, compare};
use std::sync::Arc;
use stepwise_types::{Block, Header, Height};

/// A running node, a home or a snapshot.
#[derive(Clone, Debug, Default)]
pub struct Survivor {
    /// Its URL or folder.
    pub name: String,
    /// Its last final block, if that can be read.
    pub last: Option<Header>,
    /// The highest block that it can give to others.
    pub held: Height,
    /// The highest sealed block that it has ever held.
    pub reached: Option<Header>,
    /// Where its recoveries may have given up blocks, if it can say.
    pub cuts: Option<Vec<Cut>>,
    /// Whether it has halted on two histories.
    pub has_met_fork: bool,
    /// Whether it is a stopped validator, whose consensus storage may hold later final blocks.
    pub has_unread_votes: bool,
    /// Whether it is a home whose handovers are too damaged to show its cuts.
    pub has_unread_handovers: bool,
    /// The word of one that runs.
    pub testimony: Option<Testimony>,
}

impl Survivor {
    /// The highest height that it knows to be final.
    fn known(&self) -> Height {
        let heights =
            self.reached.iter().map(|it| it.height).chain(self.testimony.iter().map(|it| it.known_height));
        heights.fold(self.held, Height::max)
    }

    /// Refuses one that has halted on two histories, since a recovery would give up the other without naming its heights.
    pub fn check_met_no_fork(&self) -> Result<()> {
        match self.has_met_fork {
            false => Ok(()),
            true => Err(Error(format!(
                "{} has halted on two histories, and may hold final payments that the others lack. If a recovery gave \
                 up its branch, leave it out. Otherwise found a new chain: see docs/operate/disaster-recovery.md",
                self.name
            ))),
        }
    }

    /// Compares its history with the one that leads to `end`, of which `ancestor` is the block at its own last height.
    pub fn relation_to(&self, end: &Header, ancestor: Option<&Header>) -> Relation {
        let ours = match (&self.last, &self.testimony) {
            (Some(last), _) => Outline::ending_in(last),
            (None, Some(_)) => Outline::up_to(0),
            (None, None) => return Relation::Unknown,
        };
        compare(&ours, &Outline::ending_in(end).with(ancestor))
    }

    /// Why it may know of final payments beside the history that leads to `end`, given its `relation` to that. It fails
    /// if it surely does. One that is ahead is left to the caller.
    pub fn doubt(&self, end: Height, relation: Relation) -> Result<Option<String>> {
        let (name, height) = (&self.name, self.last.as_ref().map_or(0, |last| last.height));
        match relation {
            Relation::Ahead => Ok(None),
            Relation::Same | Relation::Behind => Ok(self
                .has_met_fork
                .then(|| format!("{name} has halted on two histories, and the other has final blocks too"))),
            Relation::Unknown if self.last.is_none() => {
                Ok(Some(format!("{name} is too damaged to show which history it is on")))
            }
            Relation::Unknown if height > end => Ok(None),
            Relation::Unknown if !self.has_met_fork => Ok(Some(format!(
                "{name} is at block {height}, and no named node goes back far enough to show that it is on this \
                 history. Let it catch up"
            ))),
            Relation::Unknown | Relation::Forked | Relation::Abandoned(_) => Err(Error(format!(
                "{name} and block {end} are on two histories, so its block {height} and earlier ones may hold final \
                 payments that would be lost. Agree on one history and name only its nodes, as \
                 docs/operate/disaster-recovery.md says"
            ))),
        }
    }

    /// Refuses a snapshot that is of another history than this one, or that a later one should replace.
    fn check_snapshot(&self, header: &Header, cuts: &[Cut]) -> Result<()> {
        let (Self { name, held, .. }, height) = (self, header.height);
        let ours = Outline::up_to(self.known()).with(self.reached.as_ref()).with_cuts(self.cuts.clone());
        Err(Error(match compare(&ours, &Outline::ending_in(header).with_cuts(cuts.to_vec())) {
            Relation::Abandoned(_) => format!(
                "{name} and the snapshot are on different branches, and a recovery gave up one of those. Save a \
                 snapshot from a node of the branch that went on, and name only its nodes"
            ),
            Relation::Forked => format!("{name} has held another block {height} than the snapshot"),
            _ if *held > height => format!(
                "the snapshot is at height {height}, and {name} holds block {held}. A chain founded on it would \
                 revert payments: save a snapshot from that node"
            ),
            _ if self.testimony.as_ref().is_some_and(|it| !it.is_stopped) => format!(
                "{name} does not find that the chain has stopped, so it may yet get a later block. Ask again"
            ),
            _ => return Ok(()),
        }))
    }
}

/// What a chain that is founded on a snapshot must know of the old one's end.
pub struct Succession {
    /// The blocks after the snapshot that may be final.
    pub kept: Vec<Arc<Block>>,
    /// Why a later block than those may be final.
    pub doubts: Vec<String>,
    /// As in [`Ending::advice`].
    pub advice: Option<&'static str>,
    at_stake: Loss,
    assurance: Option<Assurance>,
}

impl Succession {
    /// For a snapshot with this header and these cuts. It fails if a better one can be had, or may be once the nodes
    /// have settled.
    pub fn after(header: &Header, cuts: &[Cut], survivors: &[Survivor]) -> Result<Self> {
        let mut highest_first = Vec::from_iter(survivors);
        highest_first.sort_by_key(|it| std::cmp::Reverse(it.held));
        highest_first.iter().try_for_each(|it| it.check_snapshot(header, cuts))?;
        let mut doubts = Vec::from_iter(survivors.iter().filter(|it| it.has_unread_votes).map(|it| {
            format!(
                "{} may hold a later final block: only a running node can read its consensus folder. Start it, and \
                 name it with --node",
                it.name
            )
        }));
        let unplaced = survivors.iter().filter(|it| it.has_unread_handovers);
        doubts.extend(unplaced.map(|it| {
            format!("{} has damaged handovers, so it cannot show whether a recovery gave up the snapshot's branch", it.name)
        }));
        let testimonies = Vec::from_iter(survivors.iter().filter_map(|it| it.testimony.clone()));
        let ending = (!testimonies.is_empty()).then(|| Ending::of(&testimonies)).transpose()?;
        let later = ending.iter().flat_map(|ending| ending.blocks.iter().cloned());
        let kept = Vec::from_iter(later.skip_while(|block| block.header.parent != header.hash()));
        let end = header.height;
        let known_height = survivors.iter().map(Survivor::known).fold(end, Height::max);
        let at_stake = Loss { end, kept: kept.len() as u64, known_height };
        if at_stake.is_certain() {
            doubts
                .push(format!("block {known_height} is final, and a chain without it would revert payments"));
        }
        let advice = ending.as_ref().and_then(Ending::advice);
        let ending = ending.filter(|ending| ending.last == header);
        let assurance = ending.as_ref().map(Ending::assurance);
        match ending {
            Some(ending) => doubts.extend(ending.doubts),
            None => doubts.push(format!("no running node was named that shows block {end} to be the last")),
        }
        Ok(Self { kept, doubts, advice, at_stake, assurance })
    }

    /// Whether the new chain lacks final payments.
    pub fn verdict(&self) -> Verdict {
        self.assurance
            .filter(|_| self.doubts.is_empty())
            .map_or(Verdict::Loss(self.at_stake), Assurance::verdict)
    }
}
