# The block time changes by a motion, and a transaction can outlive 100 blocks

The genesis fixed the block time, so a chain that wanted faster payments had to found a successor. Short blocks also shorten everything that counts in blocks: at 250 ms a transaction lives for 25 s.

## One source

The state lists the enacted changes, and `Params::at_height` derives every other term from the founding ones. Nothing is scaled from the last change, so rounding cannot add up.

| Question | Options | Chosen, and why |
|---|---|---|
| How consensus gets new timeouts | Start a new term at the height; or scale the clock that the library sees | The clock. A new term costs a handover, and the change must miss no block |
| A notice that is pending when blocks get shorter | Move its height; or refuse the change of block time | Refuse. Operators have signed that height, and clients have read it. What is authorized during a pending shortening needs its notice in seconds |
| The size above which an account is converted in pieces | Follow the new weights; or stay for the open migration | Stay, since the accounts behind the cursor were sorted by it |
| How long the pool waits before it sees an outage | Two blocks; or a time | The longer of two blocks and 2.5 s |

## Longer lives

A transaction cannot run twice as long as its id is remembered for all of its life.

| Option | Trouble |
|---|---|
| Remember every id for longer | Each start and each state sync would have to read that many blocks of receipts. At 3,000 a second, an hour is 11 million ids in memory |
| An expiry in seconds | Timestamps follow validators' clocks, and can jump |
| **A second format that names its first and last block, with its outcome in the state** | One more item written for each such transaction. Ordinary ones pay nothing |

The outcome stays for as long again as the life, and 100 blocks more, so a client that was away can still tell "ran" from "expired". A life counts in blocks, so no change of block time can reopen it.
The extra write is not charged as weight.
