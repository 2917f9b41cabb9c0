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
| A decided call was forgotten when its motion expired. A second draft with a later expiry could then run it again | Forgetting a decision voids the single actions drafted before it. See [protocol versions](protocol-versions.md) |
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
