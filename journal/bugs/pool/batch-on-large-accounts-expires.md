# A call demanded its large accounts one at a time

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** A batch over 32 large accounts expired on an idle chain, with never more than one job open.

**Cause.** A call stops at the first account that is being converted, and only that one was demanded. Each further one cost a round of two blocks.

**Fix.** The leader asks for every large account that the call names. A pool holds a call back only once all of them have been asked for. It needs no new rule, so it holds under protocol 2.

**Test.** `a_call_asks_for_all_its_large_accounts_at_once` in `crates/ledger/engine/tests/engine/fold.rs`.

**Cost.** None. An account that a call touches without naming it still costs a round.
