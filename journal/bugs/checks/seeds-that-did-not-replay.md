# A seed could take one of several courses

**Found by** a test that passed on one run and failed on the next. Six runs of seed 3 of `migration` at e6281fd2 gave two logs, three times each, which parted after 47 simulated seconds.

**Cause.** tokio's `watch` wakes its receivers in an order that it draws from an unseeded generator. The simulator sorted the wakes of whole tasks.
But the node's `together!` had since come to run its loops in a `FuturesUnordered`, which polls them in the order of their wakes, inside one task.
`a_seed_replays_its_run` missed it, since the order matters only if two such loops both act on one block.

**Fix.** In a simulation, each of those loops has its wakes sorted too. `receivers_of_one_watch_in_one_task_wake_in_order` tests it.

**Two more ways in which the machine could reach a run** were closed, though neither was seen to change one.

- Staging, trials and large admissions ran on real threads, which all seeds of a process shared, and the sample of an upgrade used a pool with a thread for each core. A simulated node now does that work in line.
- Scripted tests used that pool for all parallel work. They now have one thread, like seeded runs.

The summary of a range now has a fingerprint, so that two runs are easy to compare.

**A wrong guess.** The census of a fold asks whether the module is compiled, and all seeds share that cache. But the seed also parted when it ran alone.
