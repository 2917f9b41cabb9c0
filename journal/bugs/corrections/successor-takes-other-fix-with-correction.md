# `genesis from-snapshot --code` took a fixed module with another module's correction

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** The chain stopped during a correction that cures only owners. With its file and a module that also keeps memos, the command exited with 0, and all 200 holds lacked their memo on the new chain.

**Cause.** Any `--correction` lifted [the refusal](../recovery/from-snapshot-ignores-fixed-module.md) of a module that converts differently.

**Fix.** A file lifts it only if the given module prepared the file, or converts as the one that did. If that one is not on chain, they cannot be compared, and the command refuses.

**Test.** `a_correction_lets_a_successor_take_only_a_module_that_converts_as_it_does`.

**Cost.** With another module's file, the remaining items are converted twice more. Of those already converted, only a sample is compared.
