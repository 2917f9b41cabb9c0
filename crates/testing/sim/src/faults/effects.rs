//! The faults that last, and their undoing.

use crate::{Character, run::Run};
use std::{collections::BTreeSet, ops::Range, time::Duration};

/// The pause before a process that ended by itself is started again.
const RESTART_PAUSE: Duration = Duration::from_secs(1);

/// A lasting condition. The numbers name machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Off(usize),
    /// The twin runs.
    Twin,
    /// Nothing passes from the first to the second.
    Cut(usize, usize),
    Paused(usize),
    Overloaded(usize),
    Skewed(usize),
    Slow(usize),
    Congested,
    FailingDisk(usize),
    /// The power goes at the first write that fails.
    Doomed(usize),
    WitnessDown(usize),
}

/// The effects that have not ended.
#[derive(Default)]
pub struct Effects {
    spans: Vec<(Range<Duration>, Effect)>,
    cuts: BTreeSet<(usize, usize)>,
}

impl Run {
    /// Has an effect last for a span of time, counted from now.
    pub fn impose(&mut self, span: Range<Duration>, effect: Effect) {
        let now = self.world.now();
        self.effects.spans.push((now + span.start..now + span.end, effect));
    }

    pub fn is_under(&self, effect: Effect) -> bool {
        self.active().any(|active| active == effect)
    }

    /// Whether a fault is on this machine or on one of its links.
    pub fn is_hit(&self, site: usize) -> bool {
        self.suffered(site, |_| true).next().is_some()
    }

    /// The same, but for cuts from a validator that reaches nobody. Its absence must cost the others nothing.
    pub fn is_impeded(&self, site: usize) -> bool {
        self.impediments(site).next().is_some()
    }

    /// Whether it is off, paused, cut off or damaged. No other fault excuses lost time.
    /// An overload counts as a pause, since it stops each of a block's blocking calls for up to a block time.
    pub fn is_excused(&self, site: usize) -> bool {
        use Effect::{Congested, Skewed, Slow, WitnessDown};
        self.impediments(site).any(|it| !matches!(it, Congested | Skewed(_) | Slow(_) | WitnessDown(_)))
    }

    fn impediments(&self, site: usize) -> impl Iterator<Item = Effect> {
        let is_cut = |from, to| from == to || self.effects.cuts.contains(&(from, to));
        self.suffered(site, move |peer| !self.world.validators().into_iter().all(|other| is_cut(peer, other)))
    }

    fn suffered(&self, site: usize, is_missed: impl Fn(usize) -> bool) -> impl Iterator<Item = Effect> {
        self.active().filter(move |&effect| match effect {
            Effect::Twin => false,
            Effect::Congested => true,
            Effect::Cut(from, to) => from == site && is_missed(to) || to == site && is_missed(from),
            Effect::Off(hit)
            | Effect::Paused(hit)
            | Effect::Overloaded(hit)
            | Effect::Skewed(hit)
            | Effect::Slow(hit)
            | Effect::FailingDisk(hit)
            | Effect::WitnessDown(hit)
            | Effect::Doomed(hit) => hit == site,
        })
    }

    pub fn will_be_off(&self, site: usize) -> bool {
        self.effects.spans.iter().any(|(_, effect)| *effect == Effect::Off(site))
    }

    /// Whether no fault lasts.
    pub fn is_calm(&self) -> bool {
        self.effects.spans.is_empty()
    }

    pub fn may_run(&self, site: usize) -> bool {
        !self.is_under(Effect::Off(site))
            && (self.watches[site].character != Character::Twin || self.is_under(Effect::Twin))
    }

    /// Keeps a machine off for a moment.
    pub fn rest(&mut self, site: usize) {
        self.impose(Duration::ZERO..RESTART_PAUSE, Effect::Off(site));
    }

    /// Ends every effect.
    pub fn heal(&mut self) {
        self.effects.spans.iter_mut().for_each(|(span, _)| span.end = Duration::ZERO);
        self.update_effects();
    }

    /// Undoes what has ended, and cuts the links that are due.
    pub fn update_effects(&mut self) {
        let now = self.world.now();
        let ended: Vec<_> = self.effects.spans.extract_if(.., |(span, _)| span.end <= now).collect();
        ended.into_iter().for_each(|(_, effect)| self.undo(effect));

        let cut = |effect| if let Effect::Cut(from, to) = effect { Some((from, to)) } else { None };
        let cuts: BTreeSet<_> = self.active().filter_map(cut).collect();
        if cuts != self.effects.cuts {
            self.cluster.sim.heal();
            cuts.iter().for_each(|&(from, to)| {
                self.cluster.sim.cut(&self.cluster.sites[from].machine, &self.cluster.sites[to].machine)
            });
            self.effects.cuts = cuts;
        }
    }

    fn active(&self) -> impl Iterator<Item = Effect> {
        let now = self.world.now();
        self.effects.spans.iter().filter(move |(span, _)| span.contains(&now)).map(|(_, effect)| *effect)
    }

    fn undo(&mut self, effect: Effect) {
        match effect {
            Effect::Off(_) | Effect::Twin | Effect::Cut(..) | Effect::Doomed(_) => {}
            Effect::Paused(site) => self.cluster.sites[site].machine.set_paused(false),
            Effect::Overloaded(site) => {
                self.cluster.sites[site].machine.set_work_time(self.world.scenario.work_time)
            }
            Effect::Skewed(site) => self.cluster.sites[site].machine.move_clocks_ms(0),
            Effect::Slow(site) => self.world.slowness.lock()[site] = Duration::ZERO,
            Effect::WitnessDown(site) => {
                self.cluster.sites[site].remote_witness.iter().for_each(|witness| witness.set_down(false))
            }
            Effect::Congested => {
                self.cluster.sim.set_delay(Duration::from_millis(1)..=self.world.scenario.longest_delay)
            }
            Effect::FailingDisk(site) => {
                let (site, watch) = (&self.cluster.sites[site], &mut self.watches[site]);
                for disk in site.folders.all() {
                    disk.fail_after(None);
                    disk.set_capacity(None);
                }
                site.machine.set_disk_failing(false);
                // A write that has failed may not have been noticed yet.
                site.machine.allow_panics(watch.may_panic);
                watch.has_failing_disk = false;
            }
        }
    }
}
