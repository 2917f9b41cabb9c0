# Unsigned demands made a payment wait

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** In a fold of 4 steps a block, a client without a key demanded 63 large accounts. A payment from another then expired, or ran after 49 blocks where it takes 5.

**Cause.** All accounts in demand took equal turns, whoever had asked.

**Fix.** Under protocol 3 a leader that leaves a signed call out *urges* its accounts, with a message that no node takes from outside. Urged jobs have 64 places of their own and go first. A pool forwards a call on an account that is only demanded, or demanding the payer would keep every leader from seeing it. Under protocol 2 a leader takes others' demands only while fewer than 8 accounts are in demand.

**Test.** `unsigned_demands_do_not_delay_a_payment` and `only_a_leader_urges_an_account` in `crates/ledger/engine/tests/engine/fold.rs`.

**Cost.** Queries on large accounts wait behind payments. Under protocol 2 they get 8 places and not 64, and a payment's job can still be 9 times slower.

Validators take the leader's word for the call, since a leader can delay any call anyway. Checking a demand still costs a conversion.

**Queries (K142).** All demands took equal turns, so 63 of them made a query wait 64 times as long. Under protocol 6 the oldest and the newest take every other turn. Demands that all come before a query's, or all after it, then double its wait at most.
Serving only the newest would let later requests starve it, and only the oldest is the old fault.

**Open.** A query with demands both before and after it waits until one side is done: `known_issue_demands_before_and_after_a_query_do_not_delay_it`. No order can cure that, since nothing tells one unsigned request from another. It would take queries that are signed for the chain.
