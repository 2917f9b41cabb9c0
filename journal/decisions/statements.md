# The index of statements is a seed plus postings, in fjall

A statement needs balances at both ends of a period, and must never leave a block out, whatever has happened to the follower.

## The store

Each transfer adds three records under random keys: two accounts and an id. That suits a log-structured tree, and not a B-tree such as redb or SQLite, which rewrites a page for each. RocksDB would add a large C++ build.
fjall is pure Rust. Only it was built.

## Balances

| Option | Why not, or why |
|---|---|
| The nearest posting's amount, or else the present state | Before a gap, nothing tells which assets an account held without moving them. Entries give only their own amounts |
| A running total with each posting | One random read for each posting, which a ledger larger than memory cannot afford |
| **Every balance of one state, plus or minus the changes since** | It costs one reading of the whole state for each unbroken run. The index can also grow backwards, so a follower that starts late, or gets missing blocks, closes its gaps |

The first design took a header's last `after` as its balance. A fold may move money between an account's entries and its header with no posting, which that would count twice. So changes are summed for each stretch between two upgrades.

## Losses

Undoing blocks would also have to undo a seed. Runs are therefore never changed. Each question cuts them down by the recoveries and headers that the node has at that moment, so no answer can race with the indexer. The abandoned records stay on disk.

## Dates

Timestamps can go back. If a day began at the first block stamped in it, one stamp in 2099 would make every later day empty, which is a short statement. So a day ends at the last block stamped in it or earlier.

## The mirror

It is Python, since it then shares the client's failover, witnesses and certificates, and adds nothing to the node's build. It adds each posting's change, and does not store its `after`, for the reason about folds above.
Its first version took the hash of block 0 from a genesis folder, which no chain shares, and so never started.

The simulator checks postings, but does not run the index, whose store has threads and files of its own. The index's tests use scripted chains and real processes.

## Measured

[The feed](../runs/runs-from-0.5-to-0.7.md#postings-and-statements) gave 224,000 to 312,000 calls a second after standard traffic, and 220,000 to 231,000 after larger blocks. The aim was 250,000, which two of those six reads reached. The index kept up with 10,000 transfers a second. The run for a page among 100 million postings gave no result in 11 minutes.

## Corner cases of postings and statements

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

Its postings have an `entry`, which is the hold's sub-key in hex, and their amounts are those of that one hold. An upgrade may change sub-keys or merge holds with no posting, since that changes no balance.

| A call's `origin` | It is |
|---|---|
| `member` | A signed transaction |
| `operators` | A motion's call |
| `schedule` | A call that the rules ran by themselves, such as a hold's expiry, interest or a redenomination |
| `correction` | A call that corrects a wrong conversion |
| `conversion` | Money that an upgrade moved from one account to a pot. All of these come first in the upgrade's first block, however long the migration takes |

The feed skips no conversion. If an account is parked in such an upgrade, the feed and new statements wait for its repair. Once a later upgrade has retired the pot, the feed answers 410 for that block.

An account's owner is the `owner` in its row. If a module lets that change, the account's whole history passes to the new owner.

With a member's certificate the feed is always filtered. Another's call then comes as an *excerpt*: `excerpt` is true, `nonce` is null, and `call` keeps only the JSON objects that name one of your accounts and at most one counterparty.
So you see the payer, the amount and the reference of your own leg of a batch, and not the other legs.
The node recognizes a leg by the ids in the postings. If a module accepts aliases, as `marrow-jobs` does, a leg that uses one can be missed or shown to another payee. Its postings are still right.

`--csv` prints a row for each balance and posting. There, a reference that a spreadsheet could take for a formula, or that begins with `'`, gets a `'` in front.

Without `--to`, it ends with the latest block. A day ends after the last block whose timestamp is in it or earlier, so consecutive days share no block and leave none out.
If wrong clocks have stamped blocks in the future, ask again once they are corrected: those blocks then count towards the day of the next sound one.

A crash or a restore leaves no gap, as long as the follower gets every later block. After a recovery that gives up blocks, no answer shows those blocks, and the follower reads every balance again.
A client believes the follower that answers, and gets no proof. Run two followers, so that one's outage leaves no gap in both.

A page has `limit` calls: 100 by default, and at most 1,000 or 4 MiB. Pass `next` as `after` until it is null. A member's certificate reaches only its own accounts and payments.

The mirror refuses a file that was made with another `--owner`. It stops with an error if a certificate narrows its feed, or if it meets money that its opening balances lack. A new member must open an account first.
