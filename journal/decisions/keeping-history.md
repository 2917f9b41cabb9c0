# Packing the history, and archiving it

## Half the bytes

A transfer took 286 bytes, counting its share of hold operations, and postings add to that. In a block of 15,907 calls of standard traffic on a million accounts, each call had 217 bytes of body and 41 of receipt.

| Body, in bytes a call | Zstandard 1 | Zstandard 3 |
|---|---|---|
| Compressed whole | 123 | 114 |
| Signatures and nonces | 80 | 80 |
| Signers alone | 9.3 | 7.7 |
| Calls alone | 14.6 | 16.3 |

So columns give about 102, and leave half of the bytes out of the compressor. With each receipt's id of 32 bytes that is still 148 a transfer before postings, so the ids had to go. They follow from the transactions.

| Option | Verdict |
|---|---|
| No ids anywhere | A start would hash up to five million transactions, and a synced node has no bodies for its window |
| Rewrite old files in the background | Nothing in the budget, but more writes, another task, and new states after a crash |
| **Pack the receipts with the body, and drop the plain ones early** | The layout stays. Plain receipts take a 128th of the history's budget, or the last 116 blocks |

In 30 s of standard traffic, 90,000 transfers then took 12.0 MB with their postings, or 133 bytes each, where 0.6.0 took 25.9 MB. A commit also writes 74 bytes of plain receipts for each.

The first version packed from a node's first start. But a validator may go back to 0.6.0, so packing waits for protocol 4, which rules that out anyway.
The writer checks only the first id of a block against its transaction, to spare the budget. The archive checks all of them.

## The archive

| Option | Verdict |
|---|---|
| Upload the history's own files | Their bounds differ between nodes and between the three logs, and a file need not end in a seal |
| A catalogue that is rewritten | A second thing to keep in step, and no use in a write-once bucket |
| **Files named by their heights, each ending in a seal** | A listing shows gaps, writers need no lock, and each file can be checked from the chain id |

`verify` and a restore read an archive as one more peer, so they have no checks of their own for it. Only clients' and peers' reads fall back on it. A node's own start never does, or an outage of the bucket would stop it.
A node that has pruned a header trusts the file's seal. Validators that have left can forge that for their own epoch, and only `archive check`, which follows every link, would notice.

Without keys, `object_store` asks the cloud's metadata address. So missing keys are refused before its client is made.

Tests found three faults. The genesis document reads to the end of its input, so it must come last in a file. A state sync's window hid the seals of blocks that had been set aside, which were then pruned unarchived.
And SeaweedFS lists nothing after an empty name under a prefix, so a full archive looked empty. No mock would have shown that.

[A later run](../runs/runs-from-0.5-to-0.7.md#other-times) of `history_bytes`, on 2 million accounts, gave the same 133 and 74 bytes. Packing lengthened an append from 7 to 12 ms on a fast disk, and shortened it from 53 to 43 ms at 125 MiB/s.
