# One rule for signing afresh

Eleven bugs of the two clients came from the same belief: that a refusal, or one node's word, shows that a payment will not run.

**The rule.** Once signed bytes may have left the process, a client allows a new signature only if they can never take effect. That takes a
final `failed`, or a chain past `expires` with no block that holds the id, from more than a third of the named nodes, on the right chain.

## What a refusal is worth

A node that refuses a transaction has seen it. `not-member`, `bad-call` and `expiry-too-far` all end at some later height, so a faulty node can keep the
bytes and send them then. By the rule alone, a typing error in a call would cost the whole expiry, five minutes at Marrow, and `tx send` would never exit 1 for it.

| Option | Why not |
|---|---|
| Believe a refusal if there are too few URLs for any to be a liar | A balancing proxy may give the bytes to one node, time out, and return another's refusal |
| Send a copy with a blank signature first | Admission checks the signature before the call, and the copy would count as a refused payment |
| Sign the probe with an expiry that has passed | Admission checks the expiry first |

So there is a route, `POST /v1/check`, which takes the signer, the expiry and the call. A client asks it before the signature leaves. A flaw found then is safe
to report whoever found it. The witnesses are needed only so that one liar cannot deny payments. A node of 0.5.0 lacks the route, and the client then sends, which is slow to fail but safe.

## Which chain

An id covers its chain, so `succeeded`, `failed` and `expired` cannot come from an honest node of another one. A height and a search of blocks can. Every answer now has
the header `Stepwise-Chain`. Without it a client asks for the status after the answer.

A repeat of `tx send` signs anew from `--expires` and `--nonce`, so on a successor chain it was a second payment. A `--chain-id` option would have left the documented
repeat unsafe. The nonce that `tx send` chooses now holds a mark and four bytes that name the chain and [the key](../bugs/clients/repeat-with-another-key.md), which leaves it 64 random bits. Two payments collide only with the same signer, call and expiry as well.

## Two shapes

The command gives the bytes to every named node at once, and each node reaches its own verdict. That needs no timer to leave a node that swallows payments.
The Python client sends many payments, so it still asks one node after another, and only as many as it needs.

## The seeded test

`tests/test_paying.py` runs a bank on each client, against 1 to 7 mock nodes that lose answers, lag, restart, change chain, sit behind a broken proxy or lie. A liar sends what it has kept
at the last height at which it can run. Both clients passed 500 seeds, and CI runs 60. Of those 60, 0.5.0's Python client paid more than once in 3, and its command failed 14; the five that were read all paid two or three times.
The first run against the old command failed all 60 for another reason: the mock did not answer `/readyz`.

Five tests of sending in `crates/tools/client/tests/retry.rs` scripted one node's answers in order, which no longer has a meaning. The same cases now run the program, in `tests/test_paying.py`.

## Cost

- A new payment costs a check on more than a third of the nodes. `tx send` waits a second longer if a named node is down.
- With three or more URLs, `tx` needs more than a third of them to answer.
- A flaw in a transaction that may be a repeat shows only at its expiry.

## Not covered

A liar that answers each request just within the timeout slows the Python client's search of 100 blocks. Reads and the feed believe one node, and a liar's height can make a Python client refuse the others' reads.

A nonce that a bank chose itself names no chain. That was [mended later](../bugs/clients/own-nonce-on-successor.md).

## Corner cases of repeats and outcomes

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

A `tx send` with `--nonce` or `--signed` may be a repeat. So a flaw that nodes find in it gives 4 until the transaction has expired, and then 3. A nonce that `tx send` chose names
its chain and member, and is never signed with others. Any other nonce needs `--chain-id` and a key file, not a folder. Store that chain id with the payment. If `tx send` exits with 4 and printed no nonce, it sent nothing, and it sends no new payment whose nonce it cannot write to stderr. `tx status` seldom confirms an expiry: repeat `tx send` for that.

Only a loss that the operators accept after a disaster undoes a final outcome. Even then, what `failed` or `expired` can run only in a block that the recovery keeps.

The chain stores its outcome in the state. Send the transaction to `POST /v1/outcome`, and any node answers `succeeded`, `failed` or `expired` for certain, even one that has never seen it or its block.
That lasts through height `expires` + (`expires` - `starts`) + 100. Later the answer may be `unknown`, and you search the blocks from `starts` to `expires` as above.

| URLs | Must agree |
|---|---|
| 1 | That one, so it should be a follower that you run yourself |
| 2 | Both. While one gives no status, has pruned the block, or has shown no new block for 5 block times and 5 seconds, the other's word is enough for a success or a page. A failure or an expiry always waits for both |
| 3 or more | More than a third: 2 of three to five, 3 of six to eight, and so on |
