# An author's trial of a way back and a pot

A language model that wrote none of the code made this trial on commit cf16b973. Until it had finished, it read only the manual,
the program's messages, the SDK's reference and what `runtime new` puts in a project. It used 3,000 accounts, 4 local validators,
1 s blocks and 40 transfers a second.

## What it did

The first upgrade followed `marrow-v2.1`. It renamed a balance, and added a floor that transfers must respect. Under one run of `load`
it was enacted as provisional, undone at half of the sweep, enacted again and confirmed. All 4,888 writes were final, and none of 1,467 reads was wrong.
`verify` passed. So did `rehearse --provisional`, on a snapshot from after the return.

The second added a sum and an index by owner, and its conversion gave up to 2 cents of each account to a pot. `load` passed across its
enactment and a collection, with 1,999 writes and 600 reads. Separate checks agreed with that verdict: all 3,003 postings of the conversion
had the intended amount, 90 reads of untouched accounts showed the levy only from the enactment on, and `verify` passed.
`load` takes the levy from the node's postings, so it does not judge the amount.

## What stopped or misled it

| Finding | What was done |
|---|---|
| A module with a new pot keeps the generated inverse, and the tools say "with a way back". `upgrade propose --provisional` drafts the motion. `devnet upgrade --provisional` passes it, and only the upload is refused, so the pending upgrade blocks the next until it lapses. `rehearse --provisional` does refuse it | The manual says to remove the inverse. At that commit, `check_follows` in `crates/tools/admin/src/upgrade.rs` ignores pots |
| The tour said that `load` cannot cross a gift to a pot | Corrected |
| The manual named one kind to accept for a pot, and the rehearsal listed 15 | It now says what to declare |
| `changes.accept` ignores an `-unstated` kind without saying so. Every audit of a pot therefore needs `--accept` | Documented |
| `migrate` refuses a change of rules, so it cannot make a state that runs `marrow-v2.1` | The guide says to use a devnet |
| Moving a field drops its inherited invariant. The comparison shows that, but passes | Documented |
| `cargo test` passed two missing examples that `runtime check` demanded on a state of `marrow-v2`. When it fails, it also prints many caught overflows in `vendor/` | Nothing |
| `marrow-v2` built from `vendor/` had another hash than the one in `runtimes/dist` | Nothing |

## Not tried

Folds, schedules, guards, rates, repairs, corrections, faults, and live payments that the levy makes fail.
