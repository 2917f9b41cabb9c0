# Two commands that shared a `--seen` file set it back

**Found by** a model, with a slow flush. A query renamed its older checkpoint over a payment's, and the next read missed that payment.

**Cause.** Nothing was locked between reading the file and replacing it.

**Fix.** The file is locked for that time.

**Test.** `commands_that_share_a_file_never_set_it_back`.

**Cost.** A command that is frozen while it writes the file holds up the others.
