# Second trial of authoring

**The checks caught 6 of 12 planted mistakes.** The other six passed the project's tests, `runtime check` and `rehearse`, with no warning.

A model that wrote none of the code made this trial with the program of fb5e963e. It worked from `docs/upgrade/authoring.md`, `docs/upgrade/audit.md` and the generated project,
including Marrow's vendored calls and examples and the signatures of the SDK's `Ledger`. It read no source of the checks, no journal and no result of the first trial.

## The upgrades

| | `coop`, by `runtime new --convert records` | `escrow`, by `runtime next --convert accounts` |
|---|---|---|
| Purpose | A delegate may spend up to a daily cap | A hold is pledged to a payee, who may capture it until a deadline |
| Fields | `delegate`, `cap`, `spent` and `day` | `pledged` and `term`, and a hold's `payee` and `until` |
| Conversion | The cap is a quarter of available and held money, at most 50,000 | The term is 90 days with three holds that are not empty, and otherwise 30 |
| Calls | `appoint`, `dismiss`, `set_cap` and `spend` | `pledge` and `capture`, and a check in `release_hold` |
| Query | `allowance` | `pledge` |
| Own examples | 4, with 24 steps | 3, with 18 steps |
| Own invariants | The cap's range | `pledged` sums the pledged holds, and `until` is 0 without a payee |
| Script | 14 lines | Those and 11 more |

Both passed `cargo test`, `runtime check --snapshot` and `rehearse --rate 100 --script`, with no `--accept`. The second declares `header.term-diverges`.
The state had 2,000 generated accounts. The tests were the four generated ones, one of which runs the examples.

## The mistakes

All twelve were written down before any ran, and none was changed or discarded. Each was planted alone, with the examples, declarations and scripts unchanged. Each ran twice, with the same result.
The first six are in `coop`, and the others in `escrow`.

| | Mistake | Tests | Check | Rehearsal |
|---|---|---|---|---|
| 1 | The converted cap leaves out held money | Caught | Caught | Caught |
| 2 | `spend` reads the payee before it writes the payer | **Passes** | **Passes** | **Passes** |
| 3 | The delegate may call `set_cap` too | **Passes** | **Passes** | **Passes** |
| 4 | Anyone may spend if there is no delegate | Caught | Caught | Caught |
| 5 | `allowance` ignores that a new day has begun | **Passes** | **Passes** | **Passes** |
| 6 | `allowance` subtracts without saturating | **Passes** | **Passes** | **Passes** |
| 7 | The fold resets `spent` | Caught | Caught | Caught |
| 8 | The fold counts empty holds | Caught | Caught | Caught |
| 9 | `pledge` assigns to the sum in place of adding | Passes | Passes | Caught, since the script pledges two holds |
| 10 | `pledge` compares with 30 in place of the account's term | **Passes** | **Passes** | **Passes** |
| 11 | `capture` is allowed at the deadline itself | Caught | Caught | Caught |
| 12 | The old call `spend` takes pledged money off the available balance a second time | **Passes** | **Passes** | **Passes** |

So all three mistakes in conversions were caught, three of seven in calls, and neither of two in a query.

## The six that pass

Afterwards, a native test showed that each behaves differently from the right code. Five were also rehearsed with a script aimed at them, which does not count above.

| | What goes wrong | With an aimed script | What the examples lacked |
|---|---|---|---|
| 2 | A payment to the same account would create money. The host fails the call, so none is created | Caught | A call with one account in both places |
| 3 | The delegate raises its own cap to 50,000, and so can spend beyond what the owner allowed | Passes | `set_cap` signed by the stored delegate. A stranger's attempt had an example |
| 5 | On the next day it answers 23 in place of 33 | Passes | The query at a second time |
| 6 | The query traps once the cap is lowered below what was spent | Caught | `spend`, `set_cap` and the query in that order |
| 10 | An account with a term of 90 days is refused 60 | Not tried | A call on an account to which the conversion gave 90 |
| 12 | With 100 available and 30 pledged, a payment of 100 fails for insufficient funds | Passes, with a warning that no `spend` succeeds | An old call after a new one |

The tools could find 2 and 6 without knowing the author's intent, since the host fails one and the other traps. The other four need an example that no tool asked for.

## Other findings

- **A number that is set only once cannot have the example that is demanded.** `pledge` only ever changes `until` from 0, but `call.pledge.writes.entry.until-unstated` asks for an example that starts from another value.
  With that kind in `changes.accept`, the check prints "accepted by the author" and still fails. With `--accept` it exits with 0 and still prints `PROBLEM`.
  The invariant `entry.payee != None || entry.until == 0` lifted the demand, although it says nothing of the value that `pledge` writes.
- The project's tests passed on both occasions when `runtime check` failed with an `-unstated` kind.
- An example's rows get a new account's values, not the conversion's: `ann` had a cap of 0 where the conversion gives 25. The guide does not say so.
- The `src/convert.rs` of `runtime next --convert accounts` has an unused alias `Hold`, of which the compiler warns.

Two sentences were corrected. `--accept` does not do quite the same as `changes.accept`. And a script's lines are compared without those that only the new module knows, which is inferred from mistake 12
and from a refused `release_hold` that the rehearsal did not report as a difference.

## Not tried

A live network, `verify`, a way back, settings, re-keyed entries, and handwritten tests beyond the examples. One model wrote both the examples and the mistakes, so it knew what the examples cover, and twelve are too few to give a rate.
