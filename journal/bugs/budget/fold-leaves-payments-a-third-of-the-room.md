# A fold of Marrow's own data left payments a third of the room

**Found** by a model that ran 0.9.0 on 11 GB. Blocks held 1,300 to 6,500 of 20,000 calls, and payments waited up to 117 s. In its script, 7,310 of 24,441 calls expired.

**Cause.** The first call on an old account stored all its entries again, and paid for that and for reading them from the disk out of the calls' room.

**Fix.** From protocol 7 on, [a payment only amends the header](../../decisions/amended-headers.md), and a fold's reads of the disk have a room of their own. In the script none of 27,774 calls expired, though its first 60 blocks held only 170 of 220.

**Tests.** `engine/tests/engine/amendments.rs`, and `amended_accounts_have_the_rows_that_the_sweep_will_give_them`. The property tests of folds and of staging now run through amended accounts.

**Cost.** A touched header is stored twice until the sweep passes. The dearest block of a fold has less margin on the minimum disk. [The first payment on an account](../pool/price-of-a-fold.md) still reads its entries.
