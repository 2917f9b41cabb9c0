# A call could take back staged work that a validator had reported

**Found by** the random test `any_saved_work_gives_the_headers_of_none`, which failed in about 3 runs of 100 (L106), and by a model that read 0.9.0 (B4).

**How it showed.** With `PROPTEST_RNG_SEED` 406 or 708, the leader and the voters of block H converted a stretch that their stagers had counted as staged. Headers agreed, but any member could make all validators convert inside the block.

**Causes.** There were four, and the last three showed only once the first was gone.

| Cause | Fix |
|---|---|
| A stretch could not be corrected if a call before H made an account fail, recover, or cross the size of a large one | Every change can be corrected. The excerpt gives an account's entries back to the ledger, or takes them over. `can_correct` and the way around it are gone |
| An account that has become large needs turns, which no stager has foreseen | The block takes them as part of the correction. They cost one small account's conversion, and a fraction of what the calls weighed that made it large |
| The forecast gave a job to an account that had become small, so a voter waited for turns that no block needs | It looks at the account, if its stretch is from before H - 1 and no turn is staged |
| After a restart, the test handed the stager a state of the former process. The store took it as a base, though it could not keep those files | `Store::base` takes only the store's own trees |

**Options that lost.** The forecast could leave out every stretch from before H - 1. Block H would then adopt little, and a voter could wait for a cold stretch that is not due. Or it could compare all of them, which is a third of levelling for each report.

**Tests.** `no_change_in_the_last_block_of_the_notice_takes_back_what_was_reported` has five changes under two modules. `a_state_from_before_a_restart_never_becomes_a_base` has the last cause, whose random case is kept too.

With the fixes, the random test passed 278 runs of 278, each with a seed of its own, among them 406 and 708. It passed 62 of 62 on an earlier build of them. `any_staging_gives_the_headers_of_none` passed 40 of 40.

**The excuse in `keeps_to` (L111) cannot go.** Damage to a base shows only when a block reads it, which is after the report. It then costs a wait. The excuse used to last for the rest of a case, and now ends with the block that met the damage.

**Cost.** The forecast may convert one small account, around H.
