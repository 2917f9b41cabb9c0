# One member's junk kept an operator from its own node

**Found** by a model, testing 0.7.0 from outside. Beside 5,000 connections of junk, `/metrics` and `upgrade remove-members` timed out.

**Cause.** That of [member-stops-chain-through-witness](member-stops-chain-through-witness.md). One member could also take all of a lane's requests and memory, as with unread answers of `/v1/code` (K143), all array elements, and the pool's intake (K141).

**Fix.** In each of these a member or stranger gets more only while it holds less than is free, and never the last eighth. Its share of the intake stays taken if it hangs up. K141 and K143 were not reproduced.

**Tests.** `tests/test_floods.py` and the unit tests in `crates/node/server/src/limits`. The script and its control hold.

**Cost.** One member can have about half as many requests open as before.
