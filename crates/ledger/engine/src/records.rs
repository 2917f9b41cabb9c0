//! The keys of the system range, and typed access to them.

use crate::{
    Fault, Holds, Keyring, Owner, Parked, PaymentRecord, Protocols, Scheduled, SigningKeys, System, WayBack,
    item::account_key, migration::fold::Bookmark, migration::handovers::Handover, registers::Filing,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::{collections::BTreeMap, sync::Arc};
use stepwise_state::{Range, Tree};
use stepwise_types::{
    Epoch, Genesis, Hash, Height, Outcome, PublicKey, Receipt, RosterChange, correction::Correcting, encode,
    governance::Decision, reason::in_words,
};

/// The key of the [`System`] record. Its name carries the version of all records here.
const SYSTEM: &[u8] = b"system-v1";
const GOVERNED: &[u8] = b"system-v2";
const CORRECTION_FOLLOWS: &[u8] = b"correction-follows";
const WRITES_LISTED_FROM: &[u8] = b"writes-listed-from";
pub(crate) const WRITTEN: &[u8] = b"written/";
const EPOCH: &[u8] = b"epoch/";
const SUBJECTS: &[u8] = b"subjects";
const MOTIONS: &[u8] = b"motions/";
const PROTOCOL: &[u8] = b"protocol";
const TIMING: &[u8] = b"timing";
const CAPACITY: &[u8] = b"capacity";
pub(crate) const OUTCOME: &[u8] = b"transaction/";
pub(crate) const PAYMENT: &[u8] = b"payment/";
pub(crate) const PAYMENT_ID: &[u8] = b"payment-id/";
const PAYMENT_QUEUE: &[u8] = b"payment-queue/";
const PAYMENT_LAPSED: &[u8] = b"payment-lapsed/";
const PAYMENT_LIST_OF: &[u8] = b"payment-list-of/";
const PAYMENT_LIST_RAN: &[u8] = b"payment-list-ran/";
const GENESIS: &[u8] = b"genesis/";
const CODE: &[u8] = b"code/";
const PAST_CODE: &[u8] = b"past-code/";
const FORMER_OWNER: &[u8] = b"former-owner/";
const CHANGED_ACCOUNTS: &[u8] = b"changed-accounts/";
const LINK: &[u8] = b"link/";
const HANDOVER: &[u8] = b"handover/";
const HANDED_OVER: &[u8] = b"handed-over/";
const MEMBER: &[u8] = b"member/";
const SIGNING_KEYS: &[u8] = b"keys/";
const DECISION: &[u8] = b"decision/";
const PARKED: &[u8] = b"parked/";
const JOBS: &[u8] = b"jobs-v1";
const URGED: &[u8] = b"jobs-urged";
const NEWEST_FIRST: &[u8] = b"jobs-newest-first";
const FILING: &[u8] = b"filing";
const WHOLE: &[u8] = b"filing-whole";
const BOOKMARK: &[u8] = b"bookmark-v1/";

/// The genesis document and the open motions can outgrow a record, so they are stored in parts.
const PART_BYTES: usize = 1 << 20;

/// What protocol 2 added, with the number of the epoch. It is a record of its own.
type Governed = (Holds, Option<Correcting>, u64, Option<Scheduled<RosterChange>>);

/// What protocol 4 added. Queries need it, so it is a part of the [`SYSTEM`] record.
type Queried = (Option<WayBack>, bool, BTreeMap<u8, Vec<u8>>);

/// The two tables of outcomes. Each is in the order of the heights through which they are kept.
#[derive(Clone, Copy)]
pub(crate) enum Filed {
    ById,
    ByIdentity,
}

impl Filed {
    fn prefix(self) -> &'static [u8] {
        match self {
            Self::ById => OUTCOME,
            Self::ByIdentity => PAYMENT,
        }
    }

    fn key(self, through: Height, name: &Hash) -> Vec<u8> {
        [self.prefix(), &through.to_be_bytes(), &name.0].concat()
    }

    /// The block and the outcome that [`Changes::outcome`] has kept.
    pub fn get(self, tree: &Tree, through: Height, name: &Hash) -> Result<Option<(Height, Outcome)>, Fault> {
        record(tree, &self.key(through, name))
    }

    /// The first bytes of the names that are kept through a height, as sorted numbers, unless they are over the `most`.
    pub fn listed(self, tree: &Tree, through: Height, most: u64) -> Result<Option<Vec<u64>>, Fault> {
        let (prefix, mut names) = ([self.prefix(), &through.to_be_bytes()].concat(), Vec::new());
        if tree.totals_under(Range::System, &prefix)?.items > most {
            return Ok(None);
        }
        tree.scan_under(Range::System, &prefix, |key, _| {
            names.extend(key[prefix.len()..].first_chunk().copied().map(u64::from_be_bytes));
            true
        })?;
        Ok(Some(names))
    }

    /// Of each outcome, the height through which it is kept, its name and its block.
    pub fn all(self, tree: &Tree) -> impl Iterator<Item = Result<(Height, Hash, Height), Fault>> {
        under(tree, self.prefix(), &[]).map(|record| {
            let (key, value) = record?;
            let ((through, name), (ran, _)): (_, (_, Outcome)) = (decode(&key)?, decode(&value)?);
            Ok((Height::from_be_bytes(through), name, ran))
        })
    }

    /// The first height, `from` this one on, through which some outcome is kept.
    pub fn next_height(self, tree: &Tree, from: Height) -> Result<Option<Height>, Fault> {
        let first = under(tree, self.prefix(), &from.to_be_bytes()).next().transpose()?;
        Ok(first.and_then(|(key, _)| key.first_chunk().copied()).map(Height::from_be_bytes))
    }
}

