# A payment has one identity, whatever its start

**The problem.** An id covers the start. On 0.8.0 one signer, expiry, nonce and call paid three times: with two starts, and with none. Only the supplied clients guarded against that, and a bank may write its own signer.

**The rule.** The *identity* is the id of the copy with no start. Under protocol 6 a block that holds a second transaction of one identity is invalid, and a node answers for a later copy with the first one's outcome.

| Option | Verdict |
|---|---|
| Refuse a transaction whose nonce does not name its start | It needs no state, but breaks every signer that follows the API's page with random nonces |
| Make the identity the id | Every client computes the id from the signed bytes |
| Give a later copy a receipt of its own | `failed` invites a new payment, and `succeeded` shows a payment twice in the feed |
| Load stored identities into memory 100 blocks before they expire | Any number of outcomes can share one expiry, so that block's work has no bound |
| **File by expiry and identity, and look there only while some stored expiry is within 100 blocks** | Chosen. Without long-lived payments it costs one seek for each block. With them, each ordinary call costs a lookup for 100 blocks before each of their expiries, which no weight charges yet |

**What it costs.** A later copy may have a longer life than the first, and must never be called expired. So an outcome is kept as for the longest life, a million blocks past its expiry. Its weight already allowed that.
The state does not keep ordinary outcomes. So before `/v1/outcome` calls a long-lived transaction expired, the node searches 100 blocks for the copy with no start, unless the nonce names the start. If it lacks one of them it says `unknown`, where 0.8.0 said `expired`.

## Payments that ran before protocol 6

The state has only their ids, filed under the height `2 * expires - starts + 100`. With a copy's expiry, each such height gives one start to try.

| Option | Verdict |
|---|---|
| Try them in the block | A member can open a million different lives, and every call would pay for that |
| Refile them from their signed bytes | It needs a new message, and blocks of up to 69 days ago, which validators have pruned |
| Try all of them when a client sends a transaction | It is exact, but the same member would stop every pool |
| Refuse what would need too many tries | That member would shut out every bank with a signer of its own |
| **Try 256 when a client sends a transaction whose nonce names no start** | Chosen. It works under protocols 4 and 5 too |

**Since 0.10.0** a node [refuses where it cannot know](../bugs/privacy/older-payment-ran-again.md), and blocks of protocol 7 search too.
