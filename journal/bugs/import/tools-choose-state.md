# Tools chose which state to notice

Known from a design review. `migrate` and `genesis from-snapshot` had each dropped parts of the system state in silence, and nothing kept a new field from the same fate.

**Fix.** `genesis/dropped.rs`, through which both pass, takes `System` apart without `..` and says what becomes of each field. No further loss was found.

**Test.** `each_tool_carries_or_names_what_protocol_4_keeps`.

**Open.** An export is the ledger and the members' keys. `export` names the operators' decisions, but its import starts without them: `known_issue_no_hold_on_calls_is_lost_between_an_export_and_its_import`. A refusal [was built](../../../experiments/stricter-rows), and lost, since it stops exports that are only read. Rows for the decisions would break those readers too, and a mark would make equal ledgers compare as different.

**Limit.** Records outside `System`, such as outcomes and parked items, are not in the list.
