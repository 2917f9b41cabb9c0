//! Runs a module on an example's small ledger.

use std::{borrow::Cow, cell::RefCell, collections::BTreeSet, ops::Bound};
use stepwise_abi::{
    self as abi, SETTINGS_ACCOUNT,
    model::{self, Counted, Session},
};
use stepwise_engine::registers::Recount;
use stepwise_schema::{Module, Records, with_pots, without_pots};
use stepwise_types::PublicKey;
use stepwise_vm::{
    Abort, Block, Fault, Instance, Ledger, Metered, NewEntries, PlaceRef, Record, Runtime, Signer,
};

/// A record's account, key and body.
type Written = (String, Vec<u8>, Vec<u8>);

/// A module, and every record with which its calls have fed a register.
pub(crate) struct Wasm(Runtime, RefCell<BTreeSet<Written>>);

impl Wasm {
    pub fn compile(code: &[u8]) -> Result<Self, String> {
        Runtime::compile(code).map(Self::of).map_err(|error| error.to_string())
    }

    pub fn of(runtime: Runtime) -> Self {
        Self(runtime, RefCell::default())
    }

    /// Says so if this module keeps the layout of `old`, but counts a record that either has written in another way.
    pub fn recount(&self, old: &Self) -> Result<Option<String>, Fault> {
        if self.0.manifest().layout != old.0.manifest().layout {
            return Ok(None);
        }
        let mut recount = Recount::new(std::slice::from_ref(&old.0), &self.0)?;
        let (ours, theirs) = (self.1.borrow(), old.1.borrow());
        let objection =
            |(account, key, body): &Written| recount.objection(record(account, key, body)).transpose();
        ours.union(&theirs).find_map(objection).transpose()
    }

    pub fn registers(&self) -> &[abi::Register] {
        &self.0.manifest().registers
    }

    fn instance(&self) -> Result<Instance, String> {
        self.0.instance().map_err(|fault| fault.to_string())
    }

    fn counted(&self, instance: &mut Instance, records: &Records) -> Result<Counted, String> {
        let (declared, mut counted) = (self.registers(), Counted::default());
        for ((account, key), body) in records {
            let (record, mut cells) = (record(account, key, body), Vec::new());
            output(instance.cells(record, |output| {
                cells.extend(output);
                Ok(())
            }))?;
            counted.add(declared, PlaceRef { account, entry: record.entry }, &cells, |_| true)?;
        }
        Ok(counted)
    }

    fn fold(&self, old: &Records) -> Result<Records, String> {
        let (mut instance, mut new) = (self.instance()?, Records::new());
        for records in Vec::from_iter(old).chunk_by(|one, other| one.0.0 == other.0.0) {
            let ((account, _), old_header) = records[0];
            let (mut carried, mut header, mut entries) = (Vec::new(), Vec::new(), NewEntries::default());
            output(instance.fold_begin(account == SETTINGS_ACCOUNT, old_header, &mut carried))?;
            for ((_, key), body) in &records[1..] {
                output(instance.fold_step(&mut carried, key, body, &mut entries))?;
            }
            output(instance.fold_finish(&carried, &mut header, &mut entries))?;
            for (key, body) in entries.iter().chain([(&[][..], &header[..])]) {
                if new.insert((account.clone(), key.to_vec()), body.to_vec()).is_some() {
                    return Err(format!("two new entries of account {account:?} have the key {key:?}"));
                }
            }
        }
        Ok(new)
    }
}

impl Module for Wasm {
    fn import(&self, records: &mut Records, account: &str, row: &str) -> Result<(), String> {
        let header = (account.to_owned(), Vec::new());
        let imported = output(self.instance()?.import(records.get(&header).map(Vec::as_slice), row))?;
        records.insert(header, imported.header);
        let replaced = imported.entry.and_then(|(key, body)| records.insert((account.to_owned(), key), body));
        replaced.map_or(Ok(()), |_| Err("duplicate row".to_owned()))
    }

