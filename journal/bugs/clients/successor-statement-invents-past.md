# A successor chain gives statements and balances for times before it existed, and they are wrong

**Found** by a model, testing 0.7.0 from outside.

**Kind:** Wrong. **Promises:** STMT2 ("a period is answered whole or not at all"), STMT1, B4. **Takes:** plain use after `genesis from-snapshot`. No payment is lost.

An account gets 5,000. The operators then found a successor from a later snapshot, where it gets 7 more. The bank asks the successor's follower, by time.
**Expected:** 410, as for any period that the index lacks. **Got:** exit 0 each time.
- `balance --at` a time before the payment shows +5,000. Any earlier date gives the balance at the founding.
- The statement of the period around the payment has no posting, and opens and closes at +5,000.
- Today's statement opens at +5,000 and lacks the payment, so it does not continue yesterday's.

**Runs:** 2 of 2. The control asks the first chain's follower, and holds.

**Cause:** `last_before` in `crates/node/statements/src/period.rs` maps every time before block 1 to block 0, as if nothing had happened before that. Nothing asks whether the chain is a successor.
**Elsewhere,** by reading: `payment --reference R --from DAY` and Python's `statements.payment(id)` say that a confirmed payment never ran, just when banks look for payments to make again. A first chain that imported an older system's balances also gives them for any earlier date.

**Fix.** A successor answers 410 for a time before its first block, and for a search with no start that finds nothing. Giving the genesis a time lost, since existing successors have none.

**Test.** `a_successor_says_nothing_of_the_time_before_its_first_block`.

**Cost.** The founding day's statement needs `--from 1`. A first chain still gives its opening balances for any earlier date, since the manual's `--from TODAY` must work on a new one.
