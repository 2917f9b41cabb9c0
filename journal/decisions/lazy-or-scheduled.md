# Convert on access, by a sweep, or both

## The problem

After the enactment two layouts are stored for hours, and payments must go on. Other chains take one of two roads.
The Polkadot SDK sweeps and suspends transactions meanwhile. Its balances pallet and Aptos convert on access, and have
no end date. In 2024 Polkadot also showed what happens when new code meets old bytes: a query misread a record and
most validators crashed.

## Options

`experiments/lazy-or-scheduled` ran all three on the real engine: 2 million `standin` accounts (3,992,006 items),
19,800 calls and 6,000 reads a block, and 100,000 items swept a block. That is the same share of the state as a million
items a block on the full `standin`. The figures are counts, so one run of each is exact.

| Option | Finished after | Calls delayed | Extra blocks of wait: p99, worst | Reads refused |
|---|---|---|---|---|
| Sweep only; a call on an old item waits | 40 blocks | 257,912 of 792,000 (33%) | 17, 39 | 56,123 of 240,000 (23%) |
| On access only | Never: 18% done after 200 blocks | 0 | 0, 0 | 0 |
| **Both** | 40 blocks | 0 | 0, 0 | 0 |

At Marrow's size a sweep takes thousands of blocks, so under the first option a waiting payment would expire (a
projection: expiry is at most 100 blocks). The second leaves the old code and its layout in use for ever, and never
touches a hold that nobody releases.

Conversion on access converted 2.5% of the items, and did not shorten the migration by one block, since the cursor
still passes them. Its whole value is that nobody waits.

### On real processes

[experiments/pace-alternatives](../../experiments/pace-alternatives) puts the same three in the node. `scripts/stress steady` ran each
once at 4403a39: four validators with a core each, 4 million items, 1,000 transfers a second and the same seed.

| Option | Finished after | Finality p99 during | Reads refused | Accepted payments that expired |
|---|---|---|---|---|
| Sweep only | 222 s | 210 s | 30,307 | 107 |
| On access only | Never: 2.5% done after 21 blocks, and slowing | 6.3 to 6.6 s by block | 0 | 0 |
| **Both** | 48 s | 6.5 s | 0 | 0 |

The first row is worse than it need be. Its leaders kept time for calls that then could not run, and so swept little, and a waiting
call rests for up to 8 blocks. With both cured, payments would still wait for the cursor, for up to 48 s here and hours at Marrow.

## What we chose, and what follows from it

Both, with the host doing the conversion. A version on every item costs 2 bytes. In return:

- No author writes "is this record old?", and logic cannot see the cursor.
- A read converts in memory and stores nothing, so a query changes no state.
- The cost of converting on access goes to the block's weight, not to the call's gas. Otherwise a call could run out of
  gas or not, depending on where the cursor was.

A property test runs random ledgers and traffic twice, once with random step counts and restarts and once with everything
swept in the first block. Outcomes, answers and the final root must be equal, and equal to the offline migration's.

## Smaller decisions

**A step is a checkpoint.** Validators sweep before they know how many steps the leader will take. We first pictured
cutting one long parallel pass at the leader's number, which needs the converted items kept in a list and the trie built
afterwards, on the critical path. But a fork of the trie is one pointer. So a draft keeps the state after every step, and
serves any count up to what it has run at no cost.

**All headers, then all entries.** The starting design had one cursor in (account, sub-key) order across both ranges.
Conversion is per item, so order does not matter to the result, and one range at a time reads and frees files in order.
A conversion that restructures whole accounts will need the other order. We did not build it.

**No item outweighs a step.** With a true weight, an item whose conversion loops to its gas limit could be heavier than a
short block allows, and the cursor would stand before it for ever. Its weight is capped at one step. The cap understates
such an item, but the leader measures each step's time, which it does not fool.

**Governance counts approvals on chain.** A single message with a quorum of signatures would need no state, but 60
operators would have to pass a file around to pause a migration. On chain, each sends their own, and anyone can see who
has. An operator may be the first to approve only 8 open motions, and may always join others', so none can crowd out
the rest or lock themselves out.

**The offline reference counts those approvals too**, only to find the operators' calls, such as adding a currency. It
shares no other system state with the live chain.
