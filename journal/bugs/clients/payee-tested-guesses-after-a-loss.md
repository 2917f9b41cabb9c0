# After a loss, a payee could test guesses of a file's other rows

A model that tested 0.9.0 confirmed the other row of a file in 135 s (`payee-tests-guesses-after-a-loss`). The nonce held the file's mark and the recovery's tag, which left 32 random bits.

**Fix.** A list that fits one envelope needs no mark, so its nonce has 64 random bits after a loss, and 96 otherwise. A single payment with an id has the same. After a loss, a short-lived `tx send` with one key file names nothing in its nonce, which leaves 96, and prints `--chain-id` for its repeat.
The script searches only 0.9.0's layout, so its `held` shows little. `test_few_rows_hide_behind_64_random_bits` counts the bytes that vary.

**What is left,** after a loss only. A file of several envelopes keeps 32 random bits, so a payee who guesses a whole envelope of up to 1,024 rows can confirm it. So does a batch that is long-lived, or signed from a folder of keys.
A shorter mark would make 0.9.0's clients call such a file changed, and would let edited files pass more often. A salt needs a new signed form.
