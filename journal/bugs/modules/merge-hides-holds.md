# After a merge, `holds` omitted holds

**Found** by a model, testing from outside. A hold whose id was taken was listed nowhere, and after 20 merges in a row the scheduled call trapped in every block.

**Cause.** The queries read only the last account of a row. The scheduled call walked the whole row for each hold.

**Fix.** `holds` and `hold_counts` cover every account that the name has stood for. A hold moves one account at a time.

**Test.** `a_merged_id_lists_every_hold_however_many_have_moved`.

**Cost and limits.** A hold is moved once for each merge in a row. A page can pass its `limit` by holds that share an id. By reading, a member that chains about a thousand of its own accounts still makes calls on the first one trap.
