# A node counted on validators that were about to leave (K159)

**Found by** models that used the dashboard, and by reading.

**How it showed.** Seven validators were to become six. The page, `status` and `spare_validators` said that two more may fail, which would have stopped the chain at the change.

**Fix.** `voters.spare` is the lower of what the present and the pending roster can spare, and the words say when the pending one binds. Newcomers count as voting, since the change lapses unless they are ready.

**Test.** `test_no_more_may_fail_than_a_pending_roster_can_spare`, which failed with 2 for 1.

The row had two more parts.

- **The limiter named a sound validator.** That was an earlier rule, which named the lowest offer. 0.7.0 already names only one under 70% of the median's speed, as `none_of_four_equal_machines_is_named_and_one_at_half_speed_soon_is` shows.
- **The page's "may stop" can be old.** No page can avoid that. A peer that died just after its last answer and one that lives on look alike until the next question, and need opposite answers. So the page gives no leave: its yes names `node may-stop`, which asks afresh and reserves the stop.
