# Seven wrong answers of the dashboard

Found by a model that used the page in Chromium. In most, two surfaces decided one question in two places.

| Wrong answer | Cause | Fix |
|---|---|---|
| "May this one stop? Yes" while another had leave | The page counted votes, and only the command asked the peers | The node keeps each peer's latest answer, and one function judges those or new ones. A validator that gets leave tells the others to ask again |
| "Syncing" for ever without a quorum | A node that does not take part yet hears no votes | It counts its links instead |
| A dead validator stayed ready | Reports are on chain, and never lapse | The node marks those that do not vote as down, for upgrades and for changes of roster and protocol |
| No word of a skipped trial | Only the command worded the terms | The node gives the same words, and a notice |
| "entry 0000000000001000" | Only the module knows what a key means | The node asks the module where that hold would be stored. Any other key is labelled as one |
| No row for the approvals | The script compared a motion's sequence with a decision's number | The node reads the decision |
| The limiter changed 15 times in 40 s | It was that of the last block | A validator is named only after limiting 80% of at least 5 blocks and 10 s |

**Cost.** Each validator asks each other one for its links once a period, and a status compares those lists. Both grow with the square of the number of validators: about 110 KB a period for each of 60, by arithmetic. It was not measured with more than 7.

**Limit.** The page can be one period behind a broken link or a stuck validator. So its yes says that `node may-stop` must still reserve it.

**The limiter, measured.** Four validators shared three cores of a busy machine, with 500 ms blocks, in one run of each release. With one slowed to a fifth for 45 s, 0.6.0 changed the name 46 times, and named the right one in a third of
the samples. This release changed it twice, and named the right one in 80%. With none slowed, both named one validator for most of 30 s. So the flapping is gone, but a lasting error in the pace's own estimate would still show.

**Tests.** `test_the_page_the_commands_and_the_metrics_give_one_answer`, `test_it_follows_an_upgrade_...` and `test_users_text_stays_text` in `tests/test_dashboard.py`, and `only_a_lasting_limiter_is_named` in `server/src/limiter.rs`.
