# A36: a dropped query's sink is not told of a source's loss

**Found by** a model testing the connectors, which saw it by reading, beside [A31](a31-replaced-query-hides-a-sources-loss.md). Release 0.4.0 tells nobody of such losses.

**How it shows.** A query is dropped while its connector is away. The connector then reports that rows were lost before the `DROP`. Subscribers get the notice, and the sink does not.

**Cause.** A sink closes its subscription at `ends_at`, and opens none until the name has another query.

The sink of a stopped query had the same fault.

**Fix.** A waiting sink looks at the losses that span its query's end whenever they change (`LateLosses`). It posts each stretch that its notes lack, as an ordinary logged parcel. Subscriptions use the same `SourceReaders.hitsOf`.

**Cost.** A receiver can get a notice after `ends_at`. Nothing is told once the query is forgotten, or of a loss that is older than all 256 stretches that a sink can remember.

**Tests.** `SourceLossesTest.andItsSink` and the two after it. On a real node, with the loss reported over HTTP, the receiver got the notice after `ends_at`.
