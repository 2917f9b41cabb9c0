# A replaced process refilled a rebooted witness, and forked the chain

- **Found by** a model, on real processes. Three validators were cut off, and two failed over to copies at the same witnesses. Then the copies and the witnesses lost power. The old processes came back, refilled the witnesses, and replaced a final payment.
- **Cause.** An empty witness took a mark from any process with the key.
- **Fix.** A validator never gives a remote witness back a mark that it has lost. It ends its run, and rejoins. A machine's own memory, which a logout can clear under a frozen process, takes the mark back only from its last writer, whose name is in a file that each writer holds open.
- **A twin.** `node vouch` writes to the witness too, and repeated a write across a reboot. The same rule stops it.
- **Tests.** `a_replaced_process_does_not_refill_a_witness_that_boots_an_image_of_its_time`, which was an expected failure, `test_a_frozen_process_that_was_replaced_does_not_refill_its_rebooted_witness`, and `test_witnesses_that_reboot_one_at_a_time_need_no_person`.
- **Cost.** Availability. A witness's reboot now counts as its validator's. If that hits over f at once, or one while f are off, the chain waits for `node vouch`, where 0.7.0 went on.
- **A first fix that fell short.** The witness noted its last writer on disk, and took the mark back from that process alone. An old disk image then named the replaced process again. [No rule that refills is safe](../../decisions/what-no-node-can-tell.md#a-witness-comes-back-empty).
- **Validators of 0.7.0** still refill, until they are updated.
