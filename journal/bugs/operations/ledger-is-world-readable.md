# Every local user could read the ledger's files

**Cause.** Only key files were given a mode. Under the usual umask, homes, snapshots, genesis folders, exports and scratch files were open to all.

**Fix.** The program sets its umask to 077 before it does anything else. Giving each writer a mode was rejected, since the next writer would forget it,
and the consensus library creates files of its own. Two things are out of the umask's reach. The shell makes the file of `export > FILE`, so `export`
closes it to others before the first row. Earlier releases made their homes open, so a node closes its home to others when it starts.

**Test.** `tests/test_privacy.py`, under umask 0.

**Cost.** Public files, such as cards and proposals, are private too. A snapshot that one user saves and another restores needs a `chown`.
