//! Runs a runtime natively, on a ledger in memory. It has no gas, and a panic is a panic.

use crate::ledger::Storage;
use crate::{
    Context, Fold, Layout, Result, Revert, Runtime, Signer, Upgrade, dispatch, fold, require, revert,
};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::Bound;
use stepwise_abi::model::{self, Counted, Session};
use stepwise_abi::{self as abi, Item, Place, Register};

/// A ledger under the rules of `R`.
pub struct TestLedger<R> {
    items: Items,
    runtime: PhantomData<R>,
}

/// Stored bytes by account and sub-key. A header's sub-key is empty.
pub type Bodies = BTreeMap<(String, Vec<u8>), Vec<u8>>;

/// What is stored, the current block, and the registers.
#[derive(Clone, Default)]
struct Items(Bodies, abi::Block, RefCell<Session>);

impl<R> Default for TestLedger<R> {
    fn default() -> Self {
        Self { items: Items::default(), runtime: PhantomData }
    }
}

impl<R: Runtime> TestLedger<R> {
    /// A ledger that stores these bytes.
    pub fn from_bodies(bodies: Bodies) -> Self {
        Self { items: Items(bodies, abi::Block::default(), RefCell::default()), runtime: PhantomData }
    }

    /// The bytes that it stores.
    pub fn into_bodies(self) -> Bodies {
        self.items.0
    }

    /// The money in its pots.
    pub fn pots_mut(&mut self) -> &mut model::Pots {
        &mut self.items.2.get_mut().pots
    }

    /// Imports one JSON row of `account`.
    pub fn import(&mut self, account: &str, row: &str) -> Result<()> {
        let header = Place { account, entry: None };
        let output = dispatch::import::<R>(self.items.get(header).as_deref(), row)?;
        let imported = abi::Imported::read(&output).ok_or("a key or a record is too long")?;
        let entry = imported.entry.map(|(key, body)| (Place { account, entry: Some(key) }, body));
        require(entry.is_none_or(|(place, _)| self.items.get(place).is_none()), "duplicate row")?;
        for (place, body) in [(header, imported.header)].into_iter().chain(entry) {
            self.items.put(place, Some(body));
        }
        Ok(())
    }

    /// Sets the height and the time that later calls and queries see. Both start at 0.
    pub fn set_block(&mut self, height: u64, time_ms: u64) {
        self.items.1 = abi::Block { height, time_ms };
    }

    /// The kinds that a call names with [`Places::kind`](crate::Places::kind).
    pub fn kinds(call: &str) -> Result<Vec<String>> {
        let output = dispatch::kinds::<R>(call)?;
        let mut rest = output.as_slice();
        Ok(std::iter::from_fn(|| abi::read_short(&mut rest))
            .map(|it| String::from_utf8_lossy(it).into())
            .collect())
    }

    /// Admits and runs a call, and checks the totals as the host does. If it fails, nothing changes.
    pub fn call(&mut self, signer: Signer, call: &str) -> Result<()> {
        dispatch::prepare::<R>(call)?;
        self.checked(|items| dispatch::execute::<R>(items, signer, call))
    }

    /// Runs one scheduled call for each record that is due, as a block does, and gives their number.
    pub fn run_due(&mut self) -> Result<usize> {
        let call = |(schedule, place): (&Register, Place)| crate::due::Call::Due {
            schedule: schedule.name().into(),
            account: place.account.into(),
            entry: place.entry.map(|key| key.iter().map(|byte| format!("{byte:02x}")).collect()),
        };
        let calls = Vec::from_iter(self.counted()?.due(R::Layout::REGISTERS, self.items.1.time_ms).map(call));
        calls.iter().try_for_each(|call| self.call_due(&crate::json::to_string(call)?)).map(|()| calls.len())
    }

    /// Runs the scheduled call with this text, as the feed shows it.
    pub fn call_due(&mut self, call: &str) -> Result<()> {
        self.checked(|items| crate::due::execute::<R>(items, call))
    }

