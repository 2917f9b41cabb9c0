# What a bank can check: proofs and the feed

Only the chosen designs were built. The other options are arguments, and their sizes are estimates.

## Proving a read during a migration

The first `Tree::prove` showed one key's stored bytes. That is no answer to a bank. The bytes may be in either layout,
only a runtime can read them, a page of holds depends on which keys are absent between them, and a fold reads a whole
account.

| Option | Fault |
|---|---|
| The checker knows the layouts | Every upgrade needs a new checker, which is the second implementation of the conversion that the design avoids |
| Prove the items read, and rerun the query on a map of them | Each way of reading (a key, the next key, a subtree's size) needs its own completeness rule. Forget one, and a withheld item passes for an absent one |
| **Rerun the query on a partial tree in which every unshown node is a fault** | The checker needs the engine, so other languages call the command |

The proof is a bag of nodes, each found by its own hash, so there is no path to validate: a false node is simply never
asked for. The prover runs the query on the same kind of tree, filling it on demand. Folds landed while this was being
written, and the proof code needed no change for them.

The modules are in the proof, since the system root is what says that they are the enacted code. They are nearly all of
it: one account under v1 is 182 kB as JSON, of which 175 kB is the 87 kB module in hex. Leaving out modules that the
checker has cached would save that, at the price of a saved proof that no longer stands alone. Proofs have a lane of
their own, of 64 requests, so their size cannot crowd out queries.

A true proof of an old block is the one lie left to a node. A minimum height stops it only for a client that has just
written, so `proof get` also bounds the age of the block's stamp by default.

The forged and misapplied answers that it must refuse are in `tests/test_banks.py`. The one that matters most is a valid proof
of another account's absence, presented as a denial of ours.

## The feed

`/v1/blocks/H/results` gave ids and outcomes, which tells a bank about its own payments but not about those it receives.

- The cursor is a height and an index, so it is the same on every node and needs no server-side state.
- The operators' calls are in the feed. Marrow's only add currencies, but another runtime's could move money, and they
  have no receipt. They are rebuilt from the decisions in state.
- There is no filter by account. The host does not know which accounts a call names, and the runtime's `prepare` is only
  a hint for prefetching: a filter built on it could drop a payment without a word.
- A page that meets a pruned block ends before it, and the next is refused. The feed never skips.

The test starts from the genesis export, applies the feed across an upgrade, seven calls a page from four nodes in
turn, and must reach the export of the last height.

## What schemathesis found

In 1,275 generated requests, one mismatch: an array with a malformed element gets 202, where the schema implies a
refusal. That is the documented behaviour of arrays, so the check allows it for that route alone.

## Files

A generator of spreadsheet and editor variants made 111 forms of an import file, and 97 of a proposal, a genesis
document, a key file, a list of operators and a load script. No import was misread. Lists and scripts with CR line
endings were refused. Two more faults came from reading the code, and were then reproduced: a proposal with a byte
order mark was refused, and half a surrogate pair in a UTF-16 import silently became U+FFFD inside an id. All these
files now go through one bounded decoder, `client/src/files.rs`.

Refusals that were kept: `1.234567E+06`, `1,234,567` and `1234567.0` as amounts (a spreadsheet may have rounded the
first, and the others may be euros), an unknown column, and spaces around an unquoted memo under a padded header.
