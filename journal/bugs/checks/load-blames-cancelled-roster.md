# `load` called an upgrade unauthorized after another change was cancelled

Found by a model that wrote none of the code. The operators cancelled a change of roster while an upgrade was pending. The chain enacted the upgrade, rightly, and `load` said that it began without authority.

**Cause.** The judge took every cancellation for the upgrade's.

**Fix.** It follows all three kinds of change. A cancellation withdraws the latest that its signers could know of and that is not past its deadline. One that fits none still counts against the upgrade.

**Test.** `a_cancellation_withdraws_the_latest_change_that_is_still_open`, which also has four orders in which the upgrade is the one cancelled. There is no cost.
