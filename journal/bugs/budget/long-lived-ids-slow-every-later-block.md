# Long-lived ids slowed every later block (K135)

**Found by** a model, testing 0.7.0 from outside. After 900,000 long-lived transfers, each with another expiry, an empty block took 52 ms.

**Cause.** `Recent` kept every receipt until its expiry, though a long-lived one is looked up only in the state. Each block copied and scanned that map, and sorted the lists of a common expiry again.

**Fix.** `Recent` takes only what expires within 100 blocks. The page of a long-lived outcome also counts against a leader's write limit.

**Tests.** `only_the_expiries_of_short_lives_take_memory` and `its_outcome_counts_among_what_a_block_writes`.

**Cost.** The first full block of a burst of long-lived calls takes fewer of them.

**Open (K134).** The outcome's write has no weight, which needs a rule of the protocol. `known_issue_a_long_lived_call_weighs_its_outcome` shows it.
