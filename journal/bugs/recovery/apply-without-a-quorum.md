# `recover apply` succeeded though only two of four could take the recovery

**How it showed.** Two validators without vote records were restarted after the draft. `apply` gave the recovery to the other two, and exited with 0. The chain stayed stopped.

**Cause.** It counted takers only if a quorum might have gone on in the old term.

**Fix.** It sends nothing, and exits with 3, if the named validators that the draft did not hear leave fewer than a quorum. Those that were not named still count, since they learn the recovery from their peers.

**Test.** `a_recovery_is_not_sent_once_restarts_have_left_it_no_quorum`.
