# A huge block weight stopped the chain for good

**Found by** a model, testing 0.9.0 from outside.

**How it showed.** `upgrade block-weight 9223372036854775807` passed. At the next migration all validators aborted with "attempt to add with overflow", and again at every start.

**Cause.** The sweep's allowance saturated, and one was added to it. The motion had no upper bound, and nor had most other numbers.

**Fix.** The sum saturates, so a chain that has such a weight goes on. The start of protocol 7 brings its weight within the bounds.
`limits/bounds.rs` bounds every number. From protocol 7 on a block with a motion past a bound is invalid, and so is such a genesis. Under every protocol, commands sign none, pools and leaders take none, and no command founds such a chain.

| Number | Least | Most |
|---|---|---|
| A motion's block weight | Four steps, and from protocol 7 on 20 transfers | 400,000 transfers |
| Heights, expiries, counts and a ceiling on items | As before | 2^53 - 1 |
| A founding block time | 100 ms | 10 minutes |
| A founding block weight | 20 transfers | 400,000 transfers for each 100 ms |
| A founding step | 1,000 | A quarter of the block |
| Founding notices | Above the lead | 100 million blocks |

**Twins.** A shorter block time could leave a block too light for one transfer: 4 transfers a second at 100 ms are 40,000. From protocol 7 on a block keeps the weight of 20. `owes_levelling` could overflow in a replay under a very high H.

**A trap.** A cancellation expires with its target. If its expiry were bounded, a change that 0.9.0 had authorized for the height 2^64 - 1 could never be withdrawn. So that expiry has no bound of its own.

**Tests.** `crates/ledger/engine/tests/engine/bounds.rs` tries each number past its bound, and migrates at both ends of it.

The script holds, since the weight is refused, and so is that of its control. With the largest weight that is allowed, the migration runs. With `FOUNDED_BY_OLD=1` it waits for protocol 6, so a copy that waits for 7 was run, and held.

**Cost.** A motion that was written by hand with a larger number, such as an expiry that means "never", has to be drafted again.
