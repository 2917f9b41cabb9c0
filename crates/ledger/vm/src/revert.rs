//! The calls into the inverse of a module's conversion.

use crate::entry_point::EntryPoint;
use crate::host::at_most;
use crate::limits::MAX_BODY_BYTES;
use crate::{Fault, Instance, Metered, Record};
use stepwise_abi as abi;
use stepwise_types::reason::Reason;

impl Instance {
    /// Takes a record of the module's layout back to the one that it converts from. On success, appends the body to `out`.
    pub fn revert(&mut self, record: Record<'_>, out: &mut Vec<u8>) -> Result<Metered<()>, Fault> {
        let Record { entry, settings, body, .. } = record;
        abi::Item { layout: self.runtime().manifest().layout, settings, entry }.write(&mut self.head);
        self.call_pure(EntryPoint::Revert, body, |body| {
            at_most(body.len() as u32, MAX_BODY_BYTES, Reason::LongBody)?;
            out.extend_from_slice(body);
            Ok(())
        })
    }

    /// A run of [`Self::revert`].
    #[inline]
    pub fn revert_run<'a>(
        &mut self,
        records: impl Iterator<Item = Record<'a>>,
    ) -> impl Iterator<Item = (u64, &[u8])> {
        let layout = self.runtime().manifest().layout;
        let inputs = records.map(move |record| record.input(layout));
        self.machine().run(EntryPoint::Revert, inputs).take_while(|(_, body)| body.len() <= MAX_BODY_BYTES)
    }
}
