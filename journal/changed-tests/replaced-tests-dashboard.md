# Tests that the new dashboard changed

No test was deleted, and none has another seed, workload or limit. Most changes in `tests/test_dashboard.py` only find the same fact in its new place, such as the timeline or the validators' table. Tests that need an enacted upgrade now propose it again if a busy machine lets it lapse. These demand something else:

| Test | Before | Now |
|---|---|---|
| `test_it_follows_an_upgrade_...` | Without a quorum, the chain's section is hidden | It stays, marked as last known, and the validators' table names the two that are down |
| The same, and `test_users_text_stays_text` | An open motion shows both as a notice and in the list of motions | It shows in the list, and the status still has the notice |
| `test_a_broken_conversion_...` | "time left unknown" | It says why there is no estimate |
| `test_it_compares_payments_...` | The banner "Serving" gives the payments' wait. A busy machine never showed that banner | The table of payments gives the wait before the upgrade, and the notice "Migrating" gives it afterwards |
| `test_no_route_shows_a_member_anything_of_another` in `tests/test_access.py` | Only operators get `/` | Members and monitors get the page, which holds no data. Only operators get `/v1/briefing` and `/v1/validators`, and a browser test shows that a member's page has nothing of another member |

A model that wrote none of these changes read this list and the change to the access rules. Each follows from a behaviour that the dashboard was asked to change, and none demands less of the ledger.
