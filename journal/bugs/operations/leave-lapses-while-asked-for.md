# A validator stopped counting as leaving while it still asked for leave

- **Found by** a model, by reading, and later shown in the simulation.
- **Cause.** A validator calls itself leaving for a fixed time before it asks its peers. A second round of questions was added, and that time stayed. With blocks of over 25 s it could run out, so that two validators counted on each other.
- **Fix.** The time covers both rounds.
- **Test.** `a_validator_counts_as_leaving_for_as_long_as_it_asks`.
- **Cost.** A request that is cut short keeps others from their leave for five blocks longer.
