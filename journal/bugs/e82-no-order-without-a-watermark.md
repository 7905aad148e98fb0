# E82: without a watermark, the Java producer's requests overtake one another

**The problem.** By default the producer keeps its order only for a table or a stream with a watermark. On another stream, a request that is retried enters the log after later ones. So an alarm can
see a recovery before its sag, and nothing says so. `ProducerOrderTest` shows the overtaking. The same test passes under `withOrder(true)`.

**Tried, and left out.** [Order on every stream](../ordered-pipelining.md) raised the storm's p99 for acknowledgements from 230, 111 and 76 ms to 274, 212 and 105 ms, on nearly full cores.

**Still open.** Deleting the call of `stopKeepingOrder` in `Producer.onSchema` would fix it. Measure that first with cores to spare.
