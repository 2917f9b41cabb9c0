# A roster could outgrow the store's records

**Found by** reading. It was not reproduced, since it takes thousands of validators.

**Cause.** An epoch is one value of at most 4 MiB, and so are all reports on pending changes. Nothing bounded a roster.

**Fix.** Under every protocol, pools refuse and leaders leave out an approval that takes a roster beyond 3,467 validators or 65,536 operators. A larger one may still replace members or shrink. No block's validity changes.

**Test.** `a_roster_never_outgrows_a_record`, in `crates/ledger/engine/tests/engine/brakes.rs`.

**Cost.** Those bounds.

**Not covered.** A quorum of operators can get past them with a Byzantine leader, and a chain can be founded above them.
