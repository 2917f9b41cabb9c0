# `proof get --since` verified a balance from validators that it knew were removed

**Found by** a model that wrote none of the code, on 0.5.0. All founders were replaced. They started old copies of their homes and paid on that branch, whose blocks had heights below the handover and fresh stamps.

**Cause.** The handovers only chose who may seal each height. A former set could still seal any height of its own term, and the test forged only a later one.

**Fix.** A verifier that knows a handover refuses every block before that term's last, whose hash the handover pins. `proof get` counts such a block as stale and asks the next node, since an honest node that is behind gives one too.

**Test.** `test_a_block_from_before_a_known_handover_proves_nothing` in `tests/test_banks.py`.

**Cost.** `proof check --since` refuses a true proof from before the handover. It checks without `--since`.
