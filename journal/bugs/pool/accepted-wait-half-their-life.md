# In an overload, an accepted payment waited for half of its life

**Found by** a model, testing 0.7.0 from outside. On 24 validators, 293 of 830 payments that got 202 waited for over five blocks, and some for 26.

**Cause.** A node asked only whether a member was behind at that node, and among many nodes it seldom is. So together they promised more than blocks hold.
A late accepted call was also forwarded by its arrival, so a resent one could be in no window. That may be what lost 340 payments on 60 machines ([K119](k119-expiries-on-60-validators.md)).

**Fix.** In a backlog, a node promises only a quarter of its part of two blocks. It backdates a promised call that is about to be late, so that leaders give it the first places. Late accepted calls are forwarded by their expiry.
That left waits of up to 15 blocks, for two reasons. A leader ran every older overdue call before a backdated one, so the label now marks those, and they go first.
And a backlog shows only after three blocks, in which nodes promised everything. They now hold back as soon as a full block leaves more than the next will take.
In the model, on 4, 24 and 60 nodes, no accepted call then takes over five blocks.
A node also promises only four blocks of a burst in which all members claim their allowances. Those ran within seven blocks, where they had taken nine.

**Runs,** of 24 validators on seven busy cores. The script allows 5% of accepted payments to wait for over five blocks. After the first fix 89 of 703 did, and before the last 37 of 616. With all of them it held in one run, with 27 of 1,087 and nine blocks at most. None expired.
In a short run before the last fix, every late one had come in the first five blocks of the overload.

**Tried.** Reserves of a half and a third let queued payments expire after an outage. Giving promised calls the first half of each block let a flooder's first ones delay others for six blocks.
Charging the onset's promises to the reserve let the flooder use that up.

**Cost.** In a backlog more calls get `queued`. They keep their places.

**Tests.** `in_a_long_overload_every_accepted_call_runs_within_five_blocks`, `a_leader_takes_the_news_that_a_copy_is_hastened_and_runs_it_before_older_ones` and `a_late_accepted_call_is_sent_before_those_that_expire_after_it`.

**Two seeds held it back,** and neither failed in the pool. One had [a last block without its seal](../restarts/last-block-without-its-seal.md).
In seed 3 of `everything`, a validator took a recovery after block 33, was given a snapshot of block 34 from before that recovery, and took another with the same number. Consensus names its storage by that number, and panicked on the first one's blocks.
By reading, that is a flaw of the simulated operators, and it remains: they replace a home's handovers too, which `snapshot restore` keeps.
