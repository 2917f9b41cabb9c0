# The trial passed a fold that dropped an entry of a large account, or changed its header (L53)

**Found** by a model, testing 0.9.0 from outside. `rehearse` caught both, and no validator did.

**Cause.** A large account is folded in parts. A fold may give an entry only with a later one, so each part's comparison dropped every problem but a wrong field of an entry.

**Fix.** An entry without a successor is carried into the next part, and is gone if the last leaves it so. Added entries are checked and counted in each part. The header and that count are compared at the end. Declarations read `old_entries` from the stored account, where before they saw only the part.

**Tests.** `the_fold_of_a_large_account_is_held_to_every_declaration`, `a_fold_that_gives_an_entry_only_with_the_next_passes_in_parts`.

**Cost.** A declaration that reads `old_entries`, such as Marrow's `added_count`, reads a large account once more, in one piece of work.
