# After two accepted losses, the feed names the wrong height (open)

Found by a model that wrote none of the code, on real processes, twice. Its control held. A member who went back as the refusal said booked 4,021 where the chain had 4,301.

**Cause.** The refusal names the end of the latest loss. The cursor was from before the earlier one.

**Not fixed, and no test yet.** To try: name the first loss after the one whose mark the cursor has.