/// Changes to the system range.
#[derive(Default)]
pub(crate) struct Changes(BTreeMap<Vec<u8>, Option<Vec<u8>>>);

impl Changes {
    /// Starts by deleting all that the range holds.
    pub fn clearing(tree: &Tree) -> Result<Self, Fault> {
        let deletions = tree.items(Range::System, &[]).map(|item| Ok((item?.0, None)));
        Ok(Self(deletions.collect::<Result<_, Fault>>()?))
    }

    /// Replaces the system state that `tree` holds.
    pub fn system(&mut self, tree: &Tree, system: &System) -> Result<(), Fault> {
        let mut rest = system.clone();
        if system.rules().bounds_open_motions {
            for part in under(tree, MOTIONS, &[]) {
                self.0.insert([MOTIONS, &part?.0].concat(), None);
            }
            if !rest.ballots.open.is_empty() {
                self.in_parts(MOTIONS, &std::mem::take(&mut rest.ballots.open));
            }
        }
        // Each later part is there only if it, or one after it, has more than its default.
        let first = encode(&rest);
        let queried: Queried = (rest.way_back, rest.pending_reverts, rest.due);
        let governed: Governed = (rest.holds, rest.correction, rest.epoch.number, rest.roster_change);
        let parts = [
            (first, true),
            (encode(&queried), queried != Default::default()),
            (encode(&rest.catalog), rest.catalog != Default::default()),
            (encode(&rest.ownership), rest.ownership != Default::default()),
        ];
        let count = 1 + parts.iter().rposition(|(_, is_used)| *is_used).unwrap_or(0);
        let record = parts.into_iter().take(count).flat_map(|(part, _)| part).collect();
        self.0.insert(SYSTEM.to_vec(), Some(record));
        self.unless_default(PROTOCOL, &system.protocols);
        self.unless_default(TIMING, &system.timing);
        self.unless_default(CAPACITY, &system.capacity);
        self.unless_default(SUBJECTS, &system.ballots.subjects);
        self.unless_default(GOVERNED, &governed);
        self.unless_default(CORRECTION_FOLLOWS, &system.correction_follows);
        self.unless_default(WRITES_LISTED_FROM, &system.writes_listed_from);
        if let Some(epoch) = &system.next_epoch {
            self.0.insert(epoch_key(epoch.number), Some(encode(&**epoch)));
        }
        self.0.insert(FILING.to_vec(), system.open_migration().and_then(|it| it.filing.as_ref()).map(encode));
        self.0.insert(WHOLE.to_vec(), system.open_migration().and_then(|it| it.whole()).map(encode));
        let jobs = system.open_migration().map(|migration| &migration.jobs);
        self.unless_default(URGED, &jobs.map_or(0, |jobs| jobs.urged));
        self.unless_default(NEWEST_FIRST, &jobs.is_some_and(|jobs| jobs.is_newest_first));
        self.0.insert(JOBS.to_vec(), jobs.filter(|jobs| !jobs.all().is_empty()).map(encode));
        Ok(())
    }

