# Tools chose which state to notice

Known from a design review. `migrate` and `genesis from-snapshot` had each dropped parts of the system state in silence, and nothing kept a new field from the same fate.

**Fix.** `genesis/dropped.rs`, through which both pass, takes `System` apart without `..` and says what becomes of each field. No further loss was found.

**Test.** `each_tool_carries_or_names_what_protocol_4_keeps`.

**Exports** lost the same decisions. [A hold on calls is now carried, and import refuses the rest](../../decisions/nothing-guessed-at-a-founding.md): `no_hold_on_calls_is_lost_between_an_export_and_its_import`.

**Limit.** Records outside `System`, such as outcomes and parked items, are not in the list.
