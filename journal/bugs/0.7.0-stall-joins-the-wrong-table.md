# A stall joined readings to the wrong version of a table, untold

**Who found it.** A model that tested the core of 0.6.0.

**How it showed.** A meter was switched to another feeder while its node, or the table writer's, was frozen. Three to five windows gave its load to the wrong feeder, and an alarm raised against a limit that did not apply.

**Cause.** A row joins a table as that is when the row is accepted. A hold was taken to make measured time whole, and a table's delay reached no query.

**Options.** Marks go by stream, so they would also fall on the queries that join nothing, at every stall of a stream whose table keeps changing. Notices go by query.

**Fix.** From level 10 the log notes each table that changes while it, or a stream that joins it, is delayed (`DelayedJoins`). The queries that join it get a `delayed` notice from the stall's start.

**What is left.** It is told for all keys, and not only for those that changed. A request that lay at a node which served nobody is told to all joins, since nothing says whether their tables changed meanwhile.

**Test.** `DelaysToldTest.aJoinIsToldIfItsTableChangesWhileEitherSideIsDelayed`.
