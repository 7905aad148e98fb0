# H78: the upgrade does not name two kinds of query that keep a corrected rule for times

It is open.

**Found by** a model testing [H71's fix](h71-rounding-queries-are-not-named.md). Of its 237 queries from 0.4.0, seven answered otherwise than a new twin and were not named.

**How it shows.** `t2 - ts <= x * INTERVAL '1' SECOND` is false for 1,001 ms and an `x` of 1.001, and true once it is created again. A constant such as `TIMESTAMP '2027-01-01 00:00:00.000400'` stays cut to the millisecond.

**Cause.** `RoundedTimes` finds only a rounding inside a `TIMESTAMP`. A plan does not show that a `DOUBLE` is an interval, and the constant was cut before the plan was stored.

**What was tried.** No fix was built. A search of the plan could find the first kind only where a difference of times is in it. An exact fix would plan each older statement's text again, and compare the plans.

**Test.** `OutdatedQueriesTest.soAreThoseWithAScaledIntervalOrAConstantThatWasCut`, which is marked.
