# A moved home never signed if the chain stopped on an epoch's last block

Found by a model that wrote none of the code, on real processes.

- **How it showed.** The chain stopped with an epoch's last block notarized. A home that was moved, or had been off for ten minutes, was needed for the quorum. It never signed, and nothing said why.
- **Cause.** A home that is no original signed nothing in a term that may be over. But this one could not end without it.
- **Fix.** The danger was never the vote, but the trust that it earns: the home would enter the next term as one that has cast no vote there. So it signs, names its votes in false birthmarks, and carries nothing over.
- **Tests.** `a_home_that_is_no_original_helps_to_end_its_epoch`, and `a_home_that_helped_to_end_its_epoch_is_no_witness_of_the_next` for the danger.
- **Cost.** A home that was only aged is a copy from such a vote until it votes in the next term, or [the change is off](../restarts/doubted-for-good.md).
