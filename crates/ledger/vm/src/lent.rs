//! Lends the ledger to the host functions for one call. wasmtime's store can only hold `'static` data.

#![allow(unsafe_code)]

use crate::host::Host;
use crate::ledger::{Interrupt, Session};
use crate::{Failure, PlaceRef};
use std::borrow::Cow;
use std::ptr::NonNull;
use stepwise_types::reason::Reason;
use wasmtime::Store;

/// The running call's session, if it has one.
#[derive(Default)]
pub(crate) struct LentSession(Option<NonNull<Session<'static>>>);

// SAFETY: it holds a pointer only during `lend`, which keeps the store on the lending thread.
unsafe impl Send for LentSession {}

/// Lets the host functions use `session` while `call` runs.
#[inline]
pub(crate) fn lend<T>(
    store: &mut Store<Host>,
    session: Option<&mut Session>,
    call: impl FnOnce(&mut Store<Host>) -> T,
) -> T {
    struct Loan<'a>(&'a mut Store<Host>);
    impl Drop for Loan<'_> {
        fn drop(&mut self) {
            self.0.data_mut().session.0 = None;
        }
    }
    store.data_mut().session.0 = session.map(|session| NonNull::from(session).cast());
    let loan = Loan(store);
    call(loan.0)
}

impl LentSession {
    pub(crate) fn with<T>(
        &mut self,
        act: impl FnOnce(&mut Session) -> Result<T, Interrupt>,
    ) -> Result<T, Interrupt> {
        let mut session = self.0.ok_or_else(|| Failure::trapped(Reason::NoLedger))?;
        // SAFETY: `lend` holds the only reference to the session until it clears the pointer, even
        // when unwinding. `act` must accept any lifetime, so it cannot rely on the false `'static`.
        act(unsafe { session.as_mut() })
    }

    /// [`Session::get`], whose result may borrow from the session.
    pub(crate) fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Interrupt> {
        let mut session = self.0.ok_or_else(|| Failure::trapped(Reason::NoLedger))?;
        // SAFETY: as in `with`. The result borrows `self`, so it is gone before `lend` clears the pointer.
        unsafe { session.as_mut() }.get(place)
    }
}
