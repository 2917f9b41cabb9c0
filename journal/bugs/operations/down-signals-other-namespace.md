# `deploy down` signalled an unrelated process

**Found by** a model that wrote none of the code, on 0.5.0. A node ran in a container, and the host had another program under its number.

**Cause.** The lock showed that somebody held the home, and the number in the file was then believed.

**Fix.** A process is signalled only if `/proc` shows that it has this home's lock file open. Otherwise the command fails, after its usual 30 s, and says where to stop the node. A POSIX lock would name the holder, but released programs do not take one.

**Test.** `test_a_process_that_only_has_the_nodes_number_is_not_signalled` in `tests/test_deploy.py`.
