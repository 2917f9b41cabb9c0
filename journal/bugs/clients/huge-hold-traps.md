# A hold that was too large trapped

With 1 USD held, a hold of 2^128-1 more failed with `attempt to add with overflow`, and not with `insufficient funds`. `Purse::hold` added before it debited. It now debits first, so the sum is money that exists.
Marrow's other sums were read again: each adds what was just debited, released or checked against the supply.

To end the kind, every review repeats each example's request with each number at the limits of 8 to 128 bits, and fails on a trap. That finds this bug in 0.6.0's code (`the_overflow_of_a_huge_hold_in_0_6_0_is_found`), and covers an author's own calls.
A chain that runs a released module keeps the trap until its next upgrade.
