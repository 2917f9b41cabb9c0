# Damage to a file that only the stager's base uses shows late (the test was wrong)

**Found by** one random case of `any_staging_gives_the_headers_of_none`. A leader kept to its stager's reach, and a voter with the same stager waited.

**Cause.** A stretch is brought level by comparing the ledger with its *base*, an earlier commit. The base's files stay on disk after the ledger has given them up, and the test cuts any file that the latest commit does not use.
Files that the stager wrote are checked before each reach. The ledger's are checked only when they are read, and so are a base's. So the reach still counted the stretch.
The leader then met the cut, marked the stretch as spoiled, and converted the rest of its small chunk itself. The reach fell back to the cursor, and the voter was right to wait.

**What a node does.** It waits until its stager has converted the spoiled work again, which may [pass the budget](lost-staging.md). The headers are the same, and the stager's fault is not one that halts a node.

| Option | Verdict |
|---|---|
| Check a base's files as staged ones are | They have no checksum of their own, so a backup that [touches them](../storage/staged-damage.md) would cost all staged work |
| The leader drops the move that meets damage | The work is lost all the same, and any voter with that damage still waits |
| **The test accounts for it** | Taken. The program is unchanged |

**The changed check.** `keeps_to` took it that all damage shows before the reach is asked for. It now lets the stager work again, but only if the test itself has damaged a file of a base and the reach has fallen meanwhile.
The voter must then follow the same block, and the whole check runs again on the new reach. Every other case has the assertions that it had.

**Tests.** `a_damaged_base_holds_a_voter_up_only_until_its_stager_has_worked_again`, and `a_migration_with_a_damaged_base_ends_as_offline`.