    fn checked(&mut self, execute: impl FnOnce(&mut Items) -> Result<Vec<u8>>) -> Result<()> {
        let mut next = Self { items: self.session()?, runtime: PhantomData };
        let declared = execute(&mut next.items)?;
        let (mut before, after) = (self.holdings_unlike(&next)?, next.holdings_unlike(self)?);
        before.append(&mut next.items.2.get_mut().taken);
        if let Some(imbalance) =
            abi::imbalance(R::Layout::BUCKETS, R::Layout::RATE.as_ref(), [&before, &after], &declared)
        {
            return Err(imbalance.to_string().into());
        }
        next.items.2.borrow().judge(&next.counted()?)?;
        *self = next;
        Ok(())
    }

    /// The holdings of the items that `other` lacks or has another body for.
    fn holdings_unlike(&self, other: &Self) -> Result<Vec<u8>> {
        let changed = self.stored().filter(|&(account, Item { entry, .. }, body)| {
            other.items.get(Place { account, entry }).as_deref() != Some(body)
        });
        let holdings = changed.map(|(_, item, body)| dispatch::holdings::<R::Layout>(item, body));
        Ok(holdings.collect::<Result<Vec<_>>>()?.concat())
    }

    /// Answers a query.
    pub fn query(&self, request: &str) -> Result<String> {
        dispatch::query::<R>(&mut self.session()?, request)
    }

    /// Every row, in order of account and sub-key.
    pub fn export(&self) -> Result<Vec<String>> {
        let rows = self.stored().map(|(account, item, body)| dispatch::export::<R>(account, item, body));
        rows.filter(|row| !row.as_ref().is_ok_and(String::is_empty)).collect()
    }

    /// A copy of the ledger after the migration to `U`. It fails where a chain would park an item.
    pub fn upgrade<U: Upgrade<Previous = R::Layout>>(&self) -> Result<TestLedger<U>> {
        self.rewritten(|item, old, context| {
            context.id = if dispatch::is_located::<U>() { context.id } else { "" };
            dispatch::convert::<U>(item, old, context)
        })
    }

    /// A copy of the ledger after a return to `Old`. It fails on a record that no call could write before confirmation.
    pub fn revert<Old: Runtime<Layout = R::Previous>>(&self) -> Result<TestLedger<Old>>
    where
        R: Revert,
    {
        let old = self.rewritten::<Old>(|item, new, _| revert::revert::<R>(item, new))?;
        require(old.upgrade::<R>()?.items.0 == self.items.0, "the old layout cannot hold a record")
            .map(|()| old)
    }

    fn rewritten<U: Runtime>(
        &self,
        convert: impl Fn(Item, &[u8], &mut Context) -> Result<Vec<u8>>,
    ) -> Result<TestLedger<U>> {
        let mut upgraded = self.with_pots::<U>()?;
        let added =
            Vec::from_iter(U::Layout::REGISTERS.iter().copied().filter(|it| !is_carried::<R::Layout>(it)));
        for (account, item, old) in self.stored() {
            let mut context =
                Context { id: if item.entry.is_none() { account } else { "" }, gifts: Vec::new() };
            let new = convert(item, old, &mut context)?;
            let given = model::give(&mut upgraded.items.2.get_mut().pots, &added, &context.gifts)?;
            compare::<R::Layout, U::Layout>(account, &[(item, old)], &[(item, &new)], &given)?;
            upgraded.items.put(Place { account, entry: item.entry }, Some(&new));
        }
        Ok(upgraded)
    }

    /// A ledger of the next layout that has only this one's pots.
    fn with_pots<U: Runtime>(&self) -> Result<TestLedger<U>> {
        let (mut next, pots) = (TestLedger::default(), self.items.2.borrow().pots.clone());
        let is_kept =
            |number| U::Layout::REGISTERS.iter().any(|it| it.number == number && is_carried::<R::Layout>(it));
        require(pots.keys().all(|(number, _)| is_kept(*number)), "a pot that has money cannot be retired")?;
        next.items.2.get_mut().pots = pots;
        Ok(next)
    }

    /// The items, with the registers as a call or a query finds them.
    fn session(&self) -> Result<Items> {
        let declared = Register::decode(&Register::encode(R::Layout::REGISTERS, R::NEEDS))?;
        let session = Session::new(declared, self.counted()?, self.items.2.borrow().pots.clone());
        Ok(Items(self.items.0.clone(), self.items.1, session.into()))
    }

