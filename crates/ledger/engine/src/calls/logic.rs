//! Runs one call: its logic, every check that the host makes on the records that it wrote, and then its writes.
//!
//! All of that needs only the call's own accounts. What depends on all earlier calls is left to the [tally](super::tally).

use super::{Bodies, Call, Deferred, Ran, former_owners::Watch};
use crate::{
    Fault, Inverse, Reverter,
    error::clipped,
    ledger::{Body, Halted, Reach, Stopped, Trail, View},
    migration::fold::Obstacle,
    registers::{Counter, Effects},
};
use stepwise_types::{Outcome, Rules, postings::CallPostings};
use stepwise_vm::{Failure, Instance, Metered, Runtime, Stop};

/// The code and the rules that a block's calls run under.
pub(crate) struct Logic<'a> {
    pub runtime: &'a Runtime,
    pub rules: &'static Rules,
    /// While an upgrade is provisional, what every written record must pass.
    pub inverse: Option<Inverse>,
    /// The modules that define the layout's cells, if it has registers.
    pub definers: Vec<Runtime>,
}

/// Runs calls on one thread.
pub(super) struct Executor<'a> {
    runtime: &'a Runtime,
    rules: &'static Rules,
    instance: Instance,
    checks_totals: bool,
    reverter: Option<Reverter>,
    counter: Counter,
}

/// What the tally wants to know of a call's writes.
#[derive(Clone, Copy)]
pub(super) struct Wanted<'w> {
    pub watch: Option<&'w Watch>,
    pub writes: bool,
}

/// A call that has run. Its writes are in its accounts, unless it has failed or waits.
pub(super) struct Done {
    pub ran: Ran,
    pub postings: CallPostings,
    pub effects: Effects,
    /// Whether its writes were taken back, since one of its guards is expected to fail.
    pub is_withheld: bool,
    pub notes: Option<Box<Notes>>,
    pub trail: Trail,
}

/// What few calls have.
#[derive(Default)]
pub(super) struct Notes {
    /// The large accounts that it waits for.
    pub awaited: Vec<String>,
    /// The headers that it may have given to another owner, by account, as they were before.
    pub moved: Vec<(u32, Body)>,
    pub writes: Bodies,
}

impl<'a> Logic<'a> {
    pub(super) fn executor(&self) -> Result<Executor<'a>, Fault> {
        let Self { runtime, rules, inverse, definers } = self;
        let may_check = rules.checks_first_module || runtime.manifest().buckets.is_some();
        Ok(Executor {
            runtime,
            rules,
            instance: runtime.instance()?,
            // Postings need the holdings even of a module whose totals cannot be checked.
            checks_totals: rules.commits_postings
                || rules.checks_totals && may_check && runtime.buckets().is_some(),
            reverter: inverse.as_ref().map(Inverse::reverter).transpose()?,
            counter: Counter::new(definers)?,
        })
    }
}

