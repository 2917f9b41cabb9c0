# `node ready` did not see a container's memory limit

**Found by** a model that wrote none of the code, by reading.

**Cause.** It read only the machine's `MemAvailable`.

**Fix.** The node reports what its control group leaves it, as `memory_room_bytes` in `/v1/node`, and the check takes the smaller figure. The command's own group would not do: a service's limit does not apply to a shell.

**Test.** `a_shortage_of_votes_disk_or_memory_fails`, in `crates/tools/cli/src/node/ready.rs`, with a reported figure. It was not run under a real limit.

**Cost.** `/v1/node` reads a few more files. `sysinfo`, which the consensus library already used, is now a direct dependency.
