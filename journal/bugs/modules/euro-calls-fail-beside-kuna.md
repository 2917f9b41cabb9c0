# Calls in euros failed beside kuna

**Found** by a model, testing from outside. `issue` and `redeem` of euros failed on an account with kuna, and an offer with a price in kuna could never be taken.

**Cause.** Declaring the euro turns the host's check by the rate off, so converted kuna counted as destroyed. Nothing converted a price.

**Fix.** `issue` converts nothing. `redeem` declares the kuna and the rounding too. `exchange` converts the price first.

**Test.** `euros_are_issued_redeemed_and_paid_as_a_price_beside_kuna`.

**Cost and limits.** The host does not check the rate in a `redeem` of euros. A hold shows its price in kuna until it ends.
