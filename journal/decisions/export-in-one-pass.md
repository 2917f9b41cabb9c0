# An export prints the rows that it checks

**Decision.** The pass that [takes each account's rows back through `import`](../bugs/import/export-omitted-rowless-records.md) also prints them. Outside a fold, only the entries are exported a second time.

**An export takes a fifth to a quarter less processor time. That is still twice what 0.9.0 took, which checked nothing.**

That check was a second pass, which exported every item again and parsed each header's row twice. An export now also uses the module's swift compilation, as `compare` does. The three changes were not timed apart.

| A million `standin` accounts on two cores, user seconds | 0.9.0 | Two passes | Now |
|---|---|---|---|
| `marrow-v1` | 3.59, 2.61, 3.69 | 9.97, 8.74, 9.85 | 7.28, 7.88, 8.13 |
| `marrow-v4` | 3.89, 4.46, 4.34 | 11.40, 11.07, 12.14 | 8.59, 8.54, 7.32 |

The programs took turns on a busy machine. Single later pairs gained less: 1.06 to 1.29, for both formats and for 30,000 `marrow` accounts. Each gave the same bytes as before, and peak memory stayed within a tenth.
The first row of 20 million accounts comes after 0.7 s in place of 0.4, in one run each.

| Option | Verdict |
|---|---|
| Print each account's entries after its header, as in a fold | Every item would be exported once, but the rows' order would change, and readers may rely on it |
| Keep the entries' rows in a file until the headers are out | It needs as much disk as the rows, also when they go to a pipe |
| Check a sample | A check that did not look does not pass |

The floor with the check is one `export` and one `import` of each item. Half of these ledgers' items are entries, whose second export is what remains above it.
