# After an accepted loss, wrong clocks let a payment run twice

- **How it showed.** Found by reading, and then in the simulation. If no clock showed how much time the chain had lost, the bound on void transactions was too low. A transaction from the lost blocks ran after its member had made the payment again.
- **Cause.** [The bound](expired-runs-after-accepted-loss.md) came from timestamps, and [its first repair](slow-clocks-unvoid.md) added more clocks.
- **Fix.** There is no bound. A recovery that accepts a loss has the flag `is_bound`, and every later nonce must end in its tag. Testimonies no longer hold a time.
- **Test.** `the_tag_is_required_for_good_even_if_no_clock_shows_that_time_was_lost`.
- **Cost.** A client that knows no tag is refused for good, where it was refused for a while. 0.6.0's manual already told clients to keep to the tag.
- **Losses that were signed earlier** got [the same rule later](k30-loss-of-an-early-release.md).
