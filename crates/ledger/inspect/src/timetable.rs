//! Compares the times at which a record and its conversion are due.
//!
//! The host checks that a conversion keeps a record's cells in the registers that it carries on. A schedule that is built
//! anew has no such check. It is the same schedule by its name, so it must list each record at the time that it had.

use parking_lot::Mutex;
use std::cmp::Ordering;
use stepwise_engine::{
    Fault, State,
    item::SETTINGS,
    registers::{Catalog, Counter, Defined},
};
use stepwise_schema::{Item, Items, Problem};
use stepwise_vm::{Record, Runtime, abi::Register};

/// The schedules that an upgrade builds anew.
pub struct Timetable {
    /// Each in the old and in the new layout.
    schedules: Vec<[Register; 2]>,
    definers: [Vec<Runtime>; 2],
    /// Those that no thread is using.
    spare: Mutex<Vec<[Counter; 2]>>,
}

/// A record that some of those schedules list.
struct Listed {
    key: Option<Vec<u8>>,
    /// The place of a schedule, and a time in it.
    times: Vec<(usize, u64)>,
}

impl Timetable {
    /// There is none if the `new` state builds no schedule of the `old` one anew.
    pub fn between(old: &State, new: &State) -> Result<Option<Self>, Fault> {
        Self::of([(old, &old.system().catalog.current), (new, &new.system().catalog.current)])
    }

    /// The same for the records that the open migration of a `state` has parked.
    pub fn of_parked(state: &State) -> Result<Option<Self>, Fault> {
        let Catalog { previous, current, .. } = &state.system().catalog;
        match state.system().open_migration() {
            Some(_) => Self::of([(state, previous), (state, current)]),
            None => Ok(None),
        }
    }

    /// For the registers of two layouts, each with a state that has its modules.
    fn of(layouts: [(&State, &Defined); 2]) -> Result<Option<Self>, Fault> {
        let [old, new] = layouts.map(|(_, layout)| layout.registers.iter().filter(|it| it.is_due()));
        let with_successor = |was: &Register| {
            Some([*was, *new.clone().find(|is| is.name() == was.name() && !is.continues(was))?])
        };
        let schedules = Vec::from_iter(old.filter_map(with_successor));
        if schedules.is_empty() {
            return Ok(None);
        }
        let [old, new] = layouts.map(|(state, layout)| {
            layout.modules.iter().map(|hash| state.compiled(hash)).collect::<Result<_, _>>()
        });
        Ok(Some(Self { schedules, definers: [old?, new?], spare: Mutex::default() }))
    }

    /// Reports each of an account's old records that its conversion has at another time, or that only one side lists.
    pub fn compare(
        &self,
        account: &str,
        [old, new]: [Items; 2],
        report: &mut dyn FnMut(Problem),
    ) -> Result<(), Fault> {
        let spare = self.spare.lock().pop();
        let mut counters = match spare {
            Some(counters) => counters,
            None => [Counter::new(&self.definers[0])?, Counter::new(&self.definers[1])?],
        };
        let [old_counter, new_counter] = &mut counters;
        let mut sides =
            [self.listed(0, old_counter, account, old), self.listed(1, new_counter, account, new)];
        let mut next = [sides[0].next().transpose()?, sides[1].next().transpose()?];
        loop {
            let takes = match &next {
                [None, None] => break,
                [Some(was), Some(is)] => {
                    let order = was.key.cmp(&is.key);
                    [order != Ordering::Greater, order != Ordering::Less]
                }
                [was, is] => [was.is_some(), is.is_some()],
            };
            let mut pair = [None, None];
            for side in [0, 1].into_iter().filter(|side| takes[*side]) {
                pair[side] = std::mem::replace(&mut next[side], sides[side].next().transpose()?);
            }
            self.compare_record(&pair, report);
        }
        drop(sides);
        self.spare.lock().push(counters);
        Ok(())
    }

    /// Those of the `items` that the old (`side` 0) or the new schedules list. One that cannot be counted does not
    /// convert, which other checks report.
    fn listed<'a>(
        &'a self,
        side: usize,
        counter: &'a mut Counter,
        account: &'a str,
        items: Items<'a>,
    ) -> impl Iterator<Item = Result<Listed, Fault>> + 'a {
        let mut list = move |Item { key, body }: Item| {
            let id = if key.is_none() { account.as_bytes() } else { &[] };
            let mut times = Vec::new();
            counter.visit_cells(Record { entry: key, settings: account == SETTINGS, id, body }, |cell| {
                let place = self.schedules.iter().position(|it| it[side].number == cell.register);
                times.extend(place.zip(cell.key.first_chunk().copied().map(u64::from_be_bytes)));
            })?;
            times.sort_unstable();
            Ok((!times.is_empty()).then(|| Listed { key: key.map(<[u8]>::to_vec), times }))
        };
        let (in_memory, stored) = match items {
            Items::Listed(items) => (items.to_vec(), None),
            Items::Stored(header, entries) => (Vec::from_iter(header), Some(entries)),
        };
        (0..in_memory.len() + stored.map_or(0, |it| it.count())).filter_map(move |place| {
            let listed = match in_memory.get(place) {
                Some(item) => list(*item),
                None => {
                    let (key, body) = stored?.entry(place - in_memory.len())?;
                    list(Item { key: Some(&key), body: &body })
                }
            };
            listed.transpose()
        })
    }

    fn compare_record(&self, pair: &[Option<Listed>; 2], report: &mut dyn FnMut(Problem)) {
        for (place, [schedule, _]) in self.schedules.iter().enumerate() {
            let [was, is] = pair.each_ref().map(|side| {
                let times = side.iter().flat_map(|it| &it.times);
                Vec::from_iter(times.filter(|it| it.0 == place).map(|it| it.1))
            });
            if was != is {
                let (name, was, is) = (schedule.name(), in_words(&was), in_words(&is));
                report(Problem {
                    kind: format!("schedule.{name}"),
                    key: pair.iter().flatten().next().and_then(|it| it.key.clone()),
                    reason: format!("in the schedule `{name}` it was {was}, and is {is}"),
                });
            }
        }
    }
}

fn in_words(times: &[u64]) -> String {
    match times {
        [] => "not listed".to_owned(),
        _ => format!("due at {}", Vec::from_iter(times.iter().map(u64::to_string)).join(" and ")),
    }
}
