# One slow clock held timestamps back while another validator was down

**Found by** a model that wrote none of the code.

**How it showed.** After a stall of 30 s, new blocks stayed 30 s behind the true time.

**Cause.** The time reached was the latest that a whole quorum had shown. With only a quorum heard, that is the slowest clock.

**Fix.** The f slowest and the f fastest of the clocks heard are left out, however many are silent. With every validator heard, nothing changes. Stamps are not checked on replay, so every protocol gets this.

**Test.** `stamps_make_up_for_a_stall_while_one_clock_is_slow_and_another_validator_is_down`, in `crates/testing/sim/tests/nodes/clocks.rs`, and a table in `clock/rules.rs`.

**Cost.** While validators are down, f + 1 clocks that are wrong alike can move the stamps, where it took a quorum. No node can tell that case from this one.

**Not chosen.** Always taking the (f + 1)-th latest clock would pay that cost with every validator up.
