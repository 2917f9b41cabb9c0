# `deploy up` started backups in place of their homes

Found by a model that wrote none of the code, on 0.5.0. After `cp -a node0 node0.bak` for each home, `deploy up` said that 8 validators ran. Home and copy raced for one port, and within three starts the chain had stopped.

**Cause.** Every entry whose name began with `node` was a home. The winner answered for both, and nobody looked whether the loser had ended. A stray `node0.tar.gz` made `deploy down` stop nothing.

**Fix.** A home is `node` and a number. `up` refuses two homes with one key, and fails if a node that it started has ended. `down` still stops both of such a pair.

**Test.** `test_copies_beside_the_homes_are_never_started` in `tests/test_deploy.py`.

**Cost.** A home that was renamed by hand, such as `node-a`, needs a number again.