    /// A chain that has no use for a later record keeps the roots that it had without it.
    fn unless_default<T: BorshSerialize + Default + PartialEq>(&mut self, key: &[u8], value: &T) {
        self.0.insert(key.to_vec(), (*value != T::default()).then(|| encode(value)));
    }

    /// Keeps the progress of the job on the account with this key, or forgets it.
    pub fn bookmark(&mut self, account_key: &[u8], bookmark: Option<&Bookmark>) {
        self.0.insert([BOOKMARK, account_key].concat(), bookmark.map(encode));
    }

    pub fn genesis(&mut self, genesis: &Genesis) {
        self.in_parts(GENESIS, genesis);
    }

    fn in_parts(&mut self, prefix: &[u8], value: &impl BorshSerialize) {
        for (index, part) in (0u32..).zip(encode(value).chunks(PART_BYTES)) {
            self.0.insert([prefix, &index.to_be_bytes()].concat(), Some(part.to_vec()));
        }
    }

    pub fn code(&mut self, code: &[u8]) {
        self.0.insert([CODE, &Hash::of(code).0].concat(), Some(code.to_vec()));
    }

    pub fn past_code(&mut self, hash: &Hash) {
        self.0.insert([PAST_CODE, &hash.0].concat(), Some(Vec::new()));
    }

    /// Notes that the account with this key has passed from the first of `owners` to the second.
    pub fn change_of_owner(&mut self, account: &Hash, height: Height, owners: [Option<PublicKey>; 2]) {
        let key = [FORMER_OWNER, &account.0, &height.to_be_bytes()].concat();
        self.0.insert(key, Some(encode(&(height, owners[0]))));
        for member in owners.iter().flatten() {
            self.0.insert(changed_accounts_key(member, height), Some(Vec::new()));
        }
    }

    pub fn link(&mut self, height: Height, hash: &Hash) {
        self.0.insert([LINK, &height.to_be_bytes()].concat(), Some(encode(hash)));
    }

    /// Lists an upgrade's change of owner under the account, and under both members.
    pub fn handover(&mut self, Handover { account, height, owners }: &Handover) {
        let (key, at) = (account_key(account).0, height.to_be_bytes());
        self.0.insert([HANDOVER, &key, &at].concat(), Some(encode(&(height, owners[0]))));
        for member in owners.iter().flatten() {
            self.0.insert([HANDED_OVER, &member.0, &at, &key].concat(), Some(encode(&(account, owners[0]))));
        }
    }

    pub fn member(&mut self, key: &PublicKey, is_member: bool) {
        self.0.insert([MEMBER, &key.0].concat(), is_member.then(Vec::new));
    }

    pub fn signing_keys(&mut self, member: &PublicKey, keys: &SigningKeys) {
        self.0.insert([SIGNING_KEYS, &member.0].concat(), Some(encode(keys)));
    }

