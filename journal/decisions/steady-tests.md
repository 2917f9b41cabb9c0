# Tests that pass on any machine

## The problem

CI failed twice in one run, on tests that had passed many times.

- `devnet up` could not listen on a port that it had just chosen. A devnet marked its ports only until its first start, and later only its listening nodes held them. So
  a new devnet could choose the ports of a stopped one, which then came back first. Users with two devnets had the same fault.
- A dashboard test offered 3,000 payments a second to make a pool refuse some. A devnet's blocks grow with the machine's cores. On 32 cores even the lightest carried that rate.

## Ports

| Option | Why not |
|---|---|
| Try other ports when a node cannot listen | A stopped devnet's clients and peers know its old ones |
| A loopback address for each devnet | Proxy settings and firewall rules commonly name only 127.0.0.1 |
| A process that holds the ports | `devnet down` must leave nothing running |
| **A link for each port in a shared folder, to a file in the devnet's folder** | Chosen. Deleting the devnet frees its ports, so no crash can leak one |

A link to the folder itself would have leaked ports whenever a devnet was made again under the same name. The links do not reach another user's stopped devnets,
or those of 0.4.0, so the test of the rolling upgrade founds its network with `deploy init`. The old range also held port 10,080, which browsers refuse.

Tests need no links, since they outlive their servers. They bind a socket with `SO_REUSEADDR` and never listen on it. The system then gives the port to nobody else,
and a node, nginx or Prometheus can still listen there.

## Overload and slowness

A test that needs a state must cause it, and not wait for the machine to be slow enough.

| State | Was | Is |
|---|---|---|
| A full pool | A fixed rate | `--cores 1` fixes the block's size, and one request is larger than any pool |
| Blocks over the budget | Freezing a node and hoping to hit a block, which once took 70 s | A preloaded library delays each commit by more than the budget |
| A validator that limits the pace | A sweep that a fast machine could end between two looks of the page | `--cores 1`, so that weight alone makes it last over a hundred blocks |

The flood test bounded the pool at 3,200 calls, meaning 16 blocks of 200 transfers. Its own calls are lighter, so those blocks held 900, and a certain flood pooled 4,046.
Its blocks now hold about 300. Under the same bound, four runs pooled 928 to 963.

We also tried the slow commit for the last case. The node then passed its budget, but still reported room for the 4 steps of the ceiling, so it was never named.
