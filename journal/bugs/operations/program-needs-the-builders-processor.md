# The program needed its builder's processor

**Found by** a model that wrote none of the code.

**How it showed.** On an emulated Haswell, or on `qemu64`, a node died of an illegal instruction at its first seal.

**Cause.** Without its `portable` feature, `blst` looks at the machine that builds it, and compiles only the routines for that. `qemu64` failed even with ADX and BMI2 because those routines need two more extensions.
The emulator's trace ended in `blst_sha256_block_data_order` without SSSE3, and in `__ab_approximation_31`, part of the inversion, without BMI1. With both added, 0.5.0 made a key.

**Fix.** The feature is on, so the library chooses when it runs. A follower then followed a chain on both emulated processors. No real old processor was tried.

**Test.** `test_the_signatures_code_has_routines_for_old_and_new_processors`, in `tests/test_package.py`, looks for both sets of routines, since CI has no emulator.

**Cost.** A branch in each call of a routine. Not measured.
