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
