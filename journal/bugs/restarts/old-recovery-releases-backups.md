# An old recovery let copied homes fork the chain

Found by a model that wrote none of the code.

- **How it showed.** Copies from before a recovery rightly waited. Somebody repeated the old `recover apply`, and they sealed new blocks over everything since.
- **Cause.** Any home that entered a recovery's term at its first height counted as an original.
- **Fix.** Only a process that the signed basis names does. One that is neither named nor intact refuses. See [the rule](../../decisions/a-recovery-is-a-proposal.md).
- **Test.** `an_earlier_recovery_releases_no_copies_of_the_homes`, in `sim/tests/nodes/recoveries.rs`.
- **Cost.** After a restart between draft and apply, operators may have to draft again.
