# An account that changed hands unseen before protocol 6 gave its history away (L68, L69)

Both were known from reading, and L68 had two expected failures. [The earlier entry](../clients/k79-history-follows-the-account.md) has the background.

**Cause.** Where the state has no record, a node assumed that nothing had moved: at a tried upgrade, at every call of protocol 4, and at the two kinds of call that protocol 5 overlooks.

**Fix.** A node serves a member those blocks only on evidence, and otherwise refuses up to the last doubtful one.

| What may have moved an account | Evidence that it did not |
|---|---|
| An upgrade | 0.8.0's comparison, or a trial of one of Marrow's released modules, which the node knows by hash |
| A member's or a scheduled call under protocol 4 | The module is Marrow's |
| The same under protocol 5 | The module is Marrow's, or its schema has one key in a header, so that a new owner changes over 16 bytes |
| An operators' call under protocol 4, or under 5 after a correction | The module is Marrow's, and the call, which the state keeps, corrects no header |

| Option | Why not |
|---|---|
| Refuse every block before protocol 6 | Marrow's members would lose all their history, for modules that are known to keep owners |
| Run the old converter on sample headers | That is the trial again, and it is the rare item that goes wrong |
| Replay the old blocks and compare | It needs the state before each upgrade, which nodes have pruned |

**Tests.** In `server/src/routes/feed/owner_tests.rs`, the two former expected failures and the three after them.

**Cost.** On an older chain with modules of its own, members lose their feeds and statements up to its last upgrade before protocol 6, and for all blocks of protocol 4. Operators can still read them by account.

**What remains.** A module of protocol 5 whose header has one key, and whose rows take the owner from something else, such as a table in its code, is still trusted for its payments.
