# Slow links, new disks, real buckets and expiring certificates

Models tried 20 scenarios from other projects' bug reports on 0.8.0, and 11 failed. Each kind got one rule. The options were weighed by reasoning, and not by measurement.

## Time limits

A request had 10 s for its whole answer, so at 4 Mbit/s a follower never passed a block of 8.5 MB.

| Option | Result |
|---|---|
| The library's limit on each read | One byte every few seconds holds a client for ever, and a command's deadline of 15 s still ends a large page |
| No deadline while any answer arrives | One node of several can hold the client |
| **Bytes buy time,** at 4 KiB a second, and never more than the limit on silence | Chosen |

A deadline moves on by the time in which the answers of more than a third of the nodes were arriving, and of two at least unless only one is named. A client that asks in turn also asks the next node once an attempt has lasted as long as a silence may.

The Python client gave up on one of several nodes in the same way. It still turns to the next, but takes the late answer in a later round of the same read. No other request may take it, since it could be older than a payment that the caller has seen.

**Limits.** Python's `timeout` does not move, so with several nodes a full page of the feed needs 0.6 Mbit/s from each. If only one of two named nodes is behind a slow link, a large read needs `--timeout`. A node still wants a request's body within 30 s, and a sync gives a piece of 6 MiB 128 s, which takes 0.4 Mbit/s.

## Proxies

Keeping `HTTPS_PROXY` would have leaked no token, since it only tunnels. But a variable that was set for a package manager would still send a validator's votes to its witness through a third machine. So no request between nodes uses one, as in the Python client. Requests to a bucket still do.

## Certificates

| Which entries of `withdrawn.crt` count | Result |
|---|---|
| Any certificate that a client sends (0.8.0) | Appending one bank's file bars every client of its issuer |
| An issuer too, unless it follows a certificate that it issued | The same bytes can come from two deliberate commands |
| **Only the client's own** | Chosen. `ca.crt` already says which issuers count |

Reading UTF-16 opened a trap: UTF-8 that is appended to such a file decodes as harmless text, and would have withdrawn nobody. It is refused.
The dates come from the library that checks certificates, which names them when it refuses a time. A second parser would have added about ten crates.
A warning fails no `node ready`, since the node works. The Rust client itself now takes up renewed files, so a validator's line to its witness does too.

## Archives

| Fault | Rule |
|---|---|
| A write-once bucket refused every upload | Each has a SHA-256 checksum. The library cannot send `Content-MD5` |
| One key with `//` failed the listing | Only the two beginnings that the archive's own names have are listed, on one level. That doubles the listings. A delimiter alone fails at `PREFIX//x` |
| No hard links | Where the system cannot rename without replacing, the node looks and then renames. Doing so always would lose that guarantee on NFS, whose look can be stale |
| A second user could not read the files | Whoever may write to the folder may read them. Following the folder's right to read would have opened the ledger to every user of a usual folder |
| Temporary keys lapsed | Variables cannot change, so the AWS tools' file is read for each request |

**Not done.** A `chain-` file that a lifecycle rule has moved to cold storage still fails each new file's check. No real S3 was tried.

## The statements index

Each start read a mark for every write in four keyspaces, and a stamp for every block. Marks only show what a damaged journal has lost. So every 8,192 writes all keyspaces are flushed, and a start reads only what came after that.
The old marks stay, since 0.8.0 would take their absence for a loss of everything.
