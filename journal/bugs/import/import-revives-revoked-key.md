# Export and import revived a revoked key

Found by a model that wrote none of the code, on 0.7.0. On the imported ledger a stolen first key paid, and the member's own key was refused.

**Cause.** An export had no keys, and an import makes every owner a member.

**Fix.** An export ends with a row for each member with other keys than its id, and for each owner that is no member. Import refuses those, and names `genesis from-snapshot`.

**Test.** `test_an_import_revives_no_revoked_key_and_no_removed_member`.

**Cost.** Programs that read an export meet a new kind of row. A member without an account is still left out, and an export by 0.7.0 has no such rows.
