# The whole job on 120 million accounts

## The question, written before the run

With 0.6.0, four validators with 32 GiB disks could not take 120 million accounts, and at 100 million neither `rehearse` nor `verify` would start.
Do a snapshot, a rehearsal, the migration and an audit now run on such disks, while one validator is away and returns with an empty disk? How long does each step take, and what room does it need?

One machine cannot answer that: the five states take 86 GB, and the validator that returns must fetch its state over a network. The smallest cluster is four validators and one client, with eight cores each.
The script is `scripts/benchmarks/whole_job.py`.

## The answer

Yes: every step ran, for 33 core-hours. [runs-from-0.5-to-0.7.md](runs-from-0.5-to-0.7.md#the-whole-job) has the figures. The script still failed, and the run showed more:

- **The rehearsal's projection was wrong,** at 258 blocks where the chain took 41. [That is fixed](../bugs/checks/rehearsal-waited-for-a-quorum.md), and was not run again at this size.
- **One validator overran the budget three times,** by up to 4,220 ms, in the first nine blocks of traffic. Its host withheld more processor time than any other's. The second snapshot ran in those blocks too, and the causes were not separated.
  Blocks shrank to as few as 4,096 calls, and the backlog took 33 blocks to clear. Meanwhile some payments waited 127 s although the median was under 10 s. That is not explained.
- The same validator set the pace through the headers, at 3 million items a block. The entries went at 21 million.
- The migration took up to 6.6 GB of a validator's disk. Readiness had demanded 6.8 GB and the records' growth. Half the ledger would have been 9.6 GB, and 8.5 GB were free.
- The script counted only open scratch files, and gave 0.26 for the rehearsal. The disk's free space showed 0.34. It now counts all files.
- `genesis generate` still uses only about five of eight cores.
