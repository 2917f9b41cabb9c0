# Three gaps that marks left open

[A trial](../runs/trial-of-witnesses.md) and [a review](../changed-tests/review-of-replaced-tests.md) left two forks and one stale read, each with a test that was expected to fail.

## Serving below an absent validator's seal

Three validators voted to finalize a block and crashed. The fourth sealed it, served it, and crashed too. The three restarted, and served the block before.
They waited for every *seal* that a quorum showed, but the argument only gives them that block's *notarization*.

| Option | Verdict |
|---|---|
| Wait for the greatest height that the certificates can reach | It overshoots by one block for each failed view, so a start after a stall would wait long |
| Wait for the next new block after every start | Up to one block time more for each restart, on a healthy chain too |
| **Wait for a seal in the highest notarized view, or a later one** | On a healthy chain that seal is on its way. The node votes meanwhile, or three such nodes would wait for each other |

The test passes unchanged.

## Votes under 0.6.0

A validator that went back to 0.6.0 kept a mark that lacked its later votes. The manual advised `node release`, and nothing enforced it.

| Option | Verdict |
|---|---|
| Void the mark if 0.6.0 has left its notes in the machine's memory | A remote witness outlives those notes |
| Void a mark whose home was last run by 0.6.0 | A backup from before the step back hides that |
| Change a stored format | 0.6.0 takes some of those for damage, and fetches the data again. Nobody could ever go back |
| **Put a file where 0.6.0 needs its folder of birthmarks, until `node release`** | 0.6.0 exits before it opens consensus. Its message is poor, so the file's text and the manual give the remedy |

The first attempt put the file in the wrong folder, and the test showed 0.6.0 voting. 0.6.0 still runs on a backup of its own time, or on an emptied home. No later release can prevent that, which is limit C.

## Machines with one id

A recovery waits for `node release` if the home's last witness was another machine. That went by `/etc/machine-id`, which clones share and containers lack.

| Option | Verdict |
|---|---|
| Go by the boot id | Every reboot looks like a move. Operators would give `--last-witness-is-gone` after each power cut, and so also after a move |
| Go by the firmware's UUID | Only root can read it |
| **Add the host name and the network cards' addresses** | Two machines that run at once differ in one of them in practice. A wrong "different" costs one command |

A home that is made again from its keys names no witness, and looks exactly like one whose machine was destroyed. If a quorum of the old homes still has its marks, and
operators accept a loss and then start those homes, the abandoned branch goes on. No node can see that beforehand, so it stays under limit B.

## Replaced tests

| Test | Demanded before | Demands now |
|---|---|---|
| `homes_left_behind_by_a_move_and_a_recovery_seal_no_rival_block` | No rival block, with moved homes that knew of no earlier witness | The same end, with homes that name it. Before the release, none of them votes or serves. `machines_with_one_id_differ_and_a_rebooted_one_does_not` checks that they do name it |
| `validators_restored_after_a_step_back_to_0_6_0_serve_nothing_old` | No stale read after votes that a simulated mark lacked | `test_a_validator_goes_back_to_the_release_before_only_without_its_mark` demands that the real 0.6.0 cannot cast such votes |

## A second reading

A model that wrote none of these tests compared them with their earlier forms in 4b82d4c6. It read the code, and ran nothing.

| Test | Verdict |
|---|---|
| The absent validator's seal | As strict. The seed, the steps and the assertion are unchanged |
| Homes left behind | **Weaker.** The old test had homes that knew of no earlier witness. The new one tells them of it, and erases the old marks before the old homes start, so its last assertion cannot fail for the old reason. Its two new assertions are sound. But a home that is made again from its keys can still fork as the old test showed, and no test records that now. The fingerprint test shows that two machines differ, not that a moved home names its witness. `crates/node/witness/src/tests/` has the check on a moved home |
| The step back to 0.6.0 | As strict for the case that it names, since the real 0.6.0 exits before it can vote. It is narrower than the old test, which covered unmarked votes from any source. Nothing now tests 0.6.0 on an emptied home or an old backup while the mark lives on |
After that reading, the first test came back unchanged as `known_issue_old_homes_that_no_new_home_knows_of_seal_no_rival_block`.

## Closing it

The fault was a default: a home that knew nothing of its mark took that to mean that no witness held it.

| Option | Verdict |
|---|---|
| Have the old homes notice | They look exactly like validators that were all killed, which must resume with no person |
| Put the word into the signed recovery | Whoever drafts it cannot know the other operators' machines |
| Demand a word from every validator without a mark | It also covers a backup from before a move. But every recovery after a power cut would ask for it, and operators would give it by habit |
| **Demand a word unless the home shows that the mark came to its present witness, or was released by another** | One command for each home that is made again. A home left behind by a move had the same gap, and now waits too |

Nobody gets to the fork now without saying something untrue, or restoring a backup from before a move on the machine that it left. Both are limit B.

| Test | Demanded before | Demands now |
|---|---|---|
| `known_issue_old_homes_that_no_new_home_knows_of_seal_no_rival_block` | No rival block, with simulated homes that have no doubt of their mark | It is unchanged, under the name `a_quorums_false_word_that_the_old_witnesses_are_gone_forks_the_chain`. The simulator has no `witness.json`, so `test_homes_made_from_their_keys_get_no_mark_from_a_recovery_until_their_operators_say_so` takes the same steps with real processes, and demands silence |
| `operators_recover_a_chain_by_hand_only_with_enough_signatures_and_open_eyes`, `test_a_recovery_may_be_repeated_while_blocks_come_and_ends_no_later_stop` | A recovery goes through on homes whose marks were released | The same, after the operators' word. Such homes look exactly like those that a move left behind |
