# Modules carry a schema and their author's expectations

## The problem

A second upgrade, written from the guide, reset a stored field that no row showed, and every check passed it. `rehearse` also passed a module without `batch`.
The tools saw a module only through Marrow's rows and calls. They could not name a stored field, and nothing told them what an addition was meant to do.

## Getting the stored types

| Option | Result |
|---|---|
| Borsh's `BorshSchema` | It was the first choice. But it keys types by their bare name and panics on two of one name, and v3's `Account` holds v2's `Account`. It is also marked unstable. Read, not built |
| `serde-reflection` or `schemars` | They describe the serde form. Records have only a Borsh form, and `Integer` differs between the two. Not built |
| Debug information | It needs no derive, but says nothing of hand-written or skipped Borsh fields. Not built |
| **A derive of our own, `Stored`** | About 70 lines. A module does not build if a stored type lacks it |

Calls and queries need no derive. A deserializer follows one path into the type and stops, so it never has to make up a value that `AccountId` or `Code` would refuse.

Errors are plain strings. An enum of errors would have changed every call site and every author's code. So the build takes the strings that the source hands to `Err`, `require` and the like, and keeps those that are in the module.
It misses a text that reaches them through a variable or an author's own function. The first version also read a project's test dependencies, and so demanded an example for the error " and " in every new project.

## Embedding them

An export that gives the schema would put its code in every module, where it could change inlining and so gas. Instead `runtime build` compiles a second time with `--cfg stepwise_describe`, runs that build, and appends the result as a custom section.

| Module | 0.6.0 | With the section | Functions whose size changed |
|---|---|---|---|
| `marrow-v2` | 124,858 bytes | 135,385 | 2 of 150 |
| `marrow-v2.1` | 133,824 | 144,782 | 2 of 162 |
| `marrow-v3` | 149,352 | 162,141 | 2 of 188 |

The same build has the fix for the huge hold. All ten gas figures of the VM's example `speed` are equal for the two builds of `marrow-v2`, such as 3,494 to convert and audit an account, and 21,692 for a transfer.

Released modules cannot change, so their descriptions are files that the tools find by hash.

## Declarations

A list of fields that may change would pass any value. So a declaration is an expression for the new value, which also covers moves and added fields.
Invariants in Rust would need no new language, but operators could not read them, and an author could call the conversion itself. Expressions use Rust's syntax through `syn`, with 256-bit numbers. CEL was not tried, since its integers have 64 bits and amounts have 128.

Declarations of fields are bound to the old layout's number, and accepted differences to the old runtime's name, which may not be the module's own. Binding to a hash failed on paper: three released files are called `marrow-v2`, and `runtime new` cannot know which a chain runs.

## Made-up values

A snapshot can hide an erased field, if no account has used it yet, and the generated tests always did, since imported accounts have default values. So a review changes one stored value at a time in the old module's example ledgers, and converts each.
The same variations test invariants, and show a call that overwrites a field with its usual value. A review of a shipped pair takes 0.7 to 0.9 s on a busy machine, with compiling both modules.

The first version demanded only a success for each added call and an example for each added error. Listing likely mistakes showed three that would pass: a missing check of the signer, a wrong default in `new_account`, and a rule that `batch` bypasses. Each now has a rule in `runtimes/schema/src/coverage.rs`.
Of ten more mistakes in the guide's two upgrades, one then passed: a count that stopped at 1, whose only example went from 0 to 1. So a written number now needs an example that starts from another value.

## What refuses

`runtime check`, `rehearse` and `verify` fail on any problem. `runtime build` and `migrate` do not, so that an author can work in steps.
`upgrade propose` shows every problem, and refuses only a module that fails its own examples. Going back from `marrow-v2.1` to `marrow-v2` is a remedy that operators may need at once, and the drill must be able to enact a wrong conversion.

An inverse conversion can be checked by the same `Upgrade::between` with its sides swapped. An index or a scheduled call is one more member of the schema, and one more kind of step.

## How the tools vary examples

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

The file named by `inherits` supplies its examples, invariants and `rows`, so what every earlier version promised stays tested. Your own replace those of the same name.
Inherited examples lose their `writes`, unless you set `inherits_writes = true` for a variant of the same version.

The table `[conversion]` counts only when the old layout is its `from_layout`, so one that is left over excuses nothing. Whatever it does not name must keep its path and its value.

`changes.accept` lists the kinds of difference that clients are meant to see. It counts only after a runtime whose `NAME` is in `changes.from`, which may not hold your own.
An accepted kind passes with any new value, so keep the list short. The option `--accept KIND` of `runtime check`, `rehearse` and `verify` does the same for one run. Only the option excuses a missing example of what a call writes.
In a kind, `{}` stands for any text, as in `"fails: over the limit of {}"`. Validators object to any difference in live payments that the module itself does not declare.

The tools also run your examples in other ways. They repeat each request in every example's ledger, and with other signers, accounts and numbers, such as those next to each stored one. None may trap or break an invariant, and those of the running version must end alike under both modules. And they change one stored value at a time in the running
version's example ledgers, convert each such ledger, and make that example's next request of both modules, with and without each optional argument. The values include those around each number that `[conversion]` compares with.
Ledgers that break an old invariant are left out. If a field replaces dropped ones or changes its type, each old call must store what the conversion makes of its old result.

They also combine the running version's examples. After each call that succeeds, they run the rest of every example, as it is and with that call's account, signer and arguments. So an example of a hold in dollars and one of a hold
that expires also test a hold in dollars that expires. They repeat each call with other numbers too, and run the rest of its example after it. Every request in these histories must end alike under both modules.

A case that needs three examples at once is not tried, and arguments are matched only by their names. Give such a case an example.

Errors are found in your source: they are the strings inside `Err`, `require`, the guards of a sum, `ok_or`, `ok_or_else` and `map_err`, written there or in a `&str` constant.
List one that no example can cause, such as a conversion's, in `[untested_errors]`, as `"its text" = "the reason"`.

A changed record may have the same bytes as `wrong`, such as a new entry under a removed one's key. Nor do the versions show whether a call set a field to its wrong value or left it.
Where `unless_set` fails for that, `prepare` names the call. Look in the feed for calls that set the field since H, and take `right` if there is none. Otherwise have the module tell those records apart.
If a header counts or sums its entries, write `adjust_header` too: removing a wrong entry has already taken it out of the count.
