# A trial of the raise, payments' identity and agreed reads

A model that wrote none of these tried them on real processes, with four validators and followers on two cores. Each case ran once.

## What held

| Case | Result |
|---|---|
| 0.8.0 rolled under load, in a migration of 20,000 accounts | It raised itself in the migration. 5,730 writes, 3,385 reads and the final export matched the client's books |
| A provisional upgrade that 0.8.0 tried, enacted after the raise | Enacted at its height, with 2,745 writes right |
| 0.8.0's command cancels the raise | It stood through a restart of each validator and 20 more blocks, and a motion then raised the chain |
| Both releases' reading commands, on old, mixed and raised nodes, with two and four URLs | None failed |
| Eight payments, with copies before, in and after the notice, in a race, and after restarts | Each paid once. `/v1/outcome` never called one expired |
| A proxy, one of three URLs, changes one field at a time | No change in a query, statement, balance, search, page of the feed or outcome |

## What did not

| Find | Cause | Now |
|---|---|---|
| `tx send` said that a payment "changed nothing" although its copy with no start had paid. Python said `Expired` on a mock node | A follower that was restored from a snapshot rightly said `unknown`. The clients then searched only for their own id, from their own start | Unless the nonce names the start, they also search the last 100 blocks for that copy |
| With a bank's own follower and one URL with a member's certificate, `status` and Python's `sign(life=)` never ended well | The changes of protocol and roster were compared, but hidden from members. After the raise every older chain has one for good | Members see their heights and endings. Comparing them only among operators' answers would have let a liar hide a change |
| One liar could show an upgrade as provisional, locked in, or without a trial | Only three of its terms were compared | All are, and its stage |
| With those two URLs, statements and searches never agree | A member gets excerpts, and its own id in a search. The feed had this in 0.8.0 | Open: `known_issue_a_members_search_agrees_with_a_whole_one`. The client would have to cut the whole page as a node does |

A node of 0.8.0 still hides those changes from members, so the second find lasts until it is updated.

**Not tried:** more than four validators, and a change of validators within the notice. Two runs made theirs just after the raise.
