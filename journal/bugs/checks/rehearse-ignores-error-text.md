# `rehearse` passed a module that changes an error's text

Found by a model that wrote none of the code. A module that says "account is blocked" for an overdraft passed with no change listed.

**Cause.** Any two failures counted as one outcome, and so did any two rejections of a query.

**Fix.** They differ unless their words are equal. The kinds are `error: OLD -> NEW` and `QUERY-error`. Two traps are still the same, since their words hold line numbers.

**Test.** `other_words_for_an_error_are_a_change`. No test has a module that rejects a stored record's query in other words.

**Cost.** An upgrade that means to reword an error needs `--accept`.