    fn counted(&self) -> Result<Counted> {
        count::<R::Layout>(self.stored(), |_| true)
    }

    /// A copy of the ledger after the migration to `F`. It fails where a chain would park an account.
    pub fn fold<F: Fold<Previous = R::Layout>>(&self) -> Result<TestLedger<F>> {
        let has_entry_cells = F::Layout::REGISTERS.iter().any(Register::is_of_entries);
        require(!has_entry_cells, "a fold cannot keep or build a register that entries feed")?;
        let mut folded = self.with_pots::<F>()?;
        for items in self.stored().collect::<Vec<_>>().chunk_by(|one, other| one.0 == other.0) {
            let account = items[0].0;
            let old: Vec<_> = items.iter().map(|&(_, item, body)| (item, body)).collect();
            let alone = TestLedger::<F> { items: fold_account::<F>(account, &old)?, runtime: PhantomData };
            let new: Vec<_> = alone.stored().map(|(_, item, body)| (item, body)).collect();
            compare::<R::Layout, F::Layout>(account, &old, &new, &[])?;
            folded.items.0.extend(alone.items.0);
        }
        Ok(folded)
    }

    /// A copy of the ledger after a change of logic only.
    pub fn switch<N: Runtime>(&self) -> TestLedger<N> {
        assert_eq!(N::Layout::VERSION, R::Layout::VERSION, "a new layout needs `upgrade` or `fold`");
        TestLedger { items: self.items.clone(), runtime: PhantomData }
    }

    fn stored(&self) -> impl Iterator<Item = (&str, Item<'_>, &[u8])> {
        self.items.0.iter().map(|((account, key), body)| {
            let entry = (!key.is_empty()).then_some(key.as_slice());
            let item = Item { layout: R::Layout::VERSION, settings: account == abi::SETTINGS_ACCOUNT, entry };
            (account.as_str(), item, body.as_slice())
        })
    }
}

/// Folds a header and its entries.
fn fold_account<F: Fold>(account: &str, old: &[(Item, &[u8])]) -> Result<Items> {
    let mut items = Items::default();
    let mut keep = |output: Vec<u8>| -> Result<Vec<u8>> {
        let abi::Folded { mut entries, state } = abi::Folded::read(&output)?;
        while let Some(abi::NewEntry { key, body }) = abi::NewEntry::read(&mut entries) {
            if items.0.insert((account.to_owned(), key.to_vec()), body.to_vec()).is_some() {
                return Err(format!("two new entries of account {account:?} have the sub-key {key:?}").into());
            }
        }
        Ok(state.to_vec())
    };
    let mut accumulator = keep(fold::begin::<F>(old[0].0.settings, old[0].1)?)?;
    for (item, body) in &old[1..] {
        accumulator = keep(fold::step::<F>(&accumulator, item.entry.unwrap_or_default(), body)?)?;
    }
    let header = keep(fold::finish::<F>(&accumulator)?)?;
    items.put(Place { account, entry: None }, Some(&header));
    Ok(items)
}

/// Fails unless the new items and what was `given` hold what the old ones did, and have the same carried cells.
fn compare<Old: Layout, New: Layout>(
    account: &str,
    old: &[(Item, &[u8])],
    new: &[(Item, &[u8])],
    given: &[u8],
) -> Result<()> {
    let [was, is] = [old, new].map(|items| items.iter().map(|&(item, body)| (account, item, body)));
    if count::<Old>(was, |old| New::REGISTERS.iter().any(|new| new.continues(old)))?
        != count::<New>(is, is_carried::<Old>)?
    {
        return Err(format!("the conversion changes a carried register in account {account:?}").into());
    }
    let (before, after) = (totals::<Old>(old, &[])?, totals::<New>(new, given)?);
    if before == after {
        return Ok(());
    }
    Err(format!("the conversion changes holdings in account {account:?}, from {before:?} to {after:?}")
        .into())
}

