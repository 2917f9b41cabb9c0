# Envelopes at the door, and a file that is safe to send again

[The formats](envelopes-and-payment-ids.md) were fixed first. This is what the pool and the clients made of them. [The door's cost](cost-of-the-door.md#with-envelopes) has the figures.

## The pool holds calls, not envelopes

| Question | Chosen | What lost, by reasoning |
|---|---|---|
| The unit of the queue | A call that points to its envelope. Shares, reservations, sleep and forwarding needed no new rule | An entry for each envelope. It saves memory, but each of those rules would need a second form for an envelope that is half asleep |
| Memory | An envelope's bytes count once, while any of its calls waits | A part of them for each call. One sleeping call would then keep 256 KiB for 700 bytes |
| A malformed or suspended call among several | It is taken, and fails in its block or sleeps. `/v1/check` names it beforehand | Refusing the envelope. One row would hold back a thousand, also in a repeat after an upgrade |
| The answer | One for the envelope: 202 only if every call has a place | One for each call. No client could resend less than the whole |
| Two waiting envelopes under one id | Both wait, and the first block decides | Refusing the second. The first may expire, and other nodes do not know of it |
| Spreading | Each member's calls are spaced evenly within each eighth of a block | Spacing them over the whole offer. A block that ends early would then leave out calls that were first in the order |

The route for payment ids first repeated the id in its answer. The test that searches every route for another member's marks took that for a leak, and the field went, since nobody needed it.

## A file

A file is cut into envelopes with the ids `ID`, `ID#1` and so on. The client stores nothing, and reads all progress from their records.

That alone pays twice. If somebody adds a row between two runs, the last row of an envelope that has run moves into one that has not.

| Option | Verdict |
|---|---|
| An id for each row | A record for each payment, which weighs more than the payment |
| Ids from a hash of the content | An edited file pays everything again, and tomorrow's equal file pays nothing |
| Compare all records before sending | Envelopes of the killed run may still be on their way |
| **Put a mark of the whole file in the nonce, and send the rest only once the first record shows it** | Chosen. It costs one block, and 16 bytes in each record |

At first the whole nonce was the file's hash. A model that tested it found two faults:

- A payee could test guesses of the other rows against its call's id, and found the amount in a file of two rows in 4 s. Half of the nonce is now random, or a quarter after a recovery that lost blocks.
- `tx status` called a half-paid file paid, since nothing said that later envelopes exist. The mark now has their number.

So an id cannot be tied to a mended file, and every row is checked before the first is signed. One node's word passes a check, since a row that it wrongly passes only fails.

A file in CSV needs `--decimals`, since `100` may be euros or cents. The Python client reads CSV by itself, and a test has it finish a file that the command began.

**What is left.** After three days the records are gone, and the same command pays again. A spreadsheet's other columns need `--map`.
