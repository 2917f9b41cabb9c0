# A copy of an old payment makes a chain of two releases lose blocks

**Open, and new with 01a37a44.** A model found it while testing that fix. Nothing was paid twice.

**How it shows.** A chain reaches protocol 6 while some validators run 0.9.0, and one of those holds a copy of a payment that ran under protocol 5. It forwards the copy, and puts it in each block that it leads. Updated validators withhold their votes, so each such view times out.

| Validators | Blocks made | With another payment in its place |
|---|---|---|
| Two of 0.9.0 and two updated | 23 and 16 of 80 | 80 of 80 |
| Three of 0.9.0, one of them down | 5 of 40, with reads refused as stale | 40 of 40 |

**Why the fix stays.** Without it that copy [runs again](older-payment-ran-again.md), and a second payment is worse than slow blocks. By reading, the trouble ends when those validators are updated or the copy expires.

**What is done.** The log now names a repeated call among the causes of a withheld vote, and the changelog has the step. Neither is a fix. Giving up such a view at once would shorten the gaps. It has no test.
