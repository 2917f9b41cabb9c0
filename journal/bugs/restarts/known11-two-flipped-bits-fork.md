# A flipped bit in each of two vote records reverted a payment

Found by a model that wrote none of the code. Two validators had voted to finalize a block that only a third knew to be final. With one bit flipped in each journal, they gave the view up and sealed another block.

**Cause.** The library takes a bad page for a torn write, and cuts the journal there with no error. The mark still called the record complete.

**Fix.** The birthmarks name each vote to finalize before it leaves. A journal that lacks that vote is contradicted, so the validator is doubtful and signs nothing in those views.
The journal is synced first, so a power cut never looks like damage.

**Tests.** `journals_that_lack_the_vote_in_the_birthmarks_are_not_intact_and_sign_nothing` and `no_vote_to_finalize_leaves_before_the_birthmarks_name_it`.

**Twin.** Copies from between a block's two votes are contradicted by no certificate. Beside f + 1 originals they could give up its view, although it was final. Now a copy gives up a notarized view only after f + 1 others:
`copies_that_lack_only_their_votes_to_finalize_do_not_give_up_a_final_view`.

**What stays.** A whole home that is put back takes its birthmarks with it. If its machine has rebooted, no peer saw the lost vote and the chain needs it, it sees what a moved home sees, and one moved home
must be able to resume. Refusing moved homes would not close it: a young image sees what a power cut leaves, and that must resume with no person. It may then give up a view that it voted to finalize, but only one that never became final. `known_issue_a_restored_disk_can_contradict_a_vote_that_nobody_saw` shows it. [The decisions and costs](../../decisions/who-may-clear-a-muster.md) are shared with related bugs.