    pub fn decision(&mut self, decision: &Decision) {
        self.0.insert(decision_key(decision.number), Some(encode(decision)));
    }

    /// A decision, as `tree` will have it after these changes.
    pub fn decision_over(&self, tree: &Tree, number: u64) -> Result<Option<Decision>, Fault> {
        match self.0.get(&decision_key(number)) {
            Some(Some(bytes)) => Ok(Some(readable(decode(bytes)?, number))),
            _ => decision(tree, number),
        }
    }

    /// Lists the ledger item with this key as parked, or takes it off the list.
    pub fn parked(&mut self, item_key: &[u8], parked: Option<&Parked>) {
        self.0.insert([PARKED, item_key].concat(), parked.map(encode));
    }

    /// Keeps a receipt of block `height` at least `through` that later one.
    pub fn outcome(&mut self, table: Filed, through: Height, height: Height, receipt: &Receipt) {
        self.0.insert(table.key(through, &receipt.id), Some(encode(&(height, &receipt.outcome))));
    }

    /// Deletes from each table at `most` so many of the outcomes that need not be kept through `height`.
    pub fn forget_outcomes(&mut self, tree: &Tree, height: Height, most: usize) -> Result<(), Fault> {
        [OUTCOME, PAYMENT].into_iter().try_for_each(|prefix| self.forget_before(tree, prefix, height, most))
    }

    /// Keeps the record of a payment id, and queues it for deletion.
    pub fn payment(&mut self, key: &Hash, record: &PaymentRecord) {
        let (height, stamp_ms) = record.kept_from;
        self.0.insert([PAYMENT_ID, &key.0].concat(), Some(encode(record)));
        self.0.insert([PAYMENT_QUEUE, &height.to_be_bytes(), &key.0].concat(), Some(encode(&stamp_ms)));
    }

    /// Deletes such a record that was queued at this height.
    pub fn forget_payment(&mut self, key: &Hash, queued: Height) {
        self.0.insert([PAYMENT_ID, &key.0].concat(), None);
        self.0.insert([PAYMENT_QUEUE, &queued.to_be_bytes(), &key.0].concat(), None);
    }

    /// Keeps such a record among those that have lapsed.
    pub fn lapsed_payment(&mut self, key: &Hash, record: &PaymentRecord) {
        self.0.insert([PAYMENT_ID, &key.0].concat(), Some(encode(record)));
        self.0.insert(lapsed_key(key, record.kept_from.0), Some(Vec::new()));
    }

    /// Takes it out of those, if it has lapsed at this height.
    pub fn forget_lapse(&mut self, key: &Hash, height: Height) {
        self.0.insert(lapsed_key(key, height), None);
    }

    /// Notes that such a record is of a list, whose latest call has run at this height and stamp.
    pub fn list_payment(&mut self, key: &Hash, list: &Hash, ran: (Height, u64)) {
        self.0.insert([PAYMENT_LIST_OF, &key.0].concat(), Some(encode(list)));
        self.0.insert([PAYMENT_LIST_RAN, &list.0].concat(), Some(encode(&ran)));
    }

    /// Forgets that, for a list whose time is up.
    pub fn unlist_payment(&mut self, key: &Hash, list: &Hash) {
        self.0.insert([PAYMENT_LIST_OF, &key.0].concat(), None);
        self.0.insert([PAYMENT_LIST_RAN, &list.0].concat(), None);
    }

    /// Puts a record on the list of writes that began at block `from`.
    pub fn written(&mut self, from: Height, name: &Hash) {
        self.0.insert(written_key(from, name), Some(Vec::new()));
    }

    /// Deletes at `most` so many records of the lists that began before block `from`.
    pub fn forget_written(&mut self, tree: &Tree, from: Height, most: usize) -> Result<(), Fault> {
        self.forget_before(tree, WRITTEN, from, most)
    }

