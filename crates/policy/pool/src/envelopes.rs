//! The pool holds an envelope's calls one by one. This is all that it knows of their belonging together.

use crate::{entry::Entry, queue::Queue};
use foldhash::fast::RandomState;
use std::{
    collections::{HashMap, hash_map},
    num::NonZeroUsize,
    sync::Arc,
};
use stepwise_types::{Part, Transaction};

/// Calls are spread within stretches of a block over this, so that the order still decides what a short block takes.
const STRETCH_DIVISOR: u64 = 8;

/// A call's place in its envelope. An entry has this at hand, since the call and its envelope lie elsewhere in memory.
#[derive(Clone, Copy)]
pub struct Enclosed {
    /// Of this copy of the envelope, which the call keeps alive.
    address: NonZeroUsize,
    bytes: u32,
    index: u16,
}

impl Enclosed {
    pub fn of(call: &Transaction) -> Option<Self> {
        let Part { envelope, index } = call.part.as_ref()?;
        let address = NonZeroUsize::new(Arc::as_ptr(envelope).addr())?;
        Some(Self { address, bytes: envelope.encoded_size() as u32, index: *index })
    }
}

/// Counts the calls that keep each copy of an envelope in memory, by its address. Never iterated.
#[derive(Default)]
pub struct Pinned(HashMap<NonZeroUsize, u32, RandomState>);

impl Pinned {
    /// Gives the bytes that come in with a call.
    pub fn add(&mut self, entry: &Entry) -> u64 {
        let Some(Enclosed { address, bytes, .. }) = entry.enclosed else { return 0 };
        let count = self.0.entry(address).or_default();
        *count += 1;
        if *count == 1 { bytes.into() } else { 0 }
    }

    /// Gives the bytes that leave with it.
    pub fn remove(&mut self, entry: &Entry) -> u64 {
        let Some(Enclosed { address, bytes, .. }) = entry.enclosed else { return 0 };
        match self.0.entry(address) {
            hash_map::Entry::Occupied(mut count) if *count.get() > 1 => *count.get_mut() -= 1,
            hash_map::Entry::Occupied(last) => {
                return u64::from(last.remove()) * u64::from(bytes);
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
        if order.iter().all(|entry| entry.enclosed.is_none()) {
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
    let (mut by_address, mut by_content) =
        (HashMap::<_, _, RandomState>::default(), HashMap::<_, _, RandomState>::default());
    // For each envelope the last index so far, unless one has fallen. And each call's place, with its envelope's number.
    let (mut lasts, mut calls) = (Vec::<Option<u16>>::new(), Vec::with_capacity(order.len()));
    for (place, entry) in order.iter().enumerate() {
        let Some(Enclosed { address, index, .. }) = entry.enclosed else { continue };
        let number = *by_address.entry(address).or_insert_with(|| {
            let digest = entry.checked.envelope().map(|envelope| envelope.digest());
            *by_content
                .entry((entry.member, entry.expires, entry.checked.nonce, digest))
                .or_insert(lasts.len())
        });
        lasts.extend((number == lasts.len()).then_some(Some(0)));
        lasts[number] = lasts[number].filter(|last| *last <= index).and(Some(index));
        calls.push((number, place, index));
    }
    calls.retain(|(number, ..)| lasts[*number].is_none());
    calls.sort_unstable();
    let mut sorted =
        Vec::from_iter(calls.iter().map(|&(number, place, index)| ((number, index), order[place])));
    sorted.sort_by_key(|(key, _)| *key);
    calls.iter().zip(sorted).for_each(|((_, place, _), (_, entry))| order[*place] = entry);
}
