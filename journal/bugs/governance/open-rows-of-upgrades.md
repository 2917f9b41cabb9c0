# Known faults of upgrades that have no fix

Models found these by reading and by trials of 0.7.0.

| Id | Verdict |
|---|---|
| K62 | Open. No node keeps the state of H-1 through a restart, and [keeping it unasked was rejected](../storage/archive-copies-damage.md). The runbook's snapshot serves the audit |
| K67 | Open. An export that is cut after a row has the bytes of a smaller ledger's whole export, so [only a new format could show it](../import/known23-killed-export-imports.md) |
| K68 | Open. A joined file has the bytes of a plain one whose text only looks escaped, [which import must take](../import/import-keeps-escapes-and-guards.md) |
| K70 | Open. The only fix known lets [the slowest peer decide a validator's disk](../storage/sync-that-never-ends.md) |
| K89, K96 | No fix is possible, since those protocols are frozen. `upgrade protocol` ends both |
| K90, K95 | No fix is possible for a module that runs, since every validator must get its results. The next upgrade ends both |
| K91 | No fix is possible: without the blocks or the hold, equal bytes show no rewrite. The default refuses |
| K94 | Open. A quorum's tips show what they have applied, and not what they have voted for |
| K98 | Open. No check can tell whether an author's job ends. `upgrade hold --kind due` stops one |
| K99 | Seen once, with no logs, and not tried again |
| K100 | Open: [comparing two conversions reads an account whole](../checks/tools-memory.md) |
| K101 | Open. The trial cannot tell an undeclared change from a mistake |
| K102 | No fix is possible: any lock height has a last moment, and the command reports a cancellation that missed it |
| K112 | Open. `rehearse/way_back.rs` never reads its pool's traps. No shipped module shows it |
| K115 | Open, by reading. A header does not say whether the sweep or a call ended the migration in F, so the reference refuses the next layout there. `verify` fails only if the module's upload is in that block too |