    /// For keys in which a height follows the `prefix`.
    fn forget_before(
        &mut self,
        tree: &Tree,
        prefix: &[u8],
        height: Height,
        most: usize,
    ) -> Result<(), Fault> {
        for record in under(tree, prefix, &[]).take(most) {
            let key = record?.0;
            if key[..] >= height.to_be_bytes()[..] {
                break;
            }
            self.0.insert([prefix, &key].concat(), None);
        }
        Ok(())
    }

    pub fn apply(self, tree: &Tree) -> Result<Tree, Fault> {
        Ok(tree.apply(Range::System, self.0.into_iter().collect())?)
    }
}

fn written_key(from: Height, name: &Hash) -> Vec<u8> {
    [WRITTEN, &from.to_be_bytes(), &name.0].concat()
}

/// `tree`, with the lists of writes that `source` has.
pub(crate) fn with_written(tree: &Tree, source: &Tree) -> Result<Tree, Fault> {
    let records =
        under(source, WRITTEN, &[]).map(|record| Ok(([WRITTEN, &record?.0].concat(), Some(Vec::new()))));
    Changes(records.collect::<Result<_, Fault>>()?).apply(tree)
}

pub(crate) fn is_written(tree: &Tree, from: Height, name: &Hash) -> Result<bool, Fault> {
    Ok(tree.get(Range::System, &written_key(from, name))?.is_some())
}

pub(crate) fn payment(tree: &Tree, key: &Hash) -> Result<Option<PaymentRecord>, Fault> {
    record(tree, &[PAYMENT_ID, &key.0].concat())
}

/// The same for each of some keys.
pub(crate) fn payments_under<'k>(
    tree: &Tree,
    keys: impl Iterator<Item = &'k Hash>,
) -> Result<Vec<Option<PaymentRecord>>, Fault> {
    records_under(tree, PAYMENT_ID, keys)
}

/// The record under a `prefix` and each of some hashes, which may be in any order. It reads each page once.
fn records_under<'k, T: BorshDeserialize>(
    tree: &Tree,
    prefix: &[u8],
    hashes: impl Iterator<Item = &'k Hash>,
) -> Result<Vec<Option<T>>, Fault> {
    let mut order = Vec::from_iter(hashes.enumerate());
    order.sort_by_key(|(_, hash)| *hash);
    let keys = Vec::from_iter(order.iter().map(|(_, hash)| [prefix, &hash.0].concat()));
    let mut found = Vec::from_iter(order.iter().map(|_| None));
    for ((place, _), bytes) in order.into_iter().zip(tree.get_many(Range::System, &keys)?) {
        found[place] = bytes.as_deref().map(decode).transpose()?;
    }
    Ok(found)
}

pub(crate) fn payments(tree: &Tree) -> impl Iterator<Item = Result<(Hash, PaymentRecord), Fault>> {
    under(tree, PAYMENT_ID, &[])
        .map(|record| record.and_then(|(key, bytes)| Ok((decode(&key)?, decode(&bytes)?))))
}

/// The height, the key and the stamp of each such record, from the earliest height on.
pub(crate) fn queued_payments(tree: &Tree) -> impl Iterator<Item = Result<(Height, Hash, u64), Fault>> {
    under(tree, PAYMENT_QUEUE, &[]).map(|record| {
        let (key, stamp_ms) = record?;
        let (height, key) = decode(&key)?;
        Ok((Height::from_be_bytes(height), key, decode(&stamp_ms)?))
    })
}

fn lapsed_key(key: &Hash, height: Height) -> Vec<u8> {
    [PAYMENT_LAPSED, &height.to_be_bytes(), &key.0].concat()
}

/// Whether such a record has lapsed at this height.
pub(crate) fn has_lapsed(tree: &Tree, key: &Hash, height: Height) -> Result<bool, Fault> {
    Ok(tree.get(Range::System, &lapsed_key(key, height))?.is_some())
}

