# A follower denied blocks that its archive had

Found by a model that wrote none of the code, on 0.7.0. It answered 410 after the other writer had filled its gap.

**Cause.** It listed only the names after the last that it knew.

**Fix.** While there is a gap, it keeps listing the whole archive.

**Test.** `a_gap_that_another_writer_fills_is_served`.

**Cost.** The 410 lasts until the next listing, which is 10 s or a hundred times a listing's duration.
