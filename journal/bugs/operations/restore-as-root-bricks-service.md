# A restore as root left a node that could not start

Found by a model that wrote none of the code.

- **How it showed.** The documented restore, run with sudo on the package's home, exited 0. The service then failed on every start.
- **Cause.** The new files belonged to root.
- **Fix.** Restoring and seeding refuse any user but the owner of the home's `genesis.json`. The folder's owner would not do: the first installation fills the package's folder as root.
- **Test.** `root_may_not_write_the_files_of_another_users_node`, in `home/src/lock.rs`. It covers the rule only, since a second user takes root.
- **Twin.** A model that wrote none of the code read that `node vouch` left root's birthmarks likewise. It now refuses too: `nobody_but_its_owner_vouches_for_a_home`.
- **Cost.** Operators use `sudo -u`.
