# A review of 0.5

A model that wrote none of the change since 0.4.0 reviewed it before the release. The review was short and mostly reading, so it is no audit.

## How time is counted

The first run on 60 machines took 78 s, and that is counted fairly. `migration_seconds` starts at the stamp of H-1, and staging starts only once
that block is committed. By one validator's log, 78.15 s lay between its commits of H-1 and F. All 60 showed and timed every block, the longest took
1,618 ms, and `recovery_ms` was 0 in all 1,860 log lines.

Outside the total were staging, the warming of the page cache before H, and up to 391 ms a block of steps that were adopted ahead and not taken.
That run's build was older than the last changes to the pace.

## Found and fixed

| Fault | Fix |
|---|---|
| Any node that saw no commit for three slots could leave its waits for staging out of its time. So a stall of the chain excused healthy validators, and a slow one could renew its own excuse | Only a start, or an absence while the chain went on, begins a recovery |
| The judge never read `recovery_ms` | The report gives it for each node, with a note |
| A decided call was forgotten when its motion expired. A second draft with a later expiry could then run it again | Forgetting a decision voids the single actions drafted before it. See [protocol versions](../decisions/protocol-versions.md) |
| `load` took a call that expired under a hold for a lost one. So the drill's test ignored every lost payment | It is `set_aside` if a hold of its kind covered one of its last three blocks. The test ignores none |

## Tests that changed

| Test | As strict? |
|---|---|
| Block H's share of the budget | **No.** It was under 90%, became under 100%, and is now under 95%. In return it demands every call up to a higher cost |
| A half-speed validator in full blocks; the lowest of many noisy reports | They had lost their bounds of 81% and of 15 and 20 steps. Those are back |
| What liars can cost the sweep | **No, by design.** They could halve it, and can now cut it to a quarter, or an eighth in a full block |
| An overload at the door | Yes. It offers twice the calls and demands twice as many in each block |
| The pinned chains | Yes. They run under protocol 1 with 0.4.0's modules, and their hashes are unchanged |
| Fault tests of consensus, the store and devnets | Yes. No limit, timing or seed changed in the diffs that were read |
| Refusing a stranger's keys, or a peer list that differs from the genesis | Removed, since a newcomer has both |

## Tried

A network of four that 0.4.0 founded was restarted on this binary in mid-migration, and took protocol 2. Each validator was then replaced under
50 transfers a second. All 3,469 transactions became final, and a proof and `verify` passed from the chain id alone. That was one run, by hand:
the suite replaces validators only on a new network, and runs no `verify` after it.

Reading found no fork or wrong answer in parallel calls, adoption, handovers, the drafting of a recovery or the rules for coming back.
The store, state sync, the pool and the simulation were not read.

## Left

- A node that falls behind and skips blocks gets a note in the report, and the run still passes. The design counts that as an overrun. So quote
  a figure only if `unchecked_blocks`, `untimed_blocks` and `recovery_ms` are 0 on every node that no fault hit.
- A recovery lasts as long as the node replays. A restarted node that never catches up stays excused.
- A block can wait four slots for a cold node's warming, outside its total.
- The fingerprint covers only the table of rules. One pinned chain guards weights, gas and records, and it has no check of totals, correction or change of roster.
- One reason is still English in every protocol: an input over the machine's limit, in `vm/src/machine/mod.rs`. Whether a block can reach it was not established.
- Adding a member and removing it are different subjects. So an older motion that a quorum signed can undo a newer one, until it expires.
- A cancellation names no target. If the change that its signers meant has ended, it withdraws an older one that is pending.
- Only the latest correction is remembered. If operators authorize A, then B, then A again, A's calls are offered a second time.
- The Python client checks no seals, so it follows no handovers. It trusts its nodes, and points to `stepwise proof`.

## The faster hot path

A second model, which wrote none of it, read the changes from 1851e12 to 2601af9. It too mostly read, so this is no audit.

**One fault could give a wrong answer, and is fixed.** An edit looked twice at where a page was: to fetch it, and to patch it. If a commit wrote the page in between,
the patch was made against no bytes. That needed a page small enough to fit in a patch: about 128 bytes of headers, or 512 of another range. The cache then gave a wrong page
without checking its hash, so a deleted item came back. An edit now patches only the record that it fetched. No release had the fault.
`a_page_that_is_committed_during_its_edit_comes_out_right` failed in its second round of 200. It races two threads, so on one core it may miss.

After the fix, a throwaway test made 36,325 commits of random recent forks while another thread edited and cleaned forks. Every commit passed the store's audit, and about a sixth were read back from a copy of the disk.

| Read | What was looked for, and not found |
|---|---|
| Indexes, deltas, the tally, the cleaner, the caches, spooled excerpts | A base that is removed or miscounted, a stale inner hash, a second such race |
| Calls run ahead, batches, a leader's late calls | A result or a weight that depends on threads, or on how a block is cut |
| The census | A state that it speaks for wrongly, after a fork, a repair or a restart |
| The write set, the quick check of totals, three `unsafe` blocks | A changed outcome, or a reference that outlives its call |
| Signatures | One that passes without being equal in every byte to a checked one, or a result that is used before the check |
| Early proposals | A stamp that a 0.4.0 voter refuses. It waits for it |
| The choice between replay and state sync | A broken history, or a state that is given up before a peer has offered one |

No network was run, the libraries' sources were not read, and neither were the changes to the command line, the load generator and the Python client.

Two risks remain. Cached pages and inner hashes are not checked again, so a wrong byte in memory shows only as a root that differs from the peers'.
And a block's calls run before its signatures are checked, so a lying leader can have the others run unsigned calls, whose result they drop.
