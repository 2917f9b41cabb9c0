//! A scheduled fee that forgets to move its date on.

use stepwise_sdk::testing::TestLedger;
use stepwise_sdk::{
    Cells, Holdings, Imported, Layout, Ledger, Places, Record, Register, Result, Runtime, Signer,
};

const FEES: Register = Register::index(1, "fees", 8).due();

/// The time of the next fee, and the number of fees so far.
type Account = (u64, u64);

/// Rules that move the date on by `STEP_MS`.
struct Fees<const STEP_MS: u64, const IS_LONG: bool>;

struct Records;

impl Layout for Records {
    const VERSION: u16 = 1;
    const REGISTERS: &[Register] = &[FEES];
    type Header = Account;
    type Entry = ();
    type Setting = ();

    fn header_holdings(_: &Account, _: &mut Holdings) {}

    fn entry_holdings(_: &[u8], _: &(), _: &mut Holdings) {}

    fn header_cells(_: &str, (time, _): &Account, cells: &mut Cells) {
        cells.list(FEES, time.to_be_bytes());
    }
}

impl<const STEP_MS: u64, const IS_LONG: bool> Runtime for Fees<STEP_MS, IS_LONG> {
    const NAME: &str = "fees";
    const LONG_JOBS: &[Register] = if IS_LONG { &[FEES] } else { &[] };
    type Layout = Records;
    type Call = u64;
    type Query = u64;
    type Row = u64;

    fn prepare(_: &u64, _: &mut Places) -> Result<()> {
        Ok(())
    }

    fn execute(_: &mut Ledger<Records>, _: Signer, _: u64) -> Result<()> {
        Ok(())
    }

    fn due(ledger: &mut Ledger<Records>, _: Register, record: Record<Records>) -> Result<()> {
        let Record::Header(id, (time, fees)) = record else { unreachable!() };
        ledger.set_header(id, &(time + STEP_MS, fees + 1))
    }

    fn query(ledger: &Ledger<Records>, _: u64) -> Result<String> {
        Ok(ledger.header("ann")?.unwrap().1.to_string())
    }

    fn import(_: Option<Account>, time: u64) -> Result<Imported<Records>> {
        Ok(Imported { header: (time, 0), entry: None })
    }

    fn export(_: Record<Records>) -> Result<String> {
        Ok(String::new())
    }
}

/// The last outcome and the fees charged, after five rounds at time 25 on an account that was due at 10.
fn charge<R: Runtime>() -> (Result<usize>, String) {
    let mut ledger = TestLedger::<R>::default();
    ledger.import("ann", "10").unwrap();
    ledger.set_block(1, 25);
    let [.., last] = [(); 5].map(|()| ledger.run_due());
    (last, ledger.query("0").unwrap())
}

#[test]
fn a_call_that_leaves_its_record_due_as_before_fails_and_charges_nothing() {
    let (outcome, fees) = charge::<Fees<0, false>>();
    assert_eq!(fees, "0");
    assert!(format!("{outcome:?}").contains("leaves its record due as before"));
}

#[test]
fn missed_periods_are_caught_up_one_call_each() {
    assert_eq!(charge::<Fees<10, false>>(), (Ok(0), "2".into()));
}

#[test]
fn a_long_job_is_called_again() {
    assert_eq!(charge::<Fees<0, true>>(), (Ok(1), "5".into()));
}
