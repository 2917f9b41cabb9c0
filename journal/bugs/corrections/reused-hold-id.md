# A correction rewrote a new hold that had a released one's id

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** The wrong conversion dropped a memo. The owner released that hold, and placed one with the same id and amount and no memo. The correction gave it the old memo, and `verify` passed.

**Cause.** The SDK took equal bytes for an untouched record.

**Fix.** `prepare` replays the blocks since H with the engine listing each call's writes, and marks every record that was written and has its wrong bytes. The SDK sends a marked record to the module. Unmarked records keep their text, so roots and modules of 0.5.0 still serve, and such a module is refused only if a mark is needed. Without the blocks `prepare` refuses, unless told `--assume-untouched`. `verify` holds each call against the writes before it, and fails if a missing mark changed what the call wrote.

**Test.** `history.rs` and the model in `crates/tools/offline/src/correct/tests/`.

**Cost.** `prepare` needs the blocks since H, the time to replay them, and memory for each record written. `verify` replays a second time if there was a correction. A block pays one branch for each call.

This left open [a record that is rewritten after the snapshot](rewritten-after-prepare.md), and [a field that a call sets to its wrong value](field-set-to-its-wrong-value.md).
