# `verify` passed over a correction in pruned blocks

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** Against an archive it printed PASSED up to the tip. A correction had been authorized in blocks that the archive had pruned, and had never run.

**Cause.** The loop ended in silence at a pruned block, and `checked_height` counted headers, which an archive keeps. Pruned headers ended it likewise.

**Fix.** When blocks end early, it fetches the system range of a sealed state, which holds every decision. If one authorized a correction in the unread blocks, or one is under way, it exits with 1. `--until` asks for less, and the report has `replayed_height`. It also reads on whenever the running module takes corrections, even if that module is the one that migrated.

**Test.** `an_audit_does_not_pass_over_a_correction_in_pruned_blocks` in `crates/tools/offline/src/correct/tests/`, and `pruned_headers_end_an_audit_only_where_it_was_asked_to_end`.

**Cost.** Archives do not keep a correction's blocks after F. Audit a correction while a node still has them.

Two more false passes went with it. A change of total in a module's own buckets fails unless `--expect-change` names it, since a warning there could hide created money. A chain id that was taken from a local node is said to be. `verify` still shares the author's conversion and the VM with the sweep, and its report says that it does not judge the conversion's meaning.
