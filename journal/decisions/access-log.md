# The access log

## The problem

In a trial of 0.8.0, a refused read of another bank's account and a download of the whole ledger each left no line. A bank's security review asks for both. But a node answers thousands of reads a second, and strangers can make it refuse as many.

## Options

| Option | Verdict |
|---|---|
| An event in the node's own log for each request | About 250 bytes each, or 22 GB a day at 1,000 reads a second, by arithmetic. It would bury the node's events, and the node cannot bound stderr |
| Counts by client and route only | Tiny, but it does not say whose account was read |
| One line for each client, route and status in a second, with the accounts as a list | Chosen |

Reads, refusals and governance have separate files and bounds. With one, anybody who can reach the port could push a download out of the log in minutes. A flood of refusals can still push out earlier refusals.

The log takes only fields that it names: a query's kind, `account` and `owner`. A list of what to leave out would leak the first new parameter, and a module's queries are not known in advance. So a module that calls its accounts otherwise gets only the kind.

The layer copies the body as it passes, and needs nothing from any handler. It copies up to the limit of a query, since with a shorter prefix a client could hide the account behind spaces.
A request is logged when it is dropped, so hanging up does not avoid it.

## Cost

A follower answered 50,000 queries of random accounts among 20,000, pipelined on one connection. It shared four cores with its four validators and the client. The runs alternated, and count the whole process's time.

| | Microseconds a read | Reads a second |
|---|---|---|
| Without the log | 48.4; 43.0; 48.3 | 19,376; 21,592; 19,354 |
| With it | 57.5; 52.3; 48.1 | 16,635; 18,384; 19,588 |

That is about 6 microseconds a read, or 0.6% of a core at 1,000 reads a second, with noise of the same size. It was not profiled. The log counted all 165,000 reads of its runs, and took 41 bytes for each account that it listed.

## What it does not do

A failed write does not stop the node, and the files are not synced. A payment system that stops for its access log seemed the worse fault. Failed handshakes are not logged, since they name nobody.
