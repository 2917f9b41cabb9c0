# Replacing a stopped correction corrupted the records that it had reached

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** A first correction was stopped after 128 of 625 calls and replaced, as the runbook offered. 403 of 2,000 sampled accounts then counted 1 hold of 2, and `verify` passed.

**Cause.** `prepare` and `verify` took the records for those of one conversion: the enacted one, or the latest correction's if that had finished. A record that the first correction had changed looked changed by payments, and got the difference again. State also forgot a finished correction as soon as another was authorized.

**Fix.** A correction is replaced only once it is *settled*: finished, or stopped before its first call. `prepare` and `propose` refuse otherwise, nodes refuse the approval under any protocol, and protocol 3 refuses the motion. Which conversion the records have is read from the blocks (`correct/history.rs`). `verify` fails a chain on which a part-done correction was replaced, or on which any call's `wrong` was not the previous correction's `right`.

**Test.** `a_correction_that_is_part_done_is_not_replaced`, and `model.rs` in `crates/tools/offline/src/correct/tests/`. The model keeps books from the first rows and the calls that succeeded, and knows no conversion. Operators prepare, propose old and new files, stop and send at random.

**Cost.** A harmful correction that has begun must run to its end, under the hold, before the next undoes it. A lost file would then be a dead end, so `prepare` writes it again.

Computing `wrong` for each record from the calls that ran was the other way. It needs every earlier module for each record, and an operator could no longer say which conversion the ledger has. A chain on which 0.5.0 has already replaced a part-done correction gets a refusal from `prepare`, and no repair.
