# A21: the notes of `run` did not cover all that a late row changes

**Found by** `DoubtPropertyTest`, once it read through `run`.

**How it showed.** A log had a late row. The note gave only its stamp, though a later session, step or match differed, as did windows above the one that held it.

**Cause.** `run` had a rule of its own, which passed stamps up unchanged.

**Fix.** It widens them with the cluster's code, and says when later results may differ. That costs nothing.

**Test.** `DoubtPropertyTest`'s runs with late rows alone.
