# A vote record that was cut short testified as intact

Found by a model that wrote none of the code. The only survivor that had voted to finalize a block had one bit flipped in that vote. `recover draft` kept no block, and said that no payment was lost.

The cause, the fix and the tests are those of [the two flipped bits](known11-two-flipped-bits-fork.md). A contradicted record is not intact, so the draft asks for `--accept-loss`.
