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

## Marrow's rarer errors and corner cases

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

| Error | When |
|---|---|
| `the account does not exist`, `the receiving account does not exist`, `the hold does not exist` | An id is unknown |
| `the signer does not own the account` | Another key signed |
| `insufficient funds` | The amount is more than the balance |
| `the account id is in use`, `the hold id is in use`, `the currency code is in use` | The id is taken |
| `the currency does not exist` | The code was never added |
| `the hold is in another currency, which the call must name` | `release_hold` has the wrong `currency`, or none |
| `only the operators can add a currency`, `the signer is not the currency's issuer`, `only a member can open an account` | The wrong party authorized it |
| `an account may hold at most 32 currencies besides the original one`, `a currency's supply may be at most 2^128-1` | See the limits |

| Error | When |
|---|---|
| `the expiry has passed`, `the hold has expired` | The block's timestamp has reached `expires_ms` |
| `the hold has another payee`, `the hold has another reference`, `the hold has another amount or price` | The call does not match the terms |
| `the amount is more than the hold`, `a hold with a price can only be exchanged` | A capture asks for too much |
| `the hold does not exist` | Also for another member's hold whose payee is not `to`, so that no error reveals it |

v4 only records limits. Under v4.1 a call fails with `over the member's limit` if it lowers the signer's available cents, over all its accounts, to less than the limit. That concerns transfers to other members, holds, and the price of an exchange.
A capture never fails for the limit, since its hold has counted already.

Balances are 128-bit in every version, and all the money of one currency fits 128 bits. So no transfer,
hold or release fails on overflow. A transfer of 2^63-1 to an account that has 2^63-1 succeeds and leaves
18446744073709551614. Read balances as big integers. A balance past 2^63-1 is exported exactly, but is
refused by an import.

In the modules of 0.6.0 and earlier, a hold whose sum with the account's other holds passes 2^128-1 fails as a trap, and not with `insufficient funds`. It moves no money, and any later module ends that.

Amounts and hold ids are decimal strings, without a sign, fraction or spaces. Leading zeros are
ignored, but a call with tens of thousands of them is refused. A row may give them as JSON integers. So may a call or query, but only up to 2^53-1, since
a larger one may have been rounded by the program that wrote it.

Unknown fields, duplicate fields, two calls in one object and trailing text are errors. So are an
unescaped control character and half of a surrogate pair.
