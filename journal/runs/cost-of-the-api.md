# Where the API's time goes

**The question.** Two thirds of a validator's time for a call lie outside the block. Is the HTTP server worth a new design?

A profile of 0.8.0 on a 2.8 GHz Xeon, with four two-core validators and the standard traffic, gave 100 and 113 core-µs a call in two runs. Of the first 100, the block took 28, the API's thread 30, and the pool, gossip and consensus 36.

| Part of the API's thread | Share of its samples |
|---|---|
| System calls | 35%. Writing an answer is 15%, most of it the kernel's delivery over loopback, and waiting for sockets 10% |
| A query's reads of the state | 12% |
| The rest: parsing, routing, the module, JSON | No function has 1% of the process |

**No new design.** The cost is for each request, and a request's floor is its three system calls. The reads of the state fall with [the tiles](../decisions/tiles.md). Each of four validators also answers a quarter of all clients, where one of 60 answers a sixtieth.
I had expected the copying of large futures, which was 15% of the thread's time in a flat profile. With call stacks it had no caller above five samples in 1,572.

Fewer requests are the cure, and [envelopes](../decisions/envelopes-and-payment-ids.md) bring those. The door's signatures, at 9 of the 100, are the largest single part outside the block.
