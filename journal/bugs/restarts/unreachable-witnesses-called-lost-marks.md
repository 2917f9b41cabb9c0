# Unreachable witnesses were reported as lost marks (K41)

Found by a model, testing from outside on real processes.

- **How it showed.** While two validators could not reach their witnesses, a third advised vouching or a recovery.
- **Cause.** Such a validator answers the roll call as one without a mark.
- **Fix.** It sends a message with each call that says why, and its peers name it apart.
- **Test.** `peers_whose_witnesses_are_down_are_not_said_to_have_lost_their_marks`.
- **Cost.** One byte's message with each such call, which 0.7.0 ignores.
