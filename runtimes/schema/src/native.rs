//! The checks of `stepwise runtime check`, on native code.

use crate::{Description, Expectations, Module, Records, Review, Subject, TRAPPED, with_pots, without_pots};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use stepwise_abi::{self as abi, Block};
use stepwise_sdk::{Layout, PublicKey, Result, Runtime, Signer, describe::Described, testing::TestLedger};

type Outcome<T> = std::result::Result<T, String>;

/// Panics unless the examples in the crate's `upgrade.toml` hold and cover each addition, and `New` changes only what
/// that file declares.
///
/// `convert` is [`TestLedger::upgrade`] or [`TestLedger::fold`], or calls [`TestLedger::switch`]. It is tried on
/// several values of every field that `Old` stores. Only `stepwise runtime check` knows the errors, and demands
/// their examples.
#[track_caller]
pub fn check_upgrade<Old: Described, New: Described>(
    convert: fn(&TestLedger<Old>) -> Result<TestLedger<New>>,
) {
    let review = || -> Outcome<Review> {
        let stated = Expectations::read(Path::new(Expectations::FILE))?;
        let Some(earlier) = stated.inherits().map(Expectations::read).transpose()? else {
            // A ledger's first version follows no other.
            (Old::NAME == New::NAME).then_some(()).ok_or("upgrade.toml needs `inherits`")?;
            let first = Subject { description: &describe::<New>(stated)?, module: &Native(convert) };
            return Ok(Review::of(None, first));
        };
        let old = Native::<Old, Old>(|ledger| Ok(ledger.switch()));
        let old = Subject { description: &describe::<Old>(earlier)?, module: &old };
        Ok(Review::of(
            Some(old),
            Subject { description: &describe::<New>(stated)?, module: &Native(convert) },
        ))
    };
    let review = review().unwrap_or_else(|why| panic!("{why}"));
    let problems = Vec::from_iter(review.problems().map(ToString::to_string));
    assert!(problems.is_empty(), "{}", problems.join("\n"));
}

fn describe<R: Described>(expectations: Expectations) -> Outcome<Description> {
    let schema = serde_json::from_str(&caught(R::schema)?).map_err(|error| error.to_string())?;
    Description::new(schema, expectations)
}

/// The runtime `R`, with its conversion from `Old`.
struct Native<Old, R>(fn(&TestLedger<Old>) -> Result<TestLedger<R>>);

impl<Old: Runtime, R: Runtime> Module for Native<Old, R> {
    fn import(&self, records: &mut Records, account: &str, row: &str) -> Outcome<()> {
        let mut ledger = ledger::<R>(records, Block::default())?;
        caught(|| ledger.import(account, row)).map(|()| *records = stored(ledger))
    }

    fn call(&self, records: &mut Records, block: Block, signer: abi::Signer, call: &str) -> Outcome<()> {
        let mut ledger = ledger::<R>(records, block)?;
        let ran = caught(|| match signer {
            abi::Signer::Member(key) => ledger.call(Signer::Member(PublicKey(key)), call),
            abi::Signer::Operators => ledger.call(Signer::Operators, call),
            abi::Signer::Schedule => ledger.call_due(call),
        });
        ran.map(|()| *records = stored(ledger))
    }

    fn query(&self, records: &Records, block: Block, query: &str) -> Outcome<String> {
        caught(|| ledger::<R>(records, block)?.query(query))
    }

    fn convert(&self, old: &Records) -> Outcome<Records> {
        caught(|| self.0(&ledger(old, Block::default())?)).map(stored)
    }
}

fn ledger<R: Runtime>(records: &Records, block: Block) -> Outcome<TestLedger<R>> {
    let (bodies, pots) = without_pots(records, R::Layout::REGISTERS)?;
    let mut ledger = TestLedger::from_bodies(bodies);
    *ledger.pots_mut() = pots;
    ledger.set_block(block.height, block.time_ms);
    Ok(ledger)
}

fn stored<R: Runtime>(mut ledger: TestLedger<R>) -> Records {
    let pots = std::mem::take(ledger.pots_mut());
    with_pots(ledger.into_bodies(), pots, R::Layout::REGISTERS)
}

/// Turns a panic into an error, as the host does.
fn caught<T>(run: impl FnOnce() -> Result<T>) -> Outcome<T> {
    catch_unwind(AssertUnwindSafe(run)).map_err(|_| TRAPPED)?.map_err(|error| error.to_string())
}
