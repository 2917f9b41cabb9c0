# Faults that no release can fix (K89, K90, K91, K95, K96, K102)

Models found these. Each was read again, for a place where a node or a command could refuse.

| Id | Fault | Why it stays | What refuses or ends it |
|---|---|---|---|
| K89 | Below protocol 3, a lying leader can misuse a correction or a cancellation | Such a block is valid there. A node that refused it would fork from older releases, and could not replay stored history | [No command drafts an upgrade or a correction there](drafts-before-protocol-3.md) |
| K96 | Below protocol 4, new items can outrun a ceiling | The cursor is part of each block's result | There is no ceiling by default. [`upgrade pace` or `upgrade protocol` ends it](../budget/new-holds-starve-the-sweep.md) |
| K90 | A running module without `stepwise-buckets` can create money | Such a module declares no issue, so a check of totals would fail its sound calls too | [No such module is proposed or stored any more](../corrections/known16-unchecked-module-mints.md) |
| K95 | A huge hold traps in 0.6.0's modules | The error is in the block's receipts. The call fails either way | [Every later module has the fix](../clients/huge-hold-traps.md) |
| K91 | A correction can overwrite a record that was written again with equal bytes | Without the blocks and the hold, the two ledgers are the same bytes | [The commands refuse](../corrections/reused-hold-id.md), unless an operator gives `--assume-untouched` or `--without-hold` |
| K102 | A cancellation can miss the lock height | No bound on delays holds, so any deadline can be missed | The command then fails, and names the lock height |

K102's wait of 20 s on a node of 0.6.0 is gone, with the code that served such nodes.
