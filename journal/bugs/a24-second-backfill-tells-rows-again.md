# A24: a second backfilled replacement told of late rows again

**Found by** a model checking a record of clients, with reused names and faults.

**How it showed.** A query was replaced twice with a backfill, by the same windows and filter. The notice of the second handover counted 41 rows, of which 40 had been told before.

**Cause.** A replacement left out its earlier rows only if the one definition before it had been in force since its start.

**Fix.** From level 8 it asks each earlier definition in turn. That costs nothing.

**Test.** `EarlierRowsTest.butNotAgainOfThoseThatTheDefinitionBeforeThatToldOf`.
