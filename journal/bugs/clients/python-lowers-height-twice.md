# A late refusal of the feed made the Python client miss its own payment

Found by a model that wrote none of the code, on real processes, in 2 runs of 2.

- **How it showed.** After an accepted loss the client paid, and then its feed job sent an old cursor. A follower that lagged then gave it a balance without that payment.
- **Cause.** [The refusal lowered its height](python-stuck-after-accepted-loss.md) to the last block before the loss, although it had seen new blocks since.
- **Fix.** It asks every node, and goes no lower than the highest.
- **Test.** `test_a_client_reads_on_after_the_feed_names_a_loss`, which had expected the lower height.
- **Cost.** The refusal waits for one round of requests.