/// Whether a conversion from `Old` must leave this register as it is.
fn is_carried<Old: Layout>(register: &Register) -> bool {
    register.is_empty_at_first() || Old::REGISTERS.iter().any(|old| register.continues(old))
}

/// What some records add to the `wanted` registers.
fn count<'a, L: Layout>(
    records: impl Iterator<Item = (&'a str, Item<'a>, &'a [u8])>,
    wanted: impl Fn(&Register) -> bool,
) -> Result<Counted> {
    let mut counted = Counted::default();
    for (account, item, body) in records {
        let cells = crate::registers::cells::<L>(account, item, body)?;
        counted.add(L::REGISTERS, Place { account, entry: item.entry }, &cells, &wanted)?;
    }
    Ok(counted)
}

/// The holdings of some items and `more`, by asset and bucket.
fn totals<L: Layout>(items: &[(Item, &[u8])], more: &[u8]) -> Result<BTreeMap<String, u128>> {
    let outputs = items.iter().map(|&(item, body)| dispatch::holdings::<L>(item, body));
    let output = outputs.chain([Ok(more.to_vec())]).collect::<Result<Vec<_>>>()?.concat();
    let mut rest = output.as_slice();
    let mut totals = BTreeMap::new();
    while !rest.is_empty() {
        let holding = abi::Holding::read(&mut rest).ok_or("an asset or a bucket has an invalid name")?;
        let name = [holding.asset, holding.bucket].map(String::from_utf8_lossy).join(" ");
        *totals.entry(name).or_default() += holding.amount;
    }
    Ok(totals)
}

fn key_of(place: Place) -> (String, Vec<u8>) {
    let key = place.entry.unwrap_or_default();
    assert!(place.account.len() <= abi::MAX_ACCOUNT_BYTES, "an account id is too long");
    assert!(key.len() <= abi::MAX_KEY_BYTES, "a sub-key is too long");
    (place.account.to_owned(), key.to_vec())
}

/// It panics where the host would trap.
impl Storage for Items {
    fn get(&self, place: Place) -> Option<Vec<u8>> {
        self.0.get(&key_of(place)).cloned()
    }

    fn next(&self, account: &str, after: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        let start = Bound::Excluded(key_of(Place { account, entry: Some(after) }));
        let ((owner, key), body) = self.0.range((start, Bound::Unbounded)).next()?;
        (owner == account).then(|| (key.clone(), body.clone()))
    }

    fn next_key(&self, account: &str, after: &[u8]) -> Option<Vec<u8>> {
        self.next(account, after).map(|(key, _)| key)
    }

    fn register(&self, request: abi::Request) -> Option<Vec<u8>> {
        self.2.borrow_mut().answer(request)
    }

    fn block(&self) -> abi::Block {
        self.1
    }

    fn put(&mut self, place: Place, body: Option<&[u8]>) {
        let has_header = self.get(Place { entry: None, ..place }).is_some();
        assert!(place.entry.is_none() || has_header, "an entry needs its account's header");
        assert!(body.is_none_or(|body| body.len() <= abi::MAX_BODY_BYTES), "a record is too long");
        match body {
            Some(body) => self.0.insert(key_of(place), body.to_vec()),
            None => self.0.remove(&key_of(place)),
        };
    }
}

#[test]
fn settings_are_listed_and_deleted() {
    struct Numbers;
    impl Layout for Numbers {
        const VERSION: u16 = 1;
        type Header = ();
        type Entry = ();
        type Setting = u8;

        fn header_holdings((): &(), _: &mut crate::Holdings) {}

        fn entry_holdings(_: &[u8], (): &(), _: &mut crate::Holdings) {}
    }
    let mut items = Items::default();
    let mut ledger = crate::Ledger::<Numbers>::new(&mut items);
    ledger.remove_setting(b"a").unwrap();
    b"abc".iter().for_each(|key| ledger.set_setting(&[*key], key).unwrap());
    ledger.remove_setting(b"b").unwrap();
    let listed = [&b""[..], b"a", b"c"].map(|after| ledger.next_setting(after).unwrap());
    assert_eq!(listed, [Some((b"a".into(), b'a')), Some((b"c".into(), b'c')), None]);
}
