# `node may-stop` counted a validator that a change of protocol had left behind

**Found by** a model that wrote none of the code.

**How it showed.** Three of four validators took protocol 2 with `--leave-behind`. The fourth, on 0.4.0, applied no more blocks, yet `may-stop` on another said yes. The chain then stopped.

**Cause, fix, tests and cost** are those of [may-stop-counts-syncing-validator](may-stop-counts-syncing-validator.md). The fix needs no new message, which 0.4.0 could not send.

**The script** was adapted in one step: it accepts any protocol from 2 on, since `upgrade protocol` takes the newest.
