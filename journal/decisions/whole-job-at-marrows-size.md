# The whole job on 120 million accounts

## The question, written before the run

With 0.6.0, four validators with 32 GiB disks could not take 120 million accounts, and at 100 million neither `rehearse` nor `verify` would start.
Do a snapshot, a rehearsal, the migration and an audit now run on such disks, while one validator is away and returns with an empty disk? How long does each step take, and what room does it need?

One machine cannot answer that: the five states take 86 GB, and the validator that returns must fetch its state over a network. The smallest cluster is four validators and one client, with eight cores each.
The script is `scripts/benchmarks/whole_job.py`.