/// The height and the key of each that has lapsed, from the earliest height on.
pub(crate) fn lapsed_payments(tree: &Tree) -> impl Iterator<Item = Result<(Height, Hash), Fault>> {
    under(tree, PAYMENT_LAPSED, &[]).map(|record| {
        let (height, key) = decode(&record?.0)?;
        Ok((Height::from_be_bytes(height), key))
    })
}

/// The name of the list that such a record is of.
pub(crate) fn payment_list(tree: &Tree, key: &Hash) -> Result<Option<Hash>, Fault> {
    record(tree, &[PAYMENT_LIST_OF, &key.0].concat())
}

/// The height and the stamp of a list's latest call, unless its time is up.
pub(crate) fn latest_of_list(tree: &Tree, list: Option<Hash>) -> Result<Option<(Height, u64)>, Fault> {
    list.map_or(Ok(None), |list| record(tree, &[PAYMENT_LIST_RAN, &list.0].concat()))
}

/// A list's name, and what [`latest_of_list`] gives for it.
pub(crate) type PaymentList = (Hash, Option<(Height, u64)>);

/// The list that the record under each of some keys is of.
pub(crate) fn payment_lists<'k>(
    tree: &Tree,
    keys: impl Iterator<Item = &'k Hash>,
) -> Result<Vec<Option<PaymentList>>, Fault> {
    let lists: Vec<Option<Hash>> = records_under(tree, PAYMENT_LIST_OF, keys)?;
    let mut latest = records_under(tree, PAYMENT_LIST_RAN, lists.iter().flatten())?.into_iter();
    Ok(lists.into_iter().map(|list| Some((list?, latest.next()?))).collect())
}

/// The key of an epoch's record in the system range. The first epoch has none.
pub fn epoch_key(number: u64) -> Vec<u8> {
    [EPOCH, &number.to_be_bytes()].concat()
}

pub(crate) fn epoch(tree: &Tree, genesis: &Genesis, number: u64) -> Result<Option<Epoch>, Fault> {
    if number == 0 { Ok(Some(Epoch::first(genesis))) } else { record(tree, &epoch_key(number)) }
}

/// The protocols, if this binary has the one in force. No other record is sure to be readable until then.
fn protocols(tree: &Tree) -> Result<Protocols, Fault> {
    let protocols: Protocols = record(tree, PROTOCOL)?.unwrap_or_default();
    protocols.current.rules()?;
    Ok(protocols)
}

pub(crate) fn system(tree: &Tree, genesis: &Genesis) -> Result<System, Fault> {
    let (protocols, mut system) = (protocols(tree)?, system_for_queries(tree)?);
    let (holds, correction, number, roster_change): Governed = record(tree, GOVERNED)?.unwrap_or_default();
    (system.holds, system.correction, system.roster_change) = (holds, correction, roster_change);
    system.protocols = protocols;
    system.timing = record(tree, TIMING)?.unwrap_or_default();
    system.capacity = record(tree, CAPACITY)?.unwrap_or_default();
    system.correction_follows = record(tree, CORRECTION_FOLLOWS)?.flatten();
    system.writes_listed_from = record(tree, WRITES_LISTED_FROM)?.flatten();
    if let Some(migration) = system.open_migration_mut() {
        let whole = record(tree, WHOLE)?;
        migration.filing = record(tree, FILING)?.map(|filing| Filing { whole, ..filing });
        migration.jobs.urged = record(tree, URGED)?.unwrap_or_default();
        migration.jobs.is_newest_first = record(tree, NEWEST_FIRST)?.unwrap_or_default();
    }
    system.ballots.subjects = record(tree, SUBJECTS)?.flatten();
    system.keyring = keyring(tree)?;
    let motions = joined(tree, MOTIONS)?;
    if !motions.is_empty() {
        system.ballots.open = decode(&motions)?;
    }
    let current = epoch(tree, genesis, number)?;
    system.epoch = Arc::new(current.ok_or_else(|| Fault::Inconsistent("the epoch has no record".into()))?);
    system.next_epoch = epoch(tree, genesis, number + 1)?.map(Arc::new);
    Ok(system)
}

