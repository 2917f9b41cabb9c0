# An epoch that a recovery gave up replaced the chain

Found by a model that wrote none of the code, on real processes.

- **How it showed.** A recovery with `--accept-loss` gave up a change of roster, and the operators passed the same change again. Then an old home started.
  If it had pruned its older blocks, the running validators fetched its state, and a confirmed payment vanished. If it had not, all halted over two histories.
- **Cause.** An epoch signed under the chain id and its number alone, so the given-up epoch's seals held in the new one.
- **Fix.** Such a recovery begins a branch, and every later epoch signs and sends under its hash. That depends on the recovery's format and not on the protocol, so it protects chains on protocol 2 too. [The argument](../../../crates/node/signer/src/argument.md) has the rules.
- **Twins.** A draft counted an old home as a witness. A machine that remembered a vote of the given-up epoch kept its newcomer from voting. An old home waited for ever, or halted and still gave its blocks to new nodes. Now it halts, and gives peers nothing.
- **Tests.** `sim/tests/nodes/branches.rs`, the seeded `no_home_of_a_branch_that_was_given_up_harms_the_chain`, and `no_seal_and_no_recovery_of_one_branch_holds_on_another`. With drafts in the old format, the seeded test and both stories of an old home fail.
- **Cost.** 0.5.0 cannot follow a chain past a recovery of 0.6.0. A home that passed the epoch's end without the recovery must be made again, even if it holds no lost block. No snapshot can be saved from a halted old home.
- **Wrong guesses.** Signing under the handover's hash fails if the recovery keeps the epoch's last block, since both epochs then follow one block. Signing under every recovery would split the chain when one node passes that block without hearing of a recovery that lost nothing.

## After a loss that 0.5.0 signed

A loss that 0.5.0 signed began no branch, and the seals that followed it cannot be changed. So on such a chain a node asks each peer for that recovery before it takes a tip, a block or a state of a later epoch, at the cost of one more request.
That left two cases. Consensus still heard the old home, whose certificates are valid, and the chain stopped. And if 0.5.0 recovered the same backups twice, both recoveries are the same bytes, so the old home's state replaced the live one.

- **Fix.** Stamps tell the two apart where seals cannot: a descendant is stamped after its ancestors, and the old home's last block is older than the live ones. Such a peer gives no tip, block or state, and consensus does not hear it. A node with blocks from after the loss also takes no state that it cannot link, whoever offers it.
- **Tests.** `an_epoch_that_0_5_0_gave_up_is_not_heard`, `a_home_of_the_first_of_two_equal_recoveries_of_0_5_0_is_not_heard` and `after_a_loss_of_0_5_0_no_state_is_taken_that_cannot_be_linked_even_from_a_quorum`.
- **Cost,** on such chains alone. Each message of a roll call waits for one or two requests. A node never skips a backlog, and one that is further behind than its peers' history needs a restore.
  If stamps ran ahead and then returned, a node that stopped in between may refuse its peers until they have a block that is stamped after its own.
- **Twins,** found by another model on real processes. An old home's handover was still learnt, which halted every validator. Terms now come only from peers whose last block is as young as the node's (`no_term_is_learnt_from_the_first_of_two_equal_recoveries_of_0_5_0`).
  And a survivor refused the state of a follower that was ten blocks ahead. The headers that go with a state now count as a link.
- **What cannot be had.** A node with no block from after the loss has nothing to compare, and both histories verify from the genesis document. It follows the one that it hears first.
- **Wrong guess.** That a running term would have to change its messages on all validators at once. Each can ask a peer by itself, with requests that 0.5.0 answers.

## The old home misled new nodes

It never halted if it had pruned the live chain's height. Otherwise it halted over a fork, and a node that does so still gives out its blocks.

- **Fix.** It halts as given up once over a third of its peers show a loss that it lacks, or another history with later stamps. A node that has halted over a fork goes on asking. One that cannot link its peers' state gives nothing, through its restarts too.
- **Tests.** The two tests above that end in `is_not_heard` now demand the halt, and `an_old_home_that_the_chain_has_passed_misleads_nobody_after_a_loss_that_0_5_0_signed`.
- **Cost.** On such a chain the older side of a true fork halts in the same way, and its message names both causes. An old home that hears nobody still cannot know.

## The link was checked for another state than was taken

Found by reading. The node asked whether the peers' tip led back to its block, and then took whatever state was offered. A sync after damage or a restart asked nothing. And a peer that was only busy counted as "no link", which told the operator to restore.

- **Fix.** The sync checks the very state that it has leased, and tries again after a passing error.
- **Test.** `after_a_loss_of_0_5_0_the_very_state_that_is_taken_must_follow_from_the_nodes_last_block`.

## A second reading of the tests

Splitting `outlive` in two was as strict: every caller that had demanded the halt still did. The branch that it removed had excused chains after a loss of 0.5.0, and those now demand the halt too.
