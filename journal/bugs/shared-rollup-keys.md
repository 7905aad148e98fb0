# Queries with different keys shared a rollup

A fold's keys are its query's keys and then the arguments whose values it keeps. So `COUNT(DISTINCT a), MEDIAN(b)` with no keys, and `MEDIAN(b)` by `a`, have one fold.
When queries of a fold began to share the rollup of a window, it was found by the fold and the window alone. The second of those two queries then took the first one's groups and values. No release had it.

It was found by reading, after a random test had shown that a query with no such aggregate can share the fold too. The random queries seldom draw two that match so.

A rollup is now found by the number of keys as well. `KeptValuesTest.oneQuerysKeyMayBeAnothersArgument` draws only such queries, before and after level 9.
