# Using the evidence of a fork

0.8.0 listed K17, K18, K19, K26 and K34 as [cases that no node can tell](what-no-node-can-tell.md) from harmless twins. A second reading found that three of those proofs left out evidence that a node can get, and that the other two could be made much harder to reach.
Each had an expected failure, which is how we knew. The counts below come from reasoning, and the tests are simulated with four validators.

## A seal from before a change of validators (K19)

The proof assumed that an earlier term's keys have retired. Usually most still sit.

| Option | Result |
|---|---|
| Only the latest term's seals count (0.8.0) | One change of validators makes a fork immune to its lost blocks |
| Every earlier seal counts | Retired keys can halt the chain for ever |
| **It counts if over f of its signers sit now,** and no later recovery gave up its height | One signer is honest, so it is real. Chosen |

The test that retired keys stop nobody had a "former" quorum that still held all its seats. It now replaces three of the four.

## Files copied back into the memory folder (K26)

A file names itself by its inode number and time of birth, which no copy keeps. The question was where to put that stamp.

| Option | Result |
|---|---|
| In the mark's token, as an earlier experiment did | It changes the token that 0.8.0 pinned. Only four bytes are free, too few for a tag and a stamp |
| After the mark, or under a new name | 0.8.0 then finds its memory unusable, or empty, on the way back |
| In a second file | A copy of the mark alone looks like a write by 0.8.0 |
| The kernel's keyring, as a veto | True copies would go on working, but containers often forbid it |
| **As a join of the all-zero key, with the number zero** | 0.8.0 reads the mark and skips that join. Chosen |

The earlier experiment missed the ticket. A folder that is restored to before a key's first mark would give that mark again, so the ticket is stamped too, and written anew when it is spent.
The cost is that a true copy rejoins, as after a reboot.

We first missed that a hard link, or a folder that is moved away and back, keeps the file itself. Now a write looks at the file that it replaced, and at the one that its process wrote last. If either still has a name, it gets the new bytes, and so becomes a copy.
Refusing a file with two links would miss a link that is moved back, and would void the live mark at each backup. A link survives only if the process is killed between those two steps of the first write after the backup.

## A follower that reaches only an abandoned branch (K34)

The proof was that both histories verify. But a recovery moves a quorum's marks, so only one of them can answer a nonce.

| Option | Result |
|---|---|
| Take blocks only from a node that says it is ready | One liar defeats it |
| Demand a block with a young timestamp | Safety rests on the follower's clock, and a recovery can be quicker than any usable limit |
| Demand a quorum's answer from every node | After a disaster no marks are left, and validators must still gather the last blocks for their recovery |
| **Demand it from nodes that have never had a seat** | Chosen. One upstream node collects the signatures, through any chain of followers |

We first treated newcomers as followers, and two tests of recoveries near a change of validators failed: a draft needs the newcomers' testimony when no marks are left. So a newcomer also accepts a quorum of validators that say, over its own links, that they know no later term. An abandoned branch has one only if a quorum of old homes still runs.

An answer lasts as long as a node may be stale, and is renewed in the background. So a running follower gets a chain's last block even if the quorum is gone a moment later. One that starts during a stall waits.
Our first version remembered only the time of an answer. A rereading showed that the answer of a recovery's term, which the follower had not yet stored, then let in the blocks that this recovery gave up. So an answer counts only for terms that lead through its own.
Terms are taken on the same condition. So a stale upstream node's handover is never stored, which ends [that halt](../bugs/recovery/one-stale-upstream-halts-empty-follower.md).

Validators of 0.8.0 sign nothing, and a liar can pose as one. So the first two options together stand in for some followers.

| Who may do without the signatures | Result |
|---|---|
| One whose state, or else its genesis document, is below protocol 6 | Our first version. A liar could feed an empty follower for ever, on any chain that was founded by 0.8.0 |
| One that is offered a state below protocol 6 | Not built. A branch that was given up below protocol 6 passes |
| One that has never seen the signatures | It stops when validators go back to 0.8.0, or when one of a bare quorum of updated ones restarts |
| Nobody | A follower that is updated before the validators stops |
| **One that has blocks, and whose state is below protocol 6** | Chosen. A new or emptied follower waits for a quorum to be updated, and says so |

Such a follower can still be fed a branch, as blocks or as a state, whose last block is under an hour old. A chain of 0.8.0 sends it only seals, which a liar can replay, so it cannot both follow that chain and refuse the liar. The gap ends when its own state reaches protocol 6. Its test is `known_issue_a_liar_gives_a_follower_whose_blocks_are_below_protocol_6_no_given_up_block`.

A node whose key had a seat on the abandoned branch is exempt, and can still fetch that branch from an old home. It neither serves nor votes there, since both need an informed quorum. But it then needs a new home.
We considered holding it to the newcomers' rule, and did not: a validator that could fetch only beside a quorum might keep a stopped chain from its recovery. Its test is `known_issue_a_restored_validator_that_reaches_only_an_old_home_takes_none_of_its_blocks`.

## False words (K17, K18, clones)

No rule can refuse them all, since restored machines and machines after a power cut hold the same bytes. Two rules raise the number that a fork needs.

- **A remote witness writes the last votes to its disk** every 2 s, beside the path of a vote. A word is refused for a home that is over two views behind that record. The slack is there because a witness can get a vote that a power cut then takes from the journal.
- **A word waits for a voter.** A mark that a word made counts only once all n validators have answered, or f + 1 informed ones. A fork then needs a quorum to have lost its votes: 3 of 4 and not 2, or 41 of 60 and not 22.

| Option for the second rule | Result |
|---|---|
| Tell the others who rests on a word, and count those | A new message, which 0.8.0 ignores |
| Make no mark until all have answered | With one machine dead, no record is intact, so the recovery must accept a loss and start a branch |
| Keep the wait in the process | A restart ends it |
| **Make the mark, with its horizon at the greatest height** | No encoding changes, restarts keep it, and a recovery proves that nothing is lost. Chosen |

The cost: if over 2f marks are lost and one validator cannot be started, true words no longer resume the chain. It needs that validator's home made again, or a signed recovery.
Operators who sign a recovery on top of f + 1 false words can still lose a block that only absent validators hold.
