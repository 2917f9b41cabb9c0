//! Runs a module on an example's small ledger.

use std::{borrow::Cow, ops::Bound};
use stepwise_abi::{self as abi, SETTINGS_ACCOUNT};
use stepwise_schema::{Module, Records};
use stepwise_types::PublicKey;
use stepwise_vm::{Abort, Block, Instance, Ledger, Metered, NewEntries, PlaceRef, Runtime, Signer};

pub(crate) struct Wasm(Runtime);

impl Wasm {
    pub fn compile(code: &[u8]) -> Result<Self, String> {
        Runtime::compile(code).map(Self).map_err(|error| error.to_string())
    }

    fn instance(&self) -> Result<Instance, String> {
        self.0.instance().map_err(|fault| fault.to_string())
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
        };
        for (place, body) in
            output(self.instance()?.execute_balanced(signer, call, &mut Stored(records, block)))?
        {
            let place = (place.account, place.entry.unwrap_or_default());
            match body {
                Some(body) => records.insert(place, body),
                None => records.remove(&place),
            };
        }
        Ok(())
    }

    fn query(&self, records: &Records, block: Block, query: &str) -> Result<String, String> {
        output(self.instance()?.query(query, &mut Stored(records, block)))
    }

    fn convert(&self, old: &Records) -> Result<Records, String> {
        if self.0.manifest().folds {
            return self.fold(old);
        }
        let mut instance = self.instance()?;
        let converted = old.iter().map(|(place @ (account, key), body)| {
            let (key, mut new) = ((!key.is_empty()).then_some(&key[..]), Vec::new());
            output(instance.convert(key, account == SETTINGS_ACCOUNT, body, &mut new))
                .map(|()| (place.clone(), new))
        });
        converted.collect()
    }
}

fn output<T>(ran: Result<Metered<T>, impl ToString>) -> Result<T, String> {
    ran.map_err(|fault| fault.to_string())?.result.map_err(|failure| failure.to_string())
}

struct Stored<'a>(&'a Records, Block);

impl Ledger for Stored<'_> {
    fn get(&mut self, PlaceRef { account, entry }: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        Ok(self.0.get(&(account.to_owned(), entry.unwrap_or_default().to_vec())).map(Into::into))
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, bytes::Bytes)>, Abort> {
        let start = Bound::Excluded((account.to_owned(), after.to_vec()));
        let next = self.0.range((start, Bound::Unbounded)).next().filter(|((owner, _), _)| owner == account);
        Ok(next.map(|((_, key), body)| (key.clone(), body.clone().into())))
    }

    fn block(&self) -> Block {
        self.1
    }
}
