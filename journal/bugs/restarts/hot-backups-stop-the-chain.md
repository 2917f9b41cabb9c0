# Two restored hot backups stopped the chain (also K69, K7)

**Found** by a model, testing 0.7.0 from outside.

**Cause.** A copy of several moments does not open, and a validator discarded such storage only once the chain had moved without it.

**Fix.** On a stalled chain it also discards once more than f validators answer an inquiry from a running consensus. Every quorum has one of those, so they hold each block that is still needed. The vote record goes only if the mark survives.

**What failed.** Asking at once, before the chain had stalled, made a rebooted validator discard its blocks for ever and never its damaged journal. `disasters` seed 2 showed that.

**Cost.** The script's eight rounds took 421 s on a busy machine, and its control's 109 s.

**K7.** If the blocks are damaged on all validators, nobody holds what a certificate may still need, so only a signed recovery is safe.

**Test.** `two_of_four_mend_ruined_consensus_storage_although_the_chain_needs_them`. It failed with a build that kept the journal.
