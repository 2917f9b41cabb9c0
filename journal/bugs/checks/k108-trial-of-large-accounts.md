# The trial checked no invariant of a large account (K108)

**Found** by a model, by reading. `marrow-v3-half` passed the trial on a ledger whose only account has 3,000 holds.

**Cause.** An invariant may read any entry, and the trial discards each part of a large account to bound a validator's memory.

**Fix.** The sums and counts over `entries` are taken out of an invariant, and added up part by part. They may depend on the new header, which a fold gives last, so that takes a second pass. An invariant that uses the entries in another way is shown as `invariant-unchecked`.

**Way not taken.** A scratch file, as `rehearse` has, would need a validator's disk, and one long piece of work for each account.

**Tests.** `the_trial_checks_the_invariants_of_a_large_account`, which was an expected failure, and `an_invariant_holds_in_parts_exactly_where_it_holds_of_the_whole`.

**Cost.** If an invariant defines an added field, the trial converts each large account twice.

**Two calls.** The shadow run starts each call from the running code's writes. So it misses only a fault that an earlier, declared difference sets off. There the old code is no reference, so that is [a new rule's mistake](k105-planted-mistakes-pass.md).
