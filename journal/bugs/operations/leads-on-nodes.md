# Leads on nodes that led to no change

Models that wrote none of the code suspected these from reading. None has been shown, so none has a test that fails.

| Lead | What was found |
|---|---|
| A flipped bit in the stored `peers` | The state replaces that list at each start, and the handovers do if the state is damaged. `a_flipped_bit_in_the_stored_peers_keeps_no_validator_from_the_newcomer` passes. If both are lost too, the validator has only its `[peers]`, and says whom it waits for |
| The alpha signature library takes (0, 0, 0) for the identity | Both of its decompressions check the curve's equation, and Edwards addition is complete on the curve, so it takes [a second bug](../governance/known34-identity-of-zeros.md) in its arithmetic. Removing it [costs 125 ms of each block](../../runs/dependencies-runtime.md#should-a-ledger-trust-the-alpha-signature-library), and was not done |
| A module might overflow the native stack | No module is known that takes over half of the limit. A proof needs the sizes of compiled frames, which [were read later](../checks/known35-native-stack.md) |
| Compiled modules and their idle instances are never freed | That is so, until a restart. It is one module for each upgrade, with as many instances as have run at once, and 128 at most |
| A node with an archive never prunes headers | That is intended: they link the archive to the tip. Its other blocks give way to them |
| Each page of the feed decodes its whole block | That is so. It costs time in a bounded lane, and no answer |
| Changes of roster lapsed on a very busy machine | [The newcomer had not caught up](../checks/k99-seen-once.md). A change that too few report ready for must lapse, and then changes nothing |

These were seen on real processes, and did no harm there. None was traced.

| Lead | What is known |
|---|---|
| "A segment was changed after it was staged", right after a restart, on 3 of 16 validators | Nothing had touched it. By reading, a replayed commit removed a segment that the stager was about to borrow. Staging started again at once |
| With `history_gib = 0` and a slow disk, an emptied validator synced nine times | It caught up after 135 s |
| Twenty late followers of pruned nodes did not serve within 45 s, twice | Blocks came every 200 ms, on a very busy machine |
| Restored founders that know no present peer log that the chain has stopped, while it runs | Listing a newcomer under `[peers]` cures it |
| In a roll from 0.5.0 with faults, one of 2,411 timed blocks took 3.5 s | The machine was busy |
| After an outage of 15 s at full load, one accepted payment expired | One run. At 85% of that load all 102,506 ran |
