# A rehearsal on a chain's snapshot swept at a fraction of the pace

The run on 120 million accounts found it. The rehearsal took 258 blocks, of 4 to 8 steps each through the headers, although it staged for under a second of each slot. No release has the bug.

A rehearsal founds its producer with no validators, so that it leads alone. But a producer takes the validators from each state. On a snapshot of a real chain it so lacked a quorum's offers, and took the small share of
the pace that the rules give such a leader. Every time that it projected was too long. A genesis folder names no validators, so runs on those were right, and the tests on snapshots all had a ceiling.

The first guesses were the packing of pages and the estimate of the staging rate. Both were wrong: the steps kept falling after all was staged, so they were a share of what was staged.

A producer that is founded with no validators now stays alone. The test is `on_a_chains_snapshot_it_waits_for_no_other_validator`.
