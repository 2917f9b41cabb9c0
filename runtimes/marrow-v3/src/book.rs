//! The methods of [`Book`](marrow_common::Book) that layout 3 and its successors share.

/// For a header with the fields `money` and `hold_counts` of layout 3: `owner`, `purse`, `set_purse`,
/// `check_currency`, `prefetch_currency` and `store_counted`.
#[macro_export]
macro_rules! money_in_header {
    () => {
        fn owner(account: &Self::Header) -> PublicKey {
            account.money.owner
        }

        fn purse(account: &Self::Header, currency: Code) -> Purse {
            LayoutV2::purse(&account.money, currency)
        }

        fn set_purse(account: &mut Self::Header, currency: Code, purse: Purse) -> Result<()> {
            LayoutV2::set_purse(&mut account.money, currency, purse)
        }

        fn check_currency(ledger: &Ledger<Self>, currency: Code) -> Result<()> {
            if currency == Code::ORIGINAL { Ok(()) } else { Currency::read(ledger, currency).map(drop) }
        }

        fn prefetch_currency(currency: Code, places: &mut Places) {
            LayoutV2::prefetch_currency(currency, places);
        }

        fn store_counted(
            ledger: &mut Ledger<Self>,
            account: &str,
            header: &mut Self::Header,
            currency: Code,
            change: i64,
        ) -> Result<()> {
            $crate::holds::count(&mut header.hold_counts, currency, change);
            ledger.set_header(account, header)
        }
    };
}

/// For [holds that are kept by currency](crate::holds): `prefetch_hold`, `find_hold`, `next_hold`, `store_hold`
/// and `remove_hold`.
#[macro_export]
macro_rules! holds_by_currency {
    () => {
        fn prefetch_hold(account: &str, id: &[u8], currency: &Code, places: &mut Places) {
            $crate::holds::prefetch(account, id, *currency, places);
        }

        fn find_hold(ledger: &Ledger<Self>, account: &str, id: &[u8]) -> Result<Option<Self::Entry>> {
            $crate::holds::find(ledger, account, id)
        }

        fn next_hold(
            ledger: &Ledger<Self>,
            account: &str,
            after: &[u8],
        ) -> Result<Option<(Vec<u8>, Self::Entry)>> {
            $crate::holds::next(ledger, account, after)
        }

        fn store_hold(ledger: &mut Ledger<Self>, account: &str, id: &[u8], hold: &Self::Entry) -> Result<()> {
            $crate::holds::write::<Self>(id, hold, |key, entry| ledger.set_entry(account, key, entry))
        }

        fn remove_hold(ledger: &mut Ledger<Self>, account: &str, id: &[u8], currency: Code) -> Result<()> {
            $crate::holds::remove(ledger, account, id, currency)
        }
    };
}
