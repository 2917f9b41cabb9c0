//! Folds an account of any size for the offline tools, which sort and keep the new entries themselves.

use super::{Broken, OldEntry, Output};
use crate::{Converter, Fault, item::Item};
use stepwise_state::Batch;

impl Converter {
    /// Has one converter fold an account whose entries come in `parts`, and shows `made` the new ones in no order. Gives the
    /// work done, and the new header or the coded reason of the failure. A repeated key is the caller's to find.
    pub fn fold_in_parts<E: From<Fault>>(
        &mut self,
        converter: u32,
        header: &Item<'_>,
        parts: impl Iterator<Item = Result<Vec<OldEntry>, E>>,
        mut made: impl FnMut(&Batch) -> Result<(), E>,
    ) -> Result<(u64, Result<Vec<u8>, String>), E> {
        let mut output = Output::new(header)?;
        let mut fold = self.begin(converter, header, &mut output);
        for part in parts {
            let Ok(open) = &mut fold else { break };
            let stepped =
                part?.iter().try_for_each(|(key, value)| self.step(open, (key, value), &mut output));
            fold = stepped.and(fold);
            made(&output.entries)?;
            output.entries.clear();
        }
        match fold.and_then(|fold| self.finish(fold, header, &mut output)) {
            Ok(header) => made(&output.entries).map(|()| (output.weight, Ok(header))),
            Err(Broken::Failed(reason)) => {
                output.fail();
                Ok((output.weight, Err(reason)))
            }
            Err(Broken::Fault(fault)) => Err(fault.into()),
        }
    }
}
