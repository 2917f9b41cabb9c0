# `migrate` read a new register as empty

**Found** by a model, when it first ran every tool on the depot. A sound upgrade that answers `count` from a new sum passed `rehearse` and failed `migrate`: the answer was 60, and seemed to be 0.

**Cause.** `State::read_by`, through which `migrate` and `verify` ask the new code, left the new layout's registers out of the catalog. So no register counted as being built, and a read of one found no cells.

**Fix.** It declares them from the layout's first module, as an upload does.

**Tests.** `an_answer_from_a_new_register_is_compared`, `verify::tests::depot::sound_upgrades_pass`, `test_a_sound_upgrade_passes_every_check`.
