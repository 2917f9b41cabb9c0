# A panic in reading a module could have stopped every validator at an upgrade

**Found by** a model that read the change which resumes comparisons of owners. It was never released.

**Cause.** The commit of an upgrade's block reads the module's description, unless that is cached. Every other such read in that code contains a panic, and this one did not.

**Fix.** It does too, and the node then goes on as if it had to compare.

**Test.** None, since no module is known that causes such a panic.
