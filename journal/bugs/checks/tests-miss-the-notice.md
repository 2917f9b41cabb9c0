# Tests on real nodes hung if validators took over 8 s to compile

**How it showed.** `devnet upgrade` gives validators about 8 s. With four of them and a busy process on one core, they took 13 s. The upgrade rightly lapsed, and a test would wait for it in vain.

**Fix.** The harness's `upgrade` proposes again if an upgrade lapses with no validator against it. Validators keep what they have compiled, and on that core the second proposal went through. A lapse with an obstacle is not repeated.
The tests of disasters and planted bugs use it, and those of faults and rosters that only need the enactment.

**Not covered.** The drill's commands, the demo, and tests that act between a proposal and its height still have only the one notice.
