# After an accepted loss, the Python client read nothing

Found by a model that wrote none of the code, on real processes.

- **How it showed.** Reads raised `Unavailable`, and the feed never said `caught_up`, for as many blocks as were lost.
- **Cause.** The client's height only rose.
- **Fix.** The feed's refusal, once the witnesses have given it, lowers the height to the one that it names. A client that reads no feed must be started with a lower `min_height`, which the documents now say.
- **Test.** `test_a_client_reads_on_after_the_feed_names_a_loss`.
- **Cost.** None.
