# `load` passed a chain that changed an error's text

**Found by** reading, as the twin of [the same fault in `rehearse`](rehearse-ignores-error-text.md).

**How it showed.** A devnet was upgraded to a `marrow-v2` that says "account is blocked" for an overdraft. The judge found no wrong answer. On the same record it now finds 12, and none before the upgrade.

**Cause.** The books knew only whether a call fails.

**Fix.** They give Marrow's errors, and try the conditions in Marrow's order. Any other text fails `answers`, and so does a trap where an error was due.

**Test.** `a_call_must_fail_with_the_error_that_marrow_gives_first`.

**Cost.** `load` fails after an upgrade that means to reword an error. It does not compare the words in which a node refuses a request.
