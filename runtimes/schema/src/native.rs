//! The checks of `stepwise runtime check`, on native code.

use crate::{Description, Expectations, Module, Records, Review, Subject, TRAPPED};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use stepwise_abi::{self as abi, Block};
use stepwise_sdk::{PublicKey, Result, Runtime, Signer, describe::Described, testing::TestLedger};

type Outcome<T> = std::result::Result<T, String>;

/// Panics unless the examples in the crate's `upgrade.toml` hold, and `New` changes only what that file declares.
///
/// `convert` is [`TestLedger::upgrade`] or [`TestLedger::fold`], or calls [`TestLedger::switch`]. It is tried on
/// several values of every field that `Old` stores. Whether each addition has its example is left to
/// `stepwise runtime check`, which also knows the errors.
#[track_caller]
pub fn check_upgrade<Old: Described, New: Described>(
    convert: fn(&TestLedger<Old>) -> Result<TestLedger<New>>,
) {
    let review = || -> Outcome<Review> {
        let stated = Expectations::read(Path::new(Expectations::FILE))?;
        let earlier = Expectations::read(stated.inherits().ok_or("upgrade.toml needs `inherits`")?)?;
        let old = Native::<Old, Old>(|ledger| Ok(ledger.switch()));
        let old = Subject { description: &describe::<Old>(earlier)?, module: &old };
        Ok(Review::of(
            Some(old),
            Subject { description: &describe::<New>(stated)?, module: &Native(convert) },
        ))
    };
    let Review { failed, undeclared, .. } = review().unwrap_or_else(|why| panic!("{why}"));
    let problems = Vec::from_iter(undeclared.iter().chain(&failed).map(ToString::to_string));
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
        let mut ledger = ledger::<R>(records, Block::default());
        caught(|| ledger.import(account, row)).map(|()| *records = ledger.into_bodies())
    }

    fn call(&self, records: &mut Records, block: Block, signer: abi::Signer, call: &str) -> Outcome<()> {
        let mut ledger = ledger::<R>(records, block);
        let ran = caught(|| match signer {
            abi::Signer::Member(key) => ledger.call(Signer::Member(PublicKey(key)), call),
            abi::Signer::Operators => ledger.call(Signer::Operators, call),
            abi::Signer::Schedule => ledger.call_due(call),
        });
        ran.map(|()| *records = ledger.into_bodies())
    }

    fn query(&self, records: &Records, block: Block, query: &str) -> Outcome<String> {
        caught(|| ledger::<R>(records, block).query(query))
    }

    fn convert(&self, old: &Records) -> Outcome<Records> {
        caught(|| self.0(&ledger(old, Block::default()))).map(|converted| converted.into_bodies())
    }
}

fn ledger<R: Runtime>(records: &Records, block: Block) -> TestLedger<R> {
    let mut ledger = TestLedger::from_bodies(records.clone());
    ledger.set_block(block.height, block.time_ms);
    ledger
}

/// Turns a panic into an error, as the host does.
fn caught<T>(run: impl FnOnce() -> Result<T>) -> Outcome<T> {
    catch_unwind(AssertUnwindSafe(run)).map_err(|_| TRAPPED)?.map_err(|error| error.to_string())
}
