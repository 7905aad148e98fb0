# B7: a longer retention still deleted results at the old one

**Found by** a model trying the product as a user. It replaced a query that kept 20 s with one that kept 30 days, and the stored results were gone 20 s later. `ALTER STREAM` keeps a stream's records, so nobody expects that.

**Cause.** Each definition is a life with a retention of its own, and a segment of results gets its date of expiry when it is written.

**Fix.** From level 9 a replacement logs `RetentionLengthened` for each shorter life since the name's last `DROP`. It does so at once, since a handover can be an hour away.

- The catalog's life gets the new retention, so all that asks how long a life or its fork must stay needs no change.
- `ResultRetentions` keeps how far each such life had already expired. Without that, `kept` and a `SELECT` with no bound would begin among deleted results.
- When a segment's date comes, the store looks up its queries. It deletes the others' windows, as it does beside windows that are still unread, and gives the rest a later date. Twins go by the same map, so late notices stay too.

| Option | Why not |
|---|---|
| Rewrite the segments when the change is applied | A replica that is down, or that starts from a snapshot, never sees that tick. An `apply` of 100,000 rules would also rewrite every segment at once |
| Work the retention out from the name's later lives, with no new change | An alarm keeps its one life, and nothing would say what had already expired |
| Lengthen on any `DROP` and `CREATE` | A dropped query's results are meant to go at its own retention. `apply` now writes `OR REPLACE` after its own `DROP`, and that lengthens, as does the restart of a stopped query |

**Two more of the kind.** An alarm refused any other retention, so the only way to a longer one was a `DROP`, which forgot its keys and let its results expire. It now takes a longer one.
A subquery's name includes its retention, so a longer one made the replacement read other inputs, and it was refused. It now goes on with the running subqueries, whose results are kept until they are read.

**What is refused still.** An alarm cannot take a shorter retention. It has one life, so that would delete stored results before their time.

**Tests.** `LongerRetentionTest`.
