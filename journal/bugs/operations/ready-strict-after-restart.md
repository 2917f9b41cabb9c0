# `node ready` failed a node for one late block after a restart

**Found by** a model that wrote none of the code, by reading. It also made the test of a fifth validator fail on a busy machine.

**Cause.** The manual allows 6 late blocks among the last 120. The command allowed one in twenty of those that the process had timed, which is none for the first 19.

**Fix.** It allows 6, as long as they are at most half of those timed.

**Test.** `six_late_blocks_are_forgiven_unless_they_are_most_of_those_timed`, in `crates/tools/cli/src/node/ready.rs`. It replaces a test of the stricter rule.

**Cost.** A machine that is late in under half of its blocks passes until the seventh late one.
