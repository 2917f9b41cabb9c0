# Postings ride with the receipts, and the sweep makes none

The feed gave a call's text and not its effect. In a model's trial of 0.6.0, a PostgreSQL copy got 769 of 5,006 balances wrong under a module whose calls it did not know.
The check of totals already had each written record's holdings before and after, so the questions were where to keep the differences, and how few bytes they could take.

## Where they are stored

| Option | Why not, or why |
|---|---|
| A Merkle root in the header, with the postings only on followers that ran the block | A node that fetches blocks without running them could not serve the feed. A tree costs two hashes a posting |
| A fourth log of the history | Sync, mending, archives and snapshots would each need a new part, and the commit another write |
| **Inside the receipts' record and hash** | All of those carry them unchanged. A state sync's window of receipts grows by half. One posting has no short proof |

A receipt has 41 bytes. Two postings in plain Borsh would add about 160, and with variable-length numbers but whole ids about 65. They take about 20, because an id is stored as its place in the call's text,
the names of asset and bucket are repeated only when they change, and so is the amount. These are counts from the format, for ids of 22 characters.

By `perf`, they took about 3% of a follower's processor time on a block at first, and over a third of their largest function was the byte-by-byte search for the id. With `memchr`, and with bytes appended as slices, they take about 2%. The two changes were measured only together.

A module without the section of buckets used to run with no audit. Under protocol 4 its holdings are read all the same, and a call fails if they cannot be. That broke one test, whose runtime gave garbage as holdings. It now gives real ones.

## Owners

Putting the owner in each posting needs a call of `export` for each written header, on every validator. So the owner is looked up when somebody reads, in the latest state. Only [changes of owner](../bugs/clients/k79-history-follows-the-account.md) are recorded.

## Conversions that give money to a pot

| Option | Why not, or why |
|---|---|
| Post when the sweep converts the account | Receipts would depend on the cursor, staging would have to carry postings, and a block could have millions |
| Derive them from an archive of H-1 | Only archive followers could serve the feed past H. This was the first plan |
| List them at F, from a record in the state | Payments between H and F would come before the conversion that they started from |
| **List them at H: from that record where the sweep has been, and by converting where it has not** | Any node gives the same list at once. A parked account stops the feed until its repair |

A filter that skipped other members' parked accounts would have spared them that wait. It was dropped, since a call's `index` would then depend on the filter.

## The feed's speed

Each page decoded its whole block and built every call of it, so a block of 18,000 calls was built 19 times. Blocks are now kept decoded, up to 64 MiB, and only a page's own calls are expanded.
