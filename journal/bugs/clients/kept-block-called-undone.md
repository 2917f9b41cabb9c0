# The manual had members pay a kept block's payments twice

Found by a model that wrote none of the code, on real processes. It came with [the rule on void transactions](../recovery/expired-runs-after-accepted-loss.md), and no release has it.

- **How it showed.** A recovery put block 16 at stake, and kept it. The manual said that every payment from 16 on was undone. A member that signed them afresh paid twice, in three runs of three.
- **Cause.** The heights at stake include the kept blocks, which run again. The program was right.
- **Fix.** Members are told only once new blocks come, read the feed up to there, and make again only what it lacks.
- **Test.** None, since only the manual changed. The finder's control, which asked for the old outcome first, paid nobody twice in its one run.
