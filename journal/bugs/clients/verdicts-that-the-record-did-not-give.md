# Clients gave verdicts on payment ids that the record did not give

Models that tested 0.9.0 from outside found these. Each invites a second payment, or hides a missing one.

| Script | How it showed | Cause |
|---|---|---|
| `file-across-a-loss-reports-lost-rows-paid` | Exit 0, with thousands of rows in lost blocks | A finished envelope was never read again |
| `pay-raises-refused-after-paying` | `Refused`, with most rows paid | A node's refusal of a read was passed on as the list's |
| `payment-id-repeat-says-expired-then-pays` | "Will never run", and then it ran | One copy's expiry was taken for the payment's |
| `payment-id-repeat-exits-1-after-paying` | "Never sent", for a payment that had run | Every run without a nonce counted as the first |
| `one-of-two-fakes-reused-id` | One liar of two refused a file, and one of four passed a malformed one | One node's check decided |
| `slow-check-refuses-a-long-file` | A sound file could never be paid | All checks had one expiry, and `expired` counted as a flaw |
| `repeat-that-adds-a-payment-id-pays-twice` | The printed options with an id added paid again | The id makes another payment of the same nonce and call |

**Fix: only the agreed record decides.** A single payment with an id now opens as a file of one row does (`pay_run/opening.rs`, and `_open` in Python).

- The records are read first. `payment-id-reused` is believed only from them.
- A check passes or fails by the deciding nodes, and names the longest life. Only a malformed call is refused for good, and only if it still is after the next block. Every other refusal leaves the outcome unknown.
- A new nonce tag means that blocks were lost, so the run forgets every outcome and opens again. It looks at the tag once more as it ends.
- A copy's expiry gives exit code 4. The printed options now end in `--again`, after which not even a missing key file gives 1.
- `--nonce` and `--payment-id` exclude each other, and the nonce of a payment with an id is refused without it.

**A wrong guess.** I also made a plain payment's check need both of two nodes. Three existing tests forbid that, rightly: its bytes have never left the client, so a false refusal cannot lead to a second payment. That change was undone.

**Twins in the node.** `tx status` and the dashboard called an expired copy final when they were asked by its own id. A node now says `unknown` of such an id. It also refuses an envelope of one call that has run as a plain transaction with the same expiry and nonce.

**What is left.** Over HTTP, a retry that drops its payment id, or adds one while the first still waits, is a second payment. To stop that, every block would have to hash and file each lone call in both forms. The id of an envelope of several calls is still in no block, so a node that has forgotten its calls says `unknown` of it.

**Tests.** `tests/test_payment_verdicts.py` plays each case with both clients. `tests/test_paying_through_faults.py` judges their reports against the feed, beside a liar and across a recovery.

**Cost.** Each check goes to as many nodes as decide, where one had it. A malformed file is refused a block later. With two nodes, a payment with an id waits for both.
