# A stopped chain's last blocks never reached the history archive

**Found by** a model that wrote none of the code, on real processes. All blocks after 100 were missing 45 s after the chain stopped, and after SIGTERM.

**Cause.** The follower wrote only full files.

**Fix.** It writes the rest once no block has come for three block times and ten seconds, and before it ends on a signal. That waits 20 s at most, so that a silent bucket holds up no stop. A node that has halted on a fork writes nothing.

**Tests.** `the_last_blocks_of_a_stopped_chain_are_archived_and_those_of_a_running_one_fill_files` and `test_a_follower_that_is_stopped_archives_its_last_blocks`.
