# Which of 34 real migrations fit

A trial of 0.6.0 collected 34 migrations from other ledgers and banks, and found that a conversion could express 15. This is the same list with registers, schedules, rates and deletable settings.

The labels are a model's. They were made from the trial's one-line descriptions, without opening the sources again, and the sample is not random. "Fits" means that an author can get the same end state with no change to the node and no outside script.
Only rows 21 and 31 to 34 were built, each as its equivalent on Marrow's ledger.

| How | When it holds | Count | Migrations |
|---|---|---|---|
| A conversion or a fold, as before | From H | 15 | Polkadot SDK: `assets` v1, `nomination-pools` v5 and v8, `identity` v1, `staking` v15. Cosmos SDK: `gov` v3, `staking` v5, `slashing` v4, the zero balances of `bank` v2. FIP-0019, FIP-0031, FIP-0081, CAP-0003, AIP-63, AIP-70 |
| A sum, or an index's count | From F | 3 | `nomination-pools` v7, Polkadot's `staking` v7, ibc-go's total escrow (21) |
| An index | From F | 4 | The sorted voters of `staking` v8, `auth` v3, Equa bank's new bank code (32), and `bank` v3. The last needs each balance to be an entry, as in Cosmos, since a header has only 8 cells |
| One call of the operators | Once that motion passes | 5 | The settings of `identity` v2, `staking` v12 and `bank` v2's supply. The listed accounts of `RebackReserved` and CAP-0076, where a list past 256 writes takes several calls |
| Scheduled calls | As of a cut-off, if the rules catch up on access | 5 | The penalties of `staking` v10, the deposits of `contracts` v15, Croatia's euro (31), Oracle's dormant accounts (33), Fineract's interest and fees (34) |
| **Does not fit** | | 2 | FIP-0045 and FIP-0076 |

So 32 fit. By the stricter test that the new rules see the whole result in block H, the count is still 15, or 20 with the scheduled ones.

FIP-0076 joins deals with sectors. Scheduled calls could copy the links, but a sector cannot find its deals until an index is complete, so its calls would wait for F. FIP-0045 turns one account's registry into balances of another
in a unit 10^18 times as fine, and both sides must agree from the first block. A more lenient reading would count either.
