# Exactly a third of the Python client's URLs could fake an outcome

**Found by** a model that wrote none of the code, on 0.5.0. One liar of three, or two of six, called a paid transfer `failed`.

**Cause.** The default was `(n - 1) // 3 + 1`, which is a third when 3 divides n.

**Fix.** It is `n // 3 + 1`. With three URLs, two must now answer.

**Test.** `test_a_third_of_the_nodes_cannot_fake_an_outcome` in `clients/python/tests`.