    fn call(
        &self,
        records: &mut Records,
        block: Block,
        signer: abi::Signer,
        call: &str,
    ) -> Result<(), String> {
        let signer = match signer {
            abi::Signer::Member(key) => Signer::Member(PublicKey(key)),
            abi::Signer::Operators => Signer::Operators,
            abi::Signer::Schedule => Signer::Schedule,
        };
        let (mut instance, mut stored) = (self.instance()?, Stored::new(self, records, block)?);
        let writes = output(instance.execute_in_place(signer, call, &mut stored, true))
            .map_err(|why| stored.stopped.unwrap_or(why))?;
        let (mut after, mut guards) =
            (stored.records, Session::new(self.registers().into(), <_>::default(), stored.pots));
        for (place, body) in writes.iter() {
            let place = (place.account.to_owned(), place.entry.unwrap_or_default().to_vec());
            match body {
                Some(body) => after.insert(place, body.to_vec()),
                None => after.remove(&place),
            };
        }
        // As on a chain, a call also fails if it writes a record whose cells are faulty.
        writes.requests().for_each(|request| drop(guards.answer(request)));
        if !self.registers().is_empty() {
            self.1.borrow_mut().extend(writes.iter().filter_map(|(place, body)| {
                Some((place.account.to_owned(), place.entry.unwrap_or_default().to_vec(), body?.to_vec()))
            }));
            guards.judge(&self.counted(&mut instance, &after)?)?;
        }
        *records = with_pots(after, guards.pots, self.registers());
        Ok(())
    }

    fn query(&self, records: &Records, block: Block, query: &str) -> Result<String, String> {
        let mut stored = Stored::new(self, records, block)?;
        output(self.instance()?.query(query, &mut stored)).map_err(|why| stored.stopped.unwrap_or(why))
    }

    fn convert(&self, old: &Records) -> Result<Records, String> {
        let (old, mut pots) = without_pots(old, self.registers())?;
        let mut instance = self.instance()?;
        let converted = old.iter().map(|(place @ (account, key), body)| {
            let (mut new, mut gifts) = (Vec::new(), Vec::new());
            output(instance.convert_giving(record(account, key, body), &mut new, &mut gifts))?;
            model::give(&mut pots, self.registers(), &gifts).map(|_| (place.clone(), new))
        });
        let new = if self.0.manifest().folds { self.fold(&old) } else { converted.collect() }?;
        Ok(with_pots(new, pots, self.registers()))
    }
}

pub(crate) fn record<'a>(account: &'a str, key: &'a [u8], body: &'a [u8]) -> Record<'a> {
    let (entry, id) = if key.is_empty() { (None, account.as_bytes()) } else { (Some(key), &[][..]) };
    Record { entry, settings: account == SETTINGS_ACCOUNT, id, body }
}

fn output<T>(ran: Result<Metered<T>, impl ToString>) -> Result<T, String> {
    ran.map_err(|fault| fault.to_string())?.result.map_err(|failure| failure.to_string())
}

struct Stored<'a> {
    module: &'a Wasm,
    records: Records,
    pots: model::Pots,
    block: Block,
    /// Why it stopped a call.
    stopped: Option<String>,
}

impl<'a> Stored<'a> {
    fn new(module: &'a Wasm, ledger: &Records, block: Block) -> Result<Self, String> {
        let (records, pots) = without_pots(ledger, module.registers())?;
        Ok(Self { module, records, pots, block, stopped: None })
    }
}

