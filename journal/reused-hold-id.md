# A correction rewrote a new hold that had a released one's id

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** The wrong conversion dropped a memo. The owner released that hold, and placed one with the same id and amount and no memo. The correction gave it the old memo, and `verify` passed.

**Cause.** The SDK took equal bytes for an untouched record.

**Fix.** `prepare` replays the blocks since H with the engine listing each call's writes, and marks every record that was written and has its wrong bytes. The SDK sends a marked record to the module. Unmarked records keep their text, so roots and modules of 0.5.0 still serve, and such a module is refused only if a mark is needed. Without the blocks `prepare` refuses, unless told `--assume-untouched`. `verify` holds each call against the writes before it, and fails if a missing mark changed what the call wrote.

**Test.** `history.rs` and the model in `crates/offline/src/correct/tests/`.

**Cost.** `prepare` needs the blocks since H, the time to replay them, and memory for each record written. `verify` replays a second time if there was a correction. A block pays one branch for each call.

**What stays open.** A record that is rewritten with equal bytes *after* the snapshot is still taken for untouched. Under the hold that the runbook asks for, none is. Without it `prepare` warns, and `verify` names the record afterwards: `known_issue_a_hold_that_is_reused_after_preparing_is_left_alone`. Closing that needs a bit in every stored item, or tombstones from H on, and so a new item format. Demanding the hold was rejected because a correction can take days.

`Versions::unless_set` also cannot see a call that set a field to exactly its wrong value, since the host knows no fields. No call of Marrow's sets such a field.
