# A validator refuses clients while its witness is down (open)

**Found by** seeds 7100252 and 7100332 of `disasters`. A returning validator held the tip, refused clients until its witness was back, and so missed its deadline. A script shows the same for one that never restarted.

**Cause.** The lifecycle lets no validator serve that consensus reports as waiting. Serving rests on a quorum of informed validators, itself included, and it is informed only by its mark.

**Why it is open.** Serving on the others' word alone would change the safety argument, and nothing was built. The refusal is retryable and names the witness. The checker `catching up` still objects to it.

**Test.** `known_issue_a_validator_serves_while_its_witness_is_down`.
