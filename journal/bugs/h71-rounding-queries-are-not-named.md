# H71: `upgrade status` did not name queries that round a computed time

**Found by** a model testing the upgrade.

**How it showed.** A query from 0.4.0 with `TO_TIMESTAMP(x) > ts` keeps the rounding that [M5](m5-to-timestamp-rounds-a-bound.md) corrected. Only a sentence in the manual told its owner so.

**Cause.** The search knew only the corrected rules of queries that read other queries.

**Fix.** `RoundedTimes` looks in each older plan, and in its subqueries, for a rounded time that is compared or given to a function. It asks `Microseconds`, as the planner does, so a time that is plainly whole is not named.

**Test.** `OutdatedQueriesTest.theQueriesThatUseARoundedTime...`.

**Cost.** Both commands read every older plan, in the background. A plan does not show whether its statement asked for the rounding, so such a query is named too.
Nor does it show that a `DOUBLE` is an interval, so one that only compares two scaled intervals is not.
