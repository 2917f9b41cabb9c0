# Starting a given-up home cost the live home its vote record

Found by a model that wrote none of the code, on real processes, in four runs of four.

**How it showed.** After an accepted loss, two operators started their old homes on the validators' machines to read the lost payments. The live homes then counted as old copies, and the chain needed a second recovery.

**Cause.** An original tells the machine its last vote when it starts. The given-up vote had the higher number, and replaced the live one.

**Fix.** A mark says when its vote was cast. Votes go back only with an accepted loss, so a higher vote that was cast earlier is of a given-up branch. The live home ignores it, and the old one stops renewing its marks once the machine knows the live one.

**Tests.** `starting_a_home_of_a_given_up_branch_leaves_the_live_one_an_original`, `a_given_up_home_that_starts_first_after_a_reboot_leaves_the_live_one_an_original` and `a_vote_that_a_home_told_after_a_reboot_shows_its_own_image_even_if_the_clock_went_back`.

**Cost.** The marks' names have one more number. If the clock was set back across the loss, the live home still counts as a copy.

**Wrong guess.** The first fix compared when the marks were written. But an idle home renews them, so an old one that started first after a reboot still won.
