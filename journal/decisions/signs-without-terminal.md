# Without a terminal, naming the key is the consent

Found by a model that wrote none of the code. It read that a motion is signed with no question when there is no terminal.

**Cause.** The command asked only if its input was a terminal.

**Fix.** It also asks, on the controlling terminal, if only its error output is one, as in a pipe or a loop. With no terminal at all it signs, by
design: a script that names a key has said yes. Demanding `--yes` would break every script that follows the documents of 0.5.0, and they would all
just add it.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `test_somebody_at_a_terminal_is_asked_although_the_input_is_a_pipe` in `tests/test_motions.py`.

**Cost.** A script whose input is redirected, run at a terminal, needs `--yes`.
