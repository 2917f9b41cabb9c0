# Offline tools that need little disk

0.6.0 copied the snapshot, swept the copy, and built the one-shot reference beside it. So `verify` demanded 2.5 states and `rehearse` 2, and both refused to start at 100 million accounts.

## Scratch space

| Option | Why not, or why |
|---|---|
| Hard links in place of the copy | The sweep and the reference still write a state each, unless pages keep their bulk |
| A reference that converts on access, and is hashed once at F | It would share the conversion on access with the chain that it is meant to check |
| Drop pages and keep their hashes | Calls read converted pages, and nobody knows in advance which |
| **Store a page as its difference from a prediction** | Chosen. The predictor converts that part of the snapshot again. The engine runs unchanged, and each page is checked against its hash, so a wrong predictor cannot change a verdict |

Only the last was built. It costs one more conversion for each page that is written or read. A rehearsal must load the disk as a node does, so it writes pages whole, packs them while its clock stands still,
and takes the time of later predictions off that clock. What calls change is stored whole: on 2 million accounts under about two minutes of standard traffic, `verify` took 0.47 of the state.

## Shared files

A store appends only to its heads, so a home can link a snapshot's files if it starts new heads. Damage to such a file reaches every folder that has it. So small states, archives and homes that are seeded together are still copied.

## Time

On eight cores 0.6.0 took 46 s to rehearse and 48 s to audit 500,000 `marrow` accounts, and 50 and 53 s for 8 million `standin` accounts, in one run each. It kept five to six cores busy, so half that time needs less work.
Comparing records is about half of a run, and two fifths of that is the modules' own code, which renders each record three times on each side. Running it unmetered would drop the check that a query has enough gas.

Pages are now hashed on all cores, the comparison rides on the conversion's reading, and the invariants on that of the final root. Against that stand the prediction, and the checks of fields and invariants that 0.6.0 lacks.
One run each on four busy cores and 100,000 `marrow` accounts took 67 s of processor time with 0.6.0, 59 s with the prediction, and 50 s with the shared readings and a leaner evaluator. **That is not half.**

## After a kill

The comparison notes its findings every few seconds, under the hash of all that they depend on. The conversion and the blocks start again, since the index of predicted pages is in memory.
