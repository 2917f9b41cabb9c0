//! The typed calls into a module. A module's output is checked like any other untrusted input.

use crate::entry_point::EntryPoint;

use crate::ledger::Session;
use crate::limits::{MAX_DECLARED_BYTES, MAX_TEXT_BYTES};
use crate::machine::Machine;
use crate::{Failure, Fault, Ledger, Metered, Places, Runtime, Stop, WriteSet, Writes, holdings};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use stepwise_abi as abi;
use stepwise_types::{Layout, PublicKey};

/// Who authorized a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signer {
    /// The member who signed the transaction.
    Member(PublicKey),
    /// The operators, by a motion.
    Operators,
    /// Nobody: the record that the call names is due.
    Schedule,
}

/// What one imported row does to its account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Imported {
    /// The header's body, with the row applied.
    pub header: Vec<u8>,
    /// The sub-key and body of the entry that the row adds.
    pub entry: Option<(Vec<u8>, Vec<u8>)>,
}

/// A module that is ready to be called. Every call behaves as on a fresh instance.
///
/// Account ids and sub-keys that are passed in must be within the host's limits.
pub struct Instance {
    runtime: Runtime,
    /// Taken only when the instance is dropped.
    machine: Option<Machine>,
    /// The start of the next input, kept to save an allocation.
    pub(crate) head: Vec<u8>,
    /// What the last call of `execute` made. It is absent during one.
    made: Option<Box<Made>>,
}

/// The results of a call, in buffers that are kept likewise.
#[derive(Default)]
pub(crate) struct Made {
    pub writes: WriteSet,
    /// The assets whose totals it may change.
    pub declared: Vec<u8>,
}

impl Instance {
    pub(crate) fn new(runtime: Runtime, machine: Machine) -> Self {
        Self { runtime, machine: Some(machine), head: Vec::new(), made: None }
    }

    /// The module that this is an instance of.
    pub fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    /// Checks a call without any state, and names places that it may touch, as a hint for prefetching.
    pub fn prepare(&mut self, call: &str) -> Result<Metered<Places>, Fault> {
        self.call_pure(EntryPoint::Prepare, call.as_bytes(), Places::checked)
    }

    /// The kinds of call that `call` is or contains: the names at the top of its JSON, and those that the module adds.
    pub fn kinds(&mut self, call: &str) -> Result<Vec<String>, Fault> {
        let fields = serde_json::from_str::<BTreeMap<String, &RawValue>>(call);
        let mut kinds = match fields {
            Ok(fields) => Vec::from_iter(fields.into_keys()),
            Err(_) => Vec::from_iter(serde_json::from_str::<String>(call)),
        };
        if self.runtime.manifest().names_kinds {
            // A call that the module cannot read fails when it runs, whatever it contains.
            self.call_pure(EntryPoint::Kinds, call.as_bytes(), |mut output| {
                let names = std::iter::from_fn(|| abi::read_short(&mut output));
                kinds.extend(names.map(|name| String::from_utf8_lossy(name).into_owned()));
                Ok(())
            })?;
        }
        Ok(kinds)
    }

    /// Runs a call. It reads its own writes, which are returned only if it succeeds.
    pub fn execute(
        &mut self,
        signer: Signer,
        call: &str,
        ledger: &mut dyn Ledger,
    ) -> Result<Metered<Writes>, Stop> {
        let Metered { gas, result } = self.execute_in_place(signer, call, ledger, false)?;
        Ok(Metered { gas, result: result.map(WriteSet::owned) })
    }

    /// The same without copying the writes. If it `checks_totals`, the writes have their holdings, and where the module's
    /// buckets are known the call fails unless it keeps the total of each asset that it does not declare. The gas includes that check.
    pub fn execute_in_place(
        &mut self,
        signer: Signer,
        call: &str,
        ledger: &mut dyn Ledger,
        checks_totals: bool,
    ) -> Result<Metered<&WriteSet>, Stop> {
        match signer {
            Signer::Member(key) => abi::Signer::Member(key.0).write(&mut self.head),
            Signer::Operators => abi::Signer::Operators.write(&mut self.head),
            Signer::Schedule => abi::Signer::Schedule.write(&mut self.head),
        }
        let mut made = self.made.take().unwrap_or_default();
        let Made { writes, declared, .. } = &mut *made;
        writes.clear();
        let session = Session::new(ledger, Some(writes));
        let mut ran = self.call(EntryPoint::Execute, call.as_bytes(), Some(session), |output| {
            output[..output.len().min(MAX_DECLARED_BYTES)].clone_into(declared);
            Ok(())
        })?;
        if checks_totals && ran.result.is_ok() {
            let Metered { gas, result } = self.check_totals(&mut made, ledger)?;
            ran = Metered { gas: ran.gas + gas, result };
        }
        let writes = &self.made.insert(made).writes;
        Ok(Metered { gas: ran.gas, result: ran.result.map(|()| writes) })
    }

