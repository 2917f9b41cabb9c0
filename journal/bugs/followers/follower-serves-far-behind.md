# A follower served without bound behind an upstream node that said `syncing`

**Found by** a model that wrote none of the code.

**How it showed.** Its only upstream node fell behind on a slow disk. After 100 s the follower was 95 blocks behind, and still said `serving`.

**Cause.** It refused that node's tip but took its blocks. So it heard of no higher block, while each old one kept it from going stale.

**Fix.** The rule of [slow-disk-serves-far-behind](slow-disk-serves-far-behind.md): a node serves only while it has reached a tip that was vouched for lately.

**Test.** `a_follower_stops_answering_while_its_upstream_nodes_give_blocks_and_vouch_for_none`, in `crates/testing/sim/tests/nodes/followers.rs`.

**Cost.** A follower refuses clients after 20 s, or 6⅔ block times, without a ready upstream node.
