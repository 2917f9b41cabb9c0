# What the fixes of wrong answers cost

79ddc73f beside 0.8.0, in three alternating runs on a 32-core EPYC. Both scripts ran at once, on separate cores. **Four of the 12 runs of a script were cut at 300 s and gave no figures,** one of them the new build's migration on a starved host. So the table may lack the worst runs.

| Measure | 0.8.0 | 79ddc73f |
|---|---|---|
| `migration.py bad --to v2`, 5 million accounts: H to F | 24; 24; 18 s | 18; 18 s |
| From the load's first block to F | 72; 72; 66 s | **156; 156 s** |
| Finality p99 in the migration | 7.2; 7.7; 7.2 s | 7.4; 7.8 s |
| Peak memory | 1.92; 1.96; 1.87 GiB | 2.22; 2.21 GiB |
| `capacity.py --rate 13000`: transfers carried a second | 7,583 | 6,808; 6,483 |

The clear cost is the notice, which now leaves time for a complete trial. Other runs of 0.8.0 carried 6,493 to 7,103 a second, so the last row shows no cost.
