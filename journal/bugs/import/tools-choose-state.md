# Tools chose which state to notice

Known from a design review. `migrate` and `genesis from-snapshot` had each dropped parts of the system state in silence, and nothing kept a new field from the same fate.

**Fix.** `genesis/dropped.rs`, through which both pass, takes `System` apart without `..` and says what becomes of each field. No further loss was found.

**Test.** `each_tool_carries_or_names_what_protocol_4_keeps`.

**Limit.** An export is the ledger and the members' keys. Its import starts without the operators' decisions, and does not name them. Records outside `System`, such as outcomes and parked items, are not in the list.
