# Halts were told apart by their words

**Found by** a model, by reading. It never showed.

**Cause.** A fork, a branch that was given up and a state that could not be linked were known only by a phrase in the halt's reason. A new wording would have let an old home serve its peers again. The trial likewise knew a trap by its text.

**Fix.** `Halt` has the fields `fork` and `unlinked`, `/v1/node` has `has_met_fork`, and the trial matches on `Failure`. Words are read only where 0.7.0 gives nothing else: in its `halted.json`, and in its nodes' status.

**Test.** `a_fork_is_known_by_its_type_and_in_an_old_record_by_its_first_words`.

**Cost.** None. Release 0.7.0 ignores the new fields.
