# The feed passed a correction in silence, and a bare height named no chain

Found by reading. A member's copy that read on through a correction kept the wrong records. The manual said so, which is no fix.

**Fix.** A page ends before a block with a correction's calls, and the next request gets `corrected`. A reader that only wants outcomes gives `past_corrections=true`.
Listing those calls lost: it would shift the indexes in stored cursors, no block records whether such a call ran, and a bank that does not know the call would ignore it.

**A bare height.** Every answer names its chain, and the Python client checks that. `stepwise feed` did not, so on a successor chain it now needs `--chain-id` for a height above 1.
Nodes still take a bare height, since clients that follow the manual of 0.6.0 send one and check the chain themselves. A cursor may now end in a block's hash, which also catches an export from blocks that were given up.

**Not changed.** A node cannot know that an upgrade merges or splits holds, so the feed does not stop there.

**Tests.** The ends of `test_a_correction_runs_only_under_the_hold_of_its_snapshot` in `tests/test_motions.py`, and of `test_a_successor_chain_and_its_predecessor_...` in `tests/test_banks.py`.
