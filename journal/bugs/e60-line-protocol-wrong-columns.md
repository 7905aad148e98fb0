# E60: line protocol put values in the wrong columns of a stream that was created again

**Found by** an independent tester of the clients. Collectors wrote bodies of 5,000 points while an operator dropped a stream and created it with two columns of one type in the other order.
In 16 of 40 such changes a whole body got 204 and was stored with `kw` as `voltage`, which gave 80,000 false raises.

**Cause.** A body is encoded by place for the columns that were looked up, and `ingest` then looks the name up again. E2 gave the Java client, `ingest` and `kafka in` a claim of their columns, and this fourth encoder was overlooked.

**Fix.** Each stream's part carries the claim. The refusal is a 503 and not a 409, on which InfluxDB's clients drop a body.

A second fault was found by reading beside it. If one stream refused its part and another's outcome was unknown, the reply could be the refusal, which says that nothing was applied. Unstamped points would then count twice. Now any unknown outcome decides the reply.

A tester of the fix found that a stream which is created again with one more column still gave 400. Its first columns matched the claim, as they do after `ADD COLUMN`. A claim of fewer columns than the stream began with is now refused as changed, for every client.

And unstamped points got `outcome_unknown` where the sequencer had said that nothing was applied. They are now retryable.

**Tests.** `LineWriteTest`: the three new ones fail without the fix. Its older test now takes the claim off before it compares the rows.

**Cost.** One more copy of each part. With `unknown_fields = 'ignore'`, a body that meets `ADD COLUMN` gets a 503, since a field that was left out may belong in the new column.

The same tester found that case by itself: a node that had been paused for 0.1 s stored NULL for a field whose `ADD COLUMN` another node had acknowledged. The claim closes it too.
