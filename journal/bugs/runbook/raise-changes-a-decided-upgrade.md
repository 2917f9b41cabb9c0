# A raise changed the rules of an upgrade that was decided (B7)

**Found** by a model that read 0.9.0's design. A raise between an upgrade's decision and H enacted it under rules that its trial had not run, so accounts could be parked that nobody had signed for. A change of the block time there threw the staged work away.

**Cause.** Five kinds of scheduled change landed independently.

**Fix.** `governance/schedule/terms.rs` keeps changes of protocol and block time out of those blocks. The raise waits while any upgrade is pending. A motion for such a change must name a height after H. If the change was decided first, the upgrade's approvals get a retryable refusal until it has landed. Repairs and returns have no trial, and wait for nothing.
From protocol 7 on that is a rule of validity. Under protocols 3 to 6, pools, leaders and commands keep to it. For the raise, voters do too, under every protocol.

| Option | Verdict |
|---|---|
| Have the trial look ahead to the protocol at H | The change can still lapse, and an untried upgrade gains nothing |
| Decide the upgrade, and refuse it in the decision | It spends the operators' signatures, for a raise that they could not foresee |
| Schedule the raise for a height after H | Its height follows from a frozen rule, which 0.9.0's followers apply |
| **Hold the later message back** | Chosen |

**Tests.** `the_raise_waits_for_an_upgrade_that_is_pending_or_is_decided_in_its_block` and `no_change_of_protocol_or_block_time_lands_between_an_upgrades_decision_and_its_height`.

**The script.** `cancel-withdraws-the-raise-instead` held before this fix, and is void with it, since no raise comes beside its upgrade. A copy has the operators decide the change of protocol for a height after H.

**Cost.** A pending upgrade delays the raise until its height. An upgrade that meets a pending raise waits for up to one notice, unless the operators cancel that. Below protocol 7, a leader of an earlier release can still carry the operators' own conflicting motions. Changes of capacity and roster are not held back, since neither changes what a conversion gives.
