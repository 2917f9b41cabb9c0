# After two accepted losses, the feed named the wrong height

Found by a model that wrote none of the code, on real processes.

- **How it showed.** A member who went back as the refusal said booked 4,021 where the chain had 4,301.
- **Cause.** The refusal named the end of the latest loss. The cursor was from before the earlier one.
- **Fix.** It names the first loss after the one whose mark the cursor has. For a mark that the chain does not know it names no height, since that branch may have left it anywhere.
- **Test.** `a_cursor_is_sent_back_to_the_first_loss_after_its_own_branch`, in `server/src/routes/feed.rs`.
- **Cost.** A member with a cursor from a recovery that was itself given up starts again from an export.
