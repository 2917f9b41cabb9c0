# A replaced process refills a rebooted witness, and can fork the chain (open)

- **Found by** a model, on real processes. Three validators were cut off, and two failed over to copies at the same witnesses. Then the copies and the witnesses lost power. The old processes came back, refilled the witnesses, and replaced a final payment.
- **Cause.** A running process refills an empty witness. The safety argument assumes that one process runs a key at a time.
- **Why it is open.** The old processes see exactly what they would see if only the witnesses had lost power: a silence, and then an empty witness. A rule that refuses the refill makes every reboot of over f witnesses need operators, against a promise and its test.
- **Not tried.** A lease that a successor waits out, which would only help where the witness is back within it. Or a word before any process takes over a mark from another machine.
- **Test.** `known_issue_a_process_that_was_replaced_while_cut_off_does_not_refill_a_rebooted_witness`.
