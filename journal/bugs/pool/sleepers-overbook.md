# Calls on a converting account were accepted without a bound

An independent trial flooded a giant account during a fold. Of 44,146 calls that got a 202, 19,158 expired, though 41 full blocks followed the conversion.
A sleeping call left every load, so each array found an empty queue.

Accepted calls that wait for a release now count against what their member may be promised. They still use no share, and close the door to nobody else.
Calls that wait for a repair do not count, since nobody knows whether they will ever run.
