# A36: a dropped query's sink is not told of a source's loss

**Open.** A model testing the connectors saw it by reading, beside [A31](a31-replaced-query-hides-a-sources-loss.md). Release 0.4.0 tells nobody of such losses.

**How it shows.** A query is dropped while its connector is away. The connector then reports that rows were lost before the `DROP`. Subscribers get the notice, and the sink does not.

**Cause.** A sink closes its subscription at `ends_at`, and opens none until the name has another query.

No fix has been tried. The sink would have to watch for such losses while it has no query, and post them after its `ends_at` line.

**Test.** `SourceLossesTest.andItsSink` is expected to fail.
