//! Builds a genesis folder from sorted rows. The v1 runtime makes every stored byte.

pub mod dropped;
pub mod generate;
pub mod import;
pub mod kinds;
pub mod staging;
pub mod successor;

use crate::{
    Dropped, Error, MARROW_V1,
    folder::Folder,
    genesis::import::row::{Kind, Row},
    ledger::{
        parallel::{Items, PART_BYTES, in_order},
        scan::ledger_bytes,
    },
};
use indicatif::{DecimalBytes, HumanCount};
use parking_lot::Mutex;
use serde::{Serialize, Serializer};
use std::{fmt, time::Duration};
use stepwise_chain::{Snapshot, Writer};
use stepwise_engine::{State, item};
use stepwise_state::{Pages, Range, Tree};
use stepwise_types::{Genesis, Hash, Held, MemberKeys, Params, PublicKey};
use stepwise_vm::{Instance, Runtime};

/// A part ends inside an account only at this size.
const MAX_PART_BYTES: usize = 8 * PART_BYTES;

/// Consecutive rows in the store's order: an account's own row, and then its holds by id.
pub struct Part<R> {
    /// Whether it starts with a hold of the account that the part before ended with.
    pub continues: bool,
    pub rows: R,
}

/// Whether a part of `bytes` should end before a row that starts an account, or does not.
pub fn is_full(bytes: usize, starts_account: bool) -> bool {
    bytes >= if starts_account { PART_BYTES } else { MAX_PART_BYTES }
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
    /// The money in them.
    pub cents: Cents,
    /// Whether neither a total nor an export's marks have shown that an imported file is whole.
    pub may_be_cut: bool,
    /// The calls that its chain starts by holding.
    pub held_calls: Held,
    /// What may be wrong with an imported file.
    pub warnings: Vec<String>,
    /// The accounts that nobody can spend from, if there are any.
    pub frozen: Option<Frozen>,
    /// The size of all keys and values.
    pub bytes: u64,
    /// The root of the accounts.
    pub ledger_root: Hash,
    /// The runtime that reads them.
    pub code_hash: Hash,
}

/// The sums of all rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cents {
    /// Of the accounts' balances.
    pub balances: u128,
    /// Of the holds' amounts.
    pub holds: u128,
}

impl Cents {
    /// All the money.
    pub fn total(&self) -> u128 {
        self.balances + self.holds
    }
}

impl Serialize for Cents {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let sums = [("total", self.total()), ("balances", self.balances), ("holds", self.holds)];
        serializer.collect_map(sums.map(|(name, sum)| (name, sum.to_string())))
    }
}

impl fmt::Display for Cents {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} cents ({} in balances, {} in holds)", self.total(), self.balances, self.holds)
    }
}

/// Imported accounts whose owner is not a usable Ed25519 key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Frozen {
    /// How many there are.
    pub accounts: u64,
    /// The line of the first.
    pub first_line: u64,
}

impl fmt::Display for Frozen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "FROZEN       {} accounts have an owner that is no usable key", HumanCount(self.accounts))
    }
}

impl fmt::Display for Founded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [accounts, holds, members] = [self.accounts, self.holds, self.members].map(HumanCount);
        writeln!(f, "{accounts} accounts, {holds} holds, {members} members, {}", DecimalBytes(self.bytes))?;
        self.frozen.iter().try_for_each(|frozen| writeln!(f, "{frozen}"))?;
        if !self.held_calls.is_empty() {
            writeln!(f, "SUSPENDED    {}", self.held_calls)?;
        }
        writeln!(f, "total        {}", self.cents)?;
        if self.may_be_cut {
            writeln!(
                f,
                "UNCHECKED    rows may be missing: compare that total with the source's, or give --expect-total"
            )?;
        }
        write!(f, "ledger root  {}\ncode hash    {}", self.ledger_root, self.code_hash)
    }
}

/// An account whose header may still change.
struct Open {
    key: Hash,
    account: String,
    body: Vec<u8>,
}

/// Gives the rows of one part to the runtime.
pub struct Batch {
    instance: Instance,
    json: Vec<u8>,
    items: Items,
    cents: Cents,
    open: Option<Open>,
}

/// What a worker makes of a part. Each hold changes its account's header, so a part that continues an
/// account has to wait for the one before.
enum Worked<R> {
    Done(Box<[Pages; 2]>, Option<Open>),
    Waiting(R),
}

