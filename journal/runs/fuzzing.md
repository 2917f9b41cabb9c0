# Fuzzing: what it found, and what it missed

[docs/testing.md](../../docs/internals/testing.md#fuzzing) lists the targets. This page has the runs, and how we tested the fuzzer.

## Choices

- **One program on the stable compiler.** `cargo fuzz` instruments every dependency in a build folder of its own. Counters
  in our crates alone let the ordinary build's dependencies be reused, and keep Cranelift's branches out of the feedback.
  There is no address sanitizer, so the vm's few `unsafe` lines are checked only by their results.
- **Memory is an assertion**, through a counting allocator. libFuzzer's limit on the process would need an input of
  megabytes before it saw a hundredfold growth.
- **The targets sign what the fuzzer writes.** Otherwise every call and motion dies at its signature.

## The one finding

A governance message takes 5 bytes in a block at the least, and over 200 in memory. A block of 500,618 bytes took 47.8 MB
to decode, so a leader's 31 MiB block would have cost every validator about 3 GB (a projection), before the rule of 2,048
messages refused it. The count is now checked first. Such blocks were always invalid, so no history changes.

The fuzzer did not invent this input. We suspected it while writing the target and made it a seed, and the memory
assertion confirmed it.

## Runs

One core each, on a 32-core AMD EPYC virtual machine that other jobs kept busy. None failed. These are minutes, not the
weekend that a release deserves.

| Target | Seconds | Inputs | Edges covered |
|---|---|---|---|
| `transaction` | 100 | 5,323,768 | 1,458 |
| `call` | 100 | 682,045 | 3,292 |
| `block` | 100 | 1,740,998 | 3,483 |
| `governance` | 300 | 1,212,272 | 4,252 |
| `peer` | 100 | 4,254,070 | 517 |
| `sync` | 100 | 480,699 | 5,569 |
| `chunk` | 100 | 4,195,951 | 1,020 |
| `proof` | 100 | 5,134,356 | 740 |
| `home` | 300 | 38,704 | 2,527 |
| `snapshot` | 300 | 11,760 | 3,215 |
| `rows` | 100 | 177,643 | 1,812 |
| `json` | 100 | 7,268,009 | 750 |
| `module` | 100 | 1,288,717 | 3,221 |
| `rewriter` | 300 | 16,387 | 3,259 |

## Planted bugs

Each was a change of one line in a copy of the tree. The first version of the short run caught four and missed six. We
changed the targets after seeing the misses, so the later catches show that the assertions work, and not that an unknown
bug of that kind would be found as fast.

| Planted | Caught by | When |
|---|---|---|
| Admission accepts a bad signature | `transaction` | First short run |
| A seal need not name its header | `peer`, `sync` | First short run |
| A chunk's hash is not compared | `chunk` | First short run |
| A page that a proof withholds reads as empty | `proof` | First short run |
| Globals are not reset between calls | `rewriter` | Once the digest covered the globals |
| History's checksums are ignored | `home` | Once the seeds' edits were spread over the files |
| The SDK's JSON accepts a leading zero | `json` | With 200,000 inputs in place of 20,000 |
| An upgrade at height 2^64-1 overflows | `governance` | Not in 60 seconds. Only with a seed at the end of the range |
| CSV export leaves a lone CR unquoted | `rows` | Not in 60 seconds. Only with a seed for each ASCII character |
| A data segment outside the memory is accepted | `rewriter` | Within 120 seconds. `module` missed it in 1.2 million inputs, probably because a longer offset breaks the section's length |
| The reset misses a store that straddles two cards | `rewriter` | Planted later. Missed in over 7,000 inputs. Once an empty request read the memory after a trap, caught after about 1,100 more |

A twelfth, an unguarded height in a request for headers, is untested: `sync` stopped at the planted seal first.

Our wrong guess was that comparing results tests the rewriter. A call that traps has no result, and the state that it
leaves behind is exactly what the reset must undo.

## The links and the roll call

`links` and `roll-call` send each input to a simulated cluster that runs for the whole session, since starting one for each
input would allow only a few a second. Each was tried with one planted bug, for 60 s of a core.

| Planted bug | Result |
|---|---|
| The roll call takes a tip without checking its seal | Caught after about 12,000 inputs. The first seeds missed it: they answered another caller, and were refused before the tip was read. The short run catches it too |
| A pace report's height overflows when 2 is added | Missed in 50,000 inputs. The running chain adds coverage of its own, which blunts the search. The seeds now include numbers at their maximum, which catch it. They were added for this bug, so that is no blind test |

## A short run that repeats

With a fixed seed, 8 of 14 targets still tried other inputs in each run, so CI could fail on a commit that had changed nothing.
Coverage chooses the inputs, and it varies with threads, addresses and hash keys.

| Option | Result |
|---|---|
| Run on one thread, and fix the standard library's hash keys | Two more targets repeated, and five did not. `rows` deadlocked |
| **Make the short run's inputs from the seeds and a counter alone** | The seeds were the same in two runs. Each target covered 96% to 107% of the edges that a guided run of that length did |

Six of the bugs above were planted again, and the new run caught each: the bad signature, the seal, the chunk's hash, the globals,
history's checksums and the leading zero.
