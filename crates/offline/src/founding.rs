//! Builds a genesis folder from sorted rows. The v1 runtime makes every stored byte.

use crate::{
    Error, MARROW_V1,
    folder::Folder,
    scan::{ledger_bytes, pipeline},
};
use indicatif::{DecimalBytes, HumanCount};
use rayon::prelude::*;
use serde::Serialize;
use std::{fmt, time::Duration};
use stepwise_chain::{Snapshot, Writer};
use stepwise_engine::{State, item};
use stepwise_state::{Builder, Range, Tree};
use stepwise_types::{Genesis, Hash, Params, PublicKey};
use stepwise_vm::{Instance, Runtime};

/// The rows that are handed to the runtime at once.
pub const BATCH_BYTES: usize = 32 << 20;

/// Consecutive rows of one account, each with its line. The account's own row comes first, unless the
/// part before had it. Holds come in the order of their ids.
pub struct Part {
    pub key: Hash,
    pub account: String,
    pub rows: Vec<(u64, String)>,
}

/// What a new genesis folder holds.
#[derive(Clone, Debug, Serialize)]
pub struct Founded {
    /// The accounts.
    pub accounts: u64,
    /// Their holds.
    pub holds: u64,
    /// The keys that own them.
    pub members: u64,
    /// The accounts that nobody can spend from, if there are any.
    pub frozen: Option<Frozen>,
    /// The size of all keys and values.
    pub bytes: u64,
    /// The root of the accounts.
    pub ledger_root: Hash,
    /// The runtime that reads them.
    pub code_hash: Hash,
}

/// Imported accounts whose owner is not a usable Ed25519 key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Frozen {
    /// How many there are.
    pub accounts: u64,
    /// The line of the first.
    pub first_line: u64,
}

impl fmt::Display for Founded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [accounts, holds, members] = [self.accounts, self.holds, self.members].map(HumanCount);
        writeln!(f, "{accounts} accounts, {holds} holds, {members} members, {}", DecimalBytes(self.bytes))?;
        write!(f, "ledger root  {}\ncode hash    {}", self.ledger_root, self.code_hash)
    }
}

/// Items that are ready for the store.
#[derive(Default)]
struct Items {
    headers: Vec<(Hash, Vec<u8>)>,
    entries: Vec<(Vec<u8>, Vec<u8>)>,
}

/// The last account of a batch, whose header may still change.
struct Open {
    key: Hash,
    account: String,
    body: Vec<u8>,
}

/// Turns batches of parts, in key order, into a genesis folder.
pub fn found(
    folder: &Folder,
    members: Vec<PublicKey>,
    batches: impl Iterator<Item = Result<Vec<Part>, Error>> + Send,
) -> Result<Founded, Error> {
    let runtime = crate::runtimes().compile(MARROW_V1)?;
    let writer = Snapshot::create(folder.path())?;
    let mut builder = writer.store().builder();
    let produce = |send: &mut dyn FnMut(Items) -> bool| {
        let mut open = None;
        for parts in batches {
            if !send(import_batch(&runtime, parts?, &mut open)?) {
                return Ok(());
            }
        }
        send(Items { headers: Vec::from_iter(open.map(|open| open.close(&runtime))), entries: Vec::new() });
        Ok(())
    };
    pipeline(produce, |items| push(&mut builder, items))?;
    let tree = builder.finish()?;
    let founded = Founded {
        accounts: tree.totals(Range::Headers).items,
        holds: tree.totals(Range::Entries).items,
        members: members.len() as u64,
        frozen: None,
        bytes: ledger_bytes(&tree),
        ledger_root: tree.ledger_root(),
        code_hash: runtime.hash(),
    };
    finish(writer, tree, members, MARROW_V1)?;
    Ok(founded)
}

/// Makes `tree` height 0 of a chain that no network has adopted yet.
pub fn finish(writer: Writer, tree: Tree, mut members: Vec<PublicKey>, code: &[u8]) -> Result<(), Error> {
    members.sort_unstable();
    let genesis = Genesis {
        ledger_root: tree.ledger_root(),
        code_hash: Hash::of(code),
        members,
        operators: Vec::new(),
        validators: Vec::new(),
        // The network that adopts the folder sets its own.
        params: Params::for_devnet(Duration::from_secs(6), 1),
    };
    Ok(writer.finish(&State::genesis(crate::runtimes(), tree, &genesis, code)?)?)
}

fn push(builder: &mut Builder, items: Items) -> Result<(), Error> {
    for (key, value) in items.headers {
        builder.push(Range::Headers, &key.0, &value)?;
    }
    for (key, value) in items.entries {
        builder.push(Range::Entries, &key, &value)?;
    }
    Ok(())
}

fn import_batch(runtime: &Runtime, parts: Vec<Part>, open: &mut Option<Open>) -> Result<Items, Error> {
    // Each hold changes its account's header, so the rows of one account run in order.
    let accounts: Vec<&[Part]> = parts.chunk_by(|a, b| a.key == b.key).collect();
    let imported = accounts.par_iter().map_init(
        || runtime.instance(),
        |instance, parts| {
            let header = open.as_ref().filter(|open| open.key == parts[0].key).map(|open| open.body.clone());
            import_account(instance.as_mut().map_err(|fault| fault.clone())?, parts, header)
        },
    );
    let mut items = Items::default();
    for account in imported.collect::<Vec<_>>() {
        let (account, entries) = account?;
        let key = account.key;
        items
            .headers
            .extend(open.replace(account).filter(|last| last.key != key).map(|last| last.close(runtime)));
        items.entries.extend(entries.entries);
    }
    drop(accounts);
    parts.into_par_iter().for_each(drop);
    Ok(items)
}

fn import_account(
    instance: &mut Instance,
    parts: &[Part],
    mut header: Option<Vec<u8>>,
) -> Result<(Open, Items), Error> {
    let (key, layout) = (parts[0].key, instance.runtime().manifest().layout);
    let mut items = Items::default();
    for (line, row) in parts.iter().flat_map(|part| &part.rows) {
        let imported = instance.import(header.as_deref(), row)?.result;
        let imported = imported.map_err(|failure| Error::line(*line, failure.to_string()))?;
        if let Some((sub_key, body)) = imported.entry {
            items.entries.push((item::entry_key(&key, 0, &sub_key), item::entry_value(layout, &body)));
        }
        header = Some(imported.header);
    }
    Ok((Open { key, account: parts[0].account.clone(), body: header.expect("a part has a row") }, items))
}

impl Open {
    fn close(self, runtime: &Runtime) -> (Hash, Vec<u8>) {
        (self.key, item::header_value(runtime.manifest().layout, 0, &self.account, &self.body))
    }
}
