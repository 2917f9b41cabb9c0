//! The pool holds an envelope's calls one by one. This is all that it knows of their belonging together.

use crate::{entry::Entry, queue::Queue};
use foldhash::fast::RandomState;
use std::{
    collections::{HashMap, hash_map},
    sync::Arc,
};

/// Calls are spread within stretches of a block over this, so that the order still decides what a short block takes.
const STRETCH_DIVISOR: u64 = 8;

/// Counts the calls that keep each copy of an envelope in memory, by its address. Never iterated.
#[derive(Default)]
pub struct Pinned(HashMap<usize, u32, RandomState>);

impl Pinned {
    /// Gives the bytes that come in with a call.
    pub fn add(&mut self, entry: &Entry) -> u64 {
        let Some(envelope) = entry.checked.envelope() else { return 0 };
        let count = self.0.entry(Arc::as_ptr(envelope).addr()).or_default();
        *count += 1;
        if *count == 1 { envelope.encoded_size() as u64 } else { 0 }
    }

    /// Gives the bytes that leave with it.
    pub fn remove(&mut self, entry: &Entry) -> u64 {
        let Some(envelope) = entry.checked.envelope() else { return 0 };
        match self.0.entry(Arc::as_ptr(envelope).addr()) {
            hash_map::Entry::Occupied(mut count) if *count.get() > 1 => *count.get_mut() -= 1,
            hash_map::Entry::Occupied(last) => {
                return u64::from(last.remove()) * envelope.encoded_size() as u64;
            }
            hash_map::Entry::Vacant(_) => unreachable!("each call was added"),
        }
        0
    }
}

impl Queue {
    /// Has each envelope's calls stand in their own order, which a block demands, and apart from each other. In a row
    /// they often wait for one account, while the other cores have nothing to run.
    pub(crate) fn spread(&self, order: &mut [&Entry]) {
        if order.iter().all(|entry| entry.checked.part.is_none()) {
            return;
        }
        sort_envelopes(order);
        let (mut members, mut rest) = (vec![(0, 0, 0); self.members.all.len()], order);
        while !rest.is_empty() {
            let mut room = self.size.weight / STRETCH_DIVISOR;
            let fits = |entry: &&&Entry| {
                room = room.saturating_sub(self.members[entry.member].charge(entry.face));
                room > 0
            };
            let length = rest.iter().take_while(fits).count().max(1);
            let stretch = rest.split_off_mut(..length).expect("it was counted");
            for (place, entry) in stretch.iter().enumerate().rev() {
                let (first, count, _) = &mut members[entry.member];
                (*first, *count) = (place, *count + 1);
            }
            let evenly = |entry: &&'_ Entry| {
                let (first, count, placed) = &mut members[entry.member];
                *placed += 1;
                ((*placed - 1) * length + *first) / *count
            };
            let mut places = Vec::from_iter(stretch.iter().map(evenly).zip(stretch.iter().copied()));
            places.sort_by_key(|(place, _)| *place);
            for (slot, (_, entry)) in stretch.iter_mut().zip(places) {
                (*slot, members[entry.member]) = (entry, (0, 0, 0));
            }
        }
    }
}

/// A claim or a second node's copy can put a later call first. The envelope then keeps its places, and fills them anew.
fn sort_envelopes(order: &mut [&Entry]) {
    let mut numbers = HashMap::<_, usize, RandomState>::default();
    let (mut places, mut last) = (Vec::<Vec<(usize, u16)>>::new(), None);
    for (place, entry) in order.iter().enumerate() {
        let Some(part) = &entry.checked.part else { continue };
        let address = Arc::as_ptr(&part.envelope);
        let number =
            last.filter(|(known, _)| *known == address).map(|(_, number)| number).unwrap_or_else(|| {
                let content = (entry.member, entry.expires, entry.checked.nonce, part.envelope.digest());
                *numbers.entry(content).or_insert(places.len())
            });
        last = Some((address, number));
        places.extend((number == places.len()).then(Vec::new));
        places[number].push((place, part.index));
    }
    for calls in places.into_iter().filter(|calls| !calls.is_sorted_by_key(|(_, index)| index)) {
        let mut sorted = Vec::from_iter(calls.iter().map(|(place, index)| (*index, order[*place])));
        sorted.sort_by_key(|(index, _)| *index);
        calls.iter().zip(sorted).for_each(|((place, _), (_, entry))| order[*place] = entry);
    }
}
