# Starting a chain on one's own rules

## The problem

A trial of 0.8.0 by a model that acted as a new user could not start its own ledger. Every chain descended from `marrow-v1`, so imported euros were called `MRW`, and a new project carried 9,194 vendored lines. A spreadsheet was refused in eight variants, and needed a converter. On a module whose payment call was `pay`, `rehearse` sent only Marrow's `transfer`.

None of the choices below is about speed, and none was timed against another.

## The import

Only the module knows what a row means, so the fixed import's checks (six known fields, a sum of `balance` and `amount`) cannot carry over.

| Option | Verdict |
|---|---|
| Add the row's type to the schema, and check cells against it | Released modules have none, and 0.8.0 refuses a schema with an unknown field |
| Trust the module's `import` | One that ignores its `header` argument lets a second row overwrite the first, with its money |
| Export each new record, and compare that with its row | Chosen. It needs nothing new of a module, and costs a second and a third call for each row |

The same rule settles fields that a module exports and does not import. They are left out of the call, and must come back unchanged. Totals come from `holdings`, so they count what was stored and not what was read.

The fixed import stays for files without `--code` or `--map`. It knows which cell is a memo and which an amount, and so accepts ragged files that the general one must refuse. Both share the cutting of cells, the sorter, the marks of exports and the doubts about escapes. On `marrow-v1` they give the same root.

One run on two busy cores of a 2.8 GHz Xeon, with the tools built at optimization level 1, took a mapped sheet of a million accounts in two currencies in 9.4 s, and both totals matched the generator's.

A wrong guess: that importing an export of `marrow-v3` or `marrow-v4` would give the migrated ledger's root. With 3,000 accounts it did for v1 and v2, and not after the fold, since a stored account records how often it was folded. The test compares rows, totals and the root of the registers instead.

The map is a file and not options, since it lists every owner and auditors will want it. The decimal mark is stated and never detected: `19.811` is valid under both.

## The traffic

| Option | Verdict |
|---|---|
| An export of the module that makes calls | It changes the SDK, and so the bytes of every shipped module |
| A table in `upgrade.toml` | 0.8.0's validators would refuse that schema, and so would the copy of the checks in each existing project |
| Vary the examples | They have no shares, and half of them are meant to fail |
| `traffic.toml`, in a section of its own | Chosen |

The tools play the running module's traffic and not the new one's, since that is what members send on the day, and both modules can run it.

`load` has no second implementation of an unknown ledger. It follows one field of each row by postings, which catches a stale, lost or doubled write and not a wrong rule. Its report says so.

## Left open

The blank project still vendors 8,558 lines, which are the SDK and its checks. Settings cannot be imported, since the ABI's `import` gives none. So the blank ledger records no supply, and money that is issued during a migration needs `verify --expect-change`. Typical traffic has no call that depends on an earlier one.
