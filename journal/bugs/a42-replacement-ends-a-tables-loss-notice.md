# A42: a replacement ends the notice of a table's loss

**Fixed,** in two steps. A model suspected it from the code, and a test in the simulator showed it.

**How it showed.** A source lost changes of a table, so each new subscriber of a query that joined it got an `onward` notice. After `CREATE OR REPLACE` they got none, though the table still lacked the changes. Only `DROP` and `CREATE` should end it.

**Cause.** A query lacked a source's rows only if it had run during the loss. That is right for a stream, since a replacement starts afresh, but a table outlives the definition.

**Fix.** A replacement that joins the table lacks what the name's earlier definitions lacked, back to the last `DROP`, or to one that did not join it (`SourceReaders`).
At first it looked past such a definition too, so a new table of the same name inherited the loss. A model testing this fix found that.

**Cost.** A running subscriber gets that notice once more when a replacement takes over. A sink does not post it again.

**The second step.** The catalog remembers only 1,000 queries whose retention has passed. Once the definition that ran was forgotten, nothing said that it had. An alarm above a replaced query lost its warning sooner, when the old definition expired.

From level 9, `ExpiredJoins` keeps for each replaced name when its expired definitions joined each table, until the name is dropped. A stream needs no record: a query that is read can be replaced only by one on the same stream, and the reader's derived stream has the start of the first.

| Option | Why not |
|---|---|
| Take a forgotten definition to have run then | A warning that was ended by `DROP` and `CREATE` would come back for good, a day after any large `apply` |
| Keep with each life the start of its first definition | It changes the shape of every stored query. It also cannot say whether each definition since has joined the table |
| Keep the definition that ran from expiring | A name's lives expire in order, so every later replacement would stay too, and daily `apply`s would fill the catalog |

**Tests.** `SourceLossesTest.alsoThroughTheirReplacementsUntilADrop` and the three after it.
