# A34: a source's loss did not reach look-ups, raised keys or joins

**Found by** a model testing the connectors' reports of losses.

**How it showed.** A broker dropped a meter's newest reading and a change of a table, and both connectors reported it. A `DISTINCT ON` look-up, an alarm's raised keys and a query that joined the table were then wrong for good, with no warning.

**Cause.** Only the notices of subscriptions knew of such losses, and only for a query's own stream.

**Fix.** `SourceReaders` says which queries lack the rows: those that ran then, and read the stream or join the table. Look-ups and raised keys of those, and of all above them, have the mark, as after an accepted loss.
A table's loss gives a `lost` notice that names the table. It is `onward`, since a key's old row stays until it changes again.
Sinks, `kafka out` and the Java client passed over such a notice if a plain one had covered its stretch. Now only an `onward` one does.

A model testing this fix found two faults in it, which are mended too:

| How it showed | Cause | Fix |
|---|---|---|
| After 250 losses of a table, each subscription to 20,000 queries held its node for seconds | Each query's plan was decoded for each loss | It is decoded once, and losses that overlap are told as one |
| `DROP TABLE` took away the notices of results that were still kept | The catalog soon forgets who joined a dropped table | Plans say so, and the table's name and losses stay as long as such results |

**Cost.** Nothing says which keys were lost, so the warnings stay until the query is dropped and created again. A query that is created after a table's loss is not warned, or there would be no way to end the warning once the table has been loaded again.
After the upgrade, `kafka out` may write once more an `onward` notice of a stall or a loss that 0.4.0 had written.

**Tests.** The last four of `SourceLossesTest`, and `ToldTest`.
