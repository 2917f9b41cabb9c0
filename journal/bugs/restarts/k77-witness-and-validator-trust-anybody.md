# A validator trusted any witness, and a witness served anybody (K77, K3)

- **Found by** a model, by reading, and shown by a unit test. An impostor at first contact became the witness, and strangers could fill a witness's 64 places.
- **Cause.** Both defaults were open, to save a step.
- **Fix.** A validator asks only the witness whose key is in `witness_key`, or in its `witness.json` from an earlier run. A witness serves its own chain's validators, those that `node witness --validator` gave it, and those whose marks it holds or has stored since its update. The 64 open places are gone.
- **Tests.** `test_a_validator_and_a_witness_need_each_others_keys`, `a_validator_trusts_only_a_witness_whose_key_it_was_given_or_has_used` and `a_witness_serves_only_its_chains_validators_those_it_was_given_and_those_it_had`.
- **Cost.** One option at each end. 0.7.0 kept no list on disk, so a witness that is updated across a reboot must be given its validators.
