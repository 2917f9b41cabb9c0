# Headers in tiles

**Decision.** The leaves of the headers' trie are *tiles*: subtrees of at most 4 KiB, each one record, which a node keeps in memory and changes in place. There is no second structure, and roots and proofs are unchanged.
