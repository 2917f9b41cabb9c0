# A follower took up a renewed certificate only at a restart

**Found** by a model, reading.

**Cause.** Its client was made once.

**Fix.** It is made again when a file's time or length has changed. Files that are half replaced leave the old client in use.

**Test.** `test_a_follower_takes_up_a_renewed_certificate_as_it_runs`.

**Cost.** Up to three calls of `stat` for each request upstream.
