# E82: without a watermark, the Java producer's requests overtake one another

**The problem.** By default the producer kept its order only for a table or a stream with a watermark. On another stream, a request that was retried entered the log after later ones. So an alarm could
see a recovery before its sag, and nothing said so. `ProducerOrderTest` showed the overtaking.

**At first left open.** [Order on every stream](../ordered-pipelining.md) raised the storm's p99 for acknowledgements from 230, 111 and 76 ms to 274, 212 and 105 ms, on nearly full cores.

**The fix.** That cost came from refusals and from connections, and [both are gone](../healing-lateness.md). Order is now the default on every stream, and the rule that chose it by the schema is deleted.
