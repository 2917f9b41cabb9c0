# The Python client blamed a healthy node after a timeout

A page of the feed marked its node with "too few nodes confirm its answer" before the answers were counted, and nothing ever cleared a node's last trouble. A later timeout then quoted it.

A lack of agreement now belongs to its request, and every exchange replaces what is remembered of the node. If no node has failed, the message says that the time ran out.
