# A validator refused clients while its witness was down

**Found by** seeds 7100252 and 7100332 of `disasters`, and later by 14 and 6400037. A returning validator held the tip, refused clients until its witness was back, and so missed its deadline. A script showed the same for one that never restarted.

**Cause.** The lifecycle let no validator serve that consensus reported as waiting, whatever for.

**Fix.** A silent witness is no reason once the roll call has found an informed quorum, the node has applied what that showed, and it has links to a quorum of others. The signer already drew that conclusion without a mark.
Two more things had rested on the refusal:

- Only the witness tells a process that another has its key. So without it the node leaves itself out of the quorums that renew its lease and answer fresh reads.
- Consensus enters no view while a vote waits for the witness, so clients' transactions would have gone to one leader for ever. The view now follows the seals of fetched blocks too.

**Tests.** `a_validator_serves_while_its_witness_is_down`, `a_restored_validator_without_its_witness_serves_only_on_a_quorum_of_others_and_passes_payments_on`.