/// Only the code, the layout and the migration. A proof holds these records and no others.
pub(crate) fn system_for_queries(tree: &Tree) -> Result<System, Fault> {
    let bytes = tree.get(Range::System, SYSTEM)?;
    let mut rest = bytes.as_deref().ok_or_else(|| Fault::Inconsistent("no system record".into()))?;
    let mut system = System::deserialize(&mut rest).map_err(undecodable)?;
    if !rest.is_empty() {
        (system.way_back, system.pending_reverts, system.due) =
            Queried::deserialize(&mut rest).map_err(undecodable)?;
        if !rest.is_empty() {
            system.catalog = BorshDeserialize::deserialize(&mut rest).map_err(undecodable)?;
        }
        if !rest.is_empty() {
            system.ownership = decode(rest)?;
        }
        system.inform_migration();
    }
    if let Some(migration) = system.open_migration_mut() {
        migration.jobs = record(tree, JOBS)?.unwrap_or_default();
    }
    Ok(system)
}

pub(crate) fn bookmark(tree: &Tree, account_key: &[u8]) -> Result<Bookmark, Fault> {
    Ok(record(tree, &[BOOKMARK, account_key].concat())?.unwrap_or_default())
}

pub(crate) fn genesis(tree: &Tree) -> Result<Genesis, Fault> {
    decode(&joined(tree, GENESIS)?)
}

/// The bytes of a value that is stored in parts.
fn joined(tree: &Tree, prefix: &[u8]) -> Result<Vec<u8>, Fault> {
    Ok(under(tree, prefix, &[]).map(|part| Ok(part?.1)).collect::<Result<Vec<_>, Fault>>()?.concat())
}

pub(crate) fn code(tree: &Tree, hash: &Hash) -> Result<Option<Bytes>, Fault> {
    Ok(tree.get(Range::System, &[CODE, &hash.0].concat())?)
}

/// The hashes of all modules on chain.
pub(crate) fn modules(tree: &Tree) -> impl Iterator<Item = Result<Hash, Fault>> {
    under(tree, CODE, &[]).map(|record| decode(&record?.0))
}

pub(crate) fn members(tree: &Tree) -> Result<Arc<[PublicKey]>, Fault> {
    under(tree, MEMBER, &[]).map(|record| decode(&record?.0)).collect()
}

pub(crate) fn is_past_code(tree: &Tree, hash: &Hash) -> Result<bool, Fault> {
    Ok(tree.get(Range::System, &[PAST_CODE, &hash.0].concat())?.is_some())
}

pub(crate) fn former_owners(tree: &Tree, account: &Hash) -> Result<Vec<(Height, Option<PublicKey>)>, Fault> {
    under(tree, [FORMER_OWNER, &account.0].concat(), &[]).map(|record| decode(&record?.1)).collect()
}

pub(crate) fn has_former_owners(tree: &Tree) -> Result<bool, Fault> {
    Ok(under(tree, FORMER_OWNER, &[]).next().transpose()?.is_some())
}

pub(crate) fn handovers(tree: &Tree, account: &Hash) -> Result<Vec<(Height, Owner)>, Fault> {
    under(tree, [HANDOVER, &account.0].concat(), &[]).map(|record| decode(&record?.1)).collect()
}

pub(crate) fn has_handovers(tree: &Tree) -> Result<bool, Fault> {
    Ok(under(tree, HANDOVER, &[]).next().transpose()?.is_some())
}

pub(crate) fn handed_over<'a>(
    tree: &'a Tree,
    member: &PublicKey,
    height: Height,
) -> impl Iterator<Item = Result<(String, Owner), Fault>> + use<'a> {
    under(tree, [HANDED_OVER, &member.0, &height.to_be_bytes()].concat(), &[])
        .map(|record| decode(&record?.1))
}

