# Who may clear a muster

Nine ways to revert a final payment had two causes. "Everyone answered" counted as proof, although nobody might remember anything. And doubt about a home
was erased with no evidence. [The argument](../../crates/node/signer/src/argument.md) has the rules that replace both.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What do answers from everybody allow? | Fetching blocks and testifying. Signing and serving need f + 1 originals | Resuming if no record is contradicted: founders restored to before a growth see exactly that |
| Where is doubt stored? | Nowhere new. False marks stay until consensus renews them, and a lost record shows in its own mark | A `doubtful` file: one more fact that can disagree with the others |
| Where is the second copy of the last vote? | In the name of the changing birthmark, and so in the machine's memory too | A counter file, and a field in the record's mark. Each needs its own sync, in a fixed order, and a counter says nothing about the journal |
| When is it written? | After the journal's sync and before the vote leaves, while the library's voter waits | After each block, or in a queue: the validator's own certificate could make the block final first |
| When does a home of unknown age count? | Once all others have answered **with a record** | Once all have answered: a home that is made again, as the manual advises, would release old images |
| What is a home of 0.4.0? | Of unknown age | An original: its backups would be too |
| Who may found? | Originals; or anybody, if all have answered and none has had an earlier home | Only a look at our own home: three remade from key backups would found again beside one that knows better |

## The seeded test

`crates/node/consensus/tests/network/disasters.rs` puts back, empties or damages any number of homes, among changes of roster, restarts and recoveries. No final block may be replaced unless operators signed for a loss, and within f no person may be needed.
Seeds 0 to 99 pass. Its nodes are toys, and it drafts recoveries itself, so [another](../bugs/recovery/recovery-past-roster-change.md) tests the node's own recoveries.

| Planted bug | Seeds that fail | Other tests that fail |
|---|---|---|
| Answers from everybody complete the muster | 17 of 100 | 3 |
| A copy is marked original once all have answered | 14 of 100 | 2 |
| The journal is not held to the birthmarks | 1 of 400, and none of those that CI runs | 1 |
| A copy gives up a notarized view by itself | Not run on the final test | 1 |
| Age is ignored | Not run: it plays no old images | 2 |
| A vote leaves before the birthmarks name it | Not run on the final test | 1 |

## Costs

- With at most f originals the chain waits for `node vouch` or a recovery, even if the homes were only moved. The test that had four moved homes resume by themselves
  now asserts that they wait, vouches for two, and keeps its deadline. The test of 0.5.0's archive vouches for the homes that it unpacks.
- After a power cut of over ten minutes on all but f or fewer, a validator that stays off, or comes back without a good record, makes operators vouch.
- Each vote to finalize waits for a file to be created and its folder synced. An idle original does that every 10 s. The same calls from a script took 1.5 ms at the median and 8 ms at most, in 200 tries on a busy machine. The effect on a chain was not measured.
- A chain cannot be founded a second time from the same keys on the same machine until the machine reboots.
- Each home leaves a link in `/dev/shm` until the next reboot.

No message changed its format. A validator of 0.5.0 still calls itself checked once all have answered, so the protection is whole only when all have upgraded.
It does not depend on the chain's protocol.
