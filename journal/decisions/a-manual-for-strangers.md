# A manual for strangers

## The problem

The manual had grown to 68,000 words, because each fix added a clause. Two readings by models quoted 15 passages that they could not understand. An earlier attempt at brevity had replaced the field's terms with short private words.

## What we chose

We shortened it by leaving things out, and not by compressing sentences. Each fact has one place:

| Fact | Place |
|---|---|
| What a user must know or do, and limits that they can meet | One page of the manual |
| Options, settings and lists of scenarios | `--help` |
| The meaning of a metric, a field or a notice | `/metrics`, the OpenAPI document, or the notice itself |
| Constants | The code |
| Reasons, accounts of runs, and rare cases | The journal |

Detailed rules moved to the entries on [the fold](fold.md), [staging](staging.md), [the pace](pace-for-those-present.md), [the pool](pool-rules.md), [state sync](sync-in-place.md), [checking answers](checking-answers.md) and [comparing histories](one-comparison-of-histories.md).
The list of metrics' names stayed, because a test compares it with a running node. So did the definition of the roots, which is a format.

## What following it showed

A model followed the ceremony and a recovery after two lost disks of four, on real processes. Both worked. But new homes ask for a token, which the pages on backups and recovery did not mention, so `snapshot save` failed as it was written.
On one busy core, the tour's upgrade lapsed before the validators had compiled the module, and the page did not say what to do.
