//! Marrow v4 in which payments respect each member's limit. The layout is v4's, so enacting it starts no migration.

#![no_std]

extern crate alloc;

use alloc::string::String;
use marrow_common::rows::Row;
use marrow_v4::registers::{POSITION, Part};
use marrow_v4::{Account, Call, LayoutV4, MarrowV4, Query, calls::Payer};
use stepwise_sdk::{Imported, Layout, Ledger, Places, Record, Register, Result, Runtime, Signer};

#[cfg(feature = "module")]
stepwise_sdk::export_runtime!(MarrowV4_1);

/// Has the host fail the call if it leaves its payer with fewer available cents than the limit.
pub fn respect_limit(ledger: &mut Ledger<impl Layout>, payer: Payer) {
    if let Some(member) = payer {
        ledger.require_at_least(POSITION, Part::Headroom.of(member), 0, "over the member's limit");
    }
}

/// The rules of v4.1.
pub struct MarrowV4_1;

impl Runtime for MarrowV4_1 {
    const NAME: &str = "marrow-v4.1";
    const NEEDS: &[Register] = &[POSITION];
    type Layout = LayoutV4;
    type Call = Call<LayoutV4>;
    type Query = Query;
    type Row = Row;

    fn prepare(call: &Self::Call, places: &mut Places) -> Result<()> {
        call.prepare(places)
    }

    fn execute(ledger: &mut Ledger<LayoutV4>, signer: Signer, call: Self::Call) -> Result<()> {
        call.execute(ledger, signer).map(|payer| respect_limit(ledger, payer))
    }

    fn due(ledger: &mut Ledger<LayoutV4>, schedule: Register, record: Record<LayoutV4>) -> Result<()> {
        MarrowV4::due(ledger, schedule, record)
    }

    fn query(ledger: &Ledger<LayoutV4>, query: Query) -> Result<String> {
        MarrowV4::query(ledger, query)
    }

    fn import(header: Option<Account>, row: Row) -> Result<Imported<LayoutV4>> {
        MarrowV4::import(header, row)
    }

    fn export(record: Record<LayoutV4>) -> Result<String> {
        MarrowV4::export(record)
    }
}
