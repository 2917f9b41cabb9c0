//! Rows and answers in bulk, for whoever does not need their gas.

use crate::entry_point::EntryPoint;
use crate::ledger::Session;
use crate::machine::Machine;
use crate::{Failure, Fault, Ledger, Runtime, Stop};
use stepwise_abi as abi;

/// Gives the results that an [`Instance`](crate::Instance) would, and faster if its runtime was [hastened](Runtime::hasten).
///
/// Its outputs are unchecked. Only one that passes [`line`](crate::line) is a row or an answer.
pub struct Viewer {
    runtime: Runtime,
    /// The swift module's, if there is one, and the exact one's once a call has needed it.
    machines: [Option<Machine>; 2],
    head: Vec<u8>,
}

impl Viewer {
    pub(crate) fn new(runtime: Runtime, swift: Option<Machine>) -> Self {
        Self { runtime, machines: [swift, None], head: Vec::new() }
    }

    /// Shows `read` what [`Instance::export`](crate::Instance::export) gives.
    #[inline]
    pub fn export<T>(
        &mut self,
        account: &str,
        entry: Option<&[u8]>,
        body: &[u8],
        read: impl FnOnce(Result<&[u8], Failure>) -> T,
    ) -> Result<T, Fault> {
        let (layout, settings) = (self.runtime.manifest().layout, account == abi::SETTINGS_ACCOUNT);
        self.head.clear();
        abi::write_short(account.as_bytes(), &mut self.head);
        abi::Item { layout, settings, entry }.write(&mut self.head);
        self.call(EntryPoint::Export, body, None, read).map_err(|stop| match stop {
            Stop::Fault(fault) => fault,
            Stop::Aborted => unreachable!("only a ledger aborts a call"),
        })
    }

    /// The same for [`Instance::query`](crate::Instance::query). The `ledger` may be asked everything twice.
    #[inline]
    pub fn query<T>(
        &mut self,
        request: &str,
        ledger: &mut dyn Ledger,
        read: impl FnOnce(Result<&[u8], Failure>) -> T,
    ) -> Result<T, Stop> {
        self.head.clear();
        self.call(EntryPoint::Query, request.as_bytes(), Some(ledger), read)
    }

    #[inline]
    fn call<T>(
        &mut self,
        entry: EntryPoint,
        tail: &[u8],
        mut ledger: Option<&mut dyn Ledger>,
        read: impl FnOnce(Result<&[u8], Failure>) -> T,
    ) -> Result<T, Stop> {
        let ([swift, exact], registers) = (&mut self.machines, &self.runtime.manifest().registers);
        if let Some(swift) = swift {
            let mut session = ledger.as_mut().map(|it| Session::new(&mut **it, None).declaring(registers));
            match swift.call(entry, [&self.head, tail], session.as_mut()).map(|it| it.result) {
                Ok(result @ (Ok(_) | Err(Failure::Rejected(_)))) => return Ok(read(result)),
                Err(Stop::Aborted) => return Err(Stop::Aborted),
                Ok(Err(_)) | Err(Stop::Fault(_)) => {}
            }
        }
        let exact = match exact {
            Some(exact) => exact,
            None => exact.insert(self.runtime.machine()?),
        };
        let mut session = ledger.map(|it| Session::new(it, None).declaring(registers));
        Ok(read(exact.call(entry, [&self.head, tail], session.as_mut())?.result))
    }
}

impl Drop for Viewer {
    fn drop(&mut self) {
        self.machines.iter_mut().filter_map(Option::take).for_each(|it| self.runtime.give_back(it));
    }
}
