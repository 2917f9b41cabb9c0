# The default age of a proof followed the block time of the genesis

A model found it by reading. After blocks of over 12 s were shortened, `proof get` took older proofs than its help said.

**Fix.** The default is two minutes on every chain. No proof shows the block time, and a node's word for it could stretch the age.

**Cost.** A chain whose blocks take about two minutes or more needs `--max-age`. No test has blocks that long.
