# `load` failed a module's own refusals, and passed any levy (K157)

**Found by** models that wrote modules of their own.

**Cause.** The books know only Marrow's rules. They called every other refusal wrong, and followed every posting in silence, under the words "every check held".

**Fix.** Nothing in a record tells an intended refusal or levy from a mistaken one. So both fail the run, and the problem names `--own-rules`. With that word from the tester, the report lists them under `unjudged`, and its last line says so.
Postings of corrections and of calls that the books do not know are listed too. They still fail no run, since somebody signed them.

The word excuses no trap, no wrong read, and no refusal that speaks of a row, such as "insufficient funds". Protocol 1 does not mark the node's own reasons, so there a trap is listed by its text instead.

**Not chosen.** A list of the modules that follow Marrow's rules would need no flag. But it would pass an author's module that refuses payments by mistake.

**Tests.** The four in `lab/src/judge/tests/own_rules.rs`.

**Cost.** A run beside `marrow-jobs`, or beside holds that expire, needs the flag.
