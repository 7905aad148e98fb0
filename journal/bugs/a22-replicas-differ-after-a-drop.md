# A22: replicas could differ in the marks of a stream's next query

**Found by** a model reading the engine, as a lead.

**How it showed.** A shard's last query on a stream was dropped, and another was created later. A test gave two shards the same calls, but advanced one of them in between. They gave different `lost` lines.

**Cause.** A shard forgets a stream's marks and watermark when its last query has ended. A replica that was behind read the `CREATE` first, and so kept them for the new query.

**Fix.** From level 8, a query that starts after all the others have ended begins afresh on every replica. Keeping the empty stream would not do, since a replica that restores a checkpoint has only the streams of its queries. It costs nothing.

**Test.** `LaterQueriesTest`.
