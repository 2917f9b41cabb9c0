# Peers of 0.6.0 counted without a mark (K25)

**Found** by a model, and listed as a limit of 0.7.0.

**Cause.** Below protocol 4 their answers counted in a roll call, so that a network could update one validator at a time.

**Fix.** A validator refuses them by name, and neither sends nor reads their roll call. `node release` no longer prepares a home for 0.6.0. Their stored data opens as before. Images of 0.6.0 can still make a chain among themselves, which no later program can prevent.

**Tests.** `no_answer_of_0_6_0_allows_a_join` and `test_a_validator_of_0_6_0_is_kept_out_of_its_home_and_refused_by_name`.
