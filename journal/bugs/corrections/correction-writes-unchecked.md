# `correction prepare` and `verify` passed a module that wrote the wrong values

**Found by** reading, and then shown on real processes with planted modules.

| The module | `prepare` | `verify` | Afterwards |
|---|---|---|---|
| Takes the call `correct`, and writes nothing (`v2-idle`) | Passed | Passed | Every wrong owner stayed |
| Leaves a changed account's owner, and zeroes a bystander's (`v2-careless`) | Passed | Passed | Both were wrong |
| Converts wrongly the records that needed no correction | Passed | Failed, too late | Those had wrong owners |

**Cause.** Both tools checked the calls, and that they succeed. Neither looked at what they write. Only `verify` held the module's conversion against the old code.

**Fix.** `correct/effects.rs` holds each call's writes against the record's wrong, right and present versions, in the trial of `prepare` and in the replay of `verify`. `prepare` also compares
the conversion with the old code, as `verify` does, and fails if it could try no call. Each finding has a kind for `--accept`, since a module may mean it.

**What no tool can check.** A wrong field that calls have changed may be one that they set or one that they count, and a changed entry may be another under the same key. The reports name such merges as not covered.

**Tests.** `a_module_that_writes_other_values_than_its_calls_give_is_refused_and_fails_the_audit` and `a_module_whose_own_conversion_differs_from_the_old_code_is_refused`.

**Cost.** `prepare` compares every record of H-1 once more. A module that cures only a part needs `--accept` for the rest, so the tests and scripts that use `v2-half` and `v3-half` now give it.
A model that wrote none of the code judged those tests as strict as before.
