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
    pub fn run<'a, const HEAD: usize>(
        &mut self,
        entry: EntryPoint,
        inputs: impl Iterator<Item = ([u8; HEAD], [&'a [u8]; 2])>,
    ) -> impl Iterator<Item = (u64, &[u8])> {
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
        for (head, [key, body]) in inputs {
            let length = HEAD + key.len() + body.len();
            let Some(input) = room.split_off_mut(..4 + length) else { break };
            input[..4].copy_from_slice(&(length as u32).to_le_bytes());
            input[4..][..HEAD].copy_from_slice(&head);
            input[4 + HEAD..][..key.len()].copy_from_slice(key);
            input[4 + HEAD + key.len()..].copy_from_slice(body);
            longest = longest.max(length);
        }
        let end = places.inputs + INPUT_BYTES - room.len();
        parts.host.written.push(memory_bytes - longest - LANE_BYTES as usize..memory_bytes);
        let index = instrument::RUNS.iter().position(|(runs, _)| *runs == entry);
        if let Some(run) = index.and_then(|index| self.runs[index].as_ref()).filter(|_| end > places.inputs) {
            // A trap only ends the run. Calling that input alone tells what it was.
            let _ = run.call(&mut self.store, (end as u32, LIGHT_GAS as i64));
        }

        let tray = &*self.parts().tray;
        let number = |bytes: &[u8]| Some(u32::from_le_bytes(*bytes.first_chunk()?) as usize);
        let done = number(&tray[places.done..]).expect("the tray has room for it");
        let (mut inputs, mut outputs) = (&tray[places.inputs..end], &tray[places.outputs..done]);
        std::iter::from_fn(move || {
            let (left, length) = (u64::from_le_bytes(*outputs.first_chunk()?), number(inputs)?);
            let output = outputs.split_off(..12 + number(&outputs[8..])?)?;
            inputs = &inputs[4 + length..];
            Some((gas::ENTRY + length as u64 / gas::COPIED_BYTES_PER_UNIT + LIGHT_GAS - left, &output[12..]))
        })
    }
}
