# A44: a bounded SELECT passes over a dropped query's expired results

**Found by** a model testing results and their retention. Release 0.4.0 does the same.

**How it showed.** A query was dropped, and created again with a longer retention. Once the dropped one had expired, a `SELECT SUM` whose lower bound lay in it fell from 101 to 1, with no error or notice. A cursor at that bound got 410.

**Cause.** `Select` cut the range to the start of the oldest kept query, or of the definitions that it had replaced. So the scan never met the check that a cursor meets.

**Fix.** If the part that is cut off may hold windows of an expired query of the name, `Select` tries a cursor there and passes on its refusal. A bound after that query's last result still works, and so does a `SELECT` with no lower bound.

**Cost.** Such a `SELECT` opens and cancels one more subscription. It is refused even if the expired query had other columns, or if the deleted results lie past its upper bound. A bound of 0 is refused too, as after `CREATE OR REPLACE`.
Past 10,000 forgotten names the oldest share one time, so a bound before that time is refused under a new name too, as a cursor is.

**Tests.** `SelectAcrossLivesTest`.