impl Executor<'_> {
    /// Runs a call in place. One that needs more than the view reaches gives nothing, and leaves no trace.
    #[inline]
    pub fn run(
        &mut self,
        call: &Call<'_>,
        view: &mut View<'_, impl Reach>,
        wanted: Wanted<'_>,
    ) -> Result<Option<Done>, Fault> {
        let (mut postings, mut effects, mut notes) = Default::default();
        let ran = match self.execute(call, view, wanted, (&mut postings, &mut effects, &mut notes)) {
            Ok(result) => {
                Ok(result.map_or_else(|failure| failed(self.rules, &failure), |()| Outcome::Succeeded))
            }
            Err(why) => {
                let awaited = awaited(call, view, &why);
                std::mem::take(&mut view.trail).undo(&mut view.reach);
                notes = Some(Notes { awaited, ..Notes::default() }.into());
                Err(match why {
                    Stopped::Strayed => return Ok(None),
                    Stopped::Halted(Halted::Fault(fault)) => return Err(fault),
                    Stopped::Halted(Halted::Building(register)) => Deferred::Building(register),
                    Stopped::Halted(Halted::Blocked(account, Obstacle::Parked)) => Deferred::Parked(account),
                    Stopped::Halted(Halted::Blocked(account, _)) => Deferred::Converting(account),
                })
            }
        };
        Ok(Some(Done {
            ran,
            postings,
            effects,
            is_withheld: false,
            notes,
            trail: std::mem::take(&mut view.trail),
        }))
    }

    #[inline]
    fn execute(
        &mut self,
        call: &Call<'_>,
        view: &mut View<'_, impl Reach>,
        wanted: Wanted<'_>,
        (postings, effects, notes): (&mut CallPostings, &mut Effects, &mut Option<Box<Notes>>),
    ) -> Result<Result<(), Failure>, Stopped> {
        // Loading them was work too, whether or not the call goes on to use them.
        for (id, entry) in call.places.names() {
            view.touch(id, entry)?;
        }
        let ran = self.instance.execute_in_place(call.signer, call.text, view, self.checks_totals);
        let Metered { mut gas, mut result } = ran.map_err(|stop| stopped(stop, view))?;
        if let (Some(reverter), &Ok(writes)) = (&mut self.reverter, &result) {
            let checked = reverter.check_writes(self.runtime, writes).map_err(Fault::from)?;
            (gas, result) = (gas + checked.gas, checked.result.map(|()| writes));
        }
        if let Ok(writes) = result {
            let counted = self.counter.effects(writes, view, effects).map_err(|stop| stopped(stop, view))?;
            (gas, result) = (gas + counted.gas, counted.result.map(|()| writes));
        }
        view.trail.usage.gas = call.gas + gas;
        let writes = match result {
            Ok(writes) => writes,
            Err(failure) => return Ok(Err(failure)),
        };
        *postings = writes.postings(call.text);
        for (place, body) in writes.iter() {
            view.write(place, body, |number, old| {
                if let (Some(watch), None, Some(old), Some(new)) = (wanted.watch, place.entry, old, body)
                    && watch.may_move(old, new, !postings.is_empty())
                {
                    notes.get_or_insert_default().moved.push((number, Body::from_slice(old)));
                }
            })?;
            if wanted.writes {
                let name = (place.account.as_bytes().to_vec(), place.entry.map(<[u8]>::to_vec));
                notes.get_or_insert_default().writes.insert(name, body.map(<[u8]>::to_vec));
            }
        }
        Ok(Ok(()))
    }
}

impl Done {
    pub fn has_succeeded(&self) -> bool {
        matches!(self.ran, Ok(Outcome::Succeeded))
    }

    /// Takes its writes back for a guard. No later call's may be in its accounts.
    pub fn withhold(&mut self, reach: &mut impl Reach) {
        self.trail.undo_writes(reach);
        self.is_withheld = true;
    }
}

/// The outcome that a receipt has for a failure.
pub(super) fn failed(rules: &Rules, failure: &Failure) -> Outcome {
    Outcome::Failed(rules.stored(clipped(failure.coded())))
}

fn stopped(stop: Stop, view: &mut View<'_, impl Reach>) -> Stopped {
    match stop {
        Stop::Aborted => view.stopped(),
        Stop::Fault(fault) => Fault::from(fault).into(),
    }
}

/// If a call has met a large account, all those that it names. Otherwise each would cost it another round of blocks.
fn awaited(call: &Call<'_>, view: &mut View<'_, impl Reach>, why: &Stopped) -> Vec<String> {
    let Stopped::Halted(Halted::Blocked(account, Obstacle::Converting)) = why else { return Vec::new() };
    let ids = call.places.names().map(|(id, _)| id);
    let large = ids.filter(|id| matches!(view.touch(id, None), Ok(Some(Obstacle::Converting))));
    large.map(|id| String::from_utf8_lossy(id).into_owned()).chain([account.clone()]).collect()
}
