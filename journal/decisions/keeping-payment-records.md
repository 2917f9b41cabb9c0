# For how long a payment id's record is kept

**The problem.** A file's records aged one by one, and a repeat that a node had answered could outlive its record. [Both paid twice](../bugs/clients/finished-file-paid-its-start-again.md). The options below were weighed by reasoning, and only the chosen ones were built.

## A file's records

| Option | Verdict |
|---|---|
| Renew all of them whenever one is written | A million rows have 977 records, which every block of the run would rewrite |
| Renew only the first, and keep the others while it lasts | The first may hold 200 KB of failures, which a tiny later envelope would rewrite for the price of 200 bytes |
| Group every `ID#N` under `ID` | A bank that numbers its invoices so would keep all their records for ever |
| **One small item for each list says when its latest call ran, and a record whose time is up goes back into the queue at that moment** | Chosen. A list is named by the member, the id and the mark. It costs one more item for each record of a list, which the weight does not charge |

## A repeat's life

No block sees a repeat that is answered from a record.

| Option | Verdict |
|---|---|
| Put repeats into blocks, to renew the record | A retry would cost capacity, and its answer would wait for a block |
| Keep every record 14,400 blocks longer | It only moves the edge |
| Refuse every repeat that the record's 43,200 blocks do not cover | With blocks of 1 s, that refuses all repeats after 12 hours. Protocol 6 does this for long lives, and trusts the clock for short ones |
| A second turn through the same queue | It would wait behind records that need three days, and double the storage |
| **A record whose time is up lapses for 28,901 blocks, and a node refuses a repeat that could outlive that** | Chosen. Every repeat that had begun before the lapse is covered, with the time in which a node still gives its ending |

With blocks of 6 s, records now take five days' room in place of three, and each is written once more. With blocks of 1 s it is eight hours more. An id is free for other calls that much later.