/// Turns parts, in key order, into a genesis folder. `add` puts a part's rows into a batch.
pub fn found<R: Send>(
    folder: &Folder,
    (members, held_calls): (Vec<PublicKey>, Held),
    parts: impl Iterator<Item = Result<Part<R>, Error>> + Send,
    add: impl Fn(R, &mut Batch) -> Result<(), Error> + Sync,
) -> Result<Founded, Error> {
    let runtime = crate::runtimes().compile(MARROW_V1)?;
    let writer = Snapshot::create(folder.path())?;
    let (mut builder, mut open) = (writer.store().builder(), None::<Open>);
    let cents = Mutex::new(Cents::default());
    let run = |rows, open| {
        let mut batch = Batch {
            instance: runtime.instance()?,
            json: Vec::new(),
            items: Items::default(),
            cents: Cents::default(),
            open,
        };
        add(rows, &mut batch)?;
        let mut sums = cents.lock();
        *sums =
            Cents { balances: sums.balances + batch.cents.balances, holds: sums.holds + batch.cents.holds };
        Ok::<_, Error>((Box::new(batch.items.pages()?), batch.open))
    };
    let work = |part: Result<Part<R>, Error>| match part? {
        Part { continues: true, rows } => Ok(Worked::Waiting(rows)),
        Part { continues: false, rows } => run(rows, None).map(|(items, last)| Worked::Done(items, last)),
    };
    let last = |open: Option<Open>| open.map(|open| (open.key, open.header(&runtime)));
    in_order(parts, work, |worked| {
        let (items, left) = match worked {
            Worked::Done(items, left) => (items, left),
            Worked::Waiting(rows) => run(rows, open.take())?,
        };
        if let Some((key, header)) = last(std::mem::replace(&mut open, left)) {
            builder.push(Range::Headers, &key.0, &header)?;
        }
        Ok((*items).into_iter().try_for_each(|pages| builder.add(pages))?)
    })?;
    if let Some((key, header)) = last(open) {
        builder.push(Range::Headers, &key.0, &header)?;
    }
    let tree = builder.finish()?;
    let founded = Founded {
        accounts: tree.totals(Range::Headers).items,
        holds: tree.totals(Range::Entries).items,
        members: members.len() as u64,
        cents: cents.into_inner(),
        may_be_cut: false,
        held_calls: held_calls.clone(),
        warnings: Vec::new(),
        frozen: None,
        bytes: ledger_bytes(&tree),
        ledger_root: tree.ledger_root(),
        code_hash: runtime.hash(),
    };
    finish_with(writer, tree, Carried::new(members, held_calls), MARROW_V1, unadopted_params())?;
    Ok(founded)
}

/// Makes `tree` height 0 of a chain that no network has adopted yet.
pub fn finish(writer: Writer, tree: Tree, carried: Carried, code: &[u8]) -> Result<(), Error> {
    finish_with(writer, tree, carried, code, unadopted_params())
}

/// Who may pay on a new chain, and by which calls.
pub struct Carried {
    members: Vec<PublicKey>,
    member_keys: Vec<MemberKeys>,
    held_calls: Held,
    /// The state whose records of payment ids go on.
    paid_in: Option<State>,
}

impl Carried {
    fn new(members: Vec<PublicKey>, held_calls: Held) -> Self {
        Self { members, member_keys: Vec::new(), held_calls, paid_in: None }
    }

    /// As in `state`, so that no revoked key signs again, no held call runs and no payment runs again, unless the
    /// holds or the payment ids are `dropped`.
    pub fn from(state: &State, dropped: &[Dropped]) -> Self {
        let held_calls =
            if dropped.contains(&Dropped::Holds) { Held::default() } else { state.holds().carried() };
        let paid_in = (!dropped.contains(&Dropped::PaymentIds)).then(|| state.clone());
        Self {
            members: state.members().to_vec(),
            member_keys: state.system().keyring.changed(),
            held_calls,
            paid_in,
        }
    }
}

/// Every release can open a folder with these. The network that adopts it sets its own terms.
fn unadopted_params() -> Params {
    Params { protocol: stepwise_types::Protocol::FIRST, ..Params::for_devnet(Duration::from_secs(6), 1) }
}

fn finish_with(
    writer: Writer,
    tree: Tree,
    Carried { mut members, member_keys, held_calls, paid_in }: Carried,
    code: &[u8],
    mut params: Params,
) -> Result<(), Error> {
    members.sort_unstable();
    let (tree, payment_ids) = match paid_in {
        Some(state) => state.carry_payment_ids(&tree)?,
        None => (tree, None),
    };
    if !member_keys.is_empty() || !held_calls.is_empty() || payment_ids.is_some() {
        params.protocol = stepwise_types::Protocol::newest();
    }
    let genesis = Genesis {
        ledger_root: tree.ledger_root(),
        code_hash: Hash::of(code),
        members,
        operators: Vec::new(),
        validators: Vec::new(),
        params,
        member_keys,
        held_calls,
        payment_ids,
    };
    Ok(writer.finish(&State::genesis(crate::runtimes(), tree, &genesis, code)?)?)
}

impl Batch {
    /// Adds the next row. `key` is its account's, and `line` is for an error.
    pub fn add(&mut self, key: Hash, line: u64, row: &Row) -> Result<(), Error> {
        if let Some(ended) = self.open.take_if(|open| open.key != key) {
            self.items.push(Range::Headers, &ended.key.0, &ended.header(self.instance.runtime()));
        }
        match row.kind {
            Kind::Account { balance, .. } => self.cents.balances += u128::from(balance),
            Kind::Hold { amount, .. } => self.cents.holds += u128::from(amount),
        }
        let header = self.open.as_ref().map(|open| &open.body[..]);
        let imported = self.instance.import(header, row.to_json(&mut self.json))?.result;
        let imported = imported.map_err(|failure| Error::line(line, failure.to_string()))?;
        if let Some((sub_key, body)) = imported.entry {
            let value = item::entry_value(self.instance.runtime().manifest().layout, &body);
            self.items.push(Range::Entries, &item::entry_key(&key, 0, &sub_key), &value);
        }
        let new = || Open { key, account: row.account.as_ref().to_owned(), body: Vec::new() };
        self.open.get_or_insert_with(new).body = imported.header;
        Ok(())
    }
}

impl Open {
    fn header(&self, runtime: &Runtime) -> Vec<u8> {
        item::header_value(runtime.manifest().layout, 0, &self.account, &self.body)
    }
}
