# C31: a simulated seed did not always replay

**How it showed.** Seed 117 took different courses in two runs of one build, while a developer was tracing its failure.

**Cause.** `TextPool` placed texts by the hash whose secret each process draws afresh. Collisions make the pool grow, the folds' memory counts its size, and a fork waits when that memory is short. No result depended on it.

**Fix.** The pool has a fixed seed. A collision there only evicts a text, so a sender gains nothing by one. `TextDictionary`, which probes, keeps its secret.

**Test.** `TextPoolTest`. Two runs in one JVM could not show it, since they share the secret.

**Wrong guess.** The order of identity hashes. A trace of each change to the folds' memory found the first difference, of just one step of the pool's growth.
