# H78: the upgrade did not name two kinds of query that keep a corrected rule for times

**Found by** a model testing [H71's fix](h71-rounding-queries-are-not-named.md). Of its 237 queries from 0.4.0, seven answered otherwise than a new twin and were not named.

**How it showed.** `t2 - ts <= x * INTERVAL '1' SECOND` was false for 1,001 ms and an `x` of 1.001, and true once it was created again. A constant such as `TIMESTAMP '2027-01-01 00:00:00.000400'` stayed cut to the millisecond.

**Cause.** Each corrected rule had a search of the stored plans of its own. A plan does not show that a `DOUBLE` is an interval, and the constant was cut before the plan was stored.

**Fix.** The searches are gone. `Replanning` plans the stored text again at the newest level, on the columns that the query began with, and compares the two, subquery by subquery. A
refusal counts too. So the statements that [this release refuses](../missing-rows.md) are named with no more code, and so will later ones be.

**Keeping it cheap.**

| Option | Outcome |
|---|---|
| Plan again at each `status` | Seconds for 100,000 queries |
| Plan every query once, in the background | It doubles the cost of each `CREATE`, on the leader |
| Plan only the suspects, once each | Chosen. They are older than the newest level, or rest on one that is, or are alarms over a replacement. A cluster with none does no work |
| Have `finalize` replace those that differ | Not built. An alarm would lose its keys, and a refused text has no replacement |

The leader surveys when the queries have changed, at most every 2 s, and `status` reads the last list.

On one node with 99,990 queries from 0.5.0, on a busy machine, `status` took 5 to 9 ms, against 5 to 6 ms on 0.5.0. An `upgrade status` just after the start waited 3.3 s for the
survey, and one after a `DROP` took 0.2 s. That run also showed `status` naming only some while the survey went on, so it now says how many are left.

**Cost.** The reason no longer says which rule was corrected, unless the text is refused. A plan that differs is named even if no record would show it.

**Tests.** `OutdatedQueriesTest`, on folders that 0.4.0 and 0.5.0 wrote. The marked test could never have passed: it had 0.5.0 plan its
queries at level 7, and that does not cut the constant.
