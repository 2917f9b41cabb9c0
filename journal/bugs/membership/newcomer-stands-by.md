# A remade newcomer took old blocks for new ones, and became an original

Found by a model that wrote none of the code, before 0.6.0 was released.

**How it showed.** After a change of roster, two validators were put back from before it, and the newcomer was made again. A fourth, which had failed a few blocks after the backups, was started last. The newcomer fetched those blocks,
and gave itself birthmarks and a whole vote record. The new roster then began its epoch again with no command, or a draft said that nothing was lost. A final payment was gone either way.

**Cause.** "The height rose while the node was level" stood for "the chain is live, so my term has not begun".

**Fix.** A newcomer sends a nonce to the present validators, and stands by once a quorum has answered it. One answers only if its muster is complete, and its certificates cannot reach the term's last block.
0.5.0 ignores the question. The newcomer then enters its term by an ordinary roll call, and reports ready only if that can succeed: its home is an original, or 2f + 1 of the next roster stay and are ready.

**That was f + 1 at first,** which left no spare. A second such model replaced two 0.5.0 validators of four, and one crash then stopped the chain until that validator returned.
The test that demanded this change now demands that it lapses, and that one newcomer joins. In the finder's script the change lapses, and the chain goes on. [A twin](../restarts/joined-again-from-safe.md) of the first bug was fixed later.

**Tests.** `old_blocks_from_a_late_peer_make_no_original_of_a_remade_newcomer`, with one newcomer and with two, and the three after it in `sim/tests/nodes/originals.rs`.

**Cost.** Two new messages on the roll call's channel. Without a quorum on 0.6.0, a change lapses if the newcomers' homes are no originals and at most 2f validators stay. And a newcomer then has no record until its term begins,
so a change at which a validator is off waits 2 s for it, or the muster's full time if at most f stay.

**Ways not taken.**

- A block's stamp against the newcomer's clock would rest safety on the clock of a machine that has just been set up.
- The newcomer's own report in a final block may be an earlier run's: it has no room for a nonce, and protocol 2 is frozen.
- Tips from a quorum, and then a higher block, are just what backups show when a late peer joins them.

**Other places that read a rising height as a live chain.**

- Carrying T = 2 into the next term needs a bound from this run's roll call, which fetched blocks do not give.
- `follow_a_while` lets a validator whose consensus keeps failing discard that storage, and clears the record of a halt. Old blocks satisfy it. That [was fixed later](../restarts/old-blocks-discard-records.md).
- Fetched blocks put off "the chain has stopped" in a testimony, which only delays a draft.

## The spare had no vote record

Found by a model that wrote none of the code, on real processes. A newcomer among validators of 0.5.0 missed the handover, one founder crashed, and the chain stopped with three of four running.

- **Cause.** With 2f + 1 staying, it reported ready without a record. Until it had voted it was like a lost disk.
- **Fix.** That rule is gone. With no answers only an original is ready, and it writes its record first.
- **Tests.** `a_newcomer_that_nobody_answers_and_that_misses_the_handover_stands_in_for_one_that_stops`. The change with one copied newcomer, which had to go through, must now lapse, and goes through with a vouched one.
- **Cost.** Until a quorum runs 0.6.0, every newcomer needs `node vouch`.
- **A second reading** of the earlier change to that test, from two newcomers that join to two that make it lapse: it was right, and as strict, since both counts kept an exact demand. It did not go far enough.
