//! A small runtime with every kind of register, for tests of the host. It checks no signer.
//!
//! One module stands for all its layouts and bugs: `stepwise_fixtures::tally` rewrites its manifest, its declarations
//! and its [`SWITCHES`].

#![cfg(target_arch = "wasm32")]
#![no_std]

extern crate alloc;

use alloc::{string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use stepwise_sdk::{
    Bucket, Cells, Context, Entries, Fold, Holdings, Imported, Layout, Ledger, Places, Record, Register,
    Result, Revert, Runtime, Signer, Stored, Upgrade, json, require,
};

const BY_OWNER: Register = Register::index(1, "by_owner", 1);
const POSITION: Register = Register::sum(2, "position", 1);
const BY_AMOUNT: Register = Register::index(3, "by_amount", 1).of_entries();
const OWED: Register = Register::sum(4, "owed", 0).of_entries();
const NOTED: Register = Register::index(5, "noted", 1).starts_empty();
const DUST: Register = Register::pot(6, "dust", 1);

/// A marker, and then a byte for each [`Switch`].
static SWITCHES: [u8; 24] = *b"tally-switches\0\0\0\0\0\0\0\0\0\0";

/// Those from `CellsTrap` on name the tag of the accounts on which the bug shows.
enum Switch {
    /// A bit for each register that the layout has.
    Registers = 14,
    /// It is added to the owner in every cell's key.
    Shift,
    /// The conversion adds it to `seen`.
    Mark,
    Gives,
    CellsTrap,
    ConversionFails,
    ConversionSteals,
    GiftLeaks,
    InverseSteals,
    ManyCells,
}

impl Switch {
    fn get(self) -> u8 {
        core::hint::black_box(&SWITCHES)[self as usize]
    }

    fn hits(self, account: &Account) -> bool {
        account.tag != 0 && account.tag == self.get()
    }
}

fn has(register: Register) -> bool {
    Switch::Registers.get() >> register.number & 1 == 1
}

#[derive(Default, BorshSerialize, BorshDeserialize, Serialize, Stored)]
struct Account {
    owner: u8,
    cash: u32,
    held: u32,
    tag: u8,
    note: u8,
    /// What the last `observe` read.
    seen: u32,
}

#[derive(BorshSerialize, BorshDeserialize, Serialize, Stored)]
struct Hold {
    amount: u8,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Call {
    Open {
        account: String,
        owner: u8,
        cash: u32,
    },
    Edit {
        account: String,
        owner: Option<u8>,
        tag: Option<u8>,
        note: Option<u8>,
    },
    Pay {
        account: String,
        to: String,
        amount: u32,
        floor: Option<u32>,
        ceiling: Option<u32>,
    },
    /// Places a hold, changes it, or with no amount releases it.
    Hold {
        account: String,
        hold: u8,
        amount: u8,
    },
    /// Notes an owner's position or, by the index, its count of accounts and the cash of the first.
    Observe {
        account: String,
        owner: u8,
        index: bool,
    },
    /// Takes twice from the pot, and credits that and `extra`.
    Collect {
        account: String,
        key: u8,
        extra: u32,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Query {
    Account { account: String },
    Total { register: u8, key: Option<u8> },
    List { register: u8, key: Option<u8> },
}

#[derive(Serialize)]
struct Row<'a, T> {
    account: &'a str,
    hold: Option<u8>,
    record: T,
}

struct Tally;

impl Layout for Tally {
    const VERSION: u16 = 2;
    const BUCKETS: &[Bucket] = &[Bucket::sum("held"), Bucket::detail("hold")];
    const REGISTERS: &[Register] = &[BY_OWNER, POSITION, BY_AMOUNT, OWED, NOTED, DUST];
    type Header = Account;
    type Entry = Hold;
    type Setting = ();

    fn header_holdings(account: &Account, holdings: &mut Holdings) {
        holdings.add("TLY", "available", account.cash.into());
        holdings.add("TLY", "held", account.held.into());
    }

    fn entry_holdings(_: &[u8], hold: &Hold, holdings: &mut Holdings) {
        holdings.add("TLY", "hold", hold.amount.into());
    }

    fn header_cells(_: &str, account: &Account, cells: &mut Cells) {
        assert!(!Switch::CellsTrap.hits(account), "planted");
        let key = [account.owner + Switch::Shift.get()];
        for _ in 0..if Switch::ManyCells.hits(account) { 9 } else { has(BY_OWNER).into() } {
            cells.list(BY_OWNER, key);
        }
        if has(POSITION) {
            cells.add(POSITION, key, account.cash.into());
        }
        if has(NOTED) && account.note != 0 {
            cells.list(NOTED, [account.note]);
        }
    }

    fn entry_cells(_: &[u8], hold: &Hold, cells: &mut Cells) {
        if has(BY_AMOUNT) {
            cells.list(BY_AMOUNT, [hold.amount]);
        }
        if has(OWED) {
            cells.subtract(OWED, [], hold.amount.into());
        }
    }
}

/// The same records under a lower number.
struct Previous;

impl Layout for Previous {
    const VERSION: u16 = 1;
    type Header = Account;
    type Entry = Hold;
    type Setting = ();

    fn header_holdings(account: &Account, holdings: &mut Holdings) {
        Tally::header_holdings(account, holdings);
    }

    fn entry_holdings(key: &[u8], hold: &Hold, holdings: &mut Holdings) {
        Tally::entry_holdings(key, hold, holdings);
    }
}

impl Call {
    fn account(&self) -> &String {
        let (Self::Open { account, .. }
        | Self::Edit { account, .. }
        | Self::Pay { account, .. }
        | Self::Hold { account, .. }
        | Self::Observe { account, .. }
        | Self::Collect { account, .. }) = self;
        account
    }
}

impl Runtime for Tally {
    const NAME: &str = "tally";
    type Layout = Self;
    type Call = Call;
    type Query = Query;
    type Row = ();

    fn prepare(call: &Call, places: &mut Places) -> Result<()> {
        places.header(call.account());
        match call {
            Call::Pay { to, .. } => places.header(to),
            Call::Hold { account, hold, .. } => places.entry(account, &[*hold]),
            _ => {}
        }
        Ok(())
    }

    fn execute(ledger: &mut Ledger<Self>, _: Signer, call: Call) -> Result<()> {
        let (id, found) = (call.account(), ledger.header(call.account())?);
        require(found.is_none() == matches!(call, Call::Open { .. }), "refused")?;
        let mut account = found.unwrap_or_default();
        match call {
            Call::Open { owner, cash, .. } => {
                ledger.may_change_total("TLY");
                account = Account { owner, cash, ..account };
            }
            Call::Edit { owner, tag, note, .. } => {
                account.owner = owner.unwrap_or(account.owner);
                account.tag = tag.unwrap_or(account.tag);
                account.note = note.unwrap_or(account.note);
            }
            Call::Pay { ref to, amount, floor, ceiling, .. } => {
                let mut payee = ledger.header(to)?.filter(|_| to != id).ok_or("refused")?;
                account.cash = account.cash.checked_sub(amount).ok_or("refused")?;
                payee.cash += amount;
                ledger.set_header(to, &payee)?;
                if let Some(floor) = floor {
                    ledger.require_at_least(POSITION, [account.owner], floor.into(), "over the limit");
                }
                if let Some(ceiling) = ceiling {
                    ledger.require_at_most(POSITION, [payee.owner], ceiling.into(), "over the limit");
                }
            }
            Call::Hold { hold, amount, .. } => {
                let was = ledger.entry(id, &[hold])?.map_or(0, |hold| u32::from(hold.amount));
                account.cash = (account.cash + was).checked_sub(amount.into()).ok_or("refused")?;
                account.held = account.held - was + u32::from(amount);
                match amount {
                    0 => ledger.remove_entry(id, &[hold])?,
                    _ => ledger.set_entry(id, &[hold], &Hold { amount })?,
                }
            }
            Call::Observe { owner, index: false, .. } => {
                account.seen = ledger.total(POSITION, [owner])? as u32
            }
            Call::Observe { owner, index: true, .. } => {
                let first =
                    ledger.next_in(BY_OWNER, [owner], None).map(|first| ledger.header(&first.account));
                account.seen = ledger.total(BY_OWNER, [owner])? as u32
                    + first.transpose()?.flatten().map_or(0, |it| it.cash << 8);
            }
            Call::Collect { key, extra, .. } => {
                account.cash += extra
                    + [(); 2]
                        .map(|()| ledger.take(DUST, [key], "TLY", "available") as u32)
                        .iter()
                        .sum::<u32>();
            }
        }
        ledger.set_header(id, &account)
    }

    fn query(ledger: &Ledger<Self>, query: Query) -> Result<String> {
        let numbered = |number: u8| Self::REGISTERS[usize::from(number) - 1];
        match query {
            Query::Account { account } => json::to_string(&ledger.header(&account)?),
            Query::Total { register, key } if register == DUST.number => {
                Ok(alloc::format!("{}", ledger.in_pot(DUST, key.as_slice(), "TLY", "available")))
            }
            Query::Total { register, key } => {
                Ok(alloc::format!("{}", ledger.net_total(numbered(register), key.as_slice())?))
            }
            Query::List { register, key } => {
                let mut all = Vec::new();
                while let Some(next) = ledger.next_in(numbered(register), key.as_slice(), all.last()) {
                    all.push(next);
                }
                let row = |it: stepwise_sdk::Listed| {
                    alloc::format!("{} {} {:?}", it.key[0], it.account, it.entry.map(|key| key[0]))
                };
                json::to_string(&Vec::from_iter(all.into_iter().map(row)))
            }
        }
    }

    fn import(_: Option<Account>, (): ()) -> Result<Imported<Self>> {
        Err("accounts are opened by calls".into())
    }

    fn export(record: Record<Self>) -> Result<String> {
        match record {
            Record::Header(account, record) => json::to_string(&Row { account, hold: None, record }),
            Record::Entry(account, key, record) => {
                json::to_string(&Row { account, hold: Some(key[0]), record })
            }
            Record::Setting(..) => Ok(String::new()),
        }
    }
}

fn convert(old: Account) -> Result<Account> {
    require(!Switch::ConversionFails.hits(&old), "planted")?;
    Ok(Account {
        owner: old.owner ^ u8::from(Switch::ConversionSteals.hits(&old)),
        seen: old.seen + u32::from(Switch::Mark.get()),
        ..old
    })
}

impl Upgrade for Tally {
    type Previous = Previous;

    fn convert_header_in(old: Account, context: &mut Context) -> Result<Account> {
        let dust = old.cash % 10 * u32::from(Switch::Gives.get());
        let given = dust + u32::from(dust > 0 && Switch::GiftLeaks.hits(&old));
        context.give(DUST, [context.id().len() as u8], "TLY", "available", given.into());
        convert(Account { cash: old.cash - dust, ..old })
    }

    fn convert_entry(_: &[u8], old: Hold) -> Result<Hold> {
        Ok(old)
    }

    fn convert_setting(_: &[u8], (): ()) -> Result<()> {
        Ok(())
    }
}

impl Revert for Tally {
    fn revert_header(new: Account) -> Result<Account> {
        Ok(Account { owner: new.owner ^ u8::from(Switch::InverseSteals.hits(&new)), ..new })
    }

    fn revert_entry(_: &[u8], new: Hold) -> Result<Hold> {
        Ok(new)
    }

    fn revert_setting(_: &[u8], (): ()) -> Result<()> {
        Ok(())
    }
}

impl Fold for Tally {
    type Previous = Previous;
    type Accumulator = Account;

    fn begin(old: Account) -> Result<Account> {
        Ok(old)
    }

    fn step(_: &mut Account, key: &[u8], old: Hold, entries: &mut Entries<Self>) -> Result<()> {
        entries.add(key, &old)
    }

    fn finish(old: Account, _: &mut Entries<Self>) -> Result<Account> {
        convert(old)
    }

    fn convert_setting(_: &[u8], (): ()) -> Result<()> {
        Ok(())
    }
}

#[cfg(feature = "module")]
stepwise_sdk::export_runtime!(@ Tally, upgrade_manifest, holdings, convert, revert, fold_begin, fold_step, fold_finish);
