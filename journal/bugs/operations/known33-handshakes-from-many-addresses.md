# Several addresses could take every place for handshakes

**Found by** a model that wrote none of the code, by reading.

**Cause.** The library turns every caller away once its 512 places are taken, and an idle connection holds one for 6 s. It also repeats a failed `accept` at once.

**Fix.** The node's own listener lets callers that have not been answered hold half of the places, and drops the oldest for each new one. A validator sends its signed greeting as it connects. A failed `accept` is followed by 50 ms of pause.

**Test.** `addresses_that_never_finish_their_handshakes_keep_no_validator_out`, in `crates/node/consensus/src/network/tests.rs`. The pause has none.

**Cost.** None.

**Many subnets (K1).** A flood of 256 connections within one round trip still pushed a handshake out. Now a caller from the address that is listed for a validator gives way only after all others. `no_flood_from_other_subnets_ends_a_handshake_from_a_validators_address` shows it.

**What remains.** Until its handshake ends, a validator that calls from another address than its listed one looks like any replay of its greeting. A listed name is looked up once. The port should stay closed to strangers.
