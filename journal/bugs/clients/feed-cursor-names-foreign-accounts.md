# The feed's cursor told a member which foreign accounts paid a levy

**Found** by a model, testing 0.7.0 from outside. A page ended at the key of the next account that gave, whoever owned it, and its index counted everybody's gifts from a key that the reader could choose.

**Cause.** The page moved its cursor before the filter had seen the conversion.

**Fix.** For a member's certificate, others' conversions are neither a place nor counted.

**Test.** `no_cursor_or_index_tells_a_member_of_others_conversions`. The script and its control hold.

**Cost.** In that one block, a call's `index` in a member's feed differs from that in an operator's feed and in statements. A statement's index still shows how many conversions came before the member's own.