pub(crate) fn changed_accounts_of(tree: &Tree, member: &PublicKey, height: Height) -> Result<bool, Fault> {
    Ok(tree.get(Range::System, &changed_accounts_key(member, height))?.is_some())
}

fn changed_accounts_key(member: &PublicKey, height: Height) -> Vec<u8> {
    [CHANGED_ACCOUNTS, &member.0, &height.to_be_bytes()].concat()
}

pub(crate) fn link(tree: &Tree, height: Height) -> Result<Option<Hash>, Fault> {
    record(tree, &[LINK, &height.to_be_bytes()].concat())
}

pub(crate) fn is_member(tree: &Tree, key: &PublicKey) -> Result<bool, Fault> {
    Ok(tree.get(Range::System, &[MEMBER, &key.0].concat())?.is_some())
}

fn keyring(tree: &Tree) -> Result<Keyring, Fault> {
    let entries =
        under(tree, SIGNING_KEYS, &[]).map(|it| it.and_then(|(id, keys)| Ok((decode(&id)?, decode(&keys)?))));
    Ok(Keyring(Arc::new(entries.collect::<Result<_, _>>()?)))
}

/// A decision, with its refusal in words.
pub(crate) fn decision(tree: &Tree, number: u64) -> Result<Option<Decision>, Fault> {
    Ok(record(tree, &decision_key(number))?.map(|stored| readable(stored, number)))
}

fn decision_key(number: u64) -> Vec<u8> {
    [DECISION, &number.to_be_bytes()].concat()
}

fn readable(stored: Decision, number: u64) -> Decision {
    Decision { number, refusal: stored.refusal.map(in_words), ..stored }
}

/// Every decision in order, without its number.
pub(crate) fn decisions(tree: &Tree) -> impl Iterator<Item = Result<Decision, Fault>> {
    under(tree, DECISION, &[]).map(|record| decode(&record?.1))
}

pub(crate) fn is_parked(tree: &Tree, item_key: &[u8]) -> Result<bool, Fault> {
    Ok(tree.get(Range::System, &[PARKED, item_key].concat())?.is_some())
}

/// The parked items with their ledger keys, from that key on.
pub(crate) fn parked(tree: &Tree, from: &[u8]) -> impl Iterator<Item = Result<(Vec<u8>, Parked), Fault>> {
    under(tree, PARKED, from).map(|record| record.and_then(|(key, bytes)| Ok((key, decode(&bytes)?))))
}

/// The same items, with none listed as parked.
pub(crate) fn without_parked(tree: &Tree) -> Result<Tree, Fault> {
    let mut changes = Changes::default();
    for record in under(tree, PARKED, &[]) {
        changes.parked(&record?.0, None);
    }
    changes.apply(tree)
}

/// The records whose keys start with `prefix`, without it.
fn under(
    tree: &Tree,
    prefix: impl AsRef<[u8]>,
    from: &[u8],
) -> impl Iterator<Item = Result<(Vec<u8>, Bytes), Fault>> {
    tree.items(Range::System, &[prefix.as_ref(), from].concat()).map_while(move |item| match item {
        Ok((key, value)) => Some(Ok((key.strip_prefix(prefix.as_ref())?.to_vec(), value))),
        Err(fault) => Some(Err(fault.into())),
    })
}

fn record<T: BorshDeserialize>(tree: &Tree, key: &[u8]) -> Result<Option<T>, Fault> {
    tree.get(Range::System, key)?.map(|bytes| decode(&bytes)).transpose()
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Fault> {
    borsh::from_slice(bytes).map_err(undecodable)
}

fn undecodable(error: std::io::Error) -> Fault {
    Fault::Inconsistent(format!("a system record: {error}"))
}
