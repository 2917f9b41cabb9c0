# One member's flood shut out the other busy members

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** One member offered 25,000 transfers a second and all others 3,000. Eight members that each sent 26 to 154 a second had 3,714 payments refused on every resend.

**Cause.** The last quarter of the room was only for members with under a quarter of the *average* holding. Hundreds with one waiting call keep that low, so a busy member was refused with the flooder.

**Fix.** A member's part of that quarter goes by how much less it holds than the *largest* holder, which gets none. The same rule divides memory, and a leader's room for its peers. Calls that cannot run yet count for memory only.

**Test.** `a_flood_is_refused_before_members_that_are_only_busy` in `crates/node/node/src/pool/queue/tests/`. A busy member's payment was refused for up to 42 blocks, and is for one.

**On real nodes.** In one run each on a shared machine, all of the others' 166,649 payments ran, 1,681 after a refusal, with a p99 of 16 s. On 0.5.0, 288 never ran and 20,366 were refused.

**Cost.** A few more map updates for each transaction, not timed. A busy member gets in, but still waits behind the flood that was accepted, for up to about ten blocks. Only modest members go to the front: widening that would spend their allowance, and let a busy member's calls overtake its own earlier ones.
