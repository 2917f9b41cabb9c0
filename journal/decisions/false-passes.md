# Tools that passed what they should not

A trial by an operator's route got PASSED, or silence, for five kinds of mistake. Each had a choice between failing and warning.

| Mistake | Why it passed | Now | Weighed against |
|---|---|---|---|
| A conversion changes a setting | Rows were matched by `account` and `hold`, and a setting's row has neither | Every record is paired with its successor: by key, or in a fold by hold id. A setting without a row is compared by its bytes | Making the template give settings a row. That needs `Serialize` on the author's type, and import refuses such rows |
| A fold invents a record | Only old rows were looked up | Leftovers of either side differ, and every account's list of holds is read on both | Failing on any new entry without a row. `marrow-v3`'s markers are such entries, so that is a warning, and the list shows one that does harm |
| A fix for a wrong conversion | The chain never runs it, so nothing differed | Both conversions run on the old items, and on converted accounts rebuilt through the old code's `import` | Only the old items: once the sweep has passed the headers, a fix for headers shows on none |
| A call creates money | The totals shown were those of H-1 | They are counted at F. A change fails unless the currency's `supply` records it or the auditor names the amount | Only showing it, which still ends in PASSED. Buckets that the tool does not know only warn, since a remainder in finer units moves with every payment |
| A cut file, padded or rounded ids | Each is a valid file | Refused if the cell is unquoted CSV, with an option to say that it is meant | A warning. But ids can never be renamed, and a script does not read warnings. The price is that a whole file with no last line ending, whose last cell is a number, is refused too |

An added field is still no difference, since the guide's own example adds one. The report lists each.

Under a conversion of single items no key changes, so only the first page of each list is read. Reading them whole would hold the largest account in memory.
