# Several addresses could take every place for handshakes

**Found by** a model that wrote none of the code, by reading.

**Cause.** The library turns every caller away once its 512 places are taken, and an idle connection holds one for 6 s. It also repeats a failed `accept` at once.

**Fix.** The node's own listener lets callers that have not been answered hold half of the places, and drops the oldest for each new one. A validator sends its signed greeting as it connects. A failed `accept` is followed by 50 ms of pause.

**Test.** `addresses_that_never_finish_their_handshakes_keep_no_validator_out`, in `crates/node/consensus/src/network/tests.rs`. The pause has none.

**Cost.** None.

**What remains.** A flood that opens 256 connections before a greeting is read still gets in the way, and so does whoever replays a validator's recorded greeting. The port should stay closed to strangers.
