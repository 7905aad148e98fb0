# Order with 64 requests in flight

An alarm skips a reading that is older than its key's newest, and 24 to 40% of a pipelining producer's requests passed the one before. [One request in flight](bugs/n1-reordered-readings.md)
cured that, but cut `append` from 12.3 to 1.5 million rows a second, and `send` of 100 rows from 253,000 to 4,000.

## The rule

A request may name a lower number in `Producer-After`. The sequencer takes it only if that number is in the log, or is too old ever to enter. That needs no new state and no edition,
since no older log has the condition. The client names the nearest earlier request that is unanswered, anew at each attempt. So a request that fails for good leaves the chain, a
producer that was forgotten names nothing, and the first of a chain can always go on.

The rest only keeps that rule from refusing:

| Where order was lost | What keeps it |
|---|---|
| Separate connections | `Pipeline` holds a request until its predecessor is routed. It holds no credit meanwhile, which that one may need |
| Parallel parsing | A request is packed after its predecessor, and is refused unstored if that one was |
| Batches that become durable out of turn | `SubmissionOrder` |
| A spill | A chain keeps its way for 100 ms. Then one request may change it, after its predecessor's reply |
| `Next-Node`, hedges and retries | The client sends only to a node where the predecessor has an attempt open. A waiting call gives back its turn |

Every wait is for a lower number, so none is circular. A refused request goes again only after its predecessor has, which bounds the rows that are stored in vain.

| Option | Why not |
|---|---|
| The leader holds back or sorts batches | A batch mixes producers, so two batches can each need the other first, and one producer would delay the rest |
| Always follow the number before | A request that failed for good would stop its producer |
| Resend only after the predecessor's reply | New requests would be refused behind the resent ones, and the pipeline would stay at one a round trip |
| Refuse a number below the highest in the log | It would shut out a late copy of a request that was given up, but also a rerun that fills a gap |

## Cost

One producer, a stream with a watermark, three nodes and the client on four cores of a busy machine. Three alternate runs of 2 s, each after one to warm up. Millions of rows a second:

| | 0.3.0, unordered | Ordered |
|---|---|---|
| `append` | 11.3, 13.0, 16.0 | 13.4, 11.6, 10.6 |
| `send` of 10,000 rows of CSV | 11.4, 11.3, 12.6 | 10.0, 11.0, 9.8 |
| `send` of 100 rows | 0.306, 0.311, 0.351 | 0.310, 0.293, 0.303 |

No ordered request passed another. With the warm-up, 48 to 115 were refused as out of order in a run, of which the measured half had about 11,500 requests.

## Why not on every stream

This was the first choice. Order is [now the default everywhere](healing-lateness.md).

The storm, with 1,000 producers, 100,000 records a second and 500 queries, nearly fills those four cores. Three alternate pairs, on clusters that were kept running:

| | Unordered | Ordered |
|---|---|---|
| Ack, median, ms | 75, 35, 23 | 57, 33, 24 |
| Ack, p99, ms | 230, 111, 76 | 274, 212, 105 |
| Ack, p99 of the worst 5 s before the storm, while the driver is cold, ms | 543, 567, 335 | 1,551, 1,271, 435 |
| The nodes' CPU in the second pair, s | 56.5 | 56.9 |

The ordered driver logged each refusal, and a build shared the cores during its last run, so this overstates the cost. But each run had 1,300 to 4,500 replies of 429 and about 15,000
of `out_of_order`: where requests are refused or slow, those behind them wait too. So order is the default only for tables and for streams with a watermark, and `withOrder` sets it.
It was not measured with cores to spare, where it may cost nothing.

## Memory for each producer

At first a `Pipeline` kept two hash maps, which doubled every producer's charge to the requests' memory. Seed 3186, on nodes that plan on 232 kB, then gave a window 627 ms late. With only the charge
put back it passed, and with only the pipelines switched off it did not. Making a pipeline only at a producer's first `Producer-After` failed two cases of `OrderedRequestsTest`, since that request
did not find its predecessor. So the maps now exist only while requests are here, and an idle pipeline's 56 bytes fit in the old charge. That seed has little to spare, as K29 says of such nodes.

## Tests

`OrderedRequestsTest` checks order and once through kills, power cuts, pauses, lost messages and bad bodies, and that a healthy or spilling pipeline is never refused. It fails without the
sequencer's rule, without the wait to be packed, and without the rule for spills. `SubmissionOrderTest` and `ProducerOrderTest` cover the rest.
