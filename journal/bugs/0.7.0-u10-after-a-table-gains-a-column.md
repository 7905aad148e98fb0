# U10: after a table gained a column, an export did not replay, and asyncpg kept failing

**Found by** a model testing leftover leads.

## The export

**How it showed.** An alarm used no column of its `LEFT JOIN`, and the table later gained a column with a name that the alarm used. The export put the `ALTER` first, so the name was ambiguous.

**Cause.** The export knew only the tables that were left in a plan.

**Fix.** It goes by all the tables that are noted beside the plan. From level 10 those include a table that the text names and the plan does not use, even if it has gained no column yet.
To put each query before the columns of every table that its stream has ever joined would need no note, but can contradict an order that another query needs.

**Not covered.** An alarm from before level 10 whose unused table had gained no column when it was created. Replacing it notes the table.

**Test.** `ChangingTablesTest.anExportPutsAnAlarmBeforeTheLaterColumnsOfATableThatItDoesNotUse`.

## asyncpg

**How it showed.** Every later try of a `SELECT *` that the connection had run before got `26000`.

**Cause.** That code was chosen because JDBC prepares again on it. asyncpg does so only on PostgreSQL's own error, `0A000` from the routine `RevalidateCachedQuery`, which JDBC knows too.

**Fix.** The node gives that error.

**Test.** `PostgresClientsTest.aDriverPreparesAStarAgainOnceItsTableHasGainedAColumn`.
