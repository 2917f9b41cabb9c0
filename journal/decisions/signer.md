# The right to sign rests on a mark in memory

## The problem

0.6.0 guessed from file times whether a home was the latest. Two young disk images of four validators reverted a final payment on real
processes, and `recover draft` then said that nothing was lost. No rule over disks can do better, because a power cut on all looks exactly like images of all.
The guess was also spread over three crates, with six provenances, two age limits and three timed waits.

The rules that replace it are in [the argument](../../crates/node/signer/src/argument.md), which fell from 3,594 words to about 1,500. They came from a
randomized model of one term. This page has what the model left open.

## Where a vote waits for the witness

| Option | Verdict |
|---|---|
| Block the library's sender, as the birthmarks did | The call is synchronous. A remote witness would hold a runtime thread for a round trip, and a simulation could not give it a delay |
| Queue the vote, and send it once it is stored | The library counts its own vote before it sends it, so the vote would leave inside a certificate |
| Write the mark before signing | A crash leaves a marked vote to finalize that the journal lacks, and that view can never be nullified |
| **Wait inside the sync of the library's journal** | Chosen. The storage is ours and asynchronous, and the library promises to sync before it publishes. The sender asserts that the witness has every vote |

One vote skips that sync: a nullify that the library asks for again. It passes only once the witness has it.
If the witness fails under a vote, the library's voter stays blocked, and the node fetches blocks by itself until the witness answers.

## Changes of roster

A mark that a join makes says that the key has voted in no later term. That is false if the next epoch had begun, which departing validators may not know.
0.6.0 handled the like with a flag that depended on the node's seeing the pending change, and an old disk could miss that. The mark now holds the
greatest height that the answers' certificates could reach, and is good only for an epoch that follows a higher block. That needs no knowledge of motions.

Every term now begins with a roll call, where a running process used to skip it. That spreads join numbers to newcomers, and costs one round trip.
The test that no block is late across five changes, with delays of up to 105 ms, passes unchanged.

A marked validator waits for q - 1 others to store its number, since q others would stop a chain with f off. So in a later term, a mark that was left behind is
voided only by those who have heard of its successor. Validators that stay keep the numbers, and newcomers get them in their first roll call. The rest is part of limit B.

## Join numbers

- A number is at least the clock's seconds. No rule depends on that. It puts a mark that a recovery makes above numbers that every survivor has forgotten.
- Vouching takes the highest known number of its key. With the number of the last mark, a join that was cut off halfway would void every later word.
- All signed numbers would make an answer 100 KB at 1,000 validators. So a call lists the numbers that its sender knows, in 4 KB, and an answer brings only higher ones, 128 at a time.
- The mark still holds them all, 6 KB at 60 validators, and is written whole. At 1,000 the witness should be sent only what has changed.

## Planted bugs

[A patch](../../experiments/planted-bugs/README.md) plants ten bugs, and each fails at least one scripted test. The 16 usual seeds of `random_marks.rs` are weaker:
of three bugs tried, they caught `trust-disk`, and missed `no-numbers` and `no-floor`. Without a bug, 216 of its seeds passed.

## Wrong guesses

- The model let a validator sign once a quorum had marks, informed or not. That is safe, but a restored quorum then nullified old views before it had caught up.
  Signing now waits for an informed quorum, as serving does. That can stop a chain only if more than f are off, joining or behind their marks.
- Whether the chain has stalled decided, in 0.6.0, whether a validator might nullify. With a mark that is always safe, so a stall now only ends the view's deadlines early.
- The margin of two views after a restart is not needed. It stays, because it narrows limits A and B, and costs nothing while a quorum of others votes.
- The toy node called every process named that had passed through the term before a recovery. The seeded disasters excused double votes from harmed homes, which hid that.
  Without the excuse, seed 26 showed one. The real node compares the run's name, and did not have the fault.
