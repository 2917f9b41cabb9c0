# Privacy between members

With the nginx recipe of 0.6.0, one bank's certificate downloaded all 10,361 rows of a test ledger through `snapshot save`. Any local user could do the same on loopback.

## Routes

One gate stands before all routes, and one table lists those that others than operators may use. A route that is not listed is closed. The status that members get is built field by field, so a new field does not compile or is left out. `tests/test_access.py` walks every route of the OpenAPI document as a member, and looks for another member's account and transaction.

## Queries

| Option | Why not |
|---|---|
| Check the query's `account` field | It knows only Marrow's queries |
| Pass the member to the module | Released modules cannot check it, and each author could get it wrong |
| **Watch the module's reads** | Chosen. It costs a member's query one more read and one `export` for each account |

Showing another's account as absent would be a wrong answer, and refusing only those that exist would list them. So both are refused alike.

## Proofs

A page is hashed as one string, so a Merkle proof has to show every account on it. The summaries on its path also show sizes and parts of hashed ids.

| Option | Why not |
|---|---|
| Hash each item, and make a page a tree of those hashes | It changes every root, so all 900 GB would be hashed again at one height. Each write would cost several more hashes. Unsalted balances could still be guessed from their hashes |
| Give SHA-256's inner state in place of the items before | It cannot hide the items after, and the checker could not tell where an item starts |
| A zero-knowledge proof of the page's hash | About 17 compressions a page, and 260 for entries. That is far from 3,000 proofs a second on a core, and a large new dependency |
| **Over a third of the validators sign the answer** | Chosen. It rests on the same bound on faulty validators, holds nothing but the answer, and can be saved and checked offline |

None of the rejected options was built. The price of the chosen one is that a member must reach 21 of 60 validators, that followers cannot serve it, and that a long-range forgery takes a third of a former set and not two thirds.

## Certificates

The name is a URI among the alternative names, which any authority can issue and `webpki` already parses. A list of fingerprints on each node was the alternative, but 60 operators would have to edit it at every renewal.

rustls checks a CRL only in the handshake, and a client can keep a connection for ever. So the node checks each open connection's chain again every second, against a plain file of withdrawn certificates. It compares public keys, because an ECDSA signature is malleable, and with it a certificate's fingerprint.

Whether a home is open is a line of its settings, and not the absence of a token file. Otherwise deleting the file would open the node.
