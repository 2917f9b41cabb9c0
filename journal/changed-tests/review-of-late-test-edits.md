# A second reading of late edits to tests

A model that wrote none of these edits read each beside its test. It ran none of them.

## From e6281fd2 to 5ea7f540

| Test | Edit | Verdict |
|---|---|---|
| `test_a_page_that_says_200_is_no_answer_and_a_body_limit_is_named` | `status` goes from the web page to one sound node, and no longer to the balancer. A new `query` goes through the balancer | As strict about its subject. It no longer demands that `status` succeeds through a balancer with useless nodes, which depended on the balancer's turn, since `status` asks once |
| `a_large_account_has_its_rows_at_every_block_of_its_job` | Its fixture scales the step's weight with the block time itself | As strict. Short blocks had got larger steps, and the test still demands a job of several blocks |
| `test_a_panic_whose_report_nobody_reads_still_starts_the_node_again` | It spoils the packed blocks, since the old folders are gone | As strict. It still demands the panic and the restart |
| The tests of witnesses | Their nodes open their API | As strict. Access is not their subject, and no assertion changed |
| The fuzz harness for disks | It stops when no file is left, where it divided by zero | As strict. It picks the same files |
| The example `capture-in-full` | A stranger hears `the hold does not exist` | As strict. The rule changed on purpose, and the call must still fail |
| The excerpts' unit tests | They pass a new argument | As strict |

The other edits only add checks: three unit tests of excerpts, five steps of the example `exchange`, `test_clearing_privacy.py`, and assertions in `test_keys.py` and `test_statements.py`.

## The edits of 4656711b

| Test | Edit | Verdict |
|---|---|---|
| Those that call `Devnet.lock_in` | An upgrade that lapses with no obstacle reported is proposed again, until the wait times out | **Weaker.** They no longer notice a validator that fails to report now and then. An objection still fails them, and so does an upgrade that always lapses. Readiness is not their subject |
| The history archive: files | It lists the archive in place of the log, and repeats a write until it succeeds | Stricter |
| The history archive: outage | It begins before the proposal | As strict, and longer |
| The history archive: damage | It waits for a refusal, and until then demands the right calls | **Weaker** in that the first read need not be refused. A wrong answer still fails it |

The rest moves code or adds checks.

## What their author then changed

- `lock_in` reads the nodes' logs. A lapse fails the test if a quorum had tried the module five blocks before it.
- The first read of the damaged archive must be refused again. The test first waits until `archive check` sees the damage through the server.
- `test_a_conversion_of_every_byte_and_a_second_backup_take_little_room` retries a status that is refused while it waits for the finish.
- `test_a_whole_upgrade_goes_through_the_balancer` takes the height from a sound node, since `status` asks once and the balancer may choose a useless one.

The outside checker also plants its stale answer twice, since a record that ended with that node down hid the first. These five edits have had no second reader.
