# A trial of the authoring guide

A model that wrote none of the code followed `docs/authoring.md` and `docs/audit.md` at 99f5910. It read the checks' source only after mistakes had passed.

The first upgrade followed `marrow-v2.1`. It added a status, a payment limit and guardians to accounts, an expiry to holds and a cap to currencies, with 8 calls and 2 queries.
The second came from `runtime next`. It reordered an enum, renamed a field, turned two numbers into options and computed a tier from the balance.

## What held

- Both upgrades were proposed, approved and enacted on a devnet, with 6 of the new calls between them. The limit, the freeze and the closure still refused payments afterwards, and `verify` passed.
- A project made by 0.6.0 built to the same hash with both programs. `rehearse` failed it until it got `--accept no-schema`.
- A chain that 0.6.0 founded and took to its own `marrow-v2` took today's `marrow-v3`, and passed `runtime check`, `rehearse`, `load` and `verify`.

## Mistakes

There were 44, one at a time: 3 in the first upgrade and 41 in the second. The table counts those that `runtime check` failed, and one that `runtime build` refused.

| Kind | Made | Caught at 99f5910 | Caught now |
|---|---|---|---|
| Conversions of headers, entries and settings, with reordered variants and narrowed numbers | 15 | 11 | 15 |
| A stale declaration or layout number | 2 | 2 | 2 |
| Lost or changed queries, answers, arguments and error texts | 6 | 5 | 6 |
| Changed checks and writes in the network's own calls | 21 | 15 | 20 |

Nine of the eleven that passed were also put through the project's tests and `rehearse --script`, and passed those too. Requests near the examples (dcfb351) had been written meanwhile, and caught four.
The tester then mended six, so the last column is not a blind result. `runtimes/schema/tests/review.rs` has a case for each row:

| Mistake | What now finds it |
|---|---|
| The tier used `>` for `>=`, or counted held money | Stored numbers are set around each number that a declaration compares with |
| The conversion sorted a list, or dropped repeated elements | A list of one plain value is also tried as three pairs. Lists of structs are not: a repeated currency failed the sound `marrow-v3` |
| Leaving out the limit no longer cleared it | Each request is also made without each optional argument |
| An expiry of 0 had meant never, and was stored as `Some(0)` | Old calls' writes are compared in fields that replace old ones, too |

**One passed for longer.** The call that releases an expired hold named the original currency, and so failed on a hold in another. No example had a hold with both an expiry and another currency,
and changing the currency alone breaks an invariant. An example of that case caught it. The checks [now combine examples](../bugs/checks/two-features-at-once-pass.md).
The trial's project was not kept, so that fix was shown on a small model of the mistake, and the table does not count it.

Every message named the field, call or error at fault, with one exception: for reordered variants, `runtime check --snapshot` gave only the trap and its source line.

## Other findings

- `load` fails once a network's own rule refuses one of its payments, since its books know only Marrow's rules. The guide now says so.
- From 39949f8 on, the first upgrade needed one more example, which the message described.
- A failing `cargo test` prints the panics that the checks caught on purpose before the cause. One run had 46 of them.

The trial did not cover a fold of its own, a correction, `rehearse --recorded`, or `verify` on a chain that had enacted a mistake.
