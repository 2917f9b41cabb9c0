# A container did not see a memory limit on its parent group

**Found** by a model, with mock files of cgroup v1. `node ready` passed with the host's free memory, where 16 MiB were left.

**Cause.** The node walked up its groups, but a container sees only its own.

**Fix.** It also takes `hierarchical_memory_limit` from `memory.stat`, which is the least limit of all groups above.

**Test.** `a_container_of_the_first_version_finds_the_limit_of_a_parent_that_it_cannot_see`.

**Open.** In a namespace of cgroup v2 no file shows a parent's limit. Nor can a container of v1 see what its siblings use of that limit.
