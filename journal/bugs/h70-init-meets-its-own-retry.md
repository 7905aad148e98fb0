# H70: `init` was refused by the cluster that it had just founded

**Found by** a model testing the operator's tools.

**How it showed.** The first node in `--join` took over a second to answer. The command tried again, and failed with "already belongs to a cluster, so nothing was done", though it had founded that cluster.

**Cause.** The command numbers its request, but this endpoint ignored the number.

**Fix.** The order carries the number, and the first founder remembers the one that it carried out. A node that began with an empty folder asks it before it refuses.
No log exists yet to give a level, so the number is appended to the old message, where 0.4.0 passes over it.

| Not built | Why |
|---|---|
| The command takes a refusal after a 503 for success | An emptied node gives the same two answers while it rejoins an old cluster |
| The cluster's id is made from the number | A script with a fixed `Producer-Id` would give two clusters one id |

**Test.** `SecondFoundingTest.anInitWhoseAnswerCameTooLate...`.

**Cost.** A refusal can take 4 s while the first founder is down. The number is kept in memory, so a repeat after a restart is still refused.
