# A newcomer was ready with a record that it had not earned, or with none

Found by reading, and then shown in the simulation.

- **How it showed.** A removed founder joined again by the ceremony, from keys that knew of no earlier home. When a motion added it again and nobody answered its inquiry, it wrote a whole vote record and reported ready.
  It could then have passed for an original in an epoch in which its other home had voted. And a newcomer whose record was of a later term got none, and reported ready too.
- **Cause.** Any original got a record, though [the ceremony's birthmarks prove nothing](../restarts/founder-joined-again.md) once the chain has begun. Nothing checked that the record was written.
- **Fix.** Without answers, a founder keeps a record that it has, and gets no new one. A newcomer is ready only with a record, and otherwise logs the cause.
- **Tests.** `a_removed_founder_that_nobody_answers_comes_back_only_with_its_vote_record` and `a_newcomer_whose_vote_record_is_of_a_later_term_is_not_ready`. They show the false "ready". The fork itself was not played.
- **Cost.** Until a quorum runs 0.6.0, a removed founder comes back only with its old home, or with new keys.
