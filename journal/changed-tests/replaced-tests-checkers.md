# Two checkers that were wrong

| Checker | Seeds of `everything` | It demanded | It demands now | Why it was wrong |
|---|---|---|---|---|
| `code` | 3000028 | A motion is decided by any three approvals | Approvals of open motions are dropped when the operators change | That is [the documented rule](../../docs/upgrade/governance.md). A motion had two approvals before a change and one after it. The checker counted a decision, and then matched readiness reports to the wrong numbers. The upgrade that it refused had three approvals and five ready validators |
| `catching up` | 3000002, 3000014, 3000047, 3000102, 3000128, 3000140, 3000199 | A validator without a seat answers clients by its deadline | Without a seat it has caught up whenever it holds the tip, and counts as away otherwise, so it has no deadline. With a seat, all rules apply | Such a node never answers, by design. These were called late while operators had yet to seat them |

No limit, workload or fault changed. The summary's count `returns` is now `absences`, since a return is also a kind of upgrade.

## A validator that wakes

`test_a_frozen_validator_is_not_counted_until_it_wakes` demanded `may_stop` in the first status that listed nobody as absent, and failed in one of three runs of CI.
That answer also needs the peers' replies, which a node refreshes periodically, so it can stay a safe no for a moment. The test now waits for one status with both, within the same deadline.
A model that did not write the change read the code, and found the test as strict about what is promised.