    /// Answers a query.
    pub fn query(&mut self, request: &str, ledger: &mut dyn Ledger) -> Result<Metered<String>, Stop> {
        self.call(EntryPoint::Query, request.as_bytes(), Some(Session::new(ledger, None)), owned_line)
    }

    /// [`Self::convert_giving`], without the account's id and the gifts.
    pub fn convert(
        &mut self,
        entry: Option<&[u8]>,
        settings: bool,
        old: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<Metered<()>, Fault> {
        self.convert_giving(crate::Record { entry, settings, id: &[], body: old }, out, &mut Vec::new())
    }

    /// On success, appends an item's holdings to `out`. Equal holdings give equal bytes.
    ///
    /// `layout` is the module's own or, if it `audits_previous`, the one that it converts from.
    pub fn holdings(
        &mut self,
        layout: Layout,
        entry: Option<&[u8]>,
        settings: bool,
        body: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<Metered<()>, Fault> {
        let manifest = self.runtime.manifest();
        if layout != manifest.layout && !(manifest.audits_previous && manifest.converts_from == Some(layout))
        {
            return Err(Fault(format!("{:?} was asked for holdings of layout {layout}", self.runtime)));
        }
        abi::Item { layout, settings, entry }.write(&mut self.head);
        self.call_pure(EntryPoint::Holdings, body, |output| holdings::append_canonical(output, out))
    }

    /// Applies one JSON row to its account's header, which is `None` if the account has none yet.
    pub fn import(&mut self, header: Option<&[u8]>, row: &str) -> Result<Metered<Imported>, Fault> {
        abi::write_optional(header, &mut self.head);
        self.call_pure(EntryPoint::Import, row.as_bytes(), |output| {
            let imported = abi::Imported::read(output).ok_or_else(|| Failure::trapped("malformed import"))?;
            let entry = imported.entry.map(|(key, body)| (key.to_vec(), body.to_vec()));
            Ok(Imported { header: imported.header.to_vec(), entry })
        })
    }

    /// An item of the module's own layout as one line of JSON, or nothing if it has no row.
    pub fn export(
        &mut self,
        account: &str,
        entry: Option<&[u8]>,
        body: &[u8],
    ) -> Result<Metered<String>, Fault> {
        let (layout, settings) = (self.runtime.manifest().layout, account == abi::SETTINGS_ACCOUNT);
        abi::write_short(account.as_bytes(), &mut self.head);
        abi::Item { layout, settings, entry }.write(&mut self.head);
        self.call_pure(EntryPoint::Export, body, owned_line)
    }

    #[inline]
    pub(crate) fn machine(&mut self) -> &mut Machine {
        self.machine.as_mut().expect("the instance has not been dropped")
    }

    #[inline]
    pub(crate) fn call_pure<T>(
        &mut self,
        entry: EntryPoint,
        tail: &[u8],
        read: impl FnOnce(&[u8]) -> Result<T, Failure>,
    ) -> Result<Metered<T>, Fault> {
        self.call(entry, tail, None, read).map_err(|stop| match stop {
            Stop::Fault(fault) => fault,
            Stop::Aborted => unreachable!("only a ledger aborts a call"),
        })
    }

    /// Calls an entry point on `self.head` and `tail`, and reads its output.
    #[inline]
    fn call<T>(
        &mut self,
        entry: EntryPoint,
        tail: &[u8],
        session: Option<Session>,
        read: impl FnOnce(&[u8]) -> Result<T, Failure>,
    ) -> Result<Metered<T>, Stop> {
        // Taken, so that a ledger's panic cannot leave it in front of the next input.
        let mut head = std::mem::take(&mut self.head);
        let machine = self.machine.as_mut().expect("the instance has not been dropped");
        let mut session = session.map(|session| session.declaring(&self.runtime.manifest().registers));
        let Metered { gas, result } = machine.call(entry, [&head, tail], session.as_mut())?;
        head.clear();
        self.head = head;
        Ok(Metered { gas, result: result.and_then(read) })
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        if let Some(machine) = self.machine.take() {
            self.runtime.give_back(machine);
        }
    }
}

fn owned_line(output: &[u8]) -> Result<String, Failure> {
    line(output).map(str::to_owned)
}

/// Checks a module's answer or row.
#[inline]
pub fn line(output: &[u8]) -> Result<&str, Failure> {
    if output.len() > MAX_TEXT_BYTES {
        return Err(Failure::Trapped(format!("an answer or a row may have at most {MAX_TEXT_BYTES} bytes")));
    }
    let line = str::from_utf8(output).ok().filter(|text| !text.contains('\n'));
    line.ok_or_else(|| Failure::trapped("an answer or a row must be one line of UTF-8"))
}
