# Beside a flood, some calls took four blocks (cause not found)

Two of four fault campaigns on a machine with a load of over 100 broke the pool's promise. One call and twelve calls ran four blocks after they were accepted, where the checker allows three.

The four calls that the logs name came under 3 s after the flood began, and within 5 s of a follower's return. The records were not kept, so the cause is unknown.

One of those seeds then held, with 1,859 calls beside floods. So did the checker on three new seeds. Nothing shows that the pool was at fault, or that it was not.
