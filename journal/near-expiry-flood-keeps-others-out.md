# After an outage, one member's flood kept a few other members out (open in part)

Found by a model that wrote none of the code, on real processes. [The line](outage-line.md) had caused it, and no release has it.

- **How it showed.** Three members and a flooder used one node. After an outage 1,467 to 2,416 of the three's payments were refused on every resend.
- **Cause.** A member counted as a flooder if it held over six times the average, its own part included. Among six members or fewer nobody can. The tests of floods all had 200.
- **Fix.** It is compared with the others' average.
- **Test.** `after_an_outage_one_flood_does_not_keep_out_a_few_members`. Without the fix payments were refused for 42 and 79 blocks, where it allows 25.
- **Cost.** On a node with few members, one that is merely six times as busy as the others goes last after an outage.
- **Not taken.** Twice the average, or half of all, failed that test in another way.

**What is open.** With the fix, the finder's script held in one run of four. In the others 187, 701 and 1,240 of about 18,000 payments were never accepted, the first on quiet cores.
In that run the others' payments still waited about 30 blocks, 100 blocks after the outage, though they fill two fifths of a block. It was not traced, and the test does not show it.
To try: a flooder that never resends leaves only four blocks of refusals in the line, so it is not the largest there until the others' backlog is gone. What it has had accepted since the outage would show it.
