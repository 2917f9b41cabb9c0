# A correction could run twice

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** A ran, B was authorized and never sent, and A was authorized and sent again. All 200 accounts counted 3 holds of 6.

**Cause.** State compared only the latest root. The twin is B itself: it was prepared before A ran, so sending it would have applied differences twice as well. A list of used roots would not have caught that.

**Fix.** A migration's later correction has the *mark* of the one before it, a hash of its root and progress, as the last sibling of every proof. `propose` compares the file's mark with the chain. Protocol 3 stores the mark and takes no call without it. Under protocol 2 such a proof is valid as it is, and nodes refuse a root that was authorized before another.

**Test.** `a_file_does_not_run_after_a_correction_that_it_does_not_know`, and the model in `crates/tools/offline/src/correct/tests/`.

**Cost.** A file must be prepared again after any other correction was authorized. Under protocol 2, a motion that 0.5.0's command drafts for a stale file still passes, and only `verify` then objects.
