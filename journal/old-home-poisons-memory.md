# Starting a given-up home cost the live home its vote record

Found by a model that wrote none of the code, on real processes, in four runs of four.

**How it showed.** After an accepted loss, two operators started their old homes on the validators' machines to read the lost payments. The live homes then counted as old copies, and the chain needed a second recovery.

**Cause.** An original tells the machine its last vote when it starts. The given-up vote had the higher number, and replaced the live one.

**Fix.** A home does not renew its marks at a start or while idle if the machine was told of a lower vote after they were written. Votes go back only with an accepted loss.

**Test.** `starting_a_home_of_a_given_up_branch_leaves_the_live_one_an_original`.

**Not covered.** After a reboot the machine knows nothing, so an old home that starts first, with marks under ten minutes old, can still do this.
