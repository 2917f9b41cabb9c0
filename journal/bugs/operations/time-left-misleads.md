# The time left in a fold was over 100 times too long, and then far too short

At 100 million accounts the status said 5 h 25 min with under 5 minutes to go. With one account of 60,000 holds it said 4,082 s with 25 to go, and then 2 s with 23.

**Cause.** It divided the remaining items by those counted in the last ten blocks. A job's items count only at its last turn. Until then a few conversions on access stood for
the whole pace, and afterwards the whole job did. `load` and `demo` had a second copy of the same formula.

**Fix.** `State::backlog` reads what is left from the tree's own sizes: the bytes ahead of the cursor, and each job's old entries past its bookmark. One function in the server turns that into a
range, and `load` now asks a node.

| Option | Why not |
|---|---|
| Give no time while a job is open | It leaves the other error: with Marrow's sizes a sweep of items started 2.7 times too short, since the small headers come first |
| Project from weight | The weight that is left is unknown until the module has run on it |
| Count a job's items as it goes | The counters are in the header, and a job that fails must give them back |
| **Project from items and from bytes, and give both** | Chosen. For any cost that is linear in the two, the truth lies between them |

**Tests.** `the_backlog_falls_evenly_through_a_job_whether_or_not_it_is_in_demand`, and those in `server/src/reports/time_left.rs`.

The outside script, unchanged, found no projection off by three times: none in 125 blocks of a fold, and none in 346 of a sweep with large entries.
