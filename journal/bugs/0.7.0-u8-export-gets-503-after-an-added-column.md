# U8: an export got 503 for ever after a column was added

**Found by** a model testing the operator's tools.

**How it showed.** A `SELECT *` had a reader, and its stream or table gained a column. The cluster's own export, and the statements that it was set up with, were then refused with "query joined changed meanwhile" at every try.

**Cause.** The repeated `CREATE` was planned with the new column, and the request's later statements read that plan. The sequencer kept the running query, and took its reader for stale.

**Fix.** After a `CREATE` of a query that is running, later statements see the running one, as they do after `IF NOT EXISTS`. Such a statement is a repeat or an error, so nothing else could be meant.
To make the refusal final would only have turned a hang into an error.

**Test.** `ChangingTablesTest.statementsAndAnExportCanBeRepeatedAfterAStarHasGainedAColumn`.