impl Ledger for Stored<'_> {
    fn get(&mut self, PlaceRef { account, entry }: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        Ok(self.records.get(&(account.to_owned(), entry.unwrap_or_default().to_vec())).map(Into::into))
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, bytes::Bytes)>, Abort> {
        let start = Bound::Excluded((account.to_owned(), after.to_vec()));
        let next =
            self.records.range((start, Bound::Unbounded)).next().filter(|((owner, _), _)| owner == account);
        Ok(next.map(|((_, key), body)| (key.clone(), body.clone().into())))
    }

    fn register(
        &mut self,
        register: &abi::Register,
        request: abi::Request<'_>,
    ) -> Result<Option<Vec<u8>>, Abort> {
        let counted =
            self.module.instance().and_then(|mut instance| self.module.counted(&mut instance, &self.records));
        let counted = counted.map_err(|why| {
            self.stopped = Some(why);
            Abort
        })?;
        // The host asks for none of the money that this call has taken already.
        let is_taken = matches!(request.ask, abi::Ask::Look(money) if money.amount == 0);
        let pots = if is_taken { model::Pots::new() } else { self.pots.clone() };
        Ok(Session::new(vec![*register], counted, pots).answer(request))
    }

    fn block(&self) -> Block {
        self.block
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TALLY: &[u8] = include_bytes!("../../../../runtimes/dist/faulty/tally.wasm");
    const TAKE: &str = r#"{"collect": {"account": "ann", "key": 2, "extra": 0}}"#;
    const TAG: &str = r#"{"edit": {"account": "ann", "tag": 7}}"#;

    /// The test module, with cells that trap on an account which has that tag.
    fn trapping() -> Wasm {
        switched(&[0, 0, 0, 0, 7])
    }

    fn switched(first: &[u8]) -> Wasm {
        let (mut code, marker) = (TALLY.to_vec(), b"tally-switches");
        let switches = code.windows(marker.len()).position(|it| it == marker).unwrap() + marker.len();
        code[switches..][..first.len()].copy_from_slice(first);
        Wasm::compile(&code).unwrap()
    }

    #[test]
    fn a_module_that_keeps_the_layout_must_keep_the_cells() {
        let [old, same, shifted] = [0, 0, 7].map(|shift| switched(&[u8::MAX, shift]));
        let open = r#"{"open": {"account": "ann", "owner": 1, "cash": 5}}"#;
        old.call(&mut Records::new(), Block::default(), abi::Signer::Operators, open).unwrap();
        assert_eq!(same.recount(&old).unwrap(), None);
        assert!(shifted.recount(&old).unwrap().unwrap().contains("needs a new number"));
    }

    #[test]
    fn a_call_takes_the_money_of_a_pot_once() {
        let module = Wasm::compile(TALLY).unwrap();
        let pots = [((6, [vec![2], b"TLY".into(), b"available".into()]), 56)];
        let (mut records, block) =
            (with_pots(Records::new(), pots.into(), module.registers()), Block::default());
        let in_pot =
            |records: &Records| module.query(records, block, r#"{"total": {"register": 6, "key": 2}}"#);
        assert_eq!(in_pot(&records).unwrap(), "56");
        let mut paid = Records::new();
        let open = |cash| format!(r#"{{"open": {{"account": "ann", "owner": 1, "cash": {cash}}}}}"#);
        module.call(&mut paid, block, abi::Signer::Operators, &open(56)).unwrap();
        for call in [&open(0), TAKE, TAKE] {
            module.call(&mut records, block, abi::Signer::Operators, call).unwrap();
        }
        assert_eq!(records, paid);
    }

    #[test]
    fn a_trap_in_the_cells_fails_a_call_or_a_query_with_its_cause() {
        let (sound, faulty, mut records) = (Wasm::compile(TALLY).unwrap(), trapping(), Records::new());
        let mut call =
            |module: &Wasm, call| module.call(&mut records, Block::default(), abi::Signer::Operators, call);
        call(&faulty, r#"{"open": {"account": "ann", "owner": 1, "cash": 0}}"#).unwrap();
        assert!(call(&faulty, TAG).unwrap_err().contains("planted"));

        call(&sound, TAG).unwrap();
        let answer = faulty.query(&records, Block::default(), r#"{"total": {"register": 1, "key": 1}}"#);
        assert!(answer.unwrap_err().contains("planted"));
    }
}
