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

[The feed](runs-from-0.5-to-0.7.md#postings-and-statements) gave 224,000 to 312,000 calls a second after standard traffic, and 220,000 to 231,000 after larger blocks. The aim was 250,000, which two of those six reads reached. The index kept up with 10,000 transfers a second. The run for a page among 100 million postings gave no result in 11 minutes.
