# A replaced process refilled a rebooted witness, and forked the chain

- **Found by** a model, on real processes. Three validators were cut off, and two failed over to copies at the same witnesses. Then the copies and the witnesses lost power. The old processes came back, refilled the witnesses, and replaced a final payment.
- **Cause.** An empty witness took a mark from any process with the key.
- **Fix.** Each token names its process. Before a witness takes a new process's first write, it notes that name on its disk, and once empty it takes a lost mark only from that process. Any other ends its run. A machine's own memory, which a logout can clear under a frozen process, keeps the name in a file that each writer holds open.
- **A twin.** `node vouch` writes to the witness too, and repeated a write across a reboot. It now sends it once.
- **Tests.** `a_process_that_was_replaced_while_cut_off_does_not_refill_a_rebooted_witness`, and `test_a_frozen_process_that_was_replaced_does_not_refill_its_rebooted_witness`.
- **Cost.** One synced write at the witness for each start of a validator, and one small read for each vote. Neither was timed. Both ends must be updated.
- **Wrong guess.** That no fix could keep reboots of witnesses unattended, since the old process cannot tell. The witness can.
- **What remains.** A witness that boots an image from before the takeover names the old process again: `known_issue_a_replaced_process_does_not_refill_a_witness_that_boots_an_image_of_its_time`. Both then see exactly what a plain reboot shows. Only refusing every refill would close it, and then any reboot of over f witnesses would need operators. That was not built.
