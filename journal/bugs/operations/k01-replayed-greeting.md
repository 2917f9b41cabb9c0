# A replayed greeting kept validators from connecting

**Found by** a model, by reading.

**Cause.** A caller stopped being a stranger once it was answered, and anybody can replay the greeting that earns an answer. Such callers then held every place for handshakes.

**Fix.** A caller is a stranger until it has sent the last message of the handshake. When too many wait, the oldest of the larger group goes: the answered, or the others.

**Test.** `a_replayed_greeting_keeps_no_validator_out`.

**Cost.** None.

**A wrong guess.** Waiting for the second message to the caller took too long: the flood dropped a finished connection before its first ping.

**What remains.** A flood from many subnets that opens over a hundred connections within one round trip still pushes a validator's handshake out. The library limits each subnet's rate. Before the handshake ends, nothing tells the two apart.
