# A validator whose name has only an IPv6 address could not be dialled

**Cause.** A home whose address was a name listened on `0.0.0.0`.

**Fix.** It listens on `[::]`, which takes both families. A home may be written on another machine, so the node itself reads `[::]` as `0.0.0.0` where IPv6 is missing.

**Test.** `a_validator_with_a_name_is_reached_by_each_family_that_its_machine_has`, in `crates/node/home/src/founding.rs`.

**Cost.** A machine with `net.ipv6.bindv6only=1` needs `listen` set by hand to take IPv4. Existing homes keep their `listen`.
