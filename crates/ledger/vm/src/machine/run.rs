//! Many light calls in one entry into the module.

use super::Machine;
use crate::entry_point::EntryPoint;
use crate::gas;
use crate::instrument::{
    self,
    run::{INPUT_BYTES, LANE_BYTES, Tray},
};

/// The gas that a call of a run may use. A heavier one gains nothing from being in one.
const LIGHT_GAS: u64 = 50_000;

/// Parts of the image that hold only zeros are not copied to the tray, and so take no memory there.
const IMAGE_PART_BYTES: usize = 4 << 10;

impl Machine {
    /// Calls an entry point on each input in turn, as fresh instances would, and gives each call's gas and output.
    /// It ends before the first that fails, is heavy or finds no room, which is left to [`Self::call`].
    #[inline]
    pub fn run<'a, const HEAD: usize, const PARTS: usize>(
        &mut self,
        entry: EntryPoint,
        inputs: impl Iterator<Item = ([u8; HEAD], [&'a [u8]; PARTS])>,
    ) -> Outputs<'_> {
        let (places, memory_bytes) = (Tray::after(self.image.len()), self.image.len());
        self.reset_and_load(&[], &[]);
        let is_new = !std::mem::replace(&mut self.has_tray, true);
        let parts = self.parts();
        let image = parts.image.chunks(IMAGE_PART_BYTES).zip(parts.tray.chunks_mut(IMAGE_PART_BYTES));
        if is_new {
            image
                .filter(|(part, _)| part.iter().any(|byte| *byte != 0))
                .for_each(|(part, to)| to.copy_from_slice(part));
        }
        parts.tray[places.done..][..4].copy_from_slice(&(places.outputs as u32).to_le_bytes());
        let (mut room, mut longest) = (&mut parts.tray[places.inputs..places.outputs], 0);
        for (head, rest) in inputs {
            let length = HEAD + rest.iter().map(|part| part.len()).sum::<usize>();
            let Some(input) = room.split_off_mut(..4 + length) else { break };
            let (start, mut input) = input.split_at_mut(4 + HEAD);
            start[..4].copy_from_slice(&(length as u32).to_le_bytes());
            start[4..].copy_from_slice(&head);
            for part in rest {
                let place = input.split_off_mut(..part.len()).expect("it was counted");
                // A header has no sub-key, and most entries have a number. Neither needs a call to copy it.
                match part.len() {
                    0 => {}
                    8 => place[..8].copy_from_slice(&part[..8]),
                    _ => place.copy_from_slice(part),
                }
            }
            longest = longest.max(length);
        }
        let end = places.inputs + INPUT_BYTES - room.len();
        parts.written.push(memory_bytes - longest - LANE_BYTES as usize..memory_bytes);
        let index = instrument::RUNS.iter().position(|(runs, _)| *runs == entry);
        if let Some(run) = index.and_then(|index| self.runs[index].as_ref()).filter(|_| end > places.inputs) {
            // A trap only ends the run. Calling that input alone tells what it was.
            let _ = run.call(&mut self.store, (end as u32, LIGHT_GAS as i64));
        }

        let tray = &*self.parts().tray;
        let done = number(&tray[places.done..]).expect("the tray has room for it");
        Outputs { inputs: &tray[places.inputs..end], outputs: &tray[places.outputs..done] }
    }
}

/// The gas and output of each call of a run.
pub(crate) struct Outputs<'a> {
    inputs: &'a [u8],
    outputs: &'a [u8],
}

impl<'a> Iterator for Outputs<'a> {
    type Item = (u64, &'a [u8]);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let (left, length) = (u64::from_le_bytes(*self.outputs.first_chunk()?), number(self.inputs)?);
        let output = self.outputs.split_off(..12 + number(&self.outputs[8..])?)?;
        self.inputs = &self.inputs[4 + length..];
        Some((gas::ENTRY + length as u64 / gas::COPIED_BYTES_PER_UNIT + LIGHT_GAS - left, &output[12..]))
    }
}

#[inline]
fn number(bytes: &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}
